//! Compares the node's configuration files with what is in effect, on its own thread, whenever
//! either has changed. The log, `GET /status` and `GET /metrics` show the result.

use super::{RunningNode, SchedulerRequest};
use anyhow::{Context, Result, anyhow};
use lotus_access::Reference;
use lotus_admin::{FileReport, RecordPage, ReferenceFiles};
use lotus_config::ClusterConfig;
use std::time::{Duration, SystemTime};
use tokio::sync::{mpsc, oneshot, watch};

/// A change is examined once it has lasted for a whole interval. So a bulk change is compared once,
/// and `lotus admin` has time to update the files after its commit.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_EXAMPLE_COUNT: usize = 5;

/// The version of the reference data, and each file's modification time and length.
type Fingerprint = (u64, [Option<(SystemTime, u64)>; 4]);

struct FileMonitor {
    config: ClusterConfig,
    node_id: u16,
    requests: mpsc::Sender<SchedulerRequest>,
}

pub(super) fn start_monitor(
    config: &ClusterConfig,
    node_id: u16,
    requests: mpsc::Sender<SchedulerRequest>,
) -> Result<watch::Receiver<FileReport>> {
    let (sender, receiver) = watch::channel(FileReport::default());
    let monitor = FileMonitor { config: config.clone(), node_id, requests };
    let builder = std::thread::Builder::new().name("file-monitor".to_owned());
    builder.spawn(move || monitor.publish_reports(&sender))?;
    Ok(receiver)
}

impl FileMonitor {
    /// Returns when the node stops.
    fn publish_reports(&self, sender: &watch::Sender<FileReport>) -> Result<()> {
        let (mut previous, mut compared) = (None, None);
        loop {
            let current = self.read_fingerprint()?;
            if std::mem::replace(&mut previous, current) == current && compared != current {
                compared = current;
                let report = self.compare_files().unwrap_or_else(|error| FileReport {
                    difference_count: 1,
                    first_differences: vec![format!("{error:#}")],
                    has_member_secrets: false,
                });
                if sender.send_replace(report.clone()) != report {
                    report.list_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
                }
            }
            std::thread::sleep(if compared.is_some() {
                POLL_INTERVAL
            } else {
                START_POLL_INTERVAL
            });
        }
    }

    fn read_reference<R: Send + 'static>(
        &self,
        read: impl FnOnce(&Reference) -> R + Send + 'static,
    ) -> Result<R> {
        let (sender, receiver) = oneshot::channel();
        let request = move |running: &mut RunningNode| {
            let _ = sender.send(read(running.node.get_reference()));
        };
        self.requests.blocking_send(Box::new(request)).map_err(|_| anyhow!("the node stopped"))?;
        Ok(receiver.blocking_recv()?)
    }

    /// Returns `None` until the node has its peers' reference data.
    fn read_fingerprint(&self) -> Result<Option<Fingerprint>> {
        let version = self.read_reference(|reference| {
            reference.logins.has_caught_up().then(|| reference.get_version())
        })?;
        let config @ ClusterConfig { path, instruments_file, firms_file, .. } = &self.config;
        let files =
            [path, instruments_file, firms_file, &config.select_logins_file()].map(|path| {
                let metadata = path.metadata().ok()?;
                Some((metadata.modified().ok()?, metadata.len()))
            });
        Ok(version.map(|version| (version, files)))
    }

    fn compare_files(&self) -> Result<FileReport> {
        let (config, _) = ClusterConfig::load_node(&self.config.path, Some(self.node_id))
            .context("this node could not start again")?;
        let files = ReferenceFiles::load(&config)?;
        let (has_logins, has_secrets) = (files.logins.is_some(), files.has_secrets());
        let differences = files.compare_pages(&config, |version| {
            let stored = self.read_reference(move |data| data.read_records(version, has_logins))?;
            Ok(RecordPage { version: stored.version, records: stored.decode_records().collect() })
        })?;
        // The nodes of a local cluster share the operator's directory.
        let is_local = config.is_local();
        Ok(FileReport {
            difference_count: differences.len(),
            first_differences: (differences.into_iter().take(MAX_EXAMPLE_COUNT))
                .map(|difference| difference.description)
                .collect(),
            has_member_secrets: !is_local && has_secrets,
        })
    }
}
