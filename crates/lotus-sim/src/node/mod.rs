//! One machine: a disk, a clock and, while it is up, an OS process that runs the real node code.
//!
//! This module plays the part of the I/O driver and of the service manager. A node that exits is
//! restarted, but the exit is a violation unless a fault explains it.

mod disk;
mod feed;
mod jobs;
mod shards;
mod sockets;

pub(crate) use disk::Damage;

use crate::clock::MachineClock;
use crate::market::run_market_pass;
use crate::network::{HostIndex, Network};
use crate::plan::{DATA_DIRECTORY, Plan};
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use disk::Disk;
use feed::FeedThread;
use jobs::Jobs;
use lotus_journal::{MemoryFileSystem, SimulatedLogBackend, create_store};
use lotus_node::{Node, NodeStatus};
use lotus_partition::{MarketRequest, MarketStatus, UnconfirmedChoice};
use lotus_replication::GroupStatus;
use lotus_runtime::{
    ExitReason, MAX_ACTIVATION_REDUCTIONS, ProcessHandle, ProcessTree, Runtime, RuntimeOptions,
    Time,
};
use lotus_types::{PartitionId, Symbol};
use shards::{Channels, ShardThread};
use sockets::{Sockets, Thread};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

const RESTART_DELAY: u64 = 50 * MILLISECOND;
/// The cost of the system calls of one turn.
const TURN_COST: u64 = 2 * MICROSECOND;
/// The output of a longer turn waits for its end as an event, so that a crash can discard it.
const MAX_ATOMIC_TURN_DURATION: u64 = MILLISECOND;

/// The conditions that faults impose on a node. A count is the number of active faults of a kind.
#[derive(Default)]
pub(crate) struct NodeFaults {
    pub stop_count: i32,
    pub pause_count: i32,
    pub hang_count: i32,
    pub disk_delay: u64,
    /// The inverse of the log's bandwidth, or 0 if that is unlimited.
    pub disk_ns_per_byte: u64,
    pub job_delay: u64,
    pub activation_cost: u64,
    pub wall_offset: i64,
}

/// One run of the node's OS process. `node`, `runtime`, `clock` and `jobs` are those of shard 0.
struct Incarnation {
    node: Node,
    runtime: Runtime,
    shards: Vec<ShardThread>,
    channels: Channels,
    feed: FeedThread,
    clock: MachineClock,
    sockets: Sockets,
    jobs: Jobs,
    /// Works in true time.
    log_backend: SimulatedLogBackend,
    has_unflushed_output: bool,
    /// Whether the disk was failing at some time during this run. A full disk excuses no exit.
    has_seen_disk_fault: bool,
    injected_crash_count: u32,
}

pub(crate) struct SimulatedNode {
    pub faults: NodeFaults,
    /// Whether the machine has yet to join, was removed, or is lost permanently.
    pub is_absent: bool,
    /// When this incarnation's last slowed write job completes. That can be after the fault's end.
    pub slow_write_end_time: u64,
    /// Until the node has this layout, it may not know which replicas it must recover.
    pub newest_layout_version: u64,
    /// The virtual time that the system calls of one turn take.
    pub turn_cost: u64,
    /// The virtual time that a reduction takes. With 0, the node has no limit to its throughput.
    pub reduction_cost: u64,
    /// The number of turns, and the real time that they took, which influences nothing.
    pub turn_count: u64,
    pub turn_duration: Duration,
    /// Whether an operator has forced a recovery, and so sees unconfirmed requests.
    pub is_operator_present: bool,
    /// What that operator chooses for them.
    pub unconfirmed_choice: Option<UnconfirmedChoice>,
    /// A key whose long name the node lacks, although all simulated nodes share one table of names.
    #[cfg(test)]
    pub hidden_key: Option<Symbol>,
    host: HostIndex,
    random: Random,
    disk: Disk,
    incarnation: Option<Incarnation>,
    earliest_start_time: u64,
    clock_origin: u64,
    is_disk_full: bool,
    is_disk_failing: bool,
    /// The disk has lost data, and no Recovery had completed by the node's last stop.
    is_data_incomplete: bool,
}

