//! What this node knows about each session's latest connections.

use lotus_frames::{Lease, LeaseState, Milliseconds, ROUND_INTERVAL_MS};
use lotus_ledger::Login;
use lotus_types::SessionId;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// Bounds the work of one rehash, and the length of one part of a copy.
const SHARD_COUNT: usize = 1021;

/// The leases of one session. An expired one stays, as the evidence of when the session left.
#[derive(Default)]
pub(super) struct SessionLeases {
    /// That of the highest epoch, which has superseded the others, and the most recent of those.
    leases: [Option<Lease>; 2],
    /// Includes refused logins.
    highest_epoch: Option<u64>,
    /// Its key in [`Leases::checks`].
    check_time: Option<Milliseconds>,
    /// The epoch of a login that waits for its first attach, and when that announcement expires.
    waiting_login: (u64, Milliseconds),
    /// The epoch of the login that has first deferred the cancel since the effective lease was extended.
    deferring_epoch: Option<u64>,
}

impl SessionLeases {
    /// Returns the lease that decides when the session's orders are canceled.
    pub fn get_effective_lease(&self) -> Option<Lease> {
        self.leases[0]
    }

    /// Returns the effective lease, or that of a partition's `holder` if it expires later. A lower
    /// epoch can hold a session where a recovery has lost the higher one.
    pub fn find_latest_lease(&self, holder: Login) -> Option<Lease> {
        let leases = [self.leases[0], self.leases[1].filter(|lease| lease.login == holder)];
        leases.into_iter().flatten().max_by_key(Lease::get_expiry)
    }

    /// Returns whether neither `login` nor a later one has been announced.
    pub fn is_new_login(&self, login: Login) -> bool {
        Some(login.epoch) > self.highest_epoch
    }

    /// Returns whether a login that would supersede `holder` waits for its attach at `time`, when the
    /// cancel is due. Later logins then no longer count, or a loop of refused ones would never end.
    fn defer_cancel(&mut self, holder: Login, time: Milliseconds) -> bool {
        let (epoch, expiry) = self.waiting_login;
        let is_waiting = epoch > holder.epoch && expiry > time;
        self.deferring_epoch = self.deferring_epoch.or(is_waiting.then_some(epoch));
        is_waiting
    }

    fn merge_lease(&mut self, mut lease: Lease) {
        self.highest_epoch = self.highest_epoch.max(Some(lease.login.epoch));
        let previous = self.get_effective_lease().map(|lease| lease.get_expiry());
        let mut slots = self.leases.iter_mut();
        if let Some(known) = slots.find_map(|slot| slot.take_if(|known| known.login == lease.login))
        {
            let is_obsolete = match (known.state, lease.state) {
                (LeaseState::Connected, LeaseState::Connected) => {
                    lease.start_time < known.start_time
                }
                // Of two copies of a close, the earlier one was delayed less.
                (LeaseState::Closed, LeaseState::Closed) => lease.start_time > known.start_time,
                (_, state) => state == LeaseState::Connected,
            };
            lease = if is_obsolete { known } else { lease };
        }
        let added = Some(lease).filter(|lease| lease.state != LeaseState::Refused);
        let mut all = [self.leases[0], self.leases[1], added];
        all.sort_by_key(|slot| slot.map(|lease| (lease.login.epoch, lease.start_time)));
        all[..2].sort_by_key(|slot| slot.map(|lease| lease.start_time));
        if all[2].map(|lease| lease.get_expiry()) > previous {
            self.deferring_epoch = None;
        }
        self.leases = [all[2], all[1]];
    }

    /// Returns leases whose merge gives this state.
    fn iterate_leases(&self) -> impl Iterator<Item = Lease> {
        let leases = self.leases.into_iter().flatten();
        let refused_epoch = (self.highest_epoch)
            .filter(|&epoch| leases.clone().all(|lease| lease.login.epoch < epoch));
        leases.chain(refused_epoch.map(|epoch| Lease {
            login: Login { epoch, token: 0 },
            state: LeaseState::Refused,
            start_time: 0,
            duration_ms: 0,
        }))
    }
}

