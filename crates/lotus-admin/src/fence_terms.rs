//! The file in which `resume-without` records, for `force-recovery`, the terms in which groups resumed.
//!
//! A standby that was cut off from a resumed group cannot know that its last entries may have been
//! replaced. If it then outlives the others, only this file says so. A missing file says nothing, and
//! a copy of it lacks the later resumptions. So a second file names the location at which it is complete.

use crate::{AdminClient, ClusterStatus, PartitionSummary, read_json};
use anyhow::Result;
use lotus_config::{ClusterConfig, Transaction, WriteMode, write_file};
use lotus_journal::{FileSystem, OsFileSystem};
use std::collections::BTreeMap;
use std::path::PathBuf;

const FILE_NAMES: [&str; 2] = ["fence-terms.json", "fence-terms.location"];

fn get_paths(config: &ClusterConfig) -> [PathBuf; 2] {
    FILE_NAMES.map(|name| config.path.with_file_name(name))
}

fn identify_location(config: &ClusterConfig) -> Result<String> {
    Ok(OsFileSystem.identify_location(&config.path.with_file_name("."))?.unwrap_or_default())
}

/// The fence term of each group id.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FenceTerms {
    terms: BTreeMap<u16, u64>,
    /// Whether the file exists, and was written at its present location.
    pub is_complete: bool,
}

impl FenceTerms {
    /// Reads the files beside the cluster file of `config`.
    pub fn read(config: &ClusterConfig) -> Result<Self> {
        let [path, location_path] = get_paths(config);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        let location = std::fs::read_to_string(location_path).ok();
        let is_complete = location == Some(identify_location(config)?);
        Ok(Self { terms: read_json(&path)?, is_complete })
    }

    /// Writes the files of a new cluster.
    pub(crate) fn create_files(
        config: &ClusterConfig,
        transaction: &mut Transaction,
    ) -> Result<()> {
        transaction.track_files(&get_paths(config))?;
        Self::default().write_files(config)
    }

    fn write_files(&self, config: &ClusterConfig) -> Result<()> {
        let [path, location_path] = get_paths(config);
        write_file(&path, &serde_json::to_vec(&self.terms)?, WriteMode::Replace)?;
        Ok(write_file(&location_path, identify_location(config)?.as_bytes(), WriteMode::Replace)?)
    }

    fn raise_term(&mut self, group: &PartitionSummary, term: u64) {
        let stored_term = self.terms.entry(group.id.0).or_default();
        *stored_term = term.max(*stored_term);
    }

    /// Adds that each of `groups` resumes after its present term.
    pub fn add_resumptions<'a>(&mut self, groups: impl IntoIterator<Item = &'a PartitionSummary>) {
        groups.into_iter().for_each(|group| self.raise_term(group, group.term + 1));
    }

    /// Completes the files, and adds `resumed_groups`. It must precede each call that resumes one.
    pub fn update_files(
        config: &ClusterConfig,
        status: &ClusterStatus,
        resumed_groups: &[&PartitionSummary],
    ) -> Result<()> {
        let old_terms = Self::read(config)?;
        let mut terms = Self { is_complete: true, ..old_terms.clone() };
        if !old_terms.is_complete {
            // Every earlier resumption has led to at most the present term.
            status.iterate_groups().for_each(|group| terms.raise_term(group, group.term));
        }
        terms.add_resumptions(resumed_groups.iter().copied());
        if terms == old_terms { Ok(()) } else { terms.write_files(config) }
    }

    /// Sends the terms to each replica that has answered `status`. Must precede an override.
    pub fn send_terms(&self, config: &ClusterConfig, status: &ClusterStatus) -> Result<()> {
        for group in status.iterate_groups() {
            let Some(&term) = self.terms.get(&group.id.0) else { continue };
            let nodes = group.replicas.iter().map(|it| &status.nodes[usize::from(it.node)]);
            for node in nodes.filter(|node| node.error.is_none()) {
                AdminClient::for_cluster(config, node.admin_address)
                    .raise_fence_term(group.id, term)?;
            }
        }
        Ok(())
    }
}
