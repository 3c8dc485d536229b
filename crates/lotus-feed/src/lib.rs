//! Market data and drop copies. Every replica serves its partition's channel: live messages,
//! retransmissions and snapshots are all a function of the committed log, so all replicas send the same.
//!
//! A [`FeedServer`] has a runtime and a thread of its own, and shares only the queues of `link` with
//! the scheduler. The `receiver` encodes each published message once, into its `channel`. `history`
//! recomputes older messages and snapshots. A `cursor` reads both, and the transports only frame what
//! it yields: `subscriber` on the feed port, `soup` for SoupBinTCP and `mold` for MoldUDP64.

mod backpressure;
mod channel;
mod cursor;
mod directory;
mod fan_out;
mod grant;
mod group_cursor;
mod history;
mod link;
mod message_log;
mod mold;
mod receiver;
mod recent_trades;
mod soup;
mod subscriber;
mod subscription;
#[cfg(test)]
mod tests;

pub use link::{FeedFlags, FeedLink, FeedOptions, FeedPublisher};
pub use mold::MoldOptions;
pub use recent_trades::{RecentTrade, RecentTrades};

use channel::Channel;
use history::{HistoryProcess, HistoryService};
use link::NodeReport;
use lotus_access::{Acceptor, LoginTable};
use lotus_partition::FeedSignal;
use lotus_runtime::{
    Class, Process, ProcessOptions, Restart, Socket, Supervisor, SupervisorOptions, System, Time,
    Waker,
};
use lotus_types::{PartitionId, ShardLayout, Symbol};
use mold::MoldServer;
use receiver::{Inbox, Receiver, ShardQueues};
use soup::SoupConnection;
use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use subscriber::Subscriber;

/// What the processes of a node's feed thread share.
pub struct FeedServer {
    options: FeedOptions,
    layout: ShardLayout,
    system: System,
    signal: Arc<FeedSignal>,
    receiver: Waker,
    inbox: RefCell<Inbox>,
    /// The latest of shard 0.
    report: RefCell<Option<NodeReport>>,
    /// Counts the changes of its login table.
    login_revision: Cell<u64>,
    /// Indexed by partition, whether this node hosts it or not.
    channels: Vec<Rc<Channel>>,
    history: HistoryService,
}

impl FeedServer {
    /// Starts the feed port, and the ITCH servers if they have an address, under `parent`.
    /// `links` is indexed by shard, and ends with the last one that has partitions.
    pub fn start(parent: &Supervisor, links: Vec<FeedLink>, layout: ShardLayout) -> Rc<Self> {
        let (options, FeedFlags { signal, has_slow_job }) =
            (links[0].options.clone(), links[0].flags.clone());
        parent.get_system().get_network().set_traffic_meter(links[0].traffic_meter.clone());
        let split_link =
            |FeedLink { items, reports, interests, backlogs, requests, sources, .. }| {
                (
                    ShardQueues { items, reports, interests, backlogs, is_disk_hung: false },
                    (requests, sources),
                )
            };
        let (queues, (requests, sources)) = links.into_iter().map(split_link).unzip();
        let supervisor = parent.start_supervisor("feed", SupervisorOptions::default());
        let (system, with_class) = (parent.get_system(), ProcessOptions::with_class);
        let receiver = system.create_address("feed-receiver", with_class(Class::Control));
        let history = system.create_address("feed-history", with_class(Class::Normal));
        let create_channel = |id| {
            Rc::new(Channel::new(PartitionId(id), system.clone(), options.venue.ring_capacity))
        };
        let server = Rc::new(Self {
            system: system.clone(),
            signal,
            receiver: receiver.get_waker(),
            inbox: Inbox::new(queues).into(),
            report: RefCell::new(None),
            login_revision: Cell::new(0),
            channels: (0..options.partition_count).map(create_channel).collect(),
            history: HistoryService::new(history.get_waker(), requests, sources, has_slow_job),
            options,
            layout,
        });
        let shared = server.clone();
        supervisor
            .start_child(&receiver, Restart::Permanent, move || Receiver::new(shared.clone()));
        let shared = server.clone();
        supervisor
            .start_child(&history, Restart::Permanent, move || HistoryProcess::new(shared.clone()));
        let address = server.options.addresses[server.options.node.get_index()];
        server.start_listener(
            &supervisor,
            ["feed-listener", "subscriber"],
            address,
            Subscriber::new,
        );
        let Some(address) = server.options.itch_address else { return server };
        server.start_listener(&supervisor, ["soup-listener", "soup"], address, SoupConnection::new);
        if server.options.mold.is_enabled() {
            // One packet serves every receiver, so the lines go ahead of the connections.
            let process = system.create_address("mold", with_class(Class::Urgent));
            let shared = server.clone();
            supervisor.start_child(&process, Restart::Permanent, move || {
                MoldServer::new(shared.clone(), address)
            });
        }
        server
    }

