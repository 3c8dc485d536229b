//! The timing and size limits of one simulated group.

use std::time::Duration;

use lotus_journal::Configuration;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;

use crate::log::Log;
use crate::{ReplicaOptions, create_configuration};
use lotus_types::NodeId;

pub(super) const ELECTION_TIMEOUT: Duration = Duration::from_millis(100);

/// The size that the log counts for a simulated proposal.
pub(super) const ENTRY_BYTES: u64 = Log::ENTRY_OVERHEAD + 8;

/// What is fixed for one run. Each delay is drawn between half of its value and its value.
#[derive(Clone, Copy)]
pub(super) struct Parameters {
    /// The founding voters, which have the lowest ids.
    pub voter_count: usize,
    /// The further nodes. Without any, the voters never change.
    pub spare_count: usize,
    pub options: ReplicaOptions,
    pub network_delay: Duration,
    pub sync_delay: Duration,
    pub job_delay: Duration,
    pub detection_delay: Duration,
    pub proposal_interval: Duration,
    /// The percentage of inputs whose flush is delayed, so that later inputs share it.
    pub batching_percent: u32,
    /// The number of entries between two snapshots.
    pub snapshot_interval: u64,
}

impl Parameters {
    pub fn list_founding_voters(&self) -> Vec<NodeId> {
        (0..self.voter_count as u16).map(NodeId).collect()
    }

    pub fn create_founding_configuration(&self) -> Configuration {
        create_configuration(&self.list_founding_voters())
    }

    pub fn generate(random: &mut Pcg64Mcg) -> Self {
        let mut choose = |values: &[u64]| *values.choose(random).expect("there are values");
        let archive_batch_bytes = choose(&[2, 8, 1000]) * ENTRY_BYTES;
        let min_retained_bytes = choose(&[1, 4, 16, 1000]) * ENTRY_BYTES;
        let mut parameters = Self {
            spare_count: choose(&[0, 0, 0, 1, 1, 2, 2, 3]) as _,
            voter_count: choose(&[1, 2, 5, 5, 5, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3]) as _,
            options: ReplicaOptions {
                election_timeout: ELECTION_TIMEOUT,
                leader_return_delay: ELECTION_TIMEOUT * choose(&[0, 1, 2]) as u32,
                handover_timeout: Duration::from_millis(10),
                max_message_bytes: choose(&[1, 3, 100]) * ENTRY_BYTES,
                window_bytes: choose(&[4, 100]) * ENTRY_BYTES,
                archive_batch_bytes,
                min_retained_bytes,
                max_retained_bytes: min_retained_bytes + choose(&[40, 100]) * ENTRY_BYTES,
                max_backlog_bytes: archive_batch_bytes + choose(&[20, 1000]) * ENTRY_BYTES,
                catch_up_chunk_bytes: (choose(&[4, 100]) * ENTRY_BYTES) as usize,
                ..ReplicaOptions::default()
            },
            network_delay: Duration::from_micros(choose(&[100, 500, 2000])),
            sync_delay: Duration::from_micros(choose(&[200, 1000, 4000])),
            job_delay: Duration::from_micros(choose(&[500, 3000])),
            detection_delay: Duration::from_millis(choose(&[1, 20, 300])),
            proposal_interval: Duration::from_millis(choose(&[6, 20, 80])),
            batching_percent: choose(&[0, 50]) as u32,
            snapshot_interval: choose(&[3, 10, u64::MAX]),
        };
        if parameters.spare_count > 0 {
            // A new voter copies the whole log, and must do so at twice the rate of the proposals.
            let Self { network_delay, sync_delay, job_delay, proposal_interval, .. } = parameters;
            let round_trip = 2 * network_delay + sync_delay.max(2 * job_delay);
            let min_bytes =
                (4 * round_trip).div_duration_f64(proposal_interval).ceil() as u64 * ENTRY_BYTES;
            let options = &mut parameters.options;
            options.window_bytes = options.window_bytes.max(min_bytes);
            options.catch_up_chunk_bytes = options.catch_up_chunk_bytes.max(min_bytes as usize);
        }
        parameters
    }
}
