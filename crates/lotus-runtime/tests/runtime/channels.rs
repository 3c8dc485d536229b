//! Batches between two runtimes.

use crate::fixture::{Fixture, MILLISECOND, send_action};
use lotus_runtime::testing::ManualClock;
use lotus_runtime::{Runtime, RuntimeOptions, System, Waker, create_channel};
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

fn create_runtime() -> Runtime {
    Runtime::new(ManualClock::default(), RuntimeOptions::default())
}

#[test]
fn publishes_one_batch_for_each_flush_and_counts_it_until_it_is_taken() {
    let ((sender, receiver), [first, mut second]) =
        (create_channel::<Vec<u8>>(), [create_runtime(), create_runtime()]);
    let outbox = sender.attach(first.get_system());
    let inbox = receiver.attach(second.get_system(), Waker::noop());
    second.run_turn();

    outbox.write(|batch| batch.push(1));
    outbox.write(|batch| batch.push(2));
    assert_eq!((second.has_work(), inbox.take_batch()), (false, None));
    first.get_system().flush_channels();
    outbox.write(|batch| batch.push(3));

    assert_eq!((second.has_work(), outbox.get_backlog()), (true, 3));
    assert_eq!((inbox.take_batch(), inbox.take_batch()), (Some(vec![1, 2]), None));
    assert_eq!(outbox.get_backlog(), 1);
}

#[test]
fn publishes_the_batch_of_a_long_activation_before_the_next_one() {
    let (mut fixture, (sender, receiver)) = (Fixture::new(), create_channel::<Vec<u8>>());
    let (outbox, other) = (Rc::new(sender.attach(&fixture.system)), create_runtime());
    let inbox = receiver.attach(other.get_system(), Waker::noop());
    for (value, cost) in [(1, Duration::ZERO), (2, MILLISECOND / 10), (3, Duration::ZERO)] {
        let (outbox, clock) = (outbox.clone(), fixture.clock.clone());
        send_action(&fixture.start_temporary("writer"), move |_| {
            outbox.write(|batch| batch.push(value));
            clock.advance(cost);
            Ok(())
        });
    }

    fixture.runtime.run_turn_with_flushes(&mut System::flush_channels);

    assert_eq!((inbox.take_batch(), inbox.take_batch()), (Some(vec![1, 2]), None));
}

/// The receiver would date such a batch by a time from before the stall.
#[test]
fn keeps_a_batch_that_arrives_during_a_stall_for_the_next_turn() {
    let (mut fixture, (sender, receiver)) = (Fixture::new(), create_channel::<Vec<u8>>());
    let (other, inbox) = (create_runtime(), receiver.attach(&fixture.system, Waker::noop()));
    let (outbox, system) = (sender.attach(other.get_system()), other.get_system().clone());
    let send_value = move |value| {
        outbox.write(|batch| batch.push(value));
        system.flush_channels();
    };
    let (inbox, clock, values) =
        (Rc::new(inbox), fixture.clock.clone(), Rc::new(RefCell::default()));
    let take_values = {
        let values: Rc<RefCell<Vec<u8>>> = values.clone();
        move || values.borrow_mut().extend(std::iter::from_fn(|| inbox.take_batch()).flatten())
    };
    let (reader, take_later_values) = (fixture.start_temporary("reader"), take_values.clone());
    send_value(1);
    send_action(&reader, move |_| {
        send_value(2);
        take_values();
        clock.advance(2 * MILLISECOND);
        [3, 4].into_iter().for_each(&send_value);
        take_values();
        Ok(())
    });

    let has_work = fixture.runtime.run_turn();
    assert_eq!((values.take(), has_work), (vec![1, 2], true));

    let clock = fixture.clock.clone();
    send_action(&reader, move |_| {
        clock.advance(2 * MILLISECOND);
        take_later_values();
        Ok(())
    });
    fixture.runtime.run_turn();
    assert_eq!(values.take(), [3, 4]);
}

struct ThreadWaker(std::thread::Thread);

impl std::task::Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// A lost wakeup would block the receiver, which sleeps without a timeout.
#[test]
fn wakes_a_sleeping_receiver_for_every_batch() {
    const BATCH_COUNT: u32 = 20_000;
    let (sender, receiver) = create_channel::<Vec<u32>>();
    let sender_thread = std::thread::spawn(move || {
        let runtime = create_runtime();
        let outbox = sender.attach(runtime.get_system());
        for number in 0..BATCH_COUNT {
            outbox.write(|batch| batch.push(number));
            runtime.get_system().flush_channels();
            while outbox.get_backlog() > 0 && number % 64 == 0 {
                std::thread::yield_now();
            }
        }
    });
    let (mut runtime, mut numbers) = (create_runtime(), Vec::new());
    runtime.get_doorbell().set_waker(Arc::new(ThreadWaker(std::thread::current())).into());
    let inbox = receiver.attach(runtime.get_system(), Waker::noop());

    while numbers.len() < BATCH_COUNT as usize {
        if runtime.get_doorbell().begin_sleep() {
            std::thread::park();
            runtime.get_doorbell().end_sleep();
        }
        runtime.run_turn();
        while let Some(batch) = inbox.take_batch() {
            numbers.extend_from_slice(&batch);
            inbox.recycle_batch(batch);
        }
    }

    sender_thread.join().unwrap();
    assert_eq!(numbers, Vec::from_iter(0..BATCH_COUNT));
}
