//! A cluster whose nodes are processes on this machine.

use crate::process::{NodeProcess, wait_until};
use crate::watchdog::Watchdog;
use crate::{AdminClient, ClusterStatus, LocalClusterOptions, create_cluster, ports};
use anyhow::{Context, Result, ensure};
use lotus_config::{CLUSTER_FILE_NAME, ClusterConfig, Transaction};
use lotus_config::{get_node_directory, get_node_file};
use lotus_transport::NodeState;
use rustix::process::Signal;
use std::ffi::OsStr;
use std::net::UdpSocket;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fs, io};

/// Time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A killed process finishes its disk I/O first.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a trading cluster gets to bring up its standbys, so that it starts fully redundant.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A site that waits this long for the other one counts as started, so that the operator can act on it.
const OTHER_SITE_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_INTERVAL: Duration = Duration::from_millis(25);

/// Loads the cluster file of the cluster directory `directory`.
pub fn load_cluster_config(directory: &Path) -> Result<ClusterConfig> {
    Transaction::check_finished(directory)?;
    ensure!(
        LocalCluster::exists(directory),
        "{} contains no {CLUSTER_FILE_NAME}; `lotus up --dir DIR` creates a cluster",
        directory.display()
    );
    Ok(ClusterConfig::load(&directory.join(CLUSTER_FILE_NAME))?)
}

/// Controls the node processes of a cluster directory. It can be shared between threads.
///
/// Until [`detach`](Self::detach), the nodes that this value started are killed when it is dropped
/// or its process exits, even by SIGKILL. Nodes that others started are only stopped on request.
pub struct LocalCluster {
    config: ClusterConfig,
    executable: PathBuf,
    /// One CPU for each scheduler thread, if they are pinned.
    cpus: Option<crate::CpuReservation>,
    processes: Vec<Mutex<NodeProcess>>,
    watchdog: Mutex<Option<Watchdog>>,
    _port_reservations: Vec<UdpSocket>,
}

impl LocalCluster {
    /// Creates a cluster in `directory`, on free loopback ports. It starts no node.
    pub fn create(directory: &Path, options: &LocalClusterOptions) -> Result<Self> {
        // An empty cluster must not replace an interrupted restore.
        Transaction::check_finished(directory)?;
        Self::create_with(directory, options, |_, _| Ok(()))
    }

    pub(crate) fn create_with(
        directory: &Path,
        options: &LocalClusterOptions,
        complete_creation: impl FnOnce(&ClusterConfig, &mut Transaction) -> Result<()>,
    ) -> Result<Self> {
        let blocks = (0..options.node_count).map(|_| ports::reserve_addresses());
        let (addresses, reservations): (Vec<_>, Vec<_>) = blocks.collect::<Result<_>>()?;
        let config = create_cluster(directory, &addresses, options, complete_creation)?;
        Self::new(config, reservations)
    }

    /// Opens the cluster in `directory`, whose nodes may be running.
    pub fn open(directory: &Path) -> Result<Self> {
        let config = load_cluster_config(directory)?;
        // Binding fails if another process controls this cluster and holds the reservations.
        let addresses = config.nodes.iter().map(|node| node.order_address);
        let loopback_addresses = addresses.filter(|address| address.ip().is_loopback());
        let reservations = loopback_addresses.flat_map(UdpSocket::bind).collect();
        Self::new(config, reservations)
    }

