//! Divides the process's connections between its drivers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// One driver's numbers of connections, which other drivers read.
#[derive(Default)]
pub(super) struct ConnectionCounts {
    open_count: AtomicUsize,
    evictable_count: AtomicUsize,
}

impl ConnectionCounts {
    pub fn get_open_count(&self) -> usize {
        self.open_count.load(Ordering::Relaxed)
    }

    /// Returns how many connections the driver may close to accept a new one.
    pub fn get_evictable_count(&self) -> usize {
        self.evictable_count.load(Ordering::Relaxed)
    }
}

/// The open connections of all shards' drivers, and of the secondary driver.
#[derive(Default)]
struct Totals {
    counts: [AtomicUsize; 2],
    has_secondary: std::sync::atomic::AtomicBool,
}

/// One driver's part of the process's connections. The secondary driver gets at most half of them,
/// and always a sixteenth. The shards' drivers share the rest by demand.
pub(crate) struct ConnectionBudget {
    total_count: usize,
    is_secondary: bool,
    pub(super) counts: Arc<ConnectionCounts>,
    totals: Arc<Totals>,
}

impl ConnectionBudget {
    pub fn new(total_count: usize) -> Self {
        let (counts, totals) = Default::default();
        Self { total_count, is_secondary: false, counts, totals }
    }

    pub fn create_shard(&self) -> Self {
        Self { totals: self.totals.clone(), ..Self::new(self.total_count) }
    }

    pub fn create_secondary(&self) -> Self {
        self.totals.has_secondary.store(true, Ordering::Relaxed);
        Self { is_secondary: true, ..self.create_shard() }
    }

    pub(super) fn set_open_count(&self, count: usize) {
        let change = count.wrapping_sub(self.counts.get_open_count());
        if change != 0 {
            self.counts.open_count.store(count, Ordering::Relaxed);
            self.totals.counts[usize::from(self.is_secondary)].fetch_add(change, Ordering::Relaxed);
        }
    }

    pub(super) fn set_evictable_count(&self, count: usize) {
        self.counts.evictable_count.store(count, Ordering::Relaxed);
    }

    pub(super) fn get_limit(&self) -> usize {
        let &Self { total_count, is_secondary, .. } = self;
        let [shard_count, secondary_count] =
            self.totals.counts.each_ref().map(|count| count.load(Ordering::Relaxed));
        let (half_count, reserved_count) = (total_count / 2, total_count / 16);
        if is_secondary {
            return total_count.saturating_sub(shard_count).clamp(reserved_count, half_count);
        }
        let limit = match self.totals.has_secondary.load(Ordering::Relaxed) {
            true => (total_count.saturating_sub(secondary_count))
                .clamp(half_count, total_count - reserved_count),
            false => total_count,
        };
        limit.saturating_sub(shard_count - self.counts.get_open_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_the_connections_between_two_drivers_by_demand() {
        let primary = ConnectionBudget::new(1600);
        let secondary = primary.create_secondary();
        let limits = [(0, 0), (1700, 0), (0, 800), (1000, 300)].map(|(first, second)| {
            primary.set_open_count(first);
            secondary.set_open_count(second);
            (primary.get_limit(), secondary.get_limit())
        });

        assert_eq!(limits, [(1500, 800), (1500, 100), (800, 800), (1300, 600)]);
    }

    #[test]
    fn counts_the_connections_of_all_shards_against_one_limit() {
        let first = ConnectionBudget::new(1600);
        let (second, secondary) = (first.create_shard(), first.create_secondary());

        first.set_open_count(900);
        second.set_open_count(400);

        assert_eq!([&first, &second, &secondary].map(|it| it.get_limit()), [1100, 600, 300]);
    }
}
