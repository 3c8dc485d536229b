//! Gives the other shards of a node a [`Control`] of their own.
//!
//! Shard 0 sends each mirror immutable snapshots of the records, so they never change within an
//! activation. A mirror can lag, as a node can, and decides only by what it has itself received.

use super::handle::{ControlState, Startup};
use super::pending_values::PendingValues;
use super::planner::Report;
use super::records::Records;
use super::submission::ResultSender;
use super::synchronization::StateAnswer;
use super::{Change, Control, ControlOptions, Layout};
use lotus_runtime::{
    ChannelReceiver, ChannelSender, Class, Context, Inbox, Outbox, Outcome, Process,
    ProcessOptions, Restart, Supervisor, Time, create_channel,
};
use lotus_transport::{NodeSet, Peers, Placement};
use lotus_types::{NodeId, PartitionId};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

/// Beyond this backlog, a mirror drops the requests that it repeats anyway.
const MAX_REQUEST_COUNT: usize = 4096;

#[derive(Clone)]
pub(super) struct Snapshot {
    records: Arc<Records>,
    layout: Arc<Layout>,
    startup: Startup,
    control_voters: Vec<NodeId>,
}

/// From shard 0 to a mirror. The backlog is bounded because shard 0 waits for a stalled shard.
#[derive(Clone)]
pub(super) enum Update {
    Snapshot(Snapshot),
    Answer(NodeId, StateAnswer),
    PendingValue(Vec<u8>),
}

/// From a mirror to shard 0.
pub(super) enum Request {
    Submit(Change, ResultSender),
    PendingValue(Vec<u8>),
    DeclareSynchronized(PartitionId, Time),
    SetMinorityTrading(PartitionId, bool),
    Report(Report),
}

struct MirrorEnd {
    updates: Outbox<Vec<Update>>,
    requests: Inbox<Vec<Request>>,
    has_replicas: bool,
    /// Its part of the node's next report.
    report: Option<Report>,
}

/// Shard 0's ends of the channels.
#[derive(Default)]
pub(super) struct Mirrors {
    ends: Vec<MirrorEnd>,
    /// The version, the startup and the voters of the last snapshot.
    published: Option<(u64, Startup, Vec<NodeId>)>,
}

/// A mirror's end of the channels.
pub(super) struct MainShard {
    requests: Outbox<Vec<Request>>,
    pub control_voters: RefCell<Vec<NodeId>>,
}

impl MainShard {
    pub fn send_request(&self, request: Request) {
        let is_repeated = !matches!(request, Request::Submit(..) | Request::PendingValue(_));
        if !is_repeated || self.requests.get_backlog() < MAX_REQUEST_COUNT {
            self.requests.write(|batch| batch.push(request));
        }
    }
}

/// A mirror of a [`Control`], before it has moved to its thread.
pub struct ControlLink {
    options: (ControlOptions, NodeSet),
    snapshot: Snapshot,
    pending_values: BTreeSet<Vec<u8>>,
    updates: ChannelReceiver<Vec<Update>>,
    requests: ChannelSender<Vec<Request>>,
}

impl ControlLink {
    /// Starts the process `control-mirror` as a permanent child of `supervisor`.
    pub fn start(self, supervisor: &Supervisor, peers: &Peers) -> Control {
        let system = supervisor.get_system();
        let address =
            system.create_address("control-mirror", ProcessOptions::with_class(Class::Normal));
        let main_shard = MainShard {
            requests: self.requests.attach(system),
            control_voters: RefCell::default(),
        };
        let pending_values = PendingValues::new(self.pending_values, None);
        let control = Control(Rc::new(ControlState {
            main_shard: Some(main_shard),
            ..ControlState::new(system, peers, self.options, pending_values)
        }));
        control.install_snapshot(self.snapshot);
        peers.subscribe_suspicion(address.get_waker());
        let process = MirrorProcess {
            control: control.clone(),
            updates: Rc::new(self.updates.attach(system, address.get_waker())),
            next_snapshot: Rc::default(),
        };
        supervisor.start_child(&address, Restart::Permanent, move || process.clone());
        control
    }
}

/// Its state outlives its restarts.
#[derive(Clone)]
struct MirrorProcess {
    control: Control,
    updates: Rc<Inbox<Vec<Update>>>,
    /// Waits until the shard's [`Peers`], which has another channel, has its placement.
    next_snapshot: Rc<Cell<Option<Snapshot>>>,
}

/// `actual` can have further nodes, which the configuration lists or which have connected.
fn has_placement(actual: &Placement, expected: &Placement) -> bool {
    let describe_node =
        |placement: &Placement, node| (placement.get_node(node), placement.get_node_state(node));
    actual.get_node_count() >= expected.get_node_count()
        && (expected.iterate_nodes())
            .all(|id| describe_node(actual, id) == describe_node(expected, id))
        && (expected.iterate_all_groups())
            .all(|id| actual.get_voters(id) == expected.get_voters(id))
}

