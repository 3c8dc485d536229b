//! The application's handle to the control state, and the state that outlives the process.

use super::forks::{FORKS_KEY, Forks, History};
use super::hosting::{GroupHost, Hosting};
use super::layout::LAYOUT_KEY;
use super::message::decode_value;
use super::mirror::{MainShard, Mirrors, Request};
use super::pending_values::PendingValues;
use super::placement_process::PlacementProcess;
use super::process::{ControlProcess, Handler};
use super::records::{RESERVED_PREFIX, RecordList, Records};
use super::storage::Storage;
use super::submission::Submitter;
use super::synchronization::Synchronization;
use super::{Change, Layout, Record, Submission};
use lotus_journal::StoreContents;
use lotus_replication::{Group, GroupStatus, Replicas};
use lotus_runtime::{
    Address, Class, ExitReason, Job, JobQueue, ProcessOptions, Restart, Supervisor, System,
};
use lotus_transport::handshake::{SUPPORTED_VERSIONS, VersionRange};
use lotus_transport::{CONTROL_GROUP, NodeSet, NodeState, Peers, Placement, Service};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

/// More records than this are merged into a copy of the state by a background job.
const MAX_DIRECT_RECORD_COUNT: usize = 300;

/// The settings of the control group and its placement process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControlOptions {
    /// How long a node must be down before its replicas are rebuilt elsewhere.
    pub heal_delay: Duration,
    /// The least load, in the application's units per second, that a move must take off a node.
    pub balance_threshold: u64,
    /// The cluster versions that this node supports.
    pub versions: VersionRange,
    /// The cluster version at the cluster's creation.
    pub initial_version: u16,
    /// The entries between two snapshots of the control log; positive, and equal on all nodes.
    pub snapshot_interval: u64,
}

impl Default for ControlOptions {
    fn default() -> Self {
        Self {
            heal_delay: Duration::from_secs(10),
            balance_threshold: 10_000,
            versions: SUPPORTED_VERSIONS,
            initial_version: SUPPORTED_VERSIONS.max,
            snapshot_interval: 256,
        }
    }
}

/// One node's view of the control group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStatus {
    /// See [`Control::get_version`].
    pub version: u64,
    /// See [`Layout::version`].
    pub layout_version: u64,
    /// Whether the node has fetched its peers' layout since it started, and runs the replicas in
    /// it. Before that, a node with an old or empty disk does not know what it must recover.
    pub has_synchronized_layout: bool,
    /// The stage of the node's own membership.
    pub state: NodeState,
    /// See [`Peers::get_cluster_version`].
    #[serde(default)]
    pub cluster_version: u16,
    /// The cluster versions that the node supports.
    pub supported_versions: VersionRange,
    /// The leader of the control group.
    pub leader: Option<NodeId>,
    /// The node's replica of the control group, if it has one.
    pub replica: Option<GroupStatus>,
}

/// How far a node is with learning the layout after a start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Startup {
    Fetching,
    StartingReplicas,
    Complete,
}

pub(super) struct ControlState {
    pub startup: Cell<Startup>,
    pub history: Cell<History>,
    pub replica_count: Cell<Option<usize>>,
    pub system: System,
    pub peers: Peers,
    pub options: ControlOptions,
    /// The nodes of the cluster file.
    pub listed_nodes: NodeSet,
    pub records: RefCell<Arc<Records>>,
    /// Yields the records after a long transfer. No others are applied meanwhile.
    pub merge_job: RefCell<Option<Job<Records>>>,
    /// `None` on a mirror.
    pub storage: Option<RefCell<Storage>>,
    pub pending_values: RefCell<PendingValues>,
    pub submitter: RefCell<Submitter>,
    pub synchronization: RefCell<Synchronization>,
    pub placement_address: Address<PlacementProcess>,
    pub group: RefCell<Option<Group>>,
    pub address: Address<ControlProcess>,
    pub layout: RefCell<Arc<Layout>>,
    pub subscribers: RefCell<Vec<Waker>>,
    pub mirrors: RefCell<Mirrors>,
    /// `None` unless this is a mirror.
    pub main_shard: Option<MainShard>,
}

