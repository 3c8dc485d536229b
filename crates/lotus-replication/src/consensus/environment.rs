//! What every component of a replica shares: its settings, the time and the queue of effects.

use std::time::Duration;

use lotus_runtime::Time;
use lotus_types::NodeId;

use super::{ClusterEvidence, Effect, Output};
use crate::ReplicaOptions;
use crate::message::Message;

pub(super) struct Environment {
    pub options: ReplicaOptions,
    pub node: NodeId,
    /// The time of the current input.
    pub now: Time,
    /// Random, and constant for one replica process.
    pub term_offset: u16,
    pub cluster_evidence: ClusterEvidence,
    /// 0 until the driver has reported it.
    pub cluster_version: u16,
    pub evidence_lifetime: Duration,
    effects: Vec<Effect>,
    last_nonce: u64,
}

impl Environment {
    pub fn new(now: Time, node: NodeId, options: ReplicaOptions, random: u64) -> Self {
        let evidence_lifetime = options.get_tick_interval() * 2;
        Self {
            options,
            node,
            now,
            term_offset: (random >> 16) as u16,
            cluster_evidence: ClusterEvidence::default(),
            cluster_version: 0,
            evidence_lifetime,
            effects: Vec::new(),
            last_nonce: random,
        }
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.effects.push(Effect::Send { to, message });
    }

    pub fn discard_messages(&mut self, node: NodeId) {
        self.effects.retain(|effect| !matches!(effect, Effect::Send { to, .. } if *to == node));
    }

    /// Executes the queued effects. It must precede each direct use of `output`.
    #[inline]
    pub fn execute_effects(&mut self, output: &mut impl Output) {
        if !self.effects.is_empty() {
            self.drain_effects(output);
        }
    }

    #[cold]
    fn drain_effects(&mut self, output: &mut impl Output) {
        self.effects.drain(..).for_each(|effect| output.execute_effect(effect));
    }

    pub fn create_nonce(&mut self) -> u64 {
        self.last_nonce = self.last_nonce.wrapping_add(1);
        self.last_nonce
    }

    pub fn get_last_nonce(&self) -> u64 {
        self.last_nonce
    }

    /// Returns when evidence that arrives now expires. One late heartbeat does not outlast it.
    pub fn get_evidence_deadline(&self) -> Time {
        self.now + self.evidence_lifetime
    }
}
