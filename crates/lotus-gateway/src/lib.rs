//! The order and FIX ports: one process per member connection, and a router that connects them to
//! the partition leaders. A gateway keeps no durable state.
//!
//! ```text
//! gateway          rest_for_one
//! ├─ router        one stream to each partition's leader
//! ├─ forwarder     gathers a burst into one frame per partition and turn
//! ├─ mover         sends the sessions to other gateways
//! ├─ attacher      attaches every login to every partition, in batches
//! ├─ watchdog      checks the timeouts of the sessions that have work
//! ├─ sessions      session × n, temporary
//! └─ listeners
//! announcer        sends the leases for cancel on disconnect
//! ```

#[cfg(test)]
mod action_tests;
mod adapter;
mod aliases;
mod announcer;
mod attacher;
mod attachment;
mod claims;
mod directory;
mod drop_queue;
mod fix;
mod forwarder;
mod generations;
mod hub;
mod member;
mod metrics;
mod moves;
mod native;
mod presence;
mod quotes;
mod read_lock;
mod register;
mod report_cursor;
mod request_queue;
mod requests;
mod route;
mod router;
mod session;
mod stated_names;
mod throttle;
mod undelivered;
mod waiting_logins;
mod watchdog;
mod window;

pub use hub::{ConnectionView, GatewayHub};
pub use presence::{compute_native_timeouts, convert_to_milliseconds};
pub use router::Router;

use announcer::Announcer;
use attacher::Attacher;
use forwarder::Forwarder;
use lotus_access::{Acceptor, AddressBook, Logout, Reference};
use lotus_options::VenueOptions;
use lotus_runtime::{
    Address, Class, ProcessOptions, Restart, Strategy, Supervisor, SupervisorOptions, System,
};
use lotus_transport::Peers;
use lotus_types::{FirmId, SessionId, charge_reductions};
use member::Member;
use request_queue::InFlight;
use route::Route;
use rustc_hash::FxHashMap;
use session::Session;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use watchdog::{ActiveSessions, Watchdog};
use window::{FirmWindows, PartitionCredits};

/// What the processes of a gateway share. No borrow is held across a call to another process.
pub struct Gateway {
    /// Its number among the node's gateways.
    pub shard: u8,
    /// What it shares with them.
    pub hub: GatewayHub,
    /// What the router has last published in the hub.
    open_route_count: Arc<AtomicU16>,
    announcer: Address<Announcer>,
    /// Receives the leaders' frames.
    pub router: Address<Router>,
    forwarder: Address<Forwarder>,
    /// Until then, items go through the forwarder. `Time::MAX` while it has one.
    gather_end: Cell<lotus_runtime::Time>,
    attacher: Address<Attacher>,
    /// The attacher's next serial number. Replies to a crashed attacher can still arrive.
    next_attach_serial: Cell<u64>,
    watchdog: Address<Watchdog>,
    mover: Address<moves::Mover>,
    system: System,
    peers: Peers,
    options: VenueOptions,
    reference: Rc<Reference>,
    exchange_site_token: SiteTokenExchange,
    metrics: metrics::GatewayMetrics,
    /// The position at which each route last opened.
    fence_positions: Box<[Cell<lotus_frames::StreamPosition>]>,
    /// Each partition's generations at that fence.
    generations: Box<[RefCell<lotus_types::GenerationList>]>,
    /// Indexed by partition.
    routes: Box<[Cell<Route>]>,
    /// The current connection of each session that is logged in.
    directory: RefCell<directory::Directory<Address<Session>>>,
    active_sessions: RefCell<ActiveSessions>,
    /// Indexed by partition.
    credits: Box<[Rc<PartitionCredits>]>,
    firm_windows: RefCell<FxHashMap<FirmId, FirmWindows>>,
    firm_locks: RefCell<FxHashMap<FirmId, Rc<read_lock::FirmLock>>>,
    /// The leases of the connections, for cancel on disconnect.
    announcements: Rc<presence::Announcements>,
    /// Emptied request queues, so that memory follows the requests in flight, not the sessions.
    spare_queues: RefCell<Vec<VecDeque<InFlight>>>,
    /// The watchdog empties it.
    drop_queue: RefCell<drop_queue::DropQueue>,
    unrecorded_replaces: RefCell<aliases::UnrecordedReplaces>,
    listing: RefCell<moves::GatewayListing>,
    fix_context: RefCell<lotus_fix::AcceptorContext>,
    /// The connections whose login is being checked, by session and token. They are not in `directory`.
    pending_logons: RefCell<BTreeMap<(SessionId, u64), Address<Session>>>,
}

