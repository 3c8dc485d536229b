//! Orders operators' commands by their starts.
//!
//! A command repeats its request to every node until each partition has confirmed it, so a partition
//! that returns gets the waiting commands in any order. Each node therefore remembers the last
//! command for each subject, and refuses an earlier one that would reverse it.

use lotus_partition::MarketRequest;
use lotus_types::{FirmId, OperatorAction, Symbol, TradingPhase};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

/// A command abandons a request after at most this time.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(2);

/// The error of a command that [`CommandOrder`] refuses.
pub const SUPERSEDED_MESSAGE: &str =
    "a later command has reversed this one, so it is no longer sent";

/// When a command started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandStart {
    /// By the operator's clock.
    time: SystemTime,
    /// The time from then until this request was sent.
    age: Duration,
}

impl CommandStart {
    /// Starts a command. The returned function gives the value for each of its requests.
    pub fn start_timer() -> impl Fn() -> Self + Sync {
        let (time, instant) = (SystemTime::now(), Instant::now());
        move || Self { time, age: instant.elapsed() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    KillSwitch(FirmId),
    ReferencePrice(Symbol),
    Halt(Symbol),
    HaltAll,
    Phase,
}

struct LastCommand {
    /// The state that it gives its subject.
    value: u64,
    start: CommandStart,
    arrival_time: Instant,
}

impl LastCommand {
    fn get_age(&self) -> Duration {
        self.start.age.saturating_add(self.arrival_time.elapsed())
    }
}

/// The last command that one node has received for each subject.
#[derive(Default)]
pub struct CommandOrder(BTreeMap<Subject, LastCommand>);

impl CommandOrder {
    /// Records `action`. Returns false instead if it would reverse a later command.
    pub fn admit_action(&mut self, action: OperatorAction, start: CommandStart) -> bool {
        match action {
            OperatorAction::KillSwitch { firm, is_engaged } => {
                self.admit_value(Subject::KillSwitch(firm), is_engaged.into(), start)
            }
            OperatorAction::SetReferencePrice { symbol, price } => {
                self.admit_value(Subject::ReferencePrice(symbol), price.0, start)
            }
            _ => true,
        }
    }

    /// Records `request`. Returns false instead if it would reverse a later command.
    pub fn admit_request(&mut self, request: MarketRequest, start: CommandStart) -> bool {
        match request {
            MarketRequest::Halt { symbol } => self.admit_value(Subject::Halt(symbol), 1, start),
            MarketRequest::Resume { symbol, .. } => {
                !self.is_superseded(Subject::HaltAll, 0, start)
                    && self.admit_value(Subject::Halt(symbol), 0, start)
            }
            MarketRequest::HaltAll => self.admit_value(Subject::HaltAll, 1, start),
            MarketRequest::ResumeAll { .. } => self.admit_value(Subject::HaltAll, 0, start),
            MarketRequest::SetPhase { phase } => {
                self.admit_value(Subject::Phase, phase as u64, start)
            }
            // It names its day, which must end in every partition.
            MarketRequest::EndDay { .. } => {
                self.admit_value(Subject::Phase, TradingPhase::Closed as u64, start);
                true
            }
            MarketRequest::CutJournal { .. } => true,
        }
    }

    /// Returns the instruments that `request` must not halt, because a later command has resumed them
    /// by name. The halt succeeds without them, so both the times and the ages must show that order.
    pub fn list_resumed_symbols(
        &self,
        request: MarketRequest,
        start: CommandStart,
    ) -> BTreeSet<Symbol> {
        let find_symbol = |(subject, last): (&Subject, &LastCommand)| match *subject {
            Subject::Halt(symbol) if last.value == 0 && start.time < last.start.time => {
                (last.get_age() < start.age).then_some(symbol)
            }
            _ => None,
        };
        match request {
            MarketRequest::HaltAll => self.0.iter().filter_map(find_symbol).collect(),
            _ => BTreeSet::new(),
        }
    }

    fn admit_value(&mut self, subject: Subject, value: u64, start: CommandStart) -> bool {
        if self.find_later_command(subject, start).is_none() {
            self.0.insert(subject, LastCommand { value, start, arrival_time: Instant::now() });
        }
        !self.is_superseded(subject, value, start)
    }

    fn is_superseded(&self, subject: Subject, value: u64, start: CommandStart) -> bool {
        self.find_later_command(subject, start).is_some_and(|later| later.value != value)
    }

    /// The operators' clocks give every node the same order. The ages must agree with it, so that a
    /// fast clock cannot block the commands that follow.
    fn find_later_command(&self, subject: Subject, start: CommandStart) -> Option<&LastCommand> {
        self.0.get(&subject).filter(|last| {
            start.time < last.start.time
                && last.get_age().saturating_sub(start.age) < MAX_TRANSIT_TIME
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use MarketRequest::{EndDay, Halt, HaltAll, Resume, ResumeAll, SetPhase};
    use lotus_types::Price;

    fn create_start(time_seconds: u64, age_seconds: u64) -> CommandStart {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_seconds);
        CommandStart { time, age: Duration::from_secs(age_seconds) }
    }

    #[test]
    fn refuses_only_an_earlier_request_that_would_reverse_a_later_one() {
        let [symbol, other_symbol] = ["A", "B"].map(|name| name.parse::<Symbol>().unwrap());
        let (resume, resume_all) =
            (Resume { symbol, auction_ms: None }, ResumeAll { auction_ms: None });
        let [open, close] =
            [TradingPhase::Continuous, TradingPhase::Closed].map(|phase| SetPhase { phase });
        let end_day = EndDay { day_number: 1 };
        for (earlier, later, is_admitted) in [
            (resume, Halt { symbol }, false),
            (resume, HaltAll, false),
            (resume, Halt { symbol: other_symbol }, true),
            (Halt { symbol }, resume, false),
            (Halt { symbol }, Halt { symbol }, true),
            (Halt { symbol }, resume_all, true),
            (resume_all, HaltAll, false),
            (HaltAll, resume_all, false),
            (HaltAll, resume, true),
            (open, close, false),
            (open, end_day, false),
            (close, end_day, true),
            (end_day, open, true),
        ] {
            let mut order = CommandOrder::default();
            assert!(order.admit_request(earlier, create_start(0, 0)));
            assert!(order.admit_request(later, create_start(100, 0)));

            let result = order.admit_request(earlier, create_start(0, 100));

            assert_eq!(result, is_admitted, "{earlier:?} after {later:?}");
            assert!(order.admit_request(later, create_start(100, 0)));
        }
    }

    #[test]
    fn exempts_only_a_later_resume_from_a_halt_of_all() {
        let symbol = "A".parse().unwrap();
        let resume = Resume { symbol, auction_ms: None };
        for (request, halt_start, expected_count) in [
            (resume, create_start(0, 1000), 1),
            (Halt { symbol }, create_start(0, 1000), 0),
            (resume, create_start(1001, 0), 0),
            // The clock of the resume was fast.
            (resume, create_start(0, 0), 0),
        ] {
            let mut order = CommandOrder::default();
            assert!(order.admit_request(request, create_start(1000, 0)));

            assert_eq!(order.list_resumed_symbols(HaltAll, halt_start).len(), expected_count);
        }
    }

    #[test]
    fn admits_a_new_action_after_one_from_a_fast_clock() {
        let symbol = "A".parse().unwrap();
        let set_price = |price| OperatorAction::SetReferencePrice { symbol, price: Price(price) };
        let mut order = CommandOrder::default();
        assert!(order.admit_action(set_price(1), create_start(3600, 2)));

        assert!(!order.admit_action(set_price(2), create_start(3500, 102)));
        assert!(order.admit_action(set_price(2), create_start(2, 0)));
    }

    /// Asserts that a waiting release, whose clock is `offset_seconds` ahead, does not reverse a kill
    /// switch that starts 5 s after it.
    fn check_waiting_release(offset_seconds: u64) {
        let [release, engage] = [false, true]
            .map(|is_engaged| OperatorAction::KillSwitch { firm: FirmId(1), is_engaged });
        let mut order = CommandOrder::default();
        assert!(order.admit_action(release, create_start(offset_seconds, 100)));
        assert!(order.admit_action(engage, create_start(5, 95)));

        let is_admitted = order.admit_action(release, create_start(offset_seconds, 100));

        assert!(!is_admitted, "the release reverses the later kill switch");
    }

    #[test]
    fn refuses_a_waiting_release_despite_a_small_clock_offset() {
        check_waiting_release(4);
    }

    #[test]
    #[should_panic(expected = "the release reverses the later kill switch")]
    fn known_issue_operator_clocks_misorder_commands() {
        check_waiting_release(6);
    }
}
