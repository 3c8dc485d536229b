//! The feed thread of a node: a second runtime, which also runs while the scheduler is stalled.

use super::Incarnation;
use super::jobs::Jobs;
use super::sockets::Thread;
use crate::clock::MachineClock;
use crate::network::Network;
use crate::plan::Plan;
use crate::random::MICROSECOND;
use lotus_node::{FeedLink, FeedServer};
use lotus_runtime::{Runtime, RuntimeOptions};
use std::rc::Rc;

pub(super) struct FeedThread {
    server: Rc<FeedServer>,
    pub runtime: Runtime,
    clock: MachineClock,
    jobs: Jobs,
    /// The true time until which the thread is stalled.
    resume_time: u64,
    job_count: u64,
    /// How often the scheduler has woken this thread.
    signal_count: u64,
}

impl FeedThread {
    pub fn start(
        links: Vec<FeedLink>,
        layout: lotus_types::ShardLayout,
        clock: MachineClock,
        options: RuntimeOptions,
    ) -> Self {
        let runtime = Runtime::new(clock.clone(), options);
        let server = FeedServer::start(runtime.get_root_supervisor(), links, layout);
        Self {
            server,
            runtime,
            clock,
            jobs: Jobs::default(),
            resume_time: 0,
            job_count: 0,
            signal_count: 0,
        }
    }
}

impl super::SimulatedNode {
    /// Runs a turn of the feed thread, and schedules its next one.
    pub(super) fn run_feed_turn(&mut self, plan: &Plan, network: &mut Network, now: u64) {
        let Some(Incarnation { feed, sockets, .. }) = &mut self.incarnation else { return };
        let FeedThread { server, runtime, clock, jobs, resume_time, job_count, signal_count } =
            feed;
        if now < *resume_time {
            return network.wake_host(self.host, *resume_time);
        }
        // On a slow processor, a turn takes as long as this many activations of the scheduler.
        *resume_time = now + 16 * self.faults.activation_cost;
        clock.advance_to(now);
        sockets.deliver_segments(Thread::Feed, network, clock, now);
        let is_disk_hung = self.faults.hang_count > 0;
        if !is_disk_hung {
            jobs.run_due_steps(now);
        }
        *signal_count += u64::from(server.poll_signal());
        runtime.run_turn();
        sockets.flush_output(Thread::Feed, self.host, network, runtime.get_system(), now);
        while let Some(job) = runtime.pop_job() {
            let extra_delay = (self.faults.job_delay + self.faults.disk_delay) / 2;
            *job_count += 1;
            jobs.add_job(job, now, || {
                self.random.draw_logarithmic(10 * MICROSECOND..=plan.max_job_latency) + extra_delay
            });
        }
        let deadlines = [
            runtime.has_work().then_some(now),
            runtime.get_next_deadline().map(|time| clock.convert_to_true_time(time)),
            jobs.get_next_deadline().filter(|_| !is_disk_hung),
        ];
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(u64::MAX);
        network.wake_host(self.host, deadline.max(now + self.turn_cost));
    }
}

#[cfg(test)]
impl super::SimulatedNode {
    /// Stalls only the feed thread of the running node.
    pub fn stall_feed(&mut self, resume_time: u64) {
        self.incarnation.as_mut().unwrap().feed.resume_time = resume_time;
    }

    /// Stalls only the shards of the running node, between two turns.
    pub fn stall_scheduler(&mut self, resume_time: u64) {
        let shards = self.incarnation.as_ref().unwrap().iterate_shards();
        shards.for_each(|(_, _, clock)| clock.advance_to(resume_time));
    }

    /// Returns how often the scheduler of the running node has woken its feed thread, and the true
    /// time of that thread's next timer.
    pub fn get_feed_wakeups(&self) -> (u64, Option<u64>) {
        let FeedThread { runtime, clock, signal_count, .. } =
            &self.incarnation.as_ref().unwrap().feed;
        (*signal_count, runtime.get_next_deadline().map(|time| clock.convert_to_true_time(time)))
    }

    /// Returns how many jobs the feed thread of the running node has started.
    pub fn count_feed_jobs(&self) -> u64 {
        self.incarnation.as_ref().unwrap().feed.job_count
    }
}
