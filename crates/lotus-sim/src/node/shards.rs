//! The further shards of a node, and the channels between all of them.
//!
//! Each shard has its own clock, so it can be in a long turn or a pause while the others run.

use super::jobs::Jobs;
use super::sockets::Thread;
use super::{Incarnation, MAX_ATOMIC_TURN_DURATION, SimulatedNode};
use crate::clock::MachineClock;
use crate::network::Network;
use crate::plan::Plan;
use crate::random::{MICROSECOND, Random};
use lotus_node::{FeedLink, Node, NodeStatus, ShardLink};
use lotus_runtime::{Runtime, RuntimeOptions, System};
use lotus_types::PartitionId;
use std::collections::BTreeMap;

pub(super) struct ShardThread {
    pub node: Node,
    pub runtime: Runtime,
    pub clock: MachineClock,
    pub jobs: Jobs,
    has_unflushed_output: bool,
}

impl ShardThread {
    pub fn start(
        link: ShardLink,
        plan: &Plan,
        clock: MachineClock,
        seed: u64,
    ) -> (Self, Option<FeedLink>) {
        let runtime = Runtime::new(clock.clone(), RuntimeOptions { seed, ..Default::default() });
        let (node, link) = link.start(runtime.get_root_supervisor(), plan.create_rules_parser());
        (Self { node, runtime, clock, jobs: Jobs::default(), has_unflushed_output: true }, link)
    }
}

/// The batches that are on their way. Each channel keeps its order, and has its own delays.
#[derive(Default)]
pub(super) struct Channels {
    /// By true time and serial number.
    deliveries: BTreeMap<(u64, u64), Box<dyn FnOnce()>>,
    /// The time of the last delivery, by sending shard and channel.
    last_times: BTreeMap<(usize, u64), u64>,
    serial: u64,
}

impl Channels {
    pub fn send_batches(
        &mut self,
        (shard, system): (usize, &System),
        plan: &Plan,
        random: &mut Random,
        now: u64,
    ) {
        for delivery in system.take_channel_deliveries() {
            let time = self.last_times.entry((shard, delivery.channel_id)).or_default();
            *time = (now + random.draw_logarithmic(1..=plan.max_channel_delay)).max(*time);
            self.serial += 1;
            self.deliveries.insert((*time, self.serial), delivery.deliver);
        }
    }

    pub fn get_next_time(&self) -> u64 {
        self.deliveries.keys().next().map_or(u64::MAX, |&(time, _)| time)
    }
}

impl Incarnation {
    /// Iterates over the shards, from shard 0 on.
    pub fn iterate_shards(&self) -> impl Iterator<Item = (&Node, &Runtime, &MachineClock)> {
        let others = self.shards.iter().map(|shard| (&shard.node, &shard.runtime, &shard.clock));
        [(&self.node, &self.runtime, &self.clock)].into_iter().chain(others)
    }

    /// Iterates over the runtimes of the shards and of the feed thread.
    pub fn iterate_runtimes(&self) -> impl Iterator<Item = &Runtime> {
        self.iterate_shards().map(|(_, runtime, _)| runtime).chain([&self.feed.runtime])
    }

    pub fn get_status(&self) -> NodeStatus {
        self.node.get_status(self.shards.iter().map(|shard| shard.node.create_shard_report()))
    }

    /// Delivers the due batches, and returns whether shard 0 must wait for a stalled shard.
    pub fn prepare_turns(&mut self, now: u64) -> bool {
        while self.channels.get_next_time() <= now {
            self.channels.deliveries.pop_first().into_iter().for_each(|(_, deliver)| deliver());
        }
        let time = self.clock.convert_to_monotonic_time(now);
        for shard in self.shards.iter().filter(|shard| shard.clock.get_true_time() <= now) {
            shard.node.record_progress(time);
        }
        self.node.find_stalled_shard(time).is_some()
    }
}

