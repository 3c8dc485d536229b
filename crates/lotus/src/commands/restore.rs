//! `lotus restore`.

use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::Result;
use lotus_admin::{BACKUP_RECORDS_FILE, UnconfirmedLogins, restore_cluster};
use serde_json::json;
use std::io::Write;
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
    /// Required, because no file shows every revocation after the backup
    #[arg(long, value_name = "CHOICE")]
    unconfirmed_logins: Option<LoginChoice>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LoginChoice {
    /// Accept the secrets of the backup, including those that were revoked or replaced since
    Keep,
    /// Keep the orders, and refuse each login until `lotus admin replace-secret`
    Lock,
}

pub fn run(Arguments { backup_directory, directory, unconfirmed_logins }: Arguments) -> Result<()> {
    let choice = unconfirmed_logins.map(|choice| match choice {
        LoginChoice::Keep => UnconfirmedLogins::Keep,
        LoginChoice::Lock => UnconfirmedLogins::Lock,
    });
    let restore = || restore_cluster(&backup_directory, &directory, choice);
    for notice in run_with_progress("Restoring the journals", restore)? {
        eprintln!("note: {notice}");
    }
    let is_local = lotus_admin::load_cluster_config(&directory)?.is_local();
    let (directory, records_file) =
        (directory.display(), backup_directory.join(BACKUP_RECORDS_FILE));
    print_json(json!({ "reference_file": records_file.display().to_string() }))?;
    let mut output = open_text_output();
    writeln!(output, "The market stays closed until `lotus admin phase` opens it.")?;
    if !is_local {
        let text = format!("Copy {directory} to each machine, and start its node.");
        return Ok(writeln!(output, "The journals are restored. {text}")?);
    }
    writeln!(output, "The journals are restored. Start the cluster:")?;
    Ok(writeln!(output, "  lotus up --dir {directory} --detach")?)
}
