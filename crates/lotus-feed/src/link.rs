//! The publisher, which is the only process of this crate on a scheduler thread, and its queues.
//!
//! It reports the node's state at a fixed interval and serves a bounded number of requests in each,
//! so its cost does not depend on the number or the behavior of the subscribers.

use crate::MoldOptions;
use crate::mold::{PeerBacklogs, announce_backlog, select_senders};
use lotus_access::{LoginTable, Logins};
use lotus_frames::LineBacklog;
use lotus_options::VenueOptions;
use lotus_partition::{
    CopySearch, FeedConsumer, FeedQueue, FeedSignal, History, Interests, Partitions, SearchResult,
};
use lotus_placement::{Control, Layout};
use lotus_runtime::{
    Class, Context, Outcome, Process, ProcessOptions, Restart, Supervisor, System, Time,
};
use lotus_transport::{GroupId, Peers};
use lotus_types::{DropCopy, NodeId, PartitionId};
use rtrb::{Consumer, Producer, RingBuffer};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// The interval while requests are waiting. Each activation serves one.
const REQUEST_INTERVAL: Duration = Duration::from_micros(500);
/// The capacity of the queues of reports, requests and answers. A report that does not fit is
/// dropped, and the feed thread has far fewer open requests.
const CONTROL_CAPACITY: usize = 64;
/// The queue of items holds this many times `ring_capacity`.
const QUEUE_CAPACITY_FACTOR: usize = 2;
/// Another replica takes over the MoldUDP64 lines of one that has not been current, or whose feed
/// thread has not run, for this long.
const LINE_TAKEOVER_DELAY: Duration = Duration::from_millis(500);

