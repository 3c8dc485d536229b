//! Keeps a mass cancel from missing the orders that it overtakes.
//!
//! A mass cancel is sequenced ahead of queued orders. Its session's earlier orders and replaces that
//! it selects must then never be sequenced, so they are refused when they leave their mailboxes.

use lotus_ledger::{InstrumentIndex, RequestCommand, get_wildcard_symbol};
use lotus_runtime::Time;
use lotus_types::{Action, ProtectionAction, RequestId, SessionId, Side};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// `None` stands for every instrument, or both sides.
type Scope = (SessionId, Option<InstrumentIndex>, Option<Side>);

#[derive(Default)]
pub(super) struct Barriers {
    /// The latest mass cancel of each scope, and its expiry.
    barriers: FxHashMap<Scope, (RequestId, Time)>,
    /// In ascending order.
    expiries: VecDeque<(Time, Scope)>,
}

impl Barriers {
    /// Records a request that is being sequenced. No order that is queued now outlives `expiry`.
    #[cold]
    pub fn insert(&mut self, command: &RequestCommand, now: Time, expiry: Time) {
        self.remove_expired(now);
        let instrument =
            Some(command.instrument).filter(|&index| get_wildcard_symbol(index).is_none());
        let scope = match command.action {
            Action::Protection(ProtectionAction::MassCancel { side, .. }) => {
                (command.session, instrument, side)
            }
            Action::Protection(ProtectionAction::KillSwitch { .. }) => {
                (command.session, None, None)
            }
            _ => return,
        };
        let barrier = self.barriers.entry(scope).or_default();
        *barrier = (command.request_id.max(barrier.0), expiry);
        self.expiries.push_back((expiry, scope));
    }

    /// Returns whether `command` is an order or replace that a mass cancel has overtaken.
    #[inline]
    pub fn is_overtaken(&mut self, command: &RequestCommand, now: Time) -> bool {
        !self.expiries.is_empty() && self.find_barrier(command, now)
    }

    #[cold]
    fn find_barrier(&mut self, command: &RequestCommand, now: Time) -> bool {
        self.remove_expired(now);
        let (Action::New { side, .. } | Action::Replace { side, .. }) = command.action else {
            return false;
        };
        [None, Some(command.instrument)]
            .into_iter()
            .flat_map(|instrument| {
                [None, Some(side)].map(|side| (command.session, instrument, side))
            })
            .filter_map(|scope| self.barriers.get(&scope))
            .any(|&(request_id, expiry)| request_id > command.request_id && now < expiry)
    }

    /// Removes a few barriers, which is more than one call of `insert` adds.
    fn remove_expired(&mut self, now: Time) {
        const MAX_REMOVAL_COUNT: usize = 4;
        let pop_expired = || self.expiries.pop_front_if(|(expiry, _)| *expiry <= now);
        for (_, scope) in std::iter::from_fn(pop_expired).take(MAX_REMOVAL_COUNT) {
            if self.barriers.get(&scope).is_some_and(|&(_, expiry)| expiry <= now) {
                self.barriers.remove(&scope);
            }
        }
    }
}
