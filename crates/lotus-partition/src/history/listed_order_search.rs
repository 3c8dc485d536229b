//! Finds what has become of an order since an operator's listing, by a replay from that listing.

use super::order_queries::STEP_LOG_BYTES;
use super::{History, HistoryError, apply_log};
use lotus_book::RestingOrder;
use lotus_ledger::{OrderTracker, OutputSink, Replay, RoutedReport};
use lotus_types::{OperatorAction, OrderId, Sequence, SessionId, Symbol};
use serde::{Deserialize, Serialize};

/// An order as a listing has shown it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedOrder {
    /// The instrument.
    pub symbol: Symbol,
    /// The owner.
    pub session: SessionId,
    /// Its id in the listing.
    pub order_id: OrderId,
    /// Its stable reference in the listing.
    pub reference: Sequence,
    /// The last log entry that the listing reflects, or 0 if that is unknown.
    pub log_index: u64,
}

/// Follows the orders of the owner of `order` from its listing on.
struct OwnerSink {
    order: ListedOrder,
    /// `None` before the listing.
    tracker: Option<OrderTracker>,
}

impl OutputSink for OwnerSink {
    fn handle_report(&mut self, routed: &RoutedReport) {
        if let Some(tracker) = &mut self.tracker
            && (routed.report.symbol, routed.session) == (self.order.symbol, self.order.session)
        {
            tracker.add_report(&routed.report.kind);
        }
    }
}

impl OwnerSink {
    fn find_order(&self, replay: &Replay, order_id: OrderId) -> Option<RestingOrder> {
        let index = replay.ledger.find_instrument(self.order.symbol)?;
        replay.books.get_book(index).get_order(self.order.session, order_id)
    }

    /// Starts the tracker if `replay` is the state of the listing. A restore can have replaced that.
    fn check_start(&mut self, replay: &Replay) {
        let ListedOrder { order_id, reference, log_index, .. } = self.order;
        if replay.ledger.applied_index == log_index
            && (self.find_order(replay, order_id))
                .is_some_and(|order| order.get_stable_reference() == reference)
        {
            self.tracker.get_or_insert_default();
        }
    }

    fn find_current_id(&self) -> Option<OrderId> {
        self.tracker.as_ref()?.find_current_id(self.order.order_id)
    }

    /// Returns the action that cancels the order, unless it has ended in `replay`.
    fn create_cancel(&self, replay: &Replay) -> Option<OperatorAction> {
        let ListedOrder { symbol, session, order_id, reference, .. } = self.order;
        if self.tracker.is_none() {
            // The listing is of another history, so the order can be live without being found.
            return Some(OperatorAction::CancelListedOrder {
                symbol,
                session,
                order_id,
                reference,
            });
        }
        let order_id = self.find_current_id()?;
        let reference = self.find_order(replay, order_id)?.get_stable_reference();
        if let Some((tracker, sequence)) = replay.ledger.find_order_tracker((symbol, session))
            && let Some(order_id) = tracker.find_start_id(order_id)
        {
            return Some(OperatorAction::CancelTracedOrder { symbol, session, order_id, sequence });
        }
        Some(OperatorAction::CancelListedOrder { symbol, session, order_id, reference })
    }
}

/// A search that proceeds in steps.
pub struct ListedOrderSearch {
    history: History,
    sink: OwnerSink,
    replay: Option<Replay>,
}

impl ListedOrderSearch {
    /// Prepares the search without reading anything.
    pub fn new(history: History, order: ListedOrder) -> Self {
        Self { history, sink: OwnerSink { order, tracker: None }, replay: None }
    }

