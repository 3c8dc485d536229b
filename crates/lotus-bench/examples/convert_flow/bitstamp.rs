//! The Bitstamp sample: `created`, `changed` and `deleted` order rows, and a list of trades.
//!
//! Incoming orders are recorded, so the script enters them and leaves the matching to the venue.
//! Rows that only show a fill are dropped. Quantities are in units of 1e-8 BTC.

use crate::writer::{ScriptWriter, convert_price};
use anyhow::Result;
use lotus_types::Side;
use serde::Deserialize;
use std::{collections::HashSet, io::Read};

/// The feed shows a market order as a bid at this price or an offer at 0.
const MARKET_BID_PRICE: f64 = 999_999_999.0;

#[derive(Deserialize)]
struct OrderRow {
    id: u64,
    exchange_timestamp: u64,
    price: f64,
    volume: f64,
    action: Change,
    direction: Direction,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Change {
    Created,
    Changed,
    Deleted,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    #[serde(alias = "buy")]
    Bid,
    #[serde(alias = "sell")]
    Ask,
}

#[derive(Deserialize)]
struct TradeRow {
    price: f64,
    amount: f64,
    buy_order_id: u64,
    sell_order_id: u64,
    /// Side of the incoming order.
    side: Direction,
}

fn convert_quantity(bitcoins: f64) -> u64 {
    (bitcoins * 1e8).round() as u64
}

pub fn convert_events(
    orders: impl Read,
    trades: impl Read,
    writer: &mut ScriptWriter,
) -> Result<()> {
    writer.symbol = "BTC/USD";
    let trades: Vec<TradeRow> =
        csv::Reader::from_reader(trades).deserialize().collect::<Result<_, _>>()?;
    let traded_ids: HashSet<u64> =
        trades.iter().flat_map(|trade| [trade.buy_order_id, trade.sell_order_id]).collect();
    for row in csv::Reader::from_reader(orders).deserialize() {
        let row: OrderRow = row?;
        convert_row(&row, traded_ids.contains(&row.id), writer);
    }
    for trade in trades {
        let [maker, taker] = match trade.side {
            Direction::Bid => [trade.sell_order_id, trade.buy_order_id],
            Direction::Ask => [trade.buy_order_id, trade.sell_order_id],
        }
        .map(|id| writer.orders.get(&id).copied());
        let (price, quantity) = (convert_price(trade.price), convert_quantity(trade.amount));
        match maker.zip(taker) {
            Some((maker, taker)) => writer.write_fill(price, quantity, maker, taker),
            None => writer.skip_row("a trade of an order that was never created"),
        }
    }
    Ok(())
}

fn convert_row(row: &OrderRow, has_traded: bool, writer: &mut ScriptWriter) {
    let (time_ms, price) = (row.exchange_timestamp, convert_price(row.price));
    let quantity = convert_quantity(row.volume);
    match (&row.action, writer.orders.get(&row.id).copied()) {
        (Change::Created, _) => {
            let (side, is_market) = match row.direction {
                Direction::Bid => (Side::Buy, row.price == MARKET_BID_PRICE),
                Direction::Ask => (Side::Sell, row.price == 0.0),
            };
            let (limit, time_in_force) =
                if is_market { (None, "ioc") } else { (Some(price), "day") };
            let order = writer.write_new(time_ms, side, limit, quantity, time_in_force);
            writer.orders.insert(row.id, order);
        }
        (_, None) => writer.skip_row("the order was never created"),
        (Change::Changed, _) if has_traded => writer.skip_row("a fill"),
        (Change::Deleted, _) if quantity == 0 => writer.skip_row("a fill"),
        (Change::Changed, _) => writer.write_replace(time_ms, row.id, price, quantity),
        (Change::Deleted, Some(order)) => writer.write_cancel(time_ms, order),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enters_incoming_orders_and_drops_the_rows_of_fills() {
        let orders = "id,timestamp,exchange_timestamp,price,volume,action,direction\n\
            70,0,100,500.0,0.5,created,ask\n\
            80,0,101,999999999.0,2.6e-06,created,bid\n\
            70,0,101,500.0,0.4999974,changed,ask\n\
            80,0,101,500.0,0.0,deleted,bid\n\
            60,0,102,400.0,1.0,deleted,bid\n\
            70,0,103,500.0,0.4999974,deleted,ask\n";
        let trades = "price,amount,buy_order_id,sell_order_id,side\n500.0,2.6e-06,80,70,buy\n";
        let mut writer = crate::writer::create_test_writer();

        convert_events(orders.as_bytes(), trades.as_bytes(), &mut writer).unwrap();

        let expected = [
            "0,0,0,new,1,,BTC/USD,S,5000000,50000000,day",
            "100000,0,0,new,2,,BTC/USD,B,,260,ioc",
            "300000,0,0,cancel,1,,BTC/USD,S,,,",
        ];
        assert_eq!(writer.script.lines().skip(1).collect::<Vec<_>>(), expected);
        assert!(writer.fills.ends_with("\n5000000,260,1,2\n"), "{}", writer.fills);
    }
}
