//! Whole nodes in virtual time: transport, journal on an in-memory disk, and replicas.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lotus_journal::{
    Identity, Journal, MemoryFileSystem, SimulatedLogBackend, StoreOptions, create_store,
    open_store,
};
use lotus_replication::{Group, ReplicaOptions, Replicas};
use lotus_runtime::testing::Harness;
use lotus_transport::{
    Cluster, ClusterId, ClusterOptions, DetectorOptions, GroupId, Peers, Placement, PlacementNode,
};
use lotus_types::NodeId;

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const CATCH_UP_BYTES_PER_SECOND: u64 = 1 << 20;
pub const ENTRY_LENGTH: usize = 200;

const DIRECTORY: &str = "/data";
const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

pub struct Node {
    pub peers: Peers,
    pub groups: Vec<Group>,
    pub replicas: Replicas,
}

/// As many groups as nodes. The tests write to group 0; the others share its journal.
pub struct Fixture {
    pub harness: Harness,
    pub disks: Vec<Arc<MemoryFileSystem>>,
    pub nodes: Vec<Node>,
    /// The voters of group 0, in order of preference.
    pub voters: Vec<usize>,
    placement: Placement,
    /// The index and data of every entry that committed on its proposer.
    acknowledged: Vec<(u64, Bytes)>,
    start_count: u64,
}

fn get_identity(node: usize) -> Identity {
    Identity { cluster_id: CLUSTER_ID, node_id: node as u16 }
}

impl Fixture {
    /// Creates and starts a cluster, and waits until group 0 has a leader.
    pub fn start(node_count: u16) -> Self {
        let create_node = |zone| PlacementNode { zone, is_matching: true };
        let nodes: Vec<_> = (0..node_count).map(create_node).collect();
        let placement = Placement::new(&nodes, node_count).unwrap();
        let mut fixture = Self {
            harness: Harness::new(1),
            disks: Vec::new(),
            nodes: Vec::new(),
            voters: placement.get_voters(GroupId(0)).iter().map(|node| node.get_index()).collect(),
            placement,
            acknowledged: Vec::new(),
            start_count: 0,
        };
        fixture.harness.set_latency(Duration::from_micros(50));
        for node in 0..node_count.into() {
            fixture.disks.push(fixture.create_disk(node));
            fixture.harness.add_node();
            let started = fixture.start_processes(node);
            fixture.nodes.push(started);
        }
        fixture.wait_for_leader(SECOND);
        fixture
    }

    /// Returns the disk that cluster creation writes for `node`.
    pub fn create_disk(&self, node: usize) -> Arc<MemoryFileSystem> {
        let disk = Arc::new(MemoryFileSystem::new());
        let groups = lotus_replication::list_founded_groups(&self.placement, NodeId(node as u16));
        create_store(disk.clone(), Path::new(DIRECTORY), get_identity(node), &groups).unwrap();
        disk
    }

    /// Overrides the wait of `node`, as soon as no repeated round of probes is in flight.
    pub fn force_recovery(&mut self, node: usize) {
        self.wait_until(SECOND, |groups| groups[node].get_status().can_force_recovery);
        assert!(self.get_group(node).force_recovery(0));
    }

