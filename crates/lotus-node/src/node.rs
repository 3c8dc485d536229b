//! The supervision tree of a node.

use crate::days::{DayIssuer, Days};
use crate::dispatch::Dispatcher;
use crate::options::NodeOptions;
use crate::presence::{Presence, PresenceOptions};
use crate::reference::{Follower, OutageTracker, load_reference};
use crate::status::{GatewayStatus, NodeStatus};
use lotus_access::Reference;
use lotus_feed::{FeedLink, FeedOptions, FeedPublisher};
use lotus_gateway::{Gateway, GatewayHub, GatewayOptions};
use lotus_journal::{Journal, Store};
use lotus_partition::journal_copy::Backup;
use lotus_partition::{
    MarketError, MarketRequest, MarketStatus, Partition, PartitionHost, PartitionOptions,
    Partitions,
};
use lotus_placement::Control;
use lotus_replication::Replicas;
use lotus_runtime::{Address, ExitReason, SLICE_REDUCTIONS, Supervisor, SupervisorOptions};
use lotus_transport::{Cluster, Peers, Service};
use lotus_types::{PartitionId, Symbol, get_reduction_count};
use std::rc::Rc;

/// A running node. The real driver and the simulator both run it.
pub struct Node {
    pub(crate) root: Supervisor,
    pub(crate) peers: Peers,
    journal: Journal,
    replicas: Replicas,
    control: Control,
    feed_publisher: Rc<FeedPublisher>,
    dispatcher: Rc<Dispatcher>,
    pub(crate) reference: Rc<Reference>,
    pub(crate) follower: Address<Follower>,
    pub(crate) days: Rc<Days>,
}

/// The progress of [`Node::continue_market_pass`].
#[derive(Default)]
pub struct MarketPass {
    /// The trading days so far.
    pub statuses: Vec<MarketStatus>,
    /// Why the request can never take effect.
    pub rejection: Option<MarketError>,
    /// The partitions that do not get the request.
    pub confirmed_partitions: Vec<PartitionId>,
    /// The ids that the request read at its start. `None` stands for those that the node has now.
    pub observed_ids: Option<lotus_types::CommandIds>,
    /// The latest current day of any partition when the request was made.
    pub day_number: Option<u32>,
    command_id: Option<u64>,
    next_id: u16,
}

impl MarketPass {
    /// Starts a pass. See [`Partition::submit_market_request`] for `command_id`.
    pub fn new(command_id: Option<u64>) -> Self {
        Self { command_id, ..Self::default() }
    }
}

