//! Times a ledger on the book benchmark's flow, over 4,000 books with 2 million resting orders, and
//! on its longest commands. Run it with `cargo bench -p lotus-ledger [-- flow,sweeps,lifetimes]`.

#[allow(dead_code, reason = "the book benchmark uses the rest")]
#[path = "../../lotus-book/benches/flow/workload.rs"]
mod workload;

use lotus_days::DayCommand;
use lotus_ledger::encoding::Item;
use lotus_ledger::*;
use lotus_types::*;
use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use workload::{Digest, INSTRUMENT, Operation, Shape, Workload, generate_workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(1);

const MARKET: Shape = Shape { book_count: 4000, depth: 500, tick_range: 200.0 };
const OPERATION_COUNT: usize = 2_000_000;
const SESSION_COUNT: u32 = 1000;
const RUN_COUNT: usize = 3;

#[derive(Default)]
struct Sink {
    digest: Digest,
    event_count: u64,
}

impl OutputSink for Sink {
    #[inline(always)]
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.digest.add_report(black_box(routed).report.kind);
    }

    #[inline(always)]
    fn handle_feed_message(&mut self, message: &FeedMessage) {
        black_box(message);
        self.event_count += 1;
    }
}

fn create_request(session: SessionId, instrument: InstrumentIndex, action: Action) -> Command {
    Command::Request(RequestCommand {
        session,
        login_token: 1,
        gateway_epoch: 1,
        request_id: RequestId(NEXT_REQUEST_ID.fetch_add(1, Ordering::Relaxed)),
        instrument,
        action,
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
    })
}

fn encode_entry(commands: impl IntoIterator<Item = Command>) -> Vec<u8> {
    let mut data = Vec::new();
    EntryHeader::Commands { timestamp: Timestamp(1 << 60) }.append_to(&mut data);
    commands.into_iter().for_each(|command| command.append_to(&mut data));
    data
}

fn encode_operations(operations: &[Operation]) -> Vec<u8> {
    encode_entry(operations.iter().map(|operation| {
        create_request(operation.session, operation.book.into(), operation.action)
    }))
}

/// Returns nanoseconds. Each entry is committed only after the previous one is applied.
#[inline(never)]
fn apply_entries(replay: &mut Replay, sink: &mut Sink, entries: &[Vec<u8>]) -> f64 {
    let (Replay { ledger, books, .. }, start) = (replay, Instant::now());
    for entry in entries {
        ledger.apply_entry(ledger.applied_index + 1, entry, books, sink).unwrap();
    }
    start.elapsed().as_nanos() as f64
}

fn create_replay() -> Replay {
    let listings = (0..MARKET.book_count).map(|index| {
        let instrument = Instrument { symbol: format!("S{index}").parse().unwrap(), ..INSTRUMENT };
        Command::List(Listing { instrument, partition_count: 1 })
    });
    let (mut replay, gateway, login) = (Replay::new(1), GatewayId(0), Login { epoch: 1, token: 1 });
    let attaches = (0..SESSION_COUNT).map(|id| {
        let (session, firm) = (SessionId(id), FirmId(id));
        Command::Attach(
            gateway,
            Attach { session, firm, login, policy: Default::default(), last_report_number: 0 }
                .into(),
        )
    });
    let limits =
        RiskLimits { max_order_notional: u64::MAX, max_open_orders: 1 << 30, ..Default::default() };
    let limits = Command::Protection(ProtectionCommand::SetDefaultLimits(limits));
    let setup = [Command::StartFormat2, limits, Command::Fence { gateway, nonce: 1 }];
    let setup = setup.into_iter().chain(listings).chain(attaches);
    apply_entries(&mut replay, &mut Sink::default(), &[encode_entry(setup)]);
    replay
}

/// Returns nanoseconds per request. `callgrind --toggle-collect='*time_requests'` counts only this.
#[inline(never)]
fn time_requests(replay: &mut Replay, sink: &mut Sink, entries: &[Vec<u8>]) -> f64 {
    apply_entries(replay, sink, entries) / OPERATION_COUNT as f64
}

fn time_flow(workload: &Workload, entry_length: usize) -> f64 {
    let (mut replay, mut sink) = (create_replay(), Sink::default());
    apply_entries(&mut replay, &mut sink, &[encode_operations(&workload.preload)]);
    let entries: Vec<_> = workload.operations.chunks(entry_length).map(encode_operations).collect();
    let duration = time_requests(&mut replay, &mut sink, &entries);
    assert_eq!(sink.digest, workload.expected, "the ledger gave wrong answers");
    duration
}

