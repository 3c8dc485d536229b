//! Polls the nodes for the pages of all partitions.
//!
//! Each node has a thread and at most one request in flight, so neither a node that hangs nor a
//! partition that no node serves delays the others.

use super::{PartitionCursor, PartitionReader, REPLAY_ERROR_PREFIX, StreamEvent, StreamPage};
use crate::AdminClient;
use anyhow::{Result, bail, ensure};
use lotus_partition::TradeQuery;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

/// Between two requests for a partition that had nothing more, or that each node has refused.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Once a node's request is this old, its partitions also ask the other nodes.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Request {
    partition: PartitionId,
    /// [`PartitionTask::page_count`] when it was sent. The answer is obsolete once that has changed.
    page_count: u64,
    query: TradeQuery,
    node_index: usize,
    start_time: Instant,
}

struct NodeWorker {
    requests: Sender<Request>,
    request_time: Option<Instant>,
}

/// The attempts since a partition's last page.
#[derive(Default)]
struct Failures {
    first_time: Option<Instant>,
    /// The nodes that have failed or were skipped, with repetitions.
    attempt_count: usize,
    /// The last one of each node.
    errors: BTreeMap<usize, String>,
    is_reported: bool,
}

struct PartitionTask {
    reader: PartitionReader,
    page_count: u64,
    node_index: usize,
    due_time: Instant,
    failures: Failures,
}

impl PartitionTask {
    fn select_next_node(&mut self, node_count: usize, now: Instant) {
        self.node_index = (self.node_index + 1) % node_count;
        self.failures.attempt_count += 1;
        if self.failures.attempt_count.is_multiple_of(node_count) {
            self.due_time = now + POLL_INTERVAL;
        }
    }
}

/// Reads the events of every partition from whichever node can answer.
pub struct StreamReader {
    workers: Vec<NodeWorker>,
    responses: Receiver<(Request, Result<StreamPage>)>,
    tasks: Vec<PartitionTask>,
    /// How long all nodes may fail.
    timeout: Duration,
    last_page_time: Instant,
}

