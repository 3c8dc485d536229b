//! What integration tests share: third-party software, waits and the repository's files. Every
//! failure, including a missing tool, panics.

mod tool;
mod wait;

use std::path::{Path, PathBuf};
use std::process::Command;

pub use tool::{Tool, run_tool};
pub use wait::{TIMEOUT, retry_until_ok, wait_until};

const INSTALL_HINT: &str = "run scripts/install-test-tools";

/// Returns the absolute form of `path`, which is relative to the repository's root.
pub fn get_repository_path(path: &str) -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2);
    root.expect("the crate is in crates/").join(path)
}

/// Returns a command for the interpreter that has `scripts/test-requirements.txt` and the Python
/// client. It runs in the repository's root, so the path of a script is relative to that.
pub fn create_python_command() -> Command {
    let read_file = |path| std::fs::read(get_repository_path(path)).ok();
    assert!(
        read_file("target/venv/requirements.txt") == read_file("scripts/test-requirements.txt"),
        "the Python environment target/venv is missing or outdated: {INSTALL_HINT}"
    );
    let mut command = Command::new(get_repository_path("target/venv/bin/python"));
    command
        .current_dir(get_repository_path(""))
        .env("PYTHONPATH", get_repository_path("python/src"))
        .env("PYTHONUNBUFFERED", "1");
    command
}

/// Returns the files in `directory` and its subdirectories.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}
