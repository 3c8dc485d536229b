//! Kills this process's nodes when it exits, even by SIGKILL.
//!
//! The watchdog is a shell that leads a new process group, which the nodes join. It reads from a
//! pipe whose only writer is this process. At end of file it sends SIGKILL to its group, which
//! also ends stopped processes. Unlike `PR_SET_PDEATHSIG`, this is portable, does not depend on the
//! lifetime of the spawning thread, and can be canceled once a detached start has succeeded.

use anyhow::{Context, Result};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// An orphaned process group with a stopped member receives SIGHUP, which must not end the shell.
const SCRIPT: &str = "trap '' HUP INT TERM; read -r line || kill -s KILL 0";

pub struct Watchdog(Child);

impl Watchdog {
    pub fn start() -> Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", SCRIPT]).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().map(Self).context("cannot start /bin/sh as the cluster's watchdog")
    }

    /// Returns the process group that nodes must join.
    pub fn get_process_group(&self) -> i32 {
        self.0.id().cast_signed()
    }

    /// Ends the watchdog and leaves its group running.
    pub fn cancel(self) -> Result<()> {
        let mut pipe = self.0.stdin.as_ref().expect("stdin is piped");
        pipe.write_all(b"\n").context("the cluster's watchdog has exited")
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // `wait` closes the pipe first. It fails only if the child was already reaped.
        self.0.wait().ok();
    }
}
