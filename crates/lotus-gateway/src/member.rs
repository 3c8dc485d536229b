//! The state of one logged-in connection. Its logic is in `attachment.rs` and `requests.rs`.

use super::Gateway;
use super::adapter::Adapter;
use super::aliases::Aliases;
use super::attachment::Attachment;
use super::hub::{ConnectionRecord, HubEntry};
use super::moves::MovePhase;
use super::presence::LeaseGuard;
use super::read_lock::ReadLock;
use super::route::Route;
use super::session::Session;
use super::throttle::Throttle;
use super::window::FirmWindows;
use lotus_access::{Connection, Grant, Logout};
use lotus_ledger::{Attach, Login};
use lotus_protocol::{LOGIN_EPOCH_MARGIN, LogoutReason, PartitionPosition, ServerMessage};
use lotus_runtime::{Address, Time};
use lotus_types::{
    DisconnectPolicy, FirmId, GatewayId, OrderId, PartitionId, RequestId, SessionId, Symbol,
    charge_reductions,
};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// The longest that a deferred message waits for other output.
const MAX_DEFERRAL: Duration = Duration::from_millis(20);
const LOGIN_REDUCTIONS: usize = 64;

pub(super) struct Member {
    pub gateway: Rc<Gateway>,
    pub connection: Rc<Connection>,
    /// Takes the output instead of the connection, unless the protocol is the native one.
    pub adapter: Option<Box<Adapter>>,
    pub session: SessionId,
    pub firm: FirmId,
    pub login: Login,
    /// Bounds the epochs of the programs that are known to have taken the session, and of their
    /// reconnects. It is 0 if there is none.
    pub successor_epoch: u64,
    /// A front end sets it before [`start`](Self::start).
    pub policy: DisconnectPolicy,
    /// `None` before the start, and for an auxiliary login.
    pub lease_guard: Option<Box<LeaseGuard>>,
    /// `None` once a partition has attached the login, and for an auxiliary one.
    pub waiting_login: Option<super::waiting_logins::WaitingLogin>,
    /// Whether a partition has refused the login, so that it must have no further effect.
    pub is_refused: bool,
    /// That of the last `GatewayList` sent. `None` for FIX, which lacks it and `MoveRequest`.
    pub listing_revision: Option<u32>,
    pub move_phase: MovePhase,
    pub grant: Box<Grant>,
    pub throttle: Option<Box<Throttle>>,
    /// The process of a FIX connection that a native one at this gateway outranks. Until it
    /// [registers](Self::register_connection), it is in `Gateway::pending_logons`.
    pub unregistered_address: Option<Address<Session>>,
    /// `None` until it has registered.
    pub hub_entry: Option<HubEntry>,
    /// The attacher's number for this connection, from [`start`](Self::start) on.
    pub serial: Option<u64>,
    /// Indexed by partition.
    pub attachments: Box<[Attachment]>,
    pub read_lock: ReadLock,
    pub windows: FirmWindows,
    /// `None` until a replace changes an order's id.
    pub aliases: Option<Box<Aliases>>,
    /// `None` until the first mass quote.
    pub quote_entries: Option<Box<super::quotes::QuoteEntries>>,
    pub stated_names: Option<Box<super::stated_names::StatedNames>>,
    pub last_request_id: RequestId,
    /// The last mass cancel and kill switch engagement that were admitted beyond a full window.
    pub exempt_ids: BTreeMap<(PartitionId, usize), RequestId>,
    /// Each instrument's last order that was journaled before an earlier request was answered.
    pub overtaking_ids: BTreeMap<Symbol, RequestId>,
    /// The partitions that have not had their `ReplayComplete`.
    pub unannounced_count: u16,
    /// Paces this session's replays, over all partitions.
    pub next_replay_time: Time,
    /// Encoded messages that can wait, so that a login costs one send and not one per partition.
    pub deferred_output: Vec<u8>,
    /// The partitions that may have work. While there is one, the watchdog has a check for it.
    active_partitions: SmallVec<[PartitionId; 8]>,
    /// The earliest time for which a timer is set or requested, and whether that has changed.
    timer: (Time, bool),
    /// The latest time of the watchdog's next check, which replaces any timer from then on.
    check_time: Time,
}

