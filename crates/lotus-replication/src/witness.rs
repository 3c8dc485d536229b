//! Gossips the highest committed position of every group among all nodes, and stores them.
//!
//! A node thereby has evidence of lost entries even if it holds no replica of the
//! group. It sends its table on every new link, so a restarted node has it within a round trip,
//! and to one peer in turn at each election timeout. The table also has the first entries of the recent
//! terms, which show a forced recovery what a deposed leader never committed.
//! Each shard keeps and sends the part of the table that has its groups.

mod file;
mod positions;
mod sources;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

use lotus_journal::GroupId;
use lotus_runtime::{Context, ExitReason, Job, JobQueue, Outcome, Process};
use lotus_transport::{LinkId, Service};
use lotus_types::NodeId;

use crate::codec::encode_frame;
use crate::message::Message;
use crate::replicas::{Router, Services};

pub(crate) use self::file::PositionFile;
pub(crate) use self::positions::CommittedPositions;
pub(crate) use self::sources::EvidenceSources;

/// The group of a frame that every shard with replicas gets.
pub(crate) const ALL_GROUPS: GroupId = GroupId(u16::MAX - 1);

/// The election timeouts between two writes of the table.
const ROUNDS_PER_WRITE: usize = 2;

pub(crate) struct WitnessProcess {
    router: Rc<Router>,
    /// The last link on which each node was sent the table.
    links: BTreeMap<NodeId, LinkId>,
    round_count: usize,
    write_job: Option<Job<lotus_journal::Result<()>>>,
}

impl WitnessProcess {
    pub fn new(router: Rc<Router>) -> Self {
        Self { router, links: BTreeMap::new(), round_count: 0, write_job: None }
    }

    fn send_table(&self, node: NodeId) {
        let committed_positions = &self.router.services.committed_positions;
        let mut positions = self.router.list_commit_positions();
        let commit_terms =
            BTreeMap::from_iter(positions.iter().map(|&(group, position)| (group, position.term)));
        self.update_replicas(&commit_terms);
        // A local position below the highest is sent too, because it can contradict another log.
        positions.retain(|&(group, position)| {
            committed_positions.record_position(group, position);
            position.index > 0 && position < committed_positions.get_position(group)
        });
        positions.extend(committed_positions.list_positions());
        for (group, position) in positions {
            self.send_message(node, group, &Message::Committed(position));
        }
        self.router.record_term_starts();
        for (group, positions) in committed_positions.list_term_starts() {
            let commit_term = commit_terms.get(&group).copied();
            self.send_message(node, group, &Message::TermStarts(positions, commit_term));
        }
    }

    /// Updates the replicas for which term starts are retained. `commit_terms` has the local ones.
    fn update_replicas(&self, commit_terms: &BTreeMap<GroupId, u64>) {
        let Services { peers, committed_positions, assignment, .. } = &*self.router.services;
        let (placement, local_node) = (peers.get_placement(), peers.get_local_node());
        for (&group, &term) in commit_terms {
            committed_positions.record_commit_term(group, local_node, term);
        }
        for group in placement.iterate_groups().filter(|&group| assignment.contains(group)) {
            // A node that was replaced as a voter during its absence still has its log.
            committed_positions.set_replicas(group, placement.get_voters(group), |node| {
                if node == local_node {
                    return commit_terms.contains_key(&group);
                }
                placement.is_member(node)
                    && placement.get_node_state(node) != lotus_transport::NodeState::Removed
                    && peers.is_suspected(node)
            });
        }
    }

    /// A failed send means that the link is down, and the next link gets the table.
    fn send_message(&self, node: NodeId, group: GroupId, message: &Message) {
        let peers = &self.router.services.peers;
        let _ =
            peers.send(node, Service::Replication, |output| encode_frame(group, message, output));
    }

    /// Sends the positions that later terms have displaced to the replicas that can check them.
    fn forward_displaced_positions(&self) {
        let Services { peers, committed_positions, .. } = &*self.router.services;
        let (placement, local_node) = (peers.get_placement(), peers.get_local_node());
        let is_reachable = |group| {
            let voters = placement.get_voters(group);
            let is_up = |node: &&NodeId| **node == local_node || !peers.is_suspected(**node);
            2 * voters.iter().filter(is_up).count() > voters.len()
        };
        for (group, position) in committed_positions.take_forwardings(is_reachable) {
            for &node in placement.get_voters(group).iter().filter(|node| **node != local_node) {
                self.send_message(node, group, &Message::Committed(position));
            }
        }
    }
}

impl Process for WitnessProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        context.set_timer(context.get_time() + self.router.services.options.election_timeout);
        Ok(())
    }

    /// Serves one new link in each activation.
    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let Services { system, peers, assignment, .. } = &*self.router.services;
        if let Some(result) = self.write_job.as_ref().and_then(Job::try_take) {
            self.write_job = None;
            if let Err(error) = result.map_err(ExitReason::from_error)? {
                system.stop_node(ExitReason::from_error(error));
            }
        }
        let has_new_link = |&node: &NodeId| {
            peers.get_link(node).is_some_and(|link| self.links.insert(node, link) != Some(link))
        };
        if let Some(node) = peers.iterate_remote_nodes().find(has_new_link) {
            self.send_table(node);
            let (shard_bit, shard_mask) = (1 << assignment.shard, assignment.get_shard_mask());
            self.send_message(node, ALL_GROUPS, &Message::EvidenceEnd { shard_bit, shard_mask });
            context.wake();
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let Services { system, peers, options, .. } = &*self.router.services;
        let nodes =
            Vec::from_iter(peers.iterate_remote_nodes().filter(|&node| !peers.is_suspected(node)));
        self.round_count += 1;
        if !nodes.is_empty() {
            let offset = self.round_count + peers.get_local_node().get_index();
            self.send_table(nodes[offset % nodes.len()]);
        }
        self.forward_displaced_positions();
        if self.round_count.is_multiple_of(ROUNDS_PER_WRITE)
            && self.write_job.is_none()
            && let Some(write) = self.router.prepare_evidence_write()
        {
            self.write_job = Some(system.spawn_job(JobQueue::Bulk, context.get_waker(), write));
        }
        context.set_timer(context.get_time() + options.election_timeout);
        Ok(())
    }
}
