//! Connects the control group's [`DayRegister`] to the partitions that this node leads.
//!
//! [`lotus_days`] has the rules. Every write of the register is a compare-and-set, so any node can
//! make or continue a change, and none keeps state that another needs.

mod absent_nodes;
mod issuer;
mod recall;
mod schedule;

pub(crate) use issuer::DayIssuer;

use lotus_access::{ACTIVATION_KEY, RecordKey, Reference, ReferenceRecord};
use lotus_days::{DayPlan, DayRegister, RegisterVersion, TradingCalendar};
use lotus_ledger::encoding::append_encoded;
use lotus_ledger::{Command, Ledger, ProtectionCommand};
use lotus_options::RulesParser;
use lotus_partition::Partitions;
use lotus_placement::{Change, RecordWrite, Submission};
use lotus_transport::Peers;
use lotus_types::{PartitionId, Timestamp, charge_reductions};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

const REGISTER_KEY: &str = "trading-days";
/// A restart of the sequencer can drop a copy without ending the term.
const COPY_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);
/// Days are issued only while most clocks are at most this far apart, beyond their usual tolerance.
const MAX_CLOCK_SPREAD_NS: u64 = 1_000_000_000;

pub(crate) struct Days {
    peers: Peers,
    reference: Rc<Reference>,
    rules_parser: Rc<RulesParser>,
    /// The term and the register version of each partition's last proposed copy, and when to repeat it.
    copies: RefCell<BTreeMap<PartitionId, (u64, u64, lotus_runtime::Time)>>,
    submission: RefCell<Option<Submission>>,
}

fn create_write(key: String, value: &impl Serialize, expected_version: Option<u64>) -> RecordWrite {
    let mut bytes = Vec::new();
    append_encoded(&mut bytes, value);
    RecordWrite { key, value: bytes.into(), expected_version }
}

impl Days {
    pub fn new(peers: Peers, reference: Rc<Reference>, rules_parser: Rc<RulesParser>) -> Self {
        let (copies, submission) = Default::default();
        Self { peers, reference, rules_parser, copies, submission }
    }

    /// Returns whether the node has applied all its records, so that its settings match the register.
    pub fn is_reference_current(&self) -> bool {
        let reference = &self.reference;
        reference.is_imported()
            && reference.control.list_changes(reference.get_version(), 1).is_empty()
    }

    fn read_value<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        let record = self.reference.control.get_record(key)?;
        charge_reductions(1 + record.value.len() / 64);
        let value = postcard::from_bytes(&record.value);
        Some(value.unwrap_or_else(|error| panic!("the record {key:?} is malformed: {error}")))
    }

    fn get_stored_version(&self, key: &str) -> u64 {
        self.reference.control.get_record(key).map_or(0, |record| record.version)
    }

    fn get_register_version(&self) -> RegisterVersion {
        let fork_version = self.reference.control.get_last_fork_version();
        let first_version = self.get_stored_version(ACTIVATION_KEY).max(fork_version);
        let version = self.get_stored_version(REGISTER_KEY).max(first_version);
        RegisterVersion { cluster_id: self.reference.cluster_id, version }
    }

    /// A forced recovery of the control group voids the plan and the recall, because the partitions
    /// may follow newer ones that it has lost. So does the activation of a standby site.
    pub fn read_register(&self) -> DayRegister {
        let mut register: DayRegister = self.read_value(REGISTER_KEY).unwrap_or_default();
        if self.get_stored_version(REGISTER_KEY) < self.get_register_version().version {
            (register.plan, register.recall) = (None, None);
        }
        if register.plan.is_none() && self.find_calendar().is_none() {
            register.plan = Some(DayPlan::default());
        }
        register
    }

    fn prepare_register(&self, register: &DayRegister) -> RecordWrite {
        create_write(REGISTER_KEY.to_owned(), register, Some(self.get_stored_version(REGISTER_KEY)))
    }

    fn parse_calendar(&self, settings: &str) -> Option<Arc<dyn TradingCalendar>> {
        self.rules_parser.parse_rules(settings).ok()?.market.calendar.clone()
    }

    fn find_calendar(&self) -> Option<Arc<dyn TradingCalendar>> {
        match self.reference.find_record(RecordKey::Settings)? {
            ReferenceRecord::Settings(settings) => self.parse_calendar(&settings),
            _ => None,
        }
    }

    /// Returns the time that most members' clocks show.
    fn find_time(&self) -> Option<Timestamp> {
        let [earliest_time, latest_time] = self.peers.find_majority_wall_times()?;
        (latest_time.saturating_sub(earliest_time) <= MAX_CLOCK_SPREAD_NS)
            .then_some(Timestamp(earliest_time))
    }

    fn is_submitting(&self) -> bool {
        let mut submission = self.submission.borrow_mut();
        submission.take_if(|submission| submission.take_result().is_some());
        submission.is_some()
    }

    /// Drops `writes` while earlier ones have no result. Each caller derives them again.
    fn submit_writes(&self, writes: Vec<RecordWrite>) {
        if !writes.is_empty() && !self.is_submitting() {
            self.submission
                .replace(Some(self.reference.control.submit(Change::WriteRecords(writes))));
        }
    }

    fn submit_register(&self, register: &DayRegister) {
        self.submit_writes(vec![self.prepare_register(register)]);
    }

    /// Returns whether the node's register is newer than the copy in `ledger`.
    pub fn has_newer_register(&self, ledger: &Ledger) -> bool {
        !ledger.days.has_version(self.get_register_version())
    }

    /// Proposes the register in at most one partition that lacks it, and returns whether it did.
    pub fn copy_register(&self, partitions: &Partitions) -> bool {
        let (version, now) = (self.get_register_version(), self.peers.get_time());
        partitions.list_partitions().iter().any(|partition| {
            let mut has_proposed = false;
            partition.propose_commands(|term, ledger| {
                let mut copies = self.copies.borrow_mut();
                let is_in_flight = (copies.get(&partition.id)).is_some_and(|copy| {
                    (copy.0, copy.1) == (term, version.version) && now < copy.2
                });
                has_proposed = !is_in_flight && !ledger.days.has_version(version);
                has_proposed.then(|| {
                    copies.insert(partition.id, (term, version.version, now + COPY_RETRY_INTERVAL));
                    let copy = Box::new((version, self.read_register()));
                    Command::Protection(ProtectionCommand::SetDays(copy))
                })
            });
            has_proposed
        })
    }
}

impl crate::Node {
    /// Returns the node's copy of the trading days.
    pub fn get_day_register(&self) -> DayRegister {
        self.days.read_register()
    }
}