impl Node {
    /// Starts every process of the node under `root`. The caller completes the writes of the
    /// store's log device, and then drops `store`. It also starts a
    /// [`FeedServer`](crate::FeedServer) on the link, in a thread whose sleep `feed_waker` interrupts.
    pub fn start(
        root: &Supervisor,
        options: NodeOptions,
        store: &mut Store,
        feed_waker: std::task::Waker,
    ) -> (Self, FeedLink) {
        let NodeOptions {
            cluster,
            control,
            replica,
            venue,
            rules_parser,
            archive_directory,
            address_book,
            fix_address,
            feed_addresses,
            mold,
            load_initial_records,
        } = options;
        let system = root.get_system();
        let cluster_id = cluster.cluster_id.0;
        let journal = Journal::start(system, root, store);
        let peers = Cluster::start(
            system,
            &root.start_supervisor("cluster", SupervisorOptions::default()),
            cluster,
        );
        peers.load_recoveries(store.get_state_file());
        let layout = lotus_types::ShardLayout::create_single(false);
        let storage = lotus_replication::ReplicaStorage::load(store, &layout).remove(0);
        let replicas =
            Replicas::new(system, root, peers.clone(), journal.clone(), storage, replica);
        let control_supervisor =
            root.start_supervisor("control-group", SupervisorOptions::default());
        let control = Control::start(&control_supervisor, &peers, store, control);

        let supervisor = root.start_supervisor("partitions", SupervisorOptions::default());
        let partition_count = peers.get_placement().get_group_count() as u16;
        let reference =
            Reference::new(control.clone(), cluster_id, partition_count, rules_parser.clone());
        let importer = load_reference(&reference, &load_initial_records).unwrap_or_else(|cause| {
            system.stop_node(ExitReason::Error(cause));
            None
        });
        let (partitions, logins) = (Partitions::default(), reference.logins.clone());
        let (node, addresses) = (peers.get_local_node(), feed_addresses);
        let lotus_access::MemberAddresses { order_address, itch_address } =
            address_book.get_addresses(&control.get_layout(), node);
        let (feed_publisher, feed_link) = FeedPublisher::start(
            root,
            FeedOptions {
                node,
                partition_count,
                venue,
                addresses,
                address_book: address_book.clone(),
                itch_address,
                mold,
            },
            feed_waker,
            (peers.clone(), control.clone(), logins, partitions.clone()),
        );
        let outages = Rc::new(OutageTracker::new(peers.clone(), reference.clone()));
        let days = Rc::new(Days::new(peers.clone(), reference.clone(), rules_parser.clone()));
        let (shared_outages, shared_days) = (outages.clone(), days.clone());
        let options = PartitionOptions {
            is_reference_current: Rc::new(move |partition, term, ledger| {
                shared_outages.check_ledger(partition, term, ledger)
            }),
            has_newer_days: Rc::new(move |ledger| shared_days.has_newer_register(ledger)),
            peers: peers.clone(),
            venue,
            rules_parser,
            archive_directory,
            feed_queue: feed_publisher.queue.clone(),
        };
        let shared_replicas = replicas.clone();
        let start_partition = move |supervisor: &Supervisor, id| {
            Partition::start(supervisor, &shared_replicas, id, options.clone())
        };
        let host = PartitionHost { partitions: partitions.clone(), supervisor, start_partition };
        control.start_placement(&control_supervisor, replicas.clone(), Box::new(host));

        let gateway = order_address.map(|address| {
            let options = GatewayOptions {
                shard: 0,
                hub: GatewayHub::default(),
                address,
                fix_address,
                address_book: address_book.clone(),
                peers: peers.clone(),
                venue,
                reference: reference.clone(),
            };
            Gateway::start(root, options)
        });
        let presence = Presence::start(
            root,
            PresenceOptions {
                peers: peers.clone(),
                venue,
                reference: reference.clone(),
                partitions: partitions.clone(),
            },
        );
        let dispatcher =
            Rc::new(Dispatcher { partitions, gateway, presence, reference: reference.clone() });
        DayIssuer::start(root, days.clone(), dispatcher.partitions.clone());
        let follower = Follower::start(
            root,
            reference.clone(),
            dispatcher.clone(),
            outages,
            days.clone(),
            importer,
        );
        peers.register(Service::Application, dispatcher.clone());
        let node = Self {
            root: root.clone(),
            peers,
            journal,
            replicas,
            control,
            feed_publisher,
            dispatcher,
            reference,
            follower,
            days,
        };
        (node, feed_link)
    }

    /// Tells the feed thread the node's state now, and not only at the next interval.
    pub fn update_feed(&self) {
        self.feed_publisher.send_report();
    }

    /// Tells the sessions to move and then hands over every leadership. Call it after each turn
    /// until it returns true: a stop then causes no failover and strands no held request.
    pub fn prepare_to_stop(&self) -> bool {
        self.peers.prepare_to_stop();
        if self.dispatcher.gateway.iter().any(|gateway| gateway.hub.get_session_count() > 0) {
            return false;
        }
        self.replicas.prepare_to_stop();
        !self.replicas.is_handing_over()
    }

    /// Records a clean stop on disk, and blocks until it is synced. Call it only after the runtime
    /// has shut down.
    pub fn close(self) -> lotus_journal::Result<()> {
        let result = self.replicas.close();
        self.journal.close().and(result)
    }

    /// Returns this node's replica of partition `id`.
    pub fn find_partition(&self, id: PartitionId) -> Option<Rc<Partition>> {
        self.dispatcher.partitions.find_partition(id)
    }

    pub(crate) fn list_partitions(&self) -> Vec<Rc<Partition>> {
        self.dispatcher.partitions.list_partitions()
    }

    /// See [`Partitions::poll_disk_hang`].
    pub fn poll_disk_hang(&self) -> bool {
        self.dispatcher.partitions.poll_disk_hang()
    }

    /// Returns the node's gateway, if it has that role.
    pub fn get_gateway(&self) -> Option<&Gateway> {
        self.dispatcher.gateway.as_deref()
    }

    /// Returns the node's replicas, including that of the control group.
    pub fn get_replicas(&self) -> &Replicas {
        &self.replicas
    }

