//! Book events and their two views: private reports and the public feed.

use lotus_types::{
    CancelReason, FeedEvent, Liquidity, OrderId, Price, Quantity, ReportKind, RequestId, Sequence,
    SessionId, Side, TimeInForce,
};

/// One step in an instrument's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// Position in the instrument's stream: gap-free, starting at 1.
    pub sequence: Sequence,
    pub(crate) kind: EventKind,
}

/// How a replace changes the visible book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplaceEffect {
    KeepsPriority,
    Requeues,
    Crosses,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EventKind {
    Accepted {
        session: SessionId,
        order_id: OrderId,
        side: Side,
        price: Option<Price>,
        quantity: Quantity,
        time_in_force: TimeInForce,
        is_resting: bool,
    },
    Replaced {
        session: SessionId,
        order_id: OrderId,
        new_order_id: OrderId,
        reference: Sequence,
        price: Price,
        open_quantity: Quantity,
        effect: ReplaceEffect,
    },
    /// The arrays hold the maker and then the taker.
    Traded {
        sessions: [SessionId; 2],
        order_ids: [OrderId; 2],
        open_quantities: [Quantity; 2],
        sides: [Side; 2],
        reference: Sequence,
        price: Price,
        quantity: Quantity,
    },
    /// The remainder of an order that traded on entry joined the book.
    Rested {
        side: Side,
        price: Price,
        quantity: Quantity,
    },
    /// A member removed a resting order.
    Canceled {
        session: SessionId,
        order_id: OrderId,
        quantity: Quantity,
        reference: Sequence,
    },
    /// The remainder of an order that cannot rest was dropped.
    Unfilled {
        session: SessionId,
        order_id: OrderId,
        quantity: Quantity,
    },
    Halted,
}

impl Event {
    /// Returns the change to the visible book.
    #[inline]
    pub fn get_feed_event(&self) -> FeedEvent {
        match self.kind {
            EventKind::Accepted {
                is_resting: true, side, price: Some(price), quantity, ..
            }
            | EventKind::Rested { side, price, quantity } => {
                FeedEvent::Added { side, price, quantity }
            }
            EventKind::Accepted { .. } | EventKind::Unfilled { .. } => FeedEvent::Unchanged,
            EventKind::Replaced { reference, price, open_quantity, effect, .. } => match effect {
                ReplaceEffect::KeepsPriority => FeedEvent::Reduced { reference, open_quantity },
                ReplaceEffect::Requeues => {
                    FeedEvent::Replaced { reference, price, quantity: open_quantity }
                }
                ReplaceEffect::Crosses => FeedEvent::Deleted { reference },
            },
            EventKind::Traded { reference, price, quantity, .. } => {
                FeedEvent::Executed { reference, price, quantity }
            }
            EventKind::Canceled { reference, .. } => FeedEvent::Deleted { reference },
            EventKind::Halted => FeedEvent::Halted,
        }
    }

    /// Passes the event's reports (at most two, the maker's first) to `deliver` with their
    /// recipients. `request_id` identifies the request that caused the event.
    #[inline]
    pub fn for_each_report(
        &self,
        request_id: RequestId,
        mut deliver: impl FnMut(SessionId, ReportKind),
    ) {
        let sequence = self.sequence;
        let create_canceled = |request_id, order_id, canceled_quantity, reason| {
            ReportKind::Canceled { request_id, sequence, order_id, canceled_quantity, reason }
        };
        match self.kind {
            EventKind::Accepted {
                session, order_id, side, price, quantity, time_in_force, ..
            } => {
                let report = ReportKind::Accepted {
                    request_id,
                    sequence,
                    order_id,
                    side,
                    price,
                    quantity,
                    time_in_force,
                };
                deliver(session, report);
            }
            EventKind::Replaced {
                session, order_id, new_order_id, price, open_quantity, ..
            } => {
                let report = ReportKind::Replaced {
                    request_id,
                    sequence,
                    order_id,
                    new_order_id,
                    price,
                    open_quantity,
                };
                deliver(session, report);
            }
            EventKind::Traded {
                sessions,
                order_ids,
                open_quantities,
                sides,
                price,
                quantity,
                ..
            } => {
                for (index, liquidity) in [(0, Liquidity::Maker), (1, Liquidity::Taker)] {
                    let report = ReportKind::Executed {
                        sequence,
                        order_id: order_ids[index],
                        side: sides[index],
                        price,
                        quantity,
                        open_quantity: open_quantities[index],
                        liquidity,
                    };
                    deliver(sessions[index], report);
                }
            }
            EventKind::Canceled { session, order_id, quantity, .. } => {
                let reason = CancelReason::Requested;
                deliver(session, create_canceled(Some(request_id), order_id, quantity, reason));
            }
            EventKind::Unfilled { session, order_id, quantity } => {
                deliver(session, create_canceled(None, order_id, quantity, CancelReason::Unfilled));
            }
            EventKind::Rested { .. } | EventKind::Halted => {}
        }
    }
}
