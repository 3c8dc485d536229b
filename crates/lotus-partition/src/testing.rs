//! An archived log with one instrument, and sessions 1 to 4 of the firms with the same numbers.

use crate::history::{History, LogView, apply_log, write_due_snapshots};
use lotus_journal::{
    Archive, ClusterId, Entry, GroupId, Identity, MemoryFileSystem, StoreOptions, open_store,
};
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{
    Amendments, Attach, Command, EntryHeader, GenerationStart, Listing, Login, OutputSink, Replay,
    RequestCommand,
};
use lotus_options::VenueOptions;
use lotus_types::{
    Action, FirmId, GatewayId, Instrument, OrderId, OrderOptions, Price, Quantity, RequestId,
    SessionId, Side, TimeInForce, Timestamp,
};
use std::sync::Arc;

pub(crate) struct TestLog {
    pub archive: Archive,
    pub disk: MemoryFileSystem,
    /// The term of the next entry.
    pub term: u64,
    request_count: u64,
    amendments: Amendments,
}

impl TestLog {
    pub fn new() -> Self {
        Self::with_rules([Command::SetRules(lotus_ledger::RULES_VERSION)])
    }

    fn create_empty() -> Self {
        Self::create_on_disk(MemoryFileSystem::new(), "/data")
    }

    fn create_on_disk(disk: MemoryFileSystem, directory: &str) -> Self {
        let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: 0 };
        let (file_system, options) = (Arc::new(disk.clone()), StoreOptions::for_simulation());
        let store = open_store(file_system, directory.as_ref(), identity, options).unwrap();
        Self {
            archive: store.get_archive(GroupId(0)),
            disk,
            term: 1,
            request_count: 0,
            amendments: Amendments::default(),
        }
    }

    /// Returns the log of a replica that has only installed the snapshot at `index`.
    pub fn copy_from_snapshot(&self, index: u64) -> Self {
        let log = Self::create_empty();
        log.archive.write_snapshot(index, &self.archive.read_snapshot(index).unwrap()).unwrap();
        log.archive.append(&self.archive.read(index, 1).unwrap()).unwrap();
        log
    }

    /// Returns a log with the same entries, in `directory` of the same disk.
    pub fn copy_to_directory(&self, directory: &str) -> Self {
        let log = Self::create_on_disk(self.disk.clone(), directory);
        log.archive.append(&self.archive.read(1, usize::MAX).unwrap()).unwrap();
        Self { request_count: self.request_count, ..log }
    }

    /// Starts with `format_commands`.
    pub fn with_rules(format_commands: impl IntoIterator<Item = Command>) -> Self {
        let mut log = Self::create_empty();
        let (symbol, gateway) = ("A".parse().unwrap(), GatewayId(0));
        let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
        log.append_commands(format_commands.into_iter().chain([
            Command::List(Listing { instrument, partition_count: 1 }),
            Command::Fence { gateway, nonce: 1 },
        ]));
        log.append_commands((1..=4).map(|id| {
            let (session, login) = (SessionId(id), Login { epoch: 1, token: 1 });
            Command::Attach(
                gateway,
                Attach {
                    session,
                    firm: FirmId(id),

                    login,
                    policy: Default::default(),
                    last_report_number: 0,
                }
                .into(),
            )
        }));
        log
    }

    /// Appends one entry.
    pub fn append_commands(&mut self, commands: impl IntoIterator<Item = Command>) {
        let (index, mut data) = (self.archive.get_last_position().index + 1, Vec::new());
        append_encoded(&mut data, &EntryHeader::Commands { timestamp: Timestamp(index) });
        commands.into_iter().for_each(|command| command.append_to(&mut data));
        let entry = Entry { index, term: self.term, data: data.into(), ..Entry::default() };
        self.archive.append(&[entry]).unwrap();
    }

    pub fn append_actions(&mut self, session: u32, actions: impl IntoIterator<Item = Action>) {
        let create_command = |action| {
            self.request_count += 1;
            let request_id = RequestId(self.request_count);
            Command::Request(RequestCommand { request_id, ..create_request(session, action) })
        };
        let commands: Vec<_> = actions.into_iter().map(create_command).collect();
        self.append_commands(commands);
    }

    /// Rests icebergs of session 1, which one order of session 2 then takes in 100 trades each.
    pub fn append_sweep(&mut self, iceberg_count: u64) {
        self.append_actions(1, (1..=iceberg_count).map(create_iceberg));
        self.append_actions(2, [create_order(1, Side::Buy, iceberg_count * 100)]);
    }

    /// Appends a generation that renumbers the entries from `first_index`.
    pub fn append_generation(&mut self, first_index: u64) {
        let first_index = Some(first_index);
        let start = GenerationStart {
            fork_count: 1,
            wall_time_us: 1000,
            first_index,
            id: Default::default(),
        };
        self.append_commands([Command::StartGeneration(start)]);
        self.amendments.generation_starts.push(start);
    }

    pub fn get_history(&self) -> History {
        let last_index = self.archive.get_last_position().index;
        let log = LogView::new(self.archive.clone(), last_index, Vec::new());
        History {
            log,
            amendments: self.amendments.clone(),
            hash_seed: 1,
            retention_boundary: u64::MAX,
            days: Default::default(),
            chunks: Default::default(),
            itch_cursors: Default::default(),
            permissions: Default::default(),
            archive_directory: None,
        }
    }

    pub fn apply_entries(&self, sink: &mut impl OutputSink) -> Replay {
        let mut replay = Replay::new(1);
        replay.ledger.set_amendments(&self.amendments).unwrap();
        apply_log(&mut replay, &self.get_history().log, sink, |_, _| Ok(true)).unwrap();
        replay
    }

    pub fn write_snapshots(&self, snapshot_interval_bytes: u64) {
        let options = VenueOptions { snapshot_interval_bytes, ..VenueOptions::default() };
        write_due_snapshots(&self.get_history().log, &Default::default(), &options, 1).unwrap();
    }
}

pub(crate) fn create_request(session: u32, action: Action) -> RequestCommand {
    RequestCommand {
        session: SessionId(session),
        login_token: 1,
        gateway_epoch: 1,
        request_id: RequestId(1),
        instrument: 0,
        action,
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
    }
}

pub(crate) fn create_order(order_id: u64, side: Side, quantity: u64) -> Action {
    Action::New {
        order_id: OrderId(order_id),
        side,
        price: Some(Price(50)),
        quantity: Quantity(quantity),
        time_in_force: TimeInForce::Day,
        options: OrderOptions::NONE,
    }
}

/// Returns an offer of 100 that shows 1.
pub(crate) fn create_iceberg(order_id: u64) -> Action {
    let mut action = create_order(order_id, Side::Sell, 100);
    if let Action::New { options, .. } = &mut action {
        options.display_quantity = 1;
    }
    action
}
