//! Carries the requests between two sites, as the threads of a real node do.

use crate::network::{HostIndex, Service, get_address, get_host};
use crate::random::{MILLISECOND, Random};
use crate::simulation::Simulation;
use lotus_node::{
    EntryRequest, EntryResponse, Node, PeerNode, RecordRequest, RecordResponse, SourceSelector,
};
use lotus_placement::Submission;
use lotus_types::{NodeId, PartitionId};
use std::collections::BTreeMap;

const REQUEST_INTERVAL: u64 = 20 * MILLISECOND;
const RESPONSE_TIMEOUT: u64 = 200 * MILLISECOND;

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    RecordsRequested(HostIndex, RecordRequest),
    AwaitingBarrier(HostIndex, RecordRequest, Submission),
    RecordsAnswered(Box<RecordResponse>),
    Submitting(Submission),
    EntriesRequested(HostIndex, EntryRequest),
    EntriesAnswered(EntryRequest, EntryResponse),
}

/// One node's requests for the records, or for the entries of one partition.
#[derive(Default)]
struct Exchange {
    phase: Phase,
    /// When `phase` continues.
    time: u64,
    selector: SourceSelector,
}

pub(super) struct Link {
    /// Whether every message is lost.
    pub is_cut: bool,
    /// Whether every answer with entries is lost.
    pub loses_entries: bool,
    loss_percent: u32,
    max_delay: u64,
    random: Random,
    exchanges: BTreeMap<(usize, HostIndex, Option<PartitionId>), Exchange>,
}

/// Both sites have the same addresses, each in a network of its own.
pub(super) fn list_nodes(site: &Simulation) -> Vec<PeerNode> {
    let create_node = |(host, node): (_, &crate::plan::NodePlan)| PeerNode {
        id: NodeId(host as u16),
        admin_address: get_address(host, Service::Peer),
        order_address: node.is_gateway.then(|| get_address(host, Service::Order)),
        feed_address: get_address(host, Service::Feed),
    };
    site.plan.nodes.iter().enumerate().map(create_node).collect()
}

/// Runs `call` on shard 0 or on that of `partition`, unless the node is stopped or paused.
pub(crate) fn call_node<R>(
    site: &mut Simulation,
    (host, partition): (HostIndex, Option<PartitionId>),
    call: impl FnOnce(&Node) -> R,
) -> Option<R> {
    site.network.wake_host(host, site.now);
    match partition {
        Some(partition) => site.nodes[host].access_partition(site.now, partition, call),
        None => site.nodes[host].access_venue(site.now, call),
    }
}

fn read_records(
    site: &mut Simulation,
    host: HostIndex,
    request: RecordRequest,
    is_current: bool,
) -> Option<Phase> {
    let nodes = list_nodes(site);
    call_node(site, (host, None), |node| {
        let mut response = node.answer_record_request(request, nodes);
        response.is_current &= is_current;
        while node.continue_record_response(&mut response) {}
        Phase::RecordsAnswered(Box::new(response))
    })
}

fn read_entries(
    site: &mut Simulation,
    host: HostIndex,
    request: EntryRequest,
) -> Option<EntryResponse> {
    let mut read_step = |cursor| {
        let answer = |node: &Node| node.answer_entry_request(EntryRequest { cursor, ..request });
        let EntryResponse { hosts, batch } =
            call_node(site, (host, Some(request.partition)), answer)?;
        Some(EntryResponse {
            hosts,
            batch: batch.and_then(|batch| batch.read_entries(request.max_byte_count)),
        })
    };
    let mut response = read_step(request.cursor)?;
    // A second step covers their joining, and longer backlogs cover partial batches.
    if let Ok(batch) = &mut response.batch
        && let Some(cursor) = batch.find_next_cursor(2 * request.max_byte_count)
        && let Ok(step) = read_step(cursor)?.batch
    {
        batch.append_step(step);
    }
    Some(response)
}

impl Link {
    pub fn new(mut random: Random) -> Self {
        let max_delay = random.choose(&[1, 35, 35, 120]) * MILLISECOND;
        let loss_percent = random.choose(&[0, 0, 5, 20]);
        Self {
            is_cut: false,
            loses_entries: false,
            loss_percent,
            max_delay,
            random,
            exchanges: BTreeMap::new(),
        }
    }