    /// Schedules the receiver if the scheduler has woken this thread. Call it before each turn.
    pub fn poll_signal(&self) -> bool {
        let is_raised = self.signal.take_raised();
        if is_raised {
            self.receiver.wake();
        }
        is_raised
    }

    /// Returns the last `max_count` trades in `symbol` whose feed messages are in memory and have
    /// one of `numbers`, newest first.
    pub fn list_trades(
        &self,
        symbol: Symbol,
        numbers: RangeInclusive<u64>,
        max_count: usize,
    ) -> RecentTrades {
        self.receive_output();
        let channel = self.find_channel(symbol.get_partition(self.options.partition_count));
        let Some(channel) = channel else { return RecentTrades::default() };
        let stream = channel.get_stream(cursor::Encoding::Native);
        let Some(live) = stream.get_live() else { return RecentTrades::default() };
        let positions = live.log.get_positions().rev().filter(|number| numbers.contains(number));
        let frames = positions.filter_map(|number| live.log.get_message(number));
        let first_number = Some(live.log.get_positions().start);
        RecentTrades { first_number, ..RecentTrades::collect(frames, symbol, max_count) }
    }

    /// Starts a process from `create_process` for each connection to `address`.
    fn start_listener<P: Process>(
        self: &Rc<Self>,
        supervisor: &Supervisor,
        [listener_name, process_name]: [&'static str; 2],
        address: SocketAddr,
        create_process: fn(Rc<Self>, Socket, Time) -> P,
    ) {
        let (server, connections) = (self.clone(), supervisor.clone());
        let start_connection = Rc::new(move |socket| {
            let system = connections.get_system();
            let address =
                system.create_address(process_name, ProcessOptions::with_class(Class::Flush));
            let process = create_process(server.clone(), socket, system.get_time());
            connections.start_temporary_child(&address, process);
        });
        let options = ProcessOptions::with_class(Class::Background);
        let listener = supervisor.get_system().create_address(listener_name, options);
        supervisor.start_child(&listener, Restart::Permanent, move || {
            Acceptor::new(address, start_connection.clone())
        });
    }

    /// Returns the channel of partition `id`, if this node hosts it.
    fn find_channel(&self, PartitionId(index): PartitionId) -> Option<&Rc<Channel>> {
        self.channels.get(usize::from(index)).filter(|channel| channel.report.get().is_some())
    }

    /// Returns `None` until the node may decide logins.
    fn get_logins(&self) -> Option<Arc<LoginTable>> {
        let mut report = self.report.borrow_mut();
        let NodeReport { time, logins, .. } = report.as_mut()?;
        // After a pause this thread can run before the scheduler.
        if self.system.get_time() >= *time + lotus_transport::Peers::MIN_ABSENCE
            && let Some(table) = logins.as_mut().filter(|table| !table.may_be_outdated)
        {
            Arc::make_mut(table).may_be_outdated = true;
        }
        logins.clone()
    }

    /// Returns whether the scheduler's last report says that the node may have missed a revocation.
    fn has_missed_records(&self) -> bool {
        let report = self.report.borrow();
        report.iter().flat_map(|report| &report.logins).any(|logins| logins.has_missed_records)
    }

    /// Returns whether no revocation of `grant` can have been confirmed. Otherwise it gets no data.
    fn is_grant_confirmed(&self, grant: &grant::CachedGrant) -> bool {
        let is_recent = |report: &NodeReport| {
            self.system.get_time() < report.time + lotus_transport::Peers::MIN_ABSENCE
        };
        self.report.borrow().as_ref().is_some_and(is_recent)
            && !self.has_missed_records()
            && !self.is_revoked(grant)
    }
}
