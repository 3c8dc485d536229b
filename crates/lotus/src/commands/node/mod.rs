//! `lotus node`: runs one node on the real driver.

mod admin;
mod exit_timer;
pub(super) mod logging;
mod options;
mod removal_timer;
mod restart;
mod threads;
mod upgrade;
mod worker_thread;

use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{Interrupt, compute_placement};
use lotus_config::ClusterConfig;
use lotus_driver::{Driver, DriverOptions, SlowFileSystem};
use lotus_journal::{
    ClusterId, FileSystem, Identity, LogDevice, OsFileSystem, StateFile, open_store,
};
use lotus_node::Node;
use lotus_placement::{check_founding, check_founding_record, record_founding};
use lotus_runtime::{ExitReason, System};
use lotus_types::NodeId;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use threads::Threads;
use worker_thread::WorkerThread;

/// How long a stopping node waits for other nodes to take over its sessions and groups.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);
/// How often shard 0 looks whether a stalled shard has continued.
const STALL_POLL_INTERVAL: Duration = Duration::from_micros(500);
/// Fewer such polls are normal after a pause of the whole process.
const STALL_WARNING_COUNT: u64 = 20;

/// Run one node in the foreground, until SIGTERM or SIGINT
#[derive(clap::Args)]
pub struct Arguments {
    /// A node file, or the cluster file together with --node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The id of the node in the cluster file
    #[arg(long, value_name = "N")]
    node: Option<u16>,
    /// Give each scheduler thread one of these CPUs, on which it polls instead of sleeping while
    /// under load. Without the setting `threads`, the node runs one thread for each
    #[arg(long = "cpu", value_name = "CPU,...", value_delimiter = ',')]
    cpus: Vec<usize>,
    /// The least severe level logged to standard error: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "LOTUS_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// The format of log lines
    #[arg(long, value_name = "FORMAT", env = "LOTUS_LOG_FORMAT", default_value = "text")]
    log_format: logging::LogFormat,
    /// Only check the configuration, certificate and disk space for a start; the node may be running
    #[arg(long = "check")]
    is_check_only: bool,
}

/// Everything that the thread of shard 0 owns.
struct RunningNode {
    driver: Driver,
    node: Node,
    threads: Threads,
    log_device: LogDevice,
    file_system: Arc<SlowFileSystem>,
    /// The consecutive polls that have found a stalled shard.
    stall_count: u64,
    is_restart_requested: bool,
    restart_lease: lotus_admin::RestartLease,
}

impl RunningNode {
    fn get_system(&self) -> &System {
        self.driver.get_runtime().get_system()
    }