impl Process for MirrorProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        Ok(())
    }

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        let state = &self.control.0;
        for update in std::iter::from_fn(|| self.updates.take_batch()).flatten() {
            match update {
                Update::Snapshot(snapshot) => self.next_snapshot.set(Some(snapshot)),
                Update::Answer(node, answer) => {
                    state.synchronization.borrow_mut().answers.insert(node, answer);
                }
                Update::PendingValue(value) => {
                    state.pending_values.borrow_mut().insert_value(value);
                }
            }
        }
        let Some(snapshot) = self.next_snapshot.take() else { return Ok(()) };
        if snapshot.layout.version == self.control.get_layout().version
            || has_placement(&state.peers.get_placement(), &snapshot.layout.placement)
        {
            self.control.install_snapshot(snapshot);
        } else {
            self.next_snapshot.set(Some(snapshot));
        }
        Ok(())
    }
}

impl Control {
    /// Prepares a mirror for another shard. One that `has_replicas` must
    /// [start its placement](Self::start_placement), without which the node sends no report.
    pub fn create_mirror(&self, has_replicas: bool) -> ControlLink {
        let (state, updates, requests) = (&self.0, create_channel(), create_channel());
        state.mirrors.borrow_mut().ends.push(MirrorEnd {
            updates: updates.0.attach(&state.system),
            requests: requests.1.attach(&state.system, state.address.get_waker()),
            has_replicas,
            report: None,
        });
        ControlLink {
            options: (state.options, state.listed_nodes),
            snapshot: self.create_snapshot(),
            pending_values: state.pending_values.borrow().values.clone(),
            updates: updates.1,
            requests: requests.0,
        }
    }

    fn create_snapshot(&self) -> Snapshot {
        Snapshot {
            records: self.0.records.borrow().clone(),
            layout: self.get_layout(),
            startup: self.0.startup.get(),
            control_voters: self.list_served_voters(),
        }
    }

    fn install_snapshot(&self, Snapshot { records, layout, startup, control_voters }: Snapshot) {
        let state = &self.0;
        state.records.replace(records);
        state.layout.replace(layout);
        state.main_shard.as_ref().inspect(|main| _ = main.control_voters.replace(control_voters));
        if state.startup.get() == Startup::Fetching && startup != Startup::Fetching {
            let has_replicas = state.placement_address.is_running();
            state.startup.set(if has_replicas {
                Startup::StartingReplicas
            } else {
                Startup::Complete
            });
        }
        state.placement_address.wake();
        self.wake_subscribers();
    }

    pub(super) fn send_update(&self, update: &Update) {
        for end in &self.0.mirrors.borrow().ends {
            end.updates.write(|batch| batch.push(update.clone()));
        }
    }

    /// Sends the mirrors a snapshot, if it differs from the last one.
    pub(super) fn publish_snapshot(&self) {
        if !self.0.mirrors.borrow().ends.is_empty() {
            let key = Some((self.get_version(), self.0.startup.get(), self.list_served_voters()));
            if std::mem::replace(&mut self.0.mirrors.borrow_mut().published, key.clone()) != key {
                self.send_update(&Update::Snapshot(self.create_snapshot()));
            }
        }
    }

    pub(super) fn serve_mirrors(&self) {
        let (state, mirror_count) = (&self.0, self.0.mirrors.borrow().ends.len());
        for index in 0..mirror_count {
            let take_batch = || state.mirrors.borrow().ends[index].requests.take_batch();
            for request in std::iter::from_fn(take_batch).flatten() {
                match request {
                    Request::Submit(change, result) => {
                        state.submitter.borrow_mut().add_change(&state.system, change, result);
                    }
                    Request::PendingValue(value) => self.add_pending_value(value),
                    Request::DeclareSynchronized(id, time) => self.declare_synchronized(id, time),
                    Request::SetMinorityTrading(id, value) => self.set_minority_trading(id, value),
                    Request::Report(report) => {
                        state.mirrors.borrow_mut().ends[index].report = Some(report);
                        state.placement_address.wake();
                    }
                }
            }
        }
    }

    /// Returns whether there are mirrors with replicas, and each has sent a new part of the report.
    pub(super) fn has_mirror_reports(&self) -> bool {
        let ends = &self.0.mirrors.borrow().ends;
        ends.iter().any(|end| end.has_replicas)
            && ends.iter().all(|end| end.report.is_some() == end.has_replicas)
    }

    /// Returns the report of the whole node, if `report` of this shard completes it. A part is used
    /// once, so a stalled shard stops the node's reports.
    pub(super) fn complete_report(&self, mut report: Report) -> Option<Report> {
        if let Some(main_shard) = &self.0.main_shard {
            main_shard.send_request(Request::Report(report));
            return None;
        }
        let ends = &mut self.0.mirrors.borrow_mut().ends;
        ends.iter().all(|end| end.report.is_some() == end.has_replicas).then_some(())?;
        for part in ends.iter_mut().filter_map(|end| end.report.take()) {
            report.layout_version = report.layout_version.min(part.layout_version);
            report.disk_level = report.disk_level.max(part.disk_level);
            report.groups.extend(part.groups);
            report.dependent_groups.extend(part.dependent_groups);
        }
        Some(report)
    }
}
