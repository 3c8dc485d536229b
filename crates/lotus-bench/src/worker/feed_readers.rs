//! The connections of [`FeedLoad`](crate::FeedLoad). They check that every stream is gap-free.
//!
//! The worker polls at intervals: waking it for each send would cost the node an interrupt, which a
//! remote subscriber would not.

use super::{
    DRAIN_TIMEOUT, Environment, IDLE_TIMEOUT, LastSequences, Output, SessionPlan, Worker,
    WorkerSummary,
};
use anyhow::{Result, bail, ensure};
use lotus_client::Credentials;
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION, ServerMessage, SubscribeRejectReason};
use lotus_tls::{TlsClient, TlsStream};
use lotus_types::PartitionId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const RETRANSMISSION_COUNT: u64 = 20_000;
/// A slow reader takes this much with each heartbeat, which is about enough to stay connected.
const READ_SIZE: usize = 256 << 10;
/// A frame starts with its length, its block length and its template id.
const FRAME_TYPE_LENGTH: usize = 6;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReaderBehavior {
    Live,
    RetransmissionLoop,
    SlowSnapshots,
    /// One snapshot, this long after the start of the load.
    SnapshotAt(Duration),
}

/// One connection, to the leader of `partition`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReaderPlan {
    pub login: SessionPlan,
    pub partition: PartitionId,
    pub behavior: ReaderBehavior,
}

struct Connection {
    address: SocketAddr,
    stream: TlsStream,
    /// The start of an incomplete message.
    input: Vec<u8>,
    /// The node's channels.
    partitions: BTreeSet<PartitionId>,
    next_numbers: BTreeMap<PartitionId, u64>,
    /// The channels whose live number or snapshot is awaited.
    awaited_partitions: BTreeSet<PartitionId>,
}

impl Connection {
    fn open(tls: &TlsClient, address: SocketAddr, login: &SessionPlan) -> Result<Self> {
        let stream = TlsStream::connect(tls, address, CONNECT_TIMEOUT)?;
        let (input, partitions, next_numbers, awaited_partitions) = Default::default();
        let mut connection =
            Self { address, stream, input, partitions, next_numbers, awaited_partitions };
        let Credentials { session, secret } = login.get_credentials();
        connection.send_message(ClientMessage::FeedLogin {
            protocol_version: PROTOCOL_VERSION,
            session,
            secret,
        })?;
        connection.stream.set_nonblocking()?;
        Ok(connection)
    }

    fn send_message(&mut self, message: ClientMessage) -> Result<()> {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        Ok(self.stream.write_all(&bytes)?)
    }
}

struct Reader {
    plan: ReaderPlan,
    /// The leader, once a node has named it.
    address: Option<SocketAddr>,
    connection: Option<Connection>,
    next_heartbeat_time: SystemTime,
    /// `None` before the load, and after the last request is answered.
    request_time: Option<SystemTime>,
}

