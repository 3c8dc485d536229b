//! The transport sessions of an ITCH channel, and the number that names each.
//!
//! The first generation counts its days from 1. The lost history may have used any following number,
//! so a later generation counts from a number that its id selects.

use lotus_itch::select_first_day;
use lotus_types::GenerationId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The first numbers of generations without an id. They advance twice a second and repeat after 11 hours.
const FIRST_NUMBERS: Range<u32> = 10_000..90_000;
/// The interval at which the first number advances.
const NUMBER_INTERVAL_US: u64 = 500_000;
/// A receiver can know this many sessions that a current replica has not started yet.
const MAX_LEAD: u32 = 2;
/// The most sessions that one command adds to reach the day number. It is part of the journal format.
const MAX_LAG: u32 = 1000;

/// Where each session of a channel ends.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ItchSessions {
    /// The last position of each past session.
    pub(crate) ends: Vec<u64>,
    /// The index and the number of each later generation's first session.
    pub(crate) generation_starts: Vec<(usize, u32)>,
}

impl ItchSessions {
    /// Returns the number of the current session.
    pub fn get_day(&self) -> u32 {
        let (index, day) = self.generation_starts.last().copied().unwrap_or((0, 1));
        day + (self.ends.len() - index) as u32
    }

    /// Returns whether the current session should be named after `day_number`, but has a lower number.
    pub(crate) fn is_behind(&self, day_number: u32) -> bool {
        self.generation_starts.is_empty()
            && (1..=MAX_LAG).contains(&day_number.saturating_sub(self.get_day()))
    }

    fn find_index(&self, day: u32) -> Option<usize> {
        let mut end_index = self.ends.len() + 1;
        self.generation_starts.iter().rev().chain(&[(0, 1)]).find_map(
            |&(first_index, first_day)| {
                let mut indexes = first_index..std::mem::replace(&mut end_index, first_index);
                indexes.nth(day.checked_sub(first_day)? as usize)
            },
        )
    }

    /// Returns the positions of a session. Those of the current one end at `u64::MAX`.
    pub fn find_positions(&self, day: u32) -> Option<Range<u64>> {
        let index = self.find_index(day)?;
        let previous_end = self.ends[..index].last().copied().unwrap_or(0);
        Some(previous_end + 1..self.ends.get(index).map_or(u64::MAX, |end| end + 1))
    }

    /// Returns whether a fork has discarded the end of a session, or all of it.
    pub fn is_truncated(&self, day: u32) -> bool {
        match self.find_index(day) {
            Some(index) => self.generation_starts.iter().any(|start| start.0 == index + 1),
            None => {
                !self.generation_starts.is_empty() && day.wrapping_sub(self.get_day()) > MAX_LEAD
            }
        }
    }

    /// Makes the session after the current one the first of `generation`.
    pub(super) fn start_generation(&mut self, generation: u64, id: GenerationId) {
        let offset = generation / NUMBER_INTERVAL_US % FIRST_NUMBERS.len() as u64;
        let mut day = select_first_day(id).unwrap_or(FIRST_NUMBERS.start + offset as u32);
        // A receiver takes the successor of a session's number for its continuation.
        while self.find_index(day).or(self.find_index(day - 1)).is_some() {
            day += 1;
        }
        self.generation_starts.push((self.ends.len() + 1, day));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_each_generation_apart_and_marks_the_sessions_that_a_fork_truncated() {
        let mut sessions = ItchSessions { ends: vec![10], ..ItchSessions::default() };
        assert!(!sessions.is_truncated(9));
        for end in [20, 30] {
            sessions.start_generation(80_007 * NUMBER_INTERVAL_US, GenerationId::NONE);
            sessions.ends.push(end);
        }
        sessions.ends.push(40);

        assert_eq!(sessions.get_day(), 10_010);
        for (day, positions, is_truncated) in [
            (1, Some(1..11), false),
            (2, Some(11..21), true),
            (3, None, true),
            (10_007, Some(21..31), true),
            (10_008, None, true),
            (10_009, Some(31..41), false),
            (10_010, Some(41..u64::MAX), false),
            (10_011, None, false),
        ] {
            assert_eq!(
                (sessions.find_positions(day), sessions.is_truncated(day)),
                (positions, is_truncated),
                "{day}"
            );
        }
    }
}
