//! Recomputes old messages and snapshots from the log, in jobs that readers share.
//!
//! Each *lane* is one job thread. Recent gaps, older gaps and snapshots have lanes of their own, so
//! none waits for another kind.

mod snapshot;
mod tasks;
mod trades;

pub(crate) use snapshot::{SnapshotFormat, SnapshotProgress, SnapshotReader, SnapshotRequest};
pub(crate) use tasks::{Account, Ticket};
pub(crate) use trades::TradeSelection;

use crate::FeedServer;
use crate::cursor::Encoding;
use crate::link::{CaptureRequest, Source};
use crate::message_log::{MessageLog, encode_drop_copy};
use lotus_ledger::{ItchChannel, Replay};
use lotus_partition::{ArchivedTrades, CopySearch, HistoryError};
use lotus_protocol::ServerMessage;
use lotus_runtime::{Context, Job, JobQueue, Outcome, Process, Time, Waker};
use lotus_types::PartitionId;
use rtrb::{Consumer, Producer};
use snapshot::Snapshot;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tasks::{MESSAGES_PER_TASK, Task, Tasks};

/// The lane of recent gaps, that of older gaps and of trades, that of archived trades, and those of snapshots.
const LANE_QUEUES: [JobQueue; 6] = {
    use JobQueue::*;
    [Feed, Query, Import, Rebuild(0), Rebuild(1), Rebuild(2)]
};
const ARCHIVE_LANE: usize = 2;
const FIRST_SNAPSHOT_LANE: usize = 3;
/// A gap is recent if it starts within this many messages of those in memory.
const RECENT_MESSAGE_COUNT: u64 = 4 * MESSAGES_PER_TASK;
/// The state behind a snapshot is kept for this long, so that the next replays only newer entries.
const STATE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often results expire, and a firm that was over its limit is considered again.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Once a job has taken this long, the scheduler tests whether the disk hangs.
const SLOW_JOB_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub(crate) struct MessageQuery {
    pub encoding: Encoding,
    pub position: u64,
    end_position: u64,
    /// The number of messages from `position` to the first one in memory.
    missing_count: u64,
    /// Whether an unfinished task may be shared only if it starts at `position`.
    is_exact: bool,
}

