//! The processes that load the cluster: generators, subscribers, the prober and disruptive clients.
//!
//! Each is a child of the coordinator with one event loop, so that it has its own file descriptor
//! limit and address space. A worker exits as soon as its standard input closes, and so never
//! outlives the coordinator, however that ends.

mod feed_readers;
mod feed_source;
mod generator;
mod heavy_member;
mod itch_subscriber;
mod messages;
mod prober;
mod process;
mod replay_loop;
mod send_window;
mod sessions;
mod stalled_subscriber;
mod storage;
mod subscriber;

pub(crate) use feed_readers::{ReaderBehavior, ReaderPlan};
pub(crate) use messages::*;
pub(crate) use process::{WorkerProcess, wait_for_notices};
pub(crate) use storage::decode_measurements;

use anyhow::Result;
use std::{
    fs::File,
    io::{BufWriter, Write},
    os::fd::AsFd,
    sync::mpsc::{self, Receiver},
    time::Duration,
};

/// The hidden subcommand that calls [`run_worker`].
pub const WORKER_COMMAND: &str = "bench-worker";

/// How long requests get to resolve after the load and its faults have ended.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Longest wait of one iteration, which bounds the delay of an instruction.
const IDLE_TIMEOUT: Duration = Duration::from_millis(5);

/// Upper estimates of the recorded bytes, for allocating before the load.
const RECORDING_BYTES_PER_REQUEST: u64 = 50;
const RECORDING_BYTES_PER_FEED_MESSAGE: u64 = 11;
const BYTES_PER_SAMPLE: u64 = 18;
const BYTES_PER_FEED_ARRIVAL: u64 = 10;

/// Returns the memory that all workers together need for `request_count` requests.
pub(crate) fn estimate_memory_bytes(request_count: u64) -> u64 {
    let feed_bytes = RECORDING_BYTES_PER_FEED_MESSAGE + BYTES_PER_FEED_ARRIVAL;
    request_count * (RECORDING_BYTES_PER_REQUEST + BYTES_PER_SAMPLE)
        + estimate_feed_message_count(request_count) * feed_bytes
}

/// Trades and canceled remainders add to the one event of each accepted request.
pub(crate) fn estimate_feed_message_count(request_count: u64) -> u64 {
    request_count + request_count / 8
}

/// The pipe to the coordinator.
struct Output(BufWriter<File>);

impl Output {
    fn send(&mut self, notice: &Notice) -> Result<()> {
        write_message(&mut self.0, notice)
    }

    fn send_now(&mut self, notice: &Notice) -> Result<()> {
        self.send(notice)?;
        Ok(self.0.flush()?)
    }
}

/// One role's event loop. Times are Unix nanoseconds.
trait Worker {
    /// Does what is due, waiting for at most [`IDLE_TIMEOUT`].
    fn run_iteration(&mut self) -> Result<()>;

    /// Advances the preparation for the load, and returns whether it is complete.
    fn prepare_load(&mut self) -> Result<bool>;

    fn start_load(&mut self, start_time: u64);

    fn probe_fault(&mut self) {}

    fn begin_drain(&mut self, _last_sequences: LastSequences) {}

    /// Returns the acknowledged sequence numbers once nothing more is awaited, or on a timeout.
    fn poll_drain(&mut self) -> Option<LastSequences> {
        Some(Vec::new())
    }

    /// Sends the recording and the measurements.
    fn send_results(self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary>;
}

/// Runs the worker that the coordinator describes on standard input.
/// `start_heap_thread` runs before the worker is pinned to a CPU.
pub fn run_worker(start_heap_thread: fn() -> std::io::Result<()>) -> Result<()> {
    let (environment, role): (Environment, Role) = read_message(&mut std::io::stdin())?;
    lotus_admin::avoid_pinned_cpus(environment.cpu.unwrap_or(usize::MAX))?;
    start_heap_thread()?;
    let (sender, instructions) = mpsc::channel();
    std::thread::spawn(move || {
        while let Ok(instruction) = read_message(&mut std::io::stdin())
            && sender.send(instruction).is_ok()
        {}
        std::process::exit(1);
    });
    environment.cpu.map(lotus_admin::pin_thread).transpose()?;
    match role {
        Role::Generator(plan) => {
            drive_worker(generator::Generator::new(environment, plan)?, &instructions)
        }
        Role::Subscriber(plan) => match plan.feed.clone().filter(|plan| plan.feed.is_itch()) {
            Some(feed) => drive_worker(
                itch_subscriber::ItchSubscriber::new(environment, plan, feed)?,
                &instructions,
            ),
            None => drive_worker(subscriber::Subscriber::new(environment, plan)?, &instructions),
        },
        Role::Prober(logins) => {
            drive_worker(prober::Prober::new(environment, &logins)?, &instructions)
        }
        Role::ReplayLoop { login, order_count } => drive_worker(
            replay_loop::ReplayLoop::new(environment, login, order_count)?,
            &instructions,
        ),
        Role::HeavyMember(plan) => {
            drive_worker(heavy_member::HeavyMember::new(environment, plan)?, &instructions)
        }
        Role::FeedReaders(plans) => {
            drive_worker(feed_readers::FeedReaders::new(environment, plans)?, &instructions)
        }
        Role::StalledSubscriber(login) => drive_worker(
            stalled_subscriber::StalledSubscriber::new(environment, &login)?,
            &instructions,
        ),
    }
}

fn drive_worker(mut worker: impl Worker, instructions: &Receiver<Instruction>) -> Result<()> {
    // `Stdout` would search the binary messages for line ends.
    let pipe = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    let mut output = Output(BufWriter::with_capacity(1 << 16, pipe));
    while !worker.prepare_load()? {
        worker.run_iteration()?;
    }
    output.send_now(&Notice::Ready)?;
    let mut is_draining = false;
    loop {
        worker.run_iteration()?;
        match instructions.try_recv() {
            Ok(Instruction::Start(start_time)) => worker.start_load(start_time),
            Ok(Instruction::ProbeFault) => worker.probe_fault(),
            Ok(Instruction::Drain(last_sequences)) => {
                worker.begin_drain(last_sequences);
                is_draining = true;
            }
            Ok(Instruction::Finish { is_settled }) => {
                let summary = worker.send_results(is_settled, &mut output)?;
                return output.send_now(&Notice::Summary(summary));
            }
            Err(_) => {}
        }
        if is_draining && let Some(last_sequences) = worker.poll_drain() {
            output.send_now(&Notice::Drained(last_sequences))?;
            is_draining = false;
        }
    }
}
