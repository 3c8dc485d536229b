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
/// It is 0 for the first generation, and for those that a release before 0.4.0 has started.
/// `Display` prints 16 hexadecimal digits, and `FromStr` parses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GenerationId(pub u64);

impl GenerationId {
    /// No id.
    pub const NONE: Self = Self(0);
}

impl std::str::FromStr for GenerationId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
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

    /// Returns whether a reader that has reached the generation `id` has this history's `number`,
    /// which holds if that number is in that generation or an earlier one. The number alone proves
    /// nothing, because a lost generation can have used it.
    pub fn covers_position(&self, number: u64, id: GenerationId) -> bool {
        let is_later = |&(start, other): &(u64, _)| start > number && other == id;
        number == 0 || id == self.find_id(number) || self.0.iter().any(is_later)
    }

    /// Returns `number` if [`covers_position`](Self::covers_position) holds. Otherwise returns a
    /// number that no stream has, so that a check of the number alone refuses the position.
    pub fn convert_position(&self, number: u64, id: GenerationId) -> u64 {
        if self.covers_position(number, id) {
            return number;
        }
        self.0.iter().find(|(start, _)| *start > number).map_or(u64::MAX, |(start, _)| start - 1)
    }

    /// Returns the number after which a reader continues, if the last of the `forks` that it has
    /// passed leads to a lost generation. Its own number is then meaningless in this history.
    ///
    /// Without a generation after that number, no recovery explains the loss, and the result is `None`.
    pub fn find_common_number(&self, forks: &[Fork]) -> Option<u64> {
        let has_survived = |fork: &Fork| self.0.iter().any(|&(_, id)| id == fork.generation_id);
        let number = match forks.iter().rposition(has_survived) {
            Some(index) => forks.get(index + 1)?.last_number,
            // `forks` may lack older ones, so only the generations without an id are certain.
            None => {
                let (start, _) = self.0.iter().find(|&&(_, id)| id != GenerationId::NONE)?;
                forks.first()?.last_number.min(start - 1)
            }
        };
        self.0.iter().any(|&(start, _)| start > number).then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list() -> GenerationList {
        GenerationList(vec![(1000, GenerationId(1)), (2000, GenerationId(2))])
    }

    #[test]
    fn covers_a_position_only_with_the_id_of_its_generation_or_a_later_one() {
        for (number, expected_ids) in [(5, &[0, 1, 2][..]), (1005, &[1, 2]), (2005, &[2])] {
            let mut ids = vec![0, 1, 2, 9];
            ids.retain(|&id| create_list().covers_position(number, GenerationId(id)));
            assert_eq!(ids, expected_ids, "number {number}");
        }
    }

    #[test]
    fn finds_the_last_number_before_the_first_lost_generation() {
        let create_fork = |&(last_number, generation, id): &(u64, u64, u64)| Fork {
            last_number,
            generation,
            generation_id: GenerationId(id),
        };
        for (forks, expected) in [
            (&[][..], None),
            (&[(5, 1000, 1)], None),
            (&[(5, 900, 9), (5, 1000, 1)], None),
            (&[(5, 1500, 9)], Some(5)),
            (&[(5, 1000, 1), (1003, 2500, 9)], Some(1003)),
            (&[(1200, 1500, 8), (1501, 2500, 9)], Some(999)),
            (&[(1003, 2000, 2), (2001, 2500, 9)], None),
        ] {
            let forks = Vec::from_iter(forks.iter().map(create_fork));
            assert_eq!(create_list().find_common_number(&forks), expected, "{forks:?}");
        }
    }
}

/// Shows that a site of the venue has accepted a login in `epoch`. The default shows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteToken {
    /// Each switchover and promotion raises it.
    pub epoch: u64,
    /// A keyed hash of `epoch`, which only the venue can compute.
    pub proof: u64,
}
