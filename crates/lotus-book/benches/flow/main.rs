//! Times this book and nanobook alternately on the same flow, and checks both against the
//! reference book. Run it with `cargo bench -p lotus-book [-- stalls,shallow,deep,market]`.

mod workload;

use lotus_book::{
    Book, BookHead, Event, OrderPool, PREFETCH_ROUND_COUNT, PREFETCH_ROUND_LENGTH, Prefetcher,
};
use lotus_types::*;
use std::time::{Duration, Instant};
use workload::{Digest, INSTRUMENT, Operation, Shape, Workload, create_origin, generate_workload};

const OPERATION_COUNT: usize = 2_000_000;
const RUN_COUNT: usize = 5;
const SHALLOW: Shape = Shape { book_count: 1, depth: 100, tick_range: 50.0 };
const DEEP: Shape = Shape { book_count: 1, depth: 37_000, tick_range: 10_000.0 };
const MARKET: Shape = Shape { book_count: 4000, depth: 500, tick_range: 200.0 };

trait Engine {
    fn new(book_count: usize) -> Self;
    fn apply_operation(&mut self, operation: &Operation, digest: &mut Digest);
    fn prefetch_batch(&mut self, _operations: &[Operation]) {}
}

struct Lotus {
    pool: OrderPool,
    books: Vec<BookHead>,
    events: Vec<Event>,
}

impl Engine for Lotus {
    fn new(book_count: usize) -> Self {
        let mut pool = OrderPool::new(1);
        let books = (0..book_count).map(|_| BookHead::new(INSTRUMENT, &mut pool)).collect();
        Self { pool, books, events: Vec::new() }
    }

    fn apply_operation(&mut self, operation: &Operation, digest: &mut Digest) {
        self.events.clear();
        let mut book = Book::open(&mut self.books[usize::from(operation.book)], &mut self.pool);
        book.apply(create_origin(operation.session), &operation.action, &mut self.events).unwrap();
        for event in &self.events {
            event.for_each_report(RequestId(1), |_, report| digest.add_report(report));
        }
    }
}

/// The book as a replica runs it, which knows the next commands of a log entry.
struct PrefetchingLotus(Lotus, Prefetcher);

impl Engine for PrefetchingLotus {
    fn new(book_count: usize) -> Self {
        Self(Lotus::new(book_count), Prefetcher::default())
    }

    fn apply_operation(&mut self, operation: &Operation, digest: &mut Digest) {
        self.0.apply_operation(operation, digest);
    }

    fn prefetch_batch(&mut self, operations: &[Operation]) {
        self.1.start_round(&self.0.pool, |_| {});
        for Operation { book, session, action, .. } in operations {
            prefetch(&self.0.books[usize::from(*book)]);
            self.1.add_action(&self.0.pool, (*book).into(), *session, action);
        }
    }
}

struct Nanobook(Vec<nanobook::Exchange>);

impl Engine for Nanobook {
    fn new(book_count: usize) -> Self {
        Self(vec![nanobook::Exchange::new(); book_count])
    }

    fn apply_operation(&mut self, operation: &Operation, digest: &mut Digest) {
        let exchange = &mut self.0[usize::from(operation.book)];
        let order_id = nanobook::OrderId(operation.action.get_order_id().0);
        let convert_price = |price: Price| nanobook::Price(price.0.cast_signed());
        let trades = match operation.action {
            Action::Protection(_) | Action::MassQuote { .. } => {
                unreachable!("the flow has only orders")
            }
            Action::New { side, price, quantity, time_in_force, .. } => {
                let side =
                    if side == Side::Buy { nanobook::Side::Buy } else { nanobook::Side::Sell };
                let time_in_force = match time_in_force {
                    TimeInForce::ImmediateOrCancel => nanobook::TimeInForce::IOC,
                    TimeInForce::FillOrKill => nanobook::TimeInForce::FOK,
                    _ => nanobook::TimeInForce::GTC,
                };
                let price = convert_price(price.unwrap());
                exchange.submit_limit(side, price, quantity.0, time_in_force).trades
            }
            Action::Cancel { .. } => {
                return digest.add_cancel(exchange.cancel(order_id).cancelled_quantity);
            }
            Action::Replace { price, .. } => {
                exchange
                    .modify(order_id, convert_price(price), operation.open_quantity.into())
                    .trades
            }
        };
        for trade in trades {
            digest.add_trade(
                trade.passive_order_id.0,
                trade.price.0.cast_unsigned(),
                trade.quantity,
            );
        }
    }
}

