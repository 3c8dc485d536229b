//! The faults of the simulation, and the random plan that injects them.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;

use super::Failure;
use super::disk::Disk;
use super::network::Packet;
use super::parameters::ELECTION_TIMEOUT;
use super::world::{Node, World};

/// A change to the world. Each names the nodes that it acts on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    /// Power loss: a random prefix of the unsynced writes and jobs survives.
    Crash(usize),
    /// The same, but the machine keeps its memory. So it does when a disk is replaced.
    Kill(usize),
    /// The node completes its writes, and exits.
    Stop(usize),
    /// Kills the node and moves it to another machine, with a copy of its disk.
    Migrate(usize),
    /// Kills the node and exchanges its machine for the one that it has left, if that is within the promise.
    MigrateBack(usize),
    /// Crashes the node and empties its disk, if that is within the promise.
    Wipe(usize),
    /// Crashes the node and restores its saved disk, if that is within the promise.
    RollBack(usize),
    /// Crashes the node and corrupts one of its entries, if that is within the promise.
    Damage(usize),
    /// The running node isolates a damaged archived entry, if that is within the promise.
    DropArchivedEntry(usize),
    /// Retention removes a prefix of the node's archive.
    RemovePrefix(usize),
    SaveDisk(usize),
    Start(usize),
    /// The replica process crashes and its supervisor restarts it.
    RestartProcess(usize),
    SetPaused(usize, bool),
    /// Holds or releases the traffic from the first node to the second.
    SetCut(usize, usize, bool),
    ResetLink(usize, usize),
    /// The first node suspects the second without cause, for one detection delay.
    Suspect(usize, usize),
    SetCongested(usize, usize, bool),
    SetNetworkDelay(usize, Duration),
    SetSyncDelay(usize, Duration),
    SetDiskHung(usize, bool),
    SetEligible(usize, bool),
    RequestHandover(usize),
    RequestCheckpoint(usize),
    /// The placement draws new target voters, and tells nobody yet.
    ChangeTarget(usize),
    /// The node learns the latest target, and starts its replica if it is named.
    DeliverTarget(usize),
    /// The node stops its replica, if that has left the group.
    StopReplica(usize),
}

