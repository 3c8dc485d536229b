//! Reads and changes the settings, instruments, firms and logins of a running cluster.

mod backup;
mod commit;
mod directory;
mod files;
mod first_start;
mod missing_rows;
mod samples;

pub(crate) use backup::{BACKUP_FILES, BackupReference, back_up_reference};
pub use backup::{BACKUP_RECORDS_FILE, UnconfirmedLogins, read_reference_records};
pub use commit::{
    check_firm_unused, check_login_firms, commit_changes_since, commit_reference_changes,
    fetch_reference_version, is_new_firm,
};
pub use directory::Directory;
pub use files::{Difference, ReferenceFiles};
pub use first_start::load_initial_records;
pub use missing_rows::{check_format_1_rows, check_missing_rows};
pub use samples::record_sample_files;

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Result, ensure};
use lotus_access::{ReferenceChange, ReferenceRecord};
use lotus_config::{ClusterConfig, SettingOverride, Settings};
use lotus_types::{PartitionId, Symbol};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

/// The most changes in the body of `POST /reference/changes`.
pub const MAX_CHANGE_COUNT: usize = 1024;

/// The answer to `GET /reference/versions`.
#[derive(Serialize, Deserialize)]
pub struct ReferenceVersions {
    /// What the node's logins reflect.
    pub node_version: u64,
    /// Whether that includes the whole initial import.
    pub is_imported: bool,
    /// Whether the node is cut off from its peers, and so refuses logins and learns no change.
    pub is_isolated: bool,
    /// Whether some of its connections do not reflect it yet.
    pub is_updating_sessions: bool,
    /// What the partitions that it leads have committed.
    pub partition_versions: Vec<(PartitionId, u64)>,
}

/// The answer to `GET /reference/records/{after_version}`.
#[derive(Serialize, Deserialize)]
pub struct RecordPage {
    /// The next records.
    pub records: Vec<ReferenceRecord>,
    /// Where the next page starts. It equals `after_version` at the end.
    pub version: u64,
}

/// The answer to `POST /reference/changes`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeResponse {
    /// The first changes are committed. The others must be sent again.
    Committed {
        /// The version that includes them.
        version: u64,
        /// The record that results from each.
        records: Vec<ReferenceRecord>,
    },
    /// A change is invalid for this reason.
    Rejected(String),
}

/// Returns the nodes that have the reference data, of which there is at least one. The newest are
/// first, and among those the connected ones.
fn list_reference_nodes(config: &ClusterConfig) -> Result<Vec<(ReferenceVersions, AdminClient)>> {
    let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
        let versions: ReferenceVersions = client.get_json("/reference/versions")?;
        Ok((versions, client.clone().with_timeout(5 * NODE_TIMEOUT)))
    })?;
    let mut nodes =
        Vec::from_iter(answers.into_values().filter(|(versions, _)| versions.is_imported));
    ensure!(!nodes.is_empty(), "no node has the reference data yet; see `lotus status`");
    nodes.sort_by_key(|(versions, _)| (Reverse(versions.node_version), versions.is_isolated));
    Ok(nodes)
}

impl Directory {
    /// Fetches what is in effect, without the logins.
    pub fn fetch(config: &ClusterConfig) -> Result<Self> {
        Self::fetch_pages(config, "records")
    }

    /// Fetches the settings and the firms, and repeats a failed attempt until `timeout`.
    pub fn fetch_with_timeout(config: &ClusterConfig, timeout: Duration) -> Result<Self> {
        retry_until(timeout, || Self::fetch_summary(config, None))
    }

    /// Fetches everything that is in effect.
    pub fn fetch_with_logins(config: &ClusterConfig) -> Result<Self> {
        Self::fetch_pages(config, "records-and-logins")
    }

    fn fetch_pages(config: &ClusterConfig, resource: &str) -> Result<Self> {
        Self::fetch_newest(config, |client| {
            Self::collect_pages(|version| {
                client.get_json(&format!("/reference/{resource}/{version}"))
            })
        })
    }

    /// Like [`fetch`](Self::fetch), with no instrument but `symbol`. Its time does not grow with those.
    pub fn fetch_summary(config: &ClusterConfig, symbol: Option<Symbol>) -> Result<Self> {
        Self::fetch_newest(config, |client| {
            let RecordPage { records, version } =
                client.post_json("/reference/summary", &symbol)?;
            let mut directory = Self::default();
            directory.extend(records);
            directory.version = version;
            Ok(directory)
        })
    }

    fn fetch_newest(
        config: &ClusterConfig,
        fetch_from: impl Fn(&AdminClient) -> Result<Self>,
    ) -> Result<Self> {
        let mut nodes = list_reference_nodes(config)?;
        // A change is confirmed without the isolated nodes.
        let newest_version = nodes[0].0.node_version;
        nodes.retain(|(node, _)| !node.is_isolated || node.node_version == newest_version);
        let mut result = fetch_from(&nodes[0].1);
        for (_, client) in &nodes[1..] {
            result = result.or_else(|_| fetch_from(client));
        }
        result
    }

