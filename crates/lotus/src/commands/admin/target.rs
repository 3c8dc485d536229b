//! The arguments that select a cluster.

use crate::arguments::parse_seconds;
use lotus_admin::{ReferenceFiles, load_cluster_config};
use lotus_config::ClusterConfig;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Target {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// How long to wait until the change is committed and complete
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub timeout: Duration,
}

impl Target {
    /// See [`ReferenceFiles::lock_directory`].
    pub fn lock_directory(&self) -> anyhow::Result<std::fs::File> {
        ReferenceFiles::lock_directory(&self.load_config()?, self.timeout)
    }

    pub fn load_config(&self) -> anyhow::Result<ClusterConfig> {
        load_cluster_config(&self.directory)
    }
}
