//! The coordinator's part of the load: starts the workers, injects the faults, and lets all settle.

use crate::{
    BenchOptions, Interrupt,
    auction::{prepare_market, run_with_open},
    fault::{FaultEvent, FaultSchedule, ScheduledFault, generate_stalls},
    monitor::{MonitorEvent, Observations, monitor_cluster},
    status::{fetch_status, iterate_diverged_replicas, wait_until_replicated},
    worker::{Instruction, LastSequences, Notice, WorkerProcess, wait_for_notices},
};
use anyhow::{Result, bail};
use indicatif::ProgressBar;
use lotus_admin::LocalCluster;
use lotus_types::{PartitionId, Timestamp};
use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Sender},
    time::{Duration, Instant, UNIX_EPOCH},
};

/// Time for the start instruction to reach every worker.
const START_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Workers have their own timeouts. This one ends a run in which one of them hangs.
const WORKER_TIMEOUT: Duration = Duration::from_secs(900);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
/// Time for the last fills to reach their makers once every request and replica has settled.
const SETTLE_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Workers {
    pub generators: Vec<WorkerProcess>,
    pub subscribers: Vec<WorkerProcess>,
    /// The prober and the disruptive clients.
    pub auxiliaries: Vec<WorkerProcess>,
    pub _cpus: Option<lotus_admin::CpuReservation>,
}

impl Workers {
    fn iterate(&mut self) -> impl Iterator<Item = &mut WorkerProcess> {
        self.generators.iter_mut().chain(&mut self.subscribers).chain(&mut self.auxiliaries)
    }

    pub fn wait_until_ready(&mut self, mut check: impl FnMut() -> Result<()>) -> Result<()> {
        for group in [&mut self.generators, &mut self.subscribers, &mut self.auxiliaries] {
            wait_for_notices(group, WORKER_TIMEOUT, &mut check)?;
        }
        Ok(())
    }

    /// Waits for every request's outcome, and then for the feed messages of the acknowledged ones.
    fn drain(&mut self, interrupt: &Interrupt) -> Result<()> {
        let check = || interrupt.check();
        send_all(
            self.generators.iter_mut().chain(&mut self.auxiliaries),
            &Instruction::Drain(Vec::new()),
        )?;
        let mut last_sequences = LastSequences::new();
        for notice in wait_for_notices(&mut self.generators, WORKER_TIMEOUT, check)? {
            let Notice::Drained(sequences) = notice else { bail!("a generator did not drain") };
            last_sequences.resize(sequences.len(), 0);
            last_sequences.iter_mut().zip(sequences).for_each(|(last, own)| *last = own.max(*last));
        }
        wait_for_notices(&mut self.auxiliaries, WORKER_TIMEOUT, check)?;
        send_all(&mut self.subscribers, &Instruction::Drain(last_sequences))?;
        wait_for_notices(&mut self.subscribers, WORKER_TIMEOUT, check).map(drop)
    }
}

fn send_all<'a>(
    workers: impl IntoIterator<Item = &'a mut WorkerProcess>,
    instruction: &Instruction,
) -> Result<()> {
    workers.into_iter().try_for_each(|worker| worker.send(instruction))
}

fn list_local_nodes(
    cluster: &LocalCluster,
    options: &BenchOptions,
) -> impl Iterator<Item = u16> + use<> {
    let has_local_nodes = options.has_local_nodes();
    Vec::from_iter(cluster.iterate_member_ids()).into_iter().filter(move |_| has_local_nodes)
}

/// Fails after a signal, or if a local node has exited without being removed.
pub(crate) fn check_nodes(
    cluster: &LocalCluster,
    options: &BenchOptions,
    interrupt: &Interrupt,
) -> Result<()> {
    interrupt.check()?;
    list_local_nodes(cluster, options).try_for_each(|node| check_node(cluster, node))
}

fn check_node(cluster: &LocalCluster, node: u16) -> Result<()> {
    cluster.check_running(node).or_else(|error| {
        let members = lotus_admin::discover_nodes(cluster.get_config());
        if members.iter().any(|member| member.id == node) { Err(error) } else { Ok(()) }
    })
}

/// A fault as it was executed.
pub(crate) struct StartedFault {
    pub spec: ScheduledFault,
    /// From the start of the load.
    pub time: Duration,
    pub nodes: Vec<u16>,
    pub partitions: Vec<PartitionId>,
}

/// What the coordinator itself observed.
pub(crate) struct LoadOutcome {
    /// Unix nanoseconds.
    pub start_time: u64,
    /// The workers had time to receive everything that was logged until then.
    pub delivery_end_time: Timestamp,
    pub faults: Vec<StartedFault>,
    pub observations: Observations,
    pub violations: Vec<String>,
}

struct Coordinator<'a> {
    cluster: &'a LocalCluster,
    options: &'a BenchOptions,
    workers: &'a mut Workers,
    interrupt: &'a Interrupt,
    start: Instant,
    monitor: Sender<MonitorEvent>,
    faults: Vec<StartedFault>,
    /// The first exit or divergence of each node without a fault; `None` if the node was removed.
    failures: BTreeMap<u16, Option<String>>,
    /// Seconds of load so far. It is drawn only on a terminal.
    progress: ProgressBar,
}

