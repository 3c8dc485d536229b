use std::time::Duration;

use lotus_runtime::{
    Context, ExitReason, Lane, Outcome, Process, ProcessOptions, Restart, Strategy, Supervisor,
    SupervisorOptions,
};

use crate::fixture::*;

const TWO_PER_SECOND: SupervisorOptions = SupervisorOptions {
    strategy: Strategy::OneForOne,
    max_restarts: 2,
    period: Duration::from_secs(1),
};

#[test]
fn restarts_follow_strategy_restart_type_and_exit_reason() {
    use ExitReason::{Normal, Panic, Shutdown};
    use Restart::{Permanent, Temporary, Transient};
    let panic = Panic("planted panic".to_owned());
    let restart_cases = [
        (Permanent, [true, true, true, true]),
        (Transient, [false, false, true, true]),
        (Temporary, [false, false, false, false]),
    ];
    let strategy_cases: [(Strategy, &[&str]); 3] = [
        (Strategy::OneForOne, &["b start"]),
        (Strategy::RestForOne, &["c stop: shutdown", "b start", "c start"]),
        (
            Strategy::OneForAll,
            &["c stop: shutdown", "a stop: shutdown", "a start", "b start", "c start"],
        ),
    ];
    for (strategy, restart_log) in strategy_cases {
        for (restart, expectations) in restart_cases {
            let reasons = [Normal, Shutdown, create_failure(), panic.clone()];
            for (reason, is_restarted) in reasons.into_iter().zip(expectations) {
                let case = format!("{strategy:?} {restart:?} {reason:?}");
                let mut fixture = Fixture::new();
                let options = SupervisorOptions::with_strategy(strategy);
                let group = fixture.root.start_supervisor("group", options);
                fixture.start_permanent(&group, "a");
                let b = fixture.start_under(&group, "b", restart, ProcessOptions::default());
                fixture.start_permanent(&group, "c");
                let exit_line = format!("b stop: {reason}");

                send_action(&b, |_| match reason {
                    Panic(message) => panic!("{message}"),
                    reason => Err(reason),
                });
                let log = fixture.run_until_idle();

                assert_eq!(log[0], exit_line, "{case}");
                assert_eq!(log[1..], *if is_restarted { restart_log } else { &[] }, "{case}");
                let tree = group.get_tree();
                let child_count = tree.children.len() + tree.temporary_child_count;
                assert_eq!(child_count, 2 + usize::from(is_restarted), "{case}");
            }
        }
    }
}

#[test]
fn restart_keeps_the_address_and_nothing_else() {
    let mut fixture = Fixture::new();
    let a = fixture.start_permanent(&fixture.root, "a");
    let first_id = a.get_id();
    a.call(|_, context| context.set_timer(get_time_at(1))).unwrap();
    a.set_lane_open(Lane::Normal, false);
    send_text(&a, Lane::Normal, "old");
    a.wake();

    a.exit(create_failure());
    assert_eq!(fixture.advance_milliseconds(1), ["a stop: planted failure", "a start"]);

    send_text(&a, Lane::Normal, "new");
    assert_eq!(fixture.run_until_idle(), ["a new"]);
    assert_eq!(a.get_id().serial, first_id.serial);
    assert_eq!(a.get_id().incarnation, first_id.incarnation + 1);
}

#[test]
fn group_restart_drops_temporary_siblings_and_covers_simultaneous_failures() {
    let mut fixture = Fixture::new();
    let options = SupervisorOptions { strategy: Strategy::OneForAll, ..TWO_PER_SECOND };
    let group = fixture.root.start_supervisor("group", options);
    let failing = ["a", "b", "c"].map(|name| fixture.start_permanent(&group, name));
    fixture.start_under(&group, "d", Restart::Temporary, ProcessOptions::default());

    failing.iter().for_each(|address| address.exit(create_failure()));

    let log = fixture.run_until_idle();
    assert_eq!(log[3..], ["d stop: shutdown", "a start", "b start", "c start"]);
    assert_eq!(group.get_tree().temporary_child_count, 0);
}

