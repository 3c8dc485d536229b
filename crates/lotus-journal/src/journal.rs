//! The write-ahead log's handle. One shard owns the log, and each other has a mirror of it.

mod mirror;
mod process;
mod waiters;

pub use mirror::JournalLink;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lotus_runtime::{ProcessHandle, Supervisor, System, Waker};

use crate::disk_monitor::{DiskLevel, DiskMonitor, DiskStatus, SharedDisk};
use crate::log::record_header::RecordHeader;
use crate::{Entry, GroupId, HardState, LogPosition, Result, Store, Ticket};
use mirror::Mirror;
use process::State;

/// A handle to a node's write-ahead log. Only [`close`](Self::close) blocks.
///
/// The log accepts every append; each writer limits its own backlog.
/// A failed write or sync stops the node.
#[derive(Clone)]
pub struct Journal {
    backend: Backend,
    system: System,
    disk: Arc<SharedDisk>,
}

#[derive(Clone)]
enum Backend {
    Owner(Rc<RefCell<State>>),
    Mirror(Rc<RefCell<Mirror>>),
}

impl Journal {
    /// Starts the processes `journal` and `disk-monitor` as permanent children of `supervisor`.
    ///
    /// # Panics
    /// If `store` has already started a journal.
    pub fn start(system: &System, supervisor: &Supervisor, store: &mut Store) -> Self {
        let (directory, options) = store.get_root();
        let disk = Arc::new(SharedDisk::new(&options));
        let backend = Backend::Owner(State::start(system, supervisor, store, disk.clone()));
        DiskMonitor::start(supervisor, directory, options, disk.clone());
        Self { backend, system: system.clone(), disk }
    }

    /// Returns this log for another shard, whose clock has the same origin. Only one shard may ever
    /// append to a group. A mirror's tickets are its own, and its records reach the log only while
    /// both runtimes flush their channels.
    ///
    /// # Panics
    /// If this is a mirror.
    pub fn create_mirror(&self) -> JournalLink {
        let Backend::Owner(state) = &self.backend else { panic!("a mirror has no mirrors") };
        JournalLink::new(&self.system, &mut state.borrow_mut(), self.disk.clone())
    }

