//! The write-ahead log's handle and its supervised process.
//!
//! All state lives in the handle, and the process only drives it. A restart therefore loses no
//! record, ticket, write or job, and appends made while the process is down are written later.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use lotus_runtime::{
    Address, Class, Context, ExitReason, Histogram, Job, JobQueue, Lane, Outcome, Process,
    ProcessHandle, ProcessOptions, Restart, Supervisor, System, Time, Waker,
};

use crate::disk_monitor::{DiskLevel, DiskMonitor, DiskStatus};
use crate::error::IoContext;
use crate::log::segments::Segment;
use crate::log::writer::LogWriter;
use crate::{
    DirectoryLock, Entry, GroupId, HardState, LogDevice, LogPosition, Result, Store, Ticket,
};

const ALLOCATION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// From a sync until the update of the end marker that covers it.
const MARKER_UPDATE_DELAY: Duration = Duration::from_millis(100);

/// A handle to a node's write-ahead log. Only [`close`](Self::close) blocks.
///
/// The log accepts every append; each writer limits its own backlog.
/// A failed write or sync stops the node.
#[derive(Clone)]
pub struct Journal {
    state: Rc<RefCell<State>>,
    address: Address<JournalProcess>,
    system: System,
    disk_status: Rc<Cell<DiskStatus>>,
    /// The available bytes below which a released reserve admits no more writes.
    min_reserve_size: u64,
    /// Until when [`lease_reserve`](Self::lease_reserve) has released the reserve.
    reserve_lease_end: Rc<Cell<Time>>,
}

struct PendingAppend {
    ticket: Ticket,
    group: GroupId,
    time: Time,
}

struct State {
    writer: LogWriter,
    device: LogDevice,
    subscribers: Subscribers,
    /// The appends that are not durable, oldest first.
    pending_appends: VecDeque<PendingAppend>,
    is_flush_requested: bool,
    preparation: Option<Job<Result<Vec<Segment>>>>,
    /// When to try again to allocate a segment, after the disk was full.
    allocation_retry_time: Time,
    sync: Option<Job<Result<()>>>,
    marker_update: Option<Job<Result<()>>>,
    /// When to update the end marker, if it is outdated.
    marker_update_time: Option<Time>,
    /// From the submission of a write to its completion.
    write_latency: Histogram,
    /// From an append until it is durable, which includes the wait for earlier writes.
    append_latency: Histogram,
    _lock: DirectoryLock,
}

#[derive(Default)]
struct Subscribers(std::collections::BTreeMap<GroupId, Waker>);

impl Subscribers {
    fn wake_group(&self, group: GroupId) {
        if let Some(waker) = self.0.get(&group) {
            waker.wake();
        }
    }
}

impl Journal {
    /// Starts the processes `journal` and `disk-monitor` as permanent children of `supervisor`.
    ///
    /// # Panics
    /// If `store` has already started a journal.
    pub fn start(system: &System, supervisor: &Supervisor, store: &mut Store) -> Self {
        // Completions release acknowledgements, so they come first. Writes start last, when the
        // turn's appends have all been made.
        let options = ProcessOptions {
            normal_class: Class::Flush,
            ..ProcessOptions::with_class(Class::Control)
        };
        let address = system.create_address("journal", options);
        let (writer, lock) = store.take_log();
        let device = store.get_log_device();
        device.set_waker(address.get_waker());
        let state = Rc::new(RefCell::new(State {
            writer,
            device,
            subscribers: Subscribers::default(),
            pending_appends: VecDeque::with_capacity(1024),
            is_flush_requested: false,
            preparation: None,
            allocation_retry_time: Time::ZERO,
            sync: None,
            marker_update: None,
            marker_update_time: None,
            write_latency: system.get_metrics().register_stage("journal_write"),
            append_latency: system.get_metrics().register_stage("journal_append"),
            _lock: lock,
        }));
        let shared_state = state.clone();
        supervisor.start_child(&address, Restart::Permanent, move || {
            JournalProcess(shared_state.clone())
        });
        let (directory, options) = store.get_root();
        let disk_status = DiskMonitor::start(supervisor, directory, options);
        let min_reserve_size = options.disk_reserve_size / 8;
        let (system, reserve_lease_end) = (system.clone(), Rc::new(Cell::new(Time::ZERO)));
        Self { state, address, system, disk_status, min_reserve_size, reserve_lease_end }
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
        self.add_record(group, |writer| writer.append(group, hard_state, entries.into_iter()))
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
        self.add_record(group, |writer| writer.append_checkpoint(group, hard_state, base, entries))
    }

