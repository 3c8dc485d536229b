//! How far an upgrade is.

use super::ClusterStatus;

impl ClusterStatus {
    /// Returns the highest cluster version that a node has reported.
    pub fn get_cluster_version(&self) -> Option<u16> {
        self.iterate_answers().map(|(_, node)| node.control.cluster_version).max()
    }

    /// Returns the highest cluster version that a node supports.
    pub fn get_supported_version(&self) -> Option<u16> {
        self.iterate_answers().map(|(_, node)| node.control.supported_versions.max).max()
    }

    /// Returns the highest rules version that a replica has applied.
    pub fn get_rules_version(&self) -> Option<u16> {
        let replicas = self.iterate_answers().flat_map(|(_, node)| &node.partitions);
        replicas.map(|replica| replica.rules_version).max()
    }

    /// Returns the operator's next step, if some node supports a later version than the cluster has.
    pub fn describe_upgrade(&self) -> Option<String> {
        let version =
            self.get_supported_version().filter(|&it| Some(it) > self.get_cluster_version())?;
        // A standby site follows the rules that the primary site has logged.
        if self.get_rules_version() > self.get_cluster_version() {
            return Some(format!(
                "The log has the rules of version {version}, so the upgrade cannot be reversed. Run \
                 `lotus admin upgrade finalize` on this site too."
            ));
        }
        let answers = self.iterate_answers();
        let old_nodes = answers.filter(|(_, node)| node.control.supported_versions.max < version);
        let mut replicas = self.iterate_answers().flat_map(|(_, node)| &node.partitions);
        let has_stopped_replica = replicas.any(|replica| replica.stop_cause.is_some());
        let step = match &Vec::from_iter(old_nodes.map(|(node, _)| node.id))[..] {
            [] if has_stopped_replica => {
                "A replica has stopped, so install the previous release or a repaired one"
                    .to_owned()
            }
            [] => "`lotus admin upgrade finalize` completes it".to_owned(),
            ids => format!("Nodes {ids:?} run the previous release"),
        };
        Some(format!("The upgrade to version {version} can still be reversed. {step}."))
    }
}
