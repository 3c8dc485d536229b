//! The phases of a run, from the options to the report.

use crate::{
    BenchOptions, BenchReport, Interrupt,
    fault::validate_faults,
    feed::FeedPlan,
    history::check_history,
    load::{Workers, apply_load, check_nodes},
    plan::{Plan, count_cores},
    recording_file::write_recordings,
    results::collect_results,
    status::{wait_for_preferred_leaders, wait_until_replicated},
    worker::{self, Environment, Role, SessionPlan, SubscriberPlan, WorkerProcess},
};
use anyhow::{Context, Result, ensure};
use lotus_admin::{CpuReservation, LocalCluster, LocalClusterOptions, reserve_cpus};
use lotus_check::CheckOptions;
use lotus_config::{ClusterConfig, Settings, ZONE_COUNT};
use lotus_types::PartitionId;
use std::{fs::File, path::PathBuf, time::Duration};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const RATE_PER_SUBSCRIBER: f64 = 1_500_000.0;
/// Below this rate, spinning generators would take cores for little gain.
const MIN_SPINNING_RATE: f64 = 20_000.0;
/// For the feed threads, snapshots and archives of all nodes, and for the disk.
const MIN_BACKGROUND_CPU_COUNT: usize = 4;
/// No instrument accepts more, so the feed of a flood needs no more memory than this rate does.
const MAX_ACCEPTED_FLOOD_RATE: f64 = 2_000_000.0;
/// Each of these orders has two reports.
const REPLAY_ORDER_COUNT: usize = 50_000;

/// A validated plan for one run.
pub struct Benchmark {
    options: BenchOptions,
    plan: Plan,
    target: Target,
}

/// The cluster that takes the load.
enum Target {
    Running(Box<LocalCluster>),
    New(Box<LocalClusterOptions>),
}

impl Benchmark {
    /// Reads the script and validates the options. It starts nothing, so any error is a usage error.
    pub fn new(options: BenchOptions) -> Result<Self> {
        let mut target = match &options.cluster {
            Some(directory) => Target::Running(LocalCluster::open(directory)?.into()),
            None => Target::New(create_cluster_options(&options)?.into()),
        };
        let (mut settings, zones, partition_count, existing): (_, Vec<_>, _, _) = match &target {
            Target::Running(cluster) => {
                let config = cluster.get_config();
                let zones = config.nodes.iter().map(|node| node.zone).collect();
                let existing = Some(config.load_reference_data()?);
                (config.settings.clone(), zones, config.partition_count, existing)
            }
            Target::New(cluster) => {
                let zones = (0..cluster.node_count).map(|node| node % ZONE_COUNT).collect();
                (cluster.settings.clone(), zones, cluster.get_partition_count(), None)
            }
        };
        ensure!(
            options.faults.is_empty() || settings.fault_injection,
            "--fault needs a cluster with the setting fault_injection=true"
        );
        for partition in options.feed_partitions.iter().flatten() {
            ensure!(
                *partition < partition_count,
                "--feed-partitions names {partition}, but partition_count is {partition_count}"
            );
        }
        let plan = Plan::new(&options, zones.len(), partition_count, existing)?;
        if let Target::New(cluster) = &mut target
            && options.settings.iter().all(|setting| setting.key != "extended_range")
            && plan.load.needs_extended_range()
        {
            eprintln!("Setting extended_range=true: the script has values that ITCH cannot hold");
            (settings.extended_range, cluster.settings.extended_range) = (true, true);
        }
        ensure!(
            !(settings.extended_range && options.feed.is_some_and(|feed| feed.is_itch())),
            "an ITCH --feed needs the setting extended_range=false"
        );
        validate_faults(
            &options.faults,
            (&zones, settings.replicas),
            &plan.reference_data.instruments,
        )?;
        check_memory(&plan)?;
        Ok(Self { options, plan, target })
    }

