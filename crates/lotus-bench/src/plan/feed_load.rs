//! Further readers of the feed port, beside the subscribers whose messages are recorded.

use super::roster::Roster;
use crate::fault::parse_seconds;
use crate::worker::{ReaderBehavior, ReaderPlan, SessionPlan};
use anyhow::Result;
use lotus_types::PartitionId;
use std::time::Duration;

const CHANNELS_PER_SUBSCRIBER: u16 = 2;
/// The most that a node allows one session.
const CONNECTIONS_PER_SESSION: usize = 64;
const STORM_SNAPSHOT_COUNT: usize = 350;
const LIVE_READERS_PER_WORKER: usize = 2000;
const BULK_READERS_PER_WORKER: usize = 90;

/// The options that load the feed threads.
#[derive(Clone, Debug, clap::Args)]
pub struct FeedLoad {
    /// Adds subscribers that each read two channels from their leaders
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub subscribers: u16,
    /// Adds 64 connections to one node that ask every second for its channels' last 20,000 messages
    #[arg(long)]
    pub retransmission_loop: bool,
    /// Adds 64 connections to one node that keep requesting snapshots and read them slowly
    #[arg(long)]
    pub slow_snapshots: bool,
    /// Requests 350 snapshots of whole channels at this second
    #[arg(long, value_name = "AT_SECONDS", value_parser = parse_seconds)]
    pub snapshot_storm: Option<Duration>,
}

impl FeedLoad {
    /// Returns each kind of reader with its number of sessions.
    fn list_behaviors(&self) -> impl Iterator<Item = (ReaderBehavior, usize)> {
        let storm = self.snapshot_storm.map(ReaderBehavior::SnapshotAt);
        [
            (ReaderBehavior::Live, self.subscribers.into()),
            (ReaderBehavior::RetransmissionLoop, self.retransmission_loop.into()),
            (ReaderBehavior::SlowSnapshots, self.slow_snapshots.into()),
        ]
        .into_iter()
        .chain(storm.map(|behavior| (behavior, STORM_SNAPSHOT_COUNT)))
    }

    pub(super) fn count_logins(&self) -> usize {
        self.list_behaviors().map(|(_, session_count)| session_count).sum()
    }

    /// Returns the connections of each worker.
    pub(super) fn plan_readers(
        &self,
        partition_count: u16,
        roster: &mut Roster,
    ) -> Result<Vec<Vec<ReaderPlan>>> {
        let mut workers = Vec::new();
        for (behavior, session_count) in self.list_behaviors() {
            let (connection_count, partitions, worker_size) = match behavior {
                ReaderBehavior::Live => (
                    CHANNELS_PER_SUBSCRIBER.min(partition_count).into(),
                    0..partition_count,
                    LIVE_READERS_PER_WORKER,
                ),
                ReaderBehavior::SnapshotAt(_) => (1, 0..partition_count, BULK_READERS_PER_WORKER),
                _ => (CONNECTIONS_PER_SESSION, 0..1, BULK_READERS_PER_WORKER),
            };
            let logins = roster.take_logins(session_count)?;
            let connections =
                logins.iter().flat_map(|login| std::iter::repeat_n(login, connection_count));
            let readers =
                Vec::from_iter(connections.zip(partitions.cycle()).map(|(login, id)| ReaderPlan {
                    login: SessionPlan::new(login, true),
                    partition: PartitionId(id),
                    behavior,
                }));
            workers.extend(readers.chunks(worker_size).map(<[_]>::to_vec));
        }
        Ok(workers)
    }
}
