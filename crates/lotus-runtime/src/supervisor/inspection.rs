//! Reads the supervision tree: whole, or in pages whose cost does not depend on its size.

use crate::ProcessHandle;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::{Child, Restart, Strategy, Supervisor};

/// The most children in a [`ChildPage`].
const PAGE_LENGTH: usize = 50;

/// Selects a page of one supervisor's children.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChildQuery {
    /// The keys that lead from the root to the supervisor.
    pub path: Vec<u64>,
    /// The key of the previous page's last child, or 0.
    pub after_key: u64,
}

/// Consecutive children of a supervisor, in start order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildPage {
    /// At most 50 children.
    pub children: Vec<ChildStatus>,
    /// Whether there is another page.
    pub has_more: bool,
}

/// One supervised process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildStatus {
    /// Identifies the child until the node stops.
    pub key: u64,
    /// The name of the address.
    pub name: String,
    /// Whether a process is running at the address.
    pub is_running: bool,
    /// When it is restarted.
    pub restart: Restart,
    /// How many times the process was started again.
    pub restart_count: u32,
    /// The number of messages in both lanes.
    pub mailbox_depth: usize,
    /// `Some` if it is a supervisor.
    pub strategy: Option<Strategy>,
    /// The number of its own children.
    pub child_count: usize,
    /// How many of them are temporary.
    pub temporary_child_count: usize,
    /// The restarts of all processes below it, including processes that have since been removed.
    pub descendant_restart_count: u64,
}

/// The status of a process and, for a supervisor, of its descendants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessTree {
    /// The name of the address.
    pub name: String,
    /// Whether a process is running at the address.
    pub is_running: bool,
    /// How many times the process was started again.
    pub restart_count: u32,
    /// The number of messages in both lanes.
    pub mailbox_depth: usize,
    /// The permanent and transient children, in start order.
    pub children: Vec<ProcessTree>,
    /// The number of temporary children, which are too many to list.
    pub temporary_child_count: usize,
}

impl ProcessTree {
    /// Returns the status of `process`, without its descendants.
    pub fn from_process(process: &ProcessHandle) -> ProcessTree {
        ProcessTree {
            name: process.get_name().to_owned(),
            is_running: process.is_running(),
            restart_count: process.get_id().incarnation.saturating_sub(1),
            mailbox_depth: process.0.count_messages(),
            children: Vec::new(),
            temporary_child_count: 0,
        }
    }
}

/// Leaves out the descendants.
impl From<ChildStatus> for ProcessTree {
    fn from(status: ChildStatus) -> Self {
        let ChildStatus {
            name,
            is_running,
            restart_count,
            mailbox_depth,
            temporary_child_count,
            ..
        } = status;
        Self {
            name,
            is_running,
            restart_count,
            mailbox_depth,
            children: Vec::new(),
            temporary_child_count,
        }
    }
}

impl Supervisor {
    /// Returns the status of this supervisor and its descendants. It visits every process.
    pub fn get_tree(&self) -> ProcessTree {
        let children = self.0.children.borrow();
        let listed = children.values().filter(|child| child.restart != Restart::Temporary);
        let trees = listed.map(|child| match &child.supervisor {
            Some(supervisor) => supervisor.get_tree(),
            None => ProcessTree::from_process(&child.process),
        });
        ProcessTree {
            children: trees.collect(),
            temporary_child_count: self.0.temporary_child_count.get(),
            ..ProcessTree::from_process(&self.get_handle())
        }
    }

    fn find_descendant(&self, path: &[u64]) -> Option<Supervisor> {
        path.iter().try_fold(self.clone(), |parent, &key| parent.get_child(key)?.supervisor)
    }

    /// Fault injection: ends the descendant at `path` as a panic would. Returns whether it has `name`
    /// and was running.
    pub fn crash_descendant(&self, path: &[u64], name: &str) -> bool {
        let child = path
            .split_last()
            .and_then(|(&key, parents)| self.find_descendant(parents)?.get_child(key));
        child.is_some_and(|child| child.process.get_name() == name && child.process.inject_crash())
    }

    /// Returns `None` if the path of `query` does not lead to a supervisor.
    pub fn read_child_page(&self, query: &ChildQuery) -> Option<ChildPage> {
        let supervisor = self.find_descendant(&query.path)?;
        let children = supervisor.0.children.borrow();
        let mut remaining = children.range((Bound::Excluded(query.after_key), Bound::Unbounded));
        let page = remaining.by_ref().take(PAGE_LENGTH);
        let children = page.map(|(&key, child)| describe_child(key, child)).collect();
        Some(ChildPage { children, has_more: remaining.next().is_some() })
    }
}

fn describe_child(key: u64, Child { process, restart, supervisor, .. }: &Child) -> ChildStatus {
    let state = supervisor.as_ref().map(|supervisor| &supervisor.0);
    ChildStatus {
        key,
        name: process.get_name().to_owned(),
        is_running: process.is_running(),
        restart: *restart,
        restart_count: process.get_id().incarnation.saturating_sub(1),
        mailbox_depth: process.0.count_messages(),
        strategy: state.map(|state| state.options.strategy),
        child_count: state.map_or(0, |state| state.children.borrow().len()),
        temporary_child_count: state.map_or(0, |state| state.temporary_child_count.get()),
        descendant_restart_count: state
            .and_then(|state| state.restart_counts.last())
            .map_or(0, |count| count.get()),
    }
}
