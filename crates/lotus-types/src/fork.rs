//! Where a numbered stream passes from one generation of a partition's history into the next.

use serde::{Deserialize, Serialize};

/// A restore or a forced recovery starts a *generation*. Every stream of the partition (a session's
/// reports, the feed, a firm's drop copy, an instrument's events) then skips the numbers that the
/// lost history can have used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The stream's last number before the generation. The higher ones up to `generation` are void.
    pub last_number: u64,
    /// The Unix time in microseconds at which the generation started. The stream continues at the
    /// next number.
    pub generation: u64,
    /// The id of that generation.
    pub generation_id: GenerationId,
}

/// A random number that tells two generations apart even if clocks have given them the same numbers.
///
/// It is 0 for the first generation, for those that a release before 0.4.0 has started, and in a
/// position that does not state it. `Display` prints 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GenerationId(pub u64);

impl GenerationId {
    /// No id.
    pub const NONE: Self = Self(0);

    /// Returns whether a position with this id cannot belong to the generation with the id `actual`.
    pub fn contradicts(self, actual: Self) -> bool {
        self != Self::NONE && self != actual
    }
}

impl std::fmt::Display for GenerationId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The numbers and ids of a partition's generations after the first, in ascending order of number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationList(pub Vec<(u64, GenerationId)>);

impl GenerationList {
    /// Returns the number of the latest generation.
    pub fn get_last_number(&self) -> u64 {
        self.0.last().map_or(0, |&(number, _)| number)
    }

    /// Returns the id of the generation that contains the message or sequence number `number`.
    pub fn find_id(&self, number: u64) -> GenerationId {
        self.0.iter().rfind(|(start, _)| *start <= number).map_or(GenerationId::NONE, |&(_, id)| id)
    }

    /// Returns `number` if it can be a position with `id`. Otherwise returns a number that no stream
    /// has, so that a check of the number alone refuses the position.
    pub fn convert_position(&self, number: u64, id: GenerationId) -> u64 {
        if number == 0 || !id.contradicts(self.find_id(number)) {
            return number;
        }
        self.0.iter().find(|(start, _)| *start > number).map_or(u64::MAX, |(start, _)| start - 1)
    }
}
