//! Reads all of a venue's trades or order events through the read-only routes of the admin API.

mod reader;
#[cfg(test)]
mod tests;

pub use reader::StreamReader;

use anyhow::{Context, Result, ensure};
use lotus_partition::{HistoryIdentity, TradePage, TradeQuery, TradeSide};
use lotus_types::{PartitionId, ReportKind, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

/// Starts the error of a node that has a current replica, but cannot read the requested history.
pub const REPLAY_ERROR_PREFIX: &str = "cannot replay the journal";

/// The answer to `POST /stream/{partition}`, which for `day_number` 0 only states the current day.
#[derive(Serialize, Deserialize)]
pub struct StreamPage {
    /// The day that was read.
    pub day_number: u32,
    /// The history that was read.
    pub history: HistoryIdentity,
    /// The reports.
    pub page: TradePage,
    /// False if the replica accepts orders, and therefore has everything that any other has had.
    #[serde(default)]
    pub may_lag: bool,
}

/// The trades of one partition's day that stand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayTotals {
    /// Their number.
    pub trade_count: u64,
    /// The sum of their quantities.
    pub quantity: u128,
    /// The sum of their prices times their quantities, in the unit of prices.
    pub value: u128,
}

/// What a [`StreamReader`] yields.
pub enum StreamEvent<'a> {
    /// Both sides of a trade, or of its break.
    Trade([&'a TradeSide; 2]),
    /// A report about an order, if those were requested.
    Order(&'a TradeSide),
    /// The partition's day has ended.
    DayEnded(DayTotals),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StreamPosition {
    day_number: u32,
    /// The partition's reports up to this one were examined.
    report_position: u64,
    totals: DayTotals,
}

/// Identifies a report in any history.
type ReportIdentity = (u64, SessionId, u64, Timestamp);

fn identify_report(side: &TradeSide) -> ReportIdentity {
    (side.position, side.session, side.execution.report.number, side.execution.report.timestamp)
}

/// How far a reader has come in one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionCursor {
    /// The default until the partition has answered.
    history: HistoryIdentity,
    position: StreamPosition,
    /// The position at the last report that was yielded. If another history has that report, it has
    /// all earlier ones, but may differ from there on.
    last_report: Option<(StreamPosition, ReportIdentity)>,
}

/// Turns the pages of one partition into events. It does no I/O.
struct PartitionReader {
    partition: PartitionId,
    includes_orders: bool,
    cursor: PartitionCursor,
    /// The sides of a trade are consecutive, but a page can end between them. This is the first, and
    /// the start of the next page.
    first_side: Option<(TradeSide, u64)>,
    /// Another history, in which the next page looks for the last report that was yielded.
    unverified_history: Option<HistoryIdentity>,
}

impl PartitionReader {
    fn new(partition: PartitionId, includes_orders: bool, cursor: PartitionCursor) -> Self {
        Self { partition, includes_orders, cursor, first_side: None, unverified_history: None }
    }

    /// Returns the query whose answer [`handle_page`](Self::handle_page) needs next.
    fn create_query(&self) -> TradeQuery {
        let PartitionCursor { position, last_report, .. } = self.cursor;
        let (day_number, after_index) = match (last_report, &self.first_side) {
            (Some((position, identity)), _) if self.unverified_history.is_some() => {
                (position.day_number, identity.0 - 1)
            }
            (_, Some((_, after_index))) => (position.day_number, *after_index),
            (_, None) => (position.day_number, position.report_position),
        };
        TradeQuery { day_number, firm: None, after_index, includes_orders: self.includes_orders }
    }

    /// Fails if `answer` may lack a yielded report only because its replica lags.
    fn check_replica(&self, answer: &StreamPage) -> Result<()> {
        let history = &self.cursor.history;
        ensure!(
            !answer.may_lag
                || *history == HistoryIdentity::default()
                || history.find_first_changed_day(&answer.history).is_none()
                || !answer.history.may_precede(history),
            "this replica of partition {} may lag behind the cursor, which only the leader can tell",
            self.partition
        );
        Ok(())
    }

    /// Moves the cursor to the history of `answer`, which may differ from the cursor's from
    /// `changed_day_number` on. Fails if it lacks a report that was yielded.
    fn change_history(&mut self, answer: StreamPage, changed_day_number: u32) -> Result<()> {
        let (partition, cursor) = (self.partition, &mut self.cursor);
        self.first_side = None;
        let is_verification = (self.unverified_history.take())
            .is_some_and(|history| history.find_first_changed_day(&answer.history).is_none());
        match cursor.last_report.filter(|(it, _)| it.day_number >= changed_day_number) {
            Some((position, _))
                if position.day_number == changed_day_number && !is_verification =>
            {
                self.unverified_history = Some(answer.history);
                return Ok(());
            }
            Some((position, identity)) => {
                ensure!(
                    position.day_number == changed_day_number
                        && answer.page.sides.first().map(identify_report) == Some(identity),
                    "a restore or forced recovery of partition {partition} has discarded events that \
                     were printed; discard those of day {changed_day_number} and later, delete the \
                     cursor, and start again with --from-day {changed_day_number}"
                );
                cursor.position = position;
            }
            // Nothing was yielded from that day on, but the new history can have reports there.
            None if cursor.position.day_number >= changed_day_number => {
                cursor.position =
                    StreamPosition { day_number: changed_day_number, ..Default::default() };
            }
            None => {}
        }
        cursor.history = answer.history;
        Ok(())
    }

    /// Passes the events of `answer` and their day to `visit`, until that returns false after one.
    /// The cursor follows them. Returns whether more are ready.
    fn handle_page(
        &mut self,
        answer: StreamPage,
        mut visit: impl FnMut(u32, StreamEvent) -> Result<bool>,
    ) -> Result<bool> {
        if self.cursor.history == HistoryIdentity::default() || self.cursor.position.day_number == 0
        {
            self.cursor.history = answer.history.clone();
        }
        if let Some(day_number) = self.cursor.history.find_first_changed_day(&answer.history) {
            return self.change_history(answer, day_number).map(|()| true);
        } else if self.unverified_history.take().is_some() {
            // This page of the cursor's own history starts before the cursor.
            return Ok(true);
        } else if self.cursor.position.day_number == 0 {
            return Ok(false);
        }
        let (StreamPage { day_number, history, page, .. }, cursor) = (answer, &mut self.cursor);
        // A replica that lags must not hide the days that were read.
        if history.day_number >= cursor.history.day_number {
            cursor.history = history;
        }
        let mut first_side = self.first_side.take().map(|(side, _)| side);
        for side in page.sides {
            let other_side = first_side.take();
            let event = match &other_side {
                _ if self.includes_orders => StreamEvent::Order(&side),
                Some(other_side) => {
                    add_trade(&mut cursor.position.totals, [other_side, &side])?;
                    StreamEvent::Trade([other_side, &side])
                }
                None => {
                    first_side = Some(side);
                    continue;
                }
            };
            let should_continue = visit(day_number, event)?;
            cursor.position.report_position = side.position;
            cursor.last_report = Some((cursor.position, identify_report(&side)));
            if !should_continue {
                return Ok(true);
            }
        }
        match first_side {
            Some(_) => self.first_side = first_side.zip(page.next_index),
            None if page.has_day_ended => {
                visit(day_number, StreamEvent::DayEnded(cursor.position.totals))?;
                (cursor.position.day_number, cursor.position.totals) =
                    (day_number + 1, DayTotals::default());
                return Ok(true);
            }
            None => {
                cursor.position.report_position =
                    cursor.position.report_position.max(page.last_index)
            }
        }
        Ok(page.next_index.is_some())
    }
}

/// Adds a trade, or subtracts a broken one.
fn add_trade(totals: &mut DayTotals, sides: [&TradeSide; 2]) -> Result<()> {
    let [first, second] = sides.map(|side| match side.execution.report.kind {
        ReportKind::Executed { sequence, price, quantity, .. } => {
            Some((1, sequence, price, quantity))
        }
        ReportKind::TradeBroken(it) => Some((-1, it.trade_sequence, it.price, it.quantity)),
        _ => None,
    });
    let (sign, _, price, quantity) = (first.filter(|_| first == second))
        .with_context(|| format!("the node sent {sides:?} as the sides of a trade"))?;
    let quantity = i128::from(sign) * i128::from(quantity.0);
    totals.trade_count = totals.trade_count.saturating_add_signed(sign);
    totals.quantity = totals.quantity.saturating_add_signed(quantity);
    totals.value = totals.value.saturating_add_signed(quantity * i128::from(price.0));
    Ok(())
}
