//! A partition's table of sessions and gateways: who may send, and where reports go.

use super::attach::{IdleSession, InitialPosition};
use super::exempt_orders::ExemptOrders;
use super::firm_sessions::FirmSessions;
use super::labels::LabelTable;
use super::renames::IdHistory;
use super::session_map::{SessionKey, SessionMap};
use super::{Attach, GatewayState, Login, OutputSink, RequestCommand, RoutedReport};
use lotus_types::{
    DisconnectPolicy, FirmId, GatewayId, Quantity, Report, ReportKind, RequestId, SessionId,
    Symbol, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The state of a session that has sent a request to the partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(align(64))]
pub struct SessionRecord {
    /// The key.
    pub session: SessionId,
    pub(crate) firm: FirmId,
    pub(crate) gateway: GatewayId,
    /// Increases with every new connection and every revocation.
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
    /// Whether an order was accepted, or taken over by a login, since the last cancel on disconnect.
    pub(crate) has_new_orders: bool,
    /// Whether requests with the token of `login` take effect, which a revocation ends.
    pub(crate) accepts_token: bool,
}

impl SessionRecord {
    pub(crate) fn new(session: SessionId, firm: FirmId, gateway: GatewayId, login: Login) -> Self {
        Self {
            session,
            firm,
            gateway,
            epoch: 1,
            login,
            highest_request_id: RequestId(0),
            last_report_number: 0,
            last_report_position: 0,
            open_order_count: 0,
            cancel_on_disconnect: false,
            failover_timeout_seconds: 0,
            is_auxiliary: false,
            has_new_orders: false,
            accepts_token: true,
        }
    }

    /// Returns whether the session may have orders that a disconnect must cancel.
    #[inline]
    pub fn is_protected(&self) -> bool {
        self.cancel_on_disconnect && self.has_new_orders && self.open_order_count > 0
    }

    /// Returns the connection that attached last.
    pub fn get_login(&self) -> Login {
        self.login
    }

    /// Returns the gateway of that connection.
    pub fn get_gateway(&self) -> GatewayId {
        self.gateway
    }

    /// Returns whether that connection has [`DisconnectPolicy::Auxiliary`].
    pub fn is_auxiliary(&self) -> bool {
        self.is_auxiliary
    }

    /// Returns how long the session may stay away after a fault of the venue, if the log says so.
    pub fn get_failover_timeout_ms(&self) -> Option<u32> {
        Some(u32::from(self.failover_timeout_seconds) * 1000).filter(|&timeout| timeout > 0)
    }

    pub(crate) fn set_policy(&mut self, policy: DisconnectPolicy, rules_version: u16) {
        self.is_auxiliary = policy == DisconnectPolicy::Auxiliary;
        match policy {
            DisconnectPolicy::KeepOrders => self.cancel_on_disconnect = false,
            DisconnectPolicy::CancelOrders(timeouts) => {
                let seconds = timeouts.failover_timeout_ms.div_ceil(1000);
                self.failover_timeout_seconds = seconds.try_into().unwrap_or(u16::MAX);
                self.cancel_on_disconnect = true;
            }
            DisconnectPolicy::Auxiliary if rules_version >= 5 => {}
            DisconnectPolicy::Auxiliary => self.cancel_on_disconnect = self.is_protected(),
        }
    }
}

const _: () = assert!(size_of::<Option<SessionRecord>>() <= 64, "one cache line per session");

impl SessionKey for SessionRecord {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

/// The session of an admitted request.
pub(crate) struct Sender {
    pub firm: FirmId,
    pub open_order_count: u32,
    /// If false, [`Ledger::claim_request_id`](crate::Ledger::claim_request_id) must decide.
    pub is_id_new: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SessionTable {
    pub(crate) records: SessionMap<SessionRecord>,
    pub(crate) idle_sessions: SessionMap<IdleSession>,
    pub(crate) initial_positions: SessionMap<InitialPosition>,
    /// Of the firms that have been revoked. See [`IdleSession::revocation_count`].
    pub(crate) revocation_counts: BTreeMap<FirmId, u16>,
    pub firms: FirmSessions,
    pub(crate) gateways: Vec<GatewayState>,
    pub(crate) report_count: u64,
    pub(crate) labels: LabelTable,
    pub(crate) exempt_orders: ExemptOrders,
    /// The number that precedes the first report of a new session or firm.
    pub(crate) generation: u64,
    #[serde(deserialize_with = "crate::versioned::AddedIn::<4>::deserialize")]
    pub(crate) digest: crate::digest::OutputDigest,
    /// A snapshot has it after the ledger, because format 2 shares the layout of this table.
    #[serde(skip)]
    pub(crate) id_history: IdHistory,
}

impl SessionTable {
    #[inline]
    pub(crate) fn prefetch(&self, session: SessionId) {
        self.records.prefetch(session);
        self.id_history.prefetch_session(session);
    }

