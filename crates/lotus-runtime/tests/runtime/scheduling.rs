use std::rc::Rc;
use std::time::Duration;

use lotus_runtime::testing::ManualClock;
use lotus_runtime::{Address, Class, Lane, ProcessOptions, Runtime, RuntimeOptions};

use crate::fixture::*;

/// Keeps `address` busy permanently, with messages that each take `cost`.
fn send_endless_work(address: &Address<Recorder>, clock: ManualClock, cost: Duration) {
    send_action(address, move |context| {
        clock.advance(cost);
        send_endless_work(context.get_address(), clock, cost);
        Ok(())
    });
}

#[test]
fn classes_run_in_priority_order() {
    let mut fixture = Fixture::new();
    for class in [Class::Background, Class::Flush, Class::Normal, Class::Urgent, Class::Control] {
        fixture.start_with(&format!("{class:?}"), ProcessOptions::with_class(class)).wake();
    }

    let expected = ["Control", "Urgent", "Normal", "Flush", "Background"];
    assert_eq!(fixture.run_until_idle(), expected.map(|name| format!("{name} wakeup")));
}

#[test]
fn deferred_work_runs_once_after_the_other_classes() {
    let mut fixture = Fixture::new();
    let deferring = fixture.start_with("deferring", ProcessOptions::with_class(Class::Urgent));
    for _ in 0..2 {
        send_action(&deferring, |context| {
            context.defer_work();
            Ok(())
        });
    }
    fixture.start_with("flush", ProcessOptions::with_class(Class::Flush)).wake();

    assert_eq!(fixture.run_until_idle(), ["flush wakeup", "deferring deferred work"]);
}

#[test]
fn flooded_process_does_not_starve_its_class() {
    let mut fixture = Fixture::new();
    let (flooded, other) = (fixture.start_temporary("flooded"), fixture.start_temporary("other"));
    (0..1000).for_each(|_| send_text(&flooded, Lane::Normal, "message"));
    send_text(&other, Lane::Normal, "message");

    let log = fixture.run_until_idle();

    assert_eq!(log.len(), 1001);
    assert_eq!(log.iter().position(|line| line == "other message"), Some(16));
}

#[test]
fn higher_class_preempts_between_messages() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    send_action(&a, move |_| {
        send_text(&b, Lane::Urgent, "urgent");
        Ok(())
    });
    send_text(&a, Lane::Normal, "normal");

    assert_eq!(fixture.run_until_idle(), ["b urgent", "a normal"]);
}

#[test]
fn urgent_lane_stays_ahead_of_the_normal_lane_after_its_class_has_used_its_budget() {
    let mut fixture = Fixture::new();
    let (owner, clock) = (fixture.start_temporary("owner"), fixture.clock.clone());
    let slow = fixture.start_with("slow", ProcessOptions::with_class(Class::Urgent));
    send_action(&slow, move |_| {
        clock.advance(Duration::from_millis(1));
        Ok(())
    });
    send_text(&owner, Lane::Urgent, "cancel");
    send_text(&owner, Lane::Normal, "order");

    assert_eq!(fixture.run_until_idle(), ["owner cancel", "owner order"]);
}

#[test]
fn wakeups_coalesce() {
    let mut fixture = Fixture::new();
    let waker = fixture.start_temporary("a").get_waker();
    (0..3).for_each(|_| waker.wake());

    assert_eq!(fixture.run_until_idle(), ["a wakeup"]);
}

#[test]
fn turn_ends_and_serves_lower_classes_under_endless_work() {
    // Five activations of 16 messages use the class's budget of 800 µs.
    for (cost, expected_microseconds) in [(Duration::ZERO, 0), (Duration::from_micros(10), 800)] {
        let mut fixture = Fixture::new();
        send_endless_work(&fixture.start_temporary("busy"), fixture.clock.clone(), cost);
        fixture.start_with("flush", ProcessOptions::with_class(Class::Flush)).wake();
        fixture.start_with("background", ProcessOptions::with_class(Class::Background)).wake();

        assert!(fixture.runtime.run_turn());

        assert_eq!(fixture.log.take(), ["flush wakeup", "background wakeup"]);
        let expected = get_time_at(0) + Duration::from_micros(expected_microseconds);
        assert_eq!(fixture.system.get_time(), expected);
    }
}

#[test]
fn activation_yields_after_its_slice_and_the_longest_is_recorded() {
    let mut fixture = Fixture::new();
    let (costly, other) = (fixture.start_temporary("costly"), fixture.start_temporary("other"));
    send_action(&costly, |context| {
        assert!(!context.get_system().should_yield());
        lotus_types::charge_reductions(5000);
        assert!(context.get_system().should_yield());
        Ok(())
    });
    send_text(&costly, Lane::Normal, "message");
    send_text(&other, Lane::Normal, "message");

    assert_eq!(fixture.run_until_idle(), ["other message", "costly message"]);
    assert_eq!(fixture.runtime.get_longest_activation(), ("costly", 5000));
}

