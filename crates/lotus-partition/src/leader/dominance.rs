//! Finds a firm that sends most of a partition's requests. No gateway can tell, because it has only some sessions.

use lotus_runtime::Time;
use lotus_types::FirmId;
use std::time::Duration;

/// Another firm's request cancels this many, so only a share above three quarters gains a lead.
const OTHER_WEIGHT: u32 = 3;
/// It exceeds the requests of one firm that a frame has under an even load.
const MIN_LEAD: u32 = 4096;
/// The other firms count as present for this long after a request.
const PRESENCE: Duration = Duration::from_secs(1);

/// A weighted Boyer-Moore majority vote among the requests.
#[derive(Default)]
pub(super) struct Dominance {
    candidate: FirmId,
    lead: u32,
    /// `None` until two firms have sent requests.
    other_time: Option<Time>,
}

impl Dominance {
    #[inline(always)]
    pub fn count_request(&mut self, firm: FirmId, now: Time) {
        if firm == self.candidate || self.lead == 0 {
            (self.candidate, self.lead) = (firm, (self.lead + 1).min(2 * MIN_LEAD));
        } else {
            (self.lead, self.other_time) = (self.lead.saturating_sub(OTHER_WEIGHT), Some(now));
        }
    }

    /// Returns the firm, unless it has the partition to itself.
    pub fn find_firm(&self, now: Time) -> Option<FirmId> {
        let has_others = self.other_time.is_some_and(|time| now < time + PRESENCE);
        (self.lead >= MIN_LEAD && has_others).then_some(self.candidate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_a_firm_only_while_it_has_most_requests_beside_others() {
        let mut dominance = Dominance::default();

        let actual = [(1, 0), (9, 1), (7, 3), (1, 9)].map(|(first_count, second_count)| {
            for _ in 0..5000 {
                (0..first_count).for_each(|_| dominance.count_request(FirmId(1), Time::ZERO));
                (0..second_count).for_each(|_| dominance.count_request(FirmId(2), Time::ZERO));
            }
            dominance.find_firm(Time::ZERO).map(|firm| firm.0)
        });

        assert_eq!(actual, [None, Some(1), None, Some(2)]);
        assert_eq!(dominance.find_firm(Time::ZERO + PRESENCE), None);
    }
}
