//! Runs the operator's shell command that stops a node, while the restart lease cannot expire.
//!
//! The shell and its children inherit the lock of a file that names the rolling restart. A later one
//! that gets the lock knows that all have ended, even if they were killed.

use crate::PinRequest;
use crate::admin::UnknownRoute;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes};
use anyhow::Result;
use lotus_config::ClusterConfig;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

fn get_lock_path(config: &ClusterConfig) -> PathBuf {
    config.path.with_file_name("restart-command.lock")
}

/// Returns whether every node that answers has accepted `request`. Release 0.4.0 pins no lease.
fn send_pin_request(config: &ClusterConfig, request: PinRequest) -> Result<bool> {
    let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
        match client.post_json("/restart-lease/pin", &request) {
            Err(error) if error.is::<UnknownRoute>() => Ok(true),
            result => result,
        }
    })?;
    Ok(answers.into_values().all(|is_accepted| is_accepted))
}

/// The file is a new one, because a daemon that an earlier command has started keeps its lock.
fn create_inherited_lock(config: &ClusterConfig, command_id: u64) -> Result<File> {
    let path = get_lock_path(config);
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    write!(file, "{command_id}")?;
    file.as_file().lock()?;
    let file = file.persist(path)?;
    rustix::io::fcntl_setfd(&file, rustix::io::FdFlags::empty())?;
    Ok(file)
}

/// Calls `run_shell` and returns true, unless `command_id` has lost its lease.
pub fn run_stop_command(
    config: &ClusterConfig,
    command_id: u64,
    run_shell: impl FnOnce() -> Result<()>,
) -> Result<bool> {
    // In a read-only directory, only the operator can declare that a killed command has ended.
    let _lock = create_inherited_lock(config, command_id);
    let result = send_pin_request(config, PinRequest::Pin(command_id))
        .and_then(|is_pinned| if is_pinned { run_shell().map(|()| true) } else { Ok(false) });
    let _ = send_pin_request(config, PinRequest::Unpin(Some(command_id)));
    result
}

/// Unpins the lease of the last shell command of this directory, if that has ended.
pub(crate) fn unpin_ended_command(config: &ClusterConfig) {
    if let Ok(file) = File::open(get_lock_path(config))
        && file.try_lock().is_ok()
        && let Some(command_id) = std::io::read_to_string(&file).ok().and_then(|it| it.parse().ok())
    {
        let _ = send_pin_request(config, PinRequest::Unpin(Some(command_id)));
    }
}

/// Unpins the lease of any shell command, on the operator's word that it has ended.
pub fn unpin_restart_lease(config: &ClusterConfig) -> Result<()> {
    send_pin_request(config, PinRequest::Unpin(None)).map(drop)
}