impl ControlState {
    pub fn new(
        system: &System,
        peers: &Peers,
        (options, listed_nodes): (ControlOptions, NodeSet),
        pending_values: PendingValues,
    ) -> Self {
        let process_options = ProcessOptions::with_class(Class::Normal);
        Self {
            startup: Cell::new(Startup::Fetching),
            history: Cell::new(History::Valid),
            replica_count: Cell::default(),
            system: system.clone(),
            peers: peers.clone(),
            options,
            listed_nodes,
            records: RefCell::default(),
            merge_job: RefCell::default(),
            storage: None,
            pending_values: RefCell::new(pending_values),
            submitter: RefCell::default(),
            synchronization: RefCell::default(),
            address: system.create_address("control", process_options),
            placement_address: system.create_address("placement", process_options),
            group: RefCell::default(),
            layout: RefCell::new(Arc::new(Layout::new(Placement::clone(&peers.get_placement())))),
            subscribers: RefCell::default(),
            mirrors: RefCell::default(),
            main_shard: None,
        }
    }

    pub fn get_storage(&self) -> &RefCell<Storage> {
        self.storage.as_ref().expect("a mirror does not use the storage")
    }
}

/// A handle to this node's copy of the control state, valid across restarts of its process.
#[derive(Clone)]
pub struct Control(pub(super) Rc<ControlState>);

impl Control {
    /// Loads the records from `store`, blocking, and starts the process `control` as a permanent
    /// child of `supervisor`. The placement of `peers` follows the layout from then on.
    pub fn start(
        supervisor: &Supervisor,
        peers: &Peers,
        store: &StoreContents,
        options: ControlOptions,
    ) -> Self {
        let system = supervisor.get_system();
        let (storage, records) = Storage::load(store.get_state_file());
        let pending_values = PendingValues::load(store.get_state_file());
        let listed_nodes = peers.get_placement().iterate_nodes().collect();
        let control = Self(Rc::new(ControlState {
            records: RefCell::new(Arc::new(records)),
            storage: Some(RefCell::new(storage)),
            ..ControlState::new(system, peers, (options, listed_nodes), pending_values)
        }));
        let address = control.0.address.clone();
        control.follow_layout_record();
        peers.register(Service::Control, Rc::new(Handler(address.clone())));
        peers.subscribe_leaders(address.get_waker());
        let shared = control.clone();
        supervisor
            .start_child(&address, Restart::Permanent, move || ControlProcess::new(shared.clone()));
        control
    }

    /// Sets the number of voters that this node, as the control leader, gives each of the
    /// application's groups. With `None` they keep theirs.
    pub fn set_replica_count(&self, count: Option<usize>) {
        self.0.replica_count.set(count);
    }

    /// Returns the value of [`set_replica_count`](Self::set_replica_count).
    pub fn get_replica_count(&self) -> Option<usize> {
        self.0.replica_count.get()
    }

    /// Starts the process `placement` as a permanent child of `supervisor`. Before it returns, that
    /// starts the replicas that the layout gives this node.
    pub fn start_placement(
        &self,
        supervisor: &Supervisor,
        replicas: Replicas,
        application: Box<dyn GroupHost>,
    ) {
        let (control, address) = (self.clone(), &self.0.placement_address);
        let hosting = Hosting::new(self.clone(), supervisor.clone(), replicas, application);
        let hosting = Rc::new(RefCell::new(hosting));
        self.0.peers.subscribe_suspicion(address.get_waker());
        supervisor.start_child(address, Restart::Permanent, move || {
            PlacementProcess::new(control.clone(), hosting.clone())
        });
    }

    /// Returns this node's replica of the control group, if it has one.
    pub fn get_group(&self) -> Option<Group> {
        self.0.group.borrow().clone()
    }

    pub(super) fn set_group(&self, group: Option<Group>) {
        self.0.group.replace(group.inspect(|group| group.subscribe(self.0.address.get_waker())));
    }