    fn add_record(&self, group: GroupId, encode: impl FnOnce(&mut LogWriter)) -> Ticket {
        let mut state = self.state.borrow_mut();
        encode(&mut state.writer);
        let ticket = state.writer.get_last_ticket();
        state.pending_appends.push_back(PendingAppend {
            ticket,
            group,
            time: self.system.get_time(),
        });
        state.request_flush(&self.address);
        ticket
    }

    /// Returns a ticket that is at least every durable ticket and below every other.
    pub fn get_durable_ticket(&self) -> Ticket {
        self.state.borrow().writer.get_durable_ticket()
    }

    /// Returns the ticket of the latest append of any group.
    pub fn get_last_ticket(&self) -> Ticket {
        self.state.borrow().writer.get_last_ticket()
    }

    /// Fires `waker` whenever a ticket of `group` becomes durable or its checkpoint becomes due.
    /// Replaces the group's earlier subscription.
    pub fn subscribe(&self, group: GroupId, waker: Waker) {
        self.state.borrow_mut().subscribers.0.insert(group, waker);
    }

    /// Returns whether `group` should archive its committed entries and append a checkpoint.
    /// Until it does, the log cannot recycle segments and grows.
    pub fn is_checkpoint_due(&self, group: GroupId) -> bool {
        self.state.borrow().writer.is_checkpoint_due(group)
    }

    /// Returns the free space of the disk, as measured a fraction of a second ago.
    pub fn get_disk_status(&self) -> DiskStatus {
        self.disk_status.get()
    }

    /// Returns the disk's level, or [`DiskLevel::Full`] while late checkpoints have let the log grow
    /// to half of its limit. Writers must then pause, because the node stops at that limit.
    /// A full disk counts as critical while its released reserve lasts.
    pub fn get_admission_level(&self) -> DiskLevel {
        let DiskStatus { level, available_bytes, is_reserve_released } = self.get_disk_status();
        let is_reserve_released = is_reserve_released
            || level == DiskLevel::Full && self.system.get_time() < self.reserve_lease_end.get();
        if self.state.borrow().writer.is_awaiting_checkpoints() {
            DiskLevel::Full
        } else if is_reserve_released && available_bytes >= Some(self.min_reserve_size) {
            DiskLevel::Critical
        } else {
            level
        }
    }

    /// Lets a full disk take writes down to an eighth of `disk_reserve_size`, until it leaves that
    /// level, so that its groups can commit an entry that frees space.
    pub fn release_reserve(&self) {
        let status = self.get_disk_status();
        let is_reserve_released = status.level == DiskLevel::Full;
        self.disk_status.set(DiskStatus { is_reserve_released, ..status });
    }

    /// Like [`release_reserve`](Self::release_reserve), but only for `duration`.
    pub fn lease_reserve(&self, duration: Duration) {
        self.reserve_lease_end.set(self.system.get_time() + duration);
    }

    /// Syncs the completed appends and records a clean stop, so that a later reboot does not count
    /// as data loss under `Durability::Written`. The scheduler must not run again.
    pub fn close(self) -> Result<()> {
        self.state.borrow().writer.close()
    }

    /// Returns the process, for monitoring and fault injection.
    pub fn get_process(&self) -> ProcessHandle {
        self.address.get_handle()
    }
}

