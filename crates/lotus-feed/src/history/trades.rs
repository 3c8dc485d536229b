//! One page of a firm's trades, for its drop copy connection.

use super::Failure;
use super::snapshot::Snapshot;
use crate::message_log::encode_drop_copy;
use lotus_partition::{ArchivedTrades, History, HistoryError, TradePage, TradeQuery};
use lotus_protocol::{ServerMessage, TradePageEnd};
use lotus_types::{FirmId, PartitionId, RiskGroupId};

/// A `TradePageRequest`, with the scope of its login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TradeSelection {
    pub firm: FirmId,
    pub risk_group: RiskGroupId,
    pub day_number: u32,
    pub cursor: u64,
}

/// Runs in a job. It reads the archive directory only with `archived_trades`.
pub(super) fn encode_trade_page(
    (partition, history): (PartitionId, &History),
    TradeSelection { firm, risk_group, day_number, cursor }: TradeSelection,
    archived_trades: Option<&mut ArchivedTrades>,
) -> Result<Snapshot, Failure> {
    let [ended_day_number, current_day_number] = history.get_day_numbers();
    let day_number = if day_number == 0 { ended_day_number.max(1) } else { day_number };
    let cursors = history.find_trade_cursors().ok_or(Failure::Unavailable)?;
    let after_index = cursors.find_position(cursor).ok_or(Failure::HistoryLost)?;
    let query = TradeQuery { day_number, firm: Some(firm), after_index, includes_orders: false };
    let TradePage { mut sides, mut next_index, last_index, has_day_ended } = match day_number
        <= current_day_number
    {
        true if let Some(reader) = archived_trades => {
            reader.find_trades((partition, history), query)?
        }
        true => history.find_trades(query).map_err(|error| match error {
            HistoryError::Expired(_) if history.has_archive_directory() => Failure::Archived,
            error => error.into(),
        })?,
        false => {
            TradePage { sides: Vec::new(), next_index: None, last_index: 0, has_day_ended: false }
        }
    };
    let generation_id = sides.first().map(|side| side.generation_id).unwrap_or_default();
    if let Some(length) = sides.iter().position(|side| side.generation_id != generation_id) {
        sides.truncate(length);
        next_index = sides.last().map(|side| side.position);
    }
    let mut page = Snapshot::default();
    for copy in sides.iter().map(|side| side.to_drop_copy()) {
        if [RiskGroupId::NONE, history.get_risk_group(copy.session)].contains(&risk_group) {
            page.append_message(|output| encode_drop_copy(copy, output));
        }
    }
    let cursor = cursors.create_cursor(next_index.unwrap_or(last_index)).max(cursor);
    let is_last = next_index.is_none();
    let has_day_ended = has_day_ended && is_last;
    let end = TradePageEnd {
        partition,
        day_number,
        current_day_number,
        cursor,
        generation_id,
        is_last,
        has_day_ended,
    };
    page.append_message(|output| ServerMessage::TradePageComplete(end).encode(output));
    page.end_chunk();
    Ok(page)
}