/// The addresses and settings of a node's feed thread.
#[derive(Clone)]
pub struct FeedOptions {
    /// This node.
    pub node: NodeId,
    /// The number of channels in the venue.
    pub partition_count: u16,
    /// Deadlines and limits of trading.
    pub venue: VenueOptions,
    /// The feed ports of the configured nodes, indexed by node id.
    pub addresses: Vec<SocketAddr>,
    /// Has the SoupBinTCP ports of all nodes.
    pub address_book: lotus_access::AddressBook,
    /// Where SoupBinTCP and MoldUDP64 are served, if they are.
    pub itch_address: Option<SocketAddr>,
    /// The MoldUDP64 lines.
    pub mold: MoldOptions,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaReport {
    pub partition: PartitionId,
    /// Whether it is current, and the queue has received all of its output.
    pub is_current: bool,
    /// Whether this node sends MoldUDP64 line A, and line B.
    pub own_lines: [bool; 2],
    /// Where another node has left those lines behind, in the native encoding and in ITCH.
    pub peer_backlogs: [Option<(u64, u32)>; 2],
}

/// The scheduler's state at one time.
pub(crate) struct NodeReport {
    pub time: Time,
    pub replicas: Vec<ReplicaReport>,
    pub layout: Arc<Layout>,
    /// Indexed by partition.
    pub leaders: Vec<Option<NodeId>>,
    /// `None` until the node may decide logins.
    pub logins: Option<Arc<LoginTable>>,
    /// Whether the disk hangs while the feed thread awaits a job.
    pub is_disk_hung: bool,
    /// See [`FeedPublisher::set_redirection`].
    pub redirection: Arc<[SocketAddr]>,
}

pub(crate) struct CaptureRequest {
    pub id: u64,
    pub partition: PartitionId,
    /// Tried before the log is captured.
    pub search: Option<CopySearch>,
    /// Whether the replica must be current, because the request concerns the present.
    pub needs_current_state: bool,
}

/// What a job computes old messages or a snapshot from.
pub(crate) enum Source {
    Log(Box<History>),
    /// Newest first.
    Copies(Vec<DropCopy>),
    Unavailable,
}

/// The flags that the feed thread shares with all publishers of its node.
#[derive(Clone)]
pub struct FeedFlags {
    pub(crate) signal: Arc<FeedSignal>,
    /// Whether a job is overdue, so that the schedulers must test the disk.
    pub(crate) has_slow_job: Arc<AtomicBool>,
}

impl FeedFlags {
    /// `waker` interrupts the sleep of the feed thread.
    pub fn new(partition_count: u16, waker: std::task::Waker) -> Self {
        Self { signal: FeedSignal::new(partition_count, waker), has_slow_job: Arc::default() }
    }
}

/// The feed thread's ends of the queues of one shard. It can move to that thread.
pub struct FeedLink {
    pub(crate) options: FeedOptions,
    pub(crate) flags: FeedFlags,
    pub(crate) items: FeedConsumer,
    pub(crate) reports: Consumer<NodeReport>,
    pub(crate) interests: Producer<Arc<Interests>>,
    pub(crate) backlogs: Producer<(PartitionId, LineBacklog)>,
    pub(crate) requests: Producer<CaptureRequest>,
    pub(crate) sources: Consumer<(u64, Source)>,
    pub(crate) traffic_meter: lotus_runtime::TrafficMeter,
}

struct Queues {
    reports: Producer<NodeReport>,
    interests: Consumer<Arc<Interests>>,
    backlogs: Consumer<(PartitionId, LineBacklog)>,
    requests: Consumer<CaptureRequest>,
    sources: Producer<(u64, Source)>,
    current_interests: Arc<Interests>,
    current_request: Option<CaptureRequest>,
    reported_replicas: Vec<ReplicaReport>,
    has_slow_job: Arc<AtomicBool>,
    /// Until when this node keeps each channel's MoldUDP64 lines, or `None` if it has no lines.
    line_deadlines: Option<BTreeMap<PartitionId, Time>>,
}

/// The scheduler's side of the link to the feed thread. It outlives the restarts of its process.
pub struct FeedPublisher {
    /// Where the replicas append their output.
    pub queue: Rc<FeedQueue>,
    system: System,
    peers: Peers,
    control: Control,
    logins: Rc<Logins>,
    partitions: Partitions,
    queues: RefCell<Queues>,
    redirection: RefCell<Arc<[SocketAddr]>>,
    is_site_confirmed: Cell<bool>,
    peer_backlogs: RefCell<PeerBacklogs>,
}

impl FeedPublisher {
    /// Starts the process under `parent`.
    pub fn start(
        parent: &Supervisor,
        options: FeedOptions,
        flags: FeedFlags,
        (peers, control, logins, partitions): (Peers, Control, Rc<Logins>, Partitions),
    ) -> (Rc<Self>, FeedLink) {
        let (queue, items) = FeedQueue::new(
            QUEUE_CAPACITY_FACTOR * options.venue.ring_capacity,
            flags.signal.clone(),
        );
        let (reports, interests) =
            (RingBuffer::new(CONTROL_CAPACITY), RingBuffer::new(CONTROL_CAPACITY));
        let (requests, sources) =
            (RingBuffer::new(CONTROL_CAPACITY), RingBuffer::new(CONTROL_CAPACITY));
        // Each check of the lines adds at most one for each encoding of each channel.
        let backlogs = RingBuffer::new(2 * usize::from(options.partition_count));
        let link = FeedLink {
            options,
            flags,
            items,
            reports: reports.1,
            interests: interests.0,
            backlogs: backlogs.0,
            requests: requests.0,
            sources: sources.1,
            traffic_meter: parent.get_system().get_network().get_traffic_meter(),
        };
        let queues = RefCell::new(Queues {
            reports: reports.0,
            interests: interests.1,
            backlogs: backlogs.1,
            requests: requests.1,
            sources: sources.0,
            current_interests: Arc::default(),
            current_request: None,
            reported_replicas: Vec::new(),
            has_slow_job: link.flags.has_slow_job.clone(),
            line_deadlines: link.options.mold.is_enabled().then(BTreeMap::new),
        });
        let (queue, system) = (Rc::new(queue), parent.get_system().clone());
        let address = system.create_address("publisher", ProcessOptions::with_class(Class::Flush));
        let redirection = RefCell::default();
        let publisher = Rc::new(Self {
            queue,
            system,
            peers,
            control,
            logins,
            partitions,
            queues,
            redirection,
            is_site_confirmed: Cell::new(true),
            peer_backlogs: RefCell::default(),
        });
        let shared = publisher.clone();
        parent.start_child(&address, Restart::Permanent, move || PublisherProcess(shared.clone()));
        (publisher, link)
    }

    /// Sends the subscribers to `addresses`, the feed ports of the primary site, unless it is empty.
    pub fn set_redirection(&self, addresses: Arc<[SocketAddr]>) {
        self.redirection.replace(addresses);
    }

    /// While the other site may have superseded this one, no replica counts as current, and a login
    /// is accepted only to be redirected.
    pub fn set_site_confirmation(&self, is_confirmed: bool) {
        self.is_site_confirmed.set(is_confirmed);
    }

