//! Everything about a simulated cluster that stays fixed during a run, drawn from the seed.

use crate::client::MemberOptions;
use crate::heavy_member::HeavyMemberPlan;
use crate::market_data::MarketDataPlan;
use crate::network::{HostIndex, NetworkOptions, Service, get_address};
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use lotus_access::{AddressBook, MemberAddresses};
use lotus_client::{Credentials, OrderLifetime, SessionOptions, SubscriberOptions};
use lotus_config::Settings;
use lotus_journal::{ClusterId, Durability, GroupId, Identity, StoreOptions};
use lotus_node::NodeOptions;
use lotus_options::{MarketOptions, ProtectionOptions, RetentionPolicy, VenueOptions, VenueRules};
use lotus_placement::ControlOptions;
use lotus_replication::ReplicaOptions;
use lotus_transport::{ClusterOptions, DetectorOptions, Placement, PlacementNode};
use lotus_types::{Instrument, NodeId, PartitionId, Price, Quantity, Secret, SessionId, Symbol};
use std::time::Duration;

pub(crate) const DATA_DIRECTORY: &str = "/data";
pub(crate) const ARCHIVE_DIRECTORY: &str = "/archive";
const MIN_CATCH_UP_BYTES_PER_SECOND: u64 = 400_000;
pub(crate) const SECRET: Secret = Secret([2; 32]);

#[derive(Clone, Copy, Debug)]
pub(crate) struct NodePlan {
    pub zone: u16,
    pub is_matching: bool,
    pub is_gateway: bool,
    pub drift_ppm: i64,
}

