//! The process that applies the control group's reference data to this node, to its sessions and to
//! the partitions that it leads. Each activation does one bounded piece of that.

mod deleted_rows;
mod outages;
mod partitions;
mod sessions;

pub(crate) use outages::{OutageTracker, is_forced_voter};

use crate::Node;
use crate::dispatch::Dispatcher;
use crate::options::RecordLoader;
use crate::site::{Site, SiteRole, read_record};
use lotus_access::{AffectedLogins, ChangeRequest, Importer, PreparedChange, Reference};
use lotus_runtime::{
    Address, Class, Context, ExitReason, JobQueue, Outcome, Process, ProcessOptions, Restart,
    Supervisor, Waker,
};
use lotus_types::{FirmId, PartitionId, RiskGroupId, RiskScope, SessionId};
use partitions::PartitionUpdater;
use sessions::SessionUpdater;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// How soon a partition that this node has just started to lead is noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The interval while a commit is awaited.
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Why [`Node::prepare_reference_changes`] has no writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PrepareError {
    /// The change is invalid.
    Rejected(String),
    /// A repetition of the request can succeed.
    Waiting(String),
}

pub(crate) struct Follower {
    site: Rc<Site>,
    /// It outlives a restart of the process, which cannot read the files again.
    importer: Rc<RefCell<Option<Importer>>>,
    sessions: SessionUpdater,
    partitions: PartitionUpdater,
    outages: Rc<OutageTracker>,
}

impl Follower {
    pub fn start(
        parent: &Supervisor,
        site: Rc<Site>,
        outages: Rc<OutageTracker>,
        importer: Option<Importer>,
    ) -> Address<Self> {
        let system = parent.get_system();
        let partition_count = outages.peers.get_placement().get_group_count() as u16;
        let importer = Rc::new(RefCell::new(importer));
        let options = ProcessOptions::with_class(Class::Background);
        let address = system.create_address("reference", options);
        parent.start_child(&address, Restart::Permanent, move || Self {
            site: site.clone(),
            importer: importer.clone(),
            sessions: SessionUpdater::new(),
            partitions: PartitionUpdater::new(partition_count),
            outages: outages.clone(),
        });
        address
    }

    /// Does the most urgent piece of work, and returns the delay until the next.
    fn advance_work(&mut self, context: &Context<Self>) -> Result<Duration, String> {
        let (reference, now) = (&*self.site.reference, context.get_time());
        let Dispatcher { gateway, partitions, .. } = &*self.site.dispatcher;
        self.site.follow_record();
        for partition in partitions.list_partitions() {
            if self.outages.poll_partition(&partition) {
                partition.request_market_poll();
            }
        }
        if reference.apply_next_version(&mut self.sessions.affected)? {
            return Ok(Duration::ZERO);
        } else if !reference.is_imported() {
            let mut importer = self.importer.borrow_mut();
            let Some(importer) = &mut *importer else { return Ok(POLL_INTERVAL) };
            let result = importer.advance_import(reference, now);
            result.map_err(|error| format!("cannot import the reference data: {error}"))?;
            return Ok(COMMIT_POLL_INTERVAL);
        } else if let Some(importer) = self.importer.take() {
            drop(context.get_system().spawn_job(JobQueue::Bulk, Waker::noop(), || drop(importer)));
        }
        // A partition gets its days before the settings from which they derive.
        if self.site.days.copy_register(partitions) {
            return Ok(Duration::ZERO);
        }
        let delay = self.partitions.propose_commands(reference, partitions, now);
        reference.submit_restrictions();
        let has_work = delay.is_zero()
            || self.sessions.update_sessions(
                &reference.logins,
                gateway.as_deref(),
                context.get_system(),
            );
        Ok(if has_work { Duration::ZERO } else { delay })
    }
}

