//! The simulated placement: it changes the target voters, tells nodes late or not at all, and
//! stops the replicas that have left.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Failure;
use super::faults::Fault;
use super::world::{Node, World};
use crate::configuration::ConfigurationExt;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

impl World {
    pub fn select_nodes(&self, predicate: impl Fn(&Node) -> bool) -> NodeSet {
        let nodes = (0..).map(NodeId).zip(&self.nodes);
        nodes.filter(|(_, node)| predicate(node)).map(|(id, _)| id).collect()
    }

    /// Returns whether a loss of data on `node` is within the promise.
    pub fn may_lose_data(&self, node: usize) -> bool {
        let keeps_history = self.has_other_complete_archive(node);
        let is_loss = |node: &Node| node.has_lost_data || (node.has_lost_history && !keeps_history);
        let losses = self.select_nodes(is_loss) | NodeId(node as u16).into();
        let founding = &self.parameters.create_founding_configuration();
        self.checker.configurations.iter().chain([founding]).all(|configuration| {
            (losses & configuration.get_members()).len() < configuration.get_loss_threshold(true)
        })
    }

    /// Returns whether a permanent voter other than `node` can fill the gaps of all archives.
    fn has_other_complete_archive(&self, node: usize) -> bool {
        let gaps = self.nodes.iter().flat_map(|node| node.disk.archive.get_coverage().gaps);
        let last_missing_index = gaps.map(|gap| *gap.end()).max();
        let is_complete = |Node { has_lost_history, disk, .. }: &Node| {
            !has_lost_history
                && disk.archive.get_coverage().gaps.is_empty()
                && Some(disk.archive.get_last_position().index) > last_missing_index
        };
        self.nodes.len() == self.parameters.voter_count
            && self.iterate_others(node).any(|other| is_complete(&self.nodes[other]))
    }

    /// Mostly replaces one voter, which is `node` if possible, and otherwise draws a new list.
    pub fn change_target(&mut self, node: usize) {
        let mut nodes: Vec<_> = (0..self.nodes.len() as u16).map(NodeId).collect();
        nodes.shuffle(&mut self.random);
        match nodes.iter().find(|node| !self.target.contains(node)) {
            Some(&spare) if self.random.random_ratio(2, 3) => {
                let slot = self.target.iter().position(|voter| voter.get_index() == node);
                let slot = slot.unwrap_or(node % self.target.len());
                self.target[slot] = spare;
            }
            _ => {
                let counts = [self.parameters.voter_count, 3, 3, 4, 5];
                nodes.truncate(*counts.choose(&mut self.random).expect("there are counts"));
                self.target = nodes;
            }
        }
        self.trace(format_args!("the target is {:?}", self.target));
    }

    pub fn deliver_target(&mut self, node: usize) -> Result<(), Failure> {
        let target = self.target.clone();
        self.nodes[node].disk.target.clone_from(&target);
        if target.contains(&NodeId(node as u16)) && std::mem::take(&mut self.nodes[node].is_stopped)
        {
            self.start_node(node);
        }
        self.apply_input(node, |consensus, _| consensus.set_target_voters(&target))
    }

    /// Requires that the voters, once settled, restart while every other node is gone.
    pub fn check_restart_without_former_members(&mut self) -> Result<(), Failure> {
        if self.target.len() == self.nodes.len() {
            return Ok(());
        }
        for node in 0..self.nodes.len() {
            self.inject_fault(Fault::Crash(node))?;
            self.nodes[node].is_stopped = true;
        }
        self.end_faults()?;
        self.check_progress()
    }

    /// Reduces the replica on `node` to a tombstone, if the latest leader has settled without it.
    pub fn stop_replica(&mut self, node: usize) -> Result<(), Failure> {
        let leader = self.checker.leaders.values().next_back();
        let has_left =
            leader.and_then(|&leader| self.get_consensus(leader)).is_some_and(|leader| {
                leader.is_settled() && leader.get_status().target_voters == self.target
            });
        if has_left && !self.target.contains(&NodeId(node as u16)) {
            self.inject_fault(Fault::Crash(node))?;
            self.nodes[node].is_stopped = true;
            self.nodes[node].disk.archive.discard_history();
        }
        Ok(())
    }
}
