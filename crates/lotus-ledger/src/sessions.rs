//! A partition's table of sessions and gateways: who may send, and where reports go.

use super::exempt_orders::ExemptOrders;
use super::firm_sessions::FirmSessions;
use super::labels::LabelTable;
use super::session_map::{SessionKey, SessionMap};
use super::{Attach, Attached, GatewayState, Login, OutputSink, RequestCommand, RoutedReport};
use lotus_types::{
    DisconnectPolicy, FirmId, NodeId, ProtectionEvent, Quantity, Report, ReportKind, RequestId,
    SessionId, Symbol, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A session's state in one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionRecord {
    /// The key.
    pub session: SessionId,
    pub(crate) firm: FirmId,
    pub(crate) gateway: NodeId,
    /// Number of different connections that have attached.
    pub epoch: u32,
    pub(crate) login: Login,
    pub(crate) highest_request_id: RequestId,
    /// The number of its last report, or 0.
    pub last_report_number: u64,
    /// [`RoutedReport::position`] of the last report, or 0.
    pub last_report_position: u64,
    /// Its live orders.
    pub open_order_count: u32,
    pub(crate) cancel_on_disconnect: bool,
    /// Rounded up. 0 stands for the venue's default.
    pub(crate) failover_timeout_seconds: u16,
    /// Whether `login` is auxiliary. The two fields above are then an earlier login's.
    pub(crate) is_auxiliary: bool,
    /// Whether an order was accepted since the last cancel on disconnect.
    pub(crate) has_new_orders: bool,
    /// Whether the session had no request before `login` attached, and was not revoked since.
    pub(crate) is_first_use: bool,
}

impl SessionRecord {
    /// Returns whether the session may have orders that a disconnect must cancel.
    #[inline]
    pub fn is_protected(&self) -> bool {
        self.cancel_on_disconnect && self.has_new_orders && self.open_order_count > 0
    }

    /// Returns the connection that attached last.
    pub fn get_login(&self) -> Login {
        self.login
    }

    /// Returns whether that connection has [`DisconnectPolicy::Auxiliary`].
    pub fn is_auxiliary(&self) -> bool {
        self.is_auxiliary
    }

    /// Returns how long the session may stay away after a fault of the venue, if the log says so.
    pub fn get_failover_timeout_ms(&self) -> Option<u32> {
        Some(u32::from(self.failover_timeout_seconds) * 1000).filter(|&timeout| timeout > 0)
    }

    fn set_policy(&mut self, policy: DisconnectPolicy) {
        self.is_auxiliary = policy == DisconnectPolicy::Auxiliary;
        match policy {
            DisconnectPolicy::KeepOrders => self.cancel_on_disconnect = false,
            DisconnectPolicy::CancelOrders(timeouts) => {
                let seconds = timeouts.failover_timeout_ms.div_ceil(1000);
                self.failover_timeout_seconds = seconds.try_into().unwrap_or(u16::MAX);
                self.cancel_on_disconnect = true;
            }
            DisconnectPolicy::Auxiliary => self.cancel_on_disconnect = self.is_protected(),
        }
    }

    /// Returns whether `session_epoch` identifies the current connection.
    #[inline]
    fn has_epoch(&self, session_epoch: u64) -> bool {
        u64::from(self.epoch) == session_epoch
            || (self.is_first_use && self.login.get_provisional_epoch() == session_epoch)
    }
}

const _: () = assert!(size_of::<Option<SessionRecord>>() <= 64, "one cache line per session");

impl SessionKey for SessionRecord {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct SessionTable {
    pub(crate) records: SessionMap<SessionRecord>,
    pub firms: FirmSessions,
    pub(crate) gateways: Vec<GatewayState>,
    pub(crate) report_count: u64,
    pub(crate) labels: LabelTable,
    pub(crate) exempt_orders: ExemptOrders,
    /// The number that precedes the first report of a new session or firm.
    pub(crate) generation: u64,
}

impl SessionTable {
    #[inline]
    pub(crate) fn prefetch(&self, session: SessionId) {
        self.records.prefetch(session);
    }

