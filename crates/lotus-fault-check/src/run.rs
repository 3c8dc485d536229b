//! The steps of a run: start, load with faults, replays, and the comparison with the journal.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use crate::check::Rule;
use crate::client::broker::BrokerSession;
use crate::client::feed::{FeedSubscriber, Subscription};
use crate::client::fix::FixSession;
use crate::client::fix_maker::FixMaker;
use crate::client::fix_trader::FixTrader;
use crate::client::itch::ItchSubscriber;
use crate::client::maker::{MarketMaker, QuoteWorkload};
use crate::client::native::NativeSession;
use crate::client::{Connection, Phase, Protocol, Shared, run_event_loop};
use crate::cluster::Cluster;
use crate::export::{export_requests, export_trades};
use crate::faults::FaultKind;
use crate::halts::halt_and_reopen;
use crate::options::Options;
use crate::pipeline::{Condition, Recorder, start_checkers};
use crate::population::{
    BROKER_ROLES, COPIED_GROUP, FIRM_CREDIT_LIMIT, GROUP_CREDIT_LIMIT, KILL_SWITCH_SESSION,
    Population, SessionKind, ZONE_COUNT, is_fix_session, is_pinned_session,
};
use crate::record::{FeedStream, MILLISECOND, Record, SECOND, compute_hash, read_clock};
use crate::summary::Summary;
use crate::upgrade::list_upgrade_steps;
use crate::workload::Workload;

/// The timeout of each wait, to which the time since the start is added: replays and backfills
/// grow with the history.
const BASE_TIMEOUT: Duration = Duration::from_secs(120);
/// The planner starts the next move of a replica within this time of the previous one.
const MAX_MOVE_INTERVAL: Duration = Duration::from_secs(3);
const REQUESTS_PER_SECOND_AND_THREAD: u32 = 25_000;
/// At a low rate, the gap limit of a partition is at least the mean time of this many requests.
const MIN_GAP_REQUEST_COUNT: f64 = 80.0;

/// Runs the check, until it ends or `is_interrupted` is set. An error means that it could not
/// start; any later failure is a violation in the summary, and keeps the cluster's files.
pub fn run_check(options: &Options, is_interrupted: &AtomicBool) -> Result<Summary> {
    // /tmp is often in memory, where a sync does nothing.
    let parent_directory = std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
    let directory = tempfile::TempDir::with_prefix_in("lotus-fault-check-", parent_directory)?;
    let seed = options.seed.unwrap_or_else(|| read_clock() / SECOND);
    log_progress(&format!("seed {seed}, files in {}", directory.path().display()));
    let population = Population::new(options.rate);
    let cluster = Cluster::start(options, &population, directory.path())?;

    let get_max_gap = |rate: f64| {
        let sampling_gap = (MIN_GAP_REQUEST_COUNT / rate * SECOND as f64) as u64;
        sampling_gap.max(u64::from(options.max_gap_ms) * MILLISECOND)
    };
    let rates = population.get_partition_rates(cluster.partition_count);
    let max_gaps: Vec<_> = rates.into_iter().map(get_max_gap).collect();
    let (recorder, checker_threads) = start_checkers(&max_gaps, options.retains_records);
    let (order_deadline, started_session_count, login_count) = Default::default();
    let shared = &Shared {
        population,
        start_time: read_clock(),
        tls_config: cluster.tls_config.clone(),
        clock_tolerance: u64::from(options.clock_tolerance_ms) * MILLISECOND,
        order_deadline,
        started_session_count,
        login_count,
    };

    let mut summary = Summary::default();
    let result = thread::scope(|scope| {
        let (cluster, summary, event_loops) = (&cluster, &mut summary, Vec::new());
        Run {
            options,
            seed,
            cluster,
            shared,
            is_interrupted,
            scope,
            recorder,
            event_loops,
            summary,
        }
        .execute_steps()
    });
    drop(cluster);
    summary.login_count = shared.login_count.load(SeqCst);
    for (partition, thread) in checker_threads.into_iter().enumerate() {
        let (checker, recording) = thread.join().expect("a checker panicked");
        let findings = if result.is_ok() { checker.finish() } else { checker.abort() };
        summary.findings.merge_partition(partition, findings);
        summary.recordings.push(recording);
    }
    record_operation(&mut summary, result.context("the run is incomplete"));
    if let Some(path) = &options.timeline {
        let result = std::fs::write(path, summary.format_timeline());
        record_operation(&mut summary, result.with_context(|| format!("cannot write {path:?}")));
    }
    if summary.findings.has_violations() && !is_interrupted.load(SeqCst) {
        summary.kept_directory = Some(directory.keep());
    }
    Ok(summary)
}