impl From<NodePlan> for PlacementNode {
    fn from(NodePlan { zone, is_matching, .. }: NodePlan) -> Self {
        Self { zone, is_matching }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub nodes: Vec<NodePlan>,
    /// How many of the last `nodes` are not part of the cluster until they join.
    pub spare_count: usize,
    /// How many of those the cluster file of every node lists.
    pub listed_spare_count: usize,
    /// Whether the schedule adds, drains, removes and loses nodes.
    pub has_administration: bool,
    /// During an upgrade, the chance that a node starts with the next release.
    pub new_release_percent: Option<u8>,
    pub control: ControlOptions,
    pub partition_count: u16,
    /// The voters of each partition at first, and under the [other](Self::other_calendar) settings.
    pub replica_counts: [usize; 2],
    /// The instruments that members trade, the busiest first.
    pub instruments: Vec<Instrument>,
    /// One reserved symbol per partition.
    pub probe_symbols: Vec<Symbol>,
    pub member_count: usize,
    pub subscriber_count: usize,
    pub traffic: MemberOptions,
    /// The share of requests that are mass cancels, kill switch or status requests.
    pub protection_percent: u32,
    /// The share of a native member's requests that concern quotes.
    pub quote_percent: u32,
    /// The share of the new orders that have terms, such as a stop price.
    pub terms_percent: u32,
    /// How many of the orders are at-the-open, at-the-close or good-till-date orders.
    pub lifetime_percent: u32,
    pub has_trade_reader: bool,
    /// Those of the first members. Unless it is empty, the members also set limits and switches of groups.
    pub permissions: Vec<lotus_types::Permissions>,
    pub market: MarketOptions,
    pub protection: ProtectionOptions,
    /// The rules of [`EDITED_SETTINGS`](crate::reference::EDITED_SETTINGS).
    pub edited_rules: VenueRules,
    /// The schedule to which the random workload's operator changes.
    pub other_calendar: Option<std::sync::Arc<dyn lotus_days::TradingCalendar>>,
    /// The nodes whose files have those settings and one more instrument.
    pub edited_nodes: Vec<HostIndex>,
    /// A restore changes it.
    pub cluster_id: ClusterId,
    /// Whether the cluster was created as a standby site, so that it imports no reference data.
    pub is_standby: bool,
    /// Further logins of the probing firm, which never connect.
    pub idle_login_count: usize,
    /// Whether the nodes that start from now on copy closed days.
    pub has_archive_directory: bool,
    pub retention: RetentionPolicy,
    /// Whether members use order options and an operator interrupts trading.
    pub has_market_features: bool,
    /// Whether native members give orders and replaces the ids of their earlier orders.
    pub reuses_order_ids: bool,
    /// If some members use FIX, the share of their reads and writes that lose a message.
    pub fix_garble_percent: Option<u32>,
    /// Whether MoldUDP64 lines are sent, and one host receives them and SoupBinTCP.
    pub market_data: Option<MarketDataPlan>,
    pub heavy_member: Option<HeavyMemberPlan>,
    pub network: NetworkOptions,
    pub max_sync_latency: u64,
    pub max_job_latency: u64,
    /// CPU time of one activation of a process.
    pub activation_cost: u64,
    /// Each start of a node draws its number of scheduler threads from these.
    pub thread_counts: Vec<usize>,
    /// The longest that a batch takes from one shard to another.
    pub max_channel_delay: u64,
    /// Whether several zones may lose unsynced data together, which can stop a group.
    pub allows_majority_power_loss: bool,
    pub detector: DetectorOptions,
    pub venue: VenueOptions,
    pub store: StoreOptions,
    pub replica: ReplicaOptions,
}

impl Plan {
    pub fn generate(random: &mut Random) -> Self {
        let partition_count = random.choose(&[1, 1, 2, 2, 3, 4]);
        let settings = Settings {
            order_deadline: Duration::from_millis(random.choose(&[3, 5, 5, 5, 20, 50, 100])),
            cancel_deadline: Duration::from_millis(random.choose(&[100, 300, 1000, 1000])),
            session_heartbeat_interval: Duration::from_millis(random.choose(&[100, 10_000])),
            leader_return_delay: Duration::from_millis(random.choose(&[100, 500, 10_000])),
            ..Settings::default()
        };
        let mut plan = Self {
            nodes: generate_nodes(random),
            spare_count: 0,
            listed_spare_count: 0,
            has_administration: false,
            new_release_percent: None,
            control: ControlOptions { snapshot_interval: 3, ..ControlOptions::default() },
            partition_count,
            replica_counts: [3; 2],
            instruments: (0..random.draw_uniform(1..=6)).map(create_instrument).collect(),
            probe_symbols: Symbol::list_probes(partition_count),
            member_count: random.draw_uniform(1..=4) as usize,
            subscriber_count: random.draw_uniform(1..=2) as usize,
            traffic: MemberOptions {
                burst_interval: random.draw_logarithmic(8 * MILLISECOND..=60 * MILLISECOND),
                max_burst_size: random.choose(&[1, 3, 7, 15]),
                reconnect_percent: 0,
            },
            protection_percent: 0,
            quote_percent: 0,
            terms_percent: 0,
            lifetime_percent: 0,
            has_trade_reader: false,
            permissions: Vec::new(),
            market: MarketOptions::default(),
            protection: ProtectionOptions::default(),
            edited_rules: VenueRules::default(),
            other_calendar: None,
            edited_nodes: Vec::new(),
            cluster_id: ClusterId([1; 16]),
            is_standby: false,
            idle_login_count: 0,
            has_archive_directory: false,
            retention: RetentionPolicy::default(),
            has_market_features: false,
            reuses_order_ids: false,
            fix_garble_percent: None,
            market_data: None,
            heavy_member: None,
            network: NetworkOptions {
                latency: random.draw_logarithmic(10 * MICROSECOND..=250 * MICROSECOND),
                jitter: random.draw_logarithmic(MICROSECOND..=200 * MICROSECOND),
                window_size: random.choose(&[4 << 10, 32 << 10, 256 << 10]),
                split_percent: random.choose(&[0, 0, 5, 30]),
            },
            max_sync_latency: random.draw_logarithmic(100 * MICROSECOND..=1500 * MICROSECOND),
            max_job_latency: random.draw_logarithmic(100 * MICROSECOND..=10 * MILLISECOND),
            thread_counts: vec![1],
            max_channel_delay: 20 * MICROSECOND,
            activation_cost: random.draw_logarithmic(10..=2 * MICROSECOND),
            allows_majority_power_loss: random.draw_chance(50),
            store: generate_store_options(random),
            replica: generate_replica_options(&settings, random),
            venue: generate_venue_options(&settings, random),
            detector: DetectorOptions {
                heartbeat_interval: settings.peer_heartbeat_interval,
                failure_timeout: settings.failure_timeout,
                ..DetectorOptions::default()
            },
        };
        // A catch-up moves one chunk per round of jobs, and must be able to outrun the members.
        let min_chunk_bytes = plan.max_job_latency * MIN_CATCH_UP_BYTES_PER_SECOND / SECOND;
        plan.replica.catch_up_chunk_bytes =
            plan.replica.catch_up_chunk_bytes.max(min_chunk_bytes as usize);
        plan
    }

