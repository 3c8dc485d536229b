//! How a node's configuration files compare with what is in effect.

use serde::{Deserialize, Serialize};

/// The result of a node's last comparison.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileReport {
    /// The settings and rows that differ. A file that cannot be read counts as one.
    pub difference_count: usize,
    /// Descriptions of a few of them.
    pub first_differences: Vec<String>,
    /// Whether a node on its own machine has a logins file with secrets instead of hashes.
    pub has_member_secrets: bool,
}

impl FileReport {
    /// Returns what an operator must be told.
    pub fn list_warnings(&self) -> Vec<String> {
        let describe = |difference| format!("a file is ignored: {difference}");
        let mut warnings: Vec<_> = self.first_differences.iter().map(describe).collect();
        if let count @ 1.. = self.difference_count.saturating_sub(warnings.len()) {
            warnings.push(format!("its files have {count} more differences"));
        }
        if self.has_member_secrets {
            warnings.push("its logins file holds members' secrets, which no node needs".to_owned());
        }
        warnings
    }
}