/// The parts of a node that one of its gateways works with.
pub struct GatewayOptions {
    /// The gateway's number, from 0.
    pub shard: u8,
    /// The same for all gateways of the node.
    pub hub: GatewayHub,
    /// The order port.
    pub address: SocketAddr,
    /// The FIX port, if there is one.
    pub fix_address: Option<SocketAddr>,
    /// The ports of all nodes.
    pub address_book: AddressBook,
    /// The links of this scheduler.
    pub peers: Peers,
    /// The node's settings.
    pub venue: VenueOptions,
    /// This scheduler's view of the firms and logins.
    pub reference: Rc<Reference>,
    /// Checks the token of each native login.
    pub exchange_site_token: SiteTokenExchange,
}

/// Returns this site's token, or `None` if it must not trade, which the client's token may prove.
pub type SiteTokenExchange = Rc<dyn Fn(lotus_types::SiteToken) -> Option<lotus_types::SiteToken>>;

impl Gateway {
    /// Starts the gateway's processes under `parent`.
    pub fn start(parent: &Supervisor, options: GatewayOptions) -> Rc<Self> {
        let GatewayOptions {
            shard,
            hub,
            address,
            fix_address,
            address_book,
            peers,
            venue: options,
            reference,
            exchange_site_token,
        } = options;
        let system = parent.get_system();
        let rest_for_one = SupervisorOptions::with_strategy(Strategy::RestForOne);
        let supervisor = parent.start_supervisor("gateway", rest_for_one);
        let router_options = ProcessOptions {
            timer_class: Class::Normal,
            ..ProcessOptions::with_class(Class::Control)
        };
        let partition_count = peers.get_placement().get_group_count();
        let gateway = Rc::new(Self {
            shard,
            open_route_count: hub.add_gateway(shard),
            hub,
            announcer: system
                .create_address("announcer", ProcessOptions::with_class(Class::Background)),
            router: system.create_address("router", router_options),
            forwarder: system.create_address("forwarder", ProcessOptions::with_class(Class::Flush)),
            gather_end: Cell::default(),
            attacher: system.create_address("attacher", ProcessOptions::default()),
            next_attach_serial: Cell::default(),
            watchdog: system.create_address("watchdog", ProcessOptions::default()),
            mover: system.create_address("mover", ProcessOptions::default()),
            system: system.clone(),
            generations: (0..partition_count).map(|_| RefCell::default()).collect(),
            fence_positions: (0..partition_count).map(|_| Cell::default()).collect(),
            routes: (0..partition_count).map(|_| Cell::default()).collect(),
            metrics: metrics::GatewayMetrics::new(system.get_metrics()),
            directory: RefCell::default(),
            active_sessions: RefCell::default(),
            credits: PartitionCredits::create_all(&options, partition_count),
            firm_windows: RefCell::default(),
            firm_locks: RefCell::default(),
            announcements: Rc::default(),
            spare_queues: RefCell::default(),
            drop_queue: RefCell::default(),
            unrecorded_replaces: RefCell::default(),
            listing: moves::GatewayListing::new(address_book).into(),
            fix_context: RefCell::default(),
            pending_logons: RefCell::default(),
            peers,
            options,
            reference,
            exchange_site_token,
        });
        gateway.peers.declare_gateway();
        gateway.peers.subscribe_leaders(gateway.router.get_waker());
        gateway.peers.subscribe_suspicion(gateway.router.get_waker());
        let shared = gateway.clone();
        supervisor
            .start_child(&gateway.router, Restart::Permanent, move || Router::new(shared.clone()));
        let shared = gateway.clone();
        supervisor.start_child(&gateway.forwarder, Restart::Permanent, move || {
            Forwarder::new(shared.clone())
        });
        let (mover, shared) = (&gateway.mover, gateway.clone());
        gateway.peers.subscribe_leaders(mover.get_waker());
        gateway.peers.subscribe_suspicion(mover.get_waker());
        supervisor
            .start_child(mover, Restart::Permanent, move || moves::Mover::new(shared.clone()));
        let shared = gateway.clone();
        supervisor.start_child(&gateway.attacher, Restart::Permanent, move || {
            Attacher::new(shared.clone())
        });
        let shared = gateway.clone();
        supervisor
            .start_child(&gateway.watchdog, Restart::Permanent, move || Watchdog(shared.clone()));
        let sessions = supervisor.start_supervisor("sessions", SupervisorOptions::default());
        for (name, address, is_fix) in
            [("order-listener", Some(address), false), ("fix-listener", fix_address, true)]
        {
            let Some(address) = address else { continue };
            let (shared, sessions) = (gateway.clone(), sessions.clone());
            let start_session = Rc::new(move |socket| {
                let address = shared.system.create_address("session", ProcessOptions::default());
                let fix = is_fix.then_some(fix::FixState::AwaitingLogon);
                sessions.start_temporary_child(&address, Session::new(shared.clone(), socket, fix));
            });
            let listener =
                system.create_address(name, ProcessOptions::with_class(Class::Background));
            supervisor.start_child(&listener, Restart::Permanent, move || {
                Acceptor::new(address, start_session.clone())
            });
        }
        let shared = gateway.clone();
        parent.start_child(&gateway.announcer, Restart::Permanent, move || {
            Announcer::new(shared.clone())
        });
        gateway
    }