/// Returns the first answer of any node.
fn fetch_partition_count(clients: &[AdminClient], timeout: Duration) -> Result<u16> {
    let ((sender, receiver), start) = (channel(), Instant::now());
    for (client, sender) in clients.iter().map(|client| (client.clone(), sender.clone())) {
        std::thread::spawn(move || {
            sender.send(crate::broadcast::retry_until(
                timeout.saturating_sub(start.elapsed()),
                || client.get_json("/stream"),
            ))
        });
    }
    let mut errors = Vec::new();
    for result in receiver.iter().take(clients.len()) {
        match result {
            Ok(count) => return Ok(count),
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    bail!("no node answers:\n{}", errors.join("\n"))
}

impl StreamReader {
    /// Asks `clients` for the number of partitions.
    pub fn connect(
        clients: Vec<AdminClient>,
        includes_orders: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let partition_count = fetch_partition_count(&clients, timeout)?;
        let ((sender, responses), now) = (channel(), Instant::now());
        let create_task = |id: u16| PartitionTask {
            reader: PartitionReader::new(PartitionId(id), includes_orders, Default::default()),
            page_count: 0,
            node_index: usize::from(id) % clients.len(),
            due_time: now,
            failures: Failures::default(),
        };
        let tasks = (0..partition_count).map(create_task).collect();
        let start_worker = |client: AdminClient| {
            let ((requests, receiver), sender) = (channel::<Request>(), sender.clone());
            std::thread::spawn(move || {
                receiver.iter().all(|request| {
                    let path = format!("/stream/{}", request.partition);
                    sender.send((request, client.post_json(&path, &request.query))).is_ok()
                })
            });
            NodeWorker { requests, request_time: None }
        };
        let workers = clients.into_iter().map(start_worker).collect();
        Ok(Self { workers, responses, tasks, timeout, last_page_time: now })
    }

    /// Returns the number of partitions.
    pub fn get_partition_count(&self) -> usize {
        self.tasks.len()
    }

    /// Returns a cursor for each partition, after the events that were yielded.
    pub fn list_cursors(&self) -> Vec<PartitionCursor> {
        self.tasks.iter().map(|task| task.reader.cursor.clone()).collect()
    }

    /// Continues from the result of [`list_cursors`](Self::list_cursors).
    pub fn set_cursors(&mut self, cursors: Vec<PartitionCursor>) {
        for (task, cursor) in self.tasks.iter_mut().zip(cursors) {
            task.reader.cursor = cursor;
            (task.page_count, task.due_time) = (task.page_count + 1, Instant::now());
        }
    }

    /// Starts at `first_day_number`. The default is the earliest day of the partitions that answer.
    pub fn start_at_day(&mut self, first_day_number: Option<u32>) -> Result<()> {
        let day_number = loop {
            let node_count = self.workers.len();
            let is_asked = |task: &PartitionTask| {
                task.page_count > 0 || task.failures.attempt_count >= node_count
            };
            let answered_tasks = self.tasks.iter().filter(|task| task.page_count > 0);
            let current = answered_tasks.map(|task| task.reader.cursor.history.day_number).min();
            match first_day_number.or(current.filter(|_| self.tasks.iter().all(is_asked))) {
                Some(day_number) => break day_number,
                None => _ = self.poll_events(|_, _, _| Ok(true))?,
            }
        };
        let mut cursors = self.list_cursors();
        cursors.iter_mut().for_each(|cursor| cursor.position.day_number = day_number);
        self.tasks.iter_mut().for_each(|task| task.failures.is_reported = false);
        self.set_cursors(cursors);
        Ok(())
    }

    /// Sends the due requests, oldest first. Returns the time until the next one is due.
    fn send_requests(&mut self) -> Duration {
        let (now, node_count) = (Instant::now(), self.workers.len());
        let mut due_tasks = Vec::from_iter(self.tasks.iter_mut().filter(|it| it.due_time <= now));
        due_tasks.sort_by_key(|task| task.due_time);
        for task in due_tasks {
            while task.due_time <= now {
                let worker = &mut self.workers[task.node_index];
                match worker.request_time {
                    Some(time) if now - time < HEDGE_DELAY => break,
                    Some(_) => task.select_next_node(node_count, now),
                    None => {
                        let request = Request {
                            partition: task.reader.partition,
                            page_count: task.page_count,
                            query: task.reader.create_query(),
                            node_index: task.node_index,
                            start_time: now,
                        };
                        worker.requests.send(request).expect("a worker runs until this is dropped");
                        worker.request_time = Some(now);
                    }
                }
            }
        }
        let due_times = self.tasks.iter().map(|task| task.due_time).filter(|&time| time > now);
        due_times.min().map_or(POLL_INTERVAL, |time| time - now)
    }

    /// Waits briefly for one page. Passes its events with their partition and day to `visit`, until
    /// that returns false after one. Returns a warning once a partition has had no page for the timeout.
    ///
    /// Fails instead if no other partition has had one either, or if its history cannot be read.
    pub fn poll_events(
        &mut self,
        mut visit: impl FnMut(PartitionId, u32, StreamEvent) -> Result<bool>,
    ) -> Result<Option<String>> {
        // After a slow `visit`, a node whose answer is queued must not count as hung.
        let response = self.responses.try_recv().ok().or_else(|| {
            let timeout = self.send_requests();
            self.responses.recv_timeout(timeout).ok()
        });
        let Some((request, result)) = response else { return Ok(None) };
        let Request { partition, node_index, .. } = request;
        self.workers[node_index].request_time = None;
        let task = &mut self.tasks[usize::from(partition.0)];
        if request.page_count != task.page_count {
            return Ok(None);
        }
        let page = match result.and_then(|page| task.reader.check_replica(&page).map(|()| page)) {
            Ok(page) => page,
            Err(error) => return self.handle_error(request, error),
        };
        (task.page_count, task.node_index) = (task.page_count + 1, node_index);
        task.failures = Failures::default();
        let has_more = task.reader.handle_page(page, |day, event| visit(partition, day, event))?;
        self.last_page_time = Instant::now();
        task.due_time = self.last_page_time + if has_more { Duration::ZERO } else { POLL_INTERVAL };
        Ok(None)
    }

    fn handle_error(&mut self, request: Request, error: anyhow::Error) -> Result<Option<String>> {
        let (partition, node_count) = (request.partition, self.workers.len());
        let task = &mut self.tasks[usize::from(partition.0)];
        if task.node_index == request.node_index {
            task.select_next_node(node_count, Instant::now());
        }
        let Failures { first_time, attempt_count, errors, is_reported } = &mut task.failures;
        errors.insert(request.node_index, format!("{error:#}"));
        let duration = first_time.get_or_insert(request.start_time).elapsed();
        if duration < self.timeout || *attempt_count < node_count {
            return Ok(None);
        }
        let causes = Vec::from_iter(errors.values().map(String::as_str)).join("\n");
        ensure!(
            self.last_page_time.elapsed() < self.timeout && !causes.contains(REPLAY_ERROR_PREFIX),
            "no node answers for partition {partition}:\n{causes}"
        );
        Ok((!std::mem::replace(is_reported, true)).then(|| {
            format!(
                "the events of partition {partition} wait, because no node serves it:\n{causes}"
            )
        }))
    }
}
