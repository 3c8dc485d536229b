//! The intervals in which a gateway cannot have accepted a new login of a client.

use crate::network::HostIndex;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(super) struct OfflineTimes {
    /// Each host that has had a connection, and since when the client is offline there.
    start_times: BTreeMap<HostIndex, Option<u64>>,
    /// The start of the interval that a connection without a login has ended, and whether that was refused.
    interrupted_times: BTreeMap<HostIndex, (u64, bool)>,
}

impl OfflineTimes {
    pub fn add_host(&mut self, host: HostIndex) {
        self.start_times.entry(host).or_default();
    }

    pub fn handle_login(&mut self) {
        self.interrupted_times.clear();
    }

    /// A login that `host` has refused was never attached, so the interval before it continues.
    pub fn handle_disconnect(&mut self, host: HostIndex, has_logout: bool) {
        self.interrupted_times.entry(host).and_modify(|(_, is_refused)| *is_refused = has_logout);
    }

    /// Returns the intervals that end at `now`. New ones start at `start_time`.
    pub fn take_intervals(
        &mut self,
        is_logged_in: bool,
        is_connected: impl Fn(HostIndex) -> bool,
        [start_time, now]: [u64; 2],
    ) -> Vec<(HostIndex, Range<u64>)> {
        let mut intervals = Vec::new();
        for (&host, time) in &mut self.start_times {
            if !is_logged_in && !is_connected(host) {
                let refused = self.interrupted_times.remove(&host).filter(|it| it.1);
                time.get_or_insert(refused.map_or(start_time, |it| it.0));
            } else if let Some(time) = time.take() {
                intervals.push((host, time..now));
                self.interrupted_times.extend((!is_logged_in).then_some((host, (time, false))));
            }
        }
        intervals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continues_an_interval_only_across_a_refused_login() {
        for (is_accepted, has_logout, expected) in
            [(false, true, 10), (false, false, 30), (true, true, 30)]
        {
            let mut times = OfflineTimes::default();
            times.add_host(3);
            times.take_intervals(false, |_| false, [10; 2]);
            assert_eq!(times.take_intervals(false, |_| true, [20; 2]), [(3, 10..20)]);
            if is_accepted {
                times.handle_login();
            }

            times.handle_disconnect(3, has_logout);

            times.take_intervals(false, |_| true, [30; 2]);
            times.take_intervals(false, |_| false, [30; 2]);
            assert_eq!(times.take_intervals(true, |_| false, [40; 2]), [(3, expected..40)]);
        }
    }
}
