//! The journal copies in an archived day or a backup.

use anyhow::{Context, Result, bail, ensure};
use lotus_journal::{
    Archive, ClusterId, Coverage, GroupId, OsFileSystem, StoreContents, read_identity, read_store,
};
use lotus_partition::audit::ClusterJournals;
use lotus_partition::journal_copy::CopyName;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// How the target of a link starts with which a restore continues another cluster's archive.
pub(crate) const LINK_PREFIX: &str = "../..";

/// One replica's finished copy of one partition.
pub(crate) struct JournalCopy {
    pub name: CopyName,
    pub path: PathBuf,
    pub cluster_id: ClusterId,
    pub store: StoreContents,
}

impl JournalCopy {
    pub fn get_group(&self) -> GroupId {
        GroupId(self.name.partition.0)
    }

    pub fn get_archive(&self) -> Archive {
        self.store.get_archive(self.get_group())
    }

    /// Fails unless the copy can be read without any other.
    pub fn check_coverage(&self) -> Result<()> {
        let (archive, path) = (self.get_archive(), self.path.display());
        let Coverage { first_index, mut gaps, .. } = archive.get_coverage();
        // A piece after a gap can start with a snapshot whose own entry is lost.
        gaps.retain(|gap| {
            *gap.end() > first_index || !archive.list_snapshots().contains(&first_index)
        });
        if let Some(gap) = gaps.first() {
            bail!("{path} is damaged: it lacks the entries or snapshots at indexes {gap:?}");
        }
        let stored = self.store.get_group(self.get_group());
        ensure!(
            !stored.is_damaged && archive.get_last_position().index >= stored.base.index,
            "{path} is damaged: it lacks its last entries"
        );
        Ok(())
    }
}

/// The copies of one or more directories.
#[derive(Default)]
pub(crate) struct Copies {
    /// In order of partition and node.
    pub finished: Vec<JournalCopy>,
    /// The copies that have no manifest.
    pub unfinished_paths: Vec<PathBuf>,
    /// Why some copies cannot be opened. Their partitions have other finished copies.
    pub errors: Vec<anyhow::Error>,
}

impl Copies {
    /// Adds the copies of the selected partitions in `directory`.
    pub fn read_directory(
        &mut self,
        directory: &Path,
        is_selected: impl Fn(PartitionId) -> bool,
    ) -> Result<()> {
        let mut failures = Vec::new();
        for entry in std::fs::read_dir(directory).with_context(|| describe_absence(directory))? {
            let entry = entry?;
            let name = entry.file_name().to_str().and_then(CopyName::parse);
            let Some(name) = name.filter(|name| is_selected(name.partition)) else { continue };
            let path = entry.path();
            let (store, cluster_id) = match read_copy(&path) {
                Ok(Some(copy)) => copy,
                Ok(None) => {
                    self.unfinished_paths.push(path);
                    continue;
                }
                Err(error) => {
                    failures.push((name.partition, error));
                    continue;
                }
            };
            ensure!(
                store.list_groups() == [GroupId(name.partition.0)],
                "{} holds another partition than its name states",
                path.display()
            );
            let is_compatible = |other: &JournalCopy| {
                other.name.partition_count == name.partition_count
                    && (other.name.partition != name.partition || other.cluster_id == cluster_id)
            };
            ensure!(self.finished.iter().all(is_compatible), describe_mixed_clusters(directory));
            self.finished.push(JournalCopy { name, path, cluster_id, store });
        }
        for (partition, error) in failures {
            if !self.finished.iter().any(|copy| copy.name.partition == partition) {
                return Err(error);
            }
            self.errors.push(error);
        }
        self.finished.sort_by_key(|copy| (copy.name.partition, copy.name.node));
        Ok(())
    }

    /// Returns the partitions without a finished copy. Fails if that is all of them.
    pub fn list_missing_partitions(&self, directory: &Path) -> Result<Vec<u16>> {
        let first = self.finished.first().with_context(|| describe_absence(directory))?;
        let is_missing = |id: &u16| !self.finished.iter().any(|copy| copy.name.partition.0 == *id);
        Ok((0..first.name.partition_count).filter(is_missing).collect())
    }

    pub fn into_journals(self) -> ClusterJournals {
        ClusterJournals::new(self.finished.into_iter().map(|copy| (copy.name.node, copy.store)))
    }

    fn has_single_owner(&self) -> bool {
        self.finished.array_windows().all(|[left, right]| left.cluster_id == right.cluster_id)
    }

    /// Like [`into_journals`](Self::into_journals). A restore can split the archiving of a day, so
    /// the partitions may have different owners. It fails unless there is one cluster that, for
    /// every partition whose history names any cluster, owns the copy or is among those named.
    /// The copies that a restore has linked are known to be related.
    pub fn into_related_journals(self, directory: &Path) -> Result<ClusterJournals> {
        if self.has_single_owner() {
            return Ok(self.into_journals());
        }
        let is_linked = |copy: &JournalCopy| {
            copy.path.read_link().is_ok_and(|target| target.starts_with(LINK_PREFIX))
        };
        let unlinked_copies = self.finished.iter().filter(|copy| !is_linked(copy));
        let owners = unlinked_copies.map(|copy| (copy.name.partition, copy.cluster_id));
        let (owners, journals) = (BTreeMap::from_iter(owners), self.into_journals());
        let mut cluster_ids = Vec::new();
        for (partition, owner) in owners {
            let logged_ids = journals.list_cluster_ids(partition)?;
            if !logged_ids.is_empty() {
                cluster_ids.push([vec![owner], logged_ids].concat());
            }
        }
        let is_common = |cluster_id| cluster_ids.iter().all(|ids| ids.contains(cluster_id));
        let is_related = cluster_ids.first().is_none_or(|ids| ids.iter().any(is_common));
        ensure!(is_related, describe_mixed_clusters(directory));
        Ok(journals)
    }
}

/// Returns the contents and the owner of the copy in `path`, unless it is unfinished.
fn read_copy(path: &Path) -> Result<Option<(StoreContents, ClusterId)>> {
    let file_system = Arc::new(OsFileSystem);
    let Some(identity) = read_identity(file_system.clone(), path)? else { return Ok(None) };
    Ok(Some((read_store(file_system, path, identity)?, identity.cluster_id)))
}

fn describe_mixed_clusters(directory: &Path) -> String {
    format!("{} holds journals of more than one cluster", directory.display())
}

fn describe_absence(directory: &Path) -> String {
    format!("{} holds no cluster, archived day or backup", directory.display())
}

pub(crate) fn check_partitions(directory: &Path, missing: &[u16]) -> Result<()> {
    let directory = directory.display();
    ensure!(missing.is_empty(), "{directory} has no finished copy of partitions {missing:?}");
    Ok(())
}

/// Returns the finished copies in `directory`. Fails unless every partition has one, and all are
/// of one cluster.
pub(crate) fn read_complete_copies(directory: &Path) -> Result<Vec<JournalCopy>> {
    let mut copies = Copies::default();
    copies.read_directory(directory, |_| true)?;
    copies.errors.pop().map_or(Ok(()), Err)?;
    ensure!(copies.has_single_owner(), describe_mixed_clusters(directory));
    check_partitions(directory, &copies.list_missing_partitions(directory)?)?;
    Ok(copies.finished)
}

#[cfg(test)]
mod tests;
