//! `lotus node`: runs one node on the real driver.

mod admin;
mod exit_timer;
mod feed_thread;
pub(super) mod logging;
mod options;
mod removal_timer;
mod restart;
mod upgrade;

use anyhow::{Context, Result, bail, ensure};
use feed_thread::FeedThread;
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

/// How long a stopping node waits for other nodes to take over its sessions and groups.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);

/// Run one node in the foreground, until SIGTERM or SIGINT
#[derive(clap::Args)]
pub struct Arguments {
    /// A node file, or the cluster file together with --node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The id of the node in the cluster file
    #[arg(long, value_name = "N")]
    node: Option<u16>,
    /// Give the scheduler thread this CPU, on which it polls instead of sleeping while under load
    #[arg(long, value_name = "CPU")]
    cpu: Option<usize>,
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

/// Everything that the scheduler thread owns.
struct RunningNode {
    driver: Driver,
    node: Node,
    feed: FeedThread,
    log_device: LogDevice,
    file_system: Arc<SlowFileSystem>,
    is_restart_requested: bool,
    restart_lease: lotus_admin::RestartLease,
}

impl RunningNode {
    fn get_system(&self) -> &System {
        self.driver.get_runtime().get_system()
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (mut config, node_id) = ClusterConfig::load_node(&arguments.config, arguments.node)?;
    if arguments.is_check_only {
        return check_start(&config, node_id);
    }
    arguments.cpu.map(lotus_admin::avoid_pinned_cpus).transpose()?;
    lotus_driver::Heap::start_populating().context("cannot start the heap's thread")?;
    let interrupt = Interrupt::install()?;
    config.settings.busy_poll |= arguments.cpu.is_some();
    let log_guard = logging::start_logging(arguments.log_level, arguments.log_format);
    if !upgrade::wait_for_majority(&config, node_id, &interrupt)? {
        return Ok(());
    }
    let driver_options = options::create_driver_options(&config, node_id)?;
    let mut requests = admin::start_server(&config, node_id, driver_options.tls.as_ref())?;
    let mut running = start_node(&config, node_id, driver_options)?;
    let request_latency = running.get_system().get_metrics().register_stage("admin_request");
    let restart_process = restart::prepare_restart()?;
    // An early return drops it before `running`.
    let exit_timer = exit_timer::ExitTimer::new()?;
    let mut removal_timer = removal_timer::RemovalTimer::new();
    // After the background threads have started, because they would inherit the CPU.
    arguments.cpu.map(lotus_admin::pin_thread).transpose()?;
    while interrupt.check().is_ok() && !running.is_restart_requested {
        running.driver.run_iteration().context("cannot poll for I/O")?;
        match running.driver.get_runtime().get_exit_reason() {
            // The node was removed from the cluster.
            Some(ExitReason::Shutdown) => return Ok(()),
            Some(reason) => bail!("node {node_id} stopped: {reason}"),
            None if running.feed.has_failed() => {
                return running.feed.stop().with_context(|| format!("node {node_id} stopped"));
            }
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
    running.driver.shut_down();
    running.node.close().context("cannot record a clean stop")?;
    running.feed.stop()?;
    drop(log_guard);
    // A signal during the stop cancels the restart.
    if interrupt.check().is_ok() { restart_process() } else { Ok(()) }
}

/// Moves every session and leadership to another node, so that the stop causes no failover.
fn hand_over_groups(RunningNode { driver, node, .. }: &mut RunningNode) -> Result<()> {
    let start = Instant::now();
    while !node.prepare_to_stop() {
        if start.elapsed() > HANDOVER_TIMEOUT {
            tracing::warn!("stopping with a hand-over incomplete after {HANDOVER_TIMEOUT:?}");
            break;
        }
        driver.run_iteration().context("cannot poll for I/O")?;
        if let Some(reason) = driver.get_runtime().get_exit_reason() {
            bail!("the node failed during its hand-over: {reason}");
        }
    }
    Ok(())
}

/// Performs the steps of a start that need neither the node's ports nor its directory lock.
fn check_start(config: &ClusterConfig, node_id: u16) -> Result<()> {
    upgrade::check_rolling_upgrade(config, node_id)?;
    options::create_driver_options(config, node_id)?;
    options::create_node_options(config, node_id)?;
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
    Ok(check_founding_record(&state_file, &compute_placement(config))?)
}

fn start_node(
    config: &ClusterConfig,
    node_id: u16,
    driver_options: DriverOptions,
) -> Result<RunningNode> {
    let node_options = options::create_node_options(config, node_id)?;
    let directory = &config.nodes[usize::from(node_id)].data_directory;
    let file_system = Arc::new(SlowFileSystem::new(Arc::new(OsFileSystem)));
    let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    let store_options = options::create_store_options(&config.settings);
    let mut store = open_store(file_system.clone(), directory, identity, store_options)
        .with_context(|| format!("cannot open the journal in {}", directory.display()))?;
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
    let (node, feed_link) = Node::start(root, node_options, &mut store, feed_driver.get_waker());
    let feed = FeedThread::spawn(feed_driver, feed_link).context("cannot start the feed thread")?;
    tracing::info!(pid = std::process::id(), "started {identity}");
    Ok(RunningNode {
        driver,
        node,
        feed,
        log_device,
        file_system,
        is_restart_requested: false,
        restart_lease: Default::default(),
    })
}
