//! What a partition keeps from its peers for the retry of a refused order.

use lotus_runtime::Time;
use lotus_types::PartitionId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The least time between the starts of two rounds of one scope.
const ROUND_INTERVAL: Duration = Duration::from_millis(10);
/// After this long, a request or its answer counts as lost.
const ROUND_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a covered need is kept from requests that its share would not cover.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

/// The exposure that the last refused order or mass quote of a scope requires.
pub(super) struct Need {
    pub exposure: u128,
    refusal_time: Time,
    /// The scope's number of accepted orders when `exposure` was last found uncovered.
    order_count: u64,
    /// The peers whose requests it has withstood since it was last found uncovered.
    requesters: BTreeSet<PartitionId>,
}

impl Need {
    pub fn new(exposure: u128, order_count: u64, now: Time) -> Self {
        Self { exposure, refusal_time: now, order_count, requesters: BTreeSet::new() }
    }

    /// Follows the ledger, and returns whether an order has been accepted since it is covered.
    pub fn update_usage(&mut self, is_covered: bool, order_count: u64) -> bool {
        if !is_covered {
            self.order_count = order_count;
            self.requesters.clear();
        }
        order_count != self.order_count
    }

    /// Records a request of `peer` for a covered need, and returns whether that need ends.
    /// `is_sufficient` says whether its share would cover the request.
    pub fn record_request(&mut self, peer: PartitionId, is_sufficient: bool, now: Time) -> bool {
        let is_repeated = !self.requesters.insert(peer);
        is_repeated && is_sufficient || now >= self.refusal_time + RETRY_TIMEOUT
    }
}

/// One request to every peer.
pub(super) struct Round {
    start_time: Time,
    /// The peers whose gifts may still come, each with the total that its answer has stated.
    pub awaited_peers: BTreeMap<PartitionId, Option<u128>>,
}

impl Round {
    pub fn new(peers: impl Iterator<Item = PartitionId>, now: Time) -> Self {
        Self { start_time: now, awaited_peers: peers.map(|peer| (peer, None)).collect() }
    }

    pub fn is_timed_out(&self, now: Time) -> bool {
        now >= self.start_time + ROUND_TIMEOUT
    }

    /// Returns whether the next round may start.
    pub fn is_finished(&self, now: Time) -> bool {
        self.awaited_peers.is_empty() && now >= self.start_time + ROUND_INTERVAL
    }
}
