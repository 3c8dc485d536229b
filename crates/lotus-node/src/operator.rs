//! The operator's kill switch, mass cancel and history queries.
//!
//! They go to the partitions directly, so they work while the control group does not.

use crate::node::Node;
use lotus_ledger::{Command, FirmRisk, ProtectionCommand};
use lotus_partition::{History, MarketError};
use lotus_runtime::{JobQueue, Waker};
use lotus_types::{BreakAttempt, CommandIds, CommandSubject, FirmId, OperatorAction, PartitionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound;

/// An operator's action, which can be repeated without taking effect twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorCommand {
    /// A random number that identifies the command.
    pub command_id: u64,
    /// What to do.
    pub action: OperatorAction,
}

impl Node {
    /// Proposes `command` in the selected partitions that this node leads. Returns those that have
    /// already completed it, each with the number of canceled orders. Repeat it on every node, for
    /// the others, until all have. The command read `observed_ids` at its start.
    pub fn poll_operator_command(
        &self,
        command: OperatorCommand,
        observed_ids: &CommandIds,
        is_selected: impl Fn(PartitionId) -> bool,
    ) -> Result<BTreeMap<PartitionId, u64>, MarketError> {
        let OperatorCommand { command_id, action } = command;
        let (mut counts, mut result) = (BTreeMap::new(), Ok(()));
        self.reference
            .record_restrictions(action.list_restriction_changes(command_id, observed_ids));
        for partition in self.list_partitions().iter().filter(|partition| is_selected(partition.id))
        {
            partition.propose_commands(|_, ledger| {
                let is_superseded =
                    |subject| ledger.is_superseded(subject, command_id, observed_ids);
                if let Some(count) = ledger.protection.find_operator_result(command_id) {
                    counts.insert(partition.id, count);
                    return None;
                } else if ledger.has_operator_job(command_id) {
                    return None;
                } else if action.get_subject().is_some_and(is_superseded) {
                    result = Err(MarketError::Superseded);
                    return None;
                } else if matches!(action, OperatorAction::CancelTracedOrder { .. })
                    && ledger.get_rules_version() < 5
                {
                    counts.insert(partition.id, 0);
                    return None;
                }
                let observed_ids = Box::new(observed_ids.clone());
                Some(Command::Protection(ProtectionCommand::OrderedAction {
                    command_id,
                    action,
                    observed_ids,
                }))
            });
        }
        result.map(|()| counts)
    }

    /// Returns the ids of the commands for `subject` that this node's records and replicas have.
    pub fn list_command_ids(&self, subject: CommandSubject) -> CommandIds {
        let scope = subject.get_scope();
        let mut ids =
            scope.map(|scope| self.reference.list_restriction_ids(scope)).unwrap_or_default();
        for partition in self.list_partitions() {
            partition.access_ledger(|ledger| ids.extend(ledger.list_command_ids(subject)));
        }
        ids
    }

    /// Proposes `command`. Returns false unless this node leads partition `id`.
    pub fn propose_trade_break(&self, id: PartitionId, command: Box<BreakAttempt>) -> bool {
        let mut command = Some(Command::Protection(command.into()));
        if let Some(partition) = self.find_partition(id) {
            partition.propose_commands(|_, _| command.take());
        }
        command.is_none()
    }

    /// Captures the applied log of this node's replica, if it follows a live leader.
    pub fn capture_history(&self, id: PartitionId) -> Option<History> {
        self.find_partition(id).filter(|partition| partition.is_current())?.capture_history()
    }

    /// Returns the role of this node's site, if the venue has two.
    pub fn find_site_role(&self) -> Option<crate::SiteRole> {
        crate::site::read_record(&self.control).map(|record| record.role)
    }

    /// Returns whether this node's replica of the partition accepts orders.
    pub fn is_partition_trading(&self, id: PartitionId) -> bool {
        self.find_partition(id).is_some_and(|partition| partition.is_trading())
    }

    /// Runs `scan` on the background thread of `queue`.
    pub fn spawn_scan(&self, queue: JobQueue, scan: impl FnOnce() + Send + 'static) {
        drop(self.root.get_system().spawn_job(queue, Waker::noop(), scan));
    }

    /// Returns a page of the firms whose state is not the default, if this node leads `partition`.
    pub fn list_firm_risks(
        &self,
        partition: PartitionId,
        start: Bound<FirmId>,
    ) -> Option<Vec<(FirmId, FirmRisk)>> {
        const PAGE_LENGTH: usize = 1024;
        self.find_partition(partition)?
            .read_serving_ledger(|ledger| ledger.list_firm_risks(start, PAGE_LENGTH))
    }
}
