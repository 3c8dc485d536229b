//! Replaces the process with a new start of the same command line.
//!
//! The process id and the standard streams stay, so a service manager notices nothing. The program
//! is looked up again, so a binary that was installed meanwhile takes over.

use anyhow::{Context, Result};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::mpsc;

/// Returns a function that restarts the process, and returns only on failure.
///
/// Call this before pinning the thread: the new program inherits the CPUs that it has now.
pub fn prepare_restart() -> Result<impl FnOnce() -> Result<()>> {
    let (sender, receiver) = mpsc::channel::<()>();
    let thread = std::thread::Builder::new().name("restart".to_owned()).spawn(move || {
        receiver.recv()?;
        let mut arguments = std::env::args_os();
        let program = arguments.next().context("the command line is empty")?;
        let error = Command::new(&program).args(arguments).exec();
        Err(error).with_context(|| format!("cannot restart {}", program.display()))
    })?;
    Ok(move || {
        sender.send(())?;
        thread.join().expect("the restart thread does not panic")
    })
}
