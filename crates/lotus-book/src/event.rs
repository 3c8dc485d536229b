//! Book events and their two views: private reports and the public feed.

use crate::RestingOrder;
use lotus_types::{
    AveragePrice, CancelReason, FeedEvent, Liquidity, OrderId, OrderOptions, Price, Quantity,
    ReportKind, RequestId, Sequence, SessionId, Side, TimeInForce,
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

/// What a report says about its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OrderState {
    session: SessionId,
    order_id: OrderId,
    side: Side,
    open_quantity: Quantity,
    executed_quantity: Quantity,
    average_price: AveragePrice,
}

impl OrderState {
    #[inline(always)]
    pub fn new(order: &RestingOrder) -> Self {
        let RestingOrder { session, order_id, side, open_quantity, executed_quantity, .. } = *order;
        let average_price = order.get_average_price();
        Self { session, order_id, side, open_quantity, executed_quantity, average_price }
    }
}

/// The explicit tag is cheaper to test than one packed into a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum EventKind {
    Accepted {
        side: Side,
        time_in_force: TimeInForce,
        is_resting: bool,
        session: SessionId,
        order_id: OrderId,
        price: Option<Price>,
        quantity: Quantity,
        displayed_quantity: Quantity,
        options: OrderOptions,
    },
    Replaced {
        effect: ReplaceEffect,
        order: OrderState,
        previous_order_id: OrderId,
        reference: Sequence,
        price: Price,
        displayed_quantity: Quantity,
        previous_displayed_quantity: Quantity,
    },
    /// `orders` are the maker and the taker, or in an auction the buyer and the seller.
    /// `reference` belongs to the first.
    Traded {
        is_auction: bool,
        orders: [OrderState; 2],
        reference: Sequence,
        price: Price,
        quantity: Quantity,
    },
    /// A resting order was removed.
    Canceled { reason: CancelReason, order: OrderState, reference: Sequence },
    /// The remainder of an incoming order was canceled.
    Dropped { reason: CancelReason, order: OrderState },
    /// A stop became an incoming order.
    Triggered { order: OrderState },
    /// An event without a report.
    Public(FeedEvent),
}

impl Event {
    /// Returns whether the limit of its fills has ended an incoming order.
    pub fn is_fill_limit(&self) -> bool {
        matches!(self.kind, EventKind::Dropped { reason: CancelReason::FillLimit, .. })
    }

    /// Returns the side of the order that it replaces, if it does.
    #[inline(always)]
    pub fn get_replaced_side(&self) -> Option<Side> {
        match self.kind {
            EventKind::Replaced { ref order, .. } => Some(order.side),
            _ => None,
        }
    }

    /// Removes from an acknowledgement the self-trade group that its order has only by default.
    pub fn remove_self_trade_group(&mut self) {
        if let EventKind::Accepted { options, .. } = &mut self.kind {
            options.terms.self_trade_group = 0;
        }
    }

    /// Returns the change to the visible book.
    #[inline(always)]
    pub fn get_feed_event(&self) -> FeedEvent {
        match self.kind {
            EventKind::Accepted {
                is_resting: true,
                side,
                price: Some(price),
                displayed_quantity,
                ..
            } => FeedEvent::Added { side, price, quantity: displayed_quantity },
            EventKind::Accepted { .. }
            | EventKind::Dropped { .. }
            | EventKind::Triggered { .. } => FeedEvent::Unchanged,
            EventKind::Replaced {
                reference,
                price,
                displayed_quantity: quantity,
                previous_displayed_quantity,
                effect,
                ..
            } => match effect {
                ReplaceEffect::KeepsPriority => {
                    let canceled_quantity = Quantity(previous_displayed_quantity.0 - quantity.0);
                    FeedEvent::Reduced { reference, open_quantity: quantity, canceled_quantity }
                }
                ReplaceEffect::Requeues => FeedEvent::Replaced { reference, price, quantity },
                ReplaceEffect::Crosses => FeedEvent::Deleted { reference },
            },
            EventKind::Traded { reference, price, quantity, is_auction: false, .. } => {
                FeedEvent::Executed { reference, price, quantity }
            }
            EventKind::Traded { reference, price, quantity, is_auction: true, .. } => {
                FeedEvent::AuctionExecuted { reference, side: Side::Buy, price, quantity }
            }
            EventKind::Canceled { reference, .. } => FeedEvent::Deleted { reference },
            EventKind::Public(event) => event,
        }
    }

    /// Passes the event's reports (at most two, the maker's first) to `deliver` with their
    /// recipients. `request_id` identifies the request that caused the event.
    #[inline(always)]
    pub fn for_each_report(
        &self,
        request_id: RequestId,
        mut deliver: impl FnMut(SessionId, ReportKind),
    ) {
        let sequence = self.sequence;
        match self.kind {
            EventKind::Accepted {
                session,
                order_id,
                side,
                price,
                quantity,
                time_in_force,
                options,
                ..
            } => {
                let report = ReportKind::Accepted {
                    request_id,
                    sequence,
                    order_id,
                    side,
                    price,
                    quantity,
                    time_in_force,
                    options,
                };
                deliver(session, report);
            }
            EventKind::Replaced { ref order, previous_order_id, price, .. } => {
                let report = ReportKind::Replaced {
                    request_id,
                    sequence,
                    order_id: previous_order_id,
                    new_order_id: order.order_id,
                    side: order.side,
                    price,
                    open_quantity: order.open_quantity,
                    executed_quantity: order.executed_quantity,
                    average_price: order.average_price,
                };
                deliver(order.session, report);
            }
            EventKind::Traded { ref orders, price, quantity, is_auction, .. } => {
                for (order, liquidity) in orders.iter().zip([Liquidity::Maker, Liquidity::Taker]) {
                    let report = ReportKind::Executed {
                        sequence,
                        order_id: order.order_id,
                        side: order.side,
                        price,
                        quantity,
                        open_quantity: order.open_quantity,
                        executed_quantity: order.executed_quantity,
                        average_price: order.average_price,
                        liquidity: if is_auction { Liquidity::Auction } else { liquidity },
                    };
                    deliver(order.session, report);
                }
            }
            EventKind::Canceled { ref order, reason, .. }
            | EventKind::Dropped { ref order, reason } => {
                let report = ReportKind::Canceled {
                    request_id: (reason == CancelReason::Requested).then_some(request_id),
                    sequence,
                    order_id: order.order_id,
                    side: order.side,
                    canceled_quantity: order.open_quantity,
                    executed_quantity: order.executed_quantity,
                    average_price: order.average_price,
                    reason,
                };
                deliver(order.session, report);
            }
            EventKind::Triggered {
                order: OrderState { session, order_id, side, open_quantity, .. },
            } => {
                deliver(session, ReportKind::Triggered { sequence, order_id, side, open_quantity });
            }
            EventKind::Public(_) => {}
        }
    }
}