fn create_order(id: u64, side: Side, price: u64, quantity: u64, display_quantity: u32) -> Action {
    Action::New {
        order_id: OrderId(id),
        side,
        price: Some(Price(price * INSTRUMENT.tick_size.0)),
        quantity: Quantity(quantity),
        time_in_force: TimeInForce::Day,
        options: OrderOptions { display_quantity, ..OrderOptions::NONE },
    }
}

/// Returns the nanoseconds per event of `action` after `orders`.
fn time_sweep(orders: impl Iterator<Item = Action>, action: Action, event_count: u64) -> f64 {
    let (mut replay, mut sink) = (create_replay(), Sink::default());
    let create_command = |action| create_request(SessionId(0), 0, action);
    apply_entries(&mut replay, &mut Sink::default(), &[encode_entry(orders.map(create_command))]);
    let duration = apply_entries(&mut replay, &mut sink, &[encode_entry([create_command(action)])]);
    assert_eq!(sink.event_count, event_count);
    duration / event_count as f64
}

/// Returns the nanoseconds per order of entering `count` orders with `time_in_force` at many prices,
/// of the indicative price, and of the close and the end of the day, after which none is left.
fn time_close(count: u64, time_in_force: TimeInForce) -> [f64; 3] {
    let (mut replay, mut sink) = (create_replay(), Sink::default());
    let mut apply = |commands: Vec<Command>| {
        apply_entries(&mut replay, &mut sink, &[encode_entry(commands)]) / count as f64
    };
    let create_day_command = |command| Command::Market(MarketCommand::Day(1, command));
    let phase = DayCommand::SetPhase { phase: TradingPhase::ClosingAuction, ignores_clocks: true };
    let rules = Command::Market(MarketCommand::SetRules(TradingRules::default()));
    apply(vec![Command::SetRules(RULES_VERSION), rules, create_day_command(phase)]);
    let create_command = |id: u64| {
        let side = [Side::Buy, Side::Sell][id as usize % 2];
        let mut action = create_order(id, side, 1 + id * 7919 % 5003, 1, 0);
        if let Action::New { time_in_force: own, options, .. } = &mut action {
            *own = time_in_force;
            if time_in_force == TimeInForce::GoodTillDate {
                options.terms.expire_date = BusinessDate::from_timestamp(Timestamp(1 << 60));
            }
        }
        create_request(SessionId((id % 1000) as u32), 0, action)
    };
    let mut end = vec![create_day_command(DayCommand::EndOnRequest)];
    end.extend(vec![
        Command::Market(MarketCommand::Advance(0));
        3 + count as usize / EXPIRIES_PER_COMMAND
    ]);
    let imbalance = vec![Command::Market(MarketCommand::PublishImbalance(0))];
    let durations = [(0..count).map(create_command).collect(), imbalance, end].map(apply);
    assert_eq!(replay.books.pool.get_order_count(), 0);
    durations
}

fn print_runs<T: std::fmt::Debug>(name: &str, time_run: impl Fn() -> T) {
    println!("{name}: {:.0?}", [(); RUN_COUNT].map(|()| time_run()));
}

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |name| filter.as_ref().is_none_or(|filter| filter.contains(name));
    if is_selected("flow") {
        let workload = generate_workload(MARKET, OPERATION_COUNT, 1);
        for length in [1, 4, 64] {
            let name = format!("ns per request, entries of {length}");
            print_runs(&name, || time_flow(&workload, length));
        }
    }
    for count in [100, 1_000_000].into_iter().filter(|_| is_selected("lifetimes")) {
        for time_in_force in [TimeInForce::Day, TimeInForce::AtTheClose, TimeInForce::GoodTillDate]
        {
            let name =
                format!("ns per order of entry, indication and close, {count} {time_in_force:?}");
            print_runs(&name, || time_close(count, time_in_force));
        }
    }
    if is_selected("sweeps") {
        print_runs("ns per event, mass cancel of 1,000,000 orders", || {
            let create_offer = |id| create_order(id, Side::Sell, 1 + id * 7919 % 5000, 1, 0);
            let action = ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None };
            time_sweep((0..1_000_000).map(create_offer), Action::Protection(action), 1_000_000)
        });
        print_runs("ns per event, sweep of 100,000 icebergs", || {
            let icebergs = (1..=100_000).map(|id| create_order(id, Side::Sell, 1, 100, 1));
            time_sweep(icebergs, create_order(0, Side::Buy, 1, 10_000_000, 0), 19_900_001)
        });
    }
}
