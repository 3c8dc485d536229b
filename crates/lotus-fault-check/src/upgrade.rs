//! An upgrade with a reversal, whose steps alternate with the faults.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::options::Options;

/// The binary to install, and the arguments of the `lotus` command that follows.
pub type UpgradeStep<'a> = (&'a Path, String);

/// Returns the steps in order, or none without `--next-lotus`.
pub fn list_upgrade_steps(options: &Options, node_count: usize) -> Vec<UpgradeStep<'_>> {
    let (old, Some(new)) = (&*options.lotus, options.next_lotus.as_deref()) else {
        return Vec::new();
    };
    let restart_half = |first_node| {
        let nodes = (first_node..node_count).step_by(2).map(|node| format!(" --node {node}"));
        format!("admin rolling-restart{}", String::from_iter(nodes))
    };
    let restarts =
        [new, old, new].into_iter().flat_map(|it| [0, 1].map(|half| (it, restart_half(half))));
    let last_steps = ["admin upgrade finalize", "admin cut-journal"].map(|it| (new, it.to_owned()));
    restarts.chain(last_steps).collect()
}

/// Replaces the program of the nodes and commands in `directory`, and returns its path.
pub fn install_binary(binary: &Path, directory: &Path) -> Result<PathBuf> {
    let (temporary_path, path) = (directory.join("lotus.tmp"), directory.join("lotus"));
    // A child of another thread can inherit a descriptor that writes a copy, which makes it busy.
    let status = std::process::Command::new("cp").arg(binary).arg(&temporary_path).status();
    anyhow::ensure!(status.context("cannot run cp")?.success(), "cannot copy {binary:?}");
    fs::rename(temporary_path, &path)?;
    Ok(path)
}
