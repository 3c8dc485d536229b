//! The threads that call the routes under `/site` of the venue's other site.
//!
//! One thread waits for the site to get a record. It then starts one for the records, and one for
//! each following partition that this node leads. Each has one request in flight.

use super::site::{CONFIRMATION_QUERY, change_site};
use super::{Api, ApiError};
use anyhow::Context;
use axum::Json;
use axum::extract::State;
use lotus_admin::{SiteLink, read_first_site_record};
use lotus_config::ClusterConfig;
use lotus_node::{EntryRequest, EntryResponse, Node, RecordResponse, SiteChange, SourceSelector};
use lotus_partition::MirrorBatch;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// The least time between the starts of two requests, unless the first has left something behind.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// How often a node that copies no records asks for the other site's role.
const ROLE_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a partition that this node has started to lead is noticed.
const PARTITION_INTERVAL: Duration = Duration::from_millis(200);
/// A partition that gets no connection to a node for this long tries another node.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a batch is kept for the reference data that it needs, and how often that is checked.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Batches grow while they take under half of this, and shrink if they take longer.
const TARGET_TRANSFER_TIME: Duration = Duration::from_secs(2);
const MIN_BATCH_BYTE_COUNT: usize = 64 << 10;
const FIRST_BATCH_BYTE_COUNT: usize = 1 << 20;

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The connections to one node of the other site.
struct NodeLinks {
    permits: Semaphore,
    idle_links: Mutex<Vec<SiteLink>>,
}

/// The connections that this node's partitions share. Operators need the other site's remaining ones.
struct LinkPool {
    config: ClusterConfig,
    max_link_count: usize,
    nodes: Mutex<BTreeMap<SocketAddr, Arc<NodeLinks>>>,
}

impl LinkPool {
    fn new(config: ClusterConfig) -> Self {
        // The whole site takes at most half of a node's connections, if that has this node's limits.
        let site_share = crate::http_server::count_max_connections() / 2;
        let max_link_count = (site_share / config.iterate_members().count().max(1)).max(1);
        Self { config, max_link_count, nodes: Mutex::default() }
    }

    /// Returns the answer of the node at `address`, and how long its transfer has taken.
    async fn fetch_entries(
        &self,
        address: SocketAddr,
        request: &EntryRequest,
    ) -> anyhow::Result<(EntryResponse, Duration)> {
        let create_links = || {
            let permits = Semaphore::new(self.max_link_count);
            Arc::new(NodeLinks { permits, idle_links: Mutex::default() })
        };
        let links = lock_mutex(&self.nodes).entry(address).or_insert_with(create_links).clone();
        let _permit = (tokio::time::timeout(CONNECTION_TIMEOUT, links.permits.acquire()).await)
            .with_context(|| format!("every connection to {address} is busy"))??;
        let (link, start) = (lock_mutex(&links.idle_links).pop(), Instant::now());
        let mut link = link.unwrap_or_else(|| SiteLink::new(&self.config));
        let response = link.call(address, "/site/entries", request)?;
        lock_mutex(&links.idle_links).push(link);
        Ok((response, start.elapsed()))
    }
}

/// Returns the size of the batch after one of `byte_count` bytes whose transfer has taken `duration`.
/// No entry counts before its whole batch has arrived, so a slow link needs small ones.
fn adapt_batch_size(max_byte_count: usize, byte_count: usize, duration: Duration) -> usize {
    let size = if duration > TARGET_TRANSFER_TIME {
        (byte_count as f64 * TARGET_TRANSFER_TIME.div_duration_f64(duration)) as usize
    } else if duration < TARGET_TRANSFER_TIME / 2 {
        max_byte_count.max(2 * byte_count)
    } else {
        max_byte_count
    };
    size.clamp(MIN_BATCH_BYTE_COUNT, MirrorBatch::MAX_BYTE_COUNT)
}

/// The requests of `future` to the other site block its thread.
fn spawn_thread(
    name: &str,
    future: impl Future<Output = ()> + Send + 'static,
) -> std::io::Result<JoinHandle<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    std::thread::Builder::new().name(name.to_owned()).spawn(move || runtime.block_on(future))
}