pub(super) struct Leases {
    shards: Box<[FxHashMap<SessionId, SessionLeases>]>,
    /// When to examine each session again. A renewal leaves its key as it is.
    checks: BTreeSet<(Milliseconds, SessionId)>,
}

impl Default for Leases {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| FxHashMap::default()).collect();
        Self { shards, checks: BTreeSet::new() }
    }
}

impl Leases {
    pub fn get(&self, session: SessionId) -> Option<&SessionLeases> {
        self.shards[session.0 as usize % SHARD_COUNT].get(&session)
    }

    fn get_or_insert(&mut self, session: SessionId) -> &mut SessionLeases {
        self.shards[session.0 as usize % SHARD_COUNT].entry(session).or_default()
    }

    pub fn get_effective_lease(&self, session: SessionId) -> Option<Lease> {
        self.get(session)?.get_effective_lease()
    }

    pub fn merge_lease(&mut self, session: SessionId, lease: Lease) {
        let entry = self.get_or_insert(session);
        entry.merge_lease(lease);
        let expiry = entry.get_effective_lease().map_or(0, |lease| lease.get_expiry());
        self.schedule_check(session, expiry);
    }

    pub fn merge_waiting_login(&mut self, session: SessionId, epoch: u64, now: Milliseconds) {
        let SessionLeases { waiting_login: known, deferring_epoch, .. } =
            self.get_or_insert(session);
        if (epoch >= known.0 || now >= known.1) && deferring_epoch.is_none_or(|max| epoch <= max) {
            *known = (epoch, now + Milliseconds::from(ROUND_INTERVAL_MS));
        }
    }

    /// See [`SessionLeases::defer_cancel`].
    pub fn defer_cancel(&mut self, session: SessionId, holder: Login, time: Milliseconds) -> bool {
        self.get_or_insert(session).defer_cancel(holder, time)
    }

    /// Makes [`take_expired`](Self::take_expired) examine `session` at `time` or earlier.
    pub fn schedule_check(&mut self, session: SessionId, time: Milliseconds) {
        let check_time = &mut self.get_or_insert(session).check_time;
        if check_time.is_none_or(|scheduled| time < scheduled) {
            if let Some(scheduled) = check_time.replace(time) {
                self.checks.remove(&(scheduled, session));
            }
            self.checks.insert((time, session));
        }
    }

    pub fn has_due_check(&self, now: Milliseconds) -> bool {
        self.checks.first().is_some_and(|&(time, _)| time <= now)
    }

    /// Examines at most `max_count` sessions, and returns those without a valid lease.
    pub fn take_expired(&mut self, now: Milliseconds, max_count: usize) -> Vec<SessionId> {
        let due = self.checks.extract_if(..=(now, SessionId(u32::MAX)), |_| true);
        let mut sessions: Vec<_> = due.take(max_count).map(|(_, session)| session).collect();
        lotus_types::charge_reductions(2 * sessions.len());
        sessions.retain(|&session| {
            self.get_or_insert(session).check_time = None;
            let expiry = self.get_effective_lease(session).map_or(now, |lease| lease.get_expiry());
            if expiry > now {
                self.schedule_check(session, expiry);
            }
            expiry <= now
        });
        sessions
    }

