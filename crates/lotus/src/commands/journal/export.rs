//! The CSV formats of `lotus journal export`. No field needs quoting: symbols hold no separator.

use crate::output::format_time_in_force;
use anyhow::Result;
use lotus_admin::OpenedJournals;
use lotus_partition::audit::AuditError;
use lotus_types::{
    Action, AppliedRequest, CancelReason, FeedEvent, FeedMessage, FirmId, JournalRecord, OrderId,
    OrderOptions, PartitionId, ProtectionAction, ProtectionEvent, RejectReason, Report, ReportKind,
    Sequence, SessionId, Side, Symbol, TimeInForce,
};
use std::collections::{HashMap, HashSet};
use std::fmt::{self, Display};
use std::io::{self, BufWriter, Write};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Kind {
    /// Every applied member request, in script format, with its sequence number.
    Commands,
    /// Every trade that has not been broken, with both orders.
    Trades,
    /// Every applied member request, with its order options and the reason for a rejection.
    Requests,
    /// Every phase change, uncross and closing price.
    Phases,
}

impl Kind {
    pub fn get_header(self) -> &'static str {
        match self {
            Self::Commands => {
                "time_ns,session,firm,action,order_id,new_order_id,symbol,side,price,quantity,time_in_force,sequence"
            }
            Self::Requests => {
                "time_ns,session,firm,action,order_id,new_order_id,symbol,side,price,quantity,time_in_force,sequence,\
             post_only,display_quantity,self_trade_prevention,reject_reason,\
             stop_price,min_quantity,self_trade_group,account_number,short_sale,capacity,expire_date"
            }
            Self::Phases => "time_ns,symbol,sequence,event,price,quantity",
            Self::Trades => {
                "symbol,sequence,price,quantity,maker_session,maker_order_id,taker_session,taker_order_id"
            }
        }
    }
}

pub fn write_rows(opened: &OpenedJournals, kind: Kind) -> Result<()> {
    let journals = &opened.journals;
    let mut output = BufWriter::with_capacity(1 << 20, io::stdout().lock());
    writeln!(output, "{}", kind.get_header())?;
    for partition in opened.iterate_partitions() {
        let (mut written, mut maker) = (Ok(()), None);
        let mut firms = journals.load_initial_firms(partition)?;
        let broken_trades = match kind {
            Kind::Trades => find_broken_trades(opened, partition)?,
            _ => HashSet::new(),
        };
        let result = journals.replay_partition(partition, |record| match (kind, record) {
            _ if written.is_err() => {}
            (
                Kind::Commands,
                JournalRecord::Request(applied) | JournalRecord::QuoteAction(applied),
            ) if !applied.request.symbol.is_reserved()
                && applied.outcome != Err(RejectReason::UnknownSymbol) =>
            {
                written = write_script_command(&mut output, applied);
            }
            (
                Kind::Requests,
                JournalRecord::Request(applied) | JournalRecord::QuoteAction(applied),
            ) if !applied.request.symbol.is_reserved() => {
                written = write_request(&mut output, &applied);
            }
            (Kind::Phases, JournalRecord::Feed(message)) if !message.symbol.is_reserved() => {
                written = write_phase(&mut output, &message);
            }
            (_, JournalRecord::Protection(_, ProtectionEvent::Attached { session, firm, .. })) => {
                firms.insert(session, firm);
            }
            (Kind::Commands, JournalRecord::Report(session, report))
                if !report.symbol.is_reserved() =>
            {
                written = write_protective_cancel(&mut output, session, &firms, &report);
            }
            (Kind::Trades, JournalRecord::Report(session, report))
                if !report.symbol.is_reserved() =>
            {
                written = write_trade(&mut output, session, &report, &broken_trades, &mut maker);
            }
            _ => {}
        });
        match result {
            Err(error @ AuditError::AwaitingSkip { .. }) => eprintln!("warning: {error}"),
            result => result?,
        }
        written?;
    }
    Ok(output.flush()?)
}

