//! The operating-system process of one local node.
//!
//! The node's standard input is its pid file, locked with `flock`. The kernel releases that lock
//! when the node exits, however it exits. A pid is only believed while the lock is held, so a stale
//! file, left by a crash, a reboot or a copy of the directory, never identifies another process.

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Other processes hold the lock briefly, to test it or to spawn the node.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_TAIL_LENGTH: u64 = 4096;
const LOG_TAIL_LINE_COUNT: usize = 8;

/// Polls `condition` until it holds. Returns false if `timeout` passes first.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> Result<bool>) -> Result<bool> {
    let start = Instant::now();
    while !condition()? {
        if start.elapsed() >= timeout {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

pub struct NodeProcess {
    pid_file: PathBuf,
    pub log_file: PathBuf,
    /// The latest process that this instance spawned.
    child: Option<Child>,
    /// Where the output of `child` starts in the log.
    log_offset: u64,
}

impl NodeProcess {
    pub fn new(directory: PathBuf) -> Self {
        let (pid_file, log_file) = (directory.join("node.pid"), directory.join("node.log"));
        Self { pid_file, log_file, child: None, log_offset: 0 }
    }

    /// Runs `command` with its output appended to the log. Fails if the node is running.
    pub fn spawn(&mut self, mut command: Command) -> Result<()> {
        let open_file = |path: &PathBuf| {
            let file = File::options().read(true).append(true).create(true).open(path);
            file.with_context(|| format!("cannot open {}", path.display()))
        };
        let (mut pid_file, log_file) = (open_file(&self.pid_file)?, open_file(&self.log_file)?);
        // The previous pid is erased under a shared lock, which readers take as "not running" and
        // which excludes a running node. It is therefore never seen under the exclusive lock.
        let is_locked = wait_until(LOCK_TIMEOUT, || {
            if let Some(pid) = self.find_pid()? {
                bail!("it is already running as process {pid}");
            }
            if !is_acquired(pid_file.try_lock_shared())? {
                return Ok(false);
            }
            pid_file.set_len(0)?;
            pid_file.unlock()?;
            Ok(is_acquired(pid_file.try_lock())?)
        })?;
        ensure!(is_locked, "cannot lock {}", self.pid_file.display());
        pid_file.set_len(0)?;
        self.log_offset = log_file.metadata()?.len();
        command.stdin(Stdio::from(pid_file.try_clone()?));
        command.stdout(log_file.try_clone()?).stderr(log_file);
        let program = command.get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        let pid = self.child.insert(child).id();
        Ok(pid_file.write_all(format!("{pid}\n").as_bytes())?)
    }

    /// Returns the node's pid if it is running or paused, whichever process spawned it.
    pub fn find_pid(&mut self) -> Result<Option<u32>> {
        // The pid of a child cannot be reused before it is reaped here.
        if let Some(child) = &mut self.child
            && child.try_wait()?.is_none()
        {
            return Ok(Some(child.id()));
        }
        let path = self.pid_file.display();
        let mut pid = None;
        let is_known = wait_until(LOCK_TIMEOUT, || {
            let file = match File::open(&self.pid_file) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
                result => result.with_context(|| format!("cannot open {path}"))?,
            };
            if is_acquired(file.try_lock_shared())? {
                return Ok(true);
            }
            // The file is empty while another process is spawning the node.
            pid = io::read_to_string(file)?.trim().parse::<u32>().ok().filter(|&pid| pid > 1);
            Ok(pid.is_some())
        })?;
        ensure!(is_known, "{path} is locked but contains no process id");
        Ok(pid)
    }

    /// Sends `signal` and returns true, or returns false if the node is not running.
    pub fn send_signal(&mut self, signal: Signal) -> Result<bool> {
        let Some(pid) = self.find_pid()? else { return Ok(false) };
        let target = i32::try_from(pid).ok().and_then(Pid::from_raw).context("invalid pid")?;
        match kill_process(target, signal) {
            Err(Errno::SRCH) => Ok(false),
            result => result.map(|()| true).with_context(|| format!("cannot signal process {pid}")),
        }
    }

    /// Returns whether the process that this instance spawned has exited with status 0.
    pub fn has_succeeded(&mut self) -> bool {
        self.find_exit_status().is_some_and(|status| status.success())
    }

    fn find_exit_status(&mut self) -> Option<std::process::ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// Describes the exit of a node that is not running, with the end of its log.
    pub fn describe_exit(&mut self) -> String {
        let status = self.find_exit_status();
        let status =
            status.map_or("is not running".to_owned(), |status| format!("exited ({status})"));
        let path = self.log_file.display();
        match self.read_log_tail() {
            Ok(tail) if tail.is_empty() => status,
            Ok(tail) => format!("{status}; {path} ends with:{tail}"),
            Err(error) => format!("{status}; cannot read {path}: {error}"),
        }
    }

    /// Kills and reaps the process that this instance spawned, if it is still running.
    pub fn kill_child(&mut self) -> io::Result<()> {
        self.child.take().map_or(Ok(()), |mut child| child.kill().and(child.wait()).map(drop))
    }

    /// Leaves the spawned process running, to be found through its pid file.
    pub fn release_child(&mut self) {
        self.child = None;
    }

    fn read_log_tail(&self) -> io::Result<String> {
        let mut file = File::open(&self.log_file)?;
        let tail_offset = file.metadata()?.len().saturating_sub(LOG_TAIL_LENGTH);
        file.seek(SeekFrom::Start(tail_offset.max(self.log_offset)))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let skipped_count = text.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT);
        Ok(text.lines().skip(skipped_count).map(|line| format!("\n    {line}")).collect())
    }
}

fn is_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