impl World {
    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), Failure> {
        self.trace(format_args!("FAULT {fault:?}"));
        match fault {
            Fault::Crash(node) => {
                self.crash_node(node)?;
                self.nodes[node].memory = None;
            }
            Fault::Kill(node) => self.crash_node(node)?,
            Fault::Migrate(node) => {
                self.crash_node(node)?;
                let Node { disk, memory, old_machine, .. } = &mut self.nodes[node];
                *old_machine = Some((disk.clone(), memory.take()));
                disk.has_moved = true;
            }
            Fault::MigrateBack(node) => {
                self.crash_node(node)?;
                if self.nodes[node].old_machine.is_some() && self.record_data_loss(node) {
                    let Node { disk, memory, old_machine, is_stopped, .. } = &mut self.nodes[node];
                    let (old_disk, old_memory) = old_machine.as_mut().expect("checked above");
                    std::mem::swap(disk, old_disk);
                    std::mem::swap(memory, old_memory);
                    *is_stopped = false;
                }
            }
            Fault::Stop(node) => self.stop_node(node)?,
            Fault::Wipe(node) => self.replace_disk(node, Disk::default())?,
            Fault::RollBack(node) => self.replace_disk(node, self.nodes[node].old_disk.clone())?,
            Fault::Damage(node) => {
                let disk = &self.nodes[node].disk;
                let index =
                    self.random.random_range(0..=disk.open_group().get_last_position().index);
                self.replace_disk(node, disk.copy_with_damage(index))?;
            }
            Fault::DropArchivedEntry(node) => {
                if self.record_data_loss(node) {
                    self.drop_archived_entry(node);
                }
            }
            Fault::RemovePrefix(node) => self.remove_prefix(node),
            Fault::SaveDisk(node) => self.nodes[node].old_disk = self.nodes[node].disk.clone(),
            Fault::ChangeTarget(node) => self.change_target(node),
            Fault::DeliverTarget(node) => self.deliver_target(node)?,
            Fault::StopReplica(node) => self.stop_replica(node)?,
            Fault::Start(node)
                if self.nodes[node].running.is_none() && !self.nodes[node].is_stopped =>
            {
                self.start_node(node)
            }
            Fault::Start(_) => {}
            Fault::RestartProcess(node) => self.restart_process(node)?,
            Fault::SetPaused(node, is_paused) => {
                self.nodes[node].is_paused = is_paused;
                self.resume_events(node);
            }
            Fault::SetCut(from, to, is_cut) => {
                self.network.get_channel(from, to).is_cut = is_cut;
                self.resume_events(from);
            }
            Fault::ResetLink(first, second) => {
                self.reset_link(first, second);
                self.resume_events(first);
            }
            Fault::Suspect(observer, subject) => {
                self.update_view(observer, subject, |view| view.is_suspected = true)?;
                self.schedule_detection(observer, subject);
            }
            Fault::SetCongested(from, to, is_congested) => {
                self.update_view(from, to, |view| view.is_congested = is_congested)?;
            }
            Fault::SetNetworkDelay(node, delay) => self.nodes[node].extra_network_delay = delay,
            Fault::SetSyncDelay(node, delay) => self.nodes[node].extra_sync_delay = delay,
            Fault::SetDiskHung(node, is_hung) => {
                self.nodes[node].is_disk_hung = is_hung;
                self.resume_events(node);
            }
            Fault::SetEligible(node, is_eligible) => {
                self.apply_input(node, |consensus, _| consensus.set_eligible(is_eligible))?;
            }
            Fault::RequestHandover(node) => {
                self.apply_input(node, |replica, now| replica.request_handover(now))?
            }
            Fault::RequestCheckpoint(node) => {
                self.apply_input(node, |consensus, _| consensus.request_checkpoint())?;
            }
        }
        Ok(())
    }

    /// Loses a random suffix of the packets in flight, then tells each end of the reset.
    fn reset_link(&mut self, first: usize, second: usize) {
        for (from, to) in [(first, second), (second, first)] {
            let channel = self.network.get_channel(from, to);
            if let Some(link) = channel.link.take() {
                channel.packets.truncate(self.random.random_range(0..=channel.packets.len()));
                self.send_packet(from, to, Packet::Close(link));
            }
        }
    }

    fn crash_node(&mut self, node: usize) -> Result<(), Failure> {
        let Some(running) = self.nodes[node].running.take() else { return Ok(()) };
        let mut draw_count =
            |count: usize| self.random.random_range(0..=2 * count).saturating_sub(count);
        let (write_count, job_count) =
            (draw_count(running.writes.len()), draw_count(running.jobs.len()));
        for (_, write, _) in running.writes.into_iter().take(write_count) {
            self.nodes[node].disk.apply_write(write);
        }
        for (_, job, _) in running.jobs.iter().take(job_count) {
            self.run_job(node, job)?;
        }
        self.nodes[node].is_paused = false;
        for other in self.iterate_others(node) {
            self.reset_link(node, other);
            self.network.get_channel(other, node).packets.clear();
        }
        self.resume_events(node);
        Ok(())
    }

    fn stop_node(&mut self, node: usize) -> Result<(), Failure> {
        if self.is_active(node) {
            let writes = std::mem::take(&mut self.get_running(node).writes);
            let Node { disk, is_disk_hung, extra_sync_delay, .. } = &mut self.nodes[node];
            // A stop does not wait for the journal.
            if !*is_disk_hung && extra_sync_delay.is_zero() {
                writes.into_iter().for_each(|(_, write, _)| disk.apply_write(write));
            }
        }
        self.crash_node(node)
    }

    fn replace_disk(&mut self, node: usize, disk: Disk) -> Result<(), Failure> {
        self.crash_node(node)?;
        if self.record_data_loss(node) {
            self.nodes[node].disk = disk;
            // An old or empty disk has an old placement.
            self.nodes[node].is_stopped = false;
        }
        Ok(())
    }

    /// Records that `node` loses data and returns true, if that is within the promise.
    fn record_data_loss(&mut self, node: usize) -> bool {
        let is_allowed = self.may_lose_data(node);
        self.summary.lost_disk_count += u64::from(is_allowed);
        self.nodes[node].has_lost_data |= is_allowed;
        self.nodes[node].has_lost_history |= is_allowed;
        is_allowed
    }

    fn restart_process(&mut self, node: usize) -> Result<(), Failure> {
        if !self.is_active(node) {
            return Ok(());
        }
        let running = self.nodes[node].running.as_mut().expect("the node is active");
        running.writes.iter_mut().for_each(|(_, _, is_awaited)| *is_awaited = false);
        running.jobs.iter_mut().for_each(|(_, _, is_awaited)| *is_awaited = false);
        let coverage = self.nodes[node].disk.archive.get_coverage();
        self.apply_input(node, |consensus, now| {
            consensus.restart(now);
            consensus.set_coverage(coverage);
        })
    }

    pub fn end_faults(&mut self) -> Result<(), Failure> {
        self.trace(format_args!("all faults end"));
        for node in 0..self.nodes.len() {
            for other in self.iterate_others(node) {
                self.network.get_channel(node, other).is_cut = false;
            }
            let state = &mut self.nodes[node];
            (state.is_paused, state.is_disk_hung) = (false, false);
            (state.extra_network_delay, state.extra_sync_delay) = Default::default();
            self.inject_fault(Fault::Start(node))?;
            self.deliver_target(node)?;
            self.inject_fault(Fault::SetEligible(node, true))?;
            for other in self.iterate_others(node) {
                self.inject_fault(Fault::SetCongested(node, other, false))?;
            }
            self.resume_events(node);
        }
        Ok(())
    }
}

