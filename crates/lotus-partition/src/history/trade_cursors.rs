//! The cursors of members' trade pages.
//!
//! A position counts the partition's reports, so a new generation uses those of its lost history
//! again. A cursor counts them from the number of their generation, like every other stream.

use super::History;

/// Converts between the positions and the cursors of one history.
#[derive(Clone, Default)]
pub struct TradeCursors {
    /// The number of each later generation and the position before its first report, oldest first.
    starts: Vec<(u64, u64)>,
}

impl TradeCursors {
    pub(super) fn new(starts: impl IntoIterator<Item = (u64, u64)>) -> Self {
        Self { starts: starts.into_iter().collect() }
    }

    /// Returns the cursor that follows the report at `position`.
    pub fn create_cursor(&self, position: u64) -> u64 {
        let start = self.starts.iter().rfind(|&&(_, start)| start < position);
        start.map_or(position, |&(number, start)| number.saturating_add(position - start))
    }

    /// Returns the position of `cursor`, unless that is in a lost history.
    pub fn find_position(&self, cursor: u64) -> Option<u64> {
        let (earlier, later) =
            self.starts.split_at(self.starts.partition_point(|&(number, _)| number <= cursor));
        let position = earlier.last().map_or(cursor, |&(number, start)| cursor - number + start);
        later.first().is_none_or(|&(_, end)| position <= end).then_some(position)
    }
}

impl History {
    /// Returns `None` while a generation is due, because the lost cursors are not known yet.
    pub fn find_trade_cursors(&self) -> Option<&TradeCursors> {
        (!self.days.is_generation_due).then_some(&self.days.cursors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_cursors_of_surviving_reports_and_refuses_those_of_lost_ones() {
        let original = TradeCursors::default();
        let first_restore = TradeCursors::new([(1000, 4)]);
        let second_restore = TradeCursors::new([(1000, 4), (2000, 6)]);
        let repeated_restore = TradeCursors::new([(3000, 4)]);
        for (old, new, last_common_position) in [
            (&original, &first_restore, 4),
            (&original, &second_restore, 4),
            (&first_restore, &second_restore, 6),
            (&first_restore, &repeated_restore, 4),
            (&second_restore, &second_restore, 9),
        ] {
            for position in 0..10 {
                let expected = (position <= last_common_position).then_some(position);
                assert_eq!(new.find_position(old.create_cursor(position)), expected);
            }
        }
    }
}