impl Coordinator<'_> {
    fn observe_fault(&mut self, event: FaultEvent) {
        // A worker or monitor that has failed is noticed where its results are read.
        match event {
            FaultEvent::Started { spec, time, nodes, partitions } => {
                send_all(&mut self.workers.auxiliaries, &Instruction::ProbeFault).ok();
                self.progress.suspend(|| eprintln!("Fault {spec} started on nodes {nodes:?}"));
                self.faults.push(StartedFault { spec, time: time - self.start, nodes, partitions });
            }
            FaultEvent::Restarted(node) => {
                self.monitor.send(MonitorEvent::Restarted(node, Instant::now())).ok();
            }
            FaultEvent::Ended(_) => {}
        }
    }

    fn record_exits(&mut self, schedule: &FaultSchedule) {
        let nodes = list_local_nodes(self.cluster, self.options);
        for node in nodes.filter(|&node| !schedule.is_killed(node)) {
            if self.cluster.check_running(node).is_err() {
                let describe = |error| format!("unplanned exit: {error}");
                self.failures
                    .entry(node)
                    .or_insert_with(|| check_node(self.cluster, node).err().map(describe));
            }
        }
    }

    fn execute_schedule(&mut self, schedule: &mut FaultSchedule, duration: Duration) -> Result<()> {
        std::thread::sleep(self.start.saturating_duration_since(Instant::now()));
        if self.options.probe {
            send_all(&mut self.workers.auxiliaries, &Instruction::ProbeFault)?;
        }
        loop {
            self.interrupt.check()?;
            self.workers.iterate().try_for_each(WorkerProcess::check_running)?;
            self.record_exits(schedule);
            let elapsed = self.start.elapsed().min(duration);
            schedule.advance(elapsed, &mut |event| self.observe_fault(event))?;
            self.progress.set_position(elapsed.as_secs());
            if elapsed == duration {
                self.progress.finish_and_clear();
                return Ok(());
            }
            let next_time = schedule.get_next_time().map_or(duration, |time| time.min(duration));
            std::thread::sleep(next_time.saturating_sub(self.start.elapsed()).min(CHECK_INTERVAL));
        }
    }

    /// Returns [`LoadOutcome::delivery_end_time`].
    fn run_load(&mut self, schedule: &mut FaultSchedule, duration: Duration) -> Result<Timestamp> {
        let result = self.execute_schedule(schedule, duration);
        self.monitor.send(MonitorEvent::LoadEnded).ok();
        // A cluster that was already running must get its nodes back, also after an error.
        let end_result = schedule.end_all(&mut |event| self.observe_fault(event));
        result?;
        self.workers.drain(self.interrupt)?;
        self.record_exits(schedule);
        let mut is_settled = false;
        // A node that exited takes no admin request and never catches up.
        if self.failures.is_empty() {
            end_result?;
            let check = || check_nodes(self.cluster, self.options, self.interrupt);
            match wait_until_replicated(self.cluster, CATCH_UP_TIMEOUT, check) {
                // A recorded run cannot claim to have received everything: others may still trade.
                Ok(()) => is_settled = self.options.recording_file.is_none(),
                Err(error) => {
                    eprintln!("warning: {error:#}");
                    let status = fetch_status(self.cluster, |_| true);
                    let replicas = iterate_diverged_replicas(&status);
                    self.failures.extend(replicas.map(|(node, text)| (node, Some(text))));
                }
            }
        }
        self.interrupt.check()?;
        let delivery_end_time = Timestamp(UNIX_EPOCH.elapsed()?.as_nanos() as u64);
        std::thread::sleep(SETTLE_DELAY);
        self.record_exits(schedule);
        send_all(self.workers.iterate(), &Instruction::Finish { is_settled })?;
        Ok(delivery_end_time)
    }
}

/// Runs the load of ready workers. Afterwards they are sending their results.
pub(crate) fn apply_load(
    cluster: &LocalCluster,
    workers: &mut Workers,
    options: &BenchOptions,
    duration: Duration,
    interrupt: &Interrupt,
) -> Result<LoadOutcome> {
    let mut faults = options.faults.clone();
    if options.random_stalls {
        let nodes = Vec::from_iter(cluster.iterate_member_ids());
        faults.extend(generate_stalls(&nodes, duration, options.seed));
    }
    let mut schedule = FaultSchedule::new(cluster, &faults)?;
    prepare_market(cluster.get_config(), options)?;
    let status = fetch_status(cluster, |_| true);
    let start = Instant::now() + START_DELAY;
    let start_time = (UNIX_EPOCH.elapsed()? + START_DELAY).as_nanos() as u64;
    send_all(workers.iterate(), &Instruction::Start(start_time))?;
    std::thread::scope(|scope| {
        let (monitor, events) = mpsc::channel();
        let thread = scope.spawn(move || monitor_cluster(cluster, status, start, &events));
        let (faults, failures) = Default::default();
        let mut coordinator = Coordinator {
            cluster,
            options,
            workers,
            interrupt,
            start,
            monitor,
            faults,
            failures,
            progress: ProgressBar::new(duration.as_secs()),
        };
        let delivery_end_time =
            run_with_open(cluster.get_config(), options, (start, duration), || {
                coordinator.run_load(&mut schedule, duration)
            })?;
        let Coordinator { monitor, faults, failures, .. } = coordinator;
        drop(monitor);
        let observations = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Ok(LoadOutcome {
            start_time,
            delivery_end_time,
            faults,
            observations,
            violations: failures.into_values().flatten().collect(),
        })
    })
}