    #[inline]
    pub fn get(&self, session: SessionId) -> Option<&SessionRecord> {
        self.records.get(session)
    }

    #[inline]
    pub fn get_last_report_number(&self, session: SessionId) -> u64 {
        self.get(session).map_or(0, |record| record.last_report_number)
    }

    /// Returns the firm of a session that has attached at some time.
    #[inline]
    pub fn get_firm(&self, session: SessionId) -> FirmId {
        self.get(session).expect("the session has attached").firm
    }

    /// See [`SessionMap::scan_records`].
    pub fn scan_records(
        &self,
        cursor: usize,
        slot_count: usize,
        visit: impl FnMut(&SessionRecord),
    ) -> Option<usize> {
        self.records.scan_records(cursor, slot_count, visit)
    }

    /// Records that the orders of the connection with `epoch` are being canceled. Returns false,
    /// and changes nothing, if a later connection has attached.
    pub(crate) fn end_connection(&mut self, session: SessionId, epoch: u32) -> bool {
        let record = self.records.get_mut(session).filter(|record| record.epoch == epoch);
        let Some(record) = record else { return false };
        record.has_new_orders = false;
        record.cancel_on_disconnect &= !record.is_auxiliary;
        true
    }

    /// Voids the later requests of the session's connection. Returns whether it has had one.
    pub(crate) fn fence_session(&mut self, session: SessionId) -> bool {
        self.records
            .get_mut(session)
            .map(|record| {
                (record.epoch, record.is_first_use) = (record.epoch.wrapping_add(1), false)
            })
            .is_some()
    }

    /// Returns the number of the firm's last drop copy.
    pub fn count_firm_reports(&self, firm: FirmId) -> u64 {
        self.firms
            .count_reports(firm, |session| self.get_last_report_number(session))
            .max(self.generation)
    }

    /// Returns the number of the firm's last drop copy before the current trading day.
    pub fn count_earlier_firm_reports(&self, firm: FirmId) -> u64 {
        self.firms.count_earlier_reports(firm).unwrap_or(self.generation)
    }

    /// Raises the last number of each session and firm to `generation`, and returns the old ones.
    pub(crate) fn start_generation(
        &mut self,
        generation: u64,
    ) -> (BTreeMap<SessionId, u64>, BTreeMap<FirmId, u64>) {
        let mut numbers = BTreeMap::new();
        self.scan_records(0, usize::MAX, |record| {
            numbers.insert(record.session, record.last_report_number);
        });
        for &session in numbers.keys() {
            self.records.get_mut(session).expect("the scan found it").last_report_number =
                generation;
        }
        self.generation = generation;
        let firm_numbers = self.firms.start_generation(generation, |session| numbers[&session]);
        (numbers, firm_numbers)
    }

    #[inline]
    pub fn get_report_count(&self) -> u64 {
        self.report_count
    }

    fn get_gateway_mut(gateways: &mut Vec<GatewayState>, gateway: NodeId) -> &mut GatewayState {
        let index = usize::from(gateway.0);
        if gateways.len() <= index {
            gateways.resize(index + 1, GatewayState::default());
        }
        &mut gateways[index]
    }

    pub(crate) fn apply_fence(&mut self, gateway: NodeId) -> GatewayState {
        let state = Self::get_gateway_mut(&mut self.gateways, gateway);
        state.epoch = state.epoch.wrapping_add(1);
        *state
    }

