//! Streams the output of `lotus journal export` to the checkers.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use csv::ByteRecord;

use crate::cluster::Cluster;
use crate::pipeline::Recorder;
use crate::population::{FIRM_COUNT, get_firm};
use crate::record::{
    Action, JournalRow, NewOrder, OrderConditions, Record, Request, SelfTradePrevention, Side,
    Symbol, TimeInForce,
};
use crate::workload::EXPIRE_DATE;

const REQUEST_COLUMNS: &str = "symbol,time_ns,session,firm,action,order_id,new_order_id,side,price,\
    quantity,time_in_force,sequence,post_only,display_quantity,self_trade_prevention,\
    stop_price,min_quantity,self_trade_group,expire_date";
const TRADE_COLUMNS: &str =
    "symbol,sequence,price,quantity,maker_session,maker_order_id,taker_session,taker_order_id";

pub fn export_requests(cluster: &Cluster, recorder: Recorder) -> Result<()> {
    export_rows(cluster, recorder, "requests", REQUEST_COLUMNS, parse_request)
}

pub fn export_trades(cluster: &Cluster, recorder: Recorder) -> Result<()> {
    export_rows(cluster, recorder, "trades", TRADE_COLUMNS, parse_trade)
}

/// `parse_row` gets the fields that `columns` names, of which the first is the symbol.
fn export_rows<const COUNT: usize>(
    cluster: &Cluster,
    mut recorder: Recorder,
    kind: &str,
    columns: &str,
    parse_row: fn(Symbol, [&[u8]; COUNT]) -> Option<JournalRow>,
) -> Result<()> {
    let mut command = cluster.create_command(&format!("journal export --kind {kind}"));
    let mut child = command.stdout(Stdio::piped()).spawn()?;
    let stdout = child.stdout.take().expect("stdout is piped");
    // Returning closes the pipe, which ends the child after an error.
    let read_rows = move || {
        let mut reader = csv::ReaderBuilder::new().buffer_capacity(1 << 16).from_reader(stdout);
        let header = reader.headers()?;
        let indexes = columns.split(',').map(|name| header.iter().position(|field| field == name));
        let indexes: Vec<_> = indexes
            .collect::<Option<_>>()
            .with_context(|| format!("expected {columns}, got {header:?}"))?;
        let mut row = ByteRecord::new();
        while reader.read_byte_record(&mut row)? {
            let fields = std::array::from_fn(|index| &row[indexes[index]]);
            let symbol = Symbol::parse(fields[0]).context("a symbol exceeds 32 bytes")?;
            // The market makers and the broker have their own checks.
            let is_omitted = match kind {
                "requests" => parse_number(fields[3]) > Some(FIRM_COUNT),
                _ => symbol.is_in_product(),
            };
            if is_omitted {
                continue;
            }
            let parsed =
                parse_row(symbol, fields).with_context(|| format!("unexpected row {row:?}"))?;
            recorder.push(recorder.get_partition(symbol), Record::Journal(parsed));
        }
        anyhow::Ok(())
    };
    let (result, status) = (read_rows(), child.wait()?);
    result.with_context(|| format!("cannot read the output of {command:?}"))?;
    ensure!(status.success(), "{command:?} failed ({status})");
    Ok(())
}

fn parse_number<Number: std::str::FromStr>(field: &[u8]) -> Option<Number> {
    str::from_utf8(field).ok()?.parse().ok()
}

fn parse_trade(symbol: Symbol, fields: [&[u8]; 8]) -> Option<JournalRow> {
    let [sequence, price, quantity] = [1, 2, 3].map(|index| parse_number(fields[index]));
    let [maker, taker] =
        [4, 6].map(|index| parse_number(fields[index]).zip(parse_number(fields[index + 1])));
    Some(JournalRow::Trade {
        symbol,
        sequence: sequence?,
        price: price?,
        quantity: quantity?,
        orders: [maker?, taker?],
    })
}

fn parse_request(symbol: Symbol, fields: [&[u8]; 19]) -> Option<JournalRow> {
    let [_, time, session, firm, action, order_id, new_order_id, side, rest @ ..] = fields;
    let [rest @ .., stop_price, min_quantity, group, expire_date] = rest;
    let [price, quantity, time_in_force, sequence, post_only, display_quantity, mode] = rest;
    let session =
        parse_number(session).filter(|&session| parse_number(firm) == Some(get_firm(session)))?;
    let [order_id, price, quantity] = [order_id, price, quantity].map(parse_number);
    let (id, action) = match action {
        b"new" => {
            let order = NewOrder {
                price,
                quantity: quantity?,
                time_in_force: match time_in_force {
                    b"day" => TimeInForce::Day,
                    b"gtc" => TimeInForce::GoodTillCancel,
                    b"gtd" => TimeInForce::GoodTillDate,
                    b"close" => TimeInForce::AtTheClose,
                    b"ioc" => TimeInForce::ImmediateOrCancel,
                    b"fok" => TimeInForce::FillOrKill,
                    _ => return None,
                },
                display_quantity: parse_number(display_quantity).unwrap_or(0),
                conditions: OrderConditions {
                    stop_price: parse_number(stop_price).unwrap_or(0),
                    min_quantity: parse_number(min_quantity).unwrap_or(0),
                    self_trade_group: parse_number(group).unwrap_or(0),
                    expire_date: if expire_date == EXPIRE_DATE.1 { EXPIRE_DATE.0 } else { 0 },
                },
                is_post_only: post_only == b"true",
                self_trade_prevention: match mode {
                    b"" => SelfTradePrevention::Default,
                    b"off" => SelfTradePrevention::Off,
                    b"cancel-incoming" => SelfTradePrevention::CancelIncoming,
                    b"cancel-resting" => SelfTradePrevention::CancelResting,
                    b"cancel-both" => SelfTradePrevention::CancelBoth,
                    _ => return None,
                },
            };
            (order_id?, Action::New(order))
        }
        b"replace" => (
            parse_number(new_order_id)?,
            Action::Replace {
                order_id: order_id?,
                price: price?,
                quantity: quantity?,
                keeps_id: parse_number(new_order_id) == order_id,
            },
        ),
        b"cancel" => (0, Action::Cancel { order_id: order_id? }),
        b"mass_cancel" => (0, Action::MassCancel),
        b"engage_kill_switch" => (0, Action::KillSwitch { is_engaged: true }),
        b"release_kill_switch" => (0, Action::KillSwitch { is_engaged: false }),
        _ => return None,
    };
    let side = match action {
        Action::MassCancel | Action::KillSwitch { .. } => Side::Buy,
        _ => Side::parse_letter(side)?,
    };
    let (sequence, timestamp) = parse_number(sequence).zip(parse_number(time)).unwrap_or_default();
    Some(JournalRow::Request {
        session,
        request: Request { id, symbol, side, action },
        sequence,
        timestamp,
    })
}
