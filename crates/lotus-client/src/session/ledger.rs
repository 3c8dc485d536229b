//! Exactly-once accounting of a session's requests and reports, across connections.
//!
//! Invariants: the reports passed on from a partition are numbered consecutively; a request leaves
//! `outstanding` with exactly one outcome event or `UnknownOutcome`; and a request is voided only
//! after every report from its sending to the partition's `ReplayComplete` has been passed on.

use super::{
    SessionAnomaly, SessionEvent, SessionPosition,
    outstanding::{Entry, OutstandingRequests, Status},
};
use crate::{DisconnectReason, unknown_outcomes::UnknownOutcomes};
use lotus_protocol::{MAX_PARTITION_COUNT, PartitionPosition, ServerMessage};
use lotus_types::{GenerationId, PartitionId, Report, RequestId, Symbol, prefetch};
use std::time::Duration;

#[derive(Debug)]
pub(super) struct Ledger {
    pub position: SessionPosition,
    pub outstanding: OutstandingRequests,
    pub unknown_outcomes: UnknownOutcomes,
    /// `None` until a replace changes an id.
    pub renames: Option<Box<super::renames::Renames>>,
    /// Whether any partition has ever attached this instance.
    pub has_attached: bool,
    /// Whether every partition is unstarted if the position has none.
    skips_replay: bool,
    /// Whether the current login has had its `ReplayComplete`, for each of the venue's partitions.
    is_replayed: Vec<bool>,
    /// How many of them are `false`.
    replaying_count: u16,
    /// What the first login was issued. This instance has assigned every id from it up to
    /// `position.last_request_id`, and no other client has any of them.
    first_request_id: Option<RequestId>,
}

impl Ledger {
    pub fn new(position: Option<SessionPosition>, skips_replay: bool) -> Self {
        let position = position.unwrap_or_default();
        let partition_count = position.last_report_numbers.len();
        assert!(
            partition_count <= MAX_PARTITION_COUNT.into(),
            "the position has {partition_count} partitions, above {MAX_PARTITION_COUNT}"
        );
        Self {
            position,
            outstanding: OutstandingRequests::default(),
            unknown_outcomes: UnknownOutcomes::default(),
            renames: None,
            has_attached: false,
            skips_replay,
            is_replayed: Vec::new(),
            replaying_count: 0,
            first_request_id: None,
        }
    }

    /// Starts loading what [`handle_report`](Self::handle_report) reads for the oldest request.
    #[inline]
    pub fn prefetch_buffers(&self) {
        let entry = self.outstanding.get_oldest_entry();
        let index = entry.map_or(0, |entry| usize::from(entry.partition.0));
        self.position.last_report_numbers.get(index).map(prefetch);
    }

    /// Returns whether a partition that the next login omits starts at that login.
    pub fn is_skipping_replay(&self) -> bool {
        match self.position.last_report_numbers.is_empty() {
            true => self.skips_replay,
            false => !self.position.unstarted_partitions.is_empty(),
        }
    }

    /// Returns whether `partition` has a report number. Only then can a replay settle a request.
    #[inline]
    pub fn has_started(&self, partition: PartitionId) -> bool {
        !self.position.unstarted_partitions.contains(&partition)
    }

    /// Returns the `partitions` of a login.
    pub fn list_positions(&self) -> Vec<PartitionPosition> {
        let mut positions: Vec<_> = (self.position.last_report_numbers.iter().zip(0..))
            .map(|(&last_report_number, index)| PartitionPosition {
                partition: PartitionId(index),
                last_report_number,
                is_urgent: false,
                generation_id: self
                    .position
                    .generation_ids
                    .get(usize::from(index))
                    .copied()
                    .unwrap_or_default(),
            })
            .collect();
        for entry in self.outstanding.iterate() {
            positions[usize::from(entry.partition.0)].is_urgent = true;
        }
        positions.retain(|position| match self.is_skipping_replay() {
            true => self.has_started(position.partition),
            false => position.last_report_number > 0 || position.is_urgent,
        });
        positions
    }

