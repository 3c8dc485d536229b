//! The replicas of one node: starts their processes and routes peer frames to them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lotus_journal::{Archives, GroupId, Journal, LogPosition, MachineMemory};
use lotus_runtime::{Address, Class, JobQueue, ProcessOptions, Restart, Supervisor, System, Waker};

use super::ReplicaOptions;
use super::archiver::TransferPacer;
use super::codec::{DecodeError, decode_frame, decode_group};
use super::compact::decode_compact;
use super::consensus::{ClusterEvidence, Consensus, MachineState, RECORD_WORD_COUNT};
use super::group::{Group, GroupState};
use super::message::Message;
use super::process::ReplicaProcess;
use super::storage::{Assignment, ReplicaStorage};
use super::tombstones::{TombstoneProcess, Tombstones};
use super::witness::{ALL_GROUPS, CommittedPositions, EvidenceSources, WitnessProcess};
use lotus_transport::{CONTROL_GROUP, NodeSet, PeerHandler, Peers, Service};
use lotus_types::{NodeId, PartitionId, ShardLayout, prefetch};

/// Returns one bit for each shard that must get a frame of the replication or the bulk service.
#[inline]
pub fn route_replica_frame(layout: &ShardLayout, frame: &[u8]) -> u64 {
    match decode_group(frame) {
        Ok((ALL_GROUPS, _)) => Assignment { layout: layout.clone(), shard: 0 }.get_shard_mask(),
        Ok((group, _)) => 1 << layout.get_partition_shard(PartitionId(group.0)),
        Err(_) => 1,
    }
}

/// What the replicas of a shard share.
pub(super) struct Services {
    pub system: System,
    pub peers: Peers,
    pub journal: Journal,
    pub options: ReplicaOptions,
    pub pacer: TransferPacer,
    pub archives: Archives,
    pub tombstones: Tombstones,
    pub committed_positions: Rc<CommittedPositions>,
    pub evidence_sources: EvidenceSources,
    pub assignment: Assignment,
}

impl Services {
    pub fn get_cluster_evidence(&self) -> ClusterEvidence {
        self.evidence_sources.get_evidence(&self.peers, &self.options)
    }

    fn open_machine_state(&self, group: GroupId) -> MachineState {
        let map_memory = |name: &str, word_count, fallback_word_count| {
            let result = self.archives.map_machine_memory(&format!("{name}-{group}"), word_count);
            result.unwrap_or_else(|error| {
                let message = "after a restart this replica can need every voter";
                tracing::warn!(group = group.0, name, %error, "{message}");
                MachineMemory::allocate(fallback_word_count)
            })
        };
        let buffer_word_count = self.options.get_sent_buffer_word_count();
        MachineState {
            record: map_memory("lineage", RECORD_WORD_COUNT, RECORD_WORD_COUNT),
            sent_entries: ["sent0", "sent1"].map(|name| map_memory(name, buffer_word_count, 0)),
            has_moved: self.archives.has_moved(group),
        }
    }

    /// Call it when Recovery has ended. A marker that stays only makes `resume-without` ask again.
    pub fn remove_move_marker(&self, group: GroupId) {
        if self.archives.has_moved(group) {
            let archives = self.archives.clone();
            let _ = self.system.spawn_job(JobQueue::Bulk, Waker::noop(), move || {
                if let Err(error) = archives.remove_move_marker(group) {
                    tracing::warn!(group = group.0, %error, "cannot remove the marker of a move");
                }
            });
        }
    }
}

pub(super) struct Router {
    groups: RefCell<BTreeMap<GroupId, Group>>,
    pub services: Rc<Services>,
    witness: Address<WitnessProcess>,
}

impl Router {
    /// A replica that is not running misses the frame and requests a resync when it starts.
    fn route_frame(&self, from: NodeId, frame: &[u8]) -> Result<(), DecodeError> {
        let (group, bytes) = decode_group(frame)?;
        let address = self.groups.borrow().get(&group).map(|group| {
            prefetch(&*group.state);
            group.address.clone()
        });
        if let Some((header, entries)) = decode_compact(bytes)? {
            if let Some(address) = address {
                let _ = address.call(|process, context| {
                    process.handle_compact(from, header, entries, context)
                });
            }
            return Ok(());
        }
        let (_, mut message) = decode_frame(frame)?;
        if let Message::Committed(position) = message {
            self.services.committed_positions.record_position(group, position);
        } else if let Message::TermStarts(starts, commit_term) = &mut message {
            if let Some(term) = *commit_term {
                self.services.committed_positions.record_commit_term(group, from, term);
            }
            self.services.committed_positions.record_term_starts(group, starts.iter().copied());
            if !starts.iter().any(|start| start.is_fork_start()) {
                return Ok(());
            }
            *starts = self.services.committed_positions.get_term_starts(group);
        } else if let Message::EvidenceEnd { shard_bit, shard_mask } = message {
            let Services { evidence_sources, peers, .. } = &*self.services;
            evidence_sources.record_table_part(peers, from, shard_bit, shard_mask);
            if !self.services.get_cluster_evidence().is_pending {
                self.groups.borrow().values().for_each(|group| group.address.wake());
            }
            return Ok(());
        }
        if let Some(address) = address {
            let _ = address.call(|process, context| process.handle_frame(from, message, context));
        }
        Ok(())
    }