impl Reader {
    fn is_ready(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.partitions.contains(&self.plan.partition))
    }

    fn send_requests(&mut self, connection: &mut Connection, now: SystemTime) -> Result<()> {
        if self.request_time.is_none_or(|time| now < time) {
            return Ok(());
        }
        let mut partitions = &connection.partitions - &connection.awaited_partitions;
        match self.plan.behavior {
            ReaderBehavior::SnapshotAt(_) => partitions.retain(|&id| id == self.plan.partition),
            _ => self.request_time = Some(now + REQUEST_INTERVAL),
        }
        connection.awaited_partitions.extend(&partitions);
        partitions.into_iter().try_for_each(|partition| {
            connection.send_message(match self.plan.behavior {
                ReaderBehavior::RetransmissionLoop => ClientMessage::Subscribe {
                    partition,
                    from_number: 0,
                    count: 1,
                    generation_id: Default::default(),
                },
                _ => ClientMessage::SnapshotRequest { partition, symbol: None },
            })
        })
    }

    fn handle_message(
        &mut self,
        connection: &mut Connection,
        message: ServerMessage,
        summary: &mut WorkerSummary,
    ) -> Result<()> {
        let ReaderPlan { partition: own_partition, behavior, .. } = self.plan;
        match message {
            ServerMessage::ChannelInfo { partition, addresses } => {
                if partition == own_partition && self.address.is_none() {
                    self.address = addresses.first().copied();
                    ensure!(self.address == Some(connection.address), "another node leads");
                }
                if addresses.contains(&connection.address)
                    && connection.partitions.insert(partition)
                    && (partition, behavior) == (own_partition, ReaderBehavior::Live)
                {
                    connection.send_message(ClientMessage::Subscribe {
                        partition,
                        from_number: 0,
                        count: 0,
                        generation_id: Default::default(),
                    })?;
                }
            }
            ServerMessage::Subscribed { partition, next_number, generation_id } => {
                connection.next_numbers.insert(partition, next_number);
                if connection.awaited_partitions.remove(&partition) && next_number > 1 {
                    let count = RETRANSMISSION_COUNT.min(next_number - 1);
                    connection.send_message(ClientMessage::Subscribe {
                        partition,
                        from_number: next_number - count,
                        count,
                        generation_id,
                    })?;
                    summary.add_count("reader_retransmissions", 1);
                }
            }
            ServerMessage::SnapshotComplete { partition, .. } => {
                connection.awaited_partitions.remove(&partition);
                match self.request_time.take_if(|_| behavior != ReaderBehavior::SlowSnapshots) {
                    Some(time) => {
                        summary.add_count("storm_snapshots", 1);
                        summary
                            .add_count("max_storm_snapshot_ms", time.elapsed()?.as_millis() as u64);
                    }
                    None => summary.add_count("slow_snapshots", 1),
                }
            }
            ServerMessage::SubscribeRejected { reason, .. } => {
                summary.add_count("reader_rejections", 1);
                ensure!(reason == SubscribeRejectReason::Expired, "a request was rejected");
            }
            _ => {}
        }
        Ok(())
    }

    /// Reads once, and returns whether that filled `buffer`.
    fn read_input(
        &mut self,
        connection: &mut Connection,
        buffer: &mut [u8],
        partition_count: u16,
        summary: &mut WorkerSummary,
    ) -> Result<bool> {
        let (prefix, free_bytes) = buffer.split_at_mut(connection.input.len());
        let byte_count = match connection.stream.read(free_bytes) {
            Ok(0) => bail!("the node closed the connection"),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            result => prefix.len() + result?,
        };
        prefix.copy_from_slice(&connection.input);
        let input = &buffer[..byte_count];
        let (mut offset, mut message_count) = (0, 0);
        while let Some((message, length)) =
            ServerMessage::decode(&input[offset..]).inspect_err(|error| {
                summary.add_violation(format!("a reader's input is malformed: {error}"))
            })?
        {
            if matches!(message, ServerMessage::SnapshotOrder { .. }) {
                // Decoding every order would take more of the host's CPUs than serving it does.
                let frame_type = input[offset..].first_chunk::<FRAME_TYPE_LENGTH>();
                let frames = input[offset..].chunks_exact(length);
                offset +=
                    length * frames.take_while(|frame| frame.first_chunk() == frame_type).count();
                continue;
            }
            offset += length;
            let ServerMessage::Feed(message) = message else {
                self.handle_message(connection, message, summary)?;
                continue;
            };
            let (partition, number) =
                (message.symbol.get_partition(partition_count), message.number);
            let expected = connection.next_numbers.insert(partition, number + 1);
            if expected != Some(number) {
                summary.add_violation(format!(
                    "a reader of channel {partition} got message {number} instead of {expected:?}"
                ));
            }
            message_count += 1;
        }
        input[offset..].clone_into(&mut connection.input);
        summary.add_count("reader_messages", message_count);
        Ok(byte_count == buffer.len())
    }
}