/// A break follows its trade in the log, so it takes a replay of its own to know it in time.
fn find_broken_trades(
    opened @ OpenedJournals { journals, day_parts, .. }: &OpenedJournals,
    partition: PartitionId,
) -> Result<HashSet<(Symbol, Sequence)>> {
    let (mut trades, mut has_day_end_record) = (HashSet::new(), false);
    let mut visit = |record| {
        has_day_end_record |= matches!(record, JournalRecord::DayEnded(_));
        if let JournalRecord::Feed(message) = record
            && let FeedEvent::TradeBroken { trade_sequence } = message.event
        {
            trades.insert((message.symbol, trade_sequence));
        }
    };
    let mut has_day_ended = false;
    if let Some(parts) = day_parts {
        has_day_ended = parts.replay_to_day_end(journals, partition, &mut visit)?;
    } else {
        match journals.replay_partition(partition, &mut visit) {
            Err(AuditError::AwaitingSkip { .. }) => {}
            result => result?,
        }
    }
    if !has_day_ended && let Err(error) = opened.replay_later_directories(partition, visit) {
        eprintln!(
            "warning: the rest of this day cannot be read for partition {partition}, and may \
             break some of these trades: {error:#}"
        );
    }
    if (day_parts.is_some() && !has_day_ended) || (opened.is_piece && !has_day_end_record) {
        eprintln!(
            "warning: the rest of this day is not archived here for partition {partition}, and may \
             break some of these trades"
        );
    }
    // The trade can be in an earlier part of a day whose journal was cut.
    for (symbol, sequence) in &trades {
        eprintln!("warning: trade {symbol}#{sequence} was broken; remove it from earlier exports");
    }
    Ok(trades)
}

/// Displays `None` as an empty field.
struct Field<T>(Option<T>);

impl<T: Display> Display for Field<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(formatter))
    }
}

fn write_command(
    output: &mut impl Write,
    applied: &AppliedRequest,
    new_name: &'static str,
) -> io::Result<()> {
    let AppliedRequest { timestamp, session, firm, request, outcome, .. } = applied;
    let action = format_named_action(request.symbol, request.action, new_name);
    let sequence = Field(outcome.ok().filter(|sequence| sequence.0 > 0));
    write!(output, "{timestamp},{session},{firm},{action},{sequence}")
}

/// Formats the script's columns from `action` to `time_in_force`.
pub fn format_action(symbol: Symbol, action: Action) -> impl Display {
    format_named_action(symbol, action, "new")
}

/// `new_name` is the `action` of a new order.
fn format_named_action(symbol: Symbol, action: Action, new_name: &'static str) -> impl Display {
    let (name, side, new_order_id, price, quantity, time_in_force) = match action {
        Action::New { side, price, quantity, time_in_force, .. } => {
            (new_name, Some(side), None, price, Some(quantity), Some(time_in_force))
        }
        Action::Cancel { side, .. } => ("cancel", Some(side), None, None, None, None),
        Action::Replace { new_order_id, side, price, quantity, .. } => {
            ("replace", Some(side), Some(new_order_id), Some(price), Some(quantity), None)
        }
        Action::MassQuote { .. } => ("mass_quote", None, None, None, None, None),
        Action::Protection(action) => {
            let (name, side) = match action {
                ProtectionAction::MassCancel { scope: lotus_types::CancelScope::Quotes, side } => {
                    ("quote_cancel", side)
                }
                ProtectionAction::SetQuoteLimits(_) => ("set_quote_limits", None),
                ProtectionAction::ResetQuoteProtection { .. } => ("reset_quote_protection", None),
                ProtectionAction::MassCancel { side, .. } => ("mass_cancel", side),
                ProtectionAction::KillSwitch { is_engaged: true } => ("engage_kill_switch", None),
                ProtectionAction::KillSwitch { is_engaged: false } => ("release_kill_switch", None),
                ProtectionAction::OrderStatus { .. } => ("status", None),
                ProtectionAction::KillSwitchStatus => ("kill_switch_status", None),
                ProtectionAction::GroupKillSwitch { is_engaged: true, .. } => {
                    ("engage_group_kill_switch", None)
                }
                ProtectionAction::GroupKillSwitch { is_engaged: false, .. } => {
                    ("release_group_kill_switch", None)
                }
                ProtectionAction::SetLimit { .. } => ("set_limit", None),
                ProtectionAction::RiskStatus { .. } => ("risk_status", None),
                ProtectionAction::MassStatus { side } => ("mass_status", side),
            };
            (name, side, None, None, None, None)
        }
    };
    let time_in_force = time_in_force.map(format_time_in_force);
    fmt::from_fn(move |formatter| {
        write!(
            formatter,
            "{name},{},{},{symbol},{},{},{},{}",
            action.get_order_id(),
            Field(new_order_id),
            Field(side.map(format_side)),
            Field(price),
            Field(quantity),
            Field(time_in_force),
        )
    })
}