#[test]
fn restarts_outside_the_period_do_not_count() {
    let mut fixture = Fixture::new();
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    let a = fixture.start_permanent(&group, "a");

    for _ in 0..10 {
        a.exit(create_failure());
        fixture.advance_milliseconds(501);
    }

    let tree = group.get_tree();
    assert_eq!((tree.restart_count, tree.children[0].restart_count), (0, 10));
}

#[test]
fn exceeding_the_intensity_restarts_the_supervisor_with_its_children() {
    let mut fixture = Fixture::new();
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    let [a, _] = ["a", "b"].map(|name| fixture.start_permanent(&group, name));
    fixture.start_permanent(&fixture.root, "outside");

    let logs = [(); 4].map(|()| {
        a.exit(create_failure());
        fixture.run_until_idle().split_off(1).join(", ")
    });

    assert_eq!(logs, ["a start", "a start", "b stop: shutdown, a start, b start", "a start"]);
    assert_eq!(group.get_tree().restart_count, 1);
}

struct FailingProcess;

impl Process for FailingProcess {
    type Message = std::convert::Infallible;

    fn handle_start(&mut self, _: &mut Context<Self>) -> Outcome {
        Err(create_failure())
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        panic!("planted panic in terminate");
    }
}

#[test]
fn failing_start_escalates_to_the_root_and_stops_the_node_with_the_cause() {
    let mut fixture = Fixture::new();
    fixture.start_permanent(&fixture.root, "outside");
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    let address = fixture.system.create_address("failing", ProcessOptions::default());

    group.start_child(&address, Restart::Permanent, || FailingProcess);

    assert_eq!(fixture.run_until_idle(), ["outside stop: shutdown"]);
    assert_eq!(
        fixture.runtime.get_exit_reason().unwrap().to_string(),
        "restart intensity exceeded by group: restart intensity exceeded by failing: planted failure"
    );
    assert_eq!(address.get_id().incarnation, 3 * 11);
}

#[test]
fn panic_in_factory_is_an_ordinary_exit() {
    let mut fixture = Fixture::new();
    let address = fixture.system.create_address("a", ProcessOptions::default());
    let (log, mut attempt_count) = (fixture.log.clone(), 0);

    fixture.root.start_child(&address, Restart::Transient, move || {
        attempt_count += 1;
        assert!(attempt_count > 1, "planted panic");
        Recorder { log: log.clone() }
    });

    assert_eq!(fixture.run_until_idle(), ["a start"]);
}

#[test]
fn stop_child_removes_a_subtree_and_cancels_its_pending_restart() {
    let mut fixture = Fixture::new();
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    let [a, b, _] = ["a", "b", "c"].map(|name| fixture.start_permanent(&group, name));
    b.exit(create_failure());

    assert!(!fixture.root.stop_child(&a.get_handle()), "a is a grandchild");
    assert!(fixture.root.stop_child(&group.get_handle()));

    let expected = ["b stop: planted failure", "c stop: shutdown", "a stop: shutdown"];
    assert_eq!(fixture.run_until_idle(), expected);
    assert_eq!(fixture.root.get_tree().children, []);
}

#[test]
fn child_added_to_a_stopped_supervisor_starts_with_it() {
    let mut fixture = Fixture::new();
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    group.get_handle().exit(create_failure());
    let (address, log) =
        (fixture.system.create_address("a", Default::default()), fixture.log.clone());

    group.start_child(&address, Restart::Permanent, move || Recorder { log: log.clone() });

    assert!(!address.is_running());
    assert_eq!(fixture.run_until_idle(), ["a start"]);
}