    /// Spreads `node_count` nodes with both roles over three zones, and lists `S0`, `S1`, ...
    pub fn set_size(&mut self, node_count: u16, partition_count: u16, instrument_count: usize) {
        let create_node =
            |index| NodePlan { zone: index % 3, is_matching: true, is_gateway: true, drift_ppm: 0 };
        let create_instrument = |index| Instrument {
            symbol: format!("S{index}").parse().expect("the symbol is valid"),
            tick_size: Price(1),
            lot_size: Quantity(1),
        };
        self.nodes = (0..node_count).map(create_node).collect();
        self.partition_count = partition_count;
        self.probe_symbols = Symbol::list_probes(partition_count);
        self.instruments = (0..instrument_count).map(create_instrument).collect();
    }

    /// Gives the partitions five voters, at first or after a change of the settings. It must precede
    /// the addition of spare nodes.
    pub fn enable_five_replicas(&mut self, random: &mut Random) {
        self.replica_counts = random.choose(&[[5, 5], [5, 5], [5, 3], [3, 5]]);
        let (matching_count, drift_ppm) = (random.choose(&[5, 5, 6, 7]), self.nodes[0].drift_ppm);
        self.nodes.retain(|node| !node.is_matching);
        let create_node = |index: u16| NodePlan {
            zone: index % 3,
            is_matching: true,
            is_gateway: true,
            drift_ppm,
        };
        self.nodes.splice(..0, (0..matching_count).map(create_node));
    }

    /// Gives most starts of a node several shards.
    pub fn enable_shards(&mut self, random: &mut Random) {
        self.thread_counts = vec![1, 2, 3, 4, 5, 7];
        self.max_channel_delay = random.draw_logarithmic(MICROSECOND..=MILLISECOND);
    }

    /// Makes members trade rarely in many partitions and log in often, so that first requests in a
    /// partition coincide with faults and logins.
    pub fn enable_sparse_traffic(&mut self, random: &mut Random) {
        self.partition_count = random.choose(&[5, 7, 10]);
        self.probe_symbols = Symbol::list_probes(self.partition_count);
        self.instruments = (0..30).map(create_instrument).collect();
        self.member_count = random.choose(&[4, 8]);
        self.traffic = MemberOptions {
            burst_interval: random.draw_logarithmic(20 * MILLISECOND..=100 * MILLISECOND),
            max_burst_size: random.choose(&[1, 3]),
            reconnect_percent: random.choose(&[5, 20, 50]),
        };
    }

    pub fn get_member_host(&self, index: usize) -> HostIndex {
        self.nodes.len() + index
    }

    pub fn get_subscriber_host(&self, index: usize) -> HostIndex {
        self.get_member_host(self.member_count + 1) + index
    }

    pub fn get_host_count(&self) -> usize {
        self.get_receiver_host() + usize::from(self.market_data.is_some())
    }

    pub fn get_receiver_host(&self) -> HostIndex {
        self.get_subscriber_host(self.subscriber_count)
    }

    pub fn get_partition(&self, symbol: Symbol) -> PartitionId {
        symbol.get_partition(self.partition_count)
    }

