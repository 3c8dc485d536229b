//! Builds the supervision tree of each shard of a node.

use crate::days::{DayIssuer, Days};
use crate::dispatch::{Dispatcher, route_frame};
use crate::node::Node;
use crate::options::{NodeOptions, RecordLoader};
use crate::presence::{DisconnectGate, Presence, PresenceOptions};
use crate::reference::{Follower, OutageTracker, load_reference};
use crate::shards::ShardGroup;
use crate::site::{ConfirmationExchange, Site, create_token_exchange, read_record};
use lotus_access::{RecordKey, Reference, ReferenceRecord};
use lotus_feed::{FeedFlags, FeedLink, FeedOptions, FeedPublisher};
use lotus_gateway::{Gateway, GatewayHub, GatewayOptions};
use lotus_journal::{Journal, JournalLink, Store};
use lotus_options::RulesParser;
use lotus_partition::{Partition, PartitionHost, PartitionOptions, Partitions};
use lotus_placement::{Control, ControlLink};
use lotus_replication::{ReplicaOptions, ReplicaStorage, Replicas};
use lotus_runtime::{ExitReason, Supervisor, SupervisorOptions, Timeline};
use lotus_transport::{Cluster, ClusterOptions, Peers, PeersLink, Service};
use lotus_types::{PartitionId, ShardLayout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

/// What all shards of a node have in common.
#[derive(Clone)]
struct SharedOptions {
    group: Arc<ShardGroup>,
    cluster_id: [u8; 16],
    archive_directory: Option<PathBuf>,
    order_address: Option<SocketAddr>,
    fix_address: Option<SocketAddr>,
    gateway_hub: GatewayHub,
    feed: FeedOptions,
    feed_flags: FeedFlags,
}

/// The handles on which the roles of one shard build.
struct ShardBase {
    shard: usize,
    peers: Peers,
    journal: Option<Journal>,
    replicas: Option<Replicas>,
    control: Control,
    control_supervisor: Supervisor,
}

/// A shard other than 0, before it has moved to its thread.
pub struct ShardLink {
    shard: usize,
    options: SharedOptions,
    timeline: Timeline,
    peers: PeersLink,
    control: ControlLink,
    replicas: Option<(JournalLink, ReplicaStorage, ReplicaOptions)>,
}

/// Orders the partitions by the node's rank among their founding voters, so that dealing them in
/// turn gives each shard an equal share of the leaders and of the standbys.
fn order_partitions(cluster: &ClusterOptions) -> Vec<PartitionId> {
    let (placement, node) = (&cluster.placement, cluster.node);
    let mut groups = Vec::from_iter(placement.iterate_groups());
    groups.retain(|_| placement.get_node(node).is_matching);
    groups.sort_by_key(|&group| {
        placement.get_voters(group).iter().position(|&voter| voter == node).unwrap_or(usize::MAX)
    });
    groups.into_iter().map(|group| PartitionId(group.0)).collect()
}

impl Node {
    /// Starts shard 0 under `root`. The caller completes the writes of the store's log device, and
    /// then drops `store`. It starts each further shard on its own thread, and then a
    /// [`FeedServer`](crate::FeedServer) on all links, in a thread whose sleep `feed_waker` interrupts.
    pub fn start(
        root: &Supervisor,
        options: NodeOptions,
        store: &mut Store,
        feed_waker: std::task::Waker,
    ) -> (Self, FeedLink, Vec<ShardLink>) {
        let (system, cluster) = (root.get_system(), options.cluster);
        let (node, cluster_id, detector) = (cluster.node, cluster.cluster_id.0, cluster.detector);
        let addresses = options.address_book.configured_nodes[node.get_index()];
        let is_gateway = addresses.order_address.is_some();
        let layout =
            ShardLayout::new(options.thread_count, is_gateway, &order_partitions(&cluster));

        let journal = Journal::start(system, root, store);
        let supervisor = root.start_supervisor("cluster", SupervisorOptions::default());
        let peers = Cluster::start(system, &supervisor, cluster);
        peers.load_recoveries(store.get_state_file());
        crate::detached_snapshots::infer_detached_terms(store);
        let mut storages = ReplicaStorage::load(store, &layout);
        let (storage, replica) = (storages.remove(0), options.replica);
        let replicas =
            Replicas::new(system, root, peers.clone(), journal.clone(), storage, replica);
        let control_supervisor =
            root.start_supervisor("control-group", SupervisorOptions::default());
        let control = Control::start(&control_supervisor, &peers, store, options.control);

        let partition_count = peers.get_placement().get_group_count() as u16;
        let shared = SharedOptions {
            group: Arc::new(ShardGroup::new(
                layout.clone(),
                detector.failure_timeout,
                options.site_secrets,
            )),
            cluster_id,
            archive_directory: options.archive_directory,
            order_address: addresses.order_address,
            fix_address: options.fix_address,
            gateway_hub: GatewayHub::default(),
            feed: FeedOptions {
                node,
                partition_count,
                venue: options.venue,
                addresses: options.feed_addresses,
                address_book: options.address_book,
                itch_address: addresses.itch_address,
                mold: options.mold,
            },
            feed_flags: FeedFlags::new(partition_count, feed_waker),
        };
        let create_link = |(storage, shard)| {
            let has_replicas = layout.get_partition_shards().contains(&shard);
            ShardLink {
                shard,
                options: shared.clone(),
                timeline: system.get_timeline(),
                peers: peers.create_mirror(shard),
                control: control.create_mirror(has_replicas),
                replicas: has_replicas.then(|| (journal.create_mirror(), storage, replica)),
            }
        };
        let shard_links = Vec::from_iter(storages.into_iter().zip(1..).map(create_link));
        if !shard_links.is_empty() {
            peers.set_frame_router(move |service, frame| route_frame(&layout, service, frame));
        }
        let (journal, replicas) = (Some(journal), Some(replicas));
        let base = ShardBase { shard: 0, peers, journal, replicas, control, control_supervisor };
        let (node, feed_link) =
            start_roles(root, base, shared, options.rules_parser, &options.load_initial_records);
        (node, feed_link.expect("shard 0 has a publisher"), shard_links)
    }
}

impl ShardLink {
    /// Starts the shard as the only child of `root`. Returns its link to the feed thread, if it
    /// hosts partitions.
    pub fn start(
        self,
        root: &Supervisor,
        rules_parser: Rc<RulesParser>,
    ) -> (Node, Option<FeedLink>) {
        let (system, shard) = (root.get_system(), self.shard);
        system.set_timeline(self.timeline);
        let root = &root.start_supervisor(format!("shard-{shard}"), SupervisorOptions::default());
        let peers = self.peers.start(root);
        let replicas = self.replicas.map(|(journal, storage, options)| {
            Replicas::new(system, root, peers.clone(), journal.start(root), storage, options)
        });
        let control = self.control.start(root, &peers);
        let control_supervisor = root.clone();
        let base = ShardBase { shard, peers, journal: None, replicas, control, control_supervisor };
        let load_no_records: RecordLoader = Rc::new(|| Ok(None));
        start_roles(root, base, self.options, rules_parser, &load_no_records)
    }
}

fn start_roles(
    root: &Supervisor,
    ShardBase { shard, peers, journal, replicas, control, control_supervisor }: ShardBase,
    options: SharedOptions,
    rules_parser: Rc<RulesParser>,
    load_records: &RecordLoader,
) -> (Node, Option<FeedLink>) {
    let (group, FeedOptions { partition_count, venue, .. }) = (options.group, &options.feed);
    let (venue, address_book) = (*venue, options.feed.address_book.clone());
    let reference =
        Reference::new(control.clone(), options.cluster_id, *partition_count, rules_parser.clone());
    let importer = load_reference(&reference, load_records).unwrap_or_else(|cause| {
        root.get_system().stop_node(ExitReason::Error(cause));
        None
    });
    let (partitions, gate) = (Partitions::default(), DisconnectGate::default());
    let outages = Rc::new(OutageTracker::new(peers.clone(), reference.clone()));
    let days = Rc::new(Days::new(peers.clone(), reference.clone(), rules_parser.clone()));
    let start_hosting = |replicas: Replicas| {
        let supervisor = match group.layout.get_partition_shards().contains(&shard) {
            true => root.start_supervisor("partitions", SupervisorOptions::default()),
            false => root.clone(),
        };
        let handles =
            (peers.clone(), control.clone(), reference.logins.clone(), partitions.clone());
        let (publisher, link) =
            FeedPublisher::start(root, options.feed, options.feed_flags, handles);
        let (outages, days, shared_replicas) = (outages.clone(), days.clone(), replicas.clone());
        let (shards, records) = (group.clone(), control.clone());
        let is_site_confirmed = Rc::new(move || {
            read_record(&records).is_none_or(|record| shards.confirmation.check_record(&record))
        });
        let (records, gate, settings) = (control.clone(), gate.clone(), reference.clone());
        let own_reference = reference.clone();
        let options = PartitionOptions {
            find_settings: Rc::new(move || {
                match own_reference.find_record(RecordKey::Settings)? {
                    ReferenceRecord::Settings(text) => Some(text),
                    _ => None,
                }
            }),
            find_other_site: Rc::new(move || Some(read_record(&records)?.find_peer()?.id)),
            is_site_confirmed: is_site_confirmed.clone(),
            is_reference_current: Rc::new(move |partition, term, ledger| {
                // The site's record can arrive with the others, after the leader has started.
                outages.check_ledger(partition, term, ledger)
                    && is_site_confirmed()
                    && (gate.check_ledger(partition, ledger)
                        || !settings.get_protection().cancel_on_disconnect)
            }),
            has_newer_days: Rc::new(move |ledger| days.has_newer_register(ledger)),
            peers: peers.clone(),
            venue,
            rules_parser,
            archive_directory: options.archive_directory,
            feed_queue: publisher.queue.clone(),
        };
        let start_partition = move |supervisor: &Supervisor, id| {
            Partition::start(supervisor, &shared_replicas, id, options.clone())
        };
        let host = PartitionHost { partitions: partitions.clone(), supervisor, start_partition };
        control.start_placement(&control_supervisor, replicas, Box::new(host));
        (publisher, link)
    };
    let (feed_publisher, feed_link) = replicas.clone().map(start_hosting).unzip();

    let gateway_number = group.layout.find_gateway_number(shard);
    let gateway = gateway_number.zip(options.order_address).map(|(shard, address)| {
        let options = GatewayOptions {
            shard,
            hub: options.gateway_hub.clone(),
            address,
            fix_address: options.fix_address,
            address_book,
            peers: peers.clone(),
            venue,
            reference: reference.clone(),
            exchange_site_token: create_token_exchange(
                (control.clone(), peers.clone()),
                group.clone(),
            ),
        };
        Gateway::start(root, options)
    });
    let partition_shards = group.layout.get_partition_shards();
    let presence = partition_shards.contains(&shard).then(|| {
        let options = PresenceOptions {
            peers: peers.clone(),
            venue,
            reference: reference.clone(),
            partitions: partitions.clone(),
            gate: gate.clone(),
            serves_copies: shard == partition_shards.start,
        };
        Presence::start(root, options)
    });
    let dispatcher = Rc::new(Dispatcher {
        partitions,
        gateway,
        presence,
        feed_publisher: feed_publisher.clone(),
        reference: reference.clone(),
        group: group.clone(),
    });
    if replicas.is_some() {
        DayIssuer::start(root, days.clone(), dispatcher.partitions.clone(), group.clone(), shard);
    }
    let site = Site {
        reference: reference.clone(),
        dispatcher: dispatcher.clone(),
        days: days.clone(),
        feed_publisher: feed_publisher.clone(),
        group: group.clone(),
        exchange: (shard == 0).then(|| ConfirmationExchange::new(peers.clone()).into()),
        was_confirmed: true.into(),
        fence: Default::default(),
        finalization: Default::default(),
        peers: peers.clone(),
    };
    site.follow_record();
    let follower = Follower::start(root, Rc::new(site), outages, importer);
    peers.register(Service::Application, dispatcher.clone());
    let node = Node {
        shard,
        gateway_hub: options.order_address.map(|_| options.gateway_hub),
        group,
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