/// Returns `fault`, or a like one that treats the machine's memory differently.
fn vary_machine_fault(fault: Fault, random: &mut Pcg64Mcg) -> Fault {
    match (fault, random.random_range(0..8)) {
        (Fault::Crash(node), 0..=3) => Fault::Kill(node),
        (Fault::Crash(node), 4) => Fault::Stop(node),
        (Fault::Crash(node), 5 | 6) => Fault::Migrate(node),
        (Fault::RollBack(node), 0..=3) => Fault::MigrateBack(node),
        _ => fault,
    }
}

#[derive(Clone, Copy)]
enum FaultKind {
    Crash,
    CrashAll,
    Wipe,
    RollBack,
    Damage,
    DropArchivedEntry,
    RemovePrefix,
    SaveDisk,
    RestartProcess,
    Pause,
    Isolate,
    CutInbound,
    CutOutbound,
    CutLink,
    CutOneWay,
    ResetLink,
    Suspect,
    Congest,
    DelayNetwork,
    DelaySync,
    HangDisk,
    MakeIneligible,
    RequestHandover,
    RequestCheckpoint,
    ChangeTarget,
    DeliverTarget,
    StopReplicas,
}

/// Each kind with its weight when it is enabled.
const FAULT_WEIGHTS: [(FaultKind, u32); 24] = [
    (FaultKind::Crash, 3),
    (FaultKind::CrashAll, 1),
    (FaultKind::Wipe, 3),
    (FaultKind::RollBack, 5),
    (FaultKind::Damage, 1),
    (FaultKind::DropArchivedEntry, 1),
    (FaultKind::RemovePrefix, 2),
    (FaultKind::SaveDisk, 3),
    (FaultKind::RestartProcess, 1),
    (FaultKind::Pause, 2),
    (FaultKind::Isolate, 2),
    (FaultKind::CutInbound, 1),
    (FaultKind::CutOutbound, 1),
    (FaultKind::CutLink, 3),
    (FaultKind::CutOneWay, 3),
    (FaultKind::ResetLink, 2),
    (FaultKind::Suspect, 2),
    (FaultKind::Congest, 1),
    (FaultKind::DelayNetwork, 1),
    (FaultKind::DelaySync, 2),
    (FaultKind::HangDisk, 2),
    (FaultKind::MakeIneligible, 1),
    (FaultKind::RequestHandover, 2),
    (FaultKind::RequestCheckpoint, 1),
];

