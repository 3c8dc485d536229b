//! The new ids of failed replaces, kept with their live orders from rules version 5.
//!
//! A later connection lacks the links of such a replace. Its cancel of that id must not be rejected as
//! unknown while the order rests. It is refused, because a request that never reached the log may have
//! given the id another meaning. The ledger sees a rejected replace itself, and a gateway logs the
//! refused ones when their connection ends.

use crate::copy_on_write::SharedMap;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, RequestCommand, Step};
use lotus_types::{
    Action, OrderId, Quantity, Report, ReportKind, SessionId, Symbol, charge_reductions,
};
use serde::{Deserialize, Serialize};

/// The ids that one order keeps. It bounds the state that a member creates, and decides outcomes.
const MAX_ALIAS_COUNT: usize = 8;

type Key = (SessionId, OrderId, Symbol);

/// A replace that was to change its order's id, and has had no effect.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FailedReplace {
    /// The instrument.
    pub symbol: Symbol,
    /// The id that it has named.
    pub order_id: OrderId,
    /// The id that it would have given the order.
    pub new_order_id: OrderId,
}

/// The failed replaces of an ended connection in one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedReplaces {
    /// The sender.
    pub session: SessionId,
    /// The [`Login::epoch`](crate::Login::epoch) of that connection.
    pub login_epoch: u64,
    /// In the order of their requests.
    pub replaces: Vec<FailedReplace>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Alias {
    /// The live order.
    order_id: OrderId,
    /// Of the connection that has sent the first replace of the run.
    login_epoch: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RejectedIds {
    aliases: SharedMap<Key, Alias>,
    /// The keys of `aliases` for each live order, oldest first.
    orders: SharedMap<Key, Vec<OrderId>>,
}

impl RejectedIds {
    fn insert_alias(&mut self, key @ (session, new_id, symbol): Key, alias: Alias) {
        self.remove_alias(key);
        self.aliases.insert(key, alias);
        let ids = self.orders.entry((session, alias.order_id, symbol)).or_default();
        ids.push(new_id);
        if ids.len() > MAX_ALIAS_COUNT {
            self.aliases.remove(&(session, ids.remove(0), symbol));
        }
    }

    fn remove_alias(&mut self, key @ (session, new_id, symbol): Key) -> Option<Alias> {
        let alias = *self.aliases.get(&key)?;
        self.aliases.remove(&key);
        let order_key = (session, alias.order_id, symbol);
        let ids = self.orders.get_mut(&order_key).expect("each alias has its order");
        ids.retain(|&id| id != new_id);
        if ids.is_empty() {
            self.orders.remove(&order_key);
        }
        Some(alias)
    }

    /// Removes the aliases of the order at `key`, and returns them.
    fn remove_order(&mut self, key @ (session, _, symbol): Key) -> Vec<(Key, Alias)> {
        let ids = self.orders.get(&key).cloned().unwrap_or_default();
        let keys = ids.into_iter().map(|id| (session, id, symbol));
        keys.filter_map(|key| Some((key, self.remove_alias(key)?))).collect()
    }

    /// Follows a report of a session that has changed an order's id.
    #[inline]
    pub fn handle_report(&mut self, session: SessionId, report: &Report) {
        let get_key = |order_id| (session, order_id, report.symbol);
        match report.kind {
            ReportKind::Accepted { order_id, .. } => _ = self.remove_alias(get_key(order_id)),
            ReportKind::Replaced { order_id, new_order_id, .. } if order_id != new_order_id => {
                let retried = self.remove_alias(get_key(new_order_id));
                let is_retry = retried.is_some_and(|alias| alias.order_id == order_id);
                for (key, alias) in self.remove_order(get_key(order_id)) {
                    if is_retry {
                        self.insert_alias(key, Alias { order_id: new_order_id, ..alias });
                    }
                }
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => {
                self.remove_order(get_key(order_id));
            }
            _ => {}
        }
    }
}

impl Ledger {
    /// Keeps the new id of `replace`, which was rejected, unless a live order has it.
    #[cold]
    pub(crate) fn record_rejected_replace<S>(
        &mut self,
        (replace, symbol): (&RequestCommand, Symbol),
        step: &Step<'_, impl Books, S>,
    ) -> Result<(), ApplyError> {
        let (session, Action::Replace { order_id, new_order_id, .. }) =
            (replace.session, replace.action)
        else {
            return Ok(());
        };
        let login_epoch = self.sessions.get(session).expect("it has a report").login.epoch;
        let failure = FailedReplace { symbol, order_id, new_order_id };
        self.record_alias((session, login_epoch), (replace.instrument, failure), step)
    }

    #[cold]
    pub(crate) fn record_failed_replaces<S>(
        &mut self,
        &FailedReplaces { session, login_epoch, ref replaces }: &FailedReplaces,
        step: &Step<'_, impl Books, S>,
    ) -> Result<(), ApplyError> {
        charge_reductions(replaces.len());
        for &replace in replaces {
            if let Some(instrument) = self.find_instrument(replace.symbol) {
                self.record_alias((session, login_epoch), (instrument, replace), step)?;
            }
        }
        Ok(())
    }

    fn record_alias<S>(
        &mut self,
        (session, login_epoch): (SessionId, u64),
        (instrument, replace): (InstrumentIndex, FailedReplace),
        step: &Step<'_, impl Books, S>,
    ) -> Result<(), ApplyError> {
        let FailedReplace { symbol, order_id, new_order_id } = replace;
        // A quote gets its id without a report that would end the alias.
        if order_id.is_quote() || new_order_id.is_quote() {
            return Ok(());
        }
        let [is_live, is_duplicate] = step.read_book(instrument, |book| {
            [order_id, new_order_id].map(|id| book.contains_order(session, id))
        })?;
        let history = &mut self.sessions.id_history;
        let alias = match is_live {
            true => Some(Alias { order_id, login_epoch }),
            false => history.rejected_ids.aliases.get(&(session, order_id, symbol)).copied(),
        };
        if let Some(alias) = alias.filter(|_| !is_duplicate) {
            // Only the reports of such a session end its aliases.
            history.sessions.insert(session);
            history.rejected_ids.insert_alias((session, new_order_id, symbol), alias);
        }
        Ok(())
    }

    /// Returns whether `cancel` names no live order, and its id or an earlier one is the new id of an
    /// earlier connection's failed replace, whose order is live. A FIX connection has an answer of its
    /// own for that.
    #[inline]
    pub(crate) fn names_lost_alias<S>(
        &self,
        cancel: &RequestCommand,
        step: &Step<'_, impl Books, S>,
    ) -> Result<bool, ApplyError> {
        let (session, history) = (cancel.session, &self.sessions.id_history);
        let Action::Cancel { order_id, .. } = cancel.action else { return Ok(false) };
        let is_lost = |&order_id: &OrderId| {
            let symbol = self.instruments.get(cancel.instrument as usize).map(|it| it.symbol);
            let alias =
                symbol.and_then(|it| history.rejected_ids.aliases.get(&(session, order_id, it)));
            alias.is_some_and(|alias| {
                self.sessions.get(session).is_some_and(|it| it.login.epoch != alias.login_epoch)
            })
        };
        Ok(history.sessions.may_contain(session)
            && cancel.label.is_none()
            && (is_lost(&order_id) || cancel.get_valid_previous_ids().iter().any(is_lost))
            && !step.read_book(cancel.instrument, |book| book.contains_order(session, order_id))?)
    }
}