    /// Runs the load and checks its history. Progress goes to standard error. However this ends, it
    /// leaves no process that it started, and no file outside `--dir` and `--record`.
    pub fn run(self, interrupt: &Interrupt) -> Result<BenchReport> {
        let Self { options, mut plan, target } = self;
        let is_new_cluster = matches!(target, Target::New(_));
        // A path that cannot be written must not cost a whole run.
        let create_file = |path: &PathBuf| {
            File::create(path)
                .with_context(|| format!("cannot create the recording {}", path.display()))
        };
        let recording_file = options.recording_file.as_ref().map(create_file).transpose()?;
        // Declared before the cluster, so that it is removed after the nodes have exited.
        let mut temporary_directory = None;
        let mut cluster = match target {
            Target::Running(cluster) => *cluster,
            Target::New(mut cluster_options) => {
                let directory = match &options.directory {
                    Some(directory) => directory,
                    None => temporary_directory.insert(create_temporary_directory()?).path(),
                };
                eprintln!("Starting {} nodes in {}", options.nodes, directory.display());
                cluster_options.reference_data = std::mem::take(&mut plan.reference_data);
                LocalCluster::create(directory, &cluster_options)?
            }
        };
        // A node that starts keeps its background threads off the CPUs that are reserved by then.
        let mut cpus = reserve_run_cpus(&options, &plan, cluster.get_config());
        if let Some(cpus) = cpus.as_mut().filter(|_| is_new_cluster) {
            let node_cpus =
                cpus.split_off(count_pinned_workers(&options, &plan, cluster.get_config()));
            cluster = cluster.with_pinned_nodes(node_cpus);
        }
        let is_pinned = cpus.is_some();
        if is_new_cluster {
            cluster.start()?;
        }
        let check_cluster = || check_nodes(&cluster, &options, interrupt);
        wait_until_replicated(&cluster, START_TIMEOUT, check_cluster)?;

        let (duration, symbols) = (plan.load.duration, plan.load.symbols.clone());
        let mut workers = start_workers(&options, plan, cluster.get_config(), cpus)?;
        workers.wait_until_ready(check_cluster)?;
        if is_new_cluster {
            wait_for_preferred_leaders(&cluster, check_cluster)?;
        }
        eprintln!("Applying the load for {duration:.1?}");
        let mut outcome = lotus_admin::run_on_unpinned_cpus(|| {
            apply_load(&cluster, &mut workers, &options, duration, interrupt)
        })?;
        if is_new_cluster {
            cluster.stop()?;
        } else {
            cluster.detach()?;
        }

        let config = cluster.get_config();
        let results = collect_results(
            workers,
            &outcome,
            &symbols,
            config.partition_count,
            duration,
            interrupt,
        )?;
        let (mut report, recordings) = results;
        report.is_pinned = is_pinned;
        report.violations.append(&mut outcome.violations);
        if let Some(file) = recording_file {
            write_recordings(file, config.cluster_id, &recordings)
                .context("cannot write the recording")?;
            return Ok(report);
        }
        eprintln!("Checking the history");
        let check_options = CheckOptions {
            has_unrecorded_history: !is_new_cluster,
            delivery_end_time: Some(outcome.delivery_end_time),
            ..CheckOptions::default()
        };
        // Nodes may have been added or removed during the load.
        let config = &ClusterConfig::load(&config.path)?;
        let history = check_history(config, recordings, check_options, interrupt)?;
        report.journaled_requests = Some(history.request_count);
        report.violations.extend(history.violations);
        Ok(report)
    }
}

/// Returns the options of a new cluster, without the reference data that the plan supplies.
fn create_cluster_options(options: &BenchOptions) -> Result<LocalClusterOptions> {
    let mut settings = Settings {
        fault_injection: !options.faults.is_empty(),
        development: options.nodes < ZONE_COUNT,
        ..Settings::default()
    };
    settings.disable_protection();
    options.feed.inspect(|feed| feed.configure_lines(&mut settings));
    settings.apply_overrides(&options.settings)?;
    settings.replicas = options.replicas.unwrap_or(settings.replicas);
    Ok(LocalClusterOptions {
        node_count: options.nodes,
        partition_count: options.partitions,
        settings,
        reference_data: Default::default(),
    })
}

/// `/tmp` is often in memory, where a sync costs nothing. `/var/tmp` survives a reboot, so it is not.
fn create_temporary_directory() -> Result<tempfile::TempDir> {
    let parent = std::env::var_os("TMPDIR").map_or_else(|| "/var/tmp".into(), PathBuf::from);
    let directory = tempfile::Builder::new().prefix("lotus-bench-").tempdir_in(&parent);
    directory.with_context(|| format!("cannot create a directory in {}", parent.display()))
}

fn estimate_accepted_count(plan: &Plan) -> u64 {
    let count_requests = |is_flooder: bool| -> u64 {
        let generators = plan.load.generators.iter().filter(|plan| plan.is_flooder == is_flooder);
        generators.map(|plan| plan.estimate_request_count() + plan.count_preload_orders()).sum()
    };
    let flood_limit = (MAX_ACCEPTED_FLOOD_RATE * plan.load.duration.as_secs_f64()) as u64;
    count_requests(false) + count_requests(true).min(flood_limit)
}

/// Refuses a run whose recordings cannot fit. Systems without `/proc` are not checked.
fn check_memory(plan: &Plan) -> Result<()> {
    let request_count = plan.load.generators.iter().map(|plan| plan.estimate_request_count()).sum();
    let required_mb = worker::estimate_memory_bytes(request_count) / 1_000_000;
    let text = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let field =
        text.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"));
    let available_mb =
        field.and_then(|field| field.trim().parse().ok()).unwrap_or(u64::MAX) / 1_000;
    ensure!(
        required_mb <= available_mb,
        "recording {request_count} requests takes {required_mb} MB of memory, but {available_mb} MB \
         are available: lower --seconds, --rate or --scale"
    );
    Ok(())
}

fn count_pinned_workers(options: &BenchOptions, plan: &Plan, config: &ClusterConfig) -> usize {
    count_subscribers(options, plan, config) + plan.load.generators.len()
}