pub(super) fn start_link(api: Api, config: &ClusterConfig) -> anyhow::Result<()> {
    let (first_record, pool) = (read_first_site_record(config)?, LinkPool::new(config.clone()));
    let pool = Arc::new(pool);
    spawn_thread("site", async move {
        while api.execute(|running| running.node.create_record_request().is_some()).await
            != Ok(true)
        {
            if let Some(record) = first_record.clone() {
                // The control group may have no quorum yet.
                let _ = change_site(State(api.clone()), Json(SiteChange::Initialize(record))).await;
            }
            std::thread::sleep(PARTITION_INTERVAL);
        }
        let mut threads = BTreeMap::<Option<PartitionId>, JoinHandle<()>>::new();
        loop {
            threads.retain(|_, thread| !thread.is_finished());
            let lists = api.execute_on_shards(|_, node| node.list_following_partitions()).await;
            for key in lists.into_iter().flatten().flatten().map(Some).chain([None]) {
                if threads.contains_key(&key) {
                    continue;
                }
                let api = api.clone();
                let thread = match key {
                    Some(partition) => {
                        spawn_thread("mirror", copy_entries(api, pool.clone(), partition))
                    }
                    None => spawn_thread(
                        "site-records",
                        exchange_records(api, SiteLink::new(&pool.config)),
                    ),
                };
                match thread {
                    Ok(thread) => drop(threads.insert(key, thread)),
                    Err(error) => tracing::error!(%error, "cannot start a thread"),
                }
            }
            std::thread::sleep(PARTITION_INTERVAL);
        }
    })?;
    Ok(())
}

fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}

async fn exchange_records(api: Api, mut link: SiteLink) {
    let (mut selector, mut next_role_time) = (SourceSelector::default(), Instant::now());
    let mut is_reachable = true;
    loop {
        let mut next_time = Instant::now() + REQUEST_INTERVAL;
        if let Ok(Some((request, peer))) =
            api.execute(|running| running.node.create_record_request()).await
            && (request.is_copying
                || request.needs_confirmation
                || Instant::now() >= next_role_time)
            && let Some(node) = selector.select_node(&peer)
        {
            let query = if request.needs_confirmation { CONFIRMATION_QUERY } else { "" };
            let path = format!("/site/records?{query}");
            let result = link.call::<RecordResponse>(node.admin_address, &path, &request);
            if !result.as_ref().is_ok_and(|response| response.is_current) {
                selector.record_failure();
            }
            if std::mem::replace(&mut is_reachable, result.is_ok())
                && let Err(error) = &result
            {
                tracing::warn!("a node of the other site does not answer: {error:#}");
            }
            if let Ok(mut response) = result {
                response.request = request;
                next_role_time = Instant::now() + ROLE_INTERVAL;
                if commit_records(&api, response).await == Ok(true) {
                    next_time = Instant::now();
                }
            }
        }
        sleep_until(next_time);
    }
}

/// Commits the changes that `response` requires, and returns whether there were any.
async fn commit_records(api: &Api, mut response: RecordResponse) -> Result<bool, ApiError> {
    let mut has_changed = false;
    while !has_changed || response.has_records() {
        let change;
        (change, response) = api
            .execute(move |running| (running.node.handle_record_response(&mut response), response))
            .await?;
        let Some(change) = change else { break };
        api.submit_change(change).await?;
        has_changed = true;
    }
    Ok(has_changed)
}

/// Returns once this node does not lead `partition`, or that does not follow the other site.
async fn copy_entries(api: Api, pool: Arc<LinkPool>, partition: PartitionId) {
    let (mut selector, mut max_byte_count) = (SourceSelector::default(), FIRST_BATCH_BYTE_COUNT);
    let mut has_failed = false;
    let create_request = move |node: &Node| {
        let is_following = node.list_following_partitions().contains(&partition);
        is_following.then(|| node.create_entry_request(partition))
    };
    while let Ok(Some(request)) = api.execute_on_partition(partition, create_request).await {
        let mut next_time = Instant::now() + REQUEST_INTERVAL;
        if let Some((request, peer)) = request
            && let Some(node) = selector.select_node(&peer)
        {
            let request = EntryRequest { max_byte_count, ..request };
            match pool.fetch_entries(node.admin_address, &request).await {
                Ok((response, duration)) => {
                    has_failed = false;
                    selector.record_response(&response);
                    let byte_count = response.batch.as_ref().map_or(0, MirrorBatch::count_bytes);
                    max_byte_count = adapt_batch_size(max_byte_count, byte_count, duration);
                    if append_entries(&api, request, response).await == Ok(true) {
                        next_time = Instant::now();
                    }
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(%partition, "cannot fetch the other site's entries: {error:#}");
                    }
                    max_byte_count = (max_byte_count / 2).max(MIN_BATCH_BYTE_COUNT);
                    selector.record_failure();
                }
            }
        }
        sleep_until(next_time);
    }
}