    /// Atomically appends a new hard state, if any, and consecutive `entries`. An entry at index
    /// `i` supersedes the group's entries from `i` on.
    ///
    /// # Panics
    /// If `entries` starts at or before the base of the group's last checkpoint, or leaves a gap.
    /// After extending the archive from another source than this log, append a checkpoint first.
    pub fn append<'a>(
        &self,
        group: GroupId,
        hard_state: Option<HardState>,
        entries: impl IntoIterator<Item = &'a Entry, IntoIter: ExactSizeIterator + Clone>,
    ) -> Ticket {
        self.add_record(group, hard_state, None, entries.into_iter())
    }

    /// Atomically replaces all earlier records of `group`. The archive must hold `base`, and
    /// `entries` must be all the entries after it. May be called whether or not one is due.
    pub fn append_checkpoint(
        &self,
        group: GroupId,
        hard_state: HardState,
        base: LogPosition,
        entries: &[Entry],
    ) -> Ticket {
        self.add_record(group, Some(hard_state), Some(base), entries.iter())
    }

    fn add_record<'a>(
        &self,
        group: GroupId,
        hard_state: Option<HardState>,
        checkpoint_base: Option<LogPosition>,
        entries: impl ExactSizeIterator<Item = &'a Entry> + Clone,
    ) -> Ticket {
        let header = RecordHeader::new(group, hard_state, checkpoint_base, entries.clone());
        match &self.backend {
            Backend::Owner(state) => {
                let state = &mut *state.borrow_mut();
                let encode =
                    |output: &mut _| state.encoder.encode_entries(&header, entries, output);
                state.writer.add_record(&header, None, encode);
                let ticket = state.writer.get_last_ticket();
                state.waiters.add_append(ticket, group, self.system.get_time());
                state.request_flush();
                ticket
            }
            Backend::Mirror(mirror) => {
                let mirror = &mut *mirror.borrow_mut();
                mirror.add_record(header, entries);
                mirror.waiters.add_append(mirror.last_ticket, group, self.system.get_time());
                mirror.last_ticket
            }
        }
    }

    /// Returns a ticket that is at least every durable ticket and below every other.
    pub fn get_durable_ticket(&self) -> Ticket {
        match &self.backend {
            Backend::Owner(state) => state.borrow().writer.get_durable_ticket(),
            Backend::Mirror(mirror) => mirror.borrow().durable_ticket,
        }
    }

    /// Returns the ticket of the latest append of any group.
    pub fn get_last_ticket(&self) -> Ticket {
        match &self.backend {
            Backend::Owner(state) => state.borrow().writer.get_last_ticket(),
            Backend::Mirror(mirror) => mirror.borrow().last_ticket,
        }
    }

    /// Fires `waker` whenever a ticket of `group` becomes durable or its checkpoint becomes due.
    /// Replaces the group's earlier subscription.
    pub fn subscribe(&self, group: GroupId, waker: Waker) {
        match &self.backend {
            Backend::Owner(state) => state.borrow_mut().waiters.subscribers.insert(group, waker),
            Backend::Mirror(mirror) => mirror.borrow_mut().waiters.subscribers.insert(group, waker),
        };
    }

    /// Returns whether `group` should archive its committed entries and append a checkpoint.
    /// Until it does, the log cannot recycle segments and grows.
    pub fn is_checkpoint_due(&self, group: GroupId) -> bool {
        match &self.backend {
            Backend::Owner(state) => state.borrow().writer.is_checkpoint_due(group),
            Backend::Mirror(mirror) => mirror.borrow().due_groups.contains(&group),
        }
    }

    /// Returns the free space of the disk, as measured a fraction of a second ago.
    pub fn get_disk_status(&self) -> DiskStatus {
        self.disk.get_status()
    }

    /// Returns the disk's level, or [`DiskLevel::Full`] while late checkpoints have let the log grow
    /// to half of its limit. Writers must then pause, because the node stops at that limit.
    /// A full disk counts as critical while its released reserve lasts.
    pub fn get_admission_level(&self) -> DiskLevel {
        let is_awaiting_checkpoints = match &self.backend {
            Backend::Owner(state) => state.borrow().writer.is_awaiting_checkpoints(),
            Backend::Mirror(_) => self.disk.is_awaiting_checkpoints(),
        };
        match is_awaiting_checkpoints {
            true => DiskLevel::Full,
            false => self.disk.get_admission_level(self.system.get_time()),
        }
    }

    /// Returns whether the last measurement has found `factor` times `disk_reserve_size` available.
    pub fn has_spare_space(&self, factor: u64) -> bool {
        self.disk.has_spare_space(factor)
    }

    /// Lets a full disk take writes down to an eighth of `disk_reserve_size`, until it leaves that
    /// level, so that its groups can commit an entry that frees space.
    pub fn release_reserve(&self) {
        self.disk.release_reserve();
    }

    /// Like [`release_reserve`](Self::release_reserve), but only for `duration`.
    pub fn lease_reserve(&self, duration: Duration) {
        self.disk.lease_reserve(self.system.get_time() + duration);
    }

    /// Syncs the completed appends and records a clean stop, so that a later reboot does not count
    /// as data loss under `Durability::Written`. The scheduler must not run again. On a mirror it
    /// does nothing.
    pub fn close(self) -> Result<()> {
        match &self.backend {
            Backend::Owner(state) => state.borrow().writer.close(),
            Backend::Mirror(_) => Ok(()),
        }
    }

    /// Returns the process, for monitoring and fault injection.
    pub fn get_process(&self) -> ProcessHandle {
        match &self.backend {
            Backend::Owner(state) => state.borrow().address.get_handle(),
            Backend::Mirror(mirror) => mirror.borrow().address.get_handle(),
        }
    }
}
