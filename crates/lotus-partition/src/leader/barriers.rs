//! Keeps a mass cancel from missing the orders that it overtakes.
//!
//! A mass cancel is sequenced ahead of queued orders. Its session's earlier orders and replaces that
//! it selects must then never be sequenced, so they are refused when they leave their mailboxes.

use lotus_ledger::{InstrumentIndex, RequestCommand, get_wildcard_symbol};
use lotus_runtime::Time;
use lotus_types::{Action, ProtectionAction, RequestId, SessionId, Side};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Starts with the session and its login token, because a later login can have lower request ids.
/// `None` stands for every instrument, or both sides.
type Scope = ((SessionId, u64), Option<InstrumentIndex>, Option<Side>);

#[derive(Default)]
pub(super) struct Barriers {
    /// The latest mass cancel of each scope, and its expiry.
    barriers: FxHashMap<Scope, (RequestId, Time)>,
    /// Has each key of `barriers` once, with the time from which it may have expired.
    expiries: VecDeque<(Time, Scope)>,
}

impl Barriers {
    /// Records a request that is being sequenced. No order that is queued now outlives `expiry`.
    #[cold]
    pub fn insert(&mut self, command: &RequestCommand, now: Time, expiry: Time) {
        self.remove_expired(now);
        let instrument =
            Some(command.instrument).filter(|&index| get_wildcard_symbol(index).is_none());
        let connection = (command.session, command.login_token);
        let scope = match command.action {
            Action::Protection(ProtectionAction::MassCancel { side, .. }) => {
                (connection, instrument, side)
            }
            Action::Protection(ProtectionAction::KillSwitch { .. }) => (connection, None, None),
            _ => return,
        };
        let barrier = self.barriers.entry(scope).or_insert_with(|| {
            self.expiries.push_back((expiry, scope));
            Default::default()
        });
        *barrier = (command.request_id.max(barrier.0), expiry);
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
                [None, Some(side)]
                    .map(|side| ((command.session, command.login_token), instrument, side))
            })
            .filter_map(|scope| self.barriers.get(&scope))
            .any(|&(request_id, expiry)| request_id > command.request_id && now < expiry)
    }

    /// Removes a few barriers, which is more than one call of `insert` adds.
    fn remove_expired(&mut self, now: Time) {
        const MAX_REMOVAL_COUNT: usize = 4;
        for _ in 0..MAX_REMOVAL_COUNT {
            let Some((_, scope)) = self.expiries.pop_front_if(|(time, _)| *time <= now) else {
                return;
            };
            match self.barriers[&scope] {
                (_, expiry) if expiry > now => self.expiries.push_back((expiry, scope)),
                _ => _ = self.barriers.remove(&scope),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_iceberg, create_request};

    #[test]
    fn stores_a_repeated_barrier_once_and_until_its_last_expiry() {
        let (mut barriers, order) = (Barriers::default(), create_request(1, create_iceberg(1)));
        let action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
        let kill_switch = RequestCommand { request_id: RequestId(2), ..create_request(1, action) };

        (0..1000).for_each(|time| barriers.insert(&kill_switch, Time(time), Time(time + 500)));

        assert_eq!(barriers.expiries.len(), 1);
        let later_login = RequestCommand { login_token: 2, ..order.clone() };
        assert!(!barriers.is_overtaken(&later_login, Time(1000)));
        let actual = [1498, 1499].map(|time| barriers.is_overtaken(&order, Time(time)));
        assert_eq!((actual, barriers.barriers.len()), ([true, false], 0));
    }
}