    /// Returns whether `directory` contains a cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join(CLUSTER_FILE_NAME).exists()
    }

    fn new(config: ClusterConfig, reservations: Vec<UdpSocket>) -> Result<Self> {
        let directory = config.path.with_file_name("");
        let create_process = |node| NodeProcess::new(get_node_directory(&directory, node));
        Ok(Self {
            executable: locate_executable().context("cannot locate this executable")?,
            processes: config.nodes.iter().map(|node| create_process(node.id).into()).collect(),
            cpus: None,
            watchdog: Mutex::new(None),
            _port_reservations: reservations,
            config,
        })
    }

    /// Sets the `lotus` binary that runs the nodes. The default is the current executable.
    pub fn with_executable(mut self, executable: impl Into<PathBuf>) -> Self {
        self.executable = executable.into();
        self
    }

    /// Gives each node that starts from now on an equal part of `cpus`, with one thread for each.
    pub fn with_pinned_nodes(mut self, cpus: crate::CpuReservation) -> Self {
        self.cpus = Some(cpus);
        self
    }

    /// Returns the configuration, including all addresses and data directories.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Returns the absolute path of the cluster directory.
    pub fn get_directory(&self) -> &Path {
        self.config.path.parent().expect("the cluster file has an absolute path")
    }

    /// Returns the ids of all nodes. Methods that take a `node` panic on any other value.
    pub fn get_node_ids(&self) -> Range<u16> {
        0..self.config.nodes.len() as u16
    }

    /// Iterates over the ids of the nodes that were not removed, and did not join from another
    /// directory.
    pub fn iterate_member_ids(&self) -> impl Iterator<Item = u16> {
        let has_node_file = |id| get_node_file(self.get_directory(), id).exists();
        self.config
            .iterate_members()
            .filter(move |node| !node.joined || has_node_file(node.id))
            .map(|node| node.id)
    }

    /// Returns a client for the admin API of `node`.
    pub fn get_admin_client(&self, node: u16) -> AdminClient {
        let address = self.config.nodes[usize::from(node)].admin_address;
        AdminClient::for_cluster(&self.config, address)
    }

    /// Returns the file that receives the output of `node`.
    pub fn get_log_file(&self, node: u16) -> PathBuf {
        self.lock_process(node).log_file.clone()
    }

    /// Returns the process id of `node` if it is running or paused.
    pub fn find_pid(&self, node: u16) -> Result<Option<u32>> {
        self.lock_process(node).find_pid()
    }

    /// Returns the nodes that are running or paused.
    pub fn list_running_nodes(&self) -> Result<Vec<u16>> {
        let find_node = |node| self.find_pid(node).map(|pid| pid.and(Some(node))).transpose();
        self.get_node_ids().filter_map(find_node).collect()
    }

    /// Returns the nodes whose data directory a process has locked, whoever started it.
    pub fn list_locked_nodes(&self) -> Result<Vec<u16>> {
        let mut nodes = Vec::new();
        for node in self.get_node_ids() {
            let directory = self.get_data_directory(node);
            let result = fs::File::open(directory).and_then(|file| Ok(file.try_lock_shared()?));
            match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => nodes.push(node),
                _ => ignore_not_found(result)
                    .with_context(|| format!("cannot open {}", directory.display()))?,
            }
        }
        Ok(nodes)
    }

    /// Fails with the exit status and the end of the log unless `node` is running or paused.
    pub fn check_running(&self, node: u16) -> Result<()> {
        let mut process = self.lock_process(node);
        ensure!(process.find_pid()?.is_some(), "node {node} {}", process.describe_exit());
        Ok(())
    }

    /// Starts every node that is not running, without waiting for any.
    pub fn start(&self) -> Result<()> {
        let running_nodes = self.list_running_nodes()?;
        let mut stopped_nodes =
            self.iterate_member_ids().filter(|node| !running_nodes.contains(node));
        stopped_nodes.try_for_each(|node| self.start_node(node))
    }

    /// Starts `node`, which must not be running, without waiting for it.
    pub fn start_node(&self, node: u16) -> Result<()> {
        let mut watchdog_slot = lock_mutex(&self.watchdog);
        let watchdog = match &mut *watchdog_slot {
            Some(watchdog) => watchdog,
            slot => slot.insert(Watchdog::start()?),
        };
        let mut command = Command::new(&self.executable);
        command.args(["node", "--config"]).arg(get_node_file(self.get_directory(), node));
        if let Some(reservation) = &self.cpus {
            let cpus = reservation.get_cpus();
            let own_cpus = cpus.chunks(cpus.len() / self.config.nodes.len()).nth(node.into());
            for cpu in own_cpus.unwrap_or_default() {
                command.arg("--cpu").arg(cpu.to_string());
            }
        }
        command.process_group(watchdog.get_process_group());
        self.lock_process(node).spawn(command).with_context(|| format!("cannot start node {node}"))
    }

    /// Waits until every node answers and every partition trades. Fails as soon as a node fails,
    /// with its cause, or `check_interrupt` fails.
    pub fn wait_until_trading(
        &self,
        timeout: Duration,
        mut check_interrupt: impl FnMut() -> Result<()>,
    ) -> Result<ClusterStatus> {
        let start = Instant::now();
        let (mut first_trading_time, mut last_progress_time) = (None, start);
        loop {
            check_interrupt()?;
            let status = ClusterStatus::fetch(&self.config, STATUS_TIMEOUT);
            for node in self.iterate_member_ids() {
                let Err(error) = self.check_running(node) else { continue };
                // A removed node can exit, with status 0, before another one shows its removal.
                let may_be_removed =
                    self.lock_process(node).has_succeeded() && start.elapsed() <= timeout;
                if !may_be_removed && status.nodes[usize::from(node)].state != NodeState::Removed {
                    return Err(error);
                }
            }
            if !status.is_waiting_for_site() || status.control.leader.is_none() {
                last_progress_time = Instant::now();
            } else if last_progress_time.elapsed() > OTHER_SITE_TIMEOUT {
                return Ok(status);
            }
            match status.check_trading() {
                Ok(()) => {
                    let trading_time =
                        first_trading_time.get_or_insert_with(Instant::now).elapsed();
                    if status.is_replicated() || trading_time > STANDBY_TIMEOUT {
                        return Ok(status);
                    }
                }
                Err(error) if start.elapsed() > timeout => {
                    return Err(
                        error.context(format!("the cluster is not trading after {timeout:?}"))
                    );
                }
                Err(_) => {}
            }
            std::thread::sleep(STATUS_INTERVAL);
        }
    }

    /// Leaves the nodes that were started so far running after this process exits.
    pub fn detach(&self) -> Result<()> {
        lock_mutex(&self.watchdog).take().map(Watchdog::cancel).transpose()?;
        self.get_node_ids().for_each(|node| self.lock_process(node).release_child());
        Ok(())
    }

    /// Stops all nodes as [`stop_nodes`](Self::stop_nodes) does.
    pub fn stop(&self) -> Result<()> {
        self.stop_nodes(&self.get_node_ids().collect::<Vec<_>>())
    }

    /// Sends SIGTERM to `nodes`, resumes paused ones, and kills any that remain after 10 s.
    /// Returns when all have exited.
    pub fn stop_nodes(&self, nodes: &[u16]) -> Result<()> {
        self.signal_nodes(nodes, Signal::TERM)?;
        self.signal_nodes(nodes, Signal::CONT)?;
        if self.wait_until_exited(nodes, STOP_TIMEOUT)? { Ok(()) } else { self.kill_nodes(nodes) }
    }

    /// Sends SIGKILL to all `nodes` at once, and returns when they have exited.
    pub fn kill_nodes(&self, nodes: &[u16]) -> Result<()> {
        self.signal_nodes(nodes, Signal::KILL)?;
        let has_exited = self.wait_until_exited(nodes, KILL_TIMEOUT)?;
        ensure!(has_exited, "one of the nodes {nodes:?} is running {KILL_TIMEOUT:?} after SIGKILL");
        Ok(())
    }

    /// Sends SIGSTOP to those of `nodes` that are running.
    pub fn pause_nodes(&self, nodes: &[u16]) -> Result<()> {
        self.signal_nodes(nodes, Signal::STOP)
    }

    /// Sends SIGCONT to those of `nodes` that are running or paused.
    pub fn resume_nodes(&self, nodes: &[u16]) -> Result<()> {
        self.signal_nodes(nodes, Signal::CONT)
    }

    /// Kills `node` and deletes its data. Its configuration and secrets stay.
    pub fn wipe_node(&self, node: u16) -> Result<()> {
        self.kill_nodes(&[node])?;
        remove_directory(self.get_data_directory(node))
    }

    /// Kills `node` and removes what it has kept in the machine's memory.
    pub fn cut_power(&self, node: u16) -> Result<()> {
        self.kill_nodes(&[node])?;
        lotus_journal::erase_machine_memory(self.get_data_directory(node))
            .with_context(|| format!("cannot erase the memory of node {node}"))
    }

    /// Copies the data of `node` for [`rollback_node`](Self::rollback_node). The copy is not
    /// atomic, so the node should be stopped or idle.
    pub fn save_node_data(&self, node: u16) -> Result<()> {
        copy_directory(self.get_data_directory(node), &self.get_saved_directory(node))
    }

    /// Kills `node` and replaces its data with the saved copy, which can be used again.
    pub fn rollback_node(&self, node: u16) -> Result<()> {
        let saved_directory = self.get_saved_directory(node);
        ensure!(saved_directory.is_dir(), "node {node} has no saved copy of its data");
        self.kill_nodes(&[node])?;
        copy_directory(&saved_directory, self.get_data_directory(node))
    }

    fn get_data_directory(&self, node: u16) -> &Path {
        &self.config.nodes[usize::from(node)].data_directory
    }

    fn get_saved_directory(&self, node: u16) -> PathBuf {
        get_node_directory(self.get_directory(), node).join("saved-data")
    }

    /// A failure for one node does not keep the signal from the others.
    fn signal_nodes(&self, nodes: &[u16], signal: Signal) -> Result<()> {
        let signal_node = |&node| self.lock_process(node).send_signal(signal);
        nodes.iter().map(signal_node).filter_map(Result::err).last().map_or(Ok(()), Err)
    }

    fn wait_until_exited(&self, nodes: &[u16], timeout: Duration) -> Result<bool> {
        wait_until(timeout, || Ok(!self.list_running_nodes()?.iter().any(|id| nodes.contains(id))))
    }

    fn lock_process(&self, node: u16) -> MutexGuard<'_, NodeProcess> {
        lock_mutex(&self.processes[usize::from(node)])
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // The watchdog kills all nodes at once. They are reaped afterwards.
        drop(lock_mutex(&self.watchdog).take());
        for node in self.get_node_ids() {
            if let Err(error) = self.lock_process(node).kill_child() {
                eprintln!("cannot kill node {node}: {error}");
            }
        }
    }
}

