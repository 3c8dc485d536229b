//! Measures the cost of messages, calls, timers and process starts on the real clock.
//!
//! Run it with `cargo bench -p lotus-runtime`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use lotus_runtime::{
    Address, Clock, Context, ExitReason, Lane, Outcome, Process, ProcessOptions, Runtime,
    RuntimeOptions, Time,
};

const OPERATION_COUNT: u64 = 4_096_000;
const PROCESS_COUNT: u64 = 60_000;

struct InstantClock(Instant);

impl Clock for InstantClock {
    fn get_time(&self) -> Time {
        Time::ZERO + self.0.elapsed()
    }

    fn convert_to_wall_time(&self, time: Time) -> u64 {
        time.0
    }
}

/// Forwards each message, with a deadline, until its hop count (the first word) is 0.
#[derive(Default)]
struct Forwarder {
    next: Option<Address<Forwarder>>,
    message_count: u64,
}

impl Process for Forwarder {
    type Message = [u64; 8];

    fn handle_message(&mut self, mut message: [u64; 8], context: &mut Context<Self>) -> Outcome {
        self.message_count += 1;
        message[0] -= 1;
        let Some(next) = self.next.as_ref().filter(|_| message[0] > 0) else { return Ok(()) };
        let deadline = context.get_time() + Duration::from_secs(60);
        next.send_with_deadline(Lane::Normal, message, deadline).map_err(ExitReason::from_error)
    }
}

fn create_ring(process_count: u64) -> (Runtime, Vec<Address<Forwarder>>) {
    let runtime = Runtime::new(InstantClock(Instant::now()), RuntimeOptions::default());
    let create_address =
        |_| runtime.get_system().create_address("forwarder", ProcessOptions::default());
    let ring: Vec<_> = (0..process_count).map(create_address).collect();
    for (index, address) in ring.iter().enumerate() {
        let next = Some(ring[(index + 1) % ring.len()].clone());
        let process = Forwarder { next, ..Forwarder::default() };
        runtime.get_root_supervisor().start_temporary_child(address, process);
    }
    (runtime, ring)
}

fn print_cost<R>(name: &str, operation_count: u64, function: impl FnOnce() -> R) -> R {
    let start = Instant::now();
    let result = function();
    println!("{:7.1} ns  {name}", start.elapsed().as_nanos() as f64 / operation_count as f64);
    result
}

fn measure_messages(process_count: u64, batch_size: u64) {
    let (mut runtime, ring) = create_ring(process_count);
    for _ in 0..batch_size {
        ring[0].send(Lane::Normal, [OPERATION_COUNT / batch_size; 8]).unwrap();
    }
    let name = format!("64-byte message, {process_count} processes, {batch_size} per activation");
    print_cost(&name, OPERATION_COUNT, || while runtime.run_turn() {});
    let counts = ring.iter().map(|address| address.call(|process, _| process.message_count));
    assert_eq!(counts.sum::<Result<u64, _>>(), Ok(OPERATION_COUNT));
}

fn main() {
    for (process_count, batch_size) in [(2, 1), (1000, 1), (1000, 16), (PROCESS_COUNT, 1)] {
        measure_messages(process_count, batch_size);
    }
    let (runtime, ring) = print_cost("process start", PROCESS_COUNT, || create_ring(PROCESS_COUNT));
    print_cost("call", OPERATION_COUNT, || {
        for _ in 0..OPERATION_COUNT {
            black_box(&ring[0]).call(|process, _| process.message_count += 1).unwrap();
        }
    });
    let system = runtime.get_system();
    print_cost("timer cancel and set, among 60,000 timers", OPERATION_COUNT, || {
        for address in ring.iter().cycle().take(OPERATION_COUNT as usize) {
            let result = address.call(|_, context| {
                context.cancel_timer();
                context.set_timer(Time(system.generate_random()));
            });
            result.unwrap();
        }
    });
    print_cost("clock read", OPERATION_COUNT, || {
        (0..OPERATION_COUNT).for_each(|_| _ = black_box(system.refresh_time()));
    });
}