impl State {
    fn request_flush(&mut self, address: &Address<JournalProcess>) {
        if !self.is_flush_requested && self.writer.can_start_write() {
            // This fails only while the process is down, and its start requests a flush.
            self.is_flush_requested = address.send(Lane::Normal, Flush).is_ok();
        }
    }

    fn collect_completions(&mut self, context: &mut Context<JournalProcess>) -> Outcome {
        while let Some((write, result)) = self.device.take_completion(context.get_time()) {
            result.add_context("write", &write.file.path).map_err(ExitReason::from_error)?;
            self.write_latency.record_interval(write.start_time, context.get_time());
            self.writer.complete_write(write);
        }
        let durable_ticket = self.writer.get_durable_ticket();
        while let Some(append) =
            self.pending_appends.pop_front_if(|append| append.ticket <= durable_ticket)
        {
            self.append_latency.record_interval(append.time, context.get_time());
            self.subscribers.wake_group(append.group);
        }
        if let Some(segments) = take_job_result(&mut self.preparation)? {
            if segments.is_empty() {
                self.allocation_retry_time = context.get_time() + ALLOCATION_RETRY_DELAY;
            }
            self.writer.complete_preparation(segments);
        }
        if let Some(()) = take_job_result(&mut self.sync)? {
            self.writer.complete_sync();
        }
        take_job_result(&mut self.marker_update)?;
        Ok(())
    }

    fn start_jobs(&mut self, context: &mut Context<JournalProcess>) -> Outcome {
        let (system, now) = (context.get_system(), context.get_time());
        if let Some(task) = self.writer.start_sync() {
            self.sync = Some(system.spawn_job(JobQueue::Log, context.get_waker(), || task.run()));
        }
        if now >= self.allocation_retry_time
            && let Some(task) = self.writer.start_preparation().map_err(ExitReason::from_error)?
        {
            self.preparation =
                Some(system.spawn_job(JobQueue::Log, context.get_waker(), || task.run()));
        }
        if self.writer.is_end_marker_outdated()
            && now >= *self.marker_update_time.get_or_insert(now + MARKER_UPDATE_DELAY)
            && self.marker_update.is_none()
        {
            let update = self.writer.start_marker_update();
            self.marker_update = Some(system.spawn_job(JobQueue::Log, context.get_waker(), update));
            self.marker_update_time = None;
        }
        let job_times = self.marker_update_time.into_iter().chain([self.allocation_retry_time]);
        let times =
            job_times.filter(|time| *time > now).chain(self.device.get_delayed_completion_time());
        if let Some(time) = times.min() {
            context.set_timer(time);
        }
        Ok(())
    }
}

fn take_job_result<T: 'static>(job: &mut Option<Job<Result<T>>>) -> Result<Option<T>, ExitReason> {
    let Some(result) = job.as_ref().and_then(Job::try_take) else { return Ok(None) };
    *job = None;
    result.map_err(ExitReason::from_error)?.map(Some).map_err(ExitReason::from_error)
}

/// Starts a write of everything appended so far.
struct Flush;

struct JournalProcess(Rc<RefCell<State>>);

impl Process for JournalProcess {
    type Message = Flush;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.0.borrow_mut().is_flush_requested = false;
        context.wake();
        // The first timer allocates, which the first order should not do.
        context.set_timer(context.get_time());
        Ok(())
    }

    fn handle_message(&mut self, _: Flush, context: &mut Context<Self>) -> Outcome {
        let state = &mut *self.0.borrow_mut();
        state.is_flush_requested = false;
        while let Some(mut write) =
            state.writer.start_write(|group| state.subscribers.wake_group(group))
        {
            write.start_time = context.get_time();
            state.device.submit_write(write);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let mut state = self.0.borrow_mut();
        match state.collect_completions(context).and_then(|()| state.start_jobs(context)) {
            Ok(()) => state.request_flush(context.get_address()),
            Err(reason) => {
                // After a failed write, only a new open can establish the disk's state.
                tracing::error!(%reason, "the write-ahead log failed");
                context.get_system().stop_node(reason);
            }
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
