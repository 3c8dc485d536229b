//! The supervised process that drives the log's writer, on the shard that owns the disk.
//!
//! All state lives in the handle, and the process only drives it. A restart therefore loses no
//! record, ticket, write or job, and appends made while the process is down are written later.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lotus_runtime::{
    Address, Class, Context, ExitReason, Histogram, Job, JobQueue, Lane, Outcome, Process,
    ProcessOptions, Restart, Supervisor, System, Time,
};

use super::mirror::MirrorPort;
use super::waiters::Waiters;
use crate::disk_monitor::SharedDisk;
use crate::error::IoContext;
use crate::log::record_header::RecordEncoder;
use crate::log::segments::Segment;
use crate::log::writer::LogWriter;
use crate::{DirectoryLock, LogDevice, Result, Store};

const ALLOCATION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// From a sync until the update of the end marker that covers it.
const MARKER_UPDATE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct State {
    pub writer: LogWriter,
    pub encoder: RecordEncoder,
    pub waiters: Waiters,
    pub mirrors: Vec<MirrorPort>,
    pub address: Address<JournalProcess>,
    device: LogDevice,
    disk: Arc<SharedDisk>,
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
    _lock: DirectoryLock,
}

impl State {
    /// Starts the process `journal`.
    pub fn start(
        system: &System,
        supervisor: &Supervisor,
        store: &mut Store,
        disk: Arc<SharedDisk>,
    ) -> Rc<RefCell<Self>> {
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
            encoder: RecordEncoder::default(),
            device,
            disk,
            waiters: Waiters::new(system),
            mirrors: Vec::new(),
            address: address.clone(),
            is_flush_requested: false,
            preparation: None,
            allocation_retry_time: Time::ZERO,
            sync: None,
            marker_update: None,
            marker_update_time: None,
            write_latency: system.get_metrics().register_stage("journal_write"),
            _lock: lock,
        }));
        let shared_state = state.clone();
        supervisor.start_child(&address, Restart::Permanent, move || {
            JournalProcess(shared_state.clone())
        });
        state
    }

    pub fn request_flush(&mut self) {
        if !self.is_flush_requested && self.writer.can_start_write() {
            // This fails only while the process is down, and its start requests a flush.
            self.is_flush_requested = self.address.send(Lane::Normal, Flush).is_ok();
        }
    }

    fn collect_completions(&mut self, context: &mut Context<JournalProcess>) -> Outcome {
        while let Some((write, result)) = self.device.take_completion(context.get_time()) {
            result.add_context("write", &write.file.path).map_err(ExitReason::from_error)?;
            self.write_latency.record_interval(write.start_time, context.get_time());
            self.writer.complete_write(write);
        }
        let durable_ticket = self.writer.get_durable_ticket();
        self.waiters.complete_appends(durable_ticket, context.get_time());
        for mirror in &mut self.mirrors {
            mirror.exchange_records(&mut self.writer, durable_ticket);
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
        self.disk.set_awaiting_checkpoints(self.writer.is_awaiting_checkpoints());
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
pub(super) struct Flush;

pub(super) struct JournalProcess(Rc<RefCell<State>>);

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
        let notify_due = |group| {
            state.waiters.wake_group(group);
            state.mirrors.iter().for_each(|mirror| mirror.notify_checkpoint_due(group));
        };
        while let Some(mut write) = state.writer.start_write(notify_due) {
            write.start_time = context.get_time();
            state.device.submit_write(write);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let mut state = self.0.borrow_mut();
        match state.collect_completions(context).and_then(|()| state.start_jobs(context)) {
            Ok(()) => state.request_flush(),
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
