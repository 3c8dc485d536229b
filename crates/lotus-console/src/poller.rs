//! One thread that reads every node once a second, for as long as any browser asks.

use crate::history::History;
use crate::overview::create_overview;
use crate::{Console, lock_mutex};
use axum::body::Bytes;
use lotus_admin::{AdminClient, ClusterStatus, NodeSample};
use lotus_node::NodeStatus;
use lotus_types::Symbol;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Below the interval, so that a paused node does not slow the display of the others.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);
/// Answers that have waited this long for another node's are fetched again.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(100);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Polling stops this long after the last request of a browser.
const IDLE_TIMEOUT: Duration = Duration::from_mins(2);

#[derive(Clone, Default)]
pub(crate) struct Symbols {
    /// Without the symbols that are reserved for probes.
    pub by_partition: BTreeMap<u16, Vec<String>>,
    /// Each partition's count of all instruments when its symbols were fetched.
    instrument_counts: BTreeMap<u16, usize>,
}

/// The result of one round.
pub(crate) struct Snapshot {
    /// JSON, serialized once for all browsers.
    pub overview: Bytes,
    pub symbols: Arc<Symbols>,
    /// The nodes that answered.
    pub node_clients: BTreeMap<u16, AdminClient>,
    /// The node that leads each partition.
    pub leaders: BTreeMap<u16, u16>,
}

#[derive(Default)]
pub(crate) struct Poller {
    /// `None` while no thread polls.
    last_request_time: Mutex<Option<Instant>>,
    snapshot: watch::Sender<Option<Arc<Snapshot>>>,
}

impl Console {
    pub(crate) fn request_polling(self: &Arc<Self>) {
        if lock_mutex(&self.poller.last_request_time).replace(Instant::now()).is_none() {
            let (console, thread) = (self.clone(), std::thread::Builder::new());
            let spawned = thread.name("console".into()).spawn(move || console.poll_until_idle());
            if let Err(error) = spawned {
                tracing::error!(%error, "cannot start the console's thread");
                *lock_mutex(&self.poller.last_request_time) = None;
            }
        }
    }

    pub(crate) async fn wait_for_snapshot(self: &Arc<Self>) -> Arc<Snapshot> {
        self.request_polling();
        let mut receiver = self.poller.snapshot.subscribe();
        let snapshot = receiver.wait_for(Option::is_some).await.ok().and_then(|slot| slot.clone());
        snapshot.expect("the console owns the sender")
    }

    fn poll_until_idle(&self) {
        let (mut history, mut symbols) = (History::default(), Arc::default());
        loop {
            let start = Instant::now();
            let snapshot = self.poll_cluster(&mut history, &mut symbols);
            self.poller.snapshot.send_replace(Some(Arc::new(snapshot)));
            std::thread::sleep(POLL_INTERVAL.saturating_sub(start.elapsed()));
            let mut last_request_time = lock_mutex(&self.poller.last_request_time);
            let is_idle = |time: &mut Instant| self.demo.is_none() && time.elapsed() > IDLE_TIMEOUT;
            if last_request_time.take_if(is_idle).is_some() {
                self.poller.snapshot.send_replace(None);
                return;
            }
        }
    }

    /// A failover ends long before the request to the paused leader times out.
    fn fetch_current_status(&self) -> ClusterStatus {
        let start = Instant::now();
        let first = ClusterStatus::fetch(&self.config, STATUS_TIMEOUT);
        if start.elapsed() < MAX_ANSWER_AGE {
            return first;
        }
        let get_error = |id: u16| first.nodes.get(usize::from(id))?.error.clone();
        let mut second =
            ClusterStatus::fetch_nodes(&self.config, STATUS_TIMEOUT, |id| get_error(id).is_none());
        for node in &mut second.nodes {
            node.error = get_error(node.id).or(node.error.take());
        }
        second
    }

    fn poll_cluster(&self, history: &mut History, symbols: &mut Arc<Symbols>) -> Snapshot {
        let cluster = self.fetch_current_status();
        let mut node_clients = BTreeMap::new();
        for (node, _) in cluster.iterate_answers() {
            let client = AdminClient::for_cluster(&self.config, node.admin_address);
            node_clients.insert(node.id, client.with_timeout(QUERY_TIMEOUT));
        }
        let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        history.add_samples(time_ms, fetch_samples(&node_clients, history));
        let leaders: BTreeMap<_, _> = (cluster.partitions.iter())
            .filter_map(|partition| Some((partition.id.0, partition.leader?)))
            .collect();
        for (node, status) in cluster.iterate_answers() {
            let is_led = |partition| leaders.get(&partition) == Some(&node.id);
            // After a failure, the next round tries again.
            let _ = refresh_symbols(symbols, &node_clients[&node.id], status, is_led);
        }
        let overview = create_overview(self, &cluster, history, symbols);
        let overview = overview.to_string().into();
        Snapshot { overview, symbols: symbols.clone(), node_clients, leaders }
    }
}

fn fetch_samples(
    clients: &BTreeMap<u16, AdminClient>,
    history: &History,
) -> Vec<(u16, NodeSample)> {
    let fetch_sample = |(&node, client): (&u16, &AdminClient)| {
        let client = client.clone().with_timeout(STATUS_TIMEOUT);
        Some((node, client.post_json("/sample", &history.get_cursor(node)).ok()?))
    };
    lotus_admin::map_concurrently(clients, fetch_sample).into_iter().flatten().collect()
}

/// Fetches the symbols of each partition that the node leads and whose count has changed.
fn refresh_symbols(
    symbols: &mut Arc<Symbols>,
    client: &AdminClient,
    status: &NodeStatus,
    is_led: impl Fn(u16) -> bool,
) -> anyhow::Result<()> {
    for replica in &status.partitions {
        let id = replica.partition.0;
        if is_led(id) && symbols.instrument_counts.get(&id) != Some(&replica.instrument_count) {
            let mut listed: Vec<String> = client.get_json(&format!("/partitions/{id}/symbols"))?;
            let symbols = Arc::make_mut(symbols);
            symbols.instrument_counts.insert(id, listed.len());
            listed.retain(|text| text.parse().is_ok_and(|symbol: Symbol| !symbol.is_reserved()));
            symbols.by_partition.insert(id, listed);
        }
    }
    Ok(())
}