pub fn write_request(output: &mut impl Write, applied: &AppliedRequest) -> io::Result<()> {
    write_command(output, applied, "new")?;
    let options = match applied.request.action {
        Action::New { options, .. } => Some(options),
        _ => None,
    };
    let terms = options.unwrap_or_default().terms;
    let [min_quantity, group, account_number] =
        [terms.min_quantity, terms.self_trade_group, terms.account_number]
            .map(|value| Field(Some(value).filter(|&value| value > 0)));
    writeln!(
        output,
        ",{},{},{},{},{},{min_quantity},{group},{account_number},{},{},{}",
        Field(options.map(|options| options.is_post_only)),
        Field(options.map(|options| options.display_quantity).filter(|&quantity| quantity > 0)),
        Field(options.and_then(|options| options.self_trade_prevention)),
        Field(applied.outcome.err().map(|reason| format!("{reason:?}"))),
        Field(terms.is_stop().then_some(terms.stop_price)),
        Field(terms.short_sale),
        Field(terms.capacity),
        Field(terms.expire_date.to_option())
    )
}

fn write_phase(output: &mut impl Write, message: &FeedMessage) -> io::Result<()> {
    let FeedMessage { timestamp, symbol, sequence, event, .. } = *message;
    let (name, price, quantity) = match event {
        FeedEvent::PhaseChanged { phase } => (phase.to_string(), None, None),
        FeedEvent::Uncrossed { auction, price, quantity } => {
            (format!("{auction}-uncross"), Some(price), Some(quantity))
        }
        FeedEvent::TradeBroken { trade_sequence } => {
            return writeln!(output, "{timestamp},{symbol},{trade_sequence},broken-trade,,");
        }
        FeedEvent::DayEnded { closing_price } => ("end-of-day".to_owned(), closing_price, None),
        _ => return Ok(()),
    };
    writeln!(output, "{timestamp},{symbol},{sequence},{name},{},{}", Field(price), Field(quantity))
}

/// A script has no dates and no auctions. The expiry of a good-till-date order is a `cancel` row.
fn write_script_command(output: &mut impl Write, mut applied: AppliedRequest) -> io::Result<()> {
    let mut new_name = "new";
    if let Action::New { time_in_force, options, order_id, .. } = &mut applied.request.action {
        let OrderOptions { display_quantity, is_post_only, self_trade_prevention, terms } =
            *options;
        // A script has no columns for these, and its reader refuses both names.
        if terms.is_stop() {
            new_name = "new_stop";
        } else if display_quantity > 0
            || is_post_only && !order_id.is_quote()
            || self_trade_prevention.is_some()
            || terms.min_quantity > 0
            || terms.self_trade_group > 0
        {
            new_name = "new_with_options";
        }
        if time_in_force.is_auction_only() {
            return Ok(());
        } else if *time_in_force == TimeInForce::GoodTillDate {
            *time_in_force = TimeInForce::GoodTillCancel;
        }
    }
    write_command(output, &applied, new_name).and_then(|()| writeln!(output))
}

fn format_side(side: Side) -> &'static str {
    if side == Side::Buy { "B" } else { "S" }
}

/// Writes a `cancel` row for an order that a mass cancel, a kill switch, a disconnect or the end of
/// the day removed, so that the rows still replay in a plain book.
fn write_protective_cancel(
    output: &mut impl Write,
    session: SessionId,
    firms: &HashMap<SessionId, FirmId>,
    Report { timestamp, symbol, kind, .. }: &Report,
) -> io::Result<()> {
    use CancelReason::{
        CreditLimit, Disconnected, Expired, Halt, KillSwitch, MassCancel, Operator, QuoteProtection,
    };
    let ReportKind::Canceled {
        sequence,
        order_id,
        side,
        reason:
            MassCancel | Disconnected | KillSwitch | Operator | Expired | Halt | QuoteProtection
            | CreditLimit,
        ..
    } = *kind
    else {
        return Ok(());
    };
    let (firm, side) = (Field(firms.get(&session)), format_side(side));
    writeln!(
        output,
        "{timestamp},{session},{firm},cancel,{order_id},,{symbol},{side},,,,{sequence}"
    )
}

/// A trade is two reports in a row: the maker's, which `maker` keeps, and then the taker's.
/// In an auction the buyer's comes first, so the buyer is in the maker's columns.
pub fn write_trade(
    output: &mut impl Write,
    session: SessionId,
    report: &Report,
    broken_trades: &HashSet<(Symbol, Sequence)>,
    maker: &mut Option<(SessionId, OrderId)>,
) -> io::Result<()> {
    let ReportKind::Executed { sequence, order_id, price, quantity, .. } = report.kind else {
        return Ok(());
    };
    if broken_trades.contains(&(report.symbol, sequence)) {
        return Ok(());
    }
    let Some((maker_session, maker_order_id)) = maker.take() else {
        *maker = Some((session, order_id));
        return Ok(());
    };
    let symbol = report.symbol;
    writeln!(
        output,
        "{symbol},{sequence},{price},{quantity},{maker_session},{maker_order_id},{session},{order_id}"
    )
}
