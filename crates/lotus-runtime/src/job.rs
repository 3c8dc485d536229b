//! The port for blocking or long work, which a driver runs off the scheduler thread.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::{Arc, mpsc};

use crate::process::get_panic_message;
use crate::{System, Waker};

/// A FIFO queue of jobs that run one at a time. Its users bound it by limiting their open jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobQueue {
    /// File writes and syncs, at normal CPU priority.
    Write,
    /// The write-ahead log's own work, at normal CPU priority. No slow archive may delay it.
    Log,
    /// Long computations, at low CPU priority.
    Compute,
    /// Reads on behalf of clients, at low CPU priority.
    Query,
    /// Steps of long reads for clients and operators, at low CPU priority.
    Scan,
    /// Reads on behalf of subscribers, at low CPU priority. A job that is dropped before its start
    /// is skipped, so a subscriber that reconnects in a loop leaves no backlog.
    Feed,
    /// Short computations, and short steps of long copies and scans of files, at low CPU priority.
    Bulk,
    /// Copies to storage outside the node, at low CPU priority. That storage may hang.
    Export,
    /// Computations that a start waits for, at low CPU priority. The value selects one of four queues.
    Rebuild(u16),
    /// The planning of the layout, at low CPU priority. No job here may use a disk, which can hang.
    Plan,
    /// Writes of recorded output, at normal CPU priority, because a backlog is costly to recompute.
    Record,
    /// Replays that record missing output, at low CPU priority.
    Recompute,
    /// Members' reads of storage outside the node, at low CPU priority. They may hang or take minutes.
    Import,
}

impl JobQueue {
    /// All queues, in the order of their indexes.
    pub const ALL: [JobQueue; 16] = {
        use JobQueue::*;
        [
            Write,
            Compute,
            Query,
            Bulk,
            Rebuild(0),
            Rebuild(1),
            Rebuild(2),
            Rebuild(3),
            Feed,
            Export,
            Scan,
            Log,
            Plan,
            Record,
            Recompute,
            Import,
        ]
    };

    /// Returns the queue's index in [`ALL`](Self::ALL).
    pub fn get_index(self) -> usize {
        match self {
            Self::Write => 0,
            Self::Compute => 1,
            Self::Query => 2,
            Self::Bulk => 3,
            Self::Rebuild(key) => 4 + usize::from(key % 4),
            Self::Feed => 8,
            Self::Export => 9,
            Self::Scan => 10,
            Self::Log => 11,
            Self::Plan => 12,
            Self::Record => 13,
            Self::Recompute => 14,
            Self::Import => 15,
        }
    }
}

/// The message of a panic inside a job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("job panicked: {0}")]
pub struct JobPanic(pub String);

/// The future result of a job. Dropping it discards the result; the job still runs, except in
/// [`JobQueue::Feed`].
pub struct Job<R> {
    result: mpsc::Receiver<Result<R, JobPanic>>,
    is_complete: Rc<Cell<bool>>,
    /// Shows the task that its result is still awaited.
    _interest: Arc<()>,
}

impl<R> Job<R> {
    /// Returns the result, once, after the job has completed.
    pub fn try_take(&self) -> Option<Result<R, JobPanic>> {
        if self.is_complete.get() { self.result.try_recv().ok() } else { None }
    }
}

/// A job as the driver receives it from [`Runtime::pop_job`](crate::Runtime::pop_job).
pub struct JobRequest {
    /// The queue to run it in.
    pub queue: JobQueue,
    /// The part that can move to another thread.
    pub task: JobTask,
    /// The part that stays on the scheduler thread.
    pub completion: JobCompletion,
}

/// The work of a job.
pub struct JobTask(Box<dyn FnOnce() + Send>);

impl JobTask {
    /// Runs the job and stores its result or panic.
    pub fn run(self) {
        (self.0)();
    }
}

/// Publishes the result of a job.
pub struct JobCompletion {
    waker: Waker,
    is_complete: Rc<Cell<bool>>,
}

impl JobCompletion {
    /// Makes the result available and fires the waker. Call it after [`JobTask::run`] returned.
    pub fn complete(self) {
        self.is_complete.set(true);
        self.waker.wake();
    }
}

impl System {
    /// Runs `function` after the earlier jobs of `queue`, then fires `waker`.
    pub fn spawn_job<R: Send + 'static>(
        &self,
        queue: JobQueue,
        waker: Waker,
        function: impl FnOnce() -> R + Send + 'static,
    ) -> Job<R> {
        let (sender, result) = mpsc::sync_channel(1);
        let interest = Arc::new(());
        let weak_interest = Arc::downgrade(&interest);
        let task = JobTask(Box::new(move || {
            if queue == JobQueue::Feed && weak_interest.strong_count() == 0 {
                return;
            }
            let result = catch_unwind(AssertUnwindSafe(function));
            // The send fails only if the `Job` was dropped.
            let _ = sender.send(result.map_err(|payload| JobPanic(get_panic_message(&*payload))));
        }));
        let is_complete = Rc::new(Cell::new(false));
        if !self.is_stopped() {
            let completion = JobCompletion { waker, is_complete: is_complete.clone() };
            self.inner.jobs.borrow_mut().push_back(JobRequest { queue, task, completion });
        }
        Job { result, is_complete, _interest: interest }
    }
}
