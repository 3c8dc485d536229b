//! The background jobs in which a replica writes and reads its archive.
//!
//! The state machine has at most one batch, one incoming chunk and one read for each peer
//! outstanding. A storage error stops the node, whose next start repairs any damage.

use std::error::Error;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use lotus_journal::{Archive, Entry, LogPosition};
use lotus_runtime::{ExitReason, Job, JobQueue, Time, Waker};

use super::codec::{decode_entries, encode_entries};
use super::consensus::{Consensus, EncodedChunk};
use super::replicas::Services;
use crate::NodeId;

type JobResult<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// An append to the archive, which yields the archive's last position.
type AppendJob = Job<JobResult<LogPosition>>;

struct ReadJob {
    to: NodeId,
    previous_index: u64,
    job: Job<JobResult<Bytes>>,
}

pub(super) struct Archiver {
    services: Rc<Services>,
    archive: Archive,
    batch_job: Option<AppendJob>,
    /// A received chunk and the time at which pacing lets it be stored.
    waiting_chunk: Option<(Time, EncodedChunk)>,
    chunk_job: Option<AppendJob>,
    read_jobs: Vec<ReadJob>,
}

impl Archiver {
    pub fn new(services: Rc<Services>, archive: Archive) -> Self {
        let read_jobs = Vec::new();
        Self { services, archive, batch_job: None, waiting_chunk: None, chunk_job: None, read_jobs }
    }

    fn spawn_append(
        &self,
        waker: Waker,
        get_entries: impl FnOnce() -> Vec<Entry> + Send + 'static,
    ) -> AppendJob {
        let archive = self.archive.clone();
        self.services.system.spawn_job(JobQueue::Write, waker, move || {
            archive.append(&get_entries())?;
            Ok(archive.get_last_position())
        })
    }

    pub fn start_batch(&mut self, entries: Vec<Entry>, waker: Waker) {
        self.batch_job = Some(self.spawn_append(waker, || entries));
    }

    pub fn start_read(&mut self, to: NodeId, previous_index: u64, waker: Waker) {
        let archive = self.archive.clone();
        let max_bytes = self.services.options.catch_up_chunk_bytes;
        let job = self.services.system.spawn_job(JobQueue::Query, waker, move || {
            let mut payload = Vec::new();
            encode_entries(&archive.read(previous_index + 1, max_bytes)?, &mut payload);
            Ok(payload.into())
        });
        self.read_jobs.push(ReadJob { to, previous_index, job });
    }

    /// Gives `chunk` the node's next slot at the catch-up rate, or no delay if it is not paced.
    pub fn schedule_chunk(&mut self, chunk: EncodedChunk, is_paced: bool) {
        let Services { system, options, next_chunk_time, .. } = &*self.services;
        let mut time = system.get_time();
        if is_paced {
            time = time.max(next_chunk_time.get());
            let seconds = chunk.payload.len() as f64 / options.catch_up_bytes_per_second as f64;
            next_chunk_time.set(time + Duration::from_secs_f64(seconds));
        }
        self.waiting_chunk = Some((time, chunk));
    }

    /// Starts storing the waiting chunk if its time has come, and otherwise returns that time.
    pub fn start_due_chunk(&mut self, now: Time, waker: Waker) -> Option<Time> {
        if let Some((_, chunk)) = self.waiting_chunk.take_if(|(time, _)| *time <= now) {
            self.chunk_job = Some(self.spawn_append(waker, move || {
                let previous = LogPosition { term: 0, index: chunk.previous_index };
                decode_entries(&chunk.payload, previous, chunk.max_term).unwrap_or_else(|error| {
                    tracing::error!(%error, "dropped a catch-up chunk");
                    Vec::new()
                })
            }));
        }
        self.waiting_chunk.as_ref().map(|(time, _)| *time)
    }

    /// Reports the completed jobs to `consensus`.
    pub fn poll_jobs(&mut self, consensus: &mut Consensus, now: Time) {
        if let Some(last) = take_append_result(&mut self.batch_job, &self.services) {
            consensus.handle_batch_archived(now, last);
        }
        if let Some(last) = take_append_result(&mut self.chunk_job, &self.services) {
            consensus.handle_chunk_archived(now, last);
        }
        self.read_jobs.retain(|ReadJob { to, previous_index, job }| {
            let Some(result) = take_result(job) else { return true };
            let payload = result.unwrap_or_else(|error| {
                tracing::error!(%to, previous_index, %error, "cannot read the archive for a peer");
                if error.is::<lotus_journal::Error>() {
                    let reason = format!("cannot read the archive for node {to}: {error}");
                    self.services.system.stop_node(ExitReason::Error(reason));
                }
                Bytes::new()
            });
            consensus.handle_chunk_read(*to, *previous_index, payload);
            false
        });
    }
}

fn take_result<T>(job: &Job<JobResult<T>>) -> Option<JobResult<T>> {
    job.try_take().map(|result| result?)
}

fn take_append_result(job: &mut Option<AppendJob>, services: &Services) -> Option<LogPosition> {
    let result = take_result(job.as_ref()?)?;
    *job = None;
    let stop_node = |error| {
        let reason = ExitReason::Error(format!("cannot append to the archive: {error}"));
        services.system.stop_node(reason);
    };
    result.map_err(stop_node).ok()
}