    /// Returns the number of sessions that are logged in at this shard.
    pub fn get_session_count(&self) -> usize {
        self.directory.borrow().len()
    }

    /// Returns whether any connection is logged in, or waits to take its session.
    pub fn has_authenticated_connections(&self) -> bool {
        self.directory.borrow().len() > 0 || !self.pending_logons.borrow().is_empty()
    }

    /// Applies a change of its login or firm to the session's connections, including those that wait
    /// to take the session. Returns their number.
    pub fn apply_login_change(&self, session: SessionId) -> usize {
        let mut addresses = Vec::from_iter(self.find_session(session));
        let keys = (session, 0)..=(session, u64::MAX);
        addresses.extend(self.pending_logons.borrow().range(keys).map(|entry| entry.1.clone()));
        for address in &addresses {
            let _ = address.call(|session, context| {
                session.run_as_member(context, |member| {
                    member.throttle = self.create_throttle(member.session, member.firm);
                    member.check_grant()
                });
            });
        }
        addresses.len()
    }

    fn find_pending_logon(&self, session: SessionId, token: u64) -> Option<Address<Session>> {
        self.pending_logons.borrow().get(&(session, token)).cloned()
    }

    fn create_throttle(&self, session: SessionId, firm: FirmId) -> Option<Box<throttle::Throttle>> {
        let buckets = (self.hub.get_session_buckets(session), self.hub.get_firm_bucket(firm));
        throttle::Throttle::new(
            (self.reference.get_rate_limits(firm), self.reference.get_version()),
            buckets,
            self.get_partition_count(),
        )
    }

    /// Returns the number of partitions to whose leader a stream is open.
    fn get_open_route_count(&self) -> usize {
        self.routes.iter().filter(|route| route.get().get_stream().is_some()).count()
    }

    fn get_partition_count(&self) -> u16 {
        self.routes.len() as u16
    }

    #[inline]
    fn visit_member(&self, session: SessionId, function: impl FnOnce(&mut Member)) {
        self.call_member(session, |member| {
            function(member);
            Ok(())
        });
    }

    /// Runs `function` in the session's process, which logs out if it fails.
    #[inline]
    fn call_member(
        &self,
        session: SessionId,
        function: impl FnOnce(&mut Member) -> Result<(), Logout>,
    ) {
        charge_reductions(2);
        if let Some(address) = self.find_session(session) {
            // A session that panics exits and closes its socket; its client then logs in again.
            let _ = address.call(|session, context| session.run_as_member(context, function));
        }
    }

    #[inline]
    fn find_session(&self, session: SessionId) -> Option<Address<Session>> {
        self.directory.borrow().get(&session).cloned()
    }
}
