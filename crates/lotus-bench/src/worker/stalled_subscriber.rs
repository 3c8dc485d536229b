//! The load of `--stalled-subscriber`.

use super::{Environment, IDLE_TIMEOUT, Output, SessionPlan, Worker, WorkerSummary};
use anyhow::Result;
use lotus_client::Credentials;
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION};
use lotus_tls::{TlsClient, TlsStream};
use lotus_types::PartitionId;
use std::{
    io::Write,
    net::SocketAddr,
    time::{Duration, Instant},
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Subscribes to every channel at every node, keeps sending heartbeats and never reads. It connects
/// again when a node disconnects it.
pub(super) struct StalledSubscriber {
    /// The login and the subscriptions.
    login_bytes: Vec<u8>,
    streams: Vec<(SocketAddr, Option<TlsStream>)>,
    tls: TlsClient,
    next_heartbeat_time: Instant,
    disconnect_count: u64,
}

impl StalledSubscriber {
    pub fn new(environment: Environment, login: &SessionPlan) -> Result<Self> {
        let Credentials { session, secret } = login.get_credentials();
        let mut login_bytes = Vec::new();
        ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret }
            .encode(&mut login_bytes);
        for partition in (0..environment.partition_count).map(PartitionId) {
            ClientMessage::Subscribe {
                partition,
                from_number: 0,
                count: 0,
                generation_id: Default::default(),
            }
            .encode(&mut login_bytes);
        }
        let streams = environment.feed_addresses.iter().map(|&address| (address, None)).collect();
        let tls = TlsClient::load(&environment.tls)?;
        Ok(Self {
            login_bytes,
            streams,
            tls,
            next_heartbeat_time: Instant::now(),
            disconnect_count: 0,
        })
    }
}

fn open_stream(
    tls: &TlsClient,
    address: SocketAddr,
    login_bytes: &[u8],
) -> std::io::Result<TlsStream> {
    let mut stream = TlsStream::connect(tls, address, HEARTBEAT_INTERVAL)?;
    stream.write_all(login_bytes)?;
    Ok(stream)
}

impl Worker for StalledSubscriber {
    fn run_iteration(&mut self) -> Result<()> {
        if Instant::now() < self.next_heartbeat_time {
            std::thread::sleep(IDLE_TIMEOUT);
            return Ok(());
        }
        let mut heartbeat = Vec::new();
        ClientMessage::Heartbeat { client_time: 0 }.encode(&mut heartbeat);
        for (address, stream) in &mut self.streams {
            if stream.is_none() {
                // A node that is down is tried again at the next heartbeat.
                *stream = open_stream(&self.tls, *address, &self.login_bytes).ok();
            } else if stream.take_if(|stream| stream.write_all(&heartbeat).is_err()).is_some() {
                self.disconnect_count += 1;
            }
        }
        self.next_heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        Ok(self.streams.iter().any(|(_, stream)| stream.is_some()))
    }

    fn start_load(&mut self, _start_time: u64) {}

    fn send_results(self, _is_settled: bool, _output: &mut Output) -> Result<WorkerSummary> {
        let mut summary = WorkerSummary::default();
        summary.add_count("stalled_subscriber_disconnects", self.disconnect_count);
        Ok(summary)
    }
}
