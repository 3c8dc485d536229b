//! Sessions, their firms and the gateways in format 1.

use super::labels::LabelTable;
use super::{convert_items, convert_values};
use crate::{Login, firm_sessions, sessions};
use lotus_types::{FirmId, GatewayId, RequestId, SessionId};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub(super) struct SessionTable {
    records: Vec<SessionRecord>,
    firms: BTreeMap<FirmId, Firm>,
    gateways: Vec<GatewayState>,
    report_count: u64,
    labels: LabelTable,
}

impl From<SessionTable> for sessions::SessionTable {
    fn from(old: SessionTable) -> Self {
        Self {
            records: convert_items(old.records),
            firms: firm_sessions::FirmSessions(convert_values(old.firms)),
            gateways: convert_items(old.gateways),
            report_count: old.report_count,
            generation: 0,
            labels: old.labels.into(),
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct SessionRecord {
    session: SessionId,
    firm: FirmId,
    gateway: GatewayId,
    epoch: u32,
    login: Login,
    highest_request_id: RequestId,
    last_report_number: u64,
    last_report_position: u64,
    open_order_count: u32,
    cancel_on_disconnect: bool,
    has_new_orders: bool,
    is_first_use: bool,
}

impl From<SessionRecord> for sessions::SessionRecord {
    fn from(old: SessionRecord) -> Self {
        Self {
            session: old.session,
            firm: old.firm,
            gateway: old.gateway,
            epoch: old.epoch,
            login: old.login,
            highest_request_id: old.highest_request_id,
            last_report_number: old.last_report_number,
            last_report_position: old.last_report_position,
            open_order_count: old.open_order_count,
            cancel_on_disconnect: old.cancel_on_disconnect,
            failover_timeout_seconds: 0,
            is_auxiliary: false,
            has_new_orders: old.has_new_orders,
            accepts_token: old.is_first_use,
        }
    }
}

#[derive(Deserialize)]
struct Firm {
    sessions: Vec<SessionId>,
    report_offset: u64,
    earlier_report_count: u64,
}

impl From<Firm> for firm_sessions::Firm {
    fn from(old: Firm) -> Self {
        Self {
            sessions: old.sessions,
            report_offset: old.report_offset,
            earlier_report_count: old.earlier_report_count,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct GatewayState {
    epoch: u32,
    stream_number: u64,
}

impl From<GatewayState> for crate::GatewayState {
    fn from(old: GatewayState) -> Self {
        Self { epoch: old.epoch, stream_number: old.stream_number }
    }
}