    /// Collects the pages that `read_page` returns for each version after which one starts.
    pub fn collect_pages(mut read_page: impl FnMut(u64) -> Result<RecordPage>) -> Result<Self> {
        let mut directory = Self::default();
        loop {
            let page = read_page(directory.version)?;
            directory.extend(page.records);
            if std::mem::replace(&mut directory.version, page.version) == page.version {
                return Ok(directory);
            }
        }
    }
}

/// Calls [`Directory::prepare_settings_change`] on what is in effect.
pub fn prepare_settings_change(
    config: &ClusterConfig,
    overrides: &[SettingOverride],
) -> Result<(ReferenceChange, Settings)> {
    Directory::fetch_summary(config, None)?.prepare_settings_change(config, overrides)
}

/// Returns the nodes with a replica of `partitions`, which may be cut off with them.
fn list_voters(config: &ClusterConfig, partitions: &[u16]) -> Vec<u16> {
    let layout = partitions.first().and_then(|_| crate::broadcast::fetch_newest_layout(config).0);
    let Some(layout) = layout else { return Vec::new() };
    let voters =
        partitions.iter().flat_map(|&id| layout.placement.get_voters(lotus_transport::GroupId(id)));
    voters.map(|node| node.0).collect()
}

/// Waits until `version` is in effect in all but `omitted_partitions` and on every connected node.
/// Returns the nodes that did not answer, or that lack `version` and are isolated or hold an omitted
/// partition.
pub fn wait_for_reference_version(
    config: &ClusterConfig,
    version: u64,
    omitted_partitions: &[u16],
    timeout: Duration,
) -> Result<Vec<u16>> {
    let mut partitions: BTreeSet<_> =
        (0..config.partition_count).filter(|id| !omitted_partitions.contains(id)).collect();
    let omitted_nodes = list_voters(config, omitted_partitions);
    retry_until(timeout, || {
        let mut answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
            client.get_json::<ReferenceVersions>("/reference/versions")
        })?;
        answers.retain(|id, answer| {
            answer.node_version >= version || !answer.is_isolated && !omitted_nodes.contains(id)
        });
        for (partition, committed) in answers.values().flat_map(|answer| &answer.partition_versions)
        {
            partitions.retain(|&other| other != partition.0 || *committed < version);
        }
        let is_behind =
            |id: &&u16| answers[id].node_version < version || answers[id].is_updating_sessions;
        let nodes = Vec::from_iter(answers.keys().filter(is_behind));
        ensure!(
            partitions.is_empty() && nodes.is_empty(),
            "the change is committed, but not yet in effect in partitions {partitions:?} and on \
             nodes {nodes:?}"
        );
        let members = crate::discover_nodes(config).into_iter();
        Ok(members.map(|node| node.id).filter(|id| !answers.contains_key(id)).collect())
    })
}

/// Delists `symbol`, and waits until that is in effect. Its row may stay in the instruments file.
pub fn delist_instrument(config: &ClusterConfig, symbol: Symbol, timeout: Duration) -> Result<()> {
    let change = ReferenceChange::DelistInstrument(symbol);
    let (version, _) = commit_reference_changes(config, &[change], timeout)?;
    wait_for_reference_version(config, version, &[], timeout).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LocalCluster, LocalClusterOptions};
    use serde_json::json;
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    /// Answers like a node at `version`. Unless it `serves_records`, it closes those connections.
    fn serve_reference(
        listener: TcpListener,
        version: u64,
        serves_records: bool,
        is_isolated: bool,
    ) {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let body = if request.contains("/reference/versions") {
                json!({ "node_version": version, "is_imported": true, "is_isolated": is_isolated,
                        "is_updating_sessions": false, "partition_versions": [] })
            } else if serves_records && request.contains("/reference/records") {
                json!({ "records": [], "version": version })
            } else {
                continue;
            };
            let length = body.to_string().len();
            _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n{body}");
        }
    }

    /// Fetches from nodes at versions 1 to 3, of which the newest fails.
    fn fetch_version(are_older_nodes_isolated: bool) -> Result<u64> {
        let directory = tempfile::tempdir().unwrap();
        let options = LocalClusterOptions {
            node_count: 3,
            partition_count: Some(1),
            settings: Settings::default(),
            reference_data: Default::default(),
        };
        let mut config =
            LocalCluster::create(directory.path(), &options).unwrap().get_config().clone();
        for (node, version) in config.nodes.iter_mut().zip(1..) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            node.admin_address = listener.local_addr().unwrap();
            let is_isolated = are_older_nodes_isolated && version < 3;
            std::thread::spawn(move || {
                serve_reference(listener, version, version < 3, is_isolated)
            });
        }
        Directory::fetch(&config).map(|directory| directory.version)
    }

    #[test]
    fn reads_the_records_from_the_next_newest_node_if_one_fails() {
        assert_eq!(fetch_version(false).unwrap(), 2);
    }

    #[test]
    fn reads_no_older_records_from_an_isolated_node() {
        assert_eq!(fetch_version(true).ok(), None);
    }
}