pub(super) struct FeedReaders {
    environment: Environment,
    tls: TlsClient,
    readers: Vec<Reader>,
    buffer: Vec<u8>,
    has_load_started: bool,
    drain_deadline: SystemTime,
    /// Selects the node that the next reader asks for its leader.
    attempt_count: usize,
    summary: WorkerSummary,
}

impl FeedReaders {
    pub fn new(environment: Environment, plans: Vec<ReaderPlan>) -> Result<Self> {
        let create_reader = |plan| Reader {
            plan,
            address: None,
            connection: None,
            next_heartbeat_time: UNIX_EPOCH,
            request_time: None,
        };
        Ok(Self {
            tls: TlsClient::load(&environment.tls)?,
            environment,
            readers: plans.into_iter().map(create_reader).collect(),
            buffer: vec![0; READ_SIZE],
            has_load_started: false,
            drain_deadline: UNIX_EPOCH,
            attempt_count: 0,
            summary: WorkerSummary::default(),
        })
    }

    /// Returns whether more input may be waiting. After an error the reader has no connection.
    fn poll_reader(&mut self, index: usize) -> Result<bool> {
        let Self { environment, tls, readers, buffer, summary, .. } = self;
        let (reader, now) = (&mut readers[index], SystemTime::now());
        let is_due = now >= reader.next_heartbeat_time;
        if is_due {
            reader.next_heartbeat_time = now + HEARTBEAT_INTERVAL;
        }
        let Some(mut connection) = reader.connection.take() else {
            if is_due {
                self.attempt_count += 1;
                let (leader, nodes) = (reader.address.take(), &environment.feed_addresses);
                let address = leader.unwrap_or(nodes[self.attempt_count % nodes.len()]);
                reader.connection = Some(Connection::open(tls, address, &reader.plan.login)?);
                reader.address = leader;
            }
            return Ok(false);
        };
        if is_due {
            connection.send_message(ClientMessage::Heartbeat { client_time: 0 })?;
        }
        reader.send_requests(&mut connection, now)?;
        let is_slow = reader.plan.behavior == ReaderBehavior::SlowSnapshots;
        let has_more = (is_due || !is_slow)
            && reader.read_input(&mut connection, buffer, environment.partition_count, summary)?;
        reader.connection = Some(connection);
        Ok(has_more)
    }
}

impl Worker for FeedReaders {
    fn run_iteration(&mut self) -> Result<()> {
        let mut has_more = false;
        for index in 0..self.readers.len() {
            match self.poll_reader(index) {
                Ok(has_input) => has_more |= has_input,
                Err(_) => {
                    self.summary.add_count("reader_disconnects", self.has_load_started.into())
                }
            }
        }
        if !has_more {
            std::thread::sleep(IDLE_TIMEOUT);
        }
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        Ok(self.readers.iter().all(Reader::is_ready))
    }

    fn start_load(&mut self, start_time: u64) {
        self.has_load_started = true;
        let spacing = REQUEST_INTERVAL / self.readers.len() as u32;
        for (reader, index) in self.readers.iter_mut().zip(0..) {
            let delay = match reader.plan.behavior {
                ReaderBehavior::Live => continue,
                ReaderBehavior::RetransmissionLoop => REQUEST_INTERVAL,
                // Simultaneous requests would share one snapshot.
                ReaderBehavior::SlowSnapshots => spacing * index,
                ReaderBehavior::SnapshotAt(delay) => delay,
            };
            reader.request_time = Some(UNIX_EPOCH + Duration::from_nanos(start_time) + delay);
        }
    }

    fn begin_drain(&mut self, _last_sequences: LastSequences) {
        self.drain_deadline = SystemTime::now() + DRAIN_TIMEOUT;
        self.readers.retain(|reader| matches!(reader.plan.behavior, ReaderBehavior::SnapshotAt(_)));
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        self.readers.retain(|reader| reader.request_time.is_some());
        (self.readers.is_empty() || SystemTime::now() >= self.drain_deadline).then(Vec::new)
    }

    fn send_results(self, _is_settled: bool, _output: &mut Output) -> Result<WorkerSummary> {
        Ok(self.summary)
    }
}