#[test]
fn every_class_has_a_budget() {
    for class in [Class::Control, Class::Urgent, Class::Normal, Class::Flush] {
        let mut fixture = Fixture::new();
        let address = fixture.start_with("busy", ProcessOptions::with_class(class));
        send_endless_work(&address, fixture.clock.clone(), Duration::from_micros(1));

        assert!(fixture.runtime.run_turn());

        assert!(fixture.system.get_time() < get_time_at(2), "{class:?}");
    }
}

#[test]
fn background_work_gets_one_slice_per_turn() {
    let mut fixture = Fixture::new();
    let address = fixture.start_with("a", ProcessOptions::with_class(Class::Background));
    send_endless_work(&address, fixture.clock.clone(), Duration::from_micros(60));

    assert!(fixture.runtime.run_turn());

    assert_eq!(fixture.system.get_time(), get_time_at(0) + Duration::from_micros(120));
}

#[test]
fn work_woken_by_background_slice_runs_in_the_same_turn() {
    let mut fixture = Fixture::new();
    let background = fixture.start_with("a", ProcessOptions::with_class(Class::Background));
    let flush = fixture.start_with("b", ProcessOptions::with_class(Class::Flush));
    send_action(&background, move |_| {
        flush.wake();
        Ok(())
    });

    assert!(!fixture.runtime.run_turn());
    assert_eq!(fixture.log.take(), ["b wakeup"]);
}

#[test]
fn timer_keeps_earliest_deadline_and_fires_once() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    for deadline in [5, 3, 4] {
        a.call(|_, context| context.set_timer(get_time_at(deadline))).unwrap();
    }

    assert!(fixture.advance_milliseconds(2).is_empty());
    assert_eq!(fixture.advance_milliseconds(1), ["a timer"]);
    assert!(fixture.advance_milliseconds(10).is_empty());
}

#[test]
fn replaced_canceled_and_exited_timers_leave_no_entry() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    for deadline in (1..10_000).rev() {
        a.call(|_, context| context.set_timer(get_time_at(deadline))).unwrap();
        b.call(|_, context| context.set_timer(get_time_at(deadline))).unwrap();
    }

    a.call(|_, context| context.cancel_timer()).unwrap();
    b.exit(create_failure());

    assert_eq!(fixture.runtime.get_next_deadline(), None);
    assert_eq!(fixture.advance_milliseconds(20_000), ["b stop: planted failure"]);
}

#[test]
fn cancel_suppresses_a_timer_that_has_already_fired() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    a.call(|_, context| context.set_timer(get_time_at(1))).unwrap();
    send_action(&fixture.start_with("b", ProcessOptions::with_class(Class::Control)), move |_| {
        a.call(|_, context| context.cancel_timer()).map_err(|_| create_failure())
    });

    assert!(fixture.advance_milliseconds(1).is_empty());
}

#[test]
fn stop_node_prevents_every_further_callback() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    send_action(&a, |context| {
        context.get_system().stop_node(create_failure());
        Ok(())
    });
    send_text(&a, Lane::Normal, "text");
    send_text(&b, Lane::Normal, "text");

    assert!(fixture.run_until_idle().is_empty());
    assert_eq!(fixture.runtime.get_exit_reason(), Some(create_failure()));
}

#[test]
fn dropping_the_runtime_frees_processes_without_terminating_them() {
    let fixture = Fixture::new();
    let supervisor = fixture.root.start_supervisor("group", Default::default());
    let a = fixture.start_permanent(&supervisor, "a");
    a.call(|_, context| context.set_timer(get_time_at(1))).unwrap();
    let (log, cycle) = (fixture.log.clone(), (a.clone(), fixture.log.clone()));
    send_action(&a, move |_| {
        drop(cycle);
        Ok(())
    });
    let system = fixture.system.clone();

    drop((fixture, supervisor, a));

    assert_eq!(Rc::strong_count(&log), 1);
    assert!(log.take().is_empty());
    assert!(["node", "group", "a"].iter().all(|name| system.find_process(name).is_none()));
}

#[test]
fn random_numbers_depend_on_the_seed_alone() {
    let generate_number = |seed| {
        let options = RuntimeOptions { seed, ..RuntimeOptions::default() };
        Runtime::new(ManualClock::default(), options).get_system().generate_random()
    };

    assert_eq!(generate_number(1), generate_number(1));
    assert_ne!(generate_number(1), generate_number(2));
}