    /// Returns the job that stores the committed positions, if they have changed. A node that has
    /// met no peer knows only what its own logs show.
    pub fn prepare_evidence_write(
        &self,
    ) -> Option<impl FnOnce() -> lotus_journal::Result<()> + use<>> {
        let Services { committed_positions, evidence_sources, .. } = &*self.services;
        evidence_sources.has_table().then(|| committed_positions.prepare_write())?
    }

    /// Adds what the local replicas know to the node's term starts.
    pub fn record_term_starts(&self) {
        for (&id, group) in self.groups.borrow().iter() {
            let consensus = group.state.consensus.borrow();
            let starts = consensus.get_log().iterate_committed_term_starts();
            self.services.committed_positions.record_term_starts(id, starts);
        }
    }

    pub fn list_commit_positions(&self) -> Vec<(GroupId, LogPosition)> {
        let get_position = |group: &Group| {
            let consensus = group.state.consensus.borrow();
            let (log, id) = (consensus.get_log(), group.get_id());
            // An override would take a reported position for one that no other entry has had.
            (log.get_unforced_commit() == log.hard_state.commit)
                .then(|| (id, log.get_commit_position()))
        };
        self.groups.borrow().values().filter_map(get_position).collect()
    }
}

impl PeerHandler for Router {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        if let Err(error) = self.route_frame(from, frame) {
            tracing::error!(%from, %error, "dropped a replication frame");
        }
    }

    fn handle_link_change(&self, _: NodeId) {
        self.witness.wake();
        self.groups.borrow().values().for_each(|group| group.address.wake());
    }
}

/// Starts and stops the replicas of one shard.
#[derive(Clone)]
pub struct Replicas {
    services: Rc<Services>,
    router: Rc<Router>,
    tombstone_address: Address<TombstoneProcess>,
}

impl Replicas {
    /// Registers with `peers` for the replication and bulk services, takes the groups of `storage`,
    /// and starts the processes `tombstones` and `witness` as permanent children of `supervisor`.
    pub fn new(
        system: &System,
        supervisor: &Supervisor,
        peers: Peers,
        journal: Journal,
        storage: ReplicaStorage,
        options: ReplicaOptions,
    ) -> Self {
        let tombstones = Tombstones::default();
        tombstones.groups.replace(storage.groups);
        let (shard, max_count) = (storage.assignment.shard, options.max_term_start_count);
        let services = Rc::new(Services {
            assignment: storage.assignment,
            system: system.clone(),
            peers,
            journal,
            options,
            pacer: TransferPacer::default(),
            archives: storage.archives,
            tombstones,
            committed_positions: CommittedPositions::new(storage.positions, shard, max_count)
                .into(),
            evidence_sources: EvidenceSources::default(),
        });
        let witness = system.create_address("witness", ProcessOptions::with_class(Class::Control));
        let router =
            Rc::new(Router { groups: RefCell::default(), services: services.clone(), witness });
        services.peers.register(Service::Replication, router.clone());
        services.peers.register(Service::Bulk, router.clone());
        let shared_router = router.clone();
        supervisor.start_child(&router.witness, Restart::Permanent, move || {
            WitnessProcess::new(shared_router.clone())
        });
        let tombstone_address =
            system.create_address("tombstones", ProcessOptions::with_class(Class::Background));
        let shared_services = services.clone();
        supervisor.start_child(&tombstone_address, Restart::Permanent, move || {
            TombstoneProcess::new(shared_services.clone())
        });
        Self { services, router, tombstone_address }
    }

    /// Returns whether a replica of `group` on this node belongs to this shard.
    pub fn is_assigned(&self, group: GroupId) -> bool {
        self.services.assignment.contains(group)
    }

    /// Returns this node's replica of `group`, if it is started.
    pub fn get_group(&self, group: GroupId) -> Option<Group> {
        self.router.groups.borrow().get(&group).cloned()
    }

    /// Makes every started replica hand over and, from now on, lead only if no other can.
    pub fn prepare_to_stop(&self) {
        for Group { state, address } in self.router.groups.borrow().values() {
            state.consensus.borrow_mut().prepare_to_stop();
            address.wake();
        }
    }

    /// Returns whether a hand-over that [`prepare_to_stop`](Self::prepare_to_stop) requested is
    /// possible and has not completed.
    pub fn is_handing_over(&self) -> bool {
        let groups = self.router.groups.borrow();
        groups.values().any(|group| group.state.consensus.borrow().is_handing_over())
    }