    /// Returns the version of the last change that this node has applied. It never decreases.
    pub fn get_version(&self) -> u64 {
        self.0.records.borrow().get_version()
    }

    /// If a forced recovery has discarded `version`, returns the last surviving version before it.
    pub fn find_version_before_fork(&self, version: u64) -> Option<u64> {
        let forks = Forks::from_record(self.0.records.borrow().get_record(FORKS_KEY));
        Some(forks.find_fork(version)?.previous_version)
    }

    /// Returns the first version after the last forced recovery, or 0 if there was none.
    pub fn get_last_fork_version(&self) -> u64 {
        self.0.records.borrow().get_key_version(FORKS_KEY)
    }

    /// Returns whether the node must start again, because it has replaced discarded records.
    #[inline]
    pub fn needs_restart(&self) -> bool {
        self.0.history.get() == History::Replaced && self.0.get_storage().borrow().is_saved()
    }

    /// Returns whether the node is cut off from its peers, so that its records may be out of date.
    pub fn is_isolated(&self) -> bool {
        self.0.peers.is_isolated()
    }

    /// Returns the nodes and the target placement.
    pub fn get_layout(&self) -> Arc<Layout> {
        self.0.layout.borrow().clone()
    }

    /// Returns whether more than `max_count` keys start with `prefix`. It is slow only if there are
    /// that many keys in all, and then reads the others.
    pub fn exceeds_key_count(&self, prefix: &str, max_count: usize) -> bool {
        let records = self.0.records.borrow();
        records.get_record_count() > max_count && records.count_prefixed_keys(prefix) > max_count
    }

    /// Returns the record of `key`, if it was ever written.
    pub fn get_record(&self, key: &str) -> Option<Record> {
        self.0.records.borrow().get_record(key).cloned()
    }

    /// Lists the records whose version is above `after_version`, in order of version and key.
    /// The list exceeds `max_count` if that would split a version.
    pub fn list_changes(&self, after_version: u64, max_count: usize) -> Vec<(String, Record)> {
        let is_listed = |key: &str| !key.starts_with(RESERVED_PREFIX);
        let records = self.0.records.borrow();
        let mut list =
            records.list_changes(after_version, max_count, |key, _| is_listed(key).into());
        list.retain(|(key, _)| is_listed(key));
        list
    }

    /// Wakes `waker` once, when the version next changes.
    pub fn subscribe(&self, waker: Waker) {
        let mut subscribers = self.0.subscribers.borrow_mut();
        if !subscribers.iter().any(|other| other.will_wake(&waker)) {
            subscribers.push(waker);
        }
    }

    /// Commits `change` at most once, after this node's earlier changes. A mirror can get the
    /// result before it has that version.
    pub fn submit(&self, change: Change) -> Submission {
        let (result, submission) = Submission::new();
        self.0.address.wake();
        match &self.0.main_shard {
            Some(main_shard) => main_shard.send_request(Request::Submit(change, result)),
            None => self.0.submitter.borrow_mut().add_change(&self.0.system, change, result),
        }
        submission
    }

    /// Returns this node's view of the control group.
    pub fn get_status(&self) -> ControlStatus {
        ControlStatus {
            version: self.get_version(),
            layout_version: self.get_layout().version,
            has_synchronized_layout: self.0.startup.get() == Startup::Complete,
            state: self.0.peers.get_placement().get_node_state(self.0.peers.get_local_node()),
            cluster_version: self.0.peers.get_cluster_version(),
            supported_versions: self.0.options.versions,
            leader: self.0.peers.get_leader(CONTROL_GROUP).map(|(node, _)| node),
            replica: self.get_group().as_ref().map(Group::get_status),
        }
    }

    pub(super) fn is_merging(&self) -> bool {
        self.0.merge_job.borrow().is_some()
    }