    pub fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partition_count).map(PartitionId)
    }

    pub fn is_synced(&self) -> bool {
        self.store.durability == Durability::Synced
    }

    /// Returns the nodes in the zone of `node`.
    pub fn list_zone_nodes(&self, node: HostIndex) -> Vec<HostIndex> {
        let is_in_zone = |other: &usize| self.nodes[*other].zone == self.nodes[node].zone;
        (0..self.nodes.len()).filter(is_in_zone).collect()
    }

    pub fn get_identity(&self, node: HostIndex) -> Identity {
        Identity { cluster_id: self.cluster_id, node_id: node as u16 }
    }

    pub fn get_founder_count(&self) -> usize {
        self.nodes.len() - self.spare_count
    }

    pub fn compute_placement(&self) -> Placement {
        let nodes =
            Vec::from_iter(self.nodes[..self.get_founder_count()].iter().map(|&node| node.into()));
        Placement::with_replica_count(&nodes, self.partition_count, self.replica_counts[0])
            .expect("a plan has enough matching nodes in three zones")
    }

    pub fn list_hosted_groups(
        &self,
        node: HostIndex,
    ) -> Vec<(GroupId, lotus_journal::Configuration)> {
        lotus_replication::list_founded_groups(&self.compute_placement(), NodeId(node as u16))
    }

    pub fn create_node_options(&self, node: HostIndex, random: &mut Random) -> NodeOptions {
        // A node's configuration lists the founders, and the nodes that joined up to itself.
        let (mut placement, node_count) = (
            self.compute_placement(),
            (self.get_founder_count() + self.listed_spare_count).max(node + 1),
        );
        for &joined in &self.nodes[self.get_founder_count()..node_count] {
            placement.add_node(joined.into());
        }
        let list_addresses =
            |service| (0..node_count).map(|node| get_address(node, service)).collect();
        NodeOptions {
            site_secrets: vec![SECRET],
            thread_count: match self.thread_counts[..] {
                [count] => count,
                ref counts => random.choose(counts),
            },
            cluster: ClusterOptions {
                node: NodeId(node as u16),
                cluster_id: self.cluster_id,
                secret: SECRET.0,
                other_secrets: Vec::new(),
                random_seed: std::array::from_fn(|_| random.generate_seed() as u8),
                addresses: list_addresses(Service::Peer),
                placement,
                detector: DetectorOptions {
                    order_deadline: self.venue.order_deadline,
                    ..self.detector
                },
            },
            control: self.draw_control_options(random),
            replica: self.replica,
            venue: self.venue,
            rules_parser: self.create_rules_parser(),
            archive_directory: self.has_archive_directory.then(|| ARCHIVE_DIRECTORY.into()),
            address_book: AddressBook {
                configured_nodes: (0..node_count)
                    .filter_map(|node| parse_description(&self.describe_node(node)))
                    .collect(),
                parse_description,
            },
            fix_address: Some(get_address(node, Service::Fix)),
            mold: self.create_mold_options(),
            feed_addresses: list_addresses(Service::Feed),
            load_initial_records: self.create_record_loader(node),
        }
    }

    /// Returns the text from which other nodes learn the addresses of `node`.
    pub fn describe_node(&self, node: HostIndex) -> String {
        format!("{node} {}", self.nodes[node].is_gateway)
    }

    pub fn create_session_options(&self, index: usize, random: &mut Random) -> SessionOptions {
        let gateways = (0..self.nodes.len()).filter(|&node| self.nodes[node].is_gateway);
        let addresses: Vec<_> = gateways.map(|node| get_address(node, Service::Order)).collect();
        let credentials = Credentials { session: SessionId(index as u32), secret: SECRET };
        SessionOptions {
            first_gateway_index: random.draw_index(addresses.len()),
            order_lifetime: match random.draw_uniform(0..=4) {
                0 => OrderLifetime::Unlimited,
                1 if index < self.member_count => OrderLifetime::Fixed(Duration::from_millis(3)),
                _ => OrderLifetime::TwoDeadlines,
            },
            seed: random.generate_seed(),
            cancel_on_disconnect: index != 1,
            disconnect_grace_period: (index == 2).then_some(Duration::from_secs(1)),
            ..SessionOptions::new(addresses, credentials)
        }
    }

    pub fn create_subscriber_options(&self, random: &mut Random) -> SubscriberOptions {
        let mut addresses: Vec<_> =
            (0..self.nodes.len()).map(|node| get_address(node, Service::Feed)).collect();
        addresses.rotate_left(random.draw_index(self.nodes.len()));
        let credentials = Credentials { session: SessionId(0), secret: SECRET };
        let seed = random.generate_seed();
        SubscriberOptions { seed, ..SubscriberOptions::new(addresses, credentials) }
    }
}

