//! Which peer and admin secrets the nodes have.

use crate::{AdminClient, NodeAdministration, map_concurrently};
use anyhow::{Context, Result, ensure};
use lotus_config::{ClusterConfig, SecretFingerprints};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The fingerprints of the secrets in one cluster directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSecrets {
    peer: SecretFingerprints,
    admin: SecretFingerprints,
}

/// The answer to `GET /secrets`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SecretReport {
    /// What the node has read at its start.
    pub active: NodeSecrets,
    /// What its next start would read, unless that would fail.
    pub stored: Option<NodeSecrets>,
    /// Why `stored` is missing.
    #[serde(default)]
    pub load_error: Option<String>,
}

impl NodeSecrets {
    /// Returns those of `config`.
    pub fn new(config: &ClusterConfig) -> Self {
        let [peer, admin] = [&config.peer_secret, &config.admin_secret];
        Self { peer: peer.compute_fingerprints(), admin: admin.compute_fingerprints() }
    }

    /// Returns whether the secrets in `config` are older than these, or unrelated.
    pub fn supersedes(&self, config: &ClusterConfig) -> bool {
        !config.peer_secret.may_replace(&self.peer) || !config.admin_secret.may_replace(&self.admin)
    }

    fn is_compatible(&self, other: &Self) -> bool {
        [(self, other), (other, self)].into_iter().all(|(receiver, sender)| {
            receiver.peer.accepts_sender(&sender.peer)
                && receiver.admin.accepts_sender(&sender.admin)
        })
    }
}

impl NodeAdministration {
    /// Returns the report of each node that has answered the last status.
    pub fn fetch_secret_reports(&self) -> Result<BTreeMap<u16, SecretReport>> {
        let reports = map_concurrently(self.status.iterate_answers(), |(node, _)| {
            let report =
                AdminClient::for_cluster(&self.config, node.admin_address).get_json("/secrets");
            Ok((
                node.id,
                report.with_context(|| format!("cannot read the secrets of node {}", node.id))?,
            ))
        });
        reports.into_iter().collect()
    }

    /// Fails if a restart would give `node` secrets with which it and a running node refuse each other.
    pub fn check_stored_secrets(&self, node: u16) -> Result<()> {
        let reports = self.fetch_secret_reports()?;
        let report = reports.get(&node).with_context(|| format!("node {node} does not answer"))?;
        for (id, other) in reports.iter().filter(|(id, _)| **id != node) {
            ensure!(
                report.stored.as_ref().is_some_and(|stored| stored.is_compatible(&other.active)),
                "refusing to stop node {node}, whose files have another peer or admin secret than \
                 node {id} uses; put the old files back, and use `lotus admin rotate-secrets`"
            );
        }
        Ok(())
    }
}
