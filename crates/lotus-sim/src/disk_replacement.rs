//! The loss of one replica after another, each as early as the promises allow.

use crate::fault::Fault;
use crate::network::HostIndex;
use crate::node::Damage;
use crate::random::{MICROSECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_replication::{GroupStatus, Readiness};
use lotus_transport::{CONTROL_GROUP, GroupId};

const TIMEOUT: u64 = 20 * SECOND;
/// A simulated backfill can end within a few milliseconds.
const POLL_INTERVAL: u64 = 250 * MICROSECOND;

impl Simulation {
    /// Wipes one voter of a group, a second one as soon as the first has recovered, and the third as
    /// soon as the nodes report that they are ready. The history check then shows any loss.
    pub fn replace_disks_of_group(&mut self, random: &mut Random) -> Verdict {
        self.wait_until_healthy()?;
        let group = GroupId(random.draw_index(self.plan.partition_count.into()) as u16);
        let mut voters = self.refresh_layout().placement.get_voters(group).to_vec();
        let [first, second, third] =
            [3, 2, 1].map(|count| voters.remove(random.draw_index(count)).get_index());
        for node in [first, second] {
            self.poll_until(TIMEOUT, POLL_INTERVAL, |simulation| {
                simulation.refresh_layout();
                let is_safe = simulation.may_lose_data(node);
                is_safe.then_some(()).ok_or_else(|| format!("node {node} may not lose its disk"))
            })?;
            self.replace_disk(node);
        }
        self.poll_during_backfill(TIMEOUT, POLL_INTERVAL, |simulation| {
            let mut nodes = simulation.nodes.iter().filter(|node| !node.is_absent);
            Ok(nodes.try_for_each(|node| node.check_readiness())?)
        })?;
        self.replace_disk(third);
        Ok(())
    }

    /// Like [`poll_until`](Self::poll_until). A backfill's duration grows with the history, so `timeout`
    /// starts again if entries are still missing after it, but a quarter fewer than during it. Every
    /// replica must then have recovered, and every partition must have a leader.
    pub fn poll_during_backfill(
        &mut self,
        timeout: u64,
        interval: u64,
        mut condition: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Verdict {
        loop {
            let (start, mut sample_time, mut max_count) = (self.now, self.now + SECOND, 0);
            let mut is_overdue = false;
            let result = self.poll_until(timeout, interval, |simulation| {
                if simulation.now >= sample_time {
                    sample_time += SECOND;
                    max_count = simulation.count_missing_entries().max(max_count);
                }
                is_overdue = simulation.now >= start + timeout;
                condition(simulation)
            });
            let has_advanced = || (1..max_count * 3 / 4).contains(&self.count_missing_entries());
            if result.is_ok() || !is_overdue || !has_advanced() || !self.is_only_backfilling() {
                return result;
            }
        }
    }

    fn is_only_backfilling(&self) -> bool {
        let is_backfilling = |(_, replica): &(GroupId, GroupStatus)| {
            replica.recovery.is_none() && replica.readiness >= Readiness::Backfilling
        };
        self.plan.iterate_partitions().all(|partition| self.find_leader(partition).is_some())
            && (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_absent).all(|node| {
                self.nodes[node].is_running(self.now)
                    && self.list_replicas(node).iter().all(is_backfilling)
            })
    }

    fn count_missing_entries(&self) -> u64 {
        let replicas = (0..self.nodes.len()).flat_map(|node| self.list_replicas(node));
        replicas.map(|(_, replica)| replica.history.missing_entry_count).sum()
    }

    fn replace_disk(&mut self, node: HostIndex) {
        let wipe =
            Fault::Stop { nodes: vec![node], is_power_loss: false, damage: Some(Damage::Wipe) };
        self.start_fault(&wipe);
        self.end_fault(&wipe);
    }

    fn iterate_other_zones(&self, node: HostIndex) -> impl Iterator<Item = HostIndex> {
        let zone = self.plan.nodes[node].zone;
        (0..self.nodes.len())
            .filter(move |&host| self.plan.nodes[host].zone != zone && !self.nodes[host].is_absent)
    }

    /// Returns whether a node outside the zone of `node` has yet to regain data that it lost.
    pub fn is_other_zone_incomplete(&self, node: HostIndex) -> bool {
        self.iterate_other_zones(node).any(|host| self.nodes[host].has_lost_data())
    }

    /// Returns whether the promises cover a loss of data in the zone of `node`: every other node
    /// has completed Recovery, and one of them holds whatever history another still lacks.
    pub fn may_lose_data(&self, node: HostIndex) -> bool {
        let has_source = |(group, incomplete): (GroupId, GroupStatus)| {
            let replicas = self.iterate_other_zones(node).flat_map(|host| self.list_replicas(host));
            replicas.filter(|(id, _)| *id == group).any(|(_, source)| {
                source.is_restored()
                    && !source.is_learner
                    && source.history.missing_entry_count == 0
                    && source.commit_index.min(source.durable_index) >= incomplete.archived_index
            })
        };
        let mut hosts =
            self.iterate_other_zones(node).filter(|&host| self.nodes[host].has_lost_data());
        hosts.all(|host| {
            let mut replicas = self.list_replicas(host);
            replicas.retain(|(_, replica)| replica.history.missing_entry_count > 0);
            self.nodes[host].has_recovered() && replicas.into_iter().all(has_source)
        })
    }

    fn list_replicas(&self, node: HostIndex) -> Vec<(GroupId, GroupStatus)> {
        let Some(status) = self.nodes[node].get_status() else { return Vec::new() };
        let replicas = status
            .partitions
            .into_iter()
            .map(|status| (GroupId(status.partition.0), status.replica));
        replicas.chain(status.control.replica.map(|replica| (CONTROL_GROUP, replica))).collect()
    }
}
