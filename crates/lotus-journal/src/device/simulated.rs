//! A backend in virtual time.

use std::time::Duration;

use lotus_runtime::Time;

use super::{Completion, LogDevice};

/// Writes each frame when it is submitted and syncs it when it completes, so a power loss in
/// between can lose, keep or tear it. Writes with different latencies complete out of order.
pub struct SimulatedLogBackend {
    device: LogDevice,
    in_flight: Vec<(Time, Completion)>,
    /// The inverse of the disk's bandwidth, or 0 if that is unlimited.
    pub ns_per_byte: u64,
    /// When the bytes of the submitted writes have been transferred.
    transfer_end_time: Time,
}

impl SimulatedLogBackend {
    /// Returns a backend that serves `device`.
    pub fn new(device: LogDevice) -> Self {
        Self { device, in_flight: Vec::new(), ns_per_byte: 0, transfer_end_time: Time::ZERO }
    }

    /// Starts the submitted writes, asking `get_latency` once for each. Call it after each turn.
    pub fn submit_writes(&mut self, now: Time, mut get_latency: impl FnMut() -> Duration) {
        while let Some(write) = self.device.take_submission() {
            let result = write.write_bytes();
            let transfer_ns = self.ns_per_byte * write.buffer.get_bytes().len() as u64;
            self.transfer_end_time = Time(self.transfer_end_time.max(now).0 + transfer_ns);
            self.in_flight.push((self.transfer_end_time + get_latency(), (write, result)));
        }
    }

    /// Returns when the next write completes.
    pub fn get_next_deadline(&self) -> Option<Time> {
        self.in_flight.iter().map(|(deadline, _)| *deadline).min()
    }

    /// Completes the writes that are due at `now`, and returns whether there were any. Not calling
    /// it simulates a hung disk.
    pub fn poll_completions(&mut self, now: Time) -> bool {
        let old_count = self.in_flight.len();
        for (_, (write, result)) in self.in_flight.extract_if(.., |(deadline, _)| *deadline <= now)
        {
            let result = result.and_then(|()| write.make_durable());
            self.device.complete_write((write, result));
        }
        self.in_flight.len() < old_count
    }
}