    /// Records what another node has announced about its MoldUDP64 lines of `partition`.
    pub fn handle_line_backlog(&self, partition: PartitionId, backlog: LineBacklog) {
        self.peer_backlogs.borrow_mut().record_backlog(partition, backlog, self.system.get_time());
    }

    /// Sends the feed thread the current logins, placement and state of the replicas.
    pub fn send_report(&self) {
        let (queues, peers) = (&mut *self.queues.borrow_mut(), &self.peers);
        while let Ok(interests) = queues.interests.pop() {
            queues.current_interests = interests;
        }
        while let Ok((id, backlog)) = queues.backlogs.pop() {
            self.partitions.find_partition(id).inspect(|it| announce_backlog(peers, it, backlog));
            if backlog.start.is_none() {
                // That also ends the backlog which this node has continued.
                self.handle_line_backlog(id, backlog);
            }
        }
        let (backlogs, time) = (self.peer_backlogs.borrow(), self.system.get_time());
        let replicas = Vec::from_iter(self.partitions.list_partitions().iter().map(|partition| {
            // Not the target voters: a replica that is still being built has nothing to send.
            let senders = select_senders(
                &partition.group.get_voters(),
                peers.get_cluster_version(),
                |node| {
                    node != peers.get_local_node()
                        && !peers.can_publish(node, GroupId(partition.id.0))
                },
            );
            let own_lines = senders.map(|sender| sender == Some(peers.get_local_node()));
            ReplicaReport {
                partition: partition.id,
                is_current: partition.update_publication(&queues.current_interests)
                    && partition.is_current()
                    && !partition.is_following_site()
                    && self.is_site_confirmed.get(),
                own_lines,
                peer_backlogs: backlogs.find_starts(partition.id, own_lines, time),
            }
        }));
        let has_changed = replicas != queues.reported_replicas;
        queues.reported_replicas.clone_from(&replicas);
        let layout = self.control.get_layout();
        let groups = layout.placement.iterate_groups();
        let leaders = groups.map(|group| Some(peers.get_leader(group)?.0)).collect();
        let redirection = self.redirection.borrow().clone();
        let may_accept_logins = self.is_site_confirmed.get() || !redirection.is_empty();
        let logins = self.logins.get_current_table().filter(|_| may_accept_logins);
        if let Some(deadlines) = &mut queues.line_deadlines {
            // The feed thread sends the lines, and takes all reports whenever it checks them.
            let is_feed_running = queues.reports.slots() == CONTROL_CAPACITY;
            for replica in replicas.iter().filter(|replica| replica.is_current && is_feed_running) {
                deadlines.insert(replica.partition, time + LINE_TAKEOVER_DELAY);
            }
            deadlines.retain(|_, deadline| time < *deadline);
            peers.set_published_groups(deadlines.keys().map(|partition| GroupId(partition.0)));
        }
        let is_disk_hung =
            queues.has_slow_job.load(Ordering::Relaxed) && self.partitions.poll_disk_hang();
        let report =
            NodeReport { time, replicas, layout, leaders, logins, is_disk_hung, redirection };
        let _ = queues.reports.push(report);
        if has_changed {
            self.queue.signal.raise();
        }
    }

    /// Takes one step of the oldest request, and returns whether there was one.
    fn serve_request(&self) -> bool {
        let queues = &mut *self.queues.borrow_mut();
        let request = queues.current_request.take().or_else(|| queues.requests.pop().ok());
        let Some(mut request) = request else { return false };
        let partition = self.partitions.find_partition(request.partition);
        let partition =
            partition.filter(|partition| !request.needs_current_state || partition.is_current());
        let search = request.search.as_mut().zip(partition.as_ref());
        let source = match search.map(|(search, partition)| search.run_step(partition)) {
            Some(SearchResult::Incomplete) => {
                queues.current_request = Some(request);
                return true;
            }
            Some(SearchResult::Found(copies)) => Source::Copies(copies),
            Some(SearchResult::Evicted) | None => partition
                .and_then(|partition| partition.capture_history())
                .map_or(Source::Unavailable, |history| Source::Log(history.into())),
        };
        let _ = queues.sources.push((request.id, source));
        self.queue.signal.raise();
        true
    }
}

struct PublisherProcess(Rc<FeedPublisher>);

impl Process for PublisherProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(context.get_time());
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.0.send_report();
        let interval = if self.0.serve_request() { REQUEST_INTERVAL } else { REPORT_INTERVAL };
        context.set_timer(context.get_time() + interval);
        Ok(())
    }
}
