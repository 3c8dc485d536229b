//! Probes the disk periodically, so that `/ready` and `/status` show a hang that no request waits for.
//!
//! A replica notices a hung write only if it writes, and a hung read only when it is asked. A node
//! without partitions writes to a file of its own instead.

use super::Api;
use lotus_config::ClusterConfig;
use lotus_journal::{File, FileSystem, OpenMode};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// A probe writes only if the log is idle.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a file in `directory` that has no name.
pub(super) fn create_probe_file(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<Arc<dyn File>> {
    let path = directory.join("disk-probe");
    let file = file_system.open_file(&path, OpenMode::Create)?;
    file_system.remove_file(&path)?;
    Ok(file)
}

pub(super) fn write_probe(file: &dyn File) -> io::Result<()> {
    file.write_at(&[0], 0)?;
    file.sync_data()
}

/// Maintains `api.is_disk_probe_late` while the node has no replica that could probe the disk.
async fn probe_unused_disk(api: Api, directory: PathBuf, timeout: Duration) {
    let mut probe_file = None;
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let results = api.execute_on_shards(|_, node| node.has_partitions()).await;
        if results.map_or(true, |results| results.contains(&true)) {
            api.is_disk_probe_late.store(false, Ordering::Relaxed);
            continue;
        }
        let Ok(file_system) = api.execute(|running| running.file_system.clone()).await else {
            continue;
        };
        let (file, directory) = (probe_file.take(), directory.clone());
        let mut write = tokio::task::spawn_blocking(move || {
            let file = file.map_or_else(|| create_probe_file(&*file_system, &directory), Ok)?;
            write_probe(&*file).map(|()| file)
        });
        let result = tokio::time::timeout(timeout, &mut write).await;
        api.is_disk_probe_late.store(result.is_err(), Ordering::Relaxed);
        let result = match result {
            Ok(result) => result,
            Err(_) => write.await,
        };
        // The disk level reports a full disk.
        probe_file = result.ok().and_then(Result::ok);
    }
}

pub(super) fn start_monitor(api: Api, config: &ClusterConfig, node_id: u16) -> io::Result<()> {
    let election_timeout = config.settings.election_timeout;
    // A replica forgets a hung read after two election timeouts.
    let hang_interval = election_timeout.min(PROBE_INTERVAL) / 2;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let directory = config.nodes[usize::from(node_id)].data_directory.clone();
    runtime.spawn(probe_unused_disk(api.clone(), directory, election_timeout));
    let monitor = async move {
        let mut hang_time = None;
        loop {
            let results = api.execute_on_shards(|_, node| node.poll_disk_hang()).await;
            // One poll can miss a hung read, because it does not wait for a lock.
            if results.is_ok_and(|results| results.contains(&true)) {
                hang_time = Some(std::time::Instant::now());
            }
            let is_hung = hang_time.is_some_and(|time| time.elapsed() < PROBE_INTERVAL);
            tokio::time::sleep(if is_hung { hang_interval } else { PROBE_INTERVAL }).await;
        }
    };
    let builder = std::thread::Builder::new().name("disk-probe".to_owned());
    builder.spawn(move || runtime.block_on(monitor)).map(drop)
}
