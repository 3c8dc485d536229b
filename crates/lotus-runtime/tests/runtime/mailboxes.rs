use lotus_runtime::{CallError, Class, ExitReason, Lane, ProcessOptions, SendError};

use crate::fixture::*;

#[test]
fn urgent_lane_overtakes_normal_lane_in_any_class_assignment() {
    for options in [ProcessOptions::default(), ProcessOptions::with_class(Class::Normal)] {
        let mut fixture = Fixture::new();
        let a = fixture.start_with("a", options);
        send_action(&a, |context| {
            send_text(context.get_address(), Lane::Urgent, "second urgent");
            Ok(())
        });
        send_text(&a, Lane::Normal, "normal");
        send_text(&a, Lane::Urgent, "urgent");

        assert_eq!(fixture.run_until_idle(), ["a urgent", "a second urgent", "a normal"]);
    }
}

#[test]
fn full_lane_returns_message_and_leaves_other_lane_usable() {
    let mut fixture = Fixture::new();
    let a = fixture.start_with("a", ProcessOptions { normal_capacity: 1, ..Default::default() });

    a.send(Lane::Normal, "first".into()).unwrap();
    assert!(
        matches!(a.send(Lane::Normal, "second".into()), Err(SendError::Full(Message::Log(text))) if text == "second")
    );
    a.send(Lane::Urgent, "third".into()).unwrap();

    assert_eq!(a.get_depth(Lane::Normal), 1);
    assert_eq!(fixture.run_until_idle(), ["a third", "a first"]);
}

#[test]
fn address_without_process_refuses_sends_and_calls() {
    let fixture = Fixture::new();
    let address = fixture.system.create_address::<Recorder>("a", ProcessOptions::default());

    let result = address.send(Lane::Normal, "text".into());

    assert!(matches!(result, Err(SendError::NotRunning(Message::Log(text))) if text == "text"));
    assert_eq!(address.call(|_, _| ()), Err(CallError::NotRunning));
}

#[test]
fn message_expires_at_its_deadline() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    a.send_with_deadline(Lane::Normal, "first".into(), get_time_at(5)).unwrap();
    a.send_with_deadline(Lane::Normal, "second".into(), get_time_at(6)).unwrap();

    assert_eq!(fixture.advance_milliseconds(5), ["a expired first", "a second"]);
}

#[test]
fn pause_in_mid_turn_expires_messages_of_the_next_activation() {
    let mut fixture = Fixture::new();
    let (a, b) = (fixture.start_temporary("a"), fixture.start_temporary("b"));
    let clock = fixture.clock.clone();
    send_action(&a, move |_| {
        clock.advance(MILLISECOND / 2);
        Ok(())
    });
    let deadline = get_time_at(0) + MILLISECOND / 4;
    b.send_with_deadline(Lane::Normal, "order".into(), deadline).unwrap();

    fixture.runtime.run_turn();

    assert_eq!(fixture.log.take(), ["b expired order"]);
}

#[test]
fn closed_lane_keeps_messages_and_expires_its_head_on_time() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    a.set_lane_open(Lane::Normal, false);
    for (text, deadline) in [("first", 2), ("second", 4), ("third", 9)] {
        a.send_with_deadline(Lane::Normal, text.into(), get_time_at(deadline)).unwrap();
    }
    send_text(&a, Lane::Urgent, "urgent");

    assert_eq!(fixture.run_until_idle(), ["a urgent"]);
    assert_eq!(fixture.runtime.get_next_deadline(), Some(get_time_at(2)));
    assert_eq!(fixture.advance_milliseconds(2), ["a expired first"]);
    assert_eq!(fixture.advance_milliseconds(2), ["a expired second"]);
    a.set_lane_open(Lane::Normal, true);
    assert_eq!(fixture.run_until_idle(), ["a third"]);
    assert_eq!(fixture.runtime.get_next_deadline(), None);
}

#[test]
fn closing_a_lane_in_a_callback_holds_the_next_message() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    send_action(&a, |context| {
        context.set_lane_open(Lane::Normal, false);
        context.set_timer(get_time_at(3));
        Ok(())
    });
    a.send_with_deadline(Lane::Normal, "held".into(), get_time_at(3)).unwrap();

    assert!(fixture.run_until_idle().is_empty());
    assert_eq!(fixture.advance_milliseconds(3), ["a timer", "a expired held"]);
}

#[test]
fn panic_in_call_exits_callee_and_not_caller() {
    let mut fixture = Fixture::new();
    let (caller, callee) = (fixture.start_temporary("caller"), fixture.start_temporary("callee"));
    send_action(&caller, move |_| {
        assert_eq!(callee.call(|_, _| panic!("value {}", 7)), Err::<(), _>(CallError::Panicked));
        Ok(())
    });

    assert_eq!(fixture.run_until_idle(), ["callee stop: panic: value 7"]);
    assert!(caller.is_running());
}

#[test]
fn reentrant_call_is_busy() {
    let fixture = Fixture::new();
    let a = fixture.start_temporary("a");

    assert_eq!(a.call(|_, _| a.call(|_, _| ())), Ok(Err(CallError::Busy)));
    assert!(a.is_running());
}

#[test]
fn exit_during_own_callback_completes_when_the_callback_returns() {
    let mut fixture = Fixture::new();
    let a = fixture.start_temporary("a");
    let log = fixture.log.clone();
    send_action(&a, move |context| {
        context.get_address().exit(ExitReason::Normal);
        log.borrow_mut().push("callback ends".to_owned());
        Ok(())
    });
    send_text(&a, Lane::Normal, "dropped");

    assert_eq!(fixture.run_until_idle(), ["callback ends", "a stop: normal exit"]);
}

#[test]
fn registry_finds_an_address_while_a_handle_exists() {
    let fixture = Fixture::new();
    let address = fixture.system.create_address::<Recorder>("a", ProcessOptions::default());

    assert_eq!(fixture.system.find_process("a").unwrap().get_id(), address.get_id());
    drop(address);
    assert!(fixture.system.find_process("a").is_none());
}

#[test]
fn message_ends_a_process_without_a_message_handler() {
    struct Unhandled(std::rc::Rc<std::cell::RefCell<Vec<String>>>);
    impl lotus_runtime::Process for Unhandled {
        type Message = ();

        fn terminate(
            &mut self,
            reason: &lotus_runtime::ExitReason,
            _: &mut lotus_runtime::Context<Self>,
        ) {
            self.0.borrow_mut().push(reason.to_string());
        }
    }
    let mut fixture = Fixture::new();
    let address = fixture.system.create_address("unhandled", ProcessOptions::default());
    fixture.root.start_temporary_child(&address, Unhandled(fixture.log.clone()));

    address.send(Lane::Normal, ()).unwrap();

    let log = fixture.run_until_idle();
    assert!(log[0].ends_with("Unhandled does not implement handle_message"), "{log:?}");
}