/// Returns nanoseconds per operation.
fn time_workload<E: Engine>(shape: Shape, workload: &Workload) -> f64 {
    let (mut engine, mut digest) = (E::new(shape.book_count), Digest::default());
    let [_, duration] = [&workload.preload, &workload.operations].map(|operations| {
        let start = Instant::now();
        let batches = operations.chunks(PREFETCH_ROUND_LENGTH);
        let mut later_batches = batches.clone().skip(PREFETCH_ROUND_COUNT - 1);
        for batch in batches {
            engine.prefetch_batch(later_batches.next().unwrap_or_default());
            batch.iter().for_each(|operation| engine.apply_operation(operation, &mut digest));
        }
        start.elapsed()
    });
    assert_eq!(digest, workload.expected, "{} gave wrong answers", std::any::type_name::<E>());
    duration.as_nanos() as f64 / workload.operations.len() as f64
}

fn compare_engines(name: &str, shape: Shape, seed: u64) {
    let workload = generate_workload(shape, OPERATION_COUNT, seed);
    let timers =
        [time_workload::<Lotus>, time_workload::<PrefetchingLotus>, time_workload::<Nanobook>];
    let rounds = [(); RUN_COUNT].map(|()| timers.map(|time_engine| time_engine(shape, &workload)));
    let [lotus, prefetching, nanobook] = std::array::from_fn(|engine_index| {
        let mut runs = rounds.map(|round| round[engine_index]);
        runs.sort_by(f64::total_cmp);
        format!("{:.1} ({:.1}-{:.1})", runs[RUN_COUNT / 2], runs[0], runs[RUN_COUNT - 1])
    });
    println!("{name}: {lotus} ns/op, with prefetching {prefetching}, nanobook {nanobook}");
}

/// Prints the slowest single operation of each phase. Each operation counts with its fastest run,
/// which removes interrupts but keeps every stall that the book causes.
fn measure_stalls(seed: u64) {
    let additions = generate_workload(DEEP, 0, seed).preload;
    let create_operation =
        |session, action| Operation { book: 0, session, open_quantity: 0, action };
    let cancels: Vec<_> = (additions.iter().map(|addition| {
        let order_id = addition.action.get_order_id();
        create_operation(addition.session, Action::Cancel { order_id, side: Side::Buy })
    }))
    .collect();
    let failing_order = Action::New {
        order_id: OrderId(0),
        side: Side::Buy,
        price: Some(Price(1_900_000_000)),
        quantity: Quantity::ITCH_MAX,
        time_in_force: TimeInForce::FillOrKill,
        options: OrderOptions::NONE,
    };
    let failing_orders = [0, 1].map(|session| create_operation(SessionId(session), failing_order));
    let phases = [
        ("filling a deep book", &additions[..]),
        ("first failing FOK", &failing_orders[..1]),
        ("next failing FOK", &failing_orders[1..]),
        ("draining it", &cancels[..]),
    ];
    let mut minimums = phases.map(|(_, operations)| vec![Duration::MAX; operations.len()]);
    // Keeping every engine alive denies later runs memory that is already mapped.
    let mut engines: Vec<_> = (0..RUN_COUNT).map(|_| Lotus::new(1)).collect();
    for ((name, operations), minimums) in phases.iter().zip(&mut minimums) {
        for engine in &mut engines {
            for (operation, minimum) in operations.iter().zip(&mut *minimums) {
                let start = Instant::now();
                engine.apply_operation(operation, &mut Digest::default());
                *minimum = start.elapsed().min(*minimum);
            }
        }
        println!("slowest operation, {name}: {:?}", minimums.iter().max().unwrap());
    }
    assert!(
        engines
            .iter()
            .all(|engine| Book::open(&engine.books[0], &engine.pool).get_order_count() == 0)
    );
}

fn main() {
    let seed = std::env::var("SEED").map_or(1, |text| text.parse().expect("SEED is an integer"));
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |name| filter.as_ref().is_none_or(|filter| filter.contains(name));
    if is_selected("stalls") {
        measure_stalls(seed);
    }
    for (name, shape) in [("shallow", SHALLOW), ("deep", DEEP), ("market", MARKET)] {
        if is_selected(name) {
            compare_engines(name, shape, seed);
        }
    }
}
