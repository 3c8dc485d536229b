//! What the shards of a node do together: notice that one has stalled, and stop.
//!
//! Shard 0 sends the heartbeats, so it must not run for long without the others. It waits for a
//! shard that has stalled for a failure timeout. The cluster then sees a paused node.

use crate::Node;
use crate::site::Confirmation;
use lotus_runtime::Time;
use lotus_transport::NodeSet;
use lotus_types::{Secret, ShardLayout};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A shard writes its progress at most this often, because shard 0 reads it in each iteration.
const PROGRESS_RESOLUTION_NS: u64 = 200_000;

#[derive(Default)]
#[repr(align(128))]
struct ShardState {
    /// The start of a recent iteration.
    progress_time: AtomicU64,
    has_handed_over: AtomicBool,
}

pub(crate) struct ShardGroup {
    pub layout: ShardLayout,
    stall_timeout: Duration,
    states: Box<[ShardState]>,
    is_stopping: AtomicBool,
    /// The nodes that were suspected when an operator forced a group of any shard.
    lost_nodes: Mutex<NodeSet>,
    pub confirmation: Confirmation,
    /// See [`NodeOptions::site_secrets`](crate::NodeOptions::site_secrets).
    pub site_secrets: Vec<Secret>,
}

impl ShardGroup {
    pub fn new(layout: ShardLayout, stall_timeout: Duration, site_secrets: Vec<Secret>) -> Self {
        let states = (0..layout.get_shard_count()).map(|_| ShardState::default()).collect();
        Self {
            layout,
            stall_timeout,
            states,
            is_stopping: false.into(),
            lost_nodes: Mutex::default(),
            confirmation: Confirmation::default(),
            site_secrets,
        }
    }

    pub fn lock_lost_nodes(&self) -> MutexGuard<'_, NodeSet> {
        self.lost_nodes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Node {
    /// Returns the roles of the node's shards.
    pub fn get_shard_layout(&self) -> &ShardLayout {
        &self.group.layout
    }

    /// Records that this shard runs at `now`, and does its part of a stop. The thread of each shard
    /// other than 0 calls it before each iteration.
    pub fn record_progress(&self, now: Time) {
        let progress_time = &self.group.states[self.shard].progress_time;
        if now.0 >= progress_time.load(Ordering::Relaxed) + PROGRESS_RESOLUTION_NS {
            progress_time.store(now.0, Ordering::Relaxed);
        }
        if self.group.is_stopping.load(Ordering::Relaxed) {
            self.hand_over_groups();
        }
    }

    /// Returns how long this shard's thread may sleep, unless it has sessions, whose input it dates.
    pub fn find_max_sleep(&self) -> Option<Duration> {
        self.dispatcher.gateway.is_none().then_some(self.group.stall_timeout / 8)
    }

    /// Returns a shard that has not run for a failure timeout. Shard 0 must then run no turn.
    pub fn find_stalled_shard(&self, now: Time) -> Option<usize> {
        (1..self.group.states.len()).find(|&shard| {
            let progress_time = self.group.states[shard].progress_time.load(Ordering::Relaxed);
            now > Time(progress_time) + self.group.stall_timeout
        })
    }

    /// Tells the sessions to move and then hands over every leadership. Call it on shard 0 after each
    /// turn until it returns true: a stop then causes no failover and strands no held request.
    pub fn prepare_to_stop(&self) -> bool {
        self.peers.prepare_to_stop();
        if self.gateway_hub.iter().any(|hub| hub.get_session_count() > 0) {
            return false;
        }
        self.group.is_stopping.store(true, Ordering::Relaxed);
        self.hand_over_groups();
        self.group.states.iter().all(|state| state.has_handed_over.load(Ordering::Relaxed))
    }

    fn hand_over_groups(&self) {
        let is_complete = self.replicas.as_ref().is_none_or(|replicas| {
            replicas.prepare_to_stop();
            !replicas.is_handing_over()
        });
        self.group.states[self.shard].has_handed_over.store(is_complete, Ordering::Relaxed);
    }

    /// Records a clean stop on disk, and blocks until it is synced. Call it only after the runtime
    /// has shut down, and on shard 0 only after it has returned on all others.
    pub fn close(self) -> lotus_journal::Result<()> {
        let result = self.replicas.map_or(Ok(()), |replicas| replicas.close());
        self.journal.map_or(Ok(()), |journal| journal.close()).and(result)
    }
}
