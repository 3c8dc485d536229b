//! Checks what each of the broker's sessions can tell from its own reports. Each risk group has one.

use std::collections::BTreeMap;

use super::exposure::{Change, Exposure, ExposureHistory};
use super::outstanding::OutstandingRequests;
use super::{Findings, Rule};
use crate::population::{BROKER_ROLES, COPIED_GROUP, GROUP_CREDIT_LIMIT};
use crate::record::{
    BrokerAction, BrokerEvent, BrokerReport, CancelReason, RejectReason, UNIT_PRICE,
};

/// One session in one partition.
#[derive(Debug, Default)]
struct Account {
    last_number: u64,
    /// The last report that the drop copy must reach. Status requests continue until the end.
    last_required_number: u64,
    copied_number: u64,
    exposure: Exposure,
    /// The group's own kill switch.
    is_engaged: bool,
    /// The partition's part of the credit after the load, as a price.
    final_grant: Option<u64>,
}

#[derive(Default)]
struct Session {
    /// With their partitions.
    requests: OutstandingRequests<(usize, BrokerAction)>,
    accounts: BTreeMap<usize, Account>,
    /// Whether the final grants have added up to the limit. A later transfer can be in progress.
    has_whole_credit: bool,
}

fn is_permitted(group: usize, action: BrokerAction) -> bool {
    match action {
        BrokerAction::Order { .. } => BROKER_ROLES[group].contains("trade"),
        BrokerAction::KillSwitch { is_engaged: false } => BROKER_ROLES[group].contains("risk"),
        BrokerAction::GroupKillSwitch { .. } | BrokerAction::RemoveCreditLimit => group == 0,
        _ => true,
    }
}

impl Session {
    /// Returns whether `report` agrees with the session's earlier ones, under which rule, and the
    /// change that the other sessions' reports must allow. `action` is the request that it answers.
    fn apply_report(
        &mut self,
        partition: usize,
        action: Option<BrokerAction>,
        report: BrokerReport,
    ) -> (Rule, bool, Option<Change>) {
        use BrokerAction::{Cancel, GroupKillSwitch, KillSwitch, MassCancel, Order, RiskStatus};
        use BrokerReport::{
            Accepted, Canceled, Executed, KillSwitchState, MassCanceled, Rejected, RiskState,
        };
        let is_requested = |action| {
            self.requests.iterate_requests().any(|(_, &request)| request == (partition, action))
        };
        let account = self.accounts.entry(partition).or_default();
        let (rule, is_valid, change) = match (action, report) {
            (Some(Order { quantity }), Accepted { quantity: accepted }) if quantity == accepted => {
                (Rule::RiskGroups, !account.is_engaged, Some(Change::Acceptance(quantity)))
            }
            (Some(Order { quantity }), Rejected { reason: RejectReason::TradedNotionalLimit }) => {
                (Rule::Credit, true, Some(Change::CreditRejection(quantity)))
            }
            (Some(Order { .. }), Rejected { reason: RejectReason::KillSwitch }) => {
                (Rule::RiskGroups, true, (!account.is_engaged).then_some(Change::Stopped(0)))
            }
            (None, Executed { quantity }) => (Rule::Credit, true, Some(Change::Trade(quantity))),
            (None, Canceled { quantity, reason: CancelReason::KillSwitch })
                if !is_requested(KillSwitch { is_engaged: true }) =>
            {
                (Rule::RiskGroups, true, Some(Change::Stopped(quantity)))
            }
            (None, Canceled { quantity, reason: CancelReason::MassCancel }) => {
                (Rule::RiskGroups, is_requested(MassCancel), Some(Change::Cancel(quantity)))
            }
            (Some(Cancel), Canceled { quantity, reason: CancelReason::Requested })
            | (
                None,
                Canceled { quantity, reason: CancelReason::Unfilled | CancelReason::KillSwitch },
            ) => (Rule::Credit, true, Some(Change::Cancel(quantity))),
            (Some(Cancel), Rejected { reason: RejectReason::UnknownOrder })
            | (Some(_), Rejected { reason: RejectReason::NotPermitted }) => {
                (Rule::Roles, true, None)
            }
            (Some(MassCancel), MassCanceled) => {
                (Rule::RiskGroups, account.exposure.open_value == 0, None)
            }
            (Some(KillSwitch { is_engaged }), KillSwitchState) => {
                account.is_engaged = is_engaged;
                (Rule::RiskGroups, !is_engaged || account.exposure.open_value == 0, None)
            }
            (Some(GroupKillSwitch { is_engaged, .. }), KillSwitchState) => {
                (Rule::RiskGroups, true, Some(Change::Switch { is_engaged }))
            }
            (Some(RiskStatus) | None, RiskState { traded_value, open_value, granted_value }) => {
                account.final_grant = action.is_none().then_some(granted_value);
                let expected = [account.exposure.traded_value, account.exposure.open_value];
                (
                    Rule::Credit,
                    [traded_value, open_value] == expected.map(|value| value * UNIT_PRICE),
                    None,
                )
            }
            _ => (Rule::Outcome, false, None),
        };
        change.inspect(|&change| account.exposure.apply_change(change));
        (rule, is_valid, change)
    }

