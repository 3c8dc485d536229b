//! Measures the time from append to durable for several nodes that share one disk, with their
//! checkpoints, archive writes and recycling, and then the speed of a large archive.
//!
//!     cargo run --release -p lotus-journal --example log_latency -- --help

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};
use std::{collections::VecDeque, thread};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use lotus_journal::*;
use lotus_runtime::testing::ManualClock;
use lotus_runtime::{Job, JobCompletion, JobQueue, JobTask, Runtime, RuntimeOptions, Waker};
use mio::{Events, Interest, Poll, Token, unix::SourceFd};

/// Each node appends one entry at this interval.
const TICK: Duration = Duration::from_micros(200);
const COMMAND_SIZE: usize = 48;
const GROUP_COUNT: u16 = 12;

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    #[arg(long, default_value_t = 16)]
    nodes: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Commands per second on each node.
    #[arg(long, default_value_t = 22_500)]
    rate: usize,
    #[arg(long, default_value_t = 1)]
    write_depth: usize,
    #[arg(long, default_value_t = 16)]
    segment_mebibytes: u64,
    /// Use the writer thread instead of `io_uring`.
    #[arg(long)]
    thread: bool,
    /// Use `written` durability.
    #[arg(long)]
    written: bool,
    /// Meanwhile, archive this many commands on one more node, as in a catch-up, and read them.
    #[arg(long, default_value_t = 0)]
    catch_up: u64,
}

#[derive(Default)]
struct Replica {
    last_index: u64,
    entries: Vec<Entry>,
    archiving: Option<Job<lotus_journal::Result<()>>>,
}

struct Worker {
    tasks: mpsc::Sender<JobTask>,
    finished: mpsc::Receiver<()>,
    completions: VecDeque<JobCompletion>,
}

impl Worker {
    fn spawn() -> Self {
        let ((tasks, receiver), (sender, finished)) = (mpsc::channel::<JobTask>(), mpsc::channel());
        thread::spawn(move || {
            receiver.iter().try_for_each(|task| {
                task.run();
                sender.send(())
            })
        });
        Self { tasks, finished, completions: VecDeque::new() }
    }

    fn complete_jobs(&mut self) {
        let finished_count = self.finished.try_iter().count();
        self.completions.drain(..finished_count).for_each(JobCompletion::complete);
    }
}

/// Microseconds from append to durable, and inside `submit_writes`.
type Measurements = [Histogram<u64>; 2];

fn open(directory: &Path, arguments: &Arguments) -> Result<Store> {
    let options = StoreOptions {
        durability: if arguments.written { Durability::Written } else { Durability::Synced },
        segment_size: arguments.segment_mebibytes << 20,
        write_depth: arguments.write_depth,
        ..StoreOptions::default()
    };
    Ok(open_store(Arc::new(OsFileSystem), directory, Identity::default(), options)?)
}

fn run_node(
    directory: &Path,
    arguments: &Arguments,
    mut poll: Poll,
    barrier: &Barrier,
) -> Result<Measurements> {
    let store = open(directory, arguments);
    barrier.wait();
    let mut store = store?;
    let mut runtime = Runtime::new(ManualClock::default(), RuntimeOptions::default());
    let system = runtime.get_system().clone();
    let journal = Journal::start(&system, runtime.get_root_supervisor(), &mut store);
    let mut backend = match arguments.thread {
        true => OsLogBackend::with_kind(store.get_log_device(), BackendKind::Thread)?,
        false => OsLogBackend::new(store.get_log_device())?,
    };
    poll.registry().register(&mut SourceFd(&backend.as_raw_fd()), Token(1), Interest::READABLE)?;
    // As in a node, archiving and the log's own jobs have a thread each.
    let mut workers = [JobQueue::Write, JobQueue::Log].map(|_| Worker::spawn());

    let data =
        Bytes::from(vec![7; arguments.rate * COMMAND_SIZE * TICK.as_micros() as usize / 1_000_000]);
    let mut replicas: Vec<Replica> = (0..GROUP_COUNT).map(|_| Replica::default()).collect();
    let mut pending = VecDeque::new();
    let [mut latencies, mut submit_times] = [Histogram::new(3)?, Histogram::new(3)?];
    let (start, mut append_count, mut events) = (Instant::now(), 0, Events::with_capacity(2));
    while start.elapsed().as_secs() < arguments.seconds || !pending.is_empty() {
        backend.poll_completions();
        workers.iter_mut().for_each(Worker::complete_jobs);
        while TICK * append_count < start.elapsed().min(Duration::from_secs(arguments.seconds)) {
            let group = GroupId((append_count % u32::from(GROUP_COUNT)) as u16);
            let replica = &mut replicas[group.0 as usize];
            replica.last_index += 1;
            let entry = Entry {
                index: replica.last_index,
                term: 1,
                configuration: Default::default(),
                data: data.clone(),
            };
            pending.push_back((
                journal.append(group, None, std::slice::from_ref(&entry)),
                start + TICK * append_count,
            ));
            replica.entries.push(entry);
            append_count += 1;
        }
        for (group, replica) in (0..).map(GroupId).zip(&mut replicas) {
            if let Some(result) = replica.archiving.as_ref().and_then(Job::try_take) {
                result??;
                replica.archiving = None;
                let base = store.get_archive(group).get_last_position();
                journal.append_checkpoint(group, HardState::default(), base, &replica.entries);
            } else if replica.archiving.is_none() && journal.is_checkpoint_due(group) {
                let (archive, entries) =
                    (store.get_archive(group), std::mem::take(&mut replica.entries));
                replica.archiving =
                    Some(system.spawn_job(JobQueue::Write, Waker::noop(), move || {
                        archive.append(&entries)
                    }));
            }
        }
        while runtime.run_turn() {}
        ensure!(
            runtime.get_exit_reason().is_none(),
            "node stopped: {:?}",
            runtime.get_exit_reason()
        );
        while let Some((_, time)) =
            pending.pop_front_if(|(ticket, _)| *ticket <= journal.get_durable_ticket())
        {
            latencies.record(time.elapsed().as_micros() as u64)?;
        }
        let submit_start = Instant::now();
        let has_completed = backend.submit_writes();
        let submit_time = submit_start.elapsed().as_micros() as u64;
        // A call that takes less than a microsecond had nothing to submit.
        submit_times.record_n(submit_time, submit_time.min(1))?;
        while let Some(job) = runtime.pop_job() {
            let worker = &mut workers[usize::from(job.queue == JobQueue::Log)];
            worker.tasks.send(job.task).expect("the worker is running");
            worker.completions.push_back(job.completion);
        }
        if !has_completed {
            match poll.poll(&mut events, Some(Duration::from_millis(1))) {
                Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
                result => result?,
            }
        }
    }

    drop(backend);
    for Worker { tasks, finished, .. } in workers {
        drop(tasks);
        finished.iter().for_each(drop);
    }
    let contents = read_store(Arc::new(OsFileSystem), directory, Identity::default())?;
    for (group, replica) in (0..).map(GroupId).zip(&replicas) {
        ensure!(
            contents.get_group(group).get_last_position().index == replica.last_index,
            "group {group} lost entries"
        );
    }
    Ok([latencies, submit_times])
}

