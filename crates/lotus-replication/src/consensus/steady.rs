//! Skips the components that have nothing to do while a replica only replicates.
//!
//! A full flush that leaves no Recovery, election, hand-over, transfer or change of the voters under
//! way starts a *steady period*. In it, a flush only sends and writes. The period ends at the next
//! tick, when the log has grown by a limit, and with any input that is not one of [`Replica`]'s own
//! methods: those reach [`Consensus`] through `DerefMut`, so none can be overlooked.
//!
//! Archiving, trimming and the limits of the backlog therefore lag by at most that growth or a tick.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use lotus_runtime::Time;
use lotus_types::{NodeId, prefetch};

use super::core::Core;
use super::{ClusterEvidence, Consensus, Output, PeerView};
use crate::Readiness;
use crate::compact::CompactHeader;
use crate::log::Log;
use crate::message::create_entry;

/// A steady period ends when the log has grown by `archive_batch_bytes` divided by this.
const GROWTH_DIVISOR: u64 = 16;

pub(crate) struct Replica {
    /// When the steady period ends; zero if there is none.
    end_time: Time,
    /// The offset in the log beyond which the steady period ends.
    end_offset: u64,
    consensus: Consensus,
}

impl From<Consensus> for Replica {
    fn from(consensus: Consensus) -> Self {
        Self { end_time: Time::ZERO, end_offset: 0, consensus }
    }
}

impl Deref for Replica {
    type Target = Consensus;

    fn deref(&self) -> &Consensus {
        &self.consensus
    }
}

impl DerefMut for Replica {
    fn deref_mut(&mut self) -> &mut Consensus {
        self.end_time = Time::ZERO;
        &mut self.consensus
    }
}

impl Replica {
    /// Returns whether only the log and its commit index have changed since the last full flush.
    pub fn is_steady(&self, now: Time) -> bool {
        now < self.end_time
    }

    /// Starts the cache misses of the next input together, which would otherwise follow each other.
    pub fn prefetch_queues(&self) {
        let Core { raft, peers, persistence, .. } = &self.consensus.core;
        peers.iter().for_each(prefetch);
        raft.get_log().prefetch_last_entry();
        persistence.prefetch_queues();
    }

    pub fn get_serving_term(&self) -> Option<u64> {
        let raft = &self.consensus.core.raft;
        match self.end_time {
            Time::ZERO => self.consensus.get_serving_term(),
            _ => raft.is_leader().then_some(raft.get_term()),
        }
    }

    pub fn get_next_deadline(&self) -> Time {
        match self.end_time {
            Time::ZERO => self.consensus.get_next_deadline(),
            time => time.min(self.consensus.replication.get_deadline().unwrap_or(time)),
        }
    }

    /// Removes the log. The replica must not be used afterwards.
    pub fn take_log(&mut self) -> Log {
        std::mem::take(self.consensus.core.raft.get_log_mut())
    }

    /// Appends an entry and returns its index, unless this replica is not serving.
    pub fn propose(&mut self, data: Bytes) -> Option<u64> {
        let (term, index) = (self.get_serving_term()?, self.get_log().get_last_index() + 1);
        self.consensus.core.extend_log(create_entry(index, term, data));
        self.check_growth();
        Some(index)
    }

    /// Equals [`Consensus::handle_message`], and normally does not step Raft.
    pub fn handle_compact(
        &mut self,
        now: Time,
        from: NodeId,
        header: CompactHeader,
        mut entries: impl Iterator<Item = Bytes>,
    ) {
        let is_steady = self.is_steady(now);
        let core = &mut self.consensus.core;
        core.env.now = now;
        let may_handle = is_steady || !(core.gate.is_recovering() || core.must_drop_messages());
        if may_handle && core.try_fast_step(from, header, &mut entries) {
            self.check_growth();
        } else {
            self.handle_message(now, from, header.convert_to_message(entries));
        }
    }

    fn check_growth(&mut self) {
        if self.get_log().get_last_offset() > self.end_offset {
            self.end_time = Time::ZERO;
        }
    }

    pub fn handle_durable(&mut self, now: Time, number: u64) {
        self.consensus.handle_durable(now, number);
    }

    pub fn take_loss_evidence(&mut self) -> Option<String> {
        self.consensus.recovery.loss.take_loss_evidence()
    }

    pub fn set_applied_index(&mut self, index: u64) {
        self.consensus.core.applied_index = index;
    }

    pub fn update_peer(&mut self, now: Time, node: NodeId, view: PeerView) {
        if self.consensus.core.peers.find_peer(node).is_none_or(|peer| peer.view != view) {
            self.end_time = Time::ZERO;
        }
        self.consensus.update_peer(now, node, view);
    }

    pub fn update_cluster_evidence(&mut self, now: Time, evidence: ClusterEvidence) {
        if evidence != self.get_cluster_evidence() {
            self.set_cluster_evidence(now, evidence);
        }
    }

    pub fn set_cluster_version(&mut self, version: u16) {
        self.consensus.core.env.cluster_version = version;
    }

    pub fn flush(&mut self, now: Time, output: &mut impl Output) {
        if !self.is_steady(now) {
            return self.flush_all(now, output);
        }
        let Consensus { core, replication, .. } = &mut self.consensus;
        core.env.now = now;
        if core.raft.is_leader() {
            replication.advance_replication(core, output);
        }
        core.persistence.advance_writes(
            &mut core.env,
            &core.raft,
            &core.gate,
            &core.lineage,
            output,
        );
        core.env.execute_effects(output);
    }

    #[inline(never)]
    fn flush_all(&mut self, now: Time, output: &mut impl Output) {
        self.deref_mut().flush(now, output);
        if self.is_only_replicating() {
            let growth = self.consensus.core.env.options.archive_batch_bytes / GROWTH_DIVISOR;
            self.end_offset = self.get_log().get_last_offset() + growth;
            self.end_time = self.consensus.get_control_deadline();
        }
    }

    fn is_only_replicating(&self) -> bool {
        let Consensus { core, handover, recovery, transfers, .. } = &self.consensus;
        let Core { raft, peers, persistence, .. } = core;
        let has_stable_role = match raft.is_leader() {
            true => {
                self.get_serving_term().is_some() && core.is_settled() && handover.is_idle(core)
            }
            false => raft.get_leader().is_some(),
        };
        has_stable_role
            && raft.get_commit_index() >= raft.get_log().get_last_empty_index()
            && peers.own_readiness == Readiness::Ready
            && !core.gate.is_recovering()
            && !recovery.loss.has_witnessed_position()
            && !transfers.is_running()
            && !persistence.has_pending_request()
    }
}