/// Returns whether it has proposed all entries of `response`, and the other site has more.
async fn append_entries(
    api: &Api,
    request: EntryRequest,
    EntryResponse { mut batch, .. }: EntryResponse,
) -> Result<bool, ApiError> {
    let is_partial = batch.as_ref().is_ok_and(|it| it.digest.is_none() && !it.entries.is_empty());
    let deadline = Instant::now() + RECORD_TIMEOUT;
    loop {
        let append = move |node: &Node| {
            let is_waiting = batch.as_ref().is_ok_and(|batch| node.is_awaiting_records(batch));
            (is_waiting, node.handle_entries(request, &mut batch), batch)
        };
        let (is_waiting, has_more);
        (is_waiting, has_more, batch) = api.execute_on_partition(request.partition, append).await?;
        // While the reference data keeps changing, a new batch would again be ahead of it.
        if is_waiting && Instant::now() < deadline {
            std::thread::sleep(RECORD_POLL_INTERVAL);
        } else if !has_more {
            return Ok(is_partial && batch.is_ok_and(|batch| batch.entries.is_empty()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_partition::MirrorCursor;
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::atomic::{AtomicUsize, Ordering};

    const REQUEST: EntryRequest = EntryRequest {
        source: [1; 16],
        requester: [2; 16],
        partition: PartitionId(0),
        cursor: MirrorCursor::Activation(1),
        record_version: None,
        progress: None,
        max_byte_count: 1,
    };

    /// Returns a pool of a site with three nodes.
    fn create_pool(directory: &std::path::Path) -> Arc<LinkPool> {
        let options = lotus_admin::LocalClusterOptions {
            node_count: 3,
            partition_count: Some(1),
            settings: Default::default(),
            reference_data: Default::default(),
        };
        let cluster = lotus_admin::LocalCluster::create(directory, &options).unwrap();
        Arc::new(LinkPool::new(cluster.get_config().clone()))
    }

    /// Calls `answer` on a new thread for each connection, after the head of its first request.
    fn start_server(answer: impl Fn(&mut TcpStream) + Clone + Send + 'static) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let answer = answer.clone();
                std::thread::spawn(move || {
                    BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                    answer(&mut stream)
                });
            }
        });
        address
    }

    /// Starts an answer whose body never arrives.
    fn stall_answer(stream: &mut TcpStream) {
        let _ = stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n");
        let _ = std::io::copy(stream, &mut std::io::sink());
    }

    fn start_fetch(pool: Arc<LinkPool>, address: SocketAddr) -> JoinHandle<()> {
        let fetch = async move { assert!(pool.fetch_entries(address, &REQUEST).await.is_err()) };
        spawn_thread("fetch", fetch).unwrap()
    }

    #[test]
    fn leaves_a_node_that_stops_in_the_middle_of_its_answer() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Instant::now());

        start_fetch(create_pool(directory.path()), start_server(stall_answer)).join().unwrap();

        assert!(start.elapsed() < Duration::from_secs(20), "{:?}", start.elapsed());
    }

    #[test]
    fn leaves_half_of_the_connections_of_a_node_to_operators() {
        let (directory, count) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
        let (pool, server_count) = (create_pool(directory.path()), count.clone());
        let address = start_server(move |stream| {
            server_count.fetch_add(1, Ordering::Relaxed);
            stall_answer(stream)
        });
        let threads = Vec::from_iter((0..64).map(|_| start_fetch(pool.clone(), address)));

        threads.into_iter().for_each(|thread| thread.join().unwrap());

        // A thread that starts late may get a connection that an earlier one has given up.
        let max_count = crate::http_server::count_max_connections() / 2 / 3;
        assert!((1..=2 * max_count).contains(&count.load(Ordering::Relaxed)), "{count:?}");
    }

    #[test]
    fn fits_the_batches_to_the_bandwidth() {
        for (bytes_per_second, expected) in [
            (1e3, MIN_BATCH_BYTE_COUNT..=MIN_BATCH_BYTE_COUNT),
            (2e5, 200_000..=400_000),
            (1e8, MirrorBatch::MAX_BYTE_COUNT..=MirrorBatch::MAX_BYTE_COUNT),
        ] {
            let size = (0..5).fold(FIRST_BATCH_BYTE_COUNT, |size, _| {
                adapt_batch_size(
                    size,
                    size,
                    Duration::from_secs_f64(size as f64 / bytes_per_second),
                )
            });

            assert!(expected.contains(&size), "{bytes_per_second} B/s gives {size} bytes");
        }
    }
}
