//! Applies steps to a ledger that never restarts and to its twin, and compares them.

use crate::invariants::Invariants;
use crate::output::Output;
use lotus_book::{BookCommand, BookReply, Preparation};
use lotus_days::DayCommand;
use lotus_ledger::encoding::Item;
use lotus_ledger::{
    Books, Command, EntryHeader, InstrumentIndex, ItchChannel, Ledger, MarketCommand, Replay,
    RequestCommand,
};
use lotus_types::*;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The steps that one entry may take.
const STEP_BUDGET: u64 = 200_000;
/// The work between two chances to yield.
const MAX_STEP_REDUCTIONS: u64 = 20_000;
/// An instrument index that the packed record cannot hold.
const WIDE_INDEX: InstrumentIndex = 1 << 16;
const MAX_DAY_END_ENTRY_COUNT: usize = 500;
const CHANNEL: ItchChannel = ItchChannel { partition: PartitionId(0), partition_count: 2 };

thread_local! {
    /// The location and the message of the thread's first panic in the current step.
    static FIRST_PANIC: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

#[derive(Clone)]
pub enum Step {
    /// Applies a log entry. The primary yields after every `slice_length` steps.
    Entry { timestamp: Timestamp, commands: Vec<Command>, slice_length: u64 },
    /// Compares the snapshots, and replaces the twin with the decoded one.
    Restart,
    /// Starts a background snapshot of the primary, or takes its next step.
    Capture,
    /// Groups the orders of cancel jobs in the primary, as only a leader does.
    PrepareCancels,
    /// Fills the primary's caches of each firm's depth, which must change no outcome.
    FillCaches,
    /// Ends the day as a leader would, which must take a bounded number of entries.
    EndDay(Timestamp),
}

pub struct Failure {
    /// Equal for failures that probably have the same cause.
    pub signature: String,
    pub details: String,
}

pub fn check_condition(
    condition: bool,
    signature: &str,
    describe: impl FnOnce() -> String,
) -> Result<(), Failure> {
    condition
        .then_some(())
        .ok_or_else(|| Failure { signature: signature.into(), details: describe() })
}

pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let location = panic.location().map(ToString::to_string).unwrap_or_default();
        let message = panic.payload_as_str().unwrap_or_default().to_owned();
        FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert((location, message)));
    }));
}

pub struct Runner {
    pub primary: Replay,
    twin: Replay,
    /// The captured ledger, and the snapshot that the capture must give.
    capture: Option<(Box<Ledger>, Vec<u8>)>,
    /// The primary's output for the last entry.
    pub output: Output,
    /// The data of every entry so far.
    pub entries: Vec<Vec<u8>>,
    invariants: Invariants,
}

fn apply_entry(replay: &mut Replay, data: &[u8], slice_length: u64) -> Result<Output, Failure> {
    let (Replay { ledger, books }, mut output, step_count) =
        (replay, Output::default(), Cell::new(0));
    let index = ledger.applied_index + 1;
    let (step_start, max_reductions) = (Cell::new(get_reduction_count()), Cell::new(0));
    let end_step = || {
        let reduction_count = get_reduction_count() - step_start.replace(get_reduction_count());
        max_reductions.set(max_reductions.get().max(reduction_count));
    };
    let should_yield = || {
        end_step();
        step_count.set(step_count.get() + 1);
        step_count.get() % slice_length == 0
    };
    while ledger.applied_index < index {
        let result = ledger.apply_entry_slice(index, data, books, &mut output, should_yield);
        check_condition(result.is_ok(), "apply error", || format!("{result:?}"))?;
        check_condition(step_count.get() < STEP_BUDGET, "step budget", || output.describe_all())?;
    }
    end_step();
    let reduction_count = max_reductions.get();
    check_condition(reduction_count <= MAX_STEP_REDUCTIONS, "long step", || {
        reduction_count.to_string()
    })?;
    Ok(output)
}

impl Runner {
    pub fn new() -> Self {
        let (mut primary, twin) = (Replay::new(1), Replay::new(2));
        primary.ledger.itch.start_recording(CHANNEL, 0..u64::MAX);
        let (output, entries, invariants) = Default::default();
        Self { primary, twin, capture: None, output, entries, invariants }
    }

    pub fn run_step(&mut self, step: &Step) -> Result<(), Failure> {
        let result = catch_unwind(AssertUnwindSafe(|| match step {
            Step::Entry { timestamp, commands, slice_length } => {
                self.run_entry(*timestamp, commands, *slice_length)
            }
            Step::Restart => self.restart_twin(),
            Step::Capture => self.advance_capture(),
            Step::FillCaches => {
                self.fill_caches();
                Ok(())
            }
            Step::EndDay(timestamp) => self.end_day(*timestamp),
            Step::PrepareCancels => {
                self.primary.ledger.prepare_cancel_step(&mut self.primary.books.pool, || false);
                Ok(())
            }
        }));
        match FIRST_PANIC.take() {
            Some((location, details)) => {
                Err(Failure { signature: format!("panic at {location}"), details })
            }
            None => result.expect("the hook records every panic"),
        }
    }