    /// Returns the node's copy of the control state.
    pub fn get_control(&self) -> &Control {
        &self.control
    }

    /// Calls [`Journal::release_reserve`].
    pub fn release_disk_reserve(&self) {
        self.journal.release_reserve();
    }

    /// Returns the state of the node, for operators.
    pub fn get_status(&self) -> NodeStatus {
        NodeStatus {
            node: self.peers.get_local_node(),
            membership: self.peers.get_status(),
            control: self.control.get_status(),
            has_reference_data: self.reference.logins.has_caught_up(),
            disk: self.journal.get_disk_status(),
            partitions: self
                .list_partitions()
                .iter()
                .map(|partition| partition.get_status())
                .collect(),
            diverged_tombstones: self.replicas.list_diverged_tombstones(),
            gateway: self.dispatcher.gateway.as_ref().map(|gateway| GatewayStatus {
                session_count: gateway.hub.get_session_count(),
                open_partition_count: gateway.hub.get_open_route_count(),
            }),
        }
    }

    /// Sequences `request`, if any, in the partitions that it applies to, and adds the trading day of
    /// each partition to `pass`. It covers those that this node leads, a slice at a time, and returns
    /// whether `pass` is complete. A change of leader can drop a request, so repeat it until
    /// [`MarketRequest::is_complete`].
    pub fn continue_market_pass(
        &self,
        pass: &mut MarketPass,
        request: Option<MarketRequest>,
    ) -> bool {
        let partition_count = self.peers.get_placement().get_group_count() as u16;
        let read_ids = || Some(self.list_command_ids(request?.get_subject()?));
        let observed_ids = pass.observed_ids.clone().or_else(read_ids).unwrap_or_default();
        if let (Some(request), Some(command_id)) = (request, pass.command_id) {
            let start_ids = pass.observed_ids.clone().unwrap_or_default();
            self.reference
                .record_restrictions(request.list_restriction_changes(command_id, &start_ids));
        }
        let (first_id, slice_end) = (pass.next_id, get_reduction_count() + SLICE_REDUCTIONS);
        for partition in
            self.list_partitions().iter().filter(|partition| partition.id.0 >= first_id)
        {
            if get_reduction_count() >= slice_end {
                pass.next_id = partition.id.0;
                return false;
            }
            let (mut has_applied_request, mut wait_cause) = (false, None);
            if let Some(request) = request
                && !pass.confirmed_partitions.contains(&partition.id)
                && (request.get_symbol())
                    .is_none_or(|symbol| symbol.get_partition(partition_count) == partition.id)
            {
                match partition.submit_market_request(
                    request,
                    pass.command_id,
                    pass.day_number,
                    &observed_ids,
                ) {
                    Ok(is_applied) => has_applied_request = is_applied,
                    Err(MarketError::NeedsExtraDay(number, action)) => {
                        self.days.request_extra_day(number, action);
                        wait_cause = Some(lotus_days::WaitCause::NotIssued);
                    }
                    Err(error) => pass.rejection = Some(error),
                }
            }
            let status = partition.get_market_status();
            pass.statuses.extend(status.map(|status| MarketStatus {
                has_applied_request,
                wait_cause: wait_cause.or(status.wait_cause),
                ..status
            }));
        }
        true
    }

    /// Captures the committed history of this node's replica of `partition`, if it has one, in the
    /// steps of [`Backup::capture`].
    pub fn capture_backup(
        &self,
        partition: PartitionId,
        previous: Option<Backup>,
    ) -> Option<Backup> {
        self.find_partition(partition).map(|hosted| Backup::capture(&hosted, previous))
    }

    /// Fault injection: ends the process registered as `name` as a panic would. The owner of an
    /// instrument is named `instrument-<symbol>`. Returns whether such a process was running.
    pub fn crash_process(&self, name: &str) -> bool {
        self.root.get_system().crash_process(name)
    }

    /// Fault injection: sequences a command that panics in the instrument's owner on every
    /// replica. Returns false unless this node is trading the instrument.
    pub fn poison_instrument(&self, symbol: Symbol) -> bool {
        let id = symbol.get_partition(self.peers.get_placement().get_group_count() as u16);
        self.find_partition(id).is_some_and(|partition| {
            partition.applier.call(|applier, _| applier.poison_instrument(symbol)) == Ok(true)
        })
    }
}
