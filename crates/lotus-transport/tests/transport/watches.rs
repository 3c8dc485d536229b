//! Links and monitors between processes on different nodes.

use crate::fixture::{Fixture, milliseconds};
use lotus_runtime::{Address, Context, ExitReason, Outcome, Process, ProcessOptions, Signal};
use lotus_transport::RemoteWatch;
use lotus_types::NodeId;

#[derive(Default)]
struct Worker {
    signals: Vec<Signal>,
}

impl Process for Worker {
    type Message = std::convert::Infallible;

    fn handle_signal(&mut self, signal: Signal, _: &mut Context<Self>) -> Outcome {
        self.signals.push(signal);
        Ok(())
    }
}

fn start_worker(fixture: &Fixture, node: usize, name: &str) -> Address<Worker> {
    let address = fixture.harness.get_system(node).create_address(name, ProcessOptions::default());
    fixture.harness.get_supervisor(node).start_temporary_child(&address, Worker::default());
    address
}

fn monitor_target(fixture: &Fixture, watcher: &Address<Worker>, node: u16) -> RemoteWatch {
    let peers = fixture.get_peers(0);
    watcher.call(|_, context| peers.monitor_process(context, NodeId(node), "target")).unwrap()
}

/// Returns two linked workers, on nodes 0 and 1, and the first one's watch.
fn start_linked_workers(fixture: &mut Fixture) -> ([Address<Worker>; 2], RemoteWatch) {
    let workers = [start_worker(fixture, 0, "watcher"), start_worker(fixture, 1, "target")];
    let peers = fixture.get_peers(0);
    let watch = workers[0].call(|_, context| peers.link_process(context, NodeId(1), "target"));
    fixture.advance(milliseconds(1));
    (workers, watch.unwrap())
}

fn take_reasons(worker: &Address<Worker>) -> Vec<ExitReason> {
    let signals = worker.call(|worker, _| std::mem::take(&mut worker.signals)).unwrap();
    let get_reason = |(Signal::Down { reason, .. } | Signal::Exit { reason, .. })| reason;
    signals.into_iter().map(get_reason).collect()
}

#[test]
fn signals_the_exit_of_a_monitored_process_once() {
    for target_node in [0, 1] {
        let mut fixture = Fixture::start_connected(2);
        let watcher = start_worker(&fixture, 0, "watcher");
        let target = start_worker(&fixture, target_node.into(), "target");
        let watch = monitor_target(&fixture, &watcher, target_node);
        fixture.advance(milliseconds(1));
        let reason = ExitReason::from_error("failure");

        target.exit(reason.clone());
        fixture.advance(milliseconds(1));
        fixture.harness.crash_node(1);
        fixture.advance(milliseconds(1));

        let expected = Signal::Down { monitor: watch.id, process: target.get_id(), reason };
        assert_eq!(watcher.call(|worker, _| worker.signals.clone()).unwrap(), [expected]);
    }
}

#[test]
fn signals_no_process_for_an_unknown_name_and_no_connection_without_a_link() {
    let mut fixture = Fixture::start_connected(2);
    let watcher = start_worker(&fixture, 0, "watcher");

    monitor_target(&fixture, &watcher, 1);
    fixture.advance(milliseconds(1));
    fixture.harness.crash_node(1);
    fixture.advance(milliseconds(1));
    monitor_target(&fixture, &watcher, 1);
    fixture.advance(milliseconds(1));

    assert_eq!(take_reasons(&watcher), [ExitReason::NoProcess, ExitReason::NoConnection]);
}

#[test]
fn leaves_the_target_running_when_its_monitor_exits() {
    let mut fixture = Fixture::start_connected(2);
    let (watcher, target) =
        (start_worker(&fixture, 0, "watcher"), start_worker(&fixture, 1, "target"));
    monitor_target(&fixture, &watcher, 1);

    watcher.exit(ExitReason::from_error("failure"));
    fixture.advance(milliseconds(1));

    assert_eq!(take_reasons(&target), []);
}

#[test]
fn propagates_an_abnormal_exit_over_a_link_in_either_direction() {
    for (index, reason) in [0, 1]
        .into_iter()
        .flat_map(|index| [(index, ExitReason::Normal), (index, ExitReason::from_error("failure"))])
    {
        let mut fixture = Fixture::start_connected(2);
        let (workers, _) = start_linked_workers(&mut fixture);

        workers[index].exit(reason.clone());
        fixture.advance(milliseconds(1));

        assert_eq!(workers[1 - index].is_running(), reason == ExitReason::Normal);
    }
}

#[test]
fn signals_no_connection_to_both_linked_processes_after_a_cut() {
    let mut fixture = Fixture::start_connected(2);
    let (workers, _) = start_linked_workers(&mut fixture);
    for worker in &workers {
        worker.call(|_, context| context.set_trap_exits(true)).unwrap();
    }

    fixture.set_cut(0, 1, true);
    fixture.advance(milliseconds(400));

    assert_eq!(
        workers.each_ref().map(take_reasons),
        [[ExitReason::NoConnection], [ExitReason::NoConnection]]
    );
}

#[test]
fn removes_both_directions_of_a_canceled_link() {
    let mut fixture = Fixture::start_connected(2);
    let (workers, watch) = start_linked_workers(&mut fixture);

    workers[0].call(|_, context| fixture.get_peers(0).cancel_watch(context, watch)).unwrap();
    fixture.advance(milliseconds(1));
    fixture.harness.reset_connections(0, 1);
    fixture.advance(milliseconds(1));

    assert!(workers.iter().all(Address::is_running));
}