impl Member {
    pub fn new(
        gateway: Rc<Gateway>,
        connection: Rc<Connection>,
        session: SessionId,
        firm: FirmId,
        login: Login,
    ) -> Self {
        let partition_count = gateway.get_partition_count();
        let create_windows = || {
            let gateway_count = gateway.hub.get_gateway_count(firm);
            FirmWindows::new(firm, &gateway.credits, gateway.options.firm_window, &gateway_count)
        };
        let windows =
            gateway.firm_windows.borrow_mut().entry(firm).or_insert_with(create_windows).clone();
        let read_lock =
            ReadLock::new(gateway.firm_locks.borrow_mut().entry(firm).or_default().clone());
        Self {
            read_lock,
            policy: DisconnectPolicy::default(),
            lease_guard: None,
            waiting_login: Some(gateway.add_waiting_login(session, login.epoch)),
            is_refused: false,
            successor_epoch: 0,
            grant: Box::new(gateway.reference.logins.create_grant(session)),
            throttle: gateway.create_throttle(session, firm),
            gateway,
            connection,
            adapter: None,
            listing_revision: None,
            move_phase: MovePhase::Staying,
            unregistered_address: None,
            hub_entry: None,
            serial: None,
            session,
            firm,
            login,
            attachments: (0..partition_count).map(|_| Attachment::default()).collect(),
            windows,
            aliases: None,
            quote_entries: None,
            stated_names: None,
            exempt_ids: BTreeMap::new(),
            overtaking_ids: BTreeMap::new(),
            last_request_id: RequestId(0),
            unannounced_count: partition_count,
            next_replay_time: Time::ZERO,
            deferred_output: Vec::new(),
            active_partitions: SmallVec::new(),
            timer: (Time::MAX, false),
            check_time: Time::MAX,
        }
    }

    /// Fails if the credentials of this connection have been revoked or replaced.
    pub fn check_grant(&self) -> Result<(), Logout> {
        let is_current = self.gateway.reference.logins.is_current(&self.grant);
        is_current.then_some(()).ok_or_else(|| LogoutReason::Revoked.into())
    }

    /// Takes the session from the gateway's other connection, unless that has happened.
    pub fn register_connection(&mut self) -> Result<(), Logout> {
        let Some(address) = self.unregistered_address.take() else { return Ok(()) };
        self.gateway.pending_logons.borrow_mut().remove(&(self.session, self.login.token));
        // Login changes reach the connections in slices, so one may still be queued.
        self.check_grant()?;
        if self.gateway.should_move_clients() {
            return Err(LogoutReason::Move.into());
        }
        if let Err(epoch) = self.gateway.register_connection(self.session, self.login, &address) {
            return self.check_superseded(Login { epoch, token: !self.login.token });
        }
        self.enter_hub(true);
        // The watchdog has dropped any check of a connection that it could not find.
        self.check_time = self.gateway.schedule_check(self.session, self.login.token);
        Ok(())
    }

    /// Makes the connection known to the node's other gateways and to its operators.
    pub fn enter_hub(&mut self, is_fix: bool) {
        let Gateway { hub, peers, shard, .. } = &*self.gateway;
        let record = ConnectionRecord {
            gateway: GatewayId::new(peers.get_local_node(), *shard),
            firm: self.firm,
            address: self.connection.socket.get_remote_address(),
            is_fix,
            is_logged_on: false.into(),
        };
        self.hub_entry = Some(hub.add_connection((self.session, self.login.token), record));
    }

    /// Attaches at once where the client has unanswered requests, and in the background elsewhere.
    pub fn start(&mut self, positions: &[PartitionPosition]) {
        charge_reductions(LOGIN_REDUCTIONS + self.attachments.len() + positions.len());
        self.start_lease();
        for position in positions {
            self.get_attachment(position.partition)
                .cursor
                .set_delivered(position.last_report_number);
        }
        let Self { session, firm, login, policy, .. } = *self;
        let attach = Attach { session, firm, login, policy, last_report_number: 0 };
        // The positions of a FIX session come from the venue, and are no claims of the member.
        let claims = super::claims::select_last_positions(positions)
            .filter(|position| position.last_report_number > 0 && self.adapter.is_none())
            .collect();
        self.serial = (self.gateway.attacher)
            .call(|attacher, context| {
                attacher.insert_connection(attach, self.grant.version, claims, context)
            })
            .ok();
        for position in positions.iter().filter(|position| position.is_urgent) {
            self.get_attachment(position.partition).is_urgent = true;
            self.require_attachment(position.partition);
        }
    }

    /// Fails if `winner` is another connection that this one does not outrank.
    pub fn check_superseded(&mut self, winner: Login) -> Result<(), Logout> {
        if winner == self.login || winner.epoch < self.login.epoch {
            return Ok(());
        }
        self.successor_epoch = self.successor_epoch.max(winner.epoch + LOGIN_EPOCH_MARGIN);
        Err(Logout::with_value(LogoutReason::Superseded, winner.epoch))
    }

    /// Returns the aliases, which the first call creates.
    #[inline(never)]
    pub fn get_aliases(&mut self) -> &mut Aliases {
        let has_labels = self.adapter.is_some();
        self.aliases.get_or_insert_with(|| Box::new(Aliases::new(has_labels)))
    }

