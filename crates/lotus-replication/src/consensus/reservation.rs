//! Syncing the term of a hand-over in advance, so that its election waits for no disk.
//!
//! While a voter holds a reservation, its writes state the next term and a vote for itself. It
//! still acts in the current term. If it restarts, it has spent its vote in the reserved term, so
//! one vote that it casts in that term without a further write can never be repeated. The price is
//! that a restart with an unused reservation causes an election.

use lotus_runtime::Time;
use lotus_types::NodeId;

use super::environment::Environment;

#[derive(Clone, Copy)]
struct ReservedTerm {
    term: u64,
    /// The first write that states `term`.
    write_number: u64,
    /// When the reservation ends unless its term has begun.
    expiry: Time,
    /// The leader that awaits a `TermReserved`.
    requester: Option<NodeId>,
}

#[derive(Default)]
pub(super) struct Reservation(Option<ReservedTerm>);

impl Reservation {
    pub fn get_term(&self) -> Option<u64> {
        self.0.map(|reserved| reserved.term)
    }

    pub fn has_requester(&self) -> bool {
        self.0.is_some_and(|reserved| reserved.requester.is_some())
    }

    /// Reserves `term` from the write `next_write` on, or extends its reservation.
    pub fn reserve_term(
        &mut self,
        env: &Environment,
        term: u64,
        next_write: u64,
        requester: Option<NodeId>,
    ) {
        let old = self.0.filter(|old| old.term == term);
        let write_number = old.map_or(next_write, |old| old.write_number);
        let expiry = env.now + env.options.election_timeout;
        self.0 = Some(ReservedTerm { term, write_number, expiry, requester });
    }

    /// Returns the reserved term if one of the writes up to `durable_number` states it.
    pub fn get_durable_term(&self, durable_number: u64) -> Option<u64> {
        let ReservedTerm { term, write_number, .. } = self.0?;
        (write_number <= durable_number).then_some(term)
    }

    /// Ends an outdated reservation. Returns the requester and the term once that is durable.
    pub fn advance(
        &mut self,
        now: Time,
        current_term: u64,
        durable_number: u64,
    ) -> Option<(NodeId, u64)> {
        let ReservedTerm { term, expiry, .. } = self.0?;
        if term < current_term || (term > current_term && now >= expiry) {
            self.0 = None;
        }
        self.get_durable_term(durable_number)?;
        Some((self.0.as_mut()?.requester.take()?, term))
    }
}