/// Reserves a CPU for each subscriber and generator, and then for each thread of a new cluster.
/// Without the setting `threads`, the nodes get fewer threads if that lets all of them have a CPU.
fn reserve_run_cpus(
    options: &BenchOptions,
    plan: &Plan,
    config: &ClusterConfig,
) -> Option<CpuReservation> {
    if options.no_pin || plan.load.peak_rate < MIN_SPINNING_RATE {
        return None;
    }
    let worker_count = count_pinned_workers(options, plan, config);
    let node_count = if options.cluster.is_none() { config.nodes.len() } else { 0 };
    let free_count = count_cores().saturating_sub(worker_count + MIN_BACKGROUND_CPU_COUNT);
    let thread_count = config.settings.threads.unwrap_or_else(|| {
        config.compute_thread_count(0, count_cores()).min(free_count / node_count.max(1)).max(1)
    });
    reserve_cpus(worker_count + node_count * thread_count)
        .inspect_err(|error| eprintln!("warning: the threads are not pinned: {error}"))
        .ok()
}

fn list_feed_partitions(options: &BenchOptions, config: &ClusterConfig) -> Vec<u16> {
    let is_subscribed =
        |index: &u16| options.feed_partitions.as_ref().is_none_or(|list| list.contains(index));
    (0..config.partition_count).filter(is_subscribed).collect()
}

fn count_subscribers(options: &BenchOptions, plan: &Plan, config: &ClusterConfig) -> usize {
    ((plan.load.peak_rate / RATE_PER_SUBSCRIBER).ceil() as usize)
        .clamp(1, (count_cores() / 8).clamp(1, list_feed_partitions(options, config).len()))
}

fn start_workers(
    options: &BenchOptions,
    plan: Plan,
    config: &ClusterConfig,
    cpus: Option<CpuReservation>,
) -> Result<Workers> {
    let feed_partitions = list_feed_partitions(options, config);
    let subscriber_count = count_subscribers(options, &plan, config);
    let message_count = worker::estimate_feed_message_count(estimate_accepted_count(&plan));
    let Plan {
        load, reserved_symbols, probe_logins, feed_login, feed_readers, replay_login, ..
    } = plan;
    let thread_count = config.nodes.len() * config.compute_thread_count(0, count_cores());
    let process_count = thread_count + load.generators.len() + subscriber_count;
    let fix_addresses =
        (options.protocol == crate::Protocol::Fix).then(|| config.list_fix_addresses());
    anyhow::ensure!(
        fix_addresses != Some(Vec::new()),
        "--protocol fix needs a gateway with a fix_address"
    );
    let environment = Environment {
        fix_addresses,
        order_addresses: config.list_order_addresses(),
        feed_addresses: config.list_feed_addresses(),
        tls: config.get_tls_options(),
        partition_count: config.partition_count,
        symbols: load.symbols,
        reserved_symbols,
        is_spinning: cpus.is_some()
            || process_count < count_cores() && load.peak_rate >= MIN_SPINNING_RATE,
        cpu: None,
    };
    let session_count: usize = load.generators.iter().map(|plan| plan.sessions.len()).sum();
    eprintln!("Preparing {session_count} sessions in {} generators", load.generators.len());

    let feed_login = SessionPlan::new(&feed_login, true);
    let subscribers = (0..subscriber_count as u16).map(|index| {
        Role::Subscriber(SubscriberPlan {
            login: feed_login.clone(),
            partitions: (feed_partitions.iter().copied().skip(index.into()))
                .step_by(subscriber_count)
                .map(PartitionId)
                .collect(),
            estimated_message_count: message_count / subscriber_count as u64,
            feed: options.feed.map(|feed| FeedPlan::new(feed, config)),
            is_from_start: options.cluster.is_none(),
        })
    });
    let probe_logins: Vec<_> =
        probe_logins.iter().map(|login| SessionPlan::new(login, true)).collect();
    let auxiliaries = [
        (!probe_logins.is_empty()).then_some(Role::Prober(probe_logins)),
        replay_login.map(|login| Role::ReplayLoop {
            login: SessionPlan::new(&login, true),
            order_count: options.scale_count(REPLAY_ORDER_COUNT),
        }),
        plan.heavy_member.map(Role::HeavyMember),
        options.stalled_subscriber.then(|| Role::StalledSubscriber(feed_login.clone())),
    ];
    // The auxiliaries come last and get no CPU of their own.
    let mut free_cpus = cpus.iter().flat_map(CpuReservation::get_cpus).copied();
    let mut spawn = |role| {
        WorkerProcess::spawn(&Environment { cpu: free_cpus.next(), ..environment.clone() }, role)
    };
    Ok(Workers {
        subscribers: subscribers.map(&mut spawn).collect::<Result<_>>()?,
        generators: load
            .generators
            .into_iter()
            .map(Role::Generator)
            .map(&mut spawn)
            .collect::<Result<_>>()?,
        auxiliaries: auxiliaries
            .into_iter()
            .flatten()
            .chain(feed_readers.into_iter().map(Role::FeedReaders))
            .map(&mut spawn)
            .collect::<Result<_>>()?,
        _cpus: cpus,
    })
}
