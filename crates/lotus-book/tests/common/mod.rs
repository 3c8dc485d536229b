use lotus_types::*;

pub const INSTRUMENT: Instrument =
    Instrument { symbol: Symbol(*b"TEST\0\0\0\0"), tick_size: Price(1), lot_size: Quantity(1) };

pub fn create_order(
    order_id: u64,
    side: Side,
    price: u64,
    quantity: u64,
    time_in_force: TimeInForce,
) -> Action {
    let (order_id, price, quantity) = (OrderId(order_id), Some(Price(price)), Quantity(quantity));
    Action::New { order_id, side, price, quantity, time_in_force, options: OrderOptions::NONE }
}

pub fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: Side::Buy }
}

/// Sessions 0 and 1 belong to firm 0, sessions 2 and 3 to firm 1, and so on.
pub fn create_origin(session: u32, timestamp: u64) -> Origin {
    Origin {
        session: SessionId(session),
        firm: FirmId(session / 2),
        timestamp: Timestamp(timestamp),
    }
}