    #[inline]
    pub fn get(&self, session: SessionId) -> Option<&SessionRecord> {
        self.records.get(session)
    }

    #[inline]
    pub fn get_last_report_number(&self, session: SessionId) -> u64 {
        self.get(session).map_or(0, |record| record.last_report_number)
    }

    /// Returns the number of the session's reports in the current generation.
    pub(crate) fn count_generation_reports(&self, session: SessionId) -> u64 {
        self.get_last_report_number(session).saturating_sub(self.generation)
    }

    /// Returns the firm of a session that has a record.
    #[inline]
    pub fn get_firm(&self, session: SessionId) -> FirmId {
        self.get(session).expect("the session has a record").firm
    }

    /// Returns the firm of a session that has attached, even if it has sent no request.
    #[inline]
    pub fn find_firm(&self, session: SessionId) -> Option<FirmId> {
        let firm = self.get(session).map(|record| record.firm);
        firm.or_else(|| self.idle_sessions.get(session).map(|idle| idle.firm))
    }

    /// Returns every session that has attached, with its firm.
    pub fn list_firms(&self) -> BTreeMap<SessionId, FirmId> {
        let mut firms = BTreeMap::new();
        (self.idle_sessions)
            .scan_records(0, usize::MAX, |idle| _ = firms.insert(idle.session, idle.firm));
        self.scan_records(0, usize::MAX, |record| _ = firms.insert(record.session, record.firm));
        firms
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
    /// and changes nothing, if a later connection has attached. From rules version 5, an auxiliary
    /// one does not count.
    pub(crate) fn end_connection(&mut self, session: SessionId, epoch: u32) -> bool {
        let auxiliary_count =
            self.initial_positions.get(session).map_or(0, |it| it.auxiliary_count);
        let is_current =
            |record: &&mut SessionRecord| record.epoch.wrapping_sub(epoch) <= auxiliary_count;
        let Some(record) = self.records.get_mut(session).filter(is_current) else { return false };
        record.has_new_orders = false;
        record.cancel_on_disconnect &= !record.is_auxiliary || self.labels.rules_version >= 5;
        true
    }

    /// Voids the later requests of the session's connection. Returns whether it has a record.
    pub(crate) fn fence_session(&mut self, session: SessionId) -> bool {
        if let Some(record) = self.records.get_mut(session) {
            (record.epoch, record.accepts_token) = (record.epoch.wrapping_add(1), false);
            return true;
        }
        if let Some(idle) = self.idle_sessions.get_mut(session) {
            idle.revocation_count = idle.revocation_count.wrapping_sub(1);
        }
        false
    }

    /// Voids the later requests of the firm's connections whose sessions have no record.
    pub(crate) fn fence_idle_sessions(&mut self, firm: FirmId) {
        let count = self.revocation_counts.entry(firm).or_default();
        *count = count.wrapping_add(1);
    }

    /// Returns the number of the firm's last drop copy.
    pub fn count_firm_reports(&self, firm: FirmId) -> u64 {
        self.firms
            .count_reports(firm, |session| self.get_last_report_number(session))
            .max(self.generation)
    }

    /// Iterates over the firms and their [counts](Self::count_firm_reports). It visits every session.
    pub fn iterate_firm_report_counts(&self) -> impl Iterator<Item = (FirmId, u64)> {
        self.firms.0.keys().map(|&firm| (firm, self.count_firm_reports(firm)))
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

    #[inline(always)]
    fn get_gateway_mut(gateways: &mut Vec<GatewayState>, gateway: GatewayId) -> &mut GatewayState {
        let index = usize::from(gateway.0);
        if gateways.len() <= index {
            std::hint::cold_path();
            gateways.resize(index + 1, GatewayState::default());
        }
        &mut gateways[index]
    }

    pub(crate) fn apply_fence(&mut self, gateway: GatewayId) -> GatewayState {
        let state = Self::get_gateway_mut(&mut self.gateways, gateway);
        state.epoch = state.epoch.wrapping_add(1);
        *state
    }

    pub(crate) fn insert_record(&mut self, record: SessionRecord) -> &mut SessionRecord {
        self.firms.insert(record.firm, record.session, self.generation, self.generation);
        self.records.get_or_insert(record)
    }

    /// Gives the session's record, if it has one, to a new connection.
    pub(crate) fn move_record(
        &mut self,
        gateway: GatewayId,
        attach: &Attach,
    ) -> Option<&mut SessionRecord> {
        let Attach { session, firm, login, policy, .. } = *attach;
        let record = self.records.get_mut(session)?;
        if record.firm != firm {
            self.firms.remove(record.firm, session, record.last_report_number);
            self.firms.insert(firm, session, record.last_report_number, self.generation);
        }
        record.set_policy(policy, self.labels.rules_version);
        if !record.is_auxiliary {
            self.exempt_orders.remove_session(session);
            // The last cancel on disconnect may have left day orders that were exempt.
            record.has_new_orders |= self.labels.rules_version >= 3 && record.open_order_count > 0;
        }
        *record =
            SessionRecord { firm, gateway, login, epoch: record.epoch.wrapping_add(1), ..*record };
        Some(record)
    }

    /// Returns the firm and gateway of the command's session, if its gateway epoch is current.
    pub(crate) fn find_sender(&self, command: &RequestCommand) -> Option<(FirmId, GatewayId)> {
        let (firm, gateway) = match self.records.get(command.session) {
            Some(record) => (record.firm, record.gateway),
            None => {
                self.idle_sessions.get(command.session).map(|idle| (idle.firm, idle.gateway))?
            }
        };
        let epoch = self.gateways.get(gateway.get_index())?.epoch;
        (epoch == command.gateway_epoch).then_some((firm, gateway))
    }

    #[cold]
    fn admit_first_request(&mut self, command: &RequestCommand) -> Option<Sender> {
        self.activate_session(command.session, command.login_token)?;
        self.admit_request(command)
    }

    /// Returns the sender, if the command's connection and gateway epoch are both current.
    #[inline(always)]
    pub(crate) fn admit_request(&mut self, command: &RequestCommand) -> Option<Sender> {
        let Some(record) = self.records.get_mut(command.session) else {
            return self.admit_first_request(command);
        };
        let gateway = Self::get_gateway_mut(&mut self.gateways, record.gateway);
        let is_session_current = match self.labels.rules_version >= 2 {
            true => record.accepts_token && record.login.token == command.login_token,
            false => record.has_format_1_epoch(command.login_token),
        };
        let is_current = is_session_current && gateway.epoch == command.gateway_epoch;
        if !is_current {
            return None;
        }
        let mut is_id_new = true;
        if self.labels.rules_version >= 4 {
            is_id_new = record.try_advance_request_id(command.request_id);
        } else {
            let position = self.initial_positions.get(command.session);
            record.admit_request_id(command.request_id, position, self.labels.rules_version)?;
        }
        if let Some(label) = &command.label {
            self.labels.start_request(command, label);
        }
        Some(Sender { firm: record.firm, open_order_count: record.open_order_count, is_id_new })
    }

    /// Counts an order that enters or leaves the book without a report.
    pub(crate) fn count_unreported_order(&mut self, session: SessionId, is_new: bool) {
        let record = self.records.get_mut(session).expect("the session has a record");
        match is_new {
            true => {
                (record.open_order_count, record.has_new_orders) =
                    (record.open_order_count + 1, true)
            }
            false => record.open_order_count -= 1,
        }
    }

    /// Numbers a report for a session that has a record, and passes it to `sink`.
    #[inline(always)]
    pub(crate) fn send_report(
        &mut self,
        session: SessionId,
        timestamp: Timestamp,
        symbol: Symbol,
        kind: ReportKind,
        sink: &mut impl OutputSink,
    ) {
        let record = self.records.get_mut(session).expect("the session has a record");
        let gateway = Self::get_gateway_mut(&mut self.gateways, record.gateway);
        gateway.stream_number += 1;
        record.last_report_number += 1;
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
        if self.labels.rules_version >= 4 {
            self.digest.add_report(session, symbol, &kind);
        }
        self.report_count += 1;
        let position = self.report_count;
        let routed = RoutedReport {
            session,
            firm: record.firm,
            gateway: record.gateway,
            stream_number: gateway.stream_number,
            position,
            previous_position: std::mem::replace(&mut record.last_report_position, position),
            labels: None,
            report: Report { number: record.last_report_number, timestamp, symbol, kind },
        };
        // A reference to `routed` itself would put it on the stack, and copying it from there waits
        // for every earlier store, including those that miss the cache.
        sink.store_report(
            routed,
            #[inline(always)]
            |routed, spare_labels| {
                if record.is_auxiliary {
                    self.exempt_orders.handle_report(record, symbol, &routed.report.kind);
                }
                self.id_history.handle_report(routed, self.labels.rules_version);
                self.labels.handle_report(routed, spare_labels);
            },
        );
    }
}
