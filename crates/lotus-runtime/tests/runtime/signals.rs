use lotus_runtime::{ExitReason, Lane};

use crate::fixture::*;

#[test]
fn monitor_fires_once_ahead_of_messages_and_does_not_follow_a_restart() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_permanent(&fixture.root, "b"));
    a.call(|_, context| context.monitor(&b)).unwrap();
    send_text(&a, Lane::Urgent, "urgent");

    b.exit(ExitReason::Normal);
    let expected = ["b stop: normal exit", "a down: normal exit", "b start", "a urgent"];
    assert_eq!(fixture.run_until_idle(), expected);

    b.exit(ExitReason::Normal);
    assert_eq!(fixture.run_until_idle(), ["b stop: normal exit", "b start"]);
}

#[test]
fn monitor_and_link_of_stopped_process_report_no_process() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    b.exit(ExitReason::Normal);
    fixture.run_until_idle();

    a.call(|_, context| (context.monitor(&b), context.link(&b))).unwrap();

    assert_eq!(fixture.run_until_idle(), ["a down: no such process", "a stop: no such process"]);
}

#[test]
fn demonitor_discards_a_queued_signal() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    let monitor = a.call(|_, context| context.monitor(&b)).unwrap();
    b.exit(create_failure());

    a.call(|_, context| context.demonitor(monitor)).unwrap();

    assert_eq!(fixture.run_until_idle(), ["b stop: planted failure"]);
}

#[test]
fn restarted_watcher_inherits_no_monitor() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_permanent(&fixture.root, "a"), fixture.start_temporary("b"));
    a.call(|_, context| context.monitor(&b)).unwrap();
    a.exit(create_failure());
    fixture.run_until_idle();

    b.exit(create_failure());

    assert_eq!(fixture.run_until_idle(), ["b stop: planted failure"]);
}

#[test]
fn failure_crosses_links_in_both_directions_up_to_a_trapping_process() {
    let mut fixture = Fixture::new();
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| fixture.start_temporary(name));
    a.call(|_, context| context.link(&b)).unwrap();
    c.call(|_, context| (context.link(&b), context.link(&d), context.set_trap_exits(true)))
        .unwrap();

    a.exit(create_failure());

    let expected = ["a stop", "b stop", "c exit"].map(|event| format!("{event}: planted failure"));
    assert_eq!(fixture.run_until_idle(), expected);
    assert!(c.is_running() && d.is_running());
}

#[test]
fn normal_exit_reaches_only_links_that_trap_exits() {
    let mut fixture = Fixture::new();
    let [a, b, c] = ["a", "b", "c"].map(|name| fixture.start_temporary(name));
    a.call(|_, context| (context.link(&b), context.link(&c))).unwrap();
    c.call(|_, context| context.set_trap_exits(true)).unwrap();

    a.exit(ExitReason::Normal);

    assert_eq!(fixture.run_until_idle(), ["a stop: normal exit", "c exit: normal exit"]);
    assert!(b.is_running());
}

#[test]
fn unlink_removes_both_directions() {
    for failing_index in 0..2 {
        let mut fixture = Fixture::new();
        let pair = ["a", "b"].map(|name| fixture.start_temporary(name));
        let link = pair[0].call(|_, context| context.link(&pair[1])).unwrap();
        pair[0].call(|_, context| context.unlink(link)).unwrap();

        pair[failing_index].exit(create_failure());
        fixture.run_until_idle();

        assert!(pair[1 - failing_index].is_running());
    }
}

#[test]
fn remote_monitor_receives_the_exit_that_a_transport_forwards() {
    let (mut local, remote) = (Fixture::new(), Fixture::new());
    let (a, b) = (local.start_temporary("a"), remote.start_temporary("b"));
    let notifier = a.call(|_, context| context.create_remote_monitor()).unwrap();
    let target = remote.system.find_process("b").unwrap();
    let _subscription = target.subscribe_exit(|id, reason| notifier.notify(id, reason.clone()));

    b.exit(create_failure());

    assert_eq!(local.run_until_idle(), ["a down: planted failure"]);
}

#[test]
fn remote_link_exits_the_process_when_the_connection_is_lost() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    let [first, second] =
        [(); 2].map(|()| a.call(|_, context| context.create_remote_link()).unwrap());

    first.notify(a.get_id(), ExitReason::NoConnection);

    assert_eq!(fixture.run_until_idle(), ["a stop: no connection"]);
    assert!(!second.is_active());
}
