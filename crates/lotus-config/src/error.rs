//! The error of every file that this crate reads or writes.

use std::fmt;
use std::path::{Path, PathBuf};

/// Longer than any 64-bit number, and much shorter than a secret.
const MIN_HIDDEN_DIGIT_COUNT: usize = 24;

/// A problem in a file. It displays as `FILE:LINE: CAUSE`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ConfigError {
    path: PathBuf,
    line: Option<u64>,
    cause: String,
}

impl ConfigError {
    /// Creates an error about a whole file. Long runs of hexadecimal digits in `cause` are hidden,
    /// because a quoted value can be a secret in the wrong column or key.
    pub fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self { path: path.to_owned(), line: None, cause: hide_secrets(&cause.to_string()) }
    }

    /// Sets the line, counted from 1.
    pub fn with_line(self, line: u64) -> Self {
        Self { line: Some(line), ..self }
    }

    /// Sets the line to the one that contains the byte `offset` of `text`.
    pub(crate) fn with_offset(self, text: &str, offset: usize) -> Self {
        let newline_count = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        self.with_line(newline_count as u64 + 1)
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = self.line.map(|line| format!(":{line}")).unwrap_or_default();
        write!(formatter, "{}{line}: {}", self.path.display(), self.cause)
    }
}

pub(crate) fn hide_secrets(text: &str) -> String {
    let runs = text.as_bytes().chunk_by(|a, b| a.is_ascii_hexdigit() == b.is_ascii_hexdigit());
    let is_secret = |run: &[u8]| run.len() >= MIN_HIDDEN_DIGIT_COUNT && run[0].is_ascii_hexdigit();
    runs.map(|run| if is_secret(run) { "<hidden>".into() } else { String::from_utf8_lossy(run) })
        .collect()
}
