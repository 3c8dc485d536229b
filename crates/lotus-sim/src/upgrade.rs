//! A rolling upgrade during the faults: each start of a node draws its release, until an operator
//! finalizes. In this build the next release only supports a further version. In the build of
//! `scripts/test-upgrade`, that version changes a rule, a command, the snapshot and a peer message.

use crate::fault::Fault;
use crate::network::HostIndex;
use crate::plan::Plan;
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_placement::{Change, ControlOptions, LayoutChange};
use lotus_transport::handshake::VersionRange;
use lotus_types::{MIN_CLUSTER_VERSION, NodeId};

pub(crate) const OLD_VERSION: u16 = MIN_CLUSTER_VERSION;
pub(crate) const NEW_VERSION: u16 = OLD_VERSION + 1;
const FINALIZE_TIMEOUT: u64 = 20 * SECOND;

impl Plan {
    /// Returns the options of the release that a node starts with.
    pub fn draw_control_options(&self, random: &mut Random) -> ControlOptions {
        let Some(percent) = self.new_release_percent else { return self.control };
        let max = if random.draw_chance(percent.into()) { NEW_VERSION } else { OLD_VERSION };
        let versions = VersionRange { min: OLD_VERSION, max };
        ControlOptions { versions, initial_version: OLD_VERSION, ..self.control }
    }
}

impl Simulation {
    fn find_old_node(&self) -> Option<HostIndex> {
        self.nodes.iter().position(|node| {
            node.get_control()
                .is_some_and(|it| it.get_status().supported_versions.max == OLD_VERSION)
        })
    }

    /// Submits the new version through `node`, unless some node runs the old release.
    pub fn submit_upgrade(&mut self, node: HostIndex) {
        if self.plan.new_release_percent.is_some() && self.find_old_node().is_none() {
            self.plan.new_release_percent = Some(100);
            let supporting_nodes = (0..self.nodes.len() as u16).map(NodeId).collect();
            let change = LayoutChange::FinalizeVersion { version: NEW_VERSION, supporting_nodes };
            self.submit_change(node, Change::Layout(change));
        }
    }

    /// Restarts the nodes of the old release in turn, finalizes, and waits for the new rules.
    pub fn complete_upgrade(&mut self) -> Verdict {
        let Some(percent) = &mut self.plan.new_release_percent else { return Ok(()) };
        *percent = 100;
        while let Some(node) = self.find_old_node() {
            let stop = Fault::Stop { nodes: vec![node], is_power_loss: false, damage: None };
            self.start_fault(&stop);
            self.end_fault(&stop);
            self.wait_until_healthy()?;
        }
        self.poll_until(FINALIZE_TIMEOUT, 100 * MILLISECOND, |simulation| {
            let rules_version = NEW_VERSION.min(lotus_ledger::RULES_VERSION);
            let nodes = simulation.nodes.iter().filter(|node| !node.is_absent);
            let outdated = nodes.filter_map(|node| node.get_status()).find(|status| {
                status.control.cluster_version != NEW_VERSION
                    || status.partitions.iter().any(|it| it.rules_version != rules_version)
            });
            let Some(status) = outdated else { return Ok(()) };
            simulation.submit_upgrade(status.node.get_index());
            Err(format!("node {} has not completed the upgrade", status.node))
        })?;
        self.applied_faults.insert("Upgrade".to_owned());
        Ok(())
    }
}