fn record_operation(summary: &mut Summary, result: Result<()>) {
    summary.findings.count_check(Rule::Operations);
    if let Err(error) = result {
        summary.findings.add_violation(Rule::Operations, format!("{error:#}"));
    }
}

fn log_progress(text: &str) {
    eprintln!("{:.3} {text}", jiff::Timestamp::now());
}

/// Returns the host's stolen and total CPU time, in ticks.
fn read_cpu_times() -> Result<(u64, u64)> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let fields = text.split_whitespace().skip(1).take(8);
    let ticks = fields.map(str::parse).collect::<Result<Vec<u64>, _>>()?;
    Ok((*ticks.get(7).context("/proc/stat has no steal time")?, ticks.iter().sum()))
}

/// Dropping it ends the event loops, and with them the checkers' input.
struct Run<'scope, 'env> {
    options: &'env Options,
    seed: u64,
    cluster: &'env Cluster,
    shared: &'env Shared,
    is_interrupted: &'env AtomicBool,
    scope: &'scope Scope<'scope, 'env>,
    recorder: Recorder,
    event_loops: Vec<Sender<(Phase, Sender<()>)>>,
    summary: &'env mut Summary,
}

impl Run<'_, '_> {
    fn execute_steps(mut self) -> Result<()> {
        self.wait_until("every node is ready", || self.cluster.is_ready())?;
        self.set_credit_limits()?;
        self.start_event_loops(self.create_sessions());
        self.start_event_loops(self.create_live_subscribers());
        self.wait_until("every session has logged in and every node is ready", || {
            self.shared.started_session_count.load(SeqCst) as usize == self.cluster.logins.len()
                && self.cluster.is_ready()
        })?;

        let (load_start, start_ticks) = (Instant::now(), read_cpu_times()?);
        log_progress("starting the load");
        self.set_phase(Phase::Load);
        let result = self.inject_faults_and_halts();
        self.set_gap_limit(false);
        self.set_phase(Phase::Idle);
        let (load_end, end_ticks) = (Instant::now(), read_cpu_times()?);
        self.summary.load_duration = load_end - load_start;
        self.summary.steal_share =
            (end_ticks.0 - start_ticks.0) as f64 / (end_ticks.1 - start_ticks.1) as f64;
        result?;

        self.wait_until("every node is ready", || self.cluster.is_ready())?;
        self.wait_for_checkers("every request has an outcome", |checker| {
            checker.has_all_outcomes()
        })?;
        self.start_event_loops(self.create_final_subscribers());
        self.set_phase(Phase::Replay);
        // Its second acknowledgement follows the records with which the replays start.
        self.set_phase(Phase::Replay);
        self.wait_for_checkers("every feed and replay is complete", |checker| {
            checker.has_all_streams()
        })?;
        self.event_loops.clear();
        self.check_journal()?;
        self.summary.audit_duration = load_end.elapsed();
        Ok(())
    }

    fn inject_faults_and_halts(&mut self) -> Result<()> {
        let (cluster, shared, is_interrupted) = (self.cluster, self.shared, self.is_interrupted);
        let mut recorder = self.recorder.clone();
        let (stop_sender, stop_receiver) = channel::<()>();
        let halt_thread = self.scope.spawn(move || {
            let symbols = shared.population.get_auction_symbols().iter().cycle();
            for &symbol in
                symbols.take_while(|_| stop_receiver.try_recv() == Err(TryRecvError::Empty))
            {
                halt_and_reopen(cluster, symbol, shared.clock_tolerance, &mut recorder, || {
                    is_interrupted.load(SeqCst)
                });
            }
        });
        let result = self.inject_faults();
        drop(stop_sender);
        halt_thread.join().expect("the halts panicked");
        result
    }

