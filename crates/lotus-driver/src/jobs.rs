//! One background thread for each job queue.
//!
//! The threads are never joined: storage tolerates a crash at any point, and a hung disk must not
//! keep the node from exiting.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use lotus_runtime::{JobCompletion, JobQueue, JobRequest, JobTask};

struct Worker {
    tasks: mpsc::Sender<JobTask>,
    /// One for each task that was sent and has not been completed, oldest first.
    completions: VecDeque<JobCompletion>,
    /// How many of those tasks have run.
    finished_count: Arc<AtomicUsize>,
}

impl Worker {
    fn spawn(queue: JobQueue, waker: Arc<mio::Waker>) -> io::Result<Worker> {
        let (tasks, receiver) = mpsc::channel::<JobTask>();
        let finished_count = Arc::new(AtomicUsize::new(0));
        let counter = finished_count.clone();
        thread::Builder::new().name(format!("job-{queue:?}").to_lowercase()).spawn(move || {
            #[cfg(target_os = "linux")]
            if !matches!(queue, JobQueue::Write | JobQueue::Log | JobQueue::Record) {
                lower_thread_priority();
            }
            for task in receiver {
                task.run();
                counter.fetch_add(1, Ordering::Release);
                // Without the wakeup, the scheduler sees the count after its bounded sleep.
                let _ = waker.wake();
            }
        })?;
        Ok(Worker { tasks, completions: VecDeque::new(), finished_count })
    }
}

/// Leaves the thread about a tenth of a contended core, so that a rebuild still finishes.
#[cfg(target_os = "linux")]
fn lower_thread_priority() {
    const NICE_INCREMENT: i32 = 10;
    // On Linux the nice value belongs to the calling thread.
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of a job thread");
    }
}

pub(crate) struct JobThreads {
    /// Indexed by `JobQueue`.
    workers: [Option<Worker>; JobQueue::ALL.len()],
    waker: Arc<mio::Waker>,
}

impl JobThreads {
    /// `waker` interrupts the driver's sleep when a job has finished. A queue's thread starts with
    /// its first job.
    pub fn new(waker: Arc<mio::Waker>) -> JobThreads {
        JobThreads { workers: Default::default(), waker }
    }

    /// Starts every thread now, for a caller that must not wait later or will be pinned to a CPU.
    pub fn spawn_all(&mut self) -> io::Result<()> {
        JobQueue::ALL.into_iter().try_for_each(|queue| self.get_or_spawn_worker(queue).map(drop))
    }

    fn get_or_spawn_worker(&mut self, queue: JobQueue) -> io::Result<&mut Worker> {
        Ok(match &mut self.workers[queue.get_index()] {
            Some(worker) => worker,
            slot => slot.insert(Worker::spawn(queue, self.waker.clone())?),
        })
    }

    pub fn submit_job(&mut self, request: JobRequest) -> io::Result<()> {
        let worker = self.get_or_spawn_worker(request.queue)?;
        worker.tasks.send(request.task).expect("a job thread catches panics, so it is running");
        worker.completions.push_back(request.completion);
        Ok(())
    }

    pub fn complete_jobs(&mut self) {
        for worker in
            self.workers.iter_mut().flatten().filter(|worker| !worker.completions.is_empty())
        {
            let finished_count = worker.finished_count.swap(0, Ordering::Acquire);
            worker.completions.drain(..finished_count).for_each(JobCompletion::complete);
        }
    }
}