impl SimulatedNode {
    /// Runs a turn of each further shard that has work, and schedules their next ones.
    pub(super) fn run_shard_turns(&mut self, plan: &Plan, network: &mut Network, now: u64) {
        let Self {
            incarnation: Some(incarnation),
            faults,
            random,
            host,
            turn_cost,
            reduction_cost,
            ..
        } = self
        else {
            return;
        };
        let Incarnation { shards, channels, sockets, .. } = incarnation;
        let is_disk_hung = faults.hang_count > 0;
        for (shard, index) in shards.iter_mut().zip(1..) {
            let ShardThread { runtime, clock, jobs, has_unflushed_output, .. } = shard;
            let flush_output =
                |runtime: &mut Runtime,
                 jobs: &mut Jobs,
                 network: &mut Network,
                 sockets: &mut super::Sockets,
                 (channels, random): (&mut Channels, &mut Random)| {
                    let now = clock.get_true_time();
                    sockets.flush_output(
                        Thread::Shard(index),
                        *host,
                        network,
                        runtime.get_system(),
                        now,
                    );
                    channels.send_batches((index, runtime.get_system()), plan, random, now);
                    while let Some(job) = runtime.pop_job() {
                        let extra_delay = (faults.job_delay + faults.disk_delay) / 2;
                        let delay_range = 10 * MICROSECOND..=plan.max_job_latency;
                        jobs.add_job(job, now, || {
                            random.draw_logarithmic(delay_range.clone()) + extra_delay
                        });
                    }
                };
            if clock.get_true_time() > now {
                network.wake_host(*host, clock.get_true_time());
                continue;
            }
            clock.advance_to(now);
            clock.set_wall_offset(faults.wall_offset);
            clock.set_costs(plan.activation_cost + faults.activation_cost, *reduction_cost);
            if std::mem::take(has_unflushed_output) {
                flush_output(runtime, jobs, network, sockets, (channels, random));
            }
            sockets.deliver_segments(Thread::Shard(index), network, clock, now);
            if !is_disk_hung {
                jobs.run_due_steps(now);
            }
            let get_timer = |runtime: &Runtime| {
                runtime
                    .get_next_deadline()
                    .map_or(u64::MAX, |time| clock.convert_to_true_time(time))
            };
            if runtime.has_work() || get_timer(runtime) <= now {
                runtime.run_turn_with_flushes(&mut |system| {
                    channels.send_batches((index, system), plan, random, clock.get_true_time())
                });
                clock.advance_to(clock.get_true_time() + *turn_cost);
            }
            *has_unflushed_output = clock.get_true_time() - now > MAX_ATOMIC_TURN_DURATION;
            if !*has_unflushed_output && runtime.get_exit_reason().is_none() {
                flush_output(runtime, jobs, network, sockets, (channels, random));
            }
            let job_time = jobs.get_next_deadline().filter(|_| !is_disk_hung).unwrap_or(u64::MAX);
            let is_ready =
                *has_unflushed_output || runtime.has_work() || runtime.get_exit_reason().is_some();
            let deadline = if is_ready { now + 1 } else { get_timer(runtime).min(job_time) };
            network.wake_host(*host, deadline.max(clock.get_true_time()));
        }
        if !shards.is_empty() {
            network.wake_host(*host, channels.get_next_time());
            network.schedule_next_arrival(*host, now);
        }
    }

    /// Runs an operator's call on every shard, unless the node is stopped or paused.
    pub fn access_shards<R>(&mut self, now: u64, mut call: impl FnMut(&Node) -> R) -> Vec<R> {
        let incarnation = self.get_responsive_incarnation(now);
        incarnation.iter().flat_map(|it| it.iterate_shards()).map(|(node, ..)| call(node)).collect()
    }

    /// Like [`access_venue`](Self::access_venue), on the shard of `partition`.
    pub fn access_partition<R>(
        &mut self,
        now: u64,
        partition: PartitionId,
        call: impl FnOnce(&Node) -> R,
    ) -> Option<R> {
        let incarnation = self.get_responsive_incarnation(now)?;
        let shard = incarnation.node.get_shard_layout().get_partition_shard(partition);
        incarnation.iterate_shards().nth(shard).map(|(node, ..)| call(node))
    }

    /// Stalls one shard of the running node, between two turns.
    #[cfg(test)]
    pub fn stall_shard(&mut self, shard: usize, resume_time: u64) {
        let (_, _, clock) = self.incarnation.as_ref().unwrap().iterate_shards().nth(shard).unwrap();
        clock.advance_to(resume_time);
    }
}