/// The fault mix of one run. Runs that enable few kinds reach deeper states of those kinds.
pub(super) struct FaultPlan {
    event_count: u64,
    weights: Vec<(FaultKind, u32)>,
    /// The probability of a fault after an ordinary event, and after a transition.
    probabilities: (f64, f64),
    max_fault_duration: Duration,
}

impl FaultPlan {
    /// The number of events after which the faults end.
    const EVENT_COUNT: u64 = 2500;

    pub fn generate(random: &mut Pcg64Mcg, has_spare_nodes: bool) -> Self {
        let mut weights: Vec<_> = FAULT_WEIGHTS.into_iter().filter(|_| random.random()).collect();
        weights.push((FaultKind::RollBack, 1));
        let (mut event_count, mut rate) = (Self::EVENT_COUNT, 1.0);
        if has_spare_nodes {
            weights.push((FaultKind::ChangeTarget, random.random_range(2..=12)));
            weights.extend([(FaultKind::DeliverTarget, 2), (FaultKind::StopReplicas, 3)]);
            // A change of voters needs a working group for some hundred events.
            (event_count, rate) = (2 * event_count, random.random_range(0.15..1.0));
        }
        Self {
            event_count,
            weights,
            probabilities: (
                rate * random.random_range(0.003..0.02),
                rate * random.random_range(0.0..0.3),
            ),
            max_fault_duration: ELECTION_TIMEOUT * random.random_range(1..=6),
        }
    }

    pub fn run(&self, world: &mut World) -> Result<(), Failure> {
        self.run_events(world, self.event_count)
    }

    /// Injects faults during the next `event_count` events.
    pub fn run_events(&self, world: &mut World, event_count: u64) -> Result<(), Failure> {
        let (mut repairs, end_count) = (Vec::new(), world.summary.event_count + event_count);
        while world.summary.event_count < end_count {
            world.step()?;
            while let Some(index) = repairs.iter().position(|(time, _)| *time <= world.now) {
                world.inject_fault(repairs.swap_remove(index).1)?;
            }
            let (ordinary, transitional) = self.probabilities;
            if world.random.random_bool(if world.is_in_transition {
                transitional
            } else {
                ordinary
            }) {
                world.summary.fault_count += 1;
                // Entries in flight at a fault leave the logs different.
                let count = world.random.random_range(0..=3);
                (0..world.nodes.len()).try_for_each(|node| world.propose_entries(node, count))?;
                // Durations range over three orders of magnitude.
                let divisor = 1 << world.random.random_range(0..4u32).pow(2);
                let duration = self.max_fault_duration.mul_f64(world.random.random()) / divisor;
                for (fault, repair) in self.draw_faults(world) {
                    let fault = match world.has_process_crashes {
                        true => vary_machine_fault(fault, &mut world.random),
                        false => fault,
                    };
                    world.inject_fault(fault)?;
                    repairs.extend(repair.map(|repair| (world.now + duration, repair)));
                }
            }
        }
        Ok(())
    }