    /// Starts a login at a venue with `partition_count` partitions. Returns `false` if that is
    /// invalid or differs from the count that the position was recorded with, or if
    /// `first_request_id` is 0.
    pub fn begin_login(&mut self, partition_count: u16, first_request_id: RequestId) -> bool {
        let numbers = &mut self.position.last_report_numbers;
        let is_valid = (1..=MAX_PARTITION_COUNT).contains(&partition_count)
            && first_request_id.0 > 0
            && (numbers.is_empty() || numbers.len() == usize::from(partition_count));
        if is_valid {
            if numbers.is_empty() && self.skips_replay {
                self.position.unstarted_partitions =
                    (0..partition_count).map(PartitionId).collect();
            }
            numbers.resize(partition_count.into(), 0);
            self.is_replayed = vec![false; partition_count.into()];
            self.replaying_count = partition_count;
            if self.first_request_id.is_none() {
                self.first_request_id = Some(first_request_id);
                self.position.last_request_id = RequestId(first_request_id.0 - 1);
            }
        }
        is_valid
    }

    pub fn is_replay_complete(&self) -> bool {
        self.replaying_count == 0
    }

    pub fn is_partition_replayed(&self, partition: PartitionId) -> bool {
        self.is_replayed.get(usize::from(partition.0)) == Some(&true)
    }

    /// Returns the id of the next request, unless none was issued yet or none is left.
    pub fn get_next_request_id(&self) -> Option<RequestId> {
        self.first_request_id.and(self.position.last_request_id.0.checked_add(1).map(RequestId))
    }

    /// Assigns the next request id, unless none is left.
    pub fn assign_request_id(&mut self, symbol: Symbol) -> Option<(RequestId, PartitionId)> {
        self.position.last_request_id = self.get_next_request_id()?;
        Some((self.position.last_request_id, self.get_partition(symbol)))
    }

    /// Handles a `ReplayComplete` or an unnumbered response.
    pub fn handle_message(
        &mut self,
        now: u64,
        message: &ServerMessage,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        self.has_attached |= matches!(
            message,
            ServerMessage::ReplayComplete { .. }
                | ServerMessage::ReportsExpired { .. }
                | ServerMessage::GenerationStarted { .. }
        );
        let mut update = |request_id, status| {
            let is_current = |entry: &Entry| entry.status != Status::InDoubt;
            let anomaly =
                || SessionAnomaly::UnexpectedResponse { message: message.get_name(), request_id };
            self.outstanding.update(request_id, status, is_current).ok_or_else(anomaly)
        };
        let event = match *message {
            ServerMessage::Refused { request_id, reason, retry_after_us } => {
                let retry_after = Duration::from_micros(retry_after_us.into());
                update(request_id, Status::Resolved).map(|partition| SessionEvent::Refused {
                    partition,
                    request_id,
                    reason,
                    retry_after,
                })
            }
            ServerMessage::Invalid { request_id, reason } => update(request_id, Status::Resolved)
                .map(|partition| SessionEvent::Invalid { partition, request_id, reason }),
            ServerMessage::Pending { request_id } => update(request_id, Status::Pending)
                .map(|partition| SessionEvent::Pending { partition, request_id }),
            ServerMessage::ReplayComplete { partition, last_report_number, generation_id }
                if self.is_replayed.get(usize::from(partition.0)) == Some(&false) =>
            {
                if self.position.unstarted_partitions.remove(&partition) {
                    self.set_position(partition, last_report_number, generation_id);
                }
                return self.complete_replay(now, partition, last_report_number, events);
            }
            ServerMessage::ReportsExpired { partition, last_report_number }
                if self.is_replayed.get(usize::from(partition.0)) == Some(&false) =>
            {
                let last_number = &mut self.position.last_report_numbers[usize::from(partition.0)];
                if last_report_number > *last_number {
                    *last_number = last_report_number;
                    self.outstanding.mark_expired(partition);
                }
                Ok(SessionEvent::ReportsExpired { partition, last_report_number })
            }
            ServerMessage::GenerationStarted { partition, fork }
                if self.is_replayed.get(usize::from(partition.0)) == Some(&false)
                    && self.position.last_report_numbers[usize::from(partition.0)]
                        == fork.last_number
                    && fork.generation > fork.last_number =>
            {
                self.set_position(partition, fork.generation, fork.generation_id);
                Ok(SessionEvent::GenerationStarted { partition, fork })
            }
            _ => return Err(DisconnectReason::UnexpectedMessage(message.get_name())),
        };
        events.push(event.unwrap_or_else(SessionEvent::Anomaly));
        Ok(())
    }