    fn start_processes(&mut self, node: usize) -> Node {
        self.start_count += 1;
        let (system, supervisor) =
            (self.harness.get_system(node), self.harness.get_supervisor(node));
        let (disk, options) = (self.disks[node].clone(), StoreOptions::for_simulation());
        let mut store =
            open_store(disk, Path::new(DIRECTORY), get_identity(node), options).unwrap();
        let (mut backend, clock) =
            (SimulatedLogBackend::new(store.get_log_device()), system.clone());
        self.harness.add_poller(node, move || {
            backend.submit_writes(clock.get_time(), || Duration::ZERO);
            backend.poll_completions(clock.get_time())
        });
        let journal = Journal::start(&system, &supervisor, &mut store);
        let get_address = |node: NodeId| (Ipv4Addr::LOCALHOST, 7000 + node.0).into();
        let cluster_options = ClusterOptions {
            node: NodeId(node as u16),
            cluster_id: CLUSTER_ID,
            secret: [2; 32],
            other_secrets: Vec::new(),
            random_seed: [self.start_count as u8; 32],
            addresses: self.placement.iterate_nodes().map(get_address).collect(),
            placement: self.placement.clone(),
            detector: DetectorOptions::default(),
        };
        let peers = Cluster::start(&system, &supervisor, cluster_options);
        let options = ReplicaOptions {
            archive_batch_bytes: 4 << 10,
            min_retained_bytes: 8 << 10,
            max_retained_bytes: 32 << 10,
            catch_up_chunk_bytes: 8 << 10,
            catch_up_bytes_per_second: CATCH_UP_BYTES_PER_SECOND,
            ..ReplicaOptions::default()
        };
        let layout = lotus_types::ShardLayout::create_single(false);
        let storage = lotus_replication::ReplicaStorage::load(&store, &layout).remove(0);
        let replicas =
            Replicas::new(&system, &supervisor, peers.clone(), journal, storage, options);
        let start_group = |id| replicas.start_group(&supervisor, id);
        let groups = self.placement.iterate_groups().map(start_group).collect();
        Node { peers, groups, replicas }
    }

    pub fn lose_power(&mut self, node: usize) {
        self.harness.crash_node(node);
        self.disks[node].lose_power(self.start_count);
    }

    pub fn wipe_disk(&mut self, node: usize) {
        self.lose_power(node);
        self.disks[node] = Arc::new(MemoryFileSystem::new());
    }

    pub fn restart_node(&mut self, node: usize) {
        self.harness.restart_node(node);
        self.nodes[node] = self.start_processes(node);
    }

    pub fn get_group(&self, node: usize) -> &Group {
        &self.nodes[node].groups[0]
    }

    /// Runs until `condition` holds for the replicas of group 0, and returns the time taken.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&[Group]) -> bool,
    ) -> Duration {
        let groups: Vec<_> = self.nodes.iter().map(|node| node.groups[0].clone()).collect();
        let start = self.harness.get_time();
        let is_met = self.harness.run_until(timeout, || condition(&groups));
        assert!(is_met, "{:#?}", groups.iter().map(Group::get_status).collect::<Vec<_>>());
        self.harness.get_time() - start
    }

    pub fn find_leader(&self) -> Option<usize> {
        (0..self.nodes.len()).find(|&node| self.get_group(node).get_serving_term().is_some())
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, timeout: Duration) -> usize {
        self.wait_until(timeout, |groups| groups.iter().any(|g| g.get_serving_term().is_some()));
        self.find_leader().unwrap()
    }

    /// Commits `count` entries, ten at a time, each ten within a millisecond.
    pub fn commit_entries(&mut self, count: usize) {
        let leader = self.find_leader().expect("there is a leader");
        for number in 1..=count {
            let data = Bytes::from(format!("{:ENTRY_LENGTH$}", self.acknowledged.len()));
            let index = self.get_group(leader).propose(&data).unwrap();
            self.acknowledged.push((index, data));
            if number % 10 == 0 || number == count {
                self.wait_until(MILLISECOND, |groups| groups[leader].get_commit_index() >= index);
            }
        }
    }

    /// Waits until every replica has recovered, and checks that each has every acknowledged entry.
    pub fn check_replicas(&mut self) {
        let last_index = self.acknowledged.last().expect("an entry was committed").0;
        let is_current =
            |group: &Group| !group.is_recovering() && group.get_commit_index() >= last_index;
        self.wait_until(5 * SECOND, |groups| groups.iter().all(is_current));
        for node in 0..self.nodes.len() {
            let group = self.get_group(node);
            let mut entries = group.get_archive().read(1, usize::MAX).unwrap();
            assert!(entries.len() as u64 + 1 >= group.get_first_index());
            let later_indexes = entries.len() as u64 + 1..=last_index;
            entries.extend(later_indexes.map(|index| group.get_committed_entry(index).unwrap()));
            for (index, data) in &self.acknowledged {
                assert_eq!(&entries[*index as usize - 1].data, data, "node {node}, index {index}");
            }
        }
    }
}
