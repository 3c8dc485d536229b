use lotus_runtime::testing::{Harness, WakeCounter};
use lotus_runtime::{JobPanic, JobQueue, Waker};

use crate::fixture::Fixture;

#[test]
fn result_is_available_once_and_only_after_completion() {
    let mut fixture = Fixture::new();
    let counter = WakeCounter::default();
    let job = fixture.system.spawn_job(JobQueue::Compute, counter.get_waker(), || 7);
    let request = fixture.runtime.pop_job().unwrap();

    request.task.run();
    assert_eq!((job.try_take(), counter.take_count()), (None, 0));

    request.completion.complete();
    assert_eq!((job.try_take(), counter.take_count()), (Some(Ok(7)), 1));
    assert_eq!(job.try_take(), None);
}

#[test]
fn panic_in_a_job_becomes_its_result() {
    let mut harness = Harness::new(1);
    let node = harness.add_node();
    let system = harness.get_system(node);
    let job = system.spawn_job::<()>(JobQueue::Write, Waker::noop(), || panic!("planted panic"));

    harness.run_until_idle();

    assert_eq!(job.try_take(), Some(Err(JobPanic("planted panic".to_owned()))));
}

#[test]
fn dropped_job_is_skipped_only_in_the_feed_queue() {
    let mut fixture = Fixture::new();
    for queue in JobQueue::ALL {
        let (sender, receiver) = std::sync::mpsc::channel();
        drop(fixture.system.spawn_job(queue, Waker::noop(), move || sender.send(())));

        fixture.runtime.pop_job().unwrap().task.run();

        assert_eq!(receiver.try_recv().is_err(), queue == JobQueue::Feed, "{queue:?}");
    }
}