    fn set_position(&mut self, partition: PartitionId, number: u64, generation_id: GenerationId) {
        self.position.last_report_numbers[usize::from(partition.0)] = number;
        let ids = &mut self.position.generation_ids;
        ids.resize(self.is_replayed.len(), GenerationId::NONE);
        ids[usize::from(partition.0)] = generation_id;
    }

    #[inline]
    pub fn handle_report(
        &mut self,
        report: &Report,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        self.has_attached = true;
        let partition = self.get_partition(report.symbol);
        let last_number = &mut self.position.last_report_numbers[usize::from(partition.0)];
        if report.number <= *last_number {
            let anomaly = SessionAnomaly::DuplicateReport { partition, report: *report };
            events.push(SessionEvent::Anomaly(anomaly));
            return Ok(());
        }
        if report.number - 1 > *last_number {
            return Err(report_gap(partition, *last_number, report.number, events));
        }
        *last_number = report.number;

        let mut is_outcome = false;
        if let Some(request_id) = report.kind.get_request_id() {
            // A report that precedes `ReplayComplete` is older than this connection.
            let is_replayed =
                self.is_replay_complete() || self.is_replayed[usize::from(partition.0)];
            let is_match = |entry: &Entry| {
                entry.partition == partition && (is_replayed || entry.status == Status::InDoubt)
            };
            is_outcome = self.outstanding.update(request_id, Status::Resolved, is_match).is_some();
            if !is_outcome && (is_replayed || self.has_outcome(request_id)) {
                let message = ServerMessage::Report(*report).get_name();
                let anomaly = SessionAnomaly::UnexpectedResponse { message, request_id };
                events.push(SessionEvent::Anomaly(anomaly));
            }
        }
        if let Some(renames) = self.renames.as_mut().filter(|_| is_outcome) {
            renames.handle_report(report);
        }
        events.push(SessionEvent::Report { partition, report: *report, is_outcome });
        Ok(())
    }

    fn has_outcome(&self, request_id: RequestId) -> bool {
        self.first_request_id
            .is_some_and(|first| (first..=self.position.last_request_id).contains(&request_id))
            && !self.outstanding.contains(request_id)
    }

    fn complete_replay(
        &mut self,
        now: u64,
        partition: PartitionId,
        last_report_number: u64,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        let last_number = self.position.last_report_numbers[usize::from(partition.0)];
        if last_report_number > last_number {
            return Err(report_gap(partition, last_number, last_report_number, events));
        }
        self.is_replayed[usize::from(partition.0)] = true;
        self.replaying_count -= 1;
        self.outstanding.resolve_in_doubt(
            partition,
            |&Entry { request_id, has_expired_reports, .. }| {
                events.push(match has_expired_reports {
                    true => self.unknown_outcomes.add_request(now, partition, request_id),
                    false => SessionEvent::Voided { partition, request_id },
                });
            },
        );
        events.push(SessionEvent::ReplayComplete(partition));
        Ok(())
    }

    fn get_partition(&self, symbol: Symbol) -> PartitionId {
        symbol.get_partition(self.is_replayed.len() as u16)
    }
}

fn report_gap(
    partition: PartitionId,
    last_number: u64,
    actual_number: u64,
    events: &mut Vec<SessionEvent>,
) -> DisconnectReason {
    let expected_number = last_number + 1;
    let anomaly = SessionAnomaly::ReportGap { partition, expected_number, actual_number };
    events.push(SessionEvent::Anomaly(anomaly));
    DisconnectReason::ReportGap
}
