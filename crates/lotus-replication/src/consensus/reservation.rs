//! Syncing the term of a hand-over in advance, so that its election waits for no disk.
//!
//! While a voter holds a reservation, its writes state the next term and a vote for itself. It
//! still acts in the current term. If it restarts, it has spent its vote in the reserved term, so
//! one vote that it casts in that term without a further write can never be repeated. The price is
//! that a restart with an unused reservation causes an election.

use lotus_runtime::Time;

use super::Consensus;
use crate::message::Message;
use crate::planted_bug::is_planted;
use lotus_types::NodeId;

#[derive(Clone, Copy)]
pub(super) struct Reservation {
    pub term: u64,
    /// The first write that states `term`.
    write_number: u64,
    /// When the reservation ends unless its term has begun.
    expiry: Time,
    /// The leader that awaits a `TermReserved`.
    requester: Option<NodeId>,
}

impl Consensus {
    /// Reserves the term after the current one.
    pub(super) fn reserve_next_term(&mut self, requester: Option<NodeId>) {
        let (term, expiry) = (self.raft.term + 1, self.now + self.options.election_timeout);
        let write_number = match self.reservation {
            Some(old) if old.term == term => old.write_number,
            _ => self.persistence.force_write(),
        };
        self.reservation = Some(Reservation { term, write_number, expiry, requester });
    }

    pub(super) fn handle_reserve_term(&mut self, from: NodeId, term: u64) {
        if self.get_leader() == Some(from) && term == self.raft.term + 1 {
            self.reserve_next_term(Some(from));
        }
    }

    /// Returns whether a vote in `term` needs no write.
    pub(super) fn is_term_reserved(&self, term: u64) -> bool {
        self.reservation.is_some_and(|reservation| {
            reservation.term == term
                && (self.persistence.is_durable(reservation.write_number)
                    || is_planted!(self, TrustUnsyncedReservation))
        })
    }

    pub(super) fn advance_reservation(&mut self) {
        let Some(reservation @ Reservation { term, expiry, requester, .. }) = self.reservation
        else {
            return;
        };
        if term < self.raft.term || (term > self.raft.term && self.now >= expiry) {
            self.reservation = None;
        } else if let Some(leader) = requester.filter(|_| self.is_term_reserved(term)) {
            self.reservation = Some(Reservation { requester: None, ..reservation });
            self.send(leader, Message::TermReserved { term });
        }
    }
}