    /// Runs one iteration, unless another shard has stalled. Returns whether it did.
    fn run_iteration(&mut self) -> Result<bool> {
        let has_shards = !self.threads.shards.is_empty();
        if has_shards
            && let Some(shard) = self.node.find_stalled_shard(self.get_system().get_time())
        {
            self.stall_count += 1;
            if self.stall_count == STALL_WARNING_COUNT {
                tracing::warn!(shard, "pausing the node, because a shard has stalled");
            }
            std::thread::sleep(STALL_POLL_INTERVAL);
            return Ok(false);
        }
        self.stall_count = 0;
        self.driver.run_iteration().context("cannot poll for I/O")?;
        Ok(true)
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (mut config, node_id) = ClusterConfig::load_node(&arguments.config, arguments.node)?;
    let cpus = arguments.cpus;
    let thread_count = select_thread_count(&config, node_id, &cpus)?;
    if arguments.is_check_only {
        return check_start(&config, node_id, thread_count);
    }
    cpus.iter().try_for_each(|&cpu| lotus_admin::avoid_pinned_cpus(cpu))?;
    lotus_driver::Heap::start_populating().context("cannot start the heap's thread")?;
    let interrupt = Interrupt::install()?;
    config.settings.busy_poll |= !cpus.is_empty();
    let log_guard = logging::start_logging(arguments.log_level, arguments.log_format);
    if !upgrade::wait_for_majority(&config, node_id, &interrupt)? {
        return Ok(());
    }
    let driver_options = options::create_driver_options(&config, node_id)?;
    let mut requests = admin::start_server(&config, node_id, driver_options.tls.as_ref())?;
    let mut running = start_node(&config, node_id, driver_options, (thread_count, &cpus))?;
    let request_latency = running.get_system().get_metrics().register_stage("admin_request");
    let restart_process = restart::prepare_restart()?;
    // An early return drops it before `running`.
    let exit_timer = exit_timer::ExitTimer::new()?;
    let mut removal_timer = removal_timer::RemovalTimer::new();
    // After the background threads have started, because they would inherit the CPU.
    cpus.first().copied().map(lotus_admin::pin_thread).transpose()?;
    while interrupt.check().is_ok() && !running.is_restart_requested {
        let is_running = running.run_iteration()?;
        match running.driver.get_runtime().get_exit_reason() {
            // The node was removed from the cluster.
            Some(ExitReason::Shutdown) => return Ok(()),
            Some(reason) => bail!("node {node_id} stopped: {reason}"),
            None if running.threads.has_failed() => {
                return running
                    .threads
                    .into_failure()
                    .with_context(|| format!("node {node_id} stopped"));
            }
            None if !is_running => continue,
            None => {}
        }
        if removal_timer.poll_expiry(running.node.get_control(), running.get_system().get_time()) {
            tracing::warn!("stopping with the layout unsaved, because this node was removed");
            return Ok(());
        }
        running.is_restart_requested |= running.node.get_control().needs_restart();
        if let Ok(request) = requests.try_recv() {
            let start_time = running.get_system().get_time();
            // The feed must reflect whatever the response says, such as that a login exists.
            running.node.update_feed();
            request(&mut running);
            request_latency.record_interval(start_time, running.get_system().get_time());
        }
    }
    let is_restarting = interrupt.check().is_ok();
    tracing::info!(
        node = node_id,
        "{}",
        if is_restarting { "restarting" } else { "stopping on a signal" }
    );
    hand_over_groups(&mut running)?;
    drop(exit_timer);
    running.threads.shards.iter().for_each(WorkerThread::request_stop);
    running.driver.shut_down();
    running.threads.shards.into_iter().try_for_each(WorkerThread::stop)?;
    running.node.close().context("cannot record a clean stop")?;
    running.threads.feed.stop()?;
    drop(log_guard);
    // A signal during the stop cancels the restart.
    if interrupt.check().is_ok() { restart_process() } else { Ok(()) }
}

/// Must precede any change of the thread's CPUs.
fn select_thread_count(config: &ClusterConfig, node_id: u16, cpus: &[usize]) -> Result<usize> {
    let cpu_count = cpus.len();
    if cpu_count == 0 {
        return Ok(
            config.compute_thread_count(node_id, std::thread::available_parallelism()?.get())
        );
    }
    let thread_count = config.settings.threads.unwrap_or(cpu_count);
    ensure!(thread_count == cpu_count, "--cpu lists {cpu_count} CPUs, but threads={thread_count}");
    Ok(thread_count)
}

/// Moves every session and leadership to another node, so that the stop causes no failover.
fn hand_over_groups(running: &mut RunningNode) -> Result<()> {
    let start = Instant::now();
    while !running.node.prepare_to_stop() && !running.threads.has_failed() {
        if start.elapsed() > HANDOVER_TIMEOUT {
            tracing::warn!("stopping with a hand-over incomplete after {HANDOVER_TIMEOUT:?}");
            break;
        }
        running.run_iteration()?;
        if let Some(reason) = running.driver.get_runtime().get_exit_reason() {
            bail!("the node failed during its hand-over: {reason}");
        }
    }
    Ok(())
}

/// Performs the steps of a start that need neither the node's ports nor its directory lock.
fn check_start(config: &ClusterConfig, node_id: u16, thread_count: usize) -> Result<()> {
    upgrade::check_rolling_upgrade(config, node_id)?;
    options::create_driver_options(config, node_id)?;
    let control_options = options::create_node_options(config, node_id, thread_count)?.control;
    let directory = &config.nodes[usize::from(node_id)].data_directory;
    let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    let file_system = Arc::new(OsFileSystem);
    if let Ok(Some(actual)) = lotus_journal::read_identity(file_system.clone(), directory) {
        let path = directory.display();
        ensure!(actual == identity, "{path} belongs to {actual}, not to {identity}");
        let available_size = file_system.read_available_bytes(directory)?;
        let required_size = config.settings.journal_segment_size;
        ensure!(
            available_size >= required_size,
            "{path} has {available_size} free bytes, but a start needs {required_size}"
        );
    }
    let state_file = StateFile::new(file_system, directory, identity);
    check_founding_record(&state_file, &compute_placement(config))?;
    control_options.check_saved_version(state_file).map_err(anyhow::Error::msg)
}

fn start_node(
    config: &ClusterConfig,
    node_id: u16,
    driver_options: DriverOptions,
    (thread_count, cpus): (usize, &[usize]),
) -> Result<RunningNode> {
    let node_options = options::create_node_options(config, node_id, thread_count)?;
    let directory = &config.nodes[usize::from(node_id)].data_directory;
    let file_system = Arc::new(SlowFileSystem::new(Arc::new(OsFileSystem)));
    let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    let store_options = options::create_store_options(&config.settings);
    let mut store = open_store(file_system.clone(), directory, identity, store_options)
        .with_context(|| format!("cannot open the journal in {}", directory.display()))?;
    // Job threads, and after a failure the other shards, can write until the process ends.
    store.retain_lock_until_exit();
    let placement = compute_placement(config);
    check_founding(&store, NodeId(node_id), &placement)?;
    record_founding(&store.get_state_file(), &placement)?;

    let mut driver = Driver::new(driver_options).context("cannot start the I/O driver")?;
    let cause = format!("version {}, process id {}", env!("CARGO_PKG_VERSION"), std::process::id());
    driver.get_runtime().get_system().record_event(
        "start",
        format_args!("Node {node_id} started"),
        cause,
    );
    let log_device = store.get_log_device();
    driver.attach_log_device(log_device.clone()).context("cannot start the log writer")?;
    let feed_driver = driver.create_secondary().context("cannot create the feed's I/O driver")?;
    let root = driver.get_runtime().get_root_supervisor();
    let (node, feed_link, shard_links) =
        Node::start(root, node_options, &mut store, feed_driver.get_waker());
    let shards = (shard_links, node.get_shard_layout().clone());
    let threads = Threads::spawn(&driver, (feed_driver, feed_link), shards, cpus)
        .with_context(|| format!("node {node_id} stopped"))?;
    let shard_count = threads.shards.len() + 1;
    if shard_count > 1 {
        driver.prioritize_peers(config.iterate_members().count().saturating_sub(1));
    }
    tracing::info!(pid = std::process::id(), shard_count, "started {identity}");
    Ok(RunningNode {
        driver,
        node,
        threads,
        log_device,
        file_system,
        stall_count: 0,
        is_restart_requested: false,
        restart_lease: Default::default(),
    })
}
