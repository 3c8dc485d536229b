//! The background jobs in which a replica writes and reads its archive, and the pacing of transfers.
//!
//! Live archiving runs in the write queue and everything else in the bulk queue, so neither it nor
//! the write-ahead log waits for a transfer. A job that finds the disk full is repeated, damage
//! becomes a gap, and any other storage error stops the node.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt::Display;
use std::rc::Rc;
use std::time::Duration;

use lotus_journal::{Archive, ArchiveEnd, Entry};
use lotus_runtime::{ExitReason, Job, JobQueue, Time, Waker};

use super::chunk::{
    ArchiveQuery, ArchiveUpdate, Chunk, PIECE_BYTES, UpdateError, apply_update, read_chunk,
};
use super::consensus::{Consensus, Priority};
use super::maintenance::{Maintenance, StepResult};
use super::message::Message;
use super::replicas::Services;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

/// The delay before repeating a job that found the disk full.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time between two pieces of one group, in which the scheduler serves everything else.
const PIECE_INTERVAL: Duration = Duration::from_micros(100);

/// The transfer rate that the replicas of a node share.
#[derive(Default)]
pub(super) struct TransferPacer {
    next_catch_up_time: Cell<Time>,
    next_backfill_time: Cell<Time>,
}

impl TransferPacer {
    /// Reserves `duration` of the node's transfer time, and returns when it starts.
    fn reserve_time(&self, now: Time, duration: Duration, priority: Priority) -> Time {
        let duration = match priority {
            Priority::CatchUp { live_percent } => duration * u32::from(100 - live_percent) / 100,
            _ => duration,
        };
        let reserve = |next_time: &Cell<Time>| {
            let time = now.max(next_time.get());
            next_time.set(time + duration);
            time
        };
        match priority {
            Priority::Urgent => now,
            Priority::CatchUp { .. } => {
                reserve(&self.next_backfill_time);
                reserve(&self.next_catch_up_time)
            }
            Priority::Backfill => reserve(&self.next_backfill_time),
        }
    }
}

/// Returns the index of the first message whose receiver has capacity. Another shard can free
/// capacity at any time, so each receiver is tested once: no message may pass an earlier one to it.
fn find_next_message(
    mut receivers: impl Iterator<Item = NodeId>,
    mut has_capacity: impl FnMut(NodeId) -> bool,
) -> Option<usize> {
    let mut tested_nodes = NodeSet::default();
    receivers.position(|node| {
        let is_first = !tested_nodes.contains(node);
        tested_nodes = tested_nodes | node.into();
        is_first && has_capacity(node)
    })
}

enum BatchOutcome {
    /// The archive ends at this position.
    Archived(ArchiveEnd),
    DiskFull(Vec<Entry>),
}

struct ReadJob {
    to: NodeId,
    nonce: u64,
    job: Job<lotus_journal::Result<Chunk>>,
}

/// Yields the archive's last position, and whether the update is complete.
type UpdateJob = Job<Result<(ArchiveEnd, bool), UpdateError>>;

pub(super) struct Archiver {
    services: Rc<Services>,
    archive: Archive,
    coverage_version: u64,
    batch_job: Option<Job<lotus_journal::Result<BatchOutcome>>>,
    /// A batch that found the disk full, and when to repeat it.
    waiting_batch: Option<(Time, Vec<Entry>)>,
    maintenance: Maintenance,
    maintenance_job: Option<Job<lotus_journal::Result<StepResult>>>,
    /// Updates and the times at which pacing lets them start.
    waiting_updates: VecDeque<(Time, ArchiveUpdate)>,
    update_jobs: VecDeque<UpdateJob>,
    read_jobs: VecDeque<ReadJob>,
    /// The unsent messages of at most two chunks for each peer.
    outbox: VecDeque<(NodeId, Message)>,
    next_piece_time: Time,
}