    fn run_entry(
        &mut self,
        timestamp: Timestamp,
        commands: &[Command],
        slice_length: u64,
    ) -> Result<(), Failure> {
        let mut data = Vec::new();
        EntryHeader::Commands { timestamp }.append_to(&mut data);
        for command in commands {
            command.append_to(&mut data);
            check_encoding(command)?;
            if let Command::Request(request) = command {
                check_encoding(&Command::Request(RequestCommand {
                    instrument: WIDE_INDEX,
                    ..request.clone()
                }))?;
            }
        }
        self.entries.push(data.clone());
        self.output = apply_entry(&mut self.primary, &data, slice_length)?;
        self.primary.ledger.itch.clear_messages();
        let (output, twin_output) =
            (&self.output, apply_entry(&mut self.twin, &data, STEP_BUDGET)?);
        check_condition(output.encode_all() == twin_output.encode_all(), "output differs", || {
            format!("primary:\n{}twin:\n{}", output.describe_all(), twin_output.describe_all())
        })?;
        self.invariants.check_entry(&self.primary, output).map_err(|failure| Failure {
            details: format!("{}\n{}", failure.details, output.describe_all()),
            ..failure
        })
    }

    fn fill_caches(&mut self) {
        let Replay { ledger, books } = &mut self.primary;
        for index in 0..ledger.get_instruments().len().min(4) as InstrumentIndex {
            for (firm, side) in (1..=3).flat_map(|firm| [(firm, Side::Buy), (firm, Side::Sell)]) {
                let sum = books
                    .get_book(index)
                    .iterate_levels(side.get_opposite())
                    .map(|level| level.1)
                    .sum::<u128>();
                let options = OrderOptions {
                    self_trade_prevention: Some(SelfTradePrevention::CancelBoth),
                    ..OrderOptions::NONE
                };
                let action = Action::New {
                    order_id: OrderId(0),
                    side,
                    price: Some(if side == Side::Buy { Price::MAX } else { Price(1) }),
                    quantity: Quantity(sum.try_into().unwrap_or(u64::MAX)),
                    time_in_force: TimeInForce::FillOrKill,
                    options,
                };
                let origin = Origin {
                    session: SessionId(0),
                    firm: FirmId(firm),
                    timestamp: ledger.get_log_time(),
                };
                let preparation = Preparation::Action(origin, action);
                while books.send_command(index, BookCommand::Prepare(&preparation), &mut Vec::new())
                    == Some(BookReply::Paused)
                {}
            }
        }
    }

    fn end_day(&mut self, timestamp: Timestamp) -> Result<(), Failure> {
        let day_number = self.primary.ledger.trading_day.get_day_number();
        for _ in 0..MAX_DAY_END_ENTRY_COUNT {
            let ledger = &self.primary.ledger;
            if !ledger.follows_issued_days() || ledger.trading_day.get_day_number() > day_number {
                return Ok(());
            }
            let indexes = 0..ledger.get_instruments().len() as InstrumentIndex;
            let commands =
                std::iter::once(MarketCommand::Day(day_number, DayCommand::EndOnRequest))
                    .chain(indexes.map(MarketCommand::Advance))
                    .chain([MarketCommand::FinishDay]);
            self.run_entry(timestamp, &Vec::from_iter(commands.map(Command::Market)), STEP_BUDGET)?;
        }
        check_condition(false, "the day does not end", || self.output.describe_all())
    }

    fn restart_twin(&mut self) -> Result<(), Failure> {
        let snapshot = self.primary.encode_snapshot();
        compare_snapshots(&snapshot, &self.twin.encode_snapshot(), "snapshot differs")?;
        self.twin = Replay::decode_snapshot(&snapshot, self.primary.ledger.applied_index)
            .map_err(|details| Failure { signature: "snapshot does not decode".into(), details })?;
        let Replay { ledger, books } = &mut self.twin;
        if !ledger.trading_day.rules.has_extended_range {
            ledger.itch.create_snapshot(CHANNEL, books, Timestamp(0));
        }
        compare_snapshots(&snapshot, &self.twin.encode_snapshot(), "decoding changes the snapshot")
    }

    fn advance_capture(&mut self) -> Result<(), Failure> {
        let Some((ledger, expected)) = self.capture.take() else {
            let expected = self.primary.encode_snapshot();
            self.capture = Some((self.primary.ledger.capture_state(), expected));
            self.primary.books.pool.start_capture();
            return Ok(());
        };
        for head in Vec::from_iter(self.primary.books.iterate_books().map(|book| book.copy_head()))
        {
            self.primary.books.pool.save_book(head);
        }
        match self.primary.books.pool.continue_capture() {
            Some(books) => {
                compare_snapshots(&expected, &ledger.encode_capture(*books), "capture differs")?
            }
            None => self.capture = Some((ledger, expected)),
        }
        Ok(())
    }
}

/// Checks that the log has everything that `command` has.
fn check_encoding(command: &Command) -> Result<(), Failure> {
    let mut bytes = Vec::new();
    command.append_to(&mut bytes);
    let encode_fields = |command: &Command| {
        let mut bytes = Vec::new();
        let chain_state =
            if let Command::Request(request) = command { &request.chain_state } else { &None };
        append_encoded(&mut bytes, &(command, chain_state));
        bytes
    };
    let decoded = Command::take_from(&mut &bytes[..]);
    let is_equal =
        decoded.as_ref().is_ok_and(|decoded| encode_fields(decoded) == encode_fields(command));
    check_condition(is_equal, "encoding changes a command", || format!("{decoded:?}"))
}

fn compare_snapshots(expected: &[u8], actual: &[u8], signature: &str) -> Result<(), Failure> {
    check_condition(expected == actual, signature, || {
        let offset = expected.iter().zip(actual).take_while(|(left, right)| left == right).count();
        let select_bytes = |bytes: &[u8]| {
            Vec::from_iter(bytes.iter().copied().skip(offset.saturating_sub(8)).take(40))
        };
        format!(
            "at {offset} of {}:\n{:?}\n{:?}",
            expected.len(),
            select_bytes(expected),
            select_bytes(actual)
        )
    })
}