impl SimulatedNode {
    pub fn new(host: HostIndex, plan: &Plan, mut random: Random) -> Self {
        let (files, identity) = (MemoryFileSystem::new(), plan.get_identity(host));
        let groups = plan.list_hosted_groups(host);
        create_store(Arc::new(files.clone()), Path::new(DATA_DIRECTORY), identity, &groups)
            .expect("creating a store on an empty disk succeeds");
        Self {
            faults: NodeFaults::default(),
            slow_write_end_time: 0,
            is_absent: host >= plan.get_founder_count(),
            newest_layout_version: 0,
            turn_cost: TURN_COST,
            reduction_cost: 0,
            turn_count: 0,
            turn_duration: Duration::ZERO,
            is_operator_present: false,
            unconfirmed_choice: Some(UnconfirmedChoice::Keep),
            #[cfg(test)]
            hidden_key: None,
            host,
            disk: Disk::new(files),
            incarnation: None,
            earliest_start_time: random.draw_uniform(0..=20 * MILLISECOND),
            clock_origin: draw_clock_origin(&mut random),
            is_disk_full: false,
            is_disk_failing: false,
            // The disk of a new cluster counts as lost data until its first Recovery.
            is_data_incomplete: true,
            random,
        }
    }

    /// Does what is due at `now` and schedules the next wakeup. Returns a violation, if any.
    pub fn run(&mut self, plan: &Plan, network: &mut Network, now: u64) -> Result<(), String> {
        if self.is_absent || self.faults.stop_count > 0 || self.faults.pause_count > 0 {
            return Ok(());
        }
        let ready_time = (self.incarnation.as_ref())
            .map_or(self.earliest_start_time, |incarnation| incarnation.clock.get_true_time());
        let is_waiting = self.incarnation.as_mut().is_some_and(|it| it.prepare_turns(now));
        if now < ready_time || is_waiting {
            self.run_shard_turns(plan, network, now);
            self.run_feed_turn(plan, network, now);
            if now < ready_time {
                network.wake_host(self.host, ready_time);
            }
            return Ok(());
        }
        let (failure, is_planned) = match self.incarnation.take() {
            None => {
                let error = self.start_process(plan, network, now).err();
                (error.map(|error| error.to_string()), self.has_disk_fault())
            }
            Some(mut incarnation) => {
                self.run_turn(&mut incarnation, plan, network, now);
                let (name, reduction_count) = (incarnation.iterate_shards())
                    .map(|(_, runtime, _)| runtime.get_longest_activation())
                    .max_by_key(|&(_, count)| count)
                    .unwrap_or_default();
                if reduction_count > MAX_ACTIVATION_REDUCTIONS {
                    return Err(format!(
                        "an activation of {name} used {reduction_count} reductions, \
                         above the limit of {MAX_ACTIVATION_REDUCTIONS}"
                    ));
                }
                // A supervisor may exit after repeated crashes, but not after one.
                let is_planned =
                    incarnation.has_seen_disk_fault || incarnation.injected_crash_count > 2;
                let reason = incarnation.iterate_runtimes().find_map(Runtime::get_exit_reason);
                self.incarnation = Some(incarnation);
                self.is_absent = reason == Some(ExitReason::Shutdown);
                (reason.map(|reason| reason.to_string()), is_planned || self.is_absent)
            }
        };
        let Some(failure) = failure else {
            self.run_shard_turns(plan, network, now);
            self.run_feed_turn(plan, network, now);
            return Ok(());
        };
        tracing::info!(failure, "node exits");
        let is_power_loss = self.disk.files.has_failed() && plan.is_synced();
        self.is_disk_failing &= !self.disk.files.has_failed();
        self.stop(is_power_loss, network, now);
        self.earliest_start_time = now + RESTART_DELAY;
        network.wake_host(self.host, self.earliest_start_time);
        if is_planned { Ok(()) } else { Err(format!("the node exited: {failure}")) }
    }

