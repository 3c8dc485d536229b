//! Replaces the process with a new start of the same command line.
//!
//! The process id and the standard streams stay, so a service manager notices nothing. The program
//! is looked up again, so a binary that was installed meanwhile takes over.

use anyhow::{Context, Result, ensure};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::mpsc;

fn create_command() -> Result<Command> {
    let mut arguments = std::env::args_os();
    let mut command = Command::new(arguments.next().context("the command line is empty")?);
    command.args(arguments);
    Ok(command)
}

/// Fails if the program that a restart would execute refuses the present files. Blocks.
pub fn check_restart() -> Result<()> {
    let mut command = create_command()?;
    let output = command.arg("--check").output();
    let output =
        output.with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let cause = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`lotus node --check` failed ({}): {}",
        output.status,
        cause.trim()
    );
    Ok(())
}

/// Returns a function that restarts the process, and returns only on failure.
///
/// Call this before pinning the thread: the new program inherits the CPUs that it has now.
pub fn prepare_restart() -> Result<impl FnOnce() -> Result<()>> {
    let (sender, receiver) = mpsc::channel::<()>();
    let thread = std::thread::Builder::new().name("restart".to_owned()).spawn(move || {
        receiver.recv()?;
        let mut command = create_command()?;
        let error = command.exec();
        Err(error).with_context(|| format!("cannot restart {}", command.get_program().display()))
    })?;
    Ok(move || {
        sender.send(())?;
        thread.join().expect("the restart thread does not panic")
    })
}