    /// Declares the joined nodes of the cluster file that the layout lacks. While there are any, this
    /// node's disk is older than the cluster, and no group starts from a restarted quorum.
    pub fn set_unknown_nodes(&self, nodes: NodeSet) {
        self.services.evidence_sources.unknown_nodes.set(nodes);
    }

    /// Stores the committed positions that this node knows of.
    /// It blocks, and must be called only after the runtime has shut down.
    pub fn close(&self) -> lotus_journal::Result<()> {
        // The next start does not read the archived entries.
        self.router.record_term_starts();
        self.router.prepare_evidence_write().map_or(Ok(()), |write| write())
    }

    /// Returns how full the disk of the journal is.
    pub fn get_disk_level(&self) -> lotus_journal::DiskLevel {
        self.services.journal.get_disk_status().level
    }

    /// Returns the groups that this node stores but does not run.
    pub fn list_stored_groups(&self) -> Vec<GroupId> {
        self.services.tombstones.groups.borrow().keys().copied().collect()
    }

    /// Returns those of the stored groups that have committed entries which a forced recovery has
    /// discarded. They keep their files, and cannot join again.
    pub fn list_diverged_tombstones(&self) -> Vec<GroupId> {
        let groups = self.list_stored_groups().into_iter();
        groups.filter(|&group| self.services.has_tombstone_diverged(group)).collect()
    }

    /// Reduces `group` to a tombstone and frees its disk space. Call it once the group's leader
    /// [is settled](Group::is_settled) without this node.
    ///
    /// # Panics
    /// If the replica's process is still running.
    pub fn stop_group(&self, group: GroupId) {
        let Services { journal, tombstones, .. } = &*self.services;
        if let Some(Group { state, address }) = self.router.groups.borrow_mut().remove(&group) {
            assert!(!address.is_running(), "the process of {group:?} is still running");
            let stored = state.consensus.borrow().create_tombstone();
            tombstones.groups.borrow_mut().insert(group, stored);
            journal.subscribe(group, self.tombstone_address.get_waker());
        }
        tombstones.discarded_groups.borrow_mut().insert(group);
        self.tombstone_address.wake();
    }

    /// Starts this node's replica of `group`, in Recovery, as a permanent child of `supervisor`.
    /// Its process is named `replica-<group>`, and its first target is the placement's voters.
    ///
    /// # Panics
    /// If `group` was started and has not been stopped since.
    pub fn start_group(&self, supervisor: &Supervisor, group: GroupId) -> Group {
        let Services { system, peers, journal, options, archives, tombstones, .. } =
            &*self.services;
        tombstones.discarded_groups.borrow_mut().remove(&group);
        let stored = tombstones.groups.borrow_mut().remove(&group).unwrap_or_default();
        let archive = archives.get_archive(group);
        let voters = peers.get_placement().get_voters(group).to_vec();
        let (now, node, random) =
            (system.get_time(), peers.get_local_node(), system.generate_random());
        let mut options = *options;
        options.adopts_peer_expiry |= group == CONTROL_GROUP;
        let machine = self.services.open_machine_state(group);
        let mut consensus = Consensus::new(now, node, &voters, (stored, machine), options, random);
        consensus.set_stored_snapshots(
            archive.find_last_snapshot_index(),
            archive.get_detached_snapshot(),
        );
        consensus.set_term_starts(self.services.committed_positions.get_term_starts(group));
        consensus
            .handle_committed_position(now, self.services.committed_positions.get_position(group));
        let (consensus, subscribers) = (RefCell::new(consensus.into()), RefCell::default());
        let state = Rc::new(GroupState {
            id: group,
            consensus,
            archive,
            arena: RefCell::default(),
            eligibility: (true, false).into(),
            subscribers,
            committed_positions: self.services.committed_positions.clone(),
            system: system.clone(),
        });

        let name = format!("replica-{}", group.0);
        let address = system.create_address(name, ProcessOptions::with_class(Class::Control));
        let handle = Group { state: state.clone(), address: address.clone() };
        let previous = self.router.groups.borrow_mut().insert(group, handle.clone());
        assert!(previous.is_none(), "{group:?} was already started");
        peers.subscribe_suspicion(address.get_waker());
        peers.subscribe_leaders(address.get_waker());
        journal.subscribe(group, address.get_waker());

        let (services, waker) = (self.services.clone(), address.get_waker());
        let mut is_restart = false;
        supervisor.start_child(&address, Restart::Permanent, move || {
            if std::mem::replace(&mut is_restart, true) {
                state.consensus.borrow_mut().restart(services.system.get_time());
            }
            ReplicaProcess::new(services.clone(), state.clone(), waker.clone())
        });
        handle
    }
}