    fn start_process(
        &mut self,
        plan: &Plan,
        network: &mut Network,
        now: u64,
    ) -> lotus_journal::Result<()> {
        tracing::info!("node starts");
        network.power_on(self.host, now);
        let mut store = self.disk.open_store(plan.get_identity(self.host), plan.store)?;
        let log_backend = SimulatedLogBackend::new(store.get_log_device());
        let (clock_origin, drift_ppm) = (self.clock_origin, plan.nodes[self.host].drift_ppm);
        let create_clock = |wall_offset| {
            let clock = MachineClock::new(clock_origin, drift_ppm);
            clock.advance_to(now);
            clock.set_wall_offset(wall_offset);
            clock
        };
        let clock = create_clock(self.faults.wall_offset);
        let options = RuntimeOptions { seed: self.random.generate_seed(), ..Default::default() };
        let runtime = Runtime::new(clock.clone(), options);
        let node_options = plan.create_node_options(self.host, &mut self.random);
        let waker = std::task::Waker::noop().clone();
        let (node, link, shard_links) =
            Node::start(runtime.get_root_supervisor(), node_options, &mut store, waker);
        let (mut shards, mut feed_links) = (Vec::new(), vec![link]);
        for link in shard_links {
            let (clock, seed) =
                (create_clock(self.faults.wall_offset), self.random.generate_seed());
            let (shard, feed_link) = ShardThread::start(link, plan, clock, seed);
            shards.push(shard);
            feed_links.extend(feed_link);
        }
        let layout = node.get_shard_layout().clone();
        self.slow_write_end_time = 0;
        self.incarnation = Some(Incarnation {
            node,
            runtime,
            shards,
            channels: Channels::default(),
            feed: FeedThread::start(feed_links, layout, create_clock(0), options),
            clock,
            sockets: Sockets::default(),
            jobs: Jobs::default(),
            log_backend,
            has_unflushed_output: true,
            has_seen_disk_fault: self.is_disk_failing,
            injected_crash_count: 0,
        });
        network.wake_host(self.host, now);
        Ok(())
    }

    fn run_turn(
        &mut self,
        incarnation: &mut Incarnation,
        plan: &Plan,
        network: &mut Network,
        now: u64,
    ) {
        let clock = incarnation.clock.clone();
        clock.advance_to(now);
        clock.set_wall_offset(self.faults.wall_offset);
        clock.set_costs(plan.activation_cost + self.faults.activation_cost, self.reduction_cost);
        incarnation.has_seen_disk_fault |= self.is_disk_failing;
        if incarnation.has_unflushed_output {
            self.flush_output(incarnation, plan, network);
        }
        incarnation.sockets.deliver_input(self.host, network, &clock, now);
        let is_disk_hung = self.faults.hang_count > 0;
        if !is_disk_hung {
            incarnation.log_backend.poll_completions(Time(now));
            incarnation.jobs.run_due_steps(now);
        }
        let start = Instant::now();
        let has_work = incarnation.runtime.run_turn_with_flushes(&mut |system| {
            let now = clock.get_true_time();
            incarnation.channels.send_batches((0, system), plan, &mut self.random, now)
        });
        self.turn_duration += start.elapsed();
        self.turn_count += 1;
        if let Some(choice) = self.unconfirmed_choice.filter(|_| self.is_operator_present) {
            let ids = (0..plan.partition_count).map(lotus_types::PartitionId);
            let find_partition =
                |id| incarnation.iterate_shards().find_map(|(node, ..)| node.find_partition(id));
            for partition in ids.filter_map(find_partition) {
                if let Some(unconfirmed) = partition.list_unconfirmed_requests() {
                    partition.resolve_unconfirmed_requests(unconfirmed.term, choice);
                }
            }
        }
        clock.set_costs(plan.activation_cost + self.faults.activation_cost, 0);
        clock.advance_to(clock.get_true_time() + self.turn_cost);
        incarnation.has_unflushed_output = true;
        if clock.get_true_time() - now > MAX_ATOMIC_TURN_DURATION {
            return network.wake_host(self.host, clock.get_true_time());
        }
        self.flush_output(incarnation, plan, network);

        let Incarnation { runtime, jobs, log_backend, .. } = incarnation;
        let deadlines = [
            (has_work || runtime.has_work()).then_some(now),
            runtime.get_next_deadline().map(|time| clock.convert_to_true_time(time)),
            jobs.get_next_deadline().filter(|_| !is_disk_hung),
            log_backend.get_next_deadline().map(|time| time.0).filter(|_| !is_disk_hung),
        ];
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(u64::MAX);
        network.wake_host(self.host, deadline.max(clock.get_true_time()));
        network.schedule_next_arrival(self.host, now);
    }

