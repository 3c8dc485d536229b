//! The NVDA sample: add (`A`), cancel (`C`), reduce (`R`) and trade (`T`) rows.
//!
//! A fill is a `C` or `R` row followed by a `T` row with the same time and id. Incoming orders are
//! not recorded, so each fill becomes an immediate-or-cancel order. Its limit is the resting order's
//! price, because some trades print at a price that the visible book does not offer.

use crate::writer::{ScriptWriter, convert_price};
use anyhow::{Context, Result, bail};
use csv::StringRecord;
use lotus_types::Side;
use std::{io::Read, str::FromStr};

pub fn convert_events(input: impl Read, writer: &mut ScriptWriter) -> Result<()> {
    writer.symbol = "NVDA";
    let mut reader = csv::ReaderBuilder::new().flexible(true).from_reader(input);
    let mut rows = reader.records().collect::<Result<Vec<_>, _>>()?.into_iter().peekable();
    while let Some(row) = rows.next() {
        let trade = rows.next_if(|next| {
            matches!((row.get(0), next.get(0)), (Some("C" | "R"), Some("T")))
                && (row.get(1), row.get(2)) == (next.get(1), next.get(2))
        });
        let line = row.position().map_or(0, csv::Position::line);
        convert_row(&row, trade.as_ref(), writer).with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

fn get_field(row: &StringRecord, index: usize) -> Result<&str> {
    row.get(index).with_context(|| format!("field {} is missing", index + 1))
}

fn parse_number<T: FromStr>(row: &StringRecord, index: usize) -> Result<T> {
    let text = get_field(row, index)?;
    text.parse().ok().with_context(|| format!("{text:?} is not a valid number"))
}

fn convert_row(
    row: &StringRecord,
    trade: Option<&StringRecord>,
    writer: &mut ScriptWriter,
) -> Result<()> {
    let (time_ms, id) = (parse_number(row, 1)?, parse_number(row, 2)?);
    match (&row[0], writer.orders.get(&id).copied(), trade) {
        ("A", ..) => {
            let side = match get_field(row, 5)? {
                "BID" => Side::Buy,
                "ASK" => Side::Sell,
                text => bail!("{text:?} is not BID or ASK"),
            };
            let price = convert_price(parse_number(row, 3)?);
            let order = writer.write_new(time_ms, side, Some(price), parse_number(row, 4)?, "day");
            writer.orders.insert(id, order);
        }
        ("T", ..) => writer.skip_row("a trade that removes nothing from the visible book"),
        ("C" | "R", None, _) => writer.skip_row("the order was never added"),
        ("C" | "R", Some(mut maker), Some(trade)) => {
            let price = convert_price(parse_number(trade, 3)?);
            let quantity = parse_number(trade, 4)?;
            let side = if maker.side == Side::Buy { Side::Sell } else { Side::Buy };
            let taker = writer.write_new(time_ms, side, maker.price, quantity, "ioc");
            writer.write_fill(price, quantity, maker, taker);
            maker.executed_quantity += quantity;
            writer.orders.insert(id, maker);
        }
        ("C", Some(order), None) => writer.write_cancel(time_ms, order),
        ("R", Some(order), None) => {
            let price = order.price.expect("every added order has a price");
            writer.write_replace(time_ms, id, price, parse_number(row, 3)?);
        }
        (kind, ..) => bail!("{kind:?} is not A, C, R or T"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_fills_into_immediate_orders_and_compresses_time() {
        let input = "type,time,id,price,size,type\n\
            A,1000,90,1.05E+01,300,BID\n\
            R,1005,90,200\nT,1005,90,10.5,100,TRUE\n\
            T,1005,77,10.6,50\n\
            R,1001,90,150\n\
            C,9000,90\n";
        let mut writer = crate::writer::create_test_writer();

        convert_events(input.as_bytes(), &mut writer).unwrap();

        let expected = [
            "0,0,0,new,1,,NVDA,B,105000,300,day",
            "500000,0,0,new,2,,NVDA,S,105000,100,ioc",
            "501000,0,0,replace,1,3,NVDA,B,105000,250,",
            "1501000,0,0,cancel,3,,NVDA,B,,,",
        ];
        assert_eq!(writer.script.lines().skip(1).collect::<Vec<_>>(), expected);
        assert!(writer.fills.ends_with("\n105000,100,1,2\n"), "{}", writer.fills);
        assert_eq!(writer.skipped_counts.values().sum::<u64>(), 1);
    }
}