    /// Appends whole shards from `first_shard` on, until `output` has `min_count` leases. Returns
    /// where to continue.
    pub fn copy_leases(
        &self,
        first_shard: u16,
        min_count: usize,
        output: &mut Vec<(SessionId, Lease)>,
    ) -> Option<u16> {
        for (index, shard) in (0..).zip(&self.shards).skip(first_shard.into()) {
            if output.len() >= min_count {
                return Some(index);
            }
            lotus_types::charge_reductions(shard.len());
            for (&session, entry) in shard {
                output.extend(entry.iterate_leases().map(|lease| (session, lease)));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use LeaseState::{Closed, Connected, Refused};

    /// Holds the login epoch, the state, the start time and the duration.
    type Row = (u64, LeaseState, Milliseconds, u32);

    fn create_lease((epoch, state, start_time, duration_ms): Row) -> Lease {
        Lease { login: Login { epoch, token: 7 }, state, start_time, duration_ms }
    }

    /// Also asserts that a copy has the same state.
    fn merge_rows(rows: &[Row]) -> SessionLeases {
        let (mut original, mut copy) = (SessionLeases::default(), SessionLeases::default());
        rows.iter().for_each(|&row| original.merge_lease(create_lease(row)));
        original.iterate_leases().for_each(|lease| copy.merge_lease(lease));
        assert_eq!((copy.leases, copy.highest_epoch), (original.leases, original.highest_epoch));
        original
    }

    fn compute_expiry(rows: &[Row]) -> Milliseconds {
        merge_rows(rows).get_effective_lease().unwrap().get_expiry()
    }

    #[test]
    fn keeps_a_close_through_delayed_announcements_of_its_connection() {
        let rows = [(1, Closed, 5, 10), (1, Connected, 6, 99), (1, Closed, 8, 10)];
        assert_eq!(compute_expiry(&rows), 15);
    }

    #[test]
    fn replaces_the_failover_timeout_at_the_next_login() {
        assert_eq!(compute_expiry(&[(1, Connected, 0, 99), (2, Closed, 5, 10)]), 15);
    }

    #[test]
    fn keeps_the_lease_of_a_login_whose_predecessor_closes_later() {
        assert_eq!(compute_expiry(&[(2, Connected, 0, 99), (1, Closed, 5, 10)]), 1099);
    }

    #[test]
    fn counts_a_live_connection_whose_epoch_is_below_that_of_a_closed_one() {
        let rows = [(9, Closed, 0, 10), (1, Connected, 5, 20), (9, Closed, 0, 10)];
        let holder = create_lease(rows[1]).login;
        assert_eq!(merge_rows(&rows).find_latest_lease(holder).unwrap().get_expiry(), 1025);
    }

    #[test]
    fn ignores_the_late_close_of_a_superseded_connection() {
        let rows = [(1, Connected, 0, 20), (2, Closed, 5, 10), (1, Closed, 13, 20)];
        assert_eq!(compute_expiry(&rows), 15);
    }

    #[test]
    fn keeps_the_lease_of_a_login_whose_two_predecessors_close_later() {
        let rows = [(3, Connected, 0, 99), (1, Closed, 5, 10), (2, Closed, 6, 10)];
        assert_eq!(compute_expiry(&rows), 1099);
    }

    #[test]
    fn restores_the_expiry_after_a_refused_login() {
        for epoch in [1, 9] {
            let rows = [(5, Closed, 0, 10), (epoch, Connected, 5, 20), (epoch, Refused, 6, 20)];
            assert_eq!(compute_expiry(&rows), 10);
        }
    }

    #[test]
    fn counts_a_later_waiting_login_only_after_a_renewal_of_the_lease() {
        let (mut leases, session) = (Leases::default(), SessionId(1));
        let lease = create_lease((1, Connected, 0, 10));
        let defer_for = |leases: &mut Leases, epoch, time| {
            leases.merge_waiting_login(session, epoch, time);
            leases.defer_cancel(session, lease.login, time)
        };
        leases.merge_lease(session, lease);
        assert!(defer_for(&mut leases, 2, 2000));
        assert!(!defer_for(&mut leases, 3, 4000));

        leases.merge_lease(session, Lease { start_time: 5000, ..lease });

        assert!(defer_for(&mut leases, 4, 7000));
    }

    #[test]
    fn copies_and_expires_250_000_sessions_in_bounded_slices() {
        let (mut leases, lease) = (Leases::default(), create_lease((1, Closed, 0, 10)));
        (0..250_000).for_each(|id| leases.merge_lease(SessionId(id), lease));
        let (mut next_shard, mut copied_count) = (Some(0), 0);
        while let Some(shard) = next_shard {
            let mut part = Vec::new();
            next_shard = leases.copy_leases(shard, 256, &mut part);
            assert!(part.len() <= 512, "{} leases in one part", part.len());
            copied_count += part.len();
        }
        assert_eq!(copied_count, 250_000);
        assert_eq!(leases.take_expired(9, 250), []);
        (0..1000).for_each(|_| assert_eq!(leases.take_expired(10, 250).len(), 250));
        assert!(!leases.has_due_check(Milliseconds::MAX));
    }
}
