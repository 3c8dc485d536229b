//! Runs the `lotus` binary.

#![allow(dead_code, reason = "each test binary uses a different part")]

use lotus_admin::LocalCluster;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use tempfile::TempDir;

pub const LOTUS: &str = env!("CARGO_BIN_EXE_lotus");

/// Returns a command with `arguments`, which are separated by whitespace.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(LOTUS);
    command.args(arguments.split_whitespace()).env_remove("LOTUS_SECRET");
    command
}

/// Runs `command`, which must exit with `expected_status`. Returns its standard output and error.
#[track_caller]
pub fn capture_output(command: &mut Command, expected_status: i32) -> [String; 2] {
    let output = command.output().unwrap();
    let (arguments, text) = (command.get_args(), format_output(&output));
    assert_eq!(output.status.code(), Some(expected_status), "{arguments:?}:\n{text}");
    [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap())
}

/// Runs a command with `--dir directory`. Returns its standard output and then its standard error.
#[track_caller]
pub fn run_lotus(arguments: &str, directory: &Path, expected_status: i32) -> String {
    capture_output(create_command(arguments).arg("--dir").arg(directory), expected_status).concat()
}

/// Returns the standard output and then the standard error.
pub fn format_output(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}

/// Reads `pipe` up to a line that contains `marker`.
#[track_caller]
pub fn wait_for_line(pipe: &mut Option<impl Read>, marker: &str) {
    let mut lines = BufReader::new(pipe.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(marker)), "no line contains {marker:?}");
}

/// A temporary working directory. Dropping it stops the cluster in its subdirectory `cluster`.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn list_files(&self) -> Vec<String> {
        let entries = std::fs::read_dir(&self.0).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(&self.0).env("TMPDIR", self.0.path());
        command
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let [output, _] = capture_output(&mut self.create_command(arguments), 0);
        output
    }

    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_status: i32, expected_error: &str) {
        let [_, error] = capture_output(&mut self.create_command(arguments), expected_status);
        assert!(error.contains(expected_error), "lotus {arguments}: {error}");
    }

    pub fn open_cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.get_path("cluster")).unwrap().with_executable(LOTUS)
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        for name in ["cluster", "east", "west"] {
            if let Ok(cluster) = LocalCluster::open(&self.get_path(name)) {
                cluster.stop().unwrap();
            }
        }
    }
}

/// Kills the process when dropped.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    pub fn send_signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), signal).unwrap();
    }

    /// Sends SIGINT and returns whether the process then succeeded.
    pub fn interrupt(&mut self) -> bool {
        self.send_signal(rustix::process::Signal::INT);
        self.0.wait().unwrap().success()
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        self.0.kill().and(self.0.wait()).unwrap();
    }
}
