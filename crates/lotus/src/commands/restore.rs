//! `lotus restore`.

use anyhow::Result;
use lotus_control::{BACKUP_RECORDS_FILE, restore_cluster};
use std::io::{self, Write};
use std::path::PathBuf;

/// Create a cluster that continues from a backup
#[derive(clap::Args)]
pub struct Arguments {
    /// A directory that `lotus backup` wrote
    #[arg(long = "from", value_name = "DIR")]
    backup_directory: PathBuf,
    /// A new directory for a local cluster, or one from `lotus init` that was never started
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

pub fn run(Arguments { backup_directory, directory }: Arguments) -> Result<()> {
    restore_cluster(&backup_directory, &directory)?;
    let (directory, records_file) =
        (directory.display(), backup_directory.join(BACKUP_RECORDS_FILE));
    let mut output = io::stdout().lock();
    writeln!(
        output,
        "The journals are restored. Start the cluster and import its reference data:"
    )?;
    writeln!(output, "  lotus up --dir {directory} --detach")?;
    Ok(writeln!(
        output,
        "  lotus admin import-reference {} --dir {directory}",
        records_file.display()
    )?)
}
