//! Probes the disk periodically, so that `/ready` and `/status` show a hang that no request waits for.
//!
//! A replica notices a hung write only if it writes, and a hung read only when it is asked.

use super::Api;
use lotus_config::Settings;
use std::time::Duration;

/// A probe writes only if the log is idle.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn start_monitor(api: Api, settings: &Settings) -> std::io::Result<()> {
    // A replica forgets a hung read after two election timeouts.
    let hang_interval = settings.election_timeout.min(PROBE_INTERVAL) / 2;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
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