#[test]
fn failing_temporary_children_are_freed_and_do_not_count_as_restarts() {
    let mut fixture = Fixture::new();
    for _ in 0..20_000 {
        send_action(&fixture.start_temporary("session"), |_| Err(create_failure()));
    }
    assert_eq!(fixture.root.get_tree().temporary_child_count, 20_000);

    fixture.run_until_idle();

    assert_eq!(fixture.root.get_tree().temporary_child_count, 0);
    assert!(fixture.system.find_process("session").is_none());
    assert_eq!(fixture.runtime.get_exit_reason(), None);
}

/// Starts a `rest_for_one` group of `a` and a supervisor with `count` children.
fn start_large_group(fixture: &Fixture, count: usize, restart: Restart) -> Supervisor {
    let options = SupervisorOptions::with_strategy(Strategy::RestForOne);
    let group = fixture.root.start_supervisor("group", options);
    fixture.start_permanent(&group, "a");
    let many = group.start_supervisor("many", SupervisorOptions::default());
    for index in 0..count {
        fixture.start_under(&many, &index.to_string(), restart, ProcessOptions::default());
    }
    group
}

/// Runs until no work or timer is left, and checks that no turn logs more than a few slices.
fn run_in_slices(fixture: &mut Fixture) -> Vec<String> {
    let mut log = Vec::new();
    while fixture.runtime.has_work() || fixture.runtime.get_next_deadline().is_some() {
        fixture.runtime.run_turn();
        let lines = fixture.log.take();
        assert!(lines.len() < 300, "one turn has {} stops and starts", lines.len());
        log.extend(lines);
    }
    log
}

fn list_stops(count: usize) -> Vec<String> {
    (0..count).rev().map(|index| format!("{index} stop: shutdown")).collect()
}

#[test]
fn restarts_many_children_in_order_and_over_several_turns() {
    let cases: [(&str, &[&str]); 3] =
        [("a", &["a start"]), ("many", &[]), ("group", &["a stop: shutdown", "a start"])];
    for (name, lines) in cases {
        for (restart, start_count) in [(Restart::Permanent, 1000), (Restart::Temporary, 0)] {
            let mut fixture = Fixture::new();
            start_large_group(&fixture, 1000, restart);
            send_action(&fixture.start_temporary("actor"), move |context| {
                assert!(context.get_system().crash_process(name));
                Ok(())
            });

            let mut actual = run_in_slices(&mut fixture);

            actual.retain(|line| !line.contains("fault injection"));
            let mut expected = list_stops(1000);
            expected.extend(lines.iter().map(ToString::to_string));
            expected.extend((0..start_count).map(|index| format!("{index} start")));
            assert!(actual == expected, "{name} {restart:?}");
        }
    }
}

#[test]
fn removes_and_frees_a_large_subtree_over_several_turns() {
    let mut fixture = Fixture::new();
    let (root, group) =
        (fixture.root.clone(), start_large_group(&fixture, 1000, Restart::Permanent));
    send_action(&fixture.start_temporary("actor"), move |_| {
        assert!(root.stop_child(&group.get_handle()));
        Ok(())
    });

    let actual = run_in_slices(&mut fixture);

    assert!(actual[..1000] == list_stops(1000) && actual[1000..] == ["a stop: shutdown"]);
    assert!(
        ["0", "999", "a", "many", "group"]
            .iter()
            .all(|name| fixture.system.find_process(name).is_none())
    );
}

#[test]
fn shut_down_terminates_in_reverse_start_order() {
    let mut fixture = Fixture::new();
    fixture.start_permanent(&fixture.root, "a");
    let group = fixture.root.start_supervisor("group", TWO_PER_SECOND);
    fixture.start_permanent(&fixture.root, "c");
    fixture.start_permanent(&group, "b");

    fixture.runtime.shut_down();

    assert_eq!(fixture.log.take(), ["c", "b", "a"].map(|name| format!("{name} stop: shutdown")));
    assert_eq!(fixture.runtime.get_exit_reason(), Some(ExitReason::Shutdown));
}
