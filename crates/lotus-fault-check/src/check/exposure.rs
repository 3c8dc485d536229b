//! Merges the reports of the broker's sessions by their timestamps, and checks the credit limits and
//! the supervisor's switches at each. The order of reports with one timestamp is unknown.

use std::collections::BTreeMap;

use super::{Findings, Rule};
use crate::population::{FIRM_CREDIT_LIMIT, GROUP_CREDIT_LIMIT};

/// What a report says about one risk group in one partition. Values are in currency units.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Acceptance(u64),
    Trade(u64),
    Cancel(u64),
    CreditRejection(u64),
    /// A cancel of this value, or a rejection, that only the supervisor's switch can have caused.
    Stopped(u64),
    Switch {
        is_engaged: bool,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure {
    pub open_value: u64,
    pub traded_value: u64,
    /// The supervisor's switch.
    is_stopped: bool,
}

impl Exposure {
    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Acceptance(value) => self.open_value += value,
            Change::Trade(value) | Change::Cancel(value) | Change::Stopped(value) => {
                self.open_value = self.open_value.saturating_sub(value);
                self.traded_value += if change == Change::Trade(value) { value } else { 0 };
            }
            Change::Switch { is_engaged } => self.is_stopped = is_engaged,
            Change::CreditRejection(_) => {}
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct AccountId {
    partition: usize,
    group: usize,
}

type Exposures = BTreeMap<AccountId, Exposure>;

/// Returns whether `added_value` and the exposures exceed the limit of `group` or of the firm. Of
/// the live orders, only those in `partition` count, if it is given.
fn exceeds_limit(
    exposures: &Exposures,
    group: usize,
    partition: Option<usize>,
    added_value: u64,
) -> bool {
    [(Some(group), GROUP_CREDIT_LIMIT), (None, FIRM_CREDIT_LIMIT)].into_iter().any(
        |(group, limit)| {
            let accounts = exposures.iter().filter(|(id, _)| group.is_none_or(|it| it == id.group));
            let values = accounts.map(|(id, exposure)| {
                exposure.traded_value
                    + exposure.open_value * u64::from(partition.is_none_or(|it| it == id.partition))
            });
            values.sum::<u64>() + added_value > limit
        },
    )
}

#[derive(Default)]
pub struct ExposureHistory {
    /// Without it, only the exposure within each partition is known at a given time.
    pub has_common_clock: bool,
    changes: Vec<(u64, AccountId, Change)>,
}

impl ExposureHistory {
    pub fn add_change(&mut self, timestamp: u64, partition: usize, group: usize, change: Change) {
        self.changes.push((timestamp, AccountId { partition, group }, change));
    }

    pub fn check_changes(&mut self, findings: &mut Findings) {
        self.changes.sort_by_key(|&(timestamp, ..)| timestamp);
        let mut after = Exposures::new();
        for batch in self.changes.chunk_by(|first, second| first.0 == second.0) {
            let (before, mut accepted_value) = (after.clone(), 0);
            for &(_, id, change) in batch {
                after.entry(id).or_default().apply_change(change);
                accepted_value += if let Change::Acceptance(value) = change { value } else { 0 };
            }
            for &(timestamp, id, change) in batch {
                let can_be = |is_engaged| {
                    before.get(&id).is_some_and(|exposure| exposure.is_stopped) == is_engaged
                        || batch.contains(&(timestamp, id, Change::Switch { is_engaged }))
                };
                let mut check = |rule, is_valid| {
                    findings.check_rule(rule, is_valid, || {
                        format!("{change:?} of {id:?} at {timestamp} follows {before:?}")
                    });
                };
                match change {
                    Change::Acceptance(_) => {
                        check(Rule::RiskGroups, can_be(false));
                        let partition = (!self.has_common_clock).then_some(id.partition);
                        check(Rule::Credit, !exceeds_limit(&after, id.group, partition, 0));
                    }
                    Change::CreditRejection(value) => check(
                        Rule::Credit,
                        exceeds_limit(
                            &before,
                            id.group,
                            Some(id.partition),
                            accepted_value + value,
                        ),
                    ),
                    Change::Stopped(_) => check(Rule::RiskGroups, can_be(true)),
                    Change::Switch { .. } => check(
                        Rule::RiskGroups,
                        !after[&id].is_stopped || after[&id].open_value == 0,
                    ),
                    Change::Trade(_) | Change::Cancel(_) => {}
                }
            }
        }
    }
}
