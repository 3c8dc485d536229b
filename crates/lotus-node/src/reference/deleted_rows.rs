//! The commands for a partition's sessions and instruments whose rows or records are gone.

use super::partitions::SESSION_BATCH_LENGTH;
use lotus_access::{RecordKey, Reference};
use lotus_ledger::{
    Attach, AttachBatch, Command, Ledger, Login, MarketCommand, ProtectionCommand, SessionRecord,
};
use lotus_types::{DisconnectPolicy, FirmId};

/// In format 1, a session whose row had another firm moved there at its next login. An auxiliary
/// attach does that, and leaves its orders and their cancel on disconnect as they are.
fn create_move(record: &SessionRecord, firm: FirmId) -> Command {
    let login = Login { epoch: record.get_login().epoch.saturating_add(1), token: 0 };
    let (session, policy) = (record.session, DisconnectPolicy::Auxiliary);
    let attaches = vec![Attach { session, firm, login, policy, last_report_number: 0 }];
    Command::Attach(record.get_gateway(), AttachBatch { serials: 0..0, attaches })
}

/// In format 1, deleting a row from the files left its orders in the book. This cancels them before
/// the partition first trades under the control group's settings. Returns the next cursor.
pub(super) fn remove_deleted_rows(
    reference: &Reference,
    ledger: &Ledger,
    cursor: usize,
    commands: &mut Vec<Command>,
) -> Option<usize> {
    let (mut sessions, mut has_suspended_orders) = (Vec::new(), false);
    let next_cursor = ledger.sessions.scan_records(cursor, SESSION_BATCH_LENGTH, |record| {
        let (session, firm) = (record.session, ledger.sessions.get_firm(record.session));
        let login = reference.logins.find_record(session);
        if record.open_order_count > 0 && login.is_some_and(|login| login.is_suspended()) {
            tracing::warn!(%session, "halting the partition, because a suspended login has orders");
            has_suspended_orders = true;
        }
        match login {
            Some(login) if login.firm == firm => return,
            Some(login) => {
                tracing::warn!(%session, from = %firm, to = %login.firm, "moving a session to another firm");
                return commands.push(create_move(record, login.firm));
            }
            None if record.open_order_count == 0 => return,
            None => tracing::warn!(%session, "canceling the orders of a deleted login"),
        }
        sessions.push(session);
    });
    if !sessions.is_empty() {
        commands.push(Command::Protection(ProtectionCommand::Revoke(sessions.into())));
    }
    if has_suspended_orders || next_cursor.is_none() {
        halt_instruments(reference, ledger, has_suspended_orders, commands);
    }
    if next_cursor.is_none() {
        delist_unrecorded_instruments(reference, ledger, commands);
    }
    next_cursor
}

/// Halts each instrument that has a [`MissingRow`](lotus_access::MissingRow) and, with `halts_all`, the
/// others too. Unlike a cancel, that loses nothing if the operator keeps the record.
fn halt_instruments(
    reference: &Reference,
    ledger: &Ledger,
    halts_all: bool,
    commands: &mut Vec<Command>,
) {
    for (index, symbol) in (0..).zip(ledger.get_instruments().iter().map(|listed| listed.symbol)) {
        if reference.find_record(RecordKey::MissingInstrumentRow(symbol)).is_some() {
            tracing::warn!(%symbol, "halting an instrument that has no row");
            commands.push(Command::Market(MarketCommand::Halt(index)));
        } else if halts_all && !symbol.is_reserved() {
            commands.push(Command::Market(MarketCommand::HaltWithAll(index)));
        }
    }
}

/// Delists the instruments whose rows were deleted, or whose records a forced recovery has discarded.
pub(super) fn delist_unrecorded_instruments(
    reference: &Reference,
    ledger: &Ledger,
    commands: &mut Vec<Command>,
) {
    for symbol in ledger.get_instruments().iter().map(|instrument| instrument.symbol) {
        if reference.find_record(RecordKey::Instrument(symbol)).is_none() {
            tracing::warn!(%symbol, "delisting a deleted instrument");
            commands.push(Command::Protection(ProtectionCommand::Delist(symbol)));
        }
    }
}