    /// Starts the I/O that the last turn requested.
    fn flush_output(&mut self, incarnation: &mut Incarnation, plan: &Plan, network: &mut Network) {
        let Self { faults, random, host, .. } = self;
        let now = incarnation.clock.get_true_time();
        incarnation.has_unflushed_output = false;
        incarnation.sockets.flush_output(
            Thread::Scheduler,
            *host,
            network,
            incarnation.runtime.get_system(),
            now,
        );
        incarnation.channels.send_batches((0, incarnation.runtime.get_system()), plan, random, now);
        incarnation.log_backend.ns_per_byte = faults.disk_ns_per_byte;
        incarnation.log_backend.submit_writes(Time(now), || {
            let latency = random.draw_uniform(plan.max_sync_latency / 4..=plan.max_sync_latency);
            Duration::from_nanos(latency + faults.disk_delay)
        });
        while let Some(job) = incarnation.runtime.pop_job() {
            let extra_delay = (faults.job_delay + faults.disk_delay) / 2;
            let delay_range = 10 * MICROSECOND..=plan.max_job_latency;
            let queue = job.queue;
            incarnation
                .jobs
                .add_job(job, now, || random.draw_logarithmic(delay_range.clone()) + extra_delay);
            if extra_delay > 0
                && matches!(queue, lotus_runtime::JobQueue::Write | lotus_runtime::JobQueue::Log)
            {
                self.slow_write_end_time =
                    incarnation.jobs.get_end_time(queue).max(self.slow_write_end_time);
            }
        }
    }

    /// Ends the OS process, if it is running, and optionally cuts the power.
    pub fn stop(&mut self, is_power_loss: bool, network: &mut Network, now: u64) {
        self.is_data_incomplete = self.has_lost_data();
        if is_power_loss {
            network.power_off(self.host);
            self.disk.files.lose_power(self.random.generate_seed());
            self.clock_origin = draw_clock_origin(&mut self.random);
        } else {
            network.close_host(self.host, now);
            self.disk.files.crash_process();
        }
        self.incarnation = None;
    }

    /// Damages the disk of a stopped node.
    pub fn damage_disk(&mut self, damage: Damage) {
        self.disk.apply_damage(damage, &mut self.random);
        self.record_data_loss();
    }

    /// Inverts one byte of a file, also while the node runs.
    #[cfg(test)]
    pub fn corrupt_byte(&mut self, path: &Path, offset: u64) {
        self.disk.files.corrupt_byte(path, offset).expect("the offset is within the file");
        self.disk.has_latent_damage = true;
    }

    /// Records that the stopped node may have lost data that it had acknowledged.
    pub fn record_data_loss(&mut self) {
        self.is_data_incomplete = true;
    }

    /// Returns whether the node has lost data and has not completed Recovery and backfill since.
    pub fn has_lost_data(&self) -> bool {
        let is_complete = |replica: &GroupStatus| {
            replica.recovery.is_none() && replica.history.missing_entry_count == 0
        };
        self.disk.has_latent_damage
            || (self.is_data_incomplete && !self.check_all_replicas(is_complete))
    }

    /// Returns whether the node runs, has completed Recovery, and has no damage left to find.
    pub fn has_recovered(&self) -> bool {
        !self.disk.has_latent_damage
            && self.check_all_replicas(|replica| replica.recovery.is_none())
    }

    fn check_all_replicas(&self, predicate: impl Fn(&GroupStatus) -> bool) -> bool {
        self.get_status().is_some_and(|status| {
            let replicas = status.partitions.iter().map(|partition| &partition.replica);
            status.control.layout_version >= self.newest_layout_version
                && replicas.chain(&status.control.replica).all(predicate)
        })
    }

