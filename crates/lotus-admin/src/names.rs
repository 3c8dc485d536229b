//! Checks the firms, sessions and symbols that an operator has typed.

use crate::{Directory, ReferenceFiles};
use anyhow::{Result, ensure};
use lotus_access::RecordKey;
use lotus_config::ClusterConfig;
use lotus_types::{FirmId, OperatorAction, SessionId, Symbol};

/// Fails if `action` names a firm, session or symbol that does not exist.
pub fn check_action(config: &ClusterConfig, action: OperatorAction) -> Result<()> {
    // The files usually suffice, and asking the cluster can wait for a paused node.
    let (_, session, symbol) = list_names(action);
    let files = match (session, symbol) {
        (Some(_), _) if matches!(action, OperatorAction::MassCancel { .. }) => {
            let files = ReferenceFiles::load(config);
            return (files.and_then(|files| check_names(&files.create_directory(), action)))
                .or_else(|_| check_names(&Directory::fetch_with_logins(config)?, action));
        }
        (_, Some(_)) => ReferenceFiles::load_without_logins(config),
        (_, None) => lotus_config::read_firms(&config.firms_file)
            .map(|firms| ReferenceFiles { firms: Some(firms), ..Default::default() })
            .map_err(Into::into),
    };
    (files.and_then(|files| check_names(&files.create_directory(), action)))
        .or_else(|_| check_names(&Directory::fetch_summary(config, symbol)?, action))
}

fn list_names(action: OperatorAction) -> (Option<FirmId>, Option<SessionId>, Option<Symbol>) {
    match action {
        OperatorAction::KillSwitch { firm, .. } => (Some(firm), None, None),
        OperatorAction::MassCancel { firm, session, symbol } => (firm, session, symbol),
        OperatorAction::CancelOrder { symbol, session, .. }
        | OperatorAction::CancelListedOrder { symbol, session, .. }
        | OperatorAction::CancelTracedOrder { symbol, session, .. } => {
            (None, Some(session), Some(symbol))
        }
        OperatorAction::SetReferencePrice { symbol, .. } => (None, None, Some(symbol)),
    }
}

/// Like [`check_action`], against `directory`. A mistyped id would otherwise look like a success.
pub fn check_names(directory: &Directory, action: OperatorAction) -> Result<()> {
    let (firm, session, symbol) = list_names(action);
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
