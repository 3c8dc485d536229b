//! `lotus backup`.

use anyhow::Result;
use lotus_control::{LocalCluster, back_up_cluster};
use std::io::{self, Write};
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
}

pub fn run(Arguments { directory, backup_directory }: Arguments) -> Result<()> {
    back_up_cluster(LocalCluster::open(&directory)?.get_config(), &backup_directory)?;
    let path = backup_directory.display();
    Ok(writeln!(
        io::stdout(),
        "The backup is complete. To check it:\n  lotus journal verify --dir {path}"
    )?)
}