    /// Returns whether a report can change the aliases.
    #[inline(always)]
    pub fn has_aliases(&self) -> bool {
        self.aliases.as_ref().is_some_and(|aliases| aliases.has_links())
    }

    /// Returns whether a request or a report with `order_id` can concern the aliases.
    #[inline(always)]
    pub fn may_have_alias(&self, order_id: OrderId) -> bool {
        self.aliases.as_ref().is_some_and(|aliases| aliases.may_name_id(order_id))
    }

    #[inline]
    pub fn get_attachment(&mut self, partition: PartitionId) -> &mut Attachment {
        &mut self.attachments[usize::from(partition.0)]
    }

    #[inline]
    pub fn get_route(&self, partition: PartitionId) -> Route {
        self.gateway.routes[usize::from(partition.0)].get()
    }

    #[inline]
    pub fn get_time(&self) -> Time {
        self.gateway.system.get_time()
    }

    #[inline]
    pub fn send(&mut self, message: &ServerMessage) {
        if let Some(adapter) = &mut self.adapter {
            return adapter.handle_message(message);
        }
        self.flush_deferred();
        self.connection.send(message);
    }

    /// Sends `message` with the next output, or soon.
    pub fn defer(&mut self, message: &ServerMessage) {
        if let Some(adapter) = &mut self.adapter {
            return adapter.handle_message(message);
        }
        message.encode(&mut self.deferred_output);
        self.request_timer(self.get_time() + MAX_DEFERRAL);
    }

    #[inline]
    pub fn flush_deferred(&mut self) {
        if !self.deferred_output.is_empty() {
            let bytes = std::mem::take(&mut self.deferred_output);
            let _ = self.connection.socket.write_with(|output| output.extend_from_slice(&bytes));
        }
    }

    /// Makes the watchdog call [`advance`](Self::advance) whenever a route opens.
    #[inline]
    pub fn mark_active(&mut self, partition: PartitionId) {
        if std::mem::replace(&mut self.get_attachment(partition).is_active, true) {
            return;
        }
        if self.check_time == Time::MAX {
            self.check_time = self.gateway.schedule_check(self.session, self.login.token);
        }
        self.active_partitions.push(partition);
    }

    #[inline]
    pub fn request_timer(&mut self, deadline: Time) {
        if deadline < self.timer.0.min(self.check_time) {
            self.timer = (deadline, true);
        }
    }

    #[inline]
    pub fn take_timer_request(&mut self) -> Option<Time> {
        std::mem::take(&mut self.timer.1).then_some(self.timer.0)
    }

    pub fn handle_timer(&mut self) {
        self.timer = (Time::MAX, false);
        self.check_partitions();
    }

    pub fn handle_check(&mut self) {
        let has_work =
            |partition: &PartitionId| self.attachments[usize::from(partition.0)].has_work();
        self.check_time = match self.active_partitions.iter().any(has_work) {
            true => self.gateway.schedule_check(self.session, self.login.token),
            false => Time::MAX,
        };
        if self.check_time == Time::MAX {
            while let Some(partition) = self.active_partitions.pop() {
                self.get_attachment(partition).is_active = false;
            }
        }
        self.check_partitions();
    }

    /// Does what is due, and requests every timer that is still needed.
    fn check_partitions(&mut self) {
        self.flush_deferred();
        for index in (0..self.active_partitions.len()).rev() {
            if self.gateway.system.should_yield() {
                // The next activation starts with the partitions that this one has not reached.
                self.active_partitions.rotate_left(index + 1);
                return self.request_timer(self.get_time());
            }
            charge_reductions(1);
            let partition = self.active_partitions[index];
            if self.get_attachment(partition).has_work() {
                self.advance(partition);
                self.check_request_timeouts(partition);
            } else {
                self.get_attachment(partition).is_active = false;
                self.active_partitions.swap_remove(index);
            }
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        if self.unregistered_address.is_some() {
            self.gateway.pending_logons.borrow_mut().remove(&(self.session, self.login.token));
        }
        if let Some(serial) = self.serial {
            let lease = self.lease_guard.as_ref().and_then(|guard| guard.get_unannounced_close());
            let _ = self.gateway.attacher.call(|attacher, _| match self.is_refused {
                true => attacher.remove_connection(serial),
                false => attacher.close_connection(serial, lease),
            });
        }
        let mut drop_queue = self.gateway.drop_queue.borrow_mut();
        if let Some(adapter) = self.adapter.take() {
            drop_queue.add_items(adapter.into_labels());
        }
        for attachment in &mut self.attachments {
            drop_queue.add_items(std::mem::take(&mut attachment.queue.in_flight).into_iter());
        }
        if !drop_queue.is_empty() {
            self.gateway.watchdog.wake();
        }
    }
}
