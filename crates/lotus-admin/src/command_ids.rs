//! The ids that an operator's command may override (`journal/operator-command-order.md`).
//!
//! They are those of the commands that had reached a node before it started. A read can be delayed, so
//! each node also says how long ago it received its recent commands. No two clocks are compared.

use crate::AdminClient;
use crate::admin::UnknownRoute;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes};
use anyhow::{Context, Result};
use lotus_config::ClusterConfig;
use lotus_types::{CommandIds, CommandSubject};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// The commands whose receipt a node remembers. They must outnumber those that start during one read.
const RECEIPT_CAPACITY: usize = 256;
/// A command whose order this many reads leave open counts as later, which can only cause a refusal.
const MAX_AGE_READ_COUNT: usize = 16;

/// The response of `GET /command-ages`: the time since the first request of each command.
pub type CommandAges = Vec<(u64, Duration)>;

/// When a node first received each recent command, oldest first.
#[derive(Default)]
pub struct CommandReceipts(VecDeque<(u64, Instant)>);

impl CommandReceipts {
    /// Records a request of the command `command_id`, unless it repeats an earlier one.
    pub fn record_request(&mut self, command_id: u64) {
        if self.0.iter().all(|&(id, _)| id != command_id) {
            self.0.drain(..usize::from(self.0.len() == RECEIPT_CAPACITY));
            self.0.push_back((command_id, Instant::now()));
        }
    }

    /// Returns the ages at this moment.
    pub fn list_ages(&self) -> CommandAges {
        self.0.iter().map(|&(id, time)| (id, time.elapsed())).collect()
    }
}

/// Returns for each of the node's recent commands whether it has provably received that before `start`.
fn fetch_receipt_order(client: &AdminClient, start: Instant) -> Result<BTreeMap<u64, bool>> {
    let mut order = BTreeMap::new();
    for _ in 0..MAX_AGE_READ_COUNT {
        // The node measures the ages between these two times.
        let min_elapsed = start.elapsed();
        let ages: CommandAges = match client.get_json("/command-ages") {
            Err(error) if error.is::<UnknownRoute>() => break,
            result => result?,
        };
        let (max_elapsed, mut is_decided) = (start.elapsed(), true);
        for (id, age) in ages {
            let is_earlier = order.entry(id).or_insert(false);
            *is_earlier |= age >= max_elapsed;
            is_decided &= *is_earlier || age < min_elapsed;
        }
        if is_decided {
            break;
        }
    }
    Ok(order)
}

/// Returns the ids of the commands for `subject` that any node has: the earlier and the later ones.
pub(crate) fn fetch_ordered_ids(
    config: &ClusterConfig,
    subject: CommandSubject,
) -> Result<(CommandIds, CommandIds)> {
    let start = Instant::now();
    let answers = call_all_nodes(config, 2 * NODE_TIMEOUT, |client| {
        let ids: CommandIds = client.post_json("/command-ids", &subject)?;
        Ok((ids, fetch_receipt_order(client, start)?))
    });
    let answers = answers.context("nothing was changed")?;
    let is_earlier = |id: &u64| {
        answers.values().filter_map(|(_, order)| order.get(id).copied()).max().unwrap_or(true)
    };
    Ok(answers.values().flat_map(|(ids, _)| ids).copied().partition(is_earlier))
}

/// Returns the ids of the earlier commands for `subject`. A command reads them once, before anything
/// else, and overrides only those. A missed id can only cause a refusal.
pub fn fetch_command_ids(
    config: &ClusterConfig,
    subject: Option<CommandSubject>,
) -> Result<CommandIds> {
    subject.map_or(Ok(CommandIds::new()), |subject| Ok(fetch_ordered_ids(config, subject)?.0))
}