    /// Returns simultaneous faults, each with the change that ends it.
    fn draw_faults(&self, world: &mut World) -> Vec<(Fault, Option<Fault>)> {
        let node_count = world.nodes.len();
        let leader = world.find_leader().filter(|_| world.random.random_ratio(1, 4));
        let node = leader.unwrap_or(world.random.random_range(0..node_count));
        let others: Vec<usize> = world.iterate_others(node).collect();
        let other = others.choose(&mut world.random).copied();
        let delay = ELECTION_TIMEOUT.mul_f64(world.random.random());
        let choice = self.weights.choose_weighted(&mut world.random, |(_, weight)| *weight);

        let toggle = |set: &dyn Fn(bool) -> Fault| (set(true), Some(set(false)));
        let cut = |from, to| toggle(&|is_cut| Fault::SetCut(from, to, is_cut));
        let stop = |fault, node| (fault, Some(Fault::Start(node)));
        let slow =
            |set: fn(usize, Duration) -> Fault| (set(node, delay), Some(set(node, Duration::ZERO)));
        let inbound = others.iter().map(|&other| cut(other, node));
        let outbound = others.iter().map(|&other| cut(node, other));
        match (choice.expect("a kind is enabled").0, other) {
            (FaultKind::CrashAll, _) => (0..node_count).map(|n| stop(Fault::Crash(n), n)).collect(),
            (FaultKind::ChangeTarget, _) => {
                let deliveries = (0..node_count).map(Fault::DeliverTarget);
                let mut faults =
                    vec![(Fault::ChangeTarget(node), Some(Fault::DeliverTarget(node)))];
                faults.extend(
                    deliveries
                        .filter(|_| world.random.random_ratio(7, 8))
                        .map(|fault| (fault, None)),
                );
                faults
            }
            (FaultKind::DeliverTarget, _) => {
                (0..node_count).map(|n| (Fault::DeliverTarget(n), None)).collect()
            }
            (FaultKind::StopReplicas, _) => (0..node_count)
                .filter(|_| world.random.random())
                .map(|n| (Fault::StopReplica(n), None))
                .collect(),
            (FaultKind::Wipe, _) => vec![stop(Fault::Wipe(node), node)],
            (FaultKind::RollBack, _) => vec![stop(Fault::RollBack(node), node)],
            (FaultKind::Damage, _) => vec![stop(Fault::Damage(node), node)],
            (FaultKind::DropArchivedEntry, _) => vec![(Fault::DropArchivedEntry(node), None)],
            (FaultKind::RemovePrefix, _) => vec![(Fault::RemovePrefix(node), None)],
            (FaultKind::SaveDisk, _) => vec![(Fault::SaveDisk(node), None)],
            (FaultKind::RestartProcess, _) => vec![(Fault::RestartProcess(node), None)],
            (FaultKind::Pause, _) => vec![toggle(&|is_on| Fault::SetPaused(node, is_on))],
            (FaultKind::DelayNetwork, _) => vec![slow(Fault::SetNetworkDelay)],
            (FaultKind::DelaySync, _) => vec![slow(Fault::SetSyncDelay)],
            (FaultKind::HangDisk, _) => vec![toggle(&|is_on| Fault::SetDiskHung(node, is_on))],
            (FaultKind::MakeIneligible, _) => {
                vec![toggle(&|is_on| Fault::SetEligible(node, !is_on))]
            }
            (FaultKind::RequestHandover, _) => vec![(Fault::RequestHandover(node), None)],
            (FaultKind::RequestCheckpoint, _) => vec![(Fault::RequestCheckpoint(node), None)],
            (FaultKind::Crash, _) | (_, None) => vec![stop(Fault::Crash(node), node)],
            (FaultKind::Isolate, _) => inbound.chain(outbound).collect(),
            (FaultKind::CutInbound, _) => inbound.collect(),
            (FaultKind::CutOutbound, _) => outbound.collect(),
            (FaultKind::CutLink, Some(other)) => vec![cut(node, other), cut(other, node)],
            (FaultKind::CutOneWay, Some(other)) => vec![cut(node, other)],
            (FaultKind::ResetLink, Some(other)) => vec![(Fault::ResetLink(node, other), None)],
            (FaultKind::Suspect, Some(other)) => vec![(Fault::Suspect(node, other), None)],
            (FaultKind::Congest, Some(other)) => {
                vec![toggle(&|is_on| Fault::SetCongested(node, other, is_on))]
            }
        }
    }
}
