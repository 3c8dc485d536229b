//! The keys by which a chunk's index selects blocks.

use lotus_types::{
    FirmId, MAX_CLIENT_ORDER_ID_LENGTH, OrderId, ReportKind, Sequence, SessionId, Symbol,
};

/// A hash. A collision makes a reader decode a block in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub(super) u32);

impl Key {
    /// Selects the reports for which [`is_trade_report`] holds.
    pub const TRADES: Self = Self::compute(0, 0);

    /// The files store its results, so it must not depend on a library's version.
    #[inline(always)]
    const fn compute(kind: u64, value: u64) -> Self {
        const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
        let product = (value ^ (kind + 1).wrapping_mul(FACTOR)) as u128 * FACTOR as u128;
        let hash = (product >> 64) as u64 ^ product as u64;
        Self((hash ^ hash >> 32) as u32)
    }

    #[inline(always)]
    pub fn from_session(session: SessionId) -> Self {
        Self::compute(1, session.0.into())
    }

    #[inline(always)]
    pub fn from_firm(firm: FirmId) -> Self {
        Self::compute(2, firm.0.into())
    }

    /// Like [`TRADES`](Self::TRADES), for one firm.
    #[inline(always)]
    pub fn from_trading_firm(firm: FirmId) -> Self {
        Self::compute(3, firm.0.into())
    }

    /// Selects the reports for which [`get_order_ids`] has `order_id`.
    #[inline(always)]
    pub fn from_order(order_id: OrderId) -> Self {
        Self::compute(4, order_id.0)
    }

    /// Selects the `Accepted` report with `sequence`.
    #[inline(always)]
    pub fn from_entry(symbol: Symbol, sequence: Sequence) -> Self {
        Self::compute(5, u64::from_le_bytes(symbol.0) ^ sequence.0.rotate_left(40))
    }

    /// Selects the answers to the FIX requests with this `ClOrdID`.
    pub fn from_request_name(name: impl AsRef<[u8]>) -> Self {
        let (name, mut bytes) = (name.as_ref(), [0; 8 + MAX_CLIENT_ORDER_ID_LENGTH]);
        // It is the checksum with the seed 0. Starting a digest would take longer than the name.
        let checksum = match bytes.get_mut(..8 + name.len()) {
            Some(bytes) => {
                bytes[8..].copy_from_slice(name);
                crc_fast::crc32_iscsi(bytes)
            }
            None => super::chunk_file::compute_checksum(0, name),
        };
        Self::compute(6, checksum.into())
    }
}

#[inline(always)]
pub(crate) fn is_trade_report(kind: &ReportKind) -> bool {
    matches!(kind, ReportKind::Executed { .. } | ReportKind::TradeBroken(_))
}

/// Returns the id of the order before and after a report that belongs to its trace.
#[inline(always)]
pub(crate) fn get_order_ids(kind: &ReportKind) -> Option<[OrderId; 2]> {
    match *kind {
        ReportKind::Replaced { order_id, new_order_id, .. } => Some([order_id, new_order_id]),
        ReportKind::Accepted { order_id, .. }
        | ReportKind::Canceled { order_id, .. }
        | ReportKind::Executed { order_id, .. }
        | ReportKind::Triggered { order_id, .. }
        | ReportKind::Rejected { order_id, .. } => Some([order_id; 2]),
        ReportKind::TradeBroken(execution) => Some([execution.order_id; 2]),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_stored_key_of_a_request_name() {
        for name in (0..50).map(|length| "n".repeat(length)) {
            let checksum = super::super::chunk_file::compute_checksum(0, name.as_bytes());
            assert!(Key::from_request_name(&name) == Key::compute(6, checksum.into()), "{name}");
        }
    }
}
