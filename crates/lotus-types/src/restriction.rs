//! The order of operators' commands, without clocks (`journal/operator-command-order.md`).
//!
//! A halt of the venue or a kill switch adds its command id to a set, and a release removes only the
//! ids that it read at its start. Changes commute, so every copy that has the same ones is equal.

use crate::{FirmId, OperatorAction, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The random ids of operators' commands.
pub type CommandIds = BTreeSet<u64>;

/// What a restriction stops in every partition. The order is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestrictionScope {
    /// A halt of all instruments.
    Venue,
    /// The operator's kill switch of a firm.
    Firm(FirmId),
}

/// The state that an operator's command changes. The order is part of the snapshot format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommandSubject {
    /// The restrictions of a scope.
    Restriction(RestrictionScope),
    /// The halts of an instrument, including those of the venue.
    Halt(Symbol),
    /// The reference price of an instrument.
    ReferencePrice(Symbol),
    /// The market phase.
    Phase,
}

/// The order is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RestrictionOperation {
    /// Starts the restriction, unless it was released.
    Engage,
    /// Ends it permanently.
    Release {
        /// For the venue, overrides the length of the reopening auctions.
        auction_ms: Option<u32>,
    },
}

/// The start or end of one restriction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestrictionChange {
    /// What it stops.
    pub scope: RestrictionScope,
    /// The id of the command that engages it.
    pub command_id: u64,
    /// What happens to it.
    pub operation: RestrictionOperation,
}

impl RestrictionScope {
    /// Returns the change by which the command `command_id` engages a restriction.
    pub fn create_engagement(self, command_id: u64) -> RestrictionChange {
        RestrictionChange { scope: self, command_id, operation: RestrictionOperation::Engage }
    }

    /// Returns the changes that release the restrictions `ids`.
    pub fn create_releases(
        self,
        ids: &CommandIds,
        auction_ms: Option<u32>,
    ) -> Vec<RestrictionChange> {
        let operation = RestrictionOperation::Release { auction_ms };
        ids.iter()
            .map(|&command_id| RestrictionChange { scope: self, command_id, operation })
            .collect()
    }
}

impl CommandSubject {
    /// Returns the scope of the restrictions that are part of the subject.
    pub fn get_scope(self) -> Option<RestrictionScope> {
        match self {
            Self::Restriction(scope) => Some(scope),
            Self::Halt(_) => Some(RestrictionScope::Venue),
            Self::ReferencePrice(_) | Self::Phase => None,
        }
    }
}

impl OperatorAction {
    /// Returns the subject whose command ids the action must read at its start, if it has one.
    pub fn get_subject(self) -> Option<CommandSubject> {
        match self {
            Self::KillSwitch { firm, is_engaged: false } => {
                Some(CommandSubject::Restriction(RestrictionScope::Firm(firm)))
            }
            Self::SetReferencePrice { symbol, .. } => Some(CommandSubject::ReferencePrice(symbol)),
            _ => None,
        }
    }

    /// Returns the action's changes, if it has `command_id` and read `observed_ids` at its start.
    pub fn list_restriction_changes(
        self,
        command_id: u64,
        observed_ids: &CommandIds,
    ) -> Vec<RestrictionChange> {
        let Self::KillSwitch { firm, is_engaged } = self else { return Vec::new() };
        match is_engaged {
            true => vec![RestrictionScope::Firm(firm).create_engagement(command_id)],
            false => RestrictionScope::Firm(firm).create_releases(observed_ids, None),
        }
    }
}

/// One copy of the restrictions. It forgets no release, so a late engagement cannot undo one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    active: BTreeSet<(RestrictionScope, u64)>,
    /// With the `auction_ms` of the first release.
    released: BTreeMap<(RestrictionScope, u64), Option<u32>>,
}

impl Restrictions {
    /// Returns whether `change` would have no effect.
    pub fn includes_change(&self, change: RestrictionChange) -> bool {
        let key = &(change.scope, change.command_id);
        self.released.contains_key(key)
            || change.operation == RestrictionOperation::Engage && self.active.contains(key)
    }

    /// Returns whether `change` is new.
    pub fn apply_change(&mut self, change: RestrictionChange) -> bool {
        let key = (change.scope, change.command_id);
        match change.operation {
            _ if self.includes_change(change) => return false,
            RestrictionOperation::Engage => _ = self.active.insert(key),
            RestrictionOperation::Release { auction_ms } => {
                self.active.remove(&key);
                self.released.insert(key, auction_ms);
            }
        }
        true
    }

    /// Returns the ids of the restrictions of `scope` that are in force.
    pub fn iterate_active_ids(&self, scope: RestrictionScope) -> impl Iterator<Item = u64> {
        self.active.range((scope, 0)..=(scope, u64::MAX)).map(|&(_, command_id)| command_id)
    }

    /// Returns whether a restriction of `scope` is in force.
    pub fn is_restricted(&self, scope: RestrictionScope) -> bool {
        self.iterate_active_ids(scope).next().is_some()
    }

    /// Returns whether the restriction that `command_id` engaged has been released.
    pub fn is_released(&self, scope: RestrictionScope, command_id: u64) -> bool {
        self.released.contains_key(&(scope, command_id))
    }

    /// Returns a number that every new change raises.
    pub fn get_revision(&self) -> usize {
        self.active.len() + 2 * self.released.len()
    }

    /// Returns the changes that give an empty copy this state.
    pub fn iterate_changes(&self) -> impl Iterator<Item = RestrictionChange> {
        let releases =
            self.released.iter().map(|(&(scope, command_id), &auction_ms)| RestrictionChange {
                scope,
                command_id,
                operation: RestrictionOperation::Release { auction_ms },
            });
        self.active
            .iter()
            .map(|&(scope, command_id)| scope.create_engagement(command_id))
            .chain(releases)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_unreleased_restriction_in_every_order_and_with_repetitions() {
        let scope = RestrictionScope::Venue;
        let release = scope.create_releases(&[1].into(), None)[0];
        let changes = [scope.create_engagement(1), release, scope.create_engagement(2)];
        for number in 0..3_usize.pow(6) {
            let indexes = Vec::from_iter((0..6).map(|digit| number / 3_usize.pow(digit) % 3));
            if (0..3).all(|index| indexes.contains(&index)) {
                let [mut actual, mut copy] = <[Restrictions; 2]>::default();

                indexes.iter().for_each(|&index| _ = actual.apply_change(changes[index]));
                actual.iterate_changes().for_each(|change| _ = copy.apply_change(change));

                assert_eq!(Vec::from_iter(actual.iterate_active_ids(scope)), [2], "{indexes:?}");
                assert_eq!(copy, actual);
            }
        }
    }
}
