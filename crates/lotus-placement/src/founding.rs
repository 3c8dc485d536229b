//! Compares the values that are fixed at a cluster's creation with a data directory.
//!
//! They decide which partition a symbol belongs to and which nodes store it, so a node that ran
//! with other values would lose orders. A node records them before it starts any group. A store of
//! format 1 has no record, and its layout or its set of groups is the evidence instead.

use super::Layout;
use super::message::{decode_value, encode_value};
use lotus_journal::{StateFile, StoreContents};
use lotus_transport::{CONTROL_GROUP, Placement, PlacementNode};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How the cluster file differs from the one that the cluster was created with.
#[derive(Debug, thiserror::Error)]
#[error("{0}; this is fixed at creation, so undo the edit of the cluster file")]
pub struct FoundingError(String);

#[derive(PartialEq, Serialize, Deserialize)]
struct FoundingRecord {
    partition_count: usize,
    founders: Vec<PlacementNode>,
    /// Whether the groups had more than three voters. It is stored as a further byte, only if true.
    #[serde(skip)]
    has_five_replicas: bool,
}

impl FoundingRecord {
    fn new(placement: &Placement) -> Self {
        let founders = placement.iterate_nodes().filter(|&node| placement.is_founder(node));
        let founders = founders.map(|node| placement.get_node(node)).collect();
        let has_five_replicas =
            placement.iterate_groups().any(|group| placement.get_voters(group).len() == 5);
        Self { partition_count: placement.get_group_count(), founders, has_five_replicas }
    }

    /// A damaged record counts as absent, which leaves the evidence of format 1.
    fn read(file: &StateFile) -> Option<Self> {
        let bytes = file.read_founding_record().ok()??;
        let extended = decode_value::<(Self, bool)>(&bytes);
        let extended =
            extended.map(|(record, has_five_replicas)| Self { has_five_replicas, ..record });
        extended.or_else(|| decode_value(&bytes))
    }

    fn encode(&self) -> bytes::Bytes {
        if self.has_five_replicas { encode_value(&(self, true)) } else { encode_value(self) }
    }

    fn compare_configured(&self, configured: &Placement) -> Result<(), FoundingError> {
        let actual = Self::new(configured);
        compare_value("partition_count", actual.partition_count, self.partition_count)?;
        let [actual_count, count] =
            [&actual, self].map(|it| if it.has_five_replicas { 5 } else { 3 });
        compare_value("initial_replicas", actual_count, count)?;
        let name = "the number of nodes without joined = true";
        compare_value(name, actual.founders.len(), self.founders.len())?;
        for (id, (actual, expected)) in actual.founders.iter().zip(&self.founders).enumerate() {
            compare_value(&format!("the zone of node {id}"), actual.zone, expected.zone)?;
            let name = format!("the matching role of node {id}");
            compare_value(&name, actual.is_matching, expected.is_matching)?;
        }
        Ok(())
    }
}

fn compare_value<T: PartialEq + std::fmt::Display>(
    name: &str,
    actual: T,
    expected: T,
) -> Result<(), FoundingError> {
    (actual == expected).then_some(()).ok_or_else(|| {
        FoundingError(format!("{name} is {actual}, but the cluster was created with {expected}"))
    })
}

/// Fails unless `configured`, the placement that the cluster file gives, is the one under which
/// `node` wrote `store`. A store without groups accepts any.
pub fn check_founding(
    store: &StoreContents,
    node: NodeId,
    configured: &Placement,
) -> Result<(), FoundingError> {
    let groups = store.list_groups();
    if groups.is_empty() {
        return Ok(());
    }
    let record = FoundingRecord::read(&store.get_state_file()).or_else(|| {
        // A layout has the current number of replicas, not the initial one.
        let FoundingRecord { has_five_replicas, .. } = FoundingRecord::new(configured);
        let record = FoundingRecord::new(&Layout::read_newest([store])?.placement);
        Some(FoundingRecord { has_five_replicas, ..record })
    });
    if let Some(record) = record {
        return record.compare_configured(configured);
    }
    let is_damaged = groups.iter().any(|&group| store.get_group(group).is_damaged);
    let [stored, assigned] =
        [groups, configured.iterate_hosted_groups(node).collect()].map(|groups| {
            BTreeSet::from_iter(groups.iter().filter(|&&id| id != CONTROL_GROUP).map(|id| id.0))
        });
    if stored == assigned || stored.is_empty() || (is_damaged && stored.is_subset(&assigned)) {
        return Ok(());
    }
    Err(FoundingError(format!(
        "node {node} stores partitions {stored:?}, but partition_count {} and the nodes' zones and \
         roles assign it {assigned:?}",
        configured.get_group_count()
    )))
}

/// Like [`check_founding`], but reads only the record, so the node may be running.
pub fn check_founding_record(
    file: &StateFile,
    configured: &Placement,
) -> Result<(), FoundingError> {
    FoundingRecord::read(file).map_or(Ok(()), |record| record.compare_configured(configured))
}

/// Durably records `configured`, once [`check_founding`] has accepted it. It also creates the file
/// of recent changes, so that its absence always means a loss.
pub fn record_founding(file: &StateFile, configured: &Placement) -> lotus_journal::Result<()> {
    let record = FoundingRecord::new(configured);
    if !matches!(file.read_changes(), Ok(Some(_))) {
        file.write_changes(&[])?;
    }
    if FoundingRecord::read(file).as_ref() != Some(&record) {
        file.write_founding_record(&record.encode())?;
    }
    Ok(())
}
