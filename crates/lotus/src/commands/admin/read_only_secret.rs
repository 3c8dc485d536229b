//! `lotus admin metrics-secret` and `lotus admin stream-secret`.

use anyhow::Result;
use lotus_admin::LocalCluster;
use lotus_config::ClusterConfig;
use lotus_types::Secret;
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create, with mode 0600
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

pub fn run(
    Arguments { path, directory }: &Arguments,
    derive_secret: fn(&ClusterConfig) -> Secret,
) -> Result<()> {
    let secret = derive_secret(LocalCluster::open(directory)?.get_config());
    lotus_config::write_secret(path, &secret)?;
    Ok(writeln!(io::stdout(), "Wrote {}.", path.display())?)
}