    /// Attaches a login with a higher epoch. Repeating the current attach changes nothing.
    pub(crate) fn apply_attach(
        &mut self,
        attach: Attach,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        let Attach { session, firm, gateway, login, policy } = attach;
        let event = ProtectionEvent::Attached { session, firm, policy };
        let is_new = self.get(session).is_none();
        if is_new {
            self.firms.insert(firm, session, self.generation, self.generation);
            sink.handle_protection(timestamp, event);
        }
        let record = self.records.get_or_insert(SessionRecord {
            session,
            firm,
            gateway,
            epoch: 1,
            login,
            highest_request_id: RequestId(0),
            last_report_number: self.generation,
            last_report_position: 0,
            open_order_count: 0,
            cancel_on_disconnect: false,
            failover_timeout_seconds: 0,
            is_auxiliary: false,
            has_new_orders: false,
            is_first_use: true,
        });
        if is_new {
            record.set_policy(policy);
        }
        if (record.gateway, record.login) != (gateway, login) {
            if login.epoch <= record.login.epoch {
                return sink.handle_supersede(gateway, session, record.login);
            }
            if record.gateway != gateway {
                sink.handle_supersede(record.gateway, session, login);
            }
            if record.firm != firm {
                self.firms.remove(record.firm, session, record.last_report_number);
                self.firms.insert(firm, session, record.last_report_number, self.generation);
            }
            sink.handle_protection(timestamp, event);
            record.set_policy(policy);
            if !record.is_auxiliary {
                self.exempt_orders.remove_session(session);
            }
            *record = SessionRecord {
                firm,
                gateway,
                login,
                epoch: record.epoch.wrapping_add(1),
                is_first_use: record.highest_request_id == RequestId(0),
                ..*record
            };
        }
        let attached = Attached {
            session,
            token: login.token,
            session_epoch: record.epoch.into(),
            last_report_number: record.last_report_number,
            highest_request_id: record.highest_request_id,
            is_first_use: record.is_first_use,
        };
        sink.handle_attach(gateway, attached);
    }

    /// Returns the sender's firm and its number of live orders, if the command's session and
    /// gateway epochs are both current.
    #[inline(always)]
    pub fn admit_request(&mut self, command: &RequestCommand) -> Option<(FirmId, u32)> {
        let record = self.records.get_mut(command.session)?;
        let gateway = Self::get_gateway_mut(&mut self.gateways, record.gateway);
        let is_session_current = record.has_epoch(command.session_epoch);
        let is_current = is_session_current && gateway.epoch == command.gateway_epoch;
        if !is_current && !gateway.is_admitted_by_bug(command.gateway_epoch, is_session_current) {
            return None;
        }
        record.highest_request_id = record.highest_request_id.max(command.request_id);
        if let Some(label) = &command.label {
            self.labels.start_request(command, label);
        }
        Some((record.firm, record.open_order_count))
    }

    /// Numbers a report for a session that has attached at some time.
    #[inline(always)]
    pub(crate) fn number_report(
        &mut self,
        session: SessionId,
        timestamp: Timestamp,
        symbol: Symbol,
        kind: ReportKind,
    ) -> RoutedReport {
        let record = self.records.get_mut(session).expect("the session has attached");
        let gateway = Self::get_gateway_mut(&mut self.gateways, record.gateway);
        gateway.stream_number += 1;
        record.last_report_number += 1;
        if record.is_auxiliary {
            self.exempt_orders.handle_report(record, symbol, &kind);
        }
        match kind {
            ReportKind::Accepted { .. } => {
                record.open_order_count += 1;
                record.has_new_orders = true;
            }
            ReportKind::Canceled { .. }
            | ReportKind::Executed { open_quantity: Quantity(0), .. } => {
                record.open_order_count -= 1;
            }
            _ => {}
        }
        self.report_count += 1;
        let report = Report { number: record.last_report_number, timestamp, symbol, kind };
        RoutedReport {
            session,
            gateway: record.gateway,
            stream_number: gateway.stream_number,
            position: self.report_count,
            previous_position: std::mem::replace(
                &mut record.last_report_position,
                self.report_count,
            ),
            labels: self.labels.handle_report(session, &report),
            report,
        }
    }
}
