//! The groups that a node stores but does not run.
//!
//! A replica that has left its group keeps its hard state, the tail of its log and the last file of
//! its archive. If it starts again, it therefore still tells a peer with an old disk that their
//! common configuration has a successor. While it is stopped it answers nothing, which is safe.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use lotus_journal::{Entry, GroupId, StoredGroup};
use lotus_runtime::{Context, Job, JobQueue, Outcome, Process};

use super::replicas::Services;
use super::term_start::is_position_discarded;

/// The time between two removals of a file.
const DISCARD_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Tombstones {
    pub groups: RefCell<BTreeMap<GroupId, StoredGroup>>,
    /// The groups whose archives still have files to discard.
    pub discarded_groups: RefCell<BTreeSet<GroupId>>,
}

impl Services {
    /// Returns whether a forced recovery has discarded committed entries of the tombstone of `group`.
    pub fn has_tombstone_diverged(&self, group: GroupId) -> bool {
        let starts = self.committed_positions.get_term_starts(group);
        let groups = self.tombstones.groups.borrow();
        groups.get(&group).zip(starts.last()).is_some_and(|(stored, last_start)| {
            let offset = stored.hard_state.commit.checked_sub(stored.base.index + 1);
            let entry = offset.and_then(|offset| stored.entries.get(offset as usize));
            let commit = entry.map_or(stored.base, Entry::get_position);
            is_position_discarded(commit, last_start.term, &starts)
        })
    }
}

/// Copies the tombstones forward in the write-ahead log, and discards their archives.
pub(super) struct TombstoneProcess {
    services: Rc<Services>,
    job: Option<(GroupId, Job<lotus_journal::Result<bool>>)>,
    is_timer_set: bool,
}

impl TombstoneProcess {
    pub fn new(services: Rc<Services>) -> Self {
        Self { services, job: None, is_timer_set: false }
    }

    fn poll_job(&mut self) {
        let Some((group, job)) = &self.job else { return };
        let has_more = match job.try_take() {
            None => return,
            Some(Ok(Ok(has_more))) => has_more,
            Some(failure) => {
                tracing::error!(%group, ?failure, "cannot discard the archive of a removed replica");
                if let Ok(Err(error)) = failure
                    && !error.is_disk_full()
                    && !error.is_damage()
                {
                    self.services.system.stop_node(lotus_runtime::ExitReason::from_error(error));
                }
                false
            }
        };
        if !has_more {
            self.services.tombstones.discarded_groups.borrow_mut().remove(group);
        }
        self.job = None;
    }
}

impl Process for TombstoneProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.poll_job();
        let Services { journal, tombstones, .. } = &*self.services;
        for (&group, stored) in tombstones.groups.borrow().iter() {
            if journal.is_checkpoint_due(group) {
                journal.append_checkpoint(group, stored.hard_state, stored.base, &stored.entries);
            }
        }
        let has_work = !tombstones.discarded_groups.borrow().is_empty();
        if has_work && self.job.is_none() && !std::mem::replace(&mut self.is_timer_set, true) {
            context.set_timer(context.get_time() + DISCARD_INTERVAL);
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.is_timer_set = false;
        let Services { system, archives, tombstones, .. } = &*self.services;
        if self.services.get_cluster_evidence().is_pending {
            return self.handle_wakeup(context);
        }
        // The files of a diverged group may be the only record of the lost trades.
        tombstones.discarded_groups.borrow_mut().retain(|&group| {
            let has_diverged = self.services.has_tombstone_diverged(group);
            if has_diverged {
                tracing::error!(%group, "this node stores entries that a forced recovery discarded; move its data directory aside");
            }
            !has_diverged
        });
        self.job = tombstones.discarded_groups.borrow().first().map(|&group| {
            let archive = archives.get_archive(group);
            let discard_file = move || archive.discard_file();
            (group, system.spawn_job(JobQueue::Bulk, context.get_waker(), discard_file))
        });
        Ok(())
    }
}
