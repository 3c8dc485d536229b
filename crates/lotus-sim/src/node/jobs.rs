//! The background threads of a node: FIFO queues whose jobs run inline at a virtual time.
//!
//! A job's effects happen at one random time and its completion arrives at a later one, so a crash
//! can fall between them.

use lotus_runtime::{JobCompletion, JobQueue, JobRequest, JobTask};
use std::collections::VecDeque;

enum Step {
    Run(JobTask),
    Complete(JobCompletion),
}

#[derive(Default)]
pub(super) struct Jobs {
    /// Steps with their due times, which do not decrease within a queue.
    queues: [VecDeque<(u64, Step)>; JobQueue::ALL.len()],
}

impl Jobs {
    pub fn add_job(&mut self, job: JobRequest, now: u64, mut draw_delay: impl FnMut() -> u64) {
        let queue = &mut self.queues[job.queue.get_index()];
        for step in [Step::Run(job.task), Step::Complete(job.completion)] {
            let start_time = queue.back().map_or(now, |(time, _)| now.max(*time));
            queue.push_back((start_time + draw_delay(), step));
        }
    }

    pub fn run_due_steps(&mut self, now: u64) {
        for queue in &mut self.queues {
            while let Some((_, step)) = queue.pop_front_if(|(time, _)| *time <= now) {
                match step {
                    Step::Run(task) => task.run(),
                    Step::Complete(completion) => completion.complete(),
                }
            }
        }
    }

    /// Returns when the last job of `queue` completes, or 0 if it is empty.
    pub fn get_end_time(&self, queue: JobQueue) -> u64 {
        self.queues[queue.get_index()].back().map_or(0, |(time, _)| *time)
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        self.queues.iter().filter_map(|queue| Some(queue.front()?.0)).min()
    }
}

#[cfg(test)]
impl super::SimulatedNode {
    /// Adds a job that occupies `queue` for `duration` on every shard. The node must be running.
    pub fn occupy_job_queue(&mut self, queue: JobQueue, now: u64, duration: u64) {
        let super::Incarnation { runtime, jobs, shards, .. } = self.incarnation.as_mut().unwrap();
        let others = shards.iter_mut().map(|shard| (&mut shard.runtime, &mut shard.jobs));
        for (runtime, jobs) in others.chain([(runtime, jobs)]) {
            // An operator's call can have spawned jobs since the last turn.
            while let Some(job) = runtime.pop_job() {
                jobs.add_job(job, now, || 0);
            }
            runtime.get_system().spawn_job(queue, lotus_runtime::Waker::noop(), || {});
            jobs.add_job(runtime.pop_job().unwrap(), now, || duration / 2);
        }
    }
}