impl Archiver {
    pub fn new(services: Rc<Services>, archive: Archive) -> Self {
        let Services { system, options, .. } = &*services;
        let (last_index, random) = (archive.get_last_position().index, system.generate_random());
        Self {
            maintenance: Maintenance::new(system.get_time(), options, last_index, random),
            services,
            archive,
            coverage_version: 0,
            batch_job: None,
            waiting_batch: None,
            maintenance_job: None,
            waiting_updates: VecDeque::new(),
            update_jobs: VecDeque::new(),
            read_jobs: VecDeque::new(),
            outbox: VecDeque::new(),
            next_piece_time: Time::ZERO,
        }
    }

    fn spawn_job<R: Send + 'static>(
        &self,
        queue: JobQueue,
        waker: Waker,
        function: impl FnOnce(&Archive) -> R + Send + 'static,
    ) -> Job<R> {
        let archive = self.archive.clone();
        self.services.system.spawn_job(queue, waker, move || function(&archive))
    }

    pub fn start_batch(&mut self, entries: Vec<Entry>, waker: Waker) {
        let append = move |archive: &Archive| match archive.append(&entries) {
            Ok(()) => Ok(BatchOutcome::Archived(archive.get_end())),
            Err(error) if error.is_disk_full() => Ok(BatchOutcome::DiskFull(entries)),
            Err(error) => Err(error),
        };
        self.batch_job = Some(self.spawn_job(JobQueue::Write, waker, append));
    }

    pub fn start_read(&mut self, to: NodeId, nonce: u64, query: ArchiveQuery, waker: Waker) {
        // The peer no longer waits for an earlier chunk.
        self.outbox.retain(|(node, _)| *node != to);
        let max_bytes = self.services.options.catch_up_chunk_bytes;
        let read = move |archive: &Archive| read_chunk(archive, query, max_bytes);
        let job = self.spawn_job(JobQueue::Bulk, waker, read);
        self.read_jobs.push_back(ReadJob { to, nonce, job });
    }

    pub fn schedule_update(&mut self, update: ArchiveUpdate, priority: Priority) {
        let Services { system, options, pacer, .. } = &*self.services;
        let byte_count: usize = match &update {
            ArchiveUpdate::Append(entries) | ArchiveUpdate::FillGap { entries, .. } => {
                entries.pieces.iter().map(|piece| piece.len()).sum()
            }
            ArchiveUpdate::Snapshot(_, pieces) => pieces.iter().map(|piece| piece.len()).sum(),
            ArchiveUpdate::SetFirstIndex(_)
            | ArchiveUpdate::DiscardSnapshots(_)
            | ArchiveUpdate::QuarantineEntries(_)
            | ArchiveUpdate::SetLostGaps(_)
            | ArchiveUpdate::SetLossRecords(_)
            | ArchiveUpdate::Barrier => 0,
        };
        let seconds = byte_count as f64 / options.catch_up_bytes_per_second as f64;
        let time =
            pacer.reserve_time(system.get_time(), Duration::from_secs_f64(seconds), priority);
        self.waiting_updates.push_back((time, update));
    }

    /// Returns whether no job is running, so that a wakeup cannot be for one.
    pub fn is_idle(&self) -> bool {
        self.batch_job.is_none()
            && self.maintenance_job.is_none()
            && self.update_jobs.is_empty()
            && self.read_jobs.is_empty()
    }

    /// Queues a message for the bulk connection.
    pub fn queue_message(&mut self, to: NodeId, message: Message) {
        self.outbox.push_back((to, message));
    }

    /// Returns the next bulk message that may be sent now.
    pub fn take_due_message(&mut self, now: Time) -> Option<(NodeId, Message)> {
        if self.outbox.is_empty() || now < self.next_piece_time {
            return None;
        }
        self.next_piece_time = now + PIECE_INTERVAL;
        let has_capacity = |node| self.services.peers.get_bulk_output_length(node) < PIECE_BYTES;
        let receivers = self.outbox.iter().map(|(node, _)| *node);
        self.outbox.remove(find_next_message(receivers, has_capacity)?)
    }

    /// Starts the jobs whose time has come, and returns when to call this and
    /// [`take_due_message`](Self::take_due_message) again.
    pub fn start_due_jobs(&mut self, now: Time, get_waker: impl Fn() -> Waker) -> Time {
        if let Some((_, entries)) = self.waiting_batch.take_if(|(time, _)| *time <= now) {
            self.start_batch(entries, get_waker());
        }
        if self.maintenance_job.is_none()
            && let Some(step) = self.maintenance.take_due_step(now, &self.services.options)
        {
            let run = move |archive: &Archive| step.run(archive);
            self.maintenance_job = Some(self.spawn_job(JobQueue::Bulk, get_waker(), run));
        }
        while let Some((_, update)) = self.waiting_updates.pop_front_if(|(time, _)| *time <= now) {
            let job = self.spawn_job(JobQueue::Bulk, get_waker(), move |archive| {
                let is_complete = match apply_update(archive, &update) {
                    Ok(()) => true,
                    Err(error) if error.is_fatal() => return Err(error),
                    Err(error) => {
                        tracing::warn!(%error, "cannot store a peer's chunk");
                        false
                    }
                };
                Ok((archive.get_end(), is_complete))
            });
            self.update_jobs.push_back(job);
        }
        let times = [
            self.waiting_batch.as_ref().map(|(time, _)| *time),
            self.maintenance_job.is_none().then(|| self.maintenance.get_deadline()),
            self.waiting_updates.front().map(|(time, _)| *time),
            (!self.outbox.is_empty()).then_some(self.next_piece_time),
        ];
        times.into_iter().flatten().fold(Time::MAX, Time::min)
    }

    /// Reports the completed jobs and any change of the archive's coverage to `consensus`.
    pub fn poll_jobs(&mut self, consensus: &mut Consensus, now: Time) {
        if let Some(outcome) = self.take_result(self.batch_job.as_ref()) {
            self.batch_job = None;
            match outcome {
                BatchOutcome::Archived(last) => consensus.handle_batch_archived(now, last),
                BatchOutcome::DiskFull(entries) => {
                    self.waiting_batch = Some((now + RETRY_DELAY, entries));
                }
            }
        }
        while let Some((last, is_complete)) = self.take_result(self.update_jobs.front()) {
            self.update_jobs.pop_front();
            consensus.set_detached_snapshot(self.archive.get_detached_snapshot());
            consensus.handle_archive_updated(now, last, is_complete);
        }
        while let Some(chunk) = self.take_result(self.read_jobs.front().map(|read| &read.job))
            && let Some(ReadJob { to, nonce, .. }) = self.read_jobs.pop_front()
        {
            consensus.handle_chunk_read(to, nonce, chunk);
        }
        if let Some(result) = self.take_result(self.maintenance_job.as_ref()) {
            self.maintenance_job = None;
            self.maintenance.handle_result(now, result, &self.services.options);
        }
        let is_first_coverage = self.coverage_version == 0;
        if let Some(coverage) = self.archive.poll_coverage(&mut self.coverage_version) {
            if is_first_coverage {
                consensus.set_loss_records(self.archive.list_loss_records());
            }
            self.maintenance.handle_coverage(now, &coverage);
            consensus.set_snapshots(self.archive.list_snapshots());
            consensus.set_coverage(coverage);
        }
    }

    /// Returns the value of a completed job. A failed job stops the node.
    fn take_result<T, E: Display>(&self, job: Option<&Job<Result<T, E>>>) -> Option<T> {
        let reason = match job?.try_take()? {
            Ok(Ok(value)) => return Some(value),
            Ok(Err(error)) => format!("the archive failed: {error}"),
            Err(panic) => format!("the archive failed: {panic}"),
        };
        self.services.system.stop_node(ExitReason::Error(reason));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sends_no_piece_before_an_earlier_one_when_the_link_drains_meanwhile() {
        let mut answers = [false, true].into_iter();

        let index =
            find_next_message([1, 1, 2].map(NodeId).into_iter(), |_| answers.next().unwrap());

        assert_eq!(index, Some(2));
    }
}
