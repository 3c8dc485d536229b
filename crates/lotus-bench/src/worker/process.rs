//! The coordinator's handle on a worker process.

use super::{Environment, Instruction, Notice, Role, WORKER_COMMAND, read_message, write_message};
use anyhow::{Context, Result, bail, ensure};
use std::{
    io::BufReader,
    os::unix::process::CommandExt,
    process::{Child, ChildStdin, Command, Stdio},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

/// A worker blocks in its pipe once this many notices are unread.
const NOTICE_CAPACITY: usize = 64;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Kills and reaps the process when dropped.
pub(crate) struct WorkerProcess {
    child: Child,
    input: ChildStdin,
    notices: Receiver<Notice>,
    pub is_flooder: bool,
}

impl WorkerProcess {
    /// Starts the current executable as a worker.
    pub fn spawn(environment: &Environment, role: Role) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .arg(WORKER_COMMAND)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Ctrl-C reaches only the coordinator, which then cleans up in order.
            .process_group(0)
            .spawn()
            .context("cannot start a worker process")?;
        let input = child.stdin.take().expect("standard input is piped");
        let output = child.stdout.take().expect("standard output is piped");
        let (sender, notices) = mpsc::sync_channel(NOTICE_CAPACITY);
        std::thread::spawn(move || {
            let mut output = BufReader::with_capacity(1 << 16, output);
            while let Ok(notice) = read_message(&mut output)
                && sender.send(notice).is_ok()
            {}
        });
        let is_flooder = matches!(&role, Role::Generator(plan) if plan.is_flooder);
        let mut process = Self { child, input, notices, is_flooder };
        write_message(&mut process.input, &(environment, role))
            .context("a worker process exited before it read its plan")?;
        Ok(process)
    }

    pub fn send(&mut self, instruction: &Instruction) -> Result<()> {
        write_message(&mut self.input, instruction).with_context(|| self.describe_exit())
    }

    /// Waits for the next notice.
    pub fn receive(&mut self) -> Result<Notice> {
        self.notices.recv().ok().with_context(|| self.describe_exit())
    }

    /// Fails if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        ensure!(self.child.try_wait()?.is_none(), self.describe_exit());
        Ok(())
    }

    fn describe_exit(&mut self) -> String {
        let status = self.child.try_wait().ok().flatten();
        let status = status.map(|status| format!(" ({status})")).unwrap_or_default();
        format!("worker process {} exited early{status}", self.child.id())
    }
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        // Both calls fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns the next notice of each worker. `check` runs regularly, and its error ends the wait.
pub(crate) fn wait_for_notices(
    workers: &mut [WorkerProcess],
    timeout: Duration,
    mut check: impl FnMut() -> Result<()>,
) -> Result<Vec<Notice>> {
    let deadline = Instant::now() + timeout;
    let wait_for_notice = |worker: &mut WorkerProcess| loop {
        match worker.notices.recv_timeout(CHECK_INTERVAL) {
            Ok(notice) => return Ok(notice),
            Err(RecvTimeoutError::Disconnected) => bail!(worker.describe_exit()),
            Err(RecvTimeoutError::Timeout) => check()?,
        }
        let process_id = worker.child.id();
        ensure!(
            Instant::now() < deadline,
            "worker process {process_id} is silent after {timeout:?}"
        );
    };
    workers.iter_mut().map(wait_for_notice).collect()
}