    /// Injects each kind of fault once, in random order, and repeats that.
    fn inject_faults(&mut self) -> Result<()> {
        let start = Instant::now();
        let mut random = Pcg64::seed_from_u64(self.seed);
        let selected_kinds = &self.options.faults[..];
        let kinds =
            if selected_kinds.is_empty() { FaultKind::value_variants() } else { selected_kinds };
        let mut remaining_kinds = Vec::new();
        let mut upgrade_steps =
            list_upgrade_steps(self.options, self.cluster.nodes.len()).into_iter();
        self.set_gap_limit(true);
        loop {
            thread::sleep(Duration::from_millis(random.random_range(200..2000)));
            ensure!(!self.is_interrupted.load(SeqCst), "interrupted");
            if let Some(step) = upgrade_steps.next() {
                log_progress(&format!("{} {}", step.0.display(), step.1));
                self.summary.findings.count_check(Rule::Operations);
                self.cluster.run_upgrade_step(step)?;
            } else if start.elapsed() >= self.options.minutes
                && selected_kinds.iter().all(|kind| self.summary.fault_counts.contains_key(kind))
            {
                return Ok(());
            }
            if !self.options.hosts.is_empty() {
                continue;
            }
            if remaining_kinds.is_empty() {
                remaining_kinds = kinds.to_vec();
                if selected_kinds.is_empty() && self.options.replicas < 5 {
                    remaining_kinds.retain(|kind| !kind.needs_five_replicas());
                }
                remaining_kinds.shuffle(&mut random);
            }
            let kind = remaining_kinds.pop().expect("kinds is not empty");
            *self.summary.fault_counts.entry(kind).or_default() += 1;
            if !kind.keeps_quorum() {
                self.set_gap_limit(false);
            }
            for arguments in
                kind.choose_commands(self.cluster.nodes.len(), &self.shared.population, &mut random)
            {
                log_progress(&format!("lotus {arguments}"));
                self.summary.findings.count_check(Rule::Operations);
                self.cluster.run_command(&arguments)?;
            }
            // The answer of `GET /ready` can be 250 ms old.
            thread::sleep(Duration::from_millis(300));
            self.wait_until("every node is ready", || self.cluster.is_ready())?;
            if !kind.keeps_quorum() {
                self.set_gap_limit(true);
            }
        }
    }

    fn check_journal(&mut self) -> Result<()> {
        let cluster = self.cluster;
        // Replicas return to a node after its drain. One that is on its way lacks entries.
        if self.summary.fault_counts.contains_key(&FaultKind::Drain) {
            log_progress("waiting until no replica moves");
            self.wait_until("no replica moves", || {
                let version = cluster.find_settled_layout_version();
                thread::sleep(MAX_MOVE_INTERVAL);
                version.is_some() && version == cluster.find_settled_layout_version()
            })?;
        }
        log_progress("verifying and exporting the journal");
        cluster.stop_nodes()?;
        let exports = [export_requests, export_trades].map(|export| {
            let recorder = self.recorder.clone();
            self.scope.spawn(move || export(cluster, recorder))
        });
        record_operation(self.summary, cluster.run_command("journal verify").map(drop));
        exports.into_iter().try_for_each(|thread| thread.join().expect("an export panicked"))
    }

    fn set_credit_limits(&self) -> Result<()> {
        let session = self.shared.population.get_broker_session(0);
        let groups = (1..BROKER_ROLES.len())
            .map(|group| format!("{GROUP_CREDIT_LIMIT} --risk-group {group}"));
        for value in groups.chain([FIRM_CREDIT_LIMIT.to_string()]) {
            self.cluster.run_command(&format!(
                "order set-limits --session {session} --max-traded-notional {value} \
                 --timeout 60 --retries 100"
            ))?;
        }
        Ok(())
    }

    fn create_sessions(&self) -> Vec<Connection> {
        let (cluster, population, seed) = (self.cluster, &self.shared.population, self.seed);
        let partition_count = cluster.partition_count;
        let mut random = Pcg64::seed_from_u64(seed);
        let sessions = cluster.logins.iter().map(|&credentials| {
            let session = credentials.session;
            let (protocol, uses_fix): (Box<dyn Protocol>, _) = match population
                .get_session_kind(session)
            {
                SessionKind::Trader if is_fix_session(session) => {
                    let trader = FixTrader::new(session, Workload::new(session, seed, population));
                    (Box::new(FixSession::new(credentials, trader)), true)
                }
                SessionKind::Trader => {
                    let workload = Workload::new(session, seed, population);
                    // A full replay runs the whole journal again, so only one busy session asks for it.
                    (
                        Box::new(NativeSession::new(
                            credentials,
                            workload,
                            partition_count,
                            session == 1,
                        )),
                        false,
                    )
                }
                SessionKind::Maker { product, uses_fix } => {
                    let workload = QuoteWorkload::new(session, seed, product, partition_count);
                    match uses_fix {
                        true => {
                            (Box::new(FixSession::new(credentials, FixMaker::new(workload))), true)
                        }
                        false => (Box::new(MarketMaker::new(credentials, workload)), false),
                    }
                }
                SessionKind::Broker { group } => {
                    (Box::new(BrokerSession::new(credentials, group, seed, partition_count)), false)
                }
            };
            let addresses = cluster.list_addresses(|node| {
                if uses_fix { node.fix_address } else { node.order_address }
            });
            let index = random.random_range(0..addresses.len());
            Connection::new(protocol, addresses, index, is_pinned_session(session))
        });
        sessions.collect()
    }

