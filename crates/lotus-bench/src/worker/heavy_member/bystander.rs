//! Another firm in the heavy member's instrument, which times its cancels and kill switches.

use super::behavior::create_order;
use crate::report::BystanderReport;
use lotus_client::SessionEvent;
use lotus_types::{Action, OrderId, OrderOptions, ProtectionAction, ReportKind, Side, TimeInForce};

/// Time from a response to the next request.
const REQUEST_INTERVAL_NS: u64 = 10_000_000;

/// Returns an order of the bystander, which outlives a disconnect and a fill of one share.
pub(super) fn create_bid(index: u64) -> Action {
    create_order(index, Side::Buy, 0, 2, TimeInForce::GoodTillCancel, OrderOptions::NONE)
}

/// Repeats a cycle that starts with two resting orders, and removes one by each means.
pub(super) struct Bystander {
    cycle: [Action; 5],
    step_index: usize,
    /// When the current step was first due.
    step_time: u64,
    /// `None` while a request is outstanding.
    send_time: Option<u64>,
    report: BystanderReport,
}

impl Bystander {
    pub fn new(start_time: u64) -> Self {
        let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
        let [engage, release] = [true, false]
            .map(|is_engaged| Action::Protection(ProtectionAction::KillSwitch { is_engaged }));
        Self {
            cycle: [cancel, engage, release, create_bid(0), create_bid(1)],
            step_index: 0,
            step_time: start_time,
            send_time: Some(start_time),
            report: BystanderReport::default(),
        }
    }

    /// Returns whether its cancel or kill switch has yet to remove an order.
    pub fn is_canceling(&self) -> bool {
        self.step_index < 2
    }

    /// Passes the request that is due, if any, to `send`, which returns whether it was sent.
    pub fn send_request(&mut self, now: u64, send: impl FnOnce(Action) -> bool) {
        if self.send_time.is_some_and(|time| time <= now) && send(self.cycle[self.step_index]) {
            self.send_time = None;
        }
    }

    /// Advances after a report, and repeats the request after any other outcome.
    pub fn handle_outcome(&mut self, time: u64, event: &SessionEvent) {
        self.send_time = Some(time + REQUEST_INTERVAL_NS);
        let SessionEvent::Report { report, .. } = event else {
            self.report.failed += u64::from(self.is_canceling());
            return;
        };
        let latency_ms = (time.saturating_sub(self.step_time) / 1_000) as f64 / 1e3;
        let record = |count: &mut u64, max_ms: &mut f64| {
            (*count, *max_ms) = (*count + 1, max_ms.max(latency_ms))
        };
        match report.kind {
            ReportKind::Canceled { .. } => {
                record(&mut self.report.cancels, &mut self.report.cancel_max_ms)
            }
            ReportKind::KillSwitchState { canceled_count: 1.., .. } => {
                record(&mut self.report.kill_switches, &mut self.report.kill_switch_max_ms);
            }
            _ => self.report.failed += u64::from(self.is_canceling()),
        }
        self.step_index = (self.step_index + 1) % self.cycle.len();
        self.step_time = time + REQUEST_INTERVAL_NS;
    }

    pub fn into_report(self) -> BystanderReport {
        BystanderReport {
            failed: self.report.failed + u64::from(self.is_canceling()),
            ..self.report
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{PartitionId, RequestId};

    #[test]
    fn repeats_a_voided_cancel_and_counts_it_and_the_unanswered_one_as_failed() {
        let (mut bystander, mut actions) = (Bystander::new(0), Vec::new());
        let mut send = |action| {
            actions.push(action);
            true
        };
        bystander.send_request(0, &mut send);
        bystander.handle_outcome(
            0,
            &SessionEvent::Voided { partition: PartitionId(0), request_id: RequestId(1) },
        );
        bystander.send_request(REQUEST_INTERVAL_NS, &mut send);

        assert!(matches!(actions[..], [Action::Cancel { .. }, Action::Cancel { .. }]));
        let report = bystander.into_report();
        assert_eq!((report.cancels, report.failed), (0, 2));
    }
}