/// Returns the path by which this program was run, without resolving symbolic links. A node executes
/// that path again at a restart, when a link may lead to a newer binary.
fn locate_executable() -> io::Result<PathBuf> {
    #[cfg(target_os = "linux")]
    let name = rustix::param::linux_execfn();
    #[cfg(not(target_os = "linux"))]
    let name = c"";
    let path = OsStr::from_bytes(name.to_bytes());
    let executable = std::env::current_exe()?;
    // A program that was run from a descriptor has no such path.
    let is_same = |path: &PathBuf| path.canonicalize().is_ok_and(|target| target == executable);
    Ok(std::path::absolute(path).ok().filter(is_same).unwrap_or(executable))
}

/// Clean-up must also work after a panic in another thread.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn remove_directory(directory: &Path) -> Result<()> {
    ignore_not_found(fs::remove_dir_all(directory))
        .with_context(|| format!("cannot delete {}", directory.display()))
}

/// Replaces `target` with a copy of `source`, skipping files that a running node removes.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    remove_directory(target)?;
    let copy_entries = || {
        fs::create_dir_all(target)?;
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            let entry_target = target.join(entry.file_name());
            if entry.file_type()?.is_dir() {
                copy_directory(&entry.path(), &entry_target)?;
            } else {
                ignore_not_found(fs::copy(entry.path(), entry_target).map(drop))?;
            }
        }
        anyhow::Ok(())
    };
    copy_entries()
        .with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