    /// Returns whether `list` continues the node's records, and notes if it discards them.
    pub(super) fn check_history(&self, list: &RecordList) -> bool {
        let (forks, version) = (Forks::from_list(list), self.get_version());
        if self.0.history.get() != History::Valid {
            return false;
        }
        let Some(fork) = forks.find_fork(version) else {
            // The source of a transfer can have replaced its records between two pages.
            return list.iter().all(|(_, record)| forks.find_fork(record.version).is_none());
        };
        tracing::error!(version, "a forced recovery has discarded this node's control records");
        self.0.history.set(History::Discarded(fork.first_version));
        // Under the surviving layout, the node would delete the replicas that had moved to it.
        if forks.find_fork(self.get_layout().version).is_some() {
            let cause = "a forced recovery has discarded this node's layout; move its data \
                         directory away, and start it with an empty one";
            self.0.system.stop_node(ExitReason::Error(cause.to_owned()));
        }
        false
    }

    /// Like [`apply_records`](Self::apply_records), for any number. During a merge it does nothing.
    pub(super) fn merge_records(&self, mut list: RecordList) {
        if self.is_merging() || !self.check_history(&list) {
            return;
        } else if list.len() <= MAX_DIRECT_RECORD_COUNT {
            return self.apply_records(list);
        }
        let current = self.0.records.borrow().clone();
        let merge = move || {
            let mut records = Records::clone(&current);
            list.retain(|(_, record)| record.version > current.get_version());
            records.insert_records(&list);
            records
        };
        let (queue, waker) = (JobQueue::Rebuild(CONTROL_GROUP.0), self.0.address.get_waker());
        self.0.merge_job.replace(Some(self.0.system.spawn_job(queue, waker, merge)));
    }

    /// Installs the result of the merge, if that has ended.
    pub(super) fn poll_merge(&self) -> Result<(), ExitReason> {
        let Some(result) = self.0.merge_job.borrow().as_ref().and_then(Job::try_take) else {
            return Ok(());
        };
        self.0.merge_job.take();
        let records = result.map_err(ExitReason::from_error)?;
        let previous = self.0.records.replace(Arc::new(records));
        drop(
            self.0
                .system
                .spawn_job(JobQueue::Bulk, lotus_runtime::Waker::noop(), || drop(previous)),
        );
        self.follow_layout_record();
        self.publish_records();
        Ok(())
    }

    /// Applies `records`, which hold every change from some version that this node has reached.
    pub(super) fn apply_records(&self, mut records: RecordList) {
        let version = self.get_version();
        records.retain(|(_, record)| record.version > version);
        if !records.is_empty() {
            self.insert_records(&records);
            self.publish_records();
        }
    }

    fn publish_records(&self) {
        self.0.get_storage().borrow_mut().set_records(&self.0.records.borrow());
        self.wake_subscribers();
    }

    pub(super) fn wake_subscribers(&self) {
        self.0.subscribers.take().into_iter().for_each(Waker::wake);
    }

    fn insert_records(&self, list: &RecordList) {
        lotus_types::charge_reductions(8 * list.len());
        Arc::make_mut(&mut self.0.records.borrow_mut()).insert_records(list);
        self.follow_layout_record();
    }

    pub(super) fn follow_layout_record(&self) {
        if let Err(cause) = self.adopt_layout_record() {
            self.0.system.stop_node(ExitReason::Error(cause));
        }
    }

    fn adopt_layout_record(&self) -> Result<(), String> {
        let (records, peers) = (self.0.records.borrow(), &self.0.peers);
        let is_current = self.0.startup.get() == Startup::Complete;
        peers.set_versions(self.0.options.select_versions(&records, is_current)?);
        let record = records.get_record(LAYOUT_KEY);
        let Some(record) = record.filter(|it| it.version > self.get_layout().version) else {
            return Ok(());
        };
        let layout: Layout = decode_value(&record.value).ok_or("the layout is malformed")?;
        tracing::info!(version = layout.version, "the layout changed");
        peers.set_placement(layout.placement.clone(), |node| {
            layout.joined_nodes[&node].peer_address
        });
        self.0.layout.replace(Arc::new(layout));
        Ok(())
    }
}
