//! Reads the checkpoints of formats 1 to 3. Their bounds can only grow in the conversion.

use super::checkpoint::{Checkpoint, Position};
use super::request_bounds::{RequestBounds, SkippedReports, get_max_sending_time};
use lotus_types::Timestamp;
use serde::Deserialize;

/// A whole checkpoint of format 1 or 2, and the start of one of format 3.
#[derive(Deserialize)]
struct Numbers {
    next_outbound: u32,
    start_day: u64,
    start_report_numbers: Vec<u64>,
    confirmed: Position,
}

/// The fields after these covered copies of the requests in `bounds` under new numbers.
#[derive(Deserialize)]
struct Format3Fields {
    highest_login_epoch: u64,
    logon_number: u32,
    /// Pairs of `SendingTime` and `MsgSeqNum`. A restart or skipped reports added `u32::MAX`.
    bounds: [(u64, u32); 4],
    /// Bounds the `SendingTime` of the requests of earlier formats.
    legacy_time: u64,
    highest_logon_number: u32,
}

pub(super) fn decode_checkpoint(
    bytes: &[u8],
    wall_time: Timestamp,
) -> postcard::Result<Checkpoint> {
    let (Numbers { next_outbound, start_day, start_report_numbers, confirmed }, rest) =
        postcard::take_from_bytes(bytes)?;
    let mut checkpoint =
        Checkpoint { next_outbound, confirmed, ..Checkpoint::new(start_day, start_report_numbers) };
    // Formats 1 and 2 have no bounds, and their request ids can be below `SendingTime`.
    let mut skip_time = get_max_sending_time(wall_time);
    if !rest.is_empty() {
        let (fields, _): (Format3Fields, _) = postcard::take_from_bytes(rest)?;
        checkpoint.highest_login_epoch = fields.highest_login_epoch;
        checkpoint.logon_number = fields.logon_number;
        checkpoint.highest_logon_number = fields.highest_logon_number;
        skip_time = fields.legacy_time;
        for (sending_time, number) in fields.bounds {
            match number {
                u32::MAX => skip_time = skip_time.max(sending_time),
                _ => checkpoint.omitted_requests.raise_to(RequestBounds { number, sending_time }),
            }
        }
    }
    checkpoint.omitted_requests.raise_to(RequestBounds { number: 0, sending_time: skip_time });
    checkpoint.skipped_reports = SkippedReports::with_unstored_ranges(skip_time);
    Ok(checkpoint)
}
