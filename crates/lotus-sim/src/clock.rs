//! The clocks of one machine, and the CPU time of its scheduler.
//!
//! A turn of the scheduler does no I/O, so it can run ahead of the rest of the simulation: each
//! reading of the clock costs a fixed time, and one reading can include a whole pause. The turn's
//! output leaves at the time that the clock has reached by its end.

use crate::random::SECOND;
use lotus_runtime::{Clock, Time};
use lotus_types::get_reduction_count;
use std::cell::Cell;
use std::rc::Rc;

/// The Unix time at which every simulation starts.
pub(crate) const WALL_TIME_ORIGIN: u64 = 1_800_000_000 * SECOND;

const MILLION: i128 = 1_000_000;

#[derive(Default)]
struct ClockState {
    true_time: Cell<u64>,
    /// The monotonic time at true time 0.
    origin: u64,
    drift_ppm: i64,
    wall_offset: Cell<i64>,
    reading_cost: Cell<u64>,
    /// The time that a reduction takes, and the thread's count at the last reading.
    reduction_cost: Cell<(u64, u64)>,
    /// The number of readings before a pause starts, and its duration.
    pending_pause: Cell<Option<(u64, u64)>>,
}

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct MachineClock(Rc<ClockState>);

impl MachineClock {
    /// Creates a clock whose monotonic time starts at `origin` and gains `drift_ppm`.
    pub fn new(origin: u64, drift_ppm: i64) -> Self {
        Self(Rc::new(ClockState { origin, drift_ppm, ..ClockState::default() }))
    }

    pub fn get_true_time(&self) -> u64 {
        self.0.true_time.get()
    }

    pub fn advance_to(&self, true_time: u64) {
        self.0.true_time.update(|current| current.max(true_time));
    }

    pub fn set_wall_offset(&self, offset: i64) {
        self.0.wall_offset.set(offset);
    }

    /// Sets the costs of the turn that starts now.
    pub fn set_costs(&self, reading_cost: u64, reduction_cost: u64) {
        self.0.reading_cost.set(reading_cost);
        self.0.reduction_cost.set((reduction_cost, get_reduction_count()));
    }

    /// Makes the time jump by `duration` after `reading_count` more readings.
    pub fn schedule_pause(&self, reading_count: u64, duration: u64) {
        self.0.pending_pause.set(Some((reading_count, duration)));
    }

    pub fn has_pending_pause(&self) -> bool {
        self.0.pending_pause.get().is_some()
    }

    pub fn convert_to_monotonic_time(&self, true_time: u64) -> Time {
        let drift = true_time as i64 * self.0.drift_ppm / MILLION as i64;
        Time(self.0.origin + true_time.saturating_add_signed(drift))
    }

    /// Returns a true time at which the monotonic time has reached `time`, at most 3 ns late.
    pub fn convert_to_true_time(&self, time: Time) -> u64 {
        let elapsed = i128::from(time.0.saturating_sub(self.0.origin));
        let true_time = elapsed * MILLION / (MILLION + i128::from(self.0.drift_ppm)) + 2;
        u64::try_from(true_time).unwrap_or(u64::MAX)
    }
}

impl Clock for MachineClock {
    fn get_time(&self) -> Time {
        let state = &self.0;
        let (reduction_cost, last_count) = state.reduction_cost.get();
        state.reduction_cost.set((reduction_cost, get_reduction_count()));
        let mut elapsed =
            state.reading_cost.get() + reduction_cost * (get_reduction_count() - last_count);
        match state.pending_pause.take() {
            Some((0, duration)) => elapsed += duration,
            Some((count, duration)) => state.pending_pause.set(Some((count - 1, duration))),
            None => {}
        }
        state.true_time.update(|time| time + elapsed);
        self.convert_to_monotonic_time(state.true_time.get())
    }

    fn convert_to_wall_time(&self, time: Time) -> u64 {
        let wall_time = WALL_TIME_ORIGIN.saturating_add(self.convert_to_true_time(time));
        wall_time.saturating_add_signed(self.0.wall_offset.get())
    }
}