fn parse_description(text: &str) -> Option<MemberAddresses> {
    let (node, is_gateway) = text.split_once(' ')?;
    let (node, is_gateway): (HostIndex, bool) = (node.parse().ok()?, is_gateway.parse().ok()?);
    Some(MemberAddresses {
        order_address: is_gateway.then(|| get_address(node, Service::Order)),
        itch_address: Some(get_address(node, Service::Itch)),
    })
}

fn create_instrument(index: u64) -> Instrument {
    Instrument {
        symbol: format!("S{index}").parse().expect("the symbol is valid"),
        tick_size: Price([5, 1, 100][index as usize % 3]),
        lot_size: Quantity([10, 1][index as usize % 2]),
    }
}

/// Returns three to six matching nodes in three zones, and sometimes gateway-only nodes.
fn generate_nodes(random: &mut Random) -> Vec<NodePlan> {
    let matching_count = random.choose(&[3, 3, 3, 3, 4, 5, 6]);
    let gateway_only_count = random.choose(&[0, 0, 0, 1, 2]);
    let has_separate_roles = gateway_only_count == 2 && random.draw_chance(50);
    let max_drift_ppm = random.choose(&[0, 20, 100]);
    let create_node = |index: u16| NodePlan {
        zone: index % 3,
        is_matching: index < matching_count,
        is_gateway: index >= matching_count || !has_separate_roles,
        drift_ppm: random.draw_uniform(0..=2 * max_drift_ppm) as i64 - max_drift_ppm as i64,
    };
    (0..matching_count + gateway_only_count).map(create_node).collect()
}

fn generate_store_options(random: &mut Random) -> StoreOptions {
    StoreOptions {
        durability: if random.draw_chance(85) { Durability::Synced } else { Durability::Written },
        segment_size: random.choose(&[16 << 10, 32 << 10, 128 << 10]),
        archive_file_size: random.draw_logarithmic(1 << 10..=64 << 10),
        write_depth: random.choose(&[1, 1, 2, 4]),
        ..StoreOptions::for_simulation()
    }
}

fn generate_venue_options(settings: &Settings, random: &mut Random) -> VenueOptions {
    let ring_capacity = 1 << random.draw_uniform(2..=12);
    VenueOptions {
        order_deadline: settings.order_deadline,
        cancel_deadline: settings.cancel_deadline,
        session_heartbeat_interval: settings.session_heartbeat_interval,
        ring_capacity,
        // One run in eleven replays the log for every read.
        chunk_length: if ring_capacity == 64 { 0 } else { 64 * ring_capacity },
        snapshot_interval_bytes: random.draw_logarithmic(512..=64 << 10),
        commit_window: random.draw_logarithmic(1..=4096) as u32,
        mailbox_capacity: random.draw_logarithmic(2..=4096) as usize,
        firm_window: random.draw_logarithmic(4..=4096) as u32,
    }
}

fn generate_replica_options(settings: &Settings, random: &mut Random) -> ReplicaOptions {
    let archive_batch_bytes = random.draw_logarithmic(256..=16 << 10);
    let retained_bytes = random.draw_logarithmic(512..=64 << 10);
    ReplicaOptions {
        election_timeout: settings.election_timeout,
        leader_return_delay: settings.leader_return_delay,
        max_message_bytes: random.draw_logarithmic(128..=64 << 10),
        window_bytes: random.draw_logarithmic(2 << 10..=1 << 20),
        archive_batch_bytes,
        min_retained_bytes: retained_bytes,
        max_retained_bytes: retained_bytes * random.choose(&[1, 8, 1000]),
        max_backlog_bytes: archive_batch_bytes * random.choose(&[32, 10_000]),
        catch_up_chunk_bytes: random.draw_logarithmic(256..=64 << 10) as usize,
        scrub_step_bytes: 16 << 10,
        scrub_step_interval: Duration::from_millis(1),
        scrub_pause: Duration::from_secs(2),
        ..ReplicaOptions::default()
    }
}
