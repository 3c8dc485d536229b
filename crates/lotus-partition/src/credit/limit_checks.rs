//! Asks every peer whether it confirms a change of a limit, and logs that once all have.

use super::{PAGE_LENGTH, SCAN_INTERVAL, Turn};
use lotus_frames::CreditBody;
use lotus_ledger::{CreditCommand, LimitCheck};
use lotus_runtime::Time;
use lotus_types::{LimitChange, PartitionId, RiskScope, charge_reductions};
use std::collections::BTreeSet;
use std::time::Duration;

/// The interval doubles with each attempt, because an exposure can stay above a limit all day.
const FIRST_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A returning peer whose limit has not changed sends no check, so only a repetition reaches it.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct CheckState {
    check: LimitCheck,
    awaited_peers: BTreeSet<PartitionId>,
    /// The exceptions in the answers about the default limit.
    deficit_scopes: BTreeSet<RiskScope>,
    last_attempt_time: Time,
    interval: Duration,
}

impl CheckState {
    fn create_command(&self) -> CreditCommand {
        let scopes = self.deficit_scopes.iter().copied().collect();
        CreditCommand::ConfirmLimit(Box::new((self.check, scopes)))
    }
}

impl Turn<'_> {
    /// Makes the attempts that are due. After `PAGE_LENGTH` messages it pauses for one scan, and
    /// then resumes at `check_cursor`.
    pub(super) fn send_limit_checks(&mut self) {
        if self.now < self.state.next_check_time {
            return;
        }
        let max_message_count = self.state.sent_message_count.get() + PAGE_LENGTH as u64;
        let mut old_states = std::mem::take(&mut self.state.limit_checks);
        let (ledger, cursor) = (self.ledger, self.state.check_cursor.take());
        let later_checks =
            ledger.iterate_limit_checks().skip_while(|it| Some(it.get_key()) < cursor);
        let earlier_checks =
            ledger.iterate_limit_checks().take_while(|it| Some(it.get_key()) < cursor);
        for check in later_checks.chain(earlier_checks) {
            charge_reductions(2);
            let old_state = old_states.remove(&check.get_key()).filter(|it| it.check == check);
            let mut state = old_state.unwrap_or_else(|| CheckState {
                check,
                awaited_peers: self.iterate_peers().collect(),
                deficit_scopes: BTreeSet::new(),
                last_attempt_time: self.now,
                interval: Duration::ZERO,
            });
            if self.state.sent_message_count.get() >= max_message_count {
                self.state.next_check_time = self.now + SCAN_INTERVAL;
                self.state.check_cursor.get_or_insert(check.get_key());
            } else if self.now >= state.last_attempt_time + state.interval {
                state.last_attempt_time = self.now;
                state.interval =
                    (2 * state.interval).clamp(FIRST_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
                for &peer in &state.awaited_peers {
                    self.send_message(peer, &[], CreditBody::LimitCheck(check));
                }
                self.commands
                    .extend(state.awaited_peers.is_empty().then(|| state.create_command()));
            }
            self.state.limit_checks.insert(check.get_key(), state);
        }
    }

    /// Restarts the intervals of the checks that can have caused a refusal in `scope`.
    pub(super) fn repeat_limit_checks(&mut self, scope: RiskScope) {
        let changes = [LimitChange::Reduction, LimitChange::OwnReduction, LimitChange::OwnRaise];
        for key in changes.into_iter().flat_map(|it| [(it, None), (it, Some(scope))]) {
            if let Some(state) = self.state.limit_checks.get_mut(&key) {
                state.interval = state.interval.min(FIRST_CHECK_INTERVAL);
            }
        }
    }

    pub(super) fn answer_limit_check(&mut self, peer: PartitionId, check: LimitCheck) {
        let Some(deficit_scopes) = self.ledger.list_deficits(check) else { return };
        if check.scope.is_some() && !deficit_scopes.is_empty() {
            return;
        }
        self.send_message(peer, &deficit_scopes, CreditBody::LimitConfirmation(check));
        // The peer has just shown that it has the limit. It answers with a confirmation, or else not
        // at all, so this exchange ends.
        if let Some(state) = self.state.limit_checks.get(&check.get_key())
            && state.check.limit == check.limit
            && state.awaited_peers.contains(&peer)
        {
            self.send_message(peer, &[], CreditBody::LimitCheck(state.check));
        }
    }

    pub(super) fn handle_confirmation(
        &mut self,
        peer: PartitionId,
        check: LimitCheck,
        deficit_scopes: &[RiskScope],
    ) {
        if let Some(state) = self.state.limit_checks.get_mut(&check.get_key())
            && state.check == check
            && state.awaited_peers.remove(&peer)
        {
            state.deficit_scopes.extend(deficit_scopes);
            self.commands.extend(state.awaited_peers.is_empty().then(|| state.create_command()));
        }
    }
}