    /// Takes the steps that are due.
    pub fn advance_exchanges(&mut self, sites: &mut [Simulation; 2]) {
        for index in 0..2 {
            let [first, second] = &mut *sites;
            let (own, other) = if index == 0 { (first, second) } else { (second, first) };
            let keys = Vec::from_iter(own.plan.iterate_partitions().map(Some).chain([None]));
            for host in 0..own.nodes.len() {
                for &key in &keys {
                    let mut exchange =
                        self.exchanges.remove(&(index, host, key)).unwrap_or_default();
                    if own.nodes[host].get_control().is_none() {
                        // The connections have ended with the process.
                        exchange = Exchange::default();
                    } else if own.now >= exchange.time {
                        self.advance_exchange(&mut exchange, (host, key), own, other);
                    }
                    self.exchanges.insert((index, host, key), exchange);
                }
            }
        }
    }

    fn advance_exchange(
        &mut self,
        Exchange { phase, time, selector }: &mut Exchange,
        local @ (_, partition): (HostIndex, Option<PartitionId>),
        own: &mut Simulation,
        other: &mut Simulation,
    ) {
        let is_request = matches!(phase, Phase::RecordsRequested(..) | Phase::EntriesRequested(..));
        let is_lost = is_request && (self.is_cut || self.random.draw_chance(self.loss_percent));
        let select_host = |peer| Some(get_host(selector.select_node(&peer)?.admin_address));
        let next_phase = match (std::mem::take(phase), partition) {
            _ if is_lost => None,
            (Phase::EntriesAnswered(..), _) if self.loses_entries => None,
            (Phase::Idle, None) => {
                call_node(own, local, Node::create_record_request).flatten().and_then(
                    |(request, peer)| Some(Phase::RecordsRequested(select_host(peer)?, request)),
                )
            }
            (Phase::Idle, Some(partition)) => {
                call_node(own, local, |node| node.create_entry_request(partition))
                    .flatten()
                    .and_then(|(request, peer)| {
                        // Small limits end a step inside the entries that are in memory.
                        let max_byte_count = self.random.choose(&[4096, request.max_byte_count]);
                        let request = EntryRequest { max_byte_count, ..request };
                        Some(Phase::EntriesRequested(select_host(peer)?, request))
                    })
            }
            (Phase::RecordsRequested(host, request), _) => {
                match call_node(other, (host, None), |node| node.submit_read_barrier(request)) {
                    Some(Some(barrier)) => Some(Phase::AwaitingBarrier(host, request, barrier)),
                    _ => read_records(other, host, request, true),
                }
            }
            (Phase::AwaitingBarrier(host, request, mut barrier), _) => {
                match barrier.take_result() {
                    None if self.random.draw_chance(98) => {
                        Some(Phase::AwaitingBarrier(host, request, barrier))
                    }
                    result => read_records(other, host, request, matches!(result, Some(Ok(_)))),
                }
            }
            (Phase::RecordsAnswered(mut response), _) => {
                if !response.is_current {
                    selector.record_failure();
                }
                let submit = |node: &Node| {
                    Some(node.get_control().submit(node.handle_record_response(&mut response)?))
                };
                call_node(own, local, submit).flatten().map(Phase::Submitting)
            }
            // A restart abandons the submission.
            (Phase::Submitting(mut submission), _) => (submission.take_result().is_none()
                && self.random.draw_chance(90))
            .then_some(Phase::Submitting(submission)),
            (Phase::EntriesRequested(host, request), _) => read_entries(other, host, request)
                .map(|response| Phase::EntriesAnswered(request, response)),
            (Phase::EntriesAnswered(request, mut response), _) => {
                selector.record_response(&response);
                let append =
                    |node: &Node| while node.handle_entries(request, &mut response.batch) {};
                call_node(own, local, append);
                None
            }
        };
        *time = own.now
            + match next_phase {
                Some(Phase::Submitting(_) | Phase::AwaitingBarrier(..)) => 0,
                Some(_) => self.random.draw_uniform(self.max_delay / 2..=self.max_delay),
                None if is_request => {
                    selector.record_failure();
                    RESPONSE_TIMEOUT
                }
                None => REQUEST_INTERVAL,
            };
        *phase = next_phase.unwrap_or_default();
    }
}