/// Applies the stored records and, if the import is incomplete, reads the files. It blocks, and must
/// precede the start of every process that reads the settings.
pub(crate) fn load_reference(
    reference: &Reference,
    load_records: &RecordLoader,
) -> Result<Option<Importer>, String> {
    while reference.apply_next_version(&mut AffectedLogins::default())? {}
    if reference.is_imported() { Ok(None) } else { Ok(load_records()?.map(Importer::new)) }
}

impl Process for Follower {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        match self.advance_work(context) {
            Ok(delay) => context.set_timer(context.get_time() + delay),
            Err(cause) => context.get_system().stop_node(ExitReason::Error(cause)),
        }
        Ok(())
    }
}

impl Node {
    /// Returns the node's view of the settings, instruments, firms and logins.
    pub fn get_reference(&self) -> &Reference {
        &self.reference
    }

    /// Calls [`Reference::prepare_request`], unless the node has yet to apply some records. A new
    /// schedule also changes the trading days. That can start a recall, and then needs repetitions.
    pub fn prepare_reference_changes(
        &self,
        request: &ChangeRequest,
    ) -> Option<Result<PreparedChange, PrepareError>> {
        self.follower.wake();
        let reference = &self.reference;
        (self.days.is_reference_current() && reference.get_version() >= request.base_version).then(
            || {
                let result = reference.prepare_request(request);
                let mut prepared =
                    result.map_err(|error| PrepareError::Rejected(error.to_string()))?;
                let new_count = if prepared.is_repeated { 0 } else { prepared.records.len() };
                for change in request.changes.iter().take(new_count) {
                    prepared.writes.extend(self.days.prepare_change(request.command_id, change)?);
                }
                Ok(prepared)
            },
        )
    }

    /// Returns one of `logins` whose session has traded for another firm, or another risk group if one
    /// is given, in a partition that this node leads. It skips those that the reference data refuses.
    pub fn find_other_scope(
        &self,
        logins: &[(SessionId, FirmId, Option<RiskGroupId>)],
    ) -> Option<(SessionId, RiskScope)> {
        self.list_partitions().into_iter().find_map(|partition| {
            partition.read_serving_ledger(|ledger| {
                logins.iter().find_map(|&(session, firm, risk_group)| {
                    let is_match = |other_firm, other_group| {
                        firm == other_firm && risk_group.is_none_or(|it| it == other_group)
                    };
                    let scope = ledger.find_session_scope(session)?;
                    let record = self.reference.logins.find_record(session);
                    (!is_match(scope.firm, scope.risk_group)
                        && record.is_none_or(|it| is_match(it.firm, it.permissions.risk_group)))
                    .then_some((session, scope))
                })
            })?
        })
    }

    /// Returns the number of sessions of `firm` in each partition that this node leads.
    pub fn count_firm_sessions(&self, firm: FirmId) -> BTreeMap<PartitionId, u64> {
        BTreeMap::from_iter(self.list_partitions().into_iter().filter_map(|partition| {
            partition.read_serving_ledger(|ledger| {
                (partition.id, ledger.count_firm_sessions(firm) as u64)
            })
        }))
    }

    /// Returns whether some connections do not yet reflect the applied reference data.
    pub fn is_updating_sessions(&self) -> bool {
        self.follower.call(|follower, _| follower.sessions.has_work()) != Ok(false)
    }

    /// Returns the versions of the reference data that are in effect in the partitions which it leads.
    /// A switchover seals a partition only once that has every change.
    pub fn list_reference_versions(&self) -> Vec<(PartitionId, u64)> {
        let cluster_id = self.reference.cluster_id;
        let record = read_record(&self.control).filter(|record| record.role == SiteRole::Standby);
        let versions = self.list_partitions().into_iter().filter_map(|partition| {
            if let (Some(record), Some(status)) = (&record, partition.get_mirror_status())
                && status.site.is_following
                && status.site.epoch >= record.epoch
            {
                return Some((partition.id, self.reference.get_version()));
            }
            partition.read_serving_ledger(|ledger| {
                (partition.has_applied_settings(ledger))
                    .then(|| (partition.id, ledger.protection.get_reference_version(cluster_id)))
            })?
        });
        versions.collect()
    }
}