    /// Returns the answer to `GET /ready`.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        self.get_status().ok_or("the node is stopped")?.check_readiness()
    }

    /// Fails while the disk has damage that the node has not repaired.
    pub fn check_repair(&mut self, plan: &Plan) -> Result<(), String> {
        if (self.disk.has_latent_damage || self.disk.has_damaged_tombstone) && !self.is_absent {
            // The tombstone of a replica that has moved needs no repair.
            let layout = self.get_control().map(|control| control.get_layout());
            let is_hosted = |group: &_| {
                layout.iter().all(|layout| {
                    layout.iterate_hosts(*group).any(|id| id.get_index() == self.host)
                })
            };
            let result = self.disk.verify_archives(plan.get_identity(self.host), is_hosted);
            result.map_err(|error| format!("node {} has not repaired: {error}", self.host))?;
            self.disk.has_latent_damage = false;
            self.disk.has_damaged_tombstone = self
                .disk
                .verify_archives(plan.get_identity(self.host), |group| !is_hosted(group))
                .is_err();
        }
        Ok(())
    }

    pub fn back_up_disk(&mut self) {
        self.disk.back_up();
    }

    /// Returns what an offline tool would find if the node were killed now.
    pub fn copy_disk(&self) -> MemoryFileSystem {
        self.disk.files.copy_disk()
    }

    /// Leaves no space, or as much as puts the disk at a random level.
    pub fn set_disk_full(&mut self, is_full: bool) {
        let free_bytes =
            is_full.then(|| self.random.choose(&[0, 0, 4 << 10, 200 << 10, 600 << 10]));
        self.set_free_bytes(free_bytes);
    }

    /// Limits the space that is left on the disk or, with `None`, removes the limit.
    pub fn set_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.is_disk_full = free_bytes.is_some();
        let used_bytes = self.disk.files.get_used_bytes();
        self.disk.files.set_capacity(free_bytes.map(|free_bytes| used_bytes + free_bytes));
    }

    /// Makes the disk fail after `operation_count` operations or, with `None`, not fail.
    pub fn set_disk_failure(&mut self, operation_count: Option<u64>) {
        if let Some(incarnation) = &mut self.incarnation {
            // Another shard can get the error while the first is paused for the whole fault.
            incarnation.has_seen_disk_fault |= self.disk.files.has_failed();
        }
        self.is_disk_failing = operation_count.is_some();
        // A failure of the archive directory does not stop a node.
        self.disk.files.set_failing_directory(crate::plan::DATA_DIRECTORY.as_ref());
        self.disk.files.fail_after(operation_count.unwrap_or(u64::MAX));
    }

    /// Makes each disk failure affect a single operation.
    #[cfg(test)]
    pub fn make_disk_failures_transient(&self) {
        self.disk.files.make_failures_transient();
    }

    fn has_disk_fault(&self) -> bool {
        self.is_disk_full || self.is_disk_failing
    }

    /// Pauses a random shard.
    pub fn schedule_pause(&mut self, reading_count: u64, duration: u64) {
        let Some(incarnation) = &self.incarnation else { return };
        let clocks = Vec::from_iter(incarnation.iterate_shards().map(|(_, _, clock)| clock));
        let index = if clocks.len() > 1 { self.random.draw_index(clocks.len()) } else { 0 };
        clocks[index].schedule_pause(reading_count, duration);
    }

    /// Returns whether the OS process is running, with no pause in progress or ahead.
    pub fn is_running(&self, now: u64) -> bool {
        self.incarnation.as_ref().is_some_and(|incarnation| {
            incarnation.iterate_shards().all(|(_, _, clock)| {
                !clock.has_pending_pause()
                    && clock.get_true_time() <= now + MAX_ATOMIC_TURN_DURATION
            })
        })
    }

    /// Returns whether a disk operation has failed, which stops the node once it learns of it.
    pub fn has_failed_disk(&self) -> bool {
        self.disk.files.has_failed()
    }

    /// Returns the OS process, if it can handle an administrative request at `now`.
    fn get_responsive_incarnation(&mut self, now: u64) -> Option<&mut Incarnation> {
        let is_responsive = self.is_running(now) && self.faults.pause_count == 0;
        let incarnation = self.incarnation.as_mut().filter(|_| is_responsive)?;
        for (_, runtime, clock) in incarnation.iterate_shards() {
            clock.advance_to(now);
            runtime.get_system().refresh_time();
        }
        Some(incarnation)
    }

    /// Returns whether the process was running.
    pub fn crash_process(&mut self, name: &str, now: u64) -> bool {
        let Some(incarnation) = self.get_responsive_incarnation(now) else { return false };
        let mut systems = Vec::from_iter(incarnation.iterate_runtimes().map(Runtime::get_system));
        // Several shards can have a process of this name.
        let first_index = (now / MICROSECOND) as usize % (incarnation.shards.len() + 1);
        systems.rotate_left(first_index);
        let is_crashed = systems.into_iter().any(|system| system.crash_process(name));
        incarnation.injected_crash_count += u32::from(is_crashed);
        is_crashed
    }

    /// Returns the timeline of the node, which must be running.
    #[cfg(test)]
    pub fn list_events(&self) -> Vec<std::sync::Arc<lotus_runtime::TimelineEvent>> {
        self.incarnation.as_ref().unwrap().runtime.get_system().list_events(0, usize::MAX)
    }

    /// Returns the running processes named `name`.
    pub fn list_processes(&self, name: &str) -> Vec<ProcessHandle> {
        let Some(incarnation) = &self.incarnation else { return Vec::new() };
        let systems = incarnation.iterate_runtimes().map(Runtime::get_system);
        let mut processes = Vec::from_iter(systems.flat_map(|system| system.list_processes(name)));
        processes.retain(ProcessHandle::is_running);
        processes
    }

    /// Crashes a random one of the temporary processes named `name`, and returns whether there was
    /// one. No number of such crashes excuses an exit of the node.
    pub fn crash_connection(&mut self, name: &str, now: u64) -> bool {
        let processes = self.list_processes(name);
        if processes.is_empty() || self.get_responsive_incarnation(now).is_none() {
            return false;
        }
        let process = &processes[self.random.draw_index(processes.len())];
        process.exit(ExitReason::Panic("fault injection".to_owned()));
        true
    }

    /// Runs an operator's call on shard 0, unless the node is stopped or paused.
    pub fn access_venue<R>(&mut self, now: u64, call: impl FnOnce(&Node) -> R) -> Option<R> {
        self.get_responsive_incarnation(now).map(|incarnation| call(&incarnation.node))
    }

    /// Returns whether the command was sequenced.
    pub fn poison_instrument(&mut self, symbol: Symbol, now: u64) -> bool {
        self.access_shards(now, |node| node.poison_instrument(symbol)).contains(&true)
    }

    pub fn submit_market_request(&mut self, request: MarketRequest, now: u64) {
        if let Some(incarnation) = self.get_responsive_incarnation(now) {
            // A new leader does not know a symbol until its listing has committed.
            let has_id =
                matches!(request, MarketRequest::HaltAll | MarketRequest::ResumeAll { .. });
            let command_id = 2 * now + u64::from(request == MarketRequest::HaltAll);
            let mut pass = lotus_node::MarketPass::new(has_id.then_some(command_id));
            for (node, ..) in incarnation.iterate_shards() {
                while !node.continue_market_pass(&mut pass, Some(request)) {}
            }
        }
    }

    pub fn get_market_status(&self) -> Vec<MarketStatus> {
        self.incarnation
            .iter()
            .flat_map(Incarnation::iterate_shards)
            .flat_map(|(node, ..)| run_market_pass(node, None))
            .collect()
    }

    pub fn get_process_tree(&self) -> Option<ProcessTree> {
        let runtimes = self.incarnation.as_ref()?.iterate_runtimes();
        let mut trees = runtimes.map(|runtime| runtime.get_root_supervisor().get_tree());
        let mut tree = trees.next()?;
        tree.children.extend(trees.flat_map(|tree| tree.children));
        Some(tree)
    }

    pub fn get_control(&self) -> Option<&lotus_placement::Control> {
        Some(self.incarnation.as_ref()?.node.get_control())
    }

    pub fn get_status(&self) -> Option<NodeStatus> {
        Some(self.incarnation.as_ref()?.get_status())
    }

    pub fn get_group_status(&self, partition: PartitionId) -> Option<GroupStatus> {
        let mut statuses = self.get_status()?.partitions.into_iter();
        Some(statuses.find(|status| status.partition == partition)?.replica)
    }
}

/// Returns the uptime of a machine, which can be less than any timeout.
fn draw_clock_origin(random: &mut Random) -> u64 {
    random.draw_logarithmic(1..=1_000_000 * SECOND)
}