    fn has_all_roles(&self, session: u32) -> bool {
        session < self.shared.population.get_broker_session(0)
    }

    fn create_live_subscribers(&self) -> Vec<Connection> {
        let mut connections = self.create_feed_subscribers(Subscription::Feed(FeedStream::Live));
        connections.extend(self.create_feed_subscribers(Subscription::Feed(FeedStream::Pinned)));
        connections.extend(self.create_feed_subscribers(Subscription::DropCopy));
        connections.extend(self.create_feed_subscribers(Subscription::GroupDropCopy));
        let logins = self.cluster.logins.iter().filter(|login| self.has_all_roles(login.session));
        for (partition, &credentials) in (0..self.cluster.partition_count).zip(logins.cycle()) {
            let addresses = self.cluster.list_addresses(|node| node.itch_address);
            connections.push(Connection::new(
                Box::new(ItchSubscriber::new(credentials, partition)),
                addresses,
                partition,
                false,
            ));
        }
        connections
    }

    /// Returns a replay of each channel from each zone, and a snapshot of each.
    fn create_final_subscribers(&self) -> Vec<Connection> {
        let replays = (0..ZONE_COUNT).map(|zone| Subscription::Feed(FeedStream::Replay { zone }));
        let subscriptions = replays.chain([Subscription::Snapshot]);
        subscriptions.flat_map(|subscription| self.create_feed_subscribers(subscription)).collect()
    }

    fn create_feed_subscribers(&self, subscription: Subscription) -> Vec<Connection> {
        let nodes = self.cluster.nodes.iter();
        let nodes = nodes.filter(|node| match subscription {
            Subscription::Feed(FeedStream::Replay { zone }) => zone == node.zone,
            _ => true,
        });
        let addresses: Vec<_> = nodes.map(|node| node.feed_address).collect();
        let logins = self.cluster.logins.iter().filter(|login| match subscription {
            Subscription::DropCopy => login.session == KILL_SWITCH_SESSION,
            Subscription::GroupDropCopy => {
                login.session == self.shared.population.get_broker_session(COPIED_GROUP)
            }
            _ => self.has_all_roles(login.session),
        });
        let channels = (0..self.cluster.partition_count).zip(logins.cycle());
        let connections = channels.map(|(partition, &credentials)| {
            let protocol = Box::new(FeedSubscriber::new(credentials, partition, subscription));
            let index = compute_hash((partition, subscription)) as usize % addresses.len();
            Connection::new(protocol, addresses.clone(), index, subscription.is_pinned())
        });
        connections.collect()
    }

    fn start_event_loops(&mut self, connections: Vec<Connection>) {
        let thread_count = self.options.rate.div_ceil(REQUESTS_PER_SECOND_AND_THREAD) as usize;
        let mut groups: Vec<_> = (0..thread_count).map(|_| Vec::new()).collect();
        for (index, connection) in connections.into_iter().enumerate() {
            groups[index % thread_count].push(connection);
        }
        for group in groups {
            let (sender, phases) = channel();
            let (shared, recorder) = (self.shared, self.recorder.clone());
            self.scope.spawn(move || {
                run_event_loop(group, shared, recorder, &phases).expect("the event loop failed")
            });
            self.event_loops.push(sender);
        }
    }

    /// Returns once every event loop has flushed the records of the previous phase.
    fn set_phase(&self, phase: Phase) {
        let (acknowledgement, acknowledgements) = channel();
        for event_loop in &self.event_loops {
            event_loop.send((phase, acknowledgement.clone())).expect("an event loop panicked");
        }
        drop(acknowledgement);
        acknowledgements.iter().count();
    }

    fn set_gap_limit(&mut self, is_active: bool) {
        self.recorder.broadcast(&Record::GapLimit { time: read_clock(), is_active });
    }

    /// A timeout does not end the run, so that the checkers name what is missing.
    fn wait_for_checkers(&mut self, description: &str, condition: Condition) -> Result<()> {
        log_progress(&format!("waiting until {description}"));
        let result = self.wait_until(description, || self.recorder.query_checkers(condition));
        ensure!(!self.is_interrupted.load(SeqCst), "interrupted");
        record_operation(self.summary, result);
        Ok(())
    }

    fn wait_until(&self, description: &str, condition: impl Fn() -> bool) -> Result<()> {
        let start = Instant::now();
        let timeout = BASE_TIMEOUT
            + Duration::from_nanos(read_clock().saturating_sub(self.shared.start_time));
        while !condition() {
            ensure!(!self.is_interrupted.load(SeqCst), "interrupted");
            ensure!(
                start.elapsed() < timeout,
                "timeout after {timeout:.0?} of waiting until {description}"
            );
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}
