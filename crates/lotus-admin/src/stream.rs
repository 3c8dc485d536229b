//! Reads all of a venue's trades or order events through the read-only routes of the admin API.

use crate::AdminClient;
use anyhow::{Context, Result, ensure};
use lotus_partition::{HistoryIdentity, TradePage, TradeQuery, TradeSide};
use lotus_types::{PartitionId, ReportKind, SessionId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The answer to `POST /stream/{partition}`, which for `day_number` 0 only states the current day.
#[derive(Serialize, Deserialize)]
pub struct StreamPage {
    /// The day that was read.
    pub day_number: u32,
    /// The history that was read.
    pub history: HistoryIdentity,
    /// The reports.
    pub page: TradePage,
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
    history: HistoryIdentity,
    position: StreamPosition,
    /// The position at the last report that was yielded. If another history has that report, it has
    /// all earlier ones, but may differ from there on.
    last_report: Option<(StreamPosition, ReportIdentity)>,
}

/// Polls the nodes, and moves to another when one cannot answer.
pub struct StreamReader {
    clients: Vec<AdminClient>,
    includes_orders: bool,
    /// How long all nodes may fail.
    timeout: Duration,
    /// The client that has answered last, for each partition.
    client_indexes: Vec<usize>,
}

impl StreamReader {
    /// Asks one of `clients` for the number of partitions.
    pub fn connect(
        clients: Vec<AdminClient>,
        includes_orders: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let mut reader = Self { clients, includes_orders, timeout, client_indexes: vec![0] };
        let partition_count: u16 = reader.send_request(0, |client| client.get_json("/stream"))?;
        reader.client_indexes = (0..partition_count.into()).collect();
        Ok(reader)
    }

    /// Returns the number of partitions.
    pub fn get_partition_count(&self) -> usize {
        self.client_indexes.len()
    }

    fn send_request<T: DeserializeOwned>(
        &mut self,
        partition_index: usize,
        send: impl Fn(&AdminClient) -> Result<T>,
    ) -> Result<T> {
        let (index, start) = (&mut self.client_indexes[partition_index], Instant::now());
        loop {
            let mut errors = Vec::new();
            for _ in &self.clients {
                match send(&self.clients[*index % self.clients.len()]) {
                    Ok(answer) => return Ok(answer),
                    Err(error) => errors.push(format!("{error:#}")),
                }
                *index += 1;
            }
            ensure!(start.elapsed() < self.timeout, "no node answers:\n{}", errors.join("\n"));
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    fn fetch_page(
        &mut self,
        partition: PartitionId,
        day_number: u32,
        after_index: u64,
    ) -> Result<StreamPage> {
        let query = TradeQuery {
            day_number,
            firm: None,
            after_index,
            includes_orders: self.includes_orders,
        };
        let path = format!("/stream/{partition}");
        self.send_request(partition.0.into(), |client| client.post_json(&path, &query))
    }

    /// Returns a cursor for each partition, at the start of `first_day_number`. The default is the
    /// earliest day that a partition is in.
    pub fn create_cursors(
        &mut self,
        first_day_number: Option<u32>,
    ) -> Result<Vec<PartitionCursor>> {
        let partitions = (0..self.get_partition_count() as u16).map(PartitionId);
        let pages = partitions.map(|it| self.fetch_page(it, 0, 0)).collect::<Result<Vec<_>>>()?;
        let current_day_number = pages.iter().map(|page| page.day_number).min();
        let day_number = first_day_number.or(current_day_number).unwrap_or(1);
        let position = StreamPosition { day_number, ..Default::default() };
        let create_cursor =
            |StreamPage { history, .. }| PartitionCursor { history, position, last_report: None };
        Ok(pages.into_iter().map(create_cursor).collect())
    }

    /// Moves `cursor` to `history`, which may differ from the cursor's from `changed_day_number` on.
    /// Fails if it lacks a report that was yielded.
    fn change_history(
        &mut self,
        partition: PartitionId,
        cursor: &mut PartitionCursor,
        history: HistoryIdentity,
        changed_day_number: u32,
    ) -> Result<()> {
        match cursor.last_report.filter(|(it, _)| it.day_number >= changed_day_number) {
            Some((position, identity)) => {
                let mut has_survived = false;
                if position.day_number == changed_day_number {
                    let answer = self.fetch_page(partition, changed_day_number, identity.0 - 1)?;
                    if history.find_first_changed_day(&answer.history).is_some() {
                        // The next page compares the cursor with that history.
                        return Ok(());
                    }
                    has_survived = answer.page.sides.first().map(identify_report) == Some(identity);
                }
                ensure!(
                    has_survived,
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
        cursor.history = history;
        Ok(())
    }

    /// Passes the next events of `partition` and their day to `visit`, until that returns false after
    /// one. `cursor` follows them. Returns whether more are ready.
    pub fn read_events(
        &mut self,
        partition: PartitionId,
        cursor: &mut PartitionCursor,
        mut visit: impl FnMut(u32, StreamEvent) -> Result<bool>,
    ) -> Result<bool> {
        // The sides of a trade are consecutive, but a page can end between them.
        let (mut after_index, mut first_side) =
            (cursor.position.report_position, None::<TradeSide>);
        loop {
            let StreamPage { day_number, history, page } =
                self.fetch_page(partition, cursor.position.day_number, after_index)?;
            if let Some(changed_day_number) = cursor.history.find_first_changed_day(&history) {
                self.change_history(partition, cursor, history, changed_day_number)?;
                return Ok(true);
            }
            // A replica that lags must not hide the days that were read.
            if history.day_number >= cursor.history.day_number {
                cursor.history = history;
            }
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
            match (&first_side, page.next_index) {
                (Some(_), Some(next_index)) => after_index = next_index,
                (Some(_), None) => return Ok(false),
                (None, _) if page.has_day_ended => {
                    visit(day_number, StreamEvent::DayEnded(cursor.position.totals))?;
                    (cursor.position.day_number, cursor.position.totals) =
                        (day_number + 1, DayTotals::default());
                    return Ok(true);
                }
                (None, next_index) => {
                    cursor.position.report_position =
                        cursor.position.report_position.max(page.last_index);
                    return Ok(next_index.is_some());
                }
            }
        }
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
