//! `lotus backup`.

use crate::output::{print_result, run_with_progress};
use anyhow::Result;
use lotus_admin::{back_up_cluster, load_cluster_config};
use serde_json::json;
use std::path::PathBuf;

/// Copy a running cluster's journals, reference data and settings into a new directory
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// A new or empty directory, which every node must reach by the same path
    #[arg(long = "to", value_name = "DIR")]
    backup_directory: PathBuf,
    /// An earlier backup on the same file system. The new one shares its files, and copies only the rest
    #[arg(long = "since", value_name = "DIR")]
    base_directory: Option<PathBuf>,
}

pub fn run(Arguments { directory, backup_directory, base_directory }: Arguments) -> Result<()> {
    let config = &load_cluster_config(&directory)?;
    let back_up = || back_up_cluster(config, &backup_directory, base_directory.as_deref());
    let (time, path) =
        (run_with_progress("Copying the journals", back_up)?, backup_directory.display());
    let text = format!(
        "The backup is complete, with every request that was acknowledged before {time}. To check it:\n  \
         lotus journal verify --dir {path}"
    );
    print_result(text, json!({ "directory": path.to_string(), "complete_until": time }))
}
