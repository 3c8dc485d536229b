//! Reads from the history what the ledger lacks on the [day of an upgrade](lotus_ledger::UpgradeDay).

use crate::history::{ArchivedTrades, HistoryError};
use crate::{History, Partition, TradeQuery};
use lotus_ledger::encoding::decode_sequence;
use lotus_ledger::{Command, EntryHeader, UpgradeCommand};
use lotus_runtime::{Job, JobQueue, Waker};
use lotus_types::{BusinessDate, PartitionId, ReportKind, RiskScope, charge_reductions};
use std::collections::BTreeMap;
use std::ops::ControlFlow;

const SCOPES_PER_COMMAND: usize = 256;

/// The trades that a search has summed so far.
#[derive(Default)]
pub(super) struct TradeSums {
    /// The position of the last report that it has examined.
    position: u64,
    values: BTreeMap<RiskScope, u128>,
    /// Set once the retained history has turned out to start too late.
    archived_trades: Option<Box<ArchivedTrades>>,
}

/// A leader's search. Its results depend only on the log, so any leader can continue their commands.
#[derive(Default)]
pub(super) enum UpgradeSearch {
    #[default]
    Idle,
    ReadingDate(Job<Option<BusinessDate>>),
    /// Each job reads one page of trades, unless it has failed.
    Summing(Job<(TradeSums, Result<(), HistoryError>)>),
    Paused(TradeSums),
    /// The start of the day cannot be read. The next leader tries again.
    Failed,
}

impl UpgradeSearch {
    /// Takes the next step, if this replica serves and its ledger lacks something.
    pub fn poll(&mut self, partition: &Partition, waker: Waker) {
        let state = partition.read_serving_ledger(|ledger| {
            let trades = ledger.upgrade_day.uncounted_trades.as_ref();
            let day_number = ledger.trading_day.get_day_number();
            let range = trades.map(|it| (day_number, it.report_count, it.next_index));
            (ledger.upgrade_day.needs_opening_date, range)
        });
        *self = match state.unwrap_or_default() {
            (true, _) => std::mem::take(self).find_date(partition, waker),
            (false, Some(range)) => std::mem::take(self).sum_trades(range, partition, waker),
            (false, None) => Self::Idle,
        };
    }

    fn find_date(self, partition: &Partition, waker: Waker) -> Self {
        let Self::ReadingDate(job) = self else {
            return partition.capture_history().map_or(Self::Idle, |history| {
                let read = move || find_first_date(&history);
                Self::ReadingDate(partition.system.spawn_job(JobQueue::Scan, waker, read))
            });
        };
        let Some(result) = job.try_take() else { return Self::ReadingDate(job) };
        propose_command(partition, UpgradeCommand::SetOpeningDate(result.ok().flatten()));
        Self::Idle
    }

    fn sum_trades(
        self,
        (day_number, end_position, start_index): (u32, u64, usize),
        partition: &Partition,
        waker: Waker,
    ) -> Self {
        let mut sums = match self {
            Self::Summing(job) => match job.try_take() {
                None => return Self::Summing(job),
                Some(Ok((sums, Ok(())))) => sums,
                Some(Ok((sums, Err(error)))) if error.is_temporary() => return Self::Paused(sums),
                Some(Ok((_, Err(error)))) => {
                    let partition = partition.id;
                    tracing::warn!(%partition, %error, "a first credit limit grants nothing until the day ends, because the trades before the upgrade cannot be read");
                    return Self::Failed;
                }
                Some(Err(_)) => return Self::Idle,
            },
            Self::Paused(sums) => sums,
            Self::Failed => return Self::Failed,
            Self::Idle | Self::ReadingDate(_) => TradeSums::default(),
        };
        if sums.position >= end_position {
            propose_command(partition, sums.create_command(start_index));
        } else if let Some(history) = partition.capture_history() {
            // The archive directory may hang.
            let queue =
                if sums.archived_trades.is_some() { JobQueue::Export } else { JobQueue::Scan };
            let id = partition.id;
            return Self::Summing(partition.system.spawn_job(queue, waker, move || {
                let result = sums.add_page((id, &history), day_number, end_position);
                (sums, result)
            }));
        }
        Self::Paused(sums)
    }
}

fn propose_command(partition: &Partition, command: UpgradeCommand) {
    partition.propose_commands(|_, _| [Command::CompleteUpgrade(Box::new(command))]);
}

/// The end of the day waits for the result, so a history that cannot be read now gives `None`.
fn find_first_date(history: &History) -> Option<BusinessDate> {
    let mut date = None;
    let result = history.log.visit_entries(1, |entry| {
        if let Ok((EntryHeader::Commands { timestamp }, _)) = decode_sequence::<_, ()>(&entry.data)
        {
            date = Some(BusinessDate::from_timestamp(timestamp));
        }
        Ok(if date.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    });
    result.ok().and(date)
}

impl TradeSums {
    fn add_page(
        &mut self,
        (partition, history): (PartitionId, &History),
        day_number: u32,
        end_position: u64,
    ) -> Result<(), HistoryError> {
        let query = TradeQuery {
            day_number,
            firm: None,
            after_index: self.position,
            includes_orders: false,
        };
        let page = match &mut self.archived_trades {
            Some(reader) => reader.find_trades((partition, history), query)?,
            None => match history.find_trades(query) {
                Err(HistoryError::Expired(_)) if history.has_archive_directory() => {
                    self.archived_trades = Some(Box::default());
                    return Ok(());
                }
                result => result?,
            },
        };
        for side in page.sides.iter().take_while(|side| side.position <= end_position) {
            if let ReportKind::Executed { price, quantity, .. } = side.execution.report.kind {
                let scope =
                    RiskScope { firm: side.firm, risk_group: history.get_risk_group(side.session) };
                *self.values.entry(scope).or_default() +=
                    u128::from(price.0) * u128::from(quantity.0);
            }
        }
        self.position = page.next_index.unwrap_or(end_position);
        Ok(())
    }

    fn create_command(&self, start_index: usize) -> UpgradeCommand {
        charge_reductions(start_index / 16);
        let values = self.values.iter().skip(start_index).take(SCOPES_PER_COMMAND);
        let values = Vec::from_iter(values.map(|(&scope, &value)| (scope, value)));
        let is_last = start_index + values.len() >= self.values.len();
        UpgradeCommand::AddTrades { start_index, values, is_last }
    }
}