impl MessageQuery {
    /// Asks for a prefix of `positions`. Those from `memory_position` on are in memory.
    pub fn new(
        encoding: Encoding,
        positions: std::ops::Range<u64>,
        memory_position: u64,
        is_exact: bool,
    ) -> Self {
        let position = positions.start;
        let end_position = positions.end.min(position.saturating_add(MESSAGES_PER_TASK));
        let missing_count = memory_position.saturating_sub(position);
        Self { encoding, position, end_position, missing_count, is_exact }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Query {
    Messages(MessageQuery),
    /// The books at `time` or later.
    Snapshot {
        format: SnapshotFormat,
        time: Time,
    },
}

pub(crate) enum Output {
    Messages(MessageLog),
    Snapshot(Snapshot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// This replica cannot compute it now.
    Unavailable,
    /// No replica retains it.
    Expired,
    /// Only the archive directory may have it. The task is repeated there, so no reader sees this.
    Archived,
    /// A restore or a forced recovery has discarded the position of the request.
    HistoryLost,
    /// The result was dropped to stay within the memory limit.
    Evicted,
}

impl From<HistoryError> for Failure {
    fn from(error: HistoryError) -> Self {
        if matches!(error, HistoryError::Expired(_)) {
            return Self::Expired;
        } else if !error.is_temporary() {
            tracing::error!(%error, "cannot recompute market data from the log");
        }
        Self::Unavailable
    }
}

/// Runs in a job. `state` is that of the previous snapshot, and becomes that of this one.
fn compute_output(
    query: Query,
    source: Source,
    channel: ItchChannel,
    state: &mut Option<Replay>,
    archived_trades: Option<&mut ArchivedTrades>,
) -> Result<Output, Failure> {
    let log = match (query, source) {
        (
            Query::Snapshot { format: SnapshotFormat::Trades(selection), .. },
            Source::Log(history),
        ) => {
            let page = trades::encode_trade_page(
                (channel.partition, &history),
                selection,
                archived_trades,
            );
            return page.map(Output::Snapshot);
        }
        (Query::Snapshot { format, .. }, Source::Log(history)) => {
            let previous_state = state.take();
            let state = state.insert(history.advance_state(previous_state)?);
            let snapshot = Snapshot::encode(state, channel, format);
            return snapshot.map(Output::Snapshot).ok_or(Failure::Unavailable);
        }
        (Query::Messages(query), Source::Copies(copies)) => {
            MessageLog::from_messages(query.position, copies.into_iter().rev(), encode_drop_copy)
        }
        (Query::Messages(query), Source::Log(history)) => {
            let (position, positions) = (query.position, query.position..query.end_position);
            match query.encoding {
                Encoding::Native => MessageLog::from_messages(
                    position,
                    history.find_feed_messages(positions)?,
                    |message, output| ServerMessage::Feed(message).encode(output),
                ),
                Encoding::Itch => MessageLog::from_messages(
                    position,
                    history.find_itch_messages(channel, position..u64::MAX)?,
                    |message, output| message.encode(output),
                ),
                Encoding::DropCopy(firm) => {
                    let copies = history.find_drop_copies(firm, positions)?;
                    MessageLog::from_messages(position, copies, encode_drop_copy)
                }
            }
        }
        _ => return Err(Failure::Unavailable),
    };
    Ok(Output::Messages(log))
}

/// The tasks and the queues to the scheduler, which outlive the restarts of [`HistoryProcess`].
pub(crate) struct HistoryService {
    process: Waker,
    tasks: RefCell<Tasks>,
    /// Both are indexed by shard.
    requests: RefCell<Vec<Producer<CaptureRequest>>>,
    sources: RefCell<Vec<Consumer<(u64, Source)>>>,
    has_slow_job: Arc<AtomicBool>,
}

impl HistoryService {
    pub fn new(
        process: Waker,
        requests: Vec<Producer<CaptureRequest>>,
        sources: Vec<Consumer<(u64, Source)>>,
        has_slow_job: Arc<AtomicBool>,
    ) -> Self {
        Self {
            process,
            tasks: RefCell::default(),
            requests: requests.into(),
            sources: sources.into(),
            has_slow_job,
        }
    }

    /// See [`Tasks::request_result`].
    pub fn request_result(
        &self,
        partition: PartitionId,
        query: Query,
        account: Account,
        waker: Waker,
        now: Time,
    ) -> Ticket {
        self.process.wake();
        // The result may be ready.
        waker.wake();
        self.tasks.borrow_mut().request_result(partition, query, account, waker, now)
    }

    /// Wakes the process if the scheduler has answered a request.
    pub fn poll_sources(&self) {
        if self.sources.borrow().iter().any(|queue| !queue.is_empty()) {
            self.process.wake();
        }
    }
}

enum Stage {
    /// The request with this id is with the scheduler.
    Capturing(u64),
    Computing(Job<(Result<Output, Failure>, Option<Replay>)>),
}

struct RunningTask {
    task: Rc<Task>,
    stage: Stage,
    /// That of the channel, before the capture.
    reset_count: u64,
}

struct CachedState {
    state: Replay,
    reset_count: u64,
    expiry_time: Time,
}

pub(crate) struct HistoryProcess {
    server: Rc<FeedServer>,
    lanes: [Option<RunningTask>; LANE_QUEUES.len()],
    states: BTreeMap<PartitionId, CachedState>,
    /// What the jobs of `ARCHIVE_LANE` share, and the last time at which one ran.
    archived_trades: Option<(Arc<Mutex<ArchivedTrades>>, Time)>,
}

impl HistoryProcess {
    pub fn new(server: Rc<FeedServer>) -> Self {
        Self { server, lanes: Default::default(), states: BTreeMap::new(), archived_trades: None }
    }

    fn get_reset_count(&self, PartitionId(index): PartitionId) -> u64 {
        self.server.channels[usize::from(index)].reset_count.get()
    }

    fn is_eligible(&self, task: &Task, lane_index: usize) -> bool {
        match task.query {
            Query::Messages(query) => {
                lane_index == usize::from(query.missing_count > RECENT_MESSAGE_COUNT)
            }
            Query::Snapshot { format: SnapshotFormat::Trades(_), .. } => {
                lane_index == if task.is_archived.get() { ARCHIVE_LANE } else { 1 }
            }
            // It waits for the state that a running snapshot of its partition leaves.
            Query::Snapshot { .. } => {
                let mut snapshots = self.lanes[FIRST_SNAPSHOT_LANE..].iter().flatten();
                lane_index >= FIRST_SNAPSHOT_LANE
                    && snapshots.all(|running| running.task.partition != task.partition)
            }
        }
    }

    /// Selects the lane's next task, and asks the scheduler for its source.
    fn start_capture(&self, lane_index: usize, now: Time) -> Option<RunningTask> {
        let HistoryService { tasks, requests, .. } = &self.server.history;
        let mut requests =
            Some(requests.borrow_mut()).filter(|queues| !queues.iter().any(Producer::is_full))?;
        let task = tasks.borrow_mut().start_task(now, |task| self.is_eligible(task, lane_index))?;
        let search = match task.query {
            Query::Messages(MessageQuery {
                encoding: Encoding::DropCopy(firm),
                position,
                missing_count,
                ..
            }) if missing_count <= self.server.options.venue.ring_capacity as u64 => {
                Some(CopySearch::new(firm, position, missing_count as usize))
            }
            _ => None,
        };
        let (id, partition) = (self.server.system.generate_random(), task.partition);
        let needs_current_state = matches!(task.query, Query::Snapshot { .. });
        let _ = requests[self.server.layout.get_partition_shard(partition)].push(CaptureRequest {
            id,
            partition,
            search,
            needs_current_state,
        });
        let reset_count = self.get_reset_count(partition);
        Some(RunningTask { task, stage: Stage::Capturing(id), reset_count })
    }

    /// Starts the job whose request had `id`, unless an earlier process made that request.
    fn start_job(&mut self, id: u64, source: Source, context: &Context<Self>) -> Option<()> {
        let (running, queue) =
            self.lanes.iter_mut().zip(LANE_QUEUES).find_map(|(lane, queue)| {
                let running = lane.as_mut()?;
                matches!(running.stage, Stage::Capturing(own_id) if own_id == id)
                    .then_some((running, queue))
            })?;
        let Task { partition, query, .. } = *running.task;
        // A reset that preceded the capture must be seen before a state is reused.
        self.server.receive_output();
        let reset_count = self.server.channels[usize::from(partition.0)].reset_count.get();
        let cached = match query {
            Query::Snapshot { format: SnapshotFormat::Trades(_), .. } | Query::Messages(_) => None,
            Query::Snapshot { .. } => self.states.remove(&partition),
        };
        let channel =
            ItchChannel { partition, partition_count: self.server.options.partition_count };
        let archived_trades = (running.task.is_archived.get())
            .then(|| self.archived_trades.get_or_insert_default().0.clone());
        let compute = move || {
            // After a panic the reader has no replay, so it is still valid.
            let mut archived_trades = (archived_trades.as_ref())
                .map(|it| it.lock().unwrap_or_else(std::sync::PoisonError::into_inner));
            let cached = cached.filter(|cached| cached.reset_count == reset_count);
            let mut state = cached.map(|cached| cached.state);
            (
                compute_output(query, source, channel, &mut state, archived_trades.as_deref_mut()),
                state,
            )
        };
        running.stage =
            Stage::Computing(context.get_system().spawn_job(queue, context.get_waker(), compute));
        Some(())
    }

    /// A job cannot be interrupted, so while the disk hangs its readers are sent to other replicas.
    fn check_disk(&self, now: Time) {
        let FeedServer { history, inbox, .. } = &*self.server;
        let has_slow_job = (self.lanes.iter().flatten())
            .any(|running| now >= running.task.start_time.get() + SLOW_JOB_DURATION);
        history.has_slow_job.store(has_slow_job, Ordering::Relaxed);
        if has_slow_job && inbox.borrow().is_disk_hung() {
            history.tasks.borrow().fail_unfinished();
        }
    }

    /// Frees the replay of a member that has not asked for its next page.
    fn expire_archived_trades(&mut self, context: &Context<Self>) {
        let Some((_, last_time)) = &mut self.archived_trades else { return };
        if self.lanes[ARCHIVE_LANE].is_some() {
            *last_time = context.get_time();
        } else if context.get_time() >= *last_time + STATE_TIMEOUT {
            let expired = self.archived_trades.take();
            context.get_system().spawn_job(JobQueue::Bulk, Waker::noop(), move || drop(expired));
        }
    }

    fn finish_job(&mut self, lane_index: usize, now: Time) -> Option<()> {
        let Stage::Computing(job) = &self.lanes[lane_index].as_ref()?.stage else { return None };
        let (result, state) = job.try_take()?.unwrap_or((Err(Failure::Unavailable), None));
        let RunningTask { task, reset_count, .. } = self.lanes[lane_index].take()?;
        if let Some(state) = state {
            let cached = CachedState { state, reset_count, expiry_time: now + STATE_TIMEOUT };
            self.states.insert(task.partition, cached);
        }
        if matches!(result, Err(Failure::Archived)) {
            task.queue_for_archive();
            return Some(());
        }
        let byte_count = match &result {
            Ok(Output::Messages(log)) => log.count_bytes(),
            Ok(Output::Snapshot(snapshot)) => snapshot.count_bytes(),
            Err(_) => 0,
        };
        self.server.history.tasks.borrow_mut().finish_task(&task, result, byte_count, now);
        Some(())
    }
}

impl Process for HistoryProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.server.history.tasks.borrow_mut().requeue_running();
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (server, now) = (self.server.clone(), context.get_time());
        let pop_source =
            || server.history.sources.borrow_mut().iter_mut().find_map(|queue| queue.pop().ok());
        while let Some((id, source)) = pop_source() {
            self.start_job(id, source, context);
        }
        server.history.tasks.borrow_mut().remove_unused(now);
        for lane_index in 0..LANE_QUEUES.len() {
            self.finish_job(lane_index, now);
            if self.lanes[lane_index].is_none() {
                self.lanes[lane_index] = self.start_capture(lane_index, now);
            }
        }
        self.check_disk(now);
        for expired in self.states.extract_if(.., |_, cached| now >= cached.expiry_time) {
            context.get_system().spawn_job(JobQueue::Bulk, Waker::noop(), move || drop(expired));
        }
        self.expire_archived_trades(context);
        let has_states = !self.states.is_empty() || self.archived_trades.is_some();
        if !server.history.tasks.borrow().is_empty() || has_states {
            context.set_timer(now + POLL_INTERVAL);
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
