//! Tells a reader of reports whether, and from which day on, a partition's history has changed.

use super::History;
use lotus_types::{GenerationId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct GenerationIdentity {
    number: u64,
    id: GenerationId,
    /// The day in which the generation started. Earlier days are those of its predecessor.
    day_number: u32,
}

/// What distinguishes a history from those that restores and forced recoveries have replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryIdentity {
    cluster_id: String,
    /// Distinguishes unrelated venues, because a restore changes `cluster_id` too.
    first_day_end: Option<Timestamp>,
    generations: Vec<GenerationIdentity>,
    /// The day at the end of the history.
    pub day_number: u32,
}

impl HistoryIdentity {
    /// Returns whether this can be an earlier state of `other`, on any site.
    pub fn may_precede(&self, other: &Self) -> bool {
        other.generations.starts_with(&self.generations)
            && [None, other.first_day_end].contains(&self.first_day_end)
    }

    /// Returns the first day in which `other` may differ, or `None` if it is the same history.
    pub fn find_first_changed_day(&self, other: &Self) -> Option<u32> {
        if (&self.cluster_id, &self.generations) == (&other.cluster_id, &other.generations) {
            return None;
        } else if self.first_day_end != other.first_day_end {
            return Some(1);
        }
        let pairs = self.generations.iter().zip(&other.generations);
        let common_count = pairs.take_while(|(own, other)| own == other).count();
        let get_last_common_day = |history: &Self| {
            history.generations.get(common_count).map_or(history.day_number, |it| it.day_number)
        };
        Some(get_last_common_day(self).min(get_last_common_day(other)))
    }
}

impl History {
    /// Returns `None` while a generation is due, because its first day is not known yet.
    pub fn create_identity(&self) -> Option<HistoryIdentity> {
        let days = &self.days;
        let generations = days.generations.0.iter().map(|&(number, id)| {
            let previous = days.boundaries.iter().rfind(|boundary| boundary.feed_number < number);
            GenerationIdentity {
                number,
                id,
                day_number: previous.map_or(1, |it| it.day_number + 1),
            }
        });
        (!days.is_generation_due).then(|| HistoryIdentity {
            cluster_id: self.log.archive.get_cluster_id().to_string(),
            first_day_end: days.boundaries.first().map(|boundary| boundary.timestamp),
            generations: generations.collect(),
            day_number: days.day_number,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each generation is its number and its day.
    fn create_identity(day_number: u32, generations: &[(u64, u32)]) -> HistoryIdentity {
        let create_generation = |&(number, day_number): &(u64, u32)| GenerationIdentity {
            number,
            id: GenerationId(number),
            day_number,
        };
        HistoryIdentity {
            cluster_id: String::new(),
            first_day_end: Some(Timestamp(1)),
            generations: generations.iter().map(create_generation).collect(),
            day_number,
        }
    }

    #[test]
    fn finds_the_day_of_the_earliest_generation_that_only_one_history_has() {
        let known = create_identity(9, &[(10, 2), (20, 5)]);
        for (generations, expected) in [
            (&[(10, 2), (20, 5)][..], None),
            (&[(10, 2), (20, 5), (30, 7), (40, 8)], Some(7)),
            (&[(10, 2), (30, 3)], Some(3)),
            (&[(10, 2), (30, 6)], Some(5)),
            (&[(30, 4)], Some(2)),
            (&[(10, 2), (20, 5), (30, 11)], Some(9)),
        ] {
            let current = create_identity(12, generations);
            assert_eq!(known.find_first_changed_day(&current), expected, "{generations:?}");
        }
    }

    #[test]
    fn shares_no_day_with_another_venue() {
        let mut other = create_identity(9, &[(10, 8)]);
        other.first_day_end = Some(Timestamp(2));
        assert_eq!(create_identity(9, &[]).find_first_changed_day(&other), Some(1));
    }
}
