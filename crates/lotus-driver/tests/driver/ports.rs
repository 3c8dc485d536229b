use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use lotus_driver::SlowFileSystem;
use lotus_journal::{
    ClusterId, Durability, Entry, FileSystem, GroupId, Identity, Journal, OpenMode, OsFileSystem,
    StoreOptions, create_store, open_store, read_store,
};
use lotus_runtime::{Context, ExitReason, JobQueue, Outcome, Process, Socket, Waker};

use crate::fixture::*;

const DELAY: Duration = Duration::from_millis(20);

#[test]
fn blocked_job_delays_its_own_queue_only() {
    let mut fixture = Fixture::new();
    let (release, released) = mpsc::channel();
    let blocked =
        fixture.system.spawn_job(JobQueue::Compute, Waker::noop(), move || released.recv());
    let queued = fixture.system.spawn_job(JobQueue::Compute, Waker::noop(), || ());
    let other = fixture.system.spawn_job(JobQueue::Write, Waker::noop(), || ());

    fixture.run_until(|| other.try_take().is_some());
    assert!(blocked.try_take().is_none() && queued.try_take().is_none());

    release.send(7).unwrap();
    fixture.run_until(|| queued.try_take().is_some());
    assert_eq!(blocked.try_take(), Some(Ok(Ok(7))));
}

#[cfg(target_os = "linux")]
#[test]
fn all_but_write_jobs_have_lower_priority_than_the_scheduler() {
    let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
    let base = get_nice_value();
    let mut fixture = Fixture::new();

    let actual = JobQueue::ALL.map(|queue| {
        let job = fixture.system.spawn_job(queue, Waker::noop(), get_nice_value);
        let mut result = None;
        fixture.run_until(|| {
            result = job.try_take();
            result.is_some()
        });
        result.unwrap().unwrap()
    });

    let lowered = (base + 10).min(19);
    let expected = JobQueue::ALL.map(|queue| {
        if matches!(queue, JobQueue::Write | JobQueue::Log | JobQueue::Record) {
            base
        } else {
            lowered
        }
    });
    assert_eq!((get_nice_value(), actual), (base, expected));
}

/// Writes to its socket when its timer fires and when it terminates.
struct Announcer {
    socket: Socket,
    stops_node: bool,
}

impl Process for Announcer {
    type Message = std::convert::Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(context.get_time() + DELAY);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        write_bytes(&self.socket, b"timer");
        if self.stops_node {
            context.get_system().stop_node(ExitReason::from_error("disk failure"));
        }
        Ok(())
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        write_bytes(&self.socket, b"terminate");
    }
}

fn start_announcer(fixture: &mut Fixture, stops_node: bool) -> std::net::TcpStream {
    let (remote, socket) = fixture.connect_client();
    let address = fixture.system.create_address("announcer", Default::default());
    let root = fixture.driver.get_runtime().get_root_supervisor();
    root.start_temporary_child(&address, Announcer { socket, stops_node });
    remote
}

#[test]
fn timer_fires_after_its_deadline_and_shutdown_sends_the_last_output() {
    let mut fixture = Fixture::new();
    let start = Instant::now();
    let remote = start_announcer(&mut fixture, false);

    assert_eq!(fixture.receive_bytes(&remote, 5), b"timer");
    assert!(start.elapsed() >= DELAY);

    fixture.driver.shut_down();
    assert_eq!(std::io::read_to_string(remote).unwrap(), "terminate");
}

#[test]
fn output_of_the_turn_that_stops_the_node_is_never_sent() {
    let mut fixture = Fixture::new();
    let remote = start_announcer(&mut fixture, true);

    while fixture.driver.get_runtime().get_exit_reason().is_none() {
        fixture.driver.run_iteration().unwrap();
    }
    fixture.run_briefly();

    assert!(is_silent(&remote));
}

#[test]
fn wall_time_follows_the_system_clock() {
    let fixture = Fixture::new();
    let get_unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap();

    let (before, actual, after) =
        (get_unix_time(), fixture.system.get_wall_time(), get_unix_time());

    assert!((before - DELAY..after + DELAY).contains(&Duration::from_nanos(actual)));
}

#[test]
fn journal_append_reaches_the_disk_with_either_durability() {
    for durability in [Durability::Synced, Durability::Written] {
        let directory = tempfile::tempdir().unwrap();
        let (file_system, path) = (Arc::new(OsFileSystem), directory.path());
        let (identity, group) =
            (Identity { cluster_id: ClusterId([1; 16]), node_id: 0 }, GroupId(0));
        create_store(file_system.clone(), path, identity, &[(group, Default::default())]).unwrap();
        let options = StoreOptions { durability, segment_size: 64 << 10, ..Default::default() };
        let mut store = open_store(file_system.clone(), path, identity, options).unwrap();
        let mut fixture = Fixture::new();
        fixture.driver.attach_log_device(store.get_log_device()).unwrap();
        let root = fixture.driver.get_runtime().get_root_supervisor();
        let journal = Journal::start(&fixture.system, root, &mut store);
        let entries =
            [Entry { index: 1, term: 1, configuration: Default::default(), data: "order".into() }];

        let ticket = journal.append(group, None, &entries);
        fixture.run_until(|| journal.get_durable_ticket() >= ticket);

        drop((fixture, journal, store));
        let contents = read_store(file_system, path, identity).unwrap();
        assert_eq!(contents.get_group(group).entries, entries);
    }
}

#[test]
fn sync_delay_applies_to_a_file_that_is_already_open() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = SlowFileSystem::new(Arc::new(OsFileSystem));
    let file = file_system.open_file(&directory.path().join("file"), OpenMode::Create).unwrap();
    file_system.set_sync_delay(DELAY);
    let start = Instant::now();

    file.sync_data().unwrap();
    file_system.sync_directory(directory.path()).unwrap();

    assert!(start.elapsed() >= DELAY * 2);
}