    /// Replays the next part of the log. The last step returns the action that cancels the order and
    /// no other, or `Some(None)` if the order has ended.
    pub fn run_step(&mut self) -> Result<Option<Option<OperatorAction>>, HistoryError> {
        let Self { history, sink, .. } = self;
        let log_index = sink.order.log_index;
        let Some(replay) = &mut self.replay else {
            if history.get_last_index() < log_index {
                return Err(HistoryError::MissingEntry(log_index));
            }
            let replay = history.start_replay_at(log_index)?;
            if replay.ledger.applied_index > log_index {
                return Err(history.explain_late_start(&replay));
            }
            sink.check_start(&replay);
            self.replay = Some(replay);
            return Ok(None);
        };
        let end_bytes = replay.ledger.applied_bytes + STEP_LOG_BYTES;
        apply_log(replay, &history.log, sink, |replay, sink| {
            sink.check_start(replay);
            Ok(replay.ledger.applied_bytes < end_bytes)
        })?;
        let index = replay.ledger.applied_index;
        let has_ended = index >= log_index && sink.find_current_id().is_none();
        Ok((has_ended || index >= history.get_last_index()).then(|| sink.create_cancel(replay)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestLog, create_order};
    use lotus_ledger::{Command, ProtectionCommand};
    use lotus_types::{Action, Price, Quantity, SelfTradePrevention, Side};

    const SESSION: SessionId = SessionId(1);

    fn create_replace(order_id: u64, new_order_id: u64, price: u64) -> Action {
        let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
        let (side, price, quantity) = (Side::Buy, Price(price), Quantity(5));
        Action::Replace { order_id, new_order_id, side, price, quantity }
    }

    fn list_orders(log: &TestLog) -> Vec<ListedOrder> {
        let history = log.get_history();
        let query = crate::OrderQuery { firm: None, session: None, symbol: None, max_count: 9 };
        let convert_order = |crate::OpenOrder { symbol, order, .. }| ListedOrder {
            symbol,
            session: order.session,
            order_id: order.order_id,
            reference: order.get_stable_reference(),
            log_index: history.get_last_index(),
        };
        history.find_open_orders(query).unwrap().0.into_iter().map(convert_order).collect()
    }

    fn find_cancel(log: &TestLog, order: ListedOrder) -> Option<OperatorAction> {
        let mut search = ListedOrderSearch::new(log.get_history(), order);
        std::iter::repeat_with(|| search.run_step().unwrap()).flatten().next().flatten()
    }

    fn append_action(log: &mut TestLog, action: OperatorAction) {
        let (command_id, observed_ids) = (log.get_history().get_last_index(), Default::default());
        let command = ProtectionCommand::OrderedAction { command_id, action, observed_ids };
        log.append_commands([Command::Protection(command)]);
    }

    #[test]
    fn cancels_a_listed_order_that_has_canceled_a_resting_one_and_keeps_changing() {
        // Under rules version 4 the order must rest between the search and the cancel.
        for (rules_version, replace_count) in [(4, 0), (5, 0), (5, 2000)] {
            let mut log = TestLog::with_rules([Command::SetRules(rules_version)]);
            let mut order = create_order(1, Side::Buy, 5);
            if let Action::New { options, .. } = &mut order {
                options.self_trade_prevention = Some(SelfTradePrevention::CancelResting);
            }
            log.append_actions(SESSION.0, [create_order(7, Side::Sell, 5), order]);
            let [listed @ ListedOrder { symbol, session, order_id, reference, .. }] =
                list_orders(&log)[..]
            else {
                panic!("the listing does not have one order");
            };
            log.append_actions(
                SESSION.0,
                [create_replace(1, 2, 40), create_order(1, Side::Buy, 5)],
            );
            let miss = OperatorAction::CancelListedOrder { symbol, session, order_id, reference };
            append_action(&mut log, miss);
            log.append_actions(SESSION.0, [create_replace(2, 3, 41)]);
            log.write_snapshots(1);

            let action = find_cancel(&log, listed).expect("the order is live");
            let replaces = (3..3 + replace_count).map(|id| create_replace(id, id + 1, 42 + id % 2));
            log.append_actions(SESSION.0, replaces);
            append_action(&mut log, action);

            let remaining_ids = Vec::from_iter(list_orders(&log).iter().map(|it| it.order_id));
            assert_eq!(remaining_ids, [OrderId(1)], "rules_version {rules_version}");
            assert_eq!(find_cancel(&log, listed), None);
        }
    }

    #[test]
    fn neither_follows_nor_calls_ended_the_order_of_a_listing_of_another_history() {
        let mut log = TestLog::new();
        log.append_actions(SESSION.0, [create_order(1, Side::Buy, 5)]);

        let listed = ListedOrder { reference: Sequence(9), ..list_orders(&log)[0] };

        let action = find_cancel(&log, listed).expect("the order may be live");
        append_action(&mut log, action);
        assert_eq!(list_orders(&log).len(), 1);
    }
}
