//! The process that applies new records to this node's sessions and to the partitions that it leads.

use crate::Node;
use crate::dispatch::Dispatcher;
use lotus_access::{Reference, ReferenceChange, ReferenceError, ReferenceRecord};
use lotus_ledger::{Command, Listing, ProtectionCommand};
use lotus_placement::Change;
use lotus_runtime::{
    Address, Class, Context, Outcome, Process, ProcessOptions, Restart, Supervisor, Time,
};
use lotus_types::{PartitionId, SessionId};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// The records that one activation reads.
const BATCH_LENGTH: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct Follower {
    reference: Rc<Reference>,
    dispatcher: Rc<Dispatcher>,
    partition_count: u16,
    /// When each partition's last proposal is repeated, unless its reference version has changed.
    proposals: BTreeMap<PartitionId, (u64, Time)>,
}

impl Follower {
    pub fn start(
        parent: &Supervisor,
        reference: Rc<Reference>,
        dispatcher: Rc<Dispatcher>,
        partition_count: u16,
    ) -> Address<Self> {
        let options = ProcessOptions::with_class(Class::Background);
        let address = parent.get_system().create_address("reference", options);
        parent.start_child(&address, Restart::Permanent, move || Self {
            reference: reference.clone(),
            dispatcher: dispatcher.clone(),
            partition_count,
            proposals: BTreeMap::new(),
        });
        address
    }

    fn follow_records(&self, max_count: usize) {
        let records = self.reference.apply_changes(max_count);
        if let Some(gateway) = &self.dispatcher.gateway {
            for session in records.iter().flat_map(|record| self.list_sessions(record)) {
                gateway.apply_login_change(session);
            }
        }
    }

    fn list_sessions(&self, record: &ReferenceRecord) -> Vec<SessionId> {
        match *record {
            ReferenceRecord::Instrument(_) => Vec::new(),
            ReferenceRecord::Firm(firm, _) => self.reference.logins.list_sessions(firm),
            ReferenceRecord::Login(session, _) => vec![session],
        }
    }

    /// Returns the commands for the next records after `version`. Repeating them is harmless.
    fn create_commands(&self, partition: PartitionId, version: u64) -> Vec<Command> {
        let (records, next_version) = self.reference.list_changes(version, BATCH_LENGTH);
        let mut commands = Vec::new();
        for record in &records {
            let is_revoked = match record {
                &ReferenceRecord::Instrument(instrument) => {
                    let is_own = instrument.symbol.get_partition(self.partition_count) == partition;
                    let listing = Listing { instrument, partition_count: self.partition_count };
                    commands.extend(is_own.then_some(ProtectionCommand::List(listing)));
                    false
                }
                ReferenceRecord::Firm(firm, record) => {
                    let limits = record.limits.map(|limits| limits.risk);
                    commands.push(ProtectionCommand::SetFirmLimits(*firm, limits));
                    record.is_revoked
                }
                ReferenceRecord::Login(_, record) => record.hashes.is_none(),
            };
            if is_revoked {
                commands.push(ProtectionCommand::Revoke(self.list_sessions(record).into()));
            }
        }
        commands
            .push(ProtectionCommand::SetReferenceVersion(self.reference.cluster_id, next_version));
        commands.into_iter().map(Command::Protection).collect()
    }
}

impl Process for Follower {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        self.follow_records(BATCH_LENGTH);
        for partition in self.dispatcher.partitions.list_partitions() {
            partition.propose_commands(|_, ledger| {
                let version = ledger.protection.get_reference_version(self.reference.cluster_id);
                let is_pending = (self.proposals.get(&partition.id))
                    .is_some_and(|&(previous, retry_time)| previous == version && now < retry_time);
                if is_pending || version >= self.reference.get_version() {
                    return Vec::new();
                }
                self.proposals.insert(partition.id, (version, now + 8 * POLL_INTERVAL));
                self.create_commands(partition.id, version)
            });
        }
        context.set_timer(now + POLL_INTERVAL);
        Ok(())
    }
}

impl Node {
    /// Validates `change` and returns what to submit to the control group. The submission fails with
    /// a conflict if this node's view of the record is out of date.
    pub fn prepare_reference_change(
        &self,
        change: ReferenceChange,
    ) -> Result<Change, ReferenceError> {
        let _ = self.follower.call(|follower, _| follower.follow_records(usize::MAX));
        self.reference.prepare_change(change)
    }

    /// Returns about `max_count` records that changed after `after_version`, and the version after
    /// which the next ones start.
    pub fn list_reference_records(
        &self,
        after_version: u64,
        max_count: usize,
    ) -> (Vec<ReferenceRecord>, u64) {
        self.reference.list_changes(after_version, max_count)
    }

    /// Returns the version of the reference data that this node's logins reflect, and the versions
    /// that the partitions which it leads have committed.
    pub fn get_reference_versions(&self) -> (u64, Vec<(PartitionId, u64)>) {
        let cluster_id = self.reference.cluster_id;
        let versions = self.list_partitions().into_iter().filter_map(|partition| {
            partition.read_serving_ledger(|ledger| {
                (partition.id, ledger.protection.get_reference_version(cluster_id))
            })
        });
        (self.reference.get_version(), versions.collect())
    }
}