fn measure_archive(directory: &Path, arguments: &Arguments, barrier: &Barrier) -> Result<()> {
    const BATCH_SIZE: u64 = 4096;
    const COMMANDS_PER_ENTRY: usize = 5;
    let store = open(directory, arguments);
    barrier.wait();
    let archive = store?.get_archive(GroupId(0));
    let data = Bytes::from(vec![7; COMMANDS_PER_ENTRY * COMMAND_SIZE]);
    let entry_count = (arguments.catch_up / COMMANDS_PER_ENTRY as u64).next_multiple_of(BATCH_SIZE);
    let create_entry =
        |index| Entry { index, term: 1, configuration: Default::default(), data: data.clone() };
    let start = Instant::now();
    for first_index in (1..entry_count).step_by(BATCH_SIZE as usize) {
        archive
            .append(&Vec::from_iter((first_index..first_index + BATCH_SIZE).map(create_entry)))?;
    }
    let (append_time, start) = (start.elapsed(), Instant::now());
    let archive = open(directory, arguments)?.get_archive(GroupId(0));
    let (open_time, start) = (start.elapsed(), Instant::now());
    for index in (1..=100).map(|number: u64| number * 2_654_435_761 % entry_count + 1) {
        ensure!(archive.read(index, 1)? == [create_entry(index)], "entry {index} differs");
    }
    let (seek_time, start, mut next_index) = (start.elapsed() / 100, Instant::now(), 1);
    while next_index <= entry_count {
        next_index += archive.read(next_index, 1 << 20)?.len() as u64;
    }
    println!(
        "archive: append {append_time:.2?}, open {open_time:.2?}, \
         random read {seek_time:.2?}, read all {:.2?}",
        start.elapsed()
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let barrier = &Barrier::new(arguments.nodes + 1 + usize::from(arguments.catch_up > 0));
    let start = Instant::now();
    thread::scope(|scope| {
        let (mut nodes, mut wakers) = (Vec::new(), Vec::new());
        for node in 0..arguments.nodes {
            let (poll, directory) = (Poll::new()?, root.path().join(node.to_string()));
            wakers.push(mio::Waker::new(poll.registry(), Token(0))?);
            nodes.push(scope.spawn(move || run_node(&directory, arguments, poll, barrier)));
        }
        let directory = root.path().join("catch-up");
        let catch_up = (arguments.catch_up > 0)
            .then(|| scope.spawn(move || measure_archive(&directory, arguments, barrier)));
        barrier.wait();
        print!("create {:.2?}; ", start.elapsed());
        while !nodes.iter().all(|node| node.is_finished()) {
            wakers.iter().try_for_each(mio::Waker::wake)?;
            thread::sleep(TICK / 2);
        }
        let mut totals: Measurements = [Histogram::new(3)?, Histogram::new(3)?];
        for node in nodes {
            let measurements = node.join().expect("a node does not panic")?;
            totals.iter_mut().zip(measurements).for_each(|(total, histogram)| *total += histogram);
        }
        for (name, total) in ["durable", "submit"].into_iter().zip(totals) {
            print!(
                "{name} p50/p99/p99.9/max µs {:?}; ",
                [0.5, 0.99, 0.999, 1.0].map(|quantile| total.value_at_quantile(quantile))
            );
        }
        println!();
        catch_up.map_or(Ok(()), |thread| thread.join().expect("the catch-up does not panic"))
    })
}
