//! Checks the firms, sessions and symbols that an operator has typed.

use crate::{Directory, ReferenceFiles};
use anyhow::{Result, ensure};
use lotus_access::RecordKey;
use lotus_config::ClusterConfig;
use lotus_types::OperatorAction;

/// Fails if `action` names a firm, session or symbol that does not exist.
pub fn check_action(config: &ClusterConfig, action: OperatorAction) -> Result<()> {
    // The files usually suffice, and asking the cluster can wait for a paused node.
    let has_session = matches!(action, OperatorAction::MassCancel { session: Some(_), .. });
    let (load_files, fetch_directory): (fn(_) -> _, fn(_) -> _) = match has_session {
        true => (ReferenceFiles::load, Directory::fetch_with_logins),
        false => (ReferenceFiles::load_without_logins, Directory::fetch),
    };
    (load_files(config).and_then(|files| check_names(&files.create_directory(), action)))
        .or_else(|_| check_names(&fetch_directory(config)?, action))
}

/// Like [`check_action`], against `directory`. A mistyped id would otherwise look like a success.
pub fn check_names(directory: &Directory, action: OperatorAction) -> Result<()> {
    let (firm, session, symbol) = match action {
        OperatorAction::KillSwitch { firm, .. } => (Some(firm), None, None),
        OperatorAction::MassCancel { firm, session, symbol } => (firm, session, symbol),
        OperatorAction::CancelOrder { symbol, session, .. }
        | OperatorAction::CancelListedOrder { symbol, session, .. } => {
            (None, Some(session), Some(symbol))
        }
        OperatorAction::SetReferencePrice { symbol, .. } => (None, None, Some(symbol)),
    };
    if let Some(session) = session {
        ensure!(
            directory.find_record(RecordKey::Login(session)).is_some(),
            "session {session} does not exist; see `lotus admin logins`"
        );
    }
    if let Some(symbol) = symbol {
        ensure!(
            directory.find_record(RecordKey::Instrument(symbol)).is_some(),
            "the symbol {symbol} is not listed; see `lotus admin instruments`"
        );
    }
    firm.map_or(Ok(()), |firm| directory.find_firm(firm).map(drop))
}