    fn sum_final_grants(&self) -> Option<u64> {
        self.accounts.values().map(|account| account.final_grant).sum()
    }
}

#[derive(Default)]
pub struct BrokerChecker {
    /// By risk group.
    sessions: BTreeMap<usize, Session>,
    history: ExposureHistory,
}

impl BrokerChecker {
    pub fn check_event(&mut self, group: usize, event: BrokerEvent, findings: &mut Findings) {
        let session = self.sessions.entry(group).or_default();
        let describe = || format!("risk group {group}: {event:?}");
        match event {
            BrokerEvent::LoggedIn { has_common_clock } => {
                self.history.has_common_clock = has_common_clock;
                session.requests.start_connection();
            }
            BrokerEvent::Sent { request_id, partition, action } => {
                session.requests.add_request(request_id, (partition, action))
            }
            BrokerEvent::Refused { request_id, lacks_credit } => {
                if session.requests.remove_request(request_id).is_none() {
                    findings.add_violation(Rule::Outcome, describe());
                } else if lacks_credit {
                    findings.increment_counter("refused for credit");
                }
            }
            BrokerEvent::ReplayComplete { partition } => {
                session.accounts.entry(partition).or_default();
                session.requests.void_earlier_requests(|request| request.0 == partition)
            }
            BrokerEvent::Copied { partition, number, is_own } => {
                let account = session.accounts.entry(partition).or_default();
                let is_next = number == std::mem::replace(&mut account.copied_number, number) + 1;
                findings.check_rule(Rule::RiskGroups, is_own && is_next, describe);
            }
            BrokerEvent::Reported { partition, number, timestamp, request_id, report } => {
                let account = session.accounts.entry(partition).or_default();
                let is_next = number == std::mem::replace(&mut account.last_number, number) + 1;
                findings.check_rule(Rule::ReportReplay, is_next, describe);
                if !matches!(report, BrokerReport::RiskState { .. }) {
                    account.last_required_number = number;
                }
                let action = session.requests.remove_request(request_id).map(|request| request.1);
                if let Some(action) = action {
                    let is_denied = matches!(
                        report,
                        BrokerReport::Rejected { reason: RejectReason::NotPermitted }
                    );
                    findings.check_rule(
                        Rule::Roles,
                        is_denied != is_permitted(group, action),
                        || format!("{} answers {action:?}", describe()),
                    );
                } else if request_id != 0 {
                    findings.add_violation(Rule::Outcome, describe());
                }
                let (rule, is_valid, change) = session.apply_report(partition, action, report);
                if !is_valid {
                    let account = &session.accounts[&partition];
                    findings.add_violation(
                        rule,
                        format!("{} for {action:?} leaves {account:?}", describe()),
                    );
                }
                let group = match action {
                    Some(BrokerAction::GroupKillSwitch { group, .. }) => group,
                    _ => group,
                };
                change.inspect(|&change| {
                    self.history.add_change(timestamp, partition, group, change)
                });
                // Each part is rounded.
                session.has_whole_credit |= session.sum_final_grants().is_some_and(|sum| {
                    sum.abs_diff(GROUP_CREDIT_LIMIT * UNIT_PRICE) <= session.accounts.len() as u64
                });
            }
        }
    }

    pub fn find_missing_outcome(&self) -> Option<(Rule, String)> {
        self.sessions.iter().find_map(|(group, session)| {
            let request = session.requests.iterate_requests().next()?;
            Some((Rule::Outcome, format!("risk group {group}: no outcome for {request:?}")))
        })
    }

    pub fn find_missing_copy(&self) -> Option<(Rule, String)> {
        let mut accounts = self.sessions.get(&COPIED_GROUP)?.accounts.iter();
        let account =
            accounts.find(|(_, account)| account.copied_number < account.last_required_number)?;
        Some((Rule::RiskGroups, format!("the group's drop copy ends early: {account:?}")))
    }

    pub fn find_lost_credit(&self) -> Option<(Rule, String)> {
        let (group, session) =
            self.sessions.range(1..).find(|(_, session)| !session.has_whole_credit)?;
        let sum = session.sum_final_grants();
        Some((
            Rule::Credit,
            format!("risk group {group}: the final granted_value adds up to {sum:?}"),
        ))
    }

    pub fn check_exposures(&mut self, findings: &mut Findings) {
        self.history.check_changes(findings);
    }
}
