//! The two requests between the sites. Each may be lost, repeated or delayed.
//!
//! Every node asks for the other site's record, and the leader of a standby site's control group also
//! for its reference data. The leader of each following partition asks for its entries.

use super::record::{
    RecordProgress, create_change, create_progress_write, create_record_change, read_progress,
};
use super::token::KeyIds;
use super::{PeerNode, PeerSite, SiteRecord, SiteRole, read_record};
use crate::Node;
use lotus_access::{ACTIVATION_KEY, is_mirrored_key};
use lotus_ledger::SiteId;
use lotus_partition::{
    EarlyCut, MirrorBatch, MirrorCursor, MirrorRefusal, StandbyProgress, UnreadBatch,
};
use lotus_placement::{Change, MAX_CHANGE_LENGTH, Record, RecordWrite, Submission};
use lotus_transport::{CONTROL_GROUP, GroupId};
use lotus_types::{NodeId, PartitionId, charge_reductions};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::VecDeque;

/// One step of a response ends with the version at which it has this many records, or one change's bytes.
const MAX_RECORD_COUNT: usize = 512;
/// A response has further steps while it has fewer bytes.
const MAX_RESPONSE_BYTE_COUNT: usize = 1 << 20;
/// A requester of an earlier cluster version commits one change of each response, and discards the rest.
const LONG_RESPONSE_VERSION: u16 = 5;

/// Asks for a site's record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordRequest {
    /// The sender's epoch.
    pub epoch: u64,
    /// Whether it also asks for the reference data.
    pub is_copying: bool,
    /// The version after which that starts. `None` stands for that of the site's activation.
    pub after_version: Option<u64>,
    /// Whether the answer must be later than the request. The driver carries it beside the encoded
    /// request, whose format the previous release shares, and [restores](RecordResponse::request) it.
    #[serde(skip)]
    pub needs_confirmation: bool,
}

/// The answer to a [`RecordRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordResponse {
    /// What it answers.
    pub request: RecordRequest,
    /// The responder.
    site: PeerSite,
    record: Option<SiteRecord>,
    /// The changed reference data, and the version up to which that is.
    changes: Option<(VecDeque<(String, Record)>, u64)>,
    /// Whether the responder has no later version.
    pub is_complete: bool,
    /// Whether the responder hears the leader of its control group, and has had a majority's records.
    /// The driver clears it if the request's [barrier](Node::submit_read_barrier) has not committed.
    pub is_current: bool,
    /// The responder's keys. It must be last: the previous release neither reads nor sends it.
    #[serde(deserialize_with = "deserialize_key_ids")]
    key_ids: Option<KeyIds>,
}

fn deserialize_key_ids<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<KeyIds>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

impl RecordResponse {
    /// Returns whether [`Node::handle_record_response`] has left records for another call.
    pub fn has_records(&self) -> bool {
        self.changes.as_ref().is_some_and(|(records, _)| !records.is_empty())
    }
}

/// Asks for the next entries of a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EntryRequest {
    /// The site that is asked.
    pub source: SiteId,
    /// The site that asks.
    pub requester: SiteId,
    /// The partition.
    pub partition: PartitionId,
    /// Where the requester continues.
    pub cursor: MirrorCursor,
    /// The version of the source's records up to which the requester has copied them.
    pub record_version: Option<u64>,
    /// How far the requester's partition is.
    pub progress: Option<StandbyProgress>,
    /// The batch ends with the entry that reaches this size. It must be last: the previous release
    /// neither reads nor sends it.
    #[serde(deserialize_with = "deserialize_byte_count")]
    pub max_byte_count: usize,
}

fn deserialize_byte_count<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    Ok(usize::deserialize(deserializer).unwrap_or(MirrorBatch::MAX_BYTE_COUNT))
}

/// The answer to an [`EntryRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryResponse<B = MirrorBatch> {
    /// The nodes with a replica of the partition. The preferred leader is last.
    pub hosts: Vec<NodeId>,
    /// The entries.
    pub batch: Result<B, MirrorRefusal>,
}

impl Node {
    /// Returns what this node asks of the other site's control group, if there is another site.
    pub fn create_record_request(&self) -> Option<(RecordRequest, PeerSite)> {
        let record = read_record(&self.control)?;
        let leader = self.peers.get_leader(CONTROL_GROUP).map(|(node, _)| node);
        let request = RecordRequest {
            epoch: record.epoch,
            is_copying: record.role == SiteRole::Standby
                && leader == Some(self.peers.get_local_node()),
            after_version: read_progress(&self.control).version,
            needs_confirmation: self.group.confirmation.needs_answer(&record),
        };
        Some((request, record.peer))
    }

    /// Returns the commit that must precede the answer to `request`, if that needs one. A node that
    /// was paused or cut off can have missed its site's promotion, and still know a leader.
    pub fn submit_read_barrier(&self, request: RecordRequest) -> Option<Submission> {
        request.needs_confirmation.then(|| self.control.submit(Change::WriteRecords(Vec::new())))
    }

    /// Starts the answer to `request`. `nodes` are the members of this node's layout.
    pub fn answer_record_request(
        &self,
        request: RecordRequest,
        nodes: Vec<PeerNode>,
    ) -> RecordResponse {
        // The other site may be unable to get an answer from this one's requests.
        self.group.confirmation.record_requester_epoch(request.epoch);
        self.read_record_step(request, nodes)
    }

    /// Appends further records to `response`, unless it is complete or full. Returns whether it has.
    pub fn continue_record_response(&self, response: &mut RecordResponse) -> bool {
        let Some((records, version)) = &mut response.changes else { return false };
        let sizes = records.iter().map(|(key, record)| key.len() + record.value.len());
        if response.is_complete
            || sizes.sum::<usize>() >= MAX_RESPONSE_BYTE_COUNT
            || self.peers.get_cluster_version() < LONG_RESPONSE_VERSION
        {
            return false;
        }
        let request = RecordRequest { after_version: Some(*version), ..response.request };
        let step = self.read_record_step(request, Vec::new());
        let Some((mut next_records, next_version)) =
            step.changes.filter(|_| step.record == response.record)
        else {
            return false;
        };
        records.append(&mut next_records);
        (*version, response.is_complete) = (next_version, step.is_complete);
        true
    }

    fn read_record_step(&self, request: RecordRequest, nodes: Vec<PeerNode>) -> RecordResponse {
        let (control, record) = (&self.control, read_record(&self.control));
        let is_activated = record.as_ref().is_some_and(|record| {
            record.epoch > request.epoch
                || (record.epoch, record.role) == (request.epoch, SiteRole::Primary)
        });
        let activation = control.get_record(ACTIVATION_KEY).map_or(0, |record| record.version);
        let is_copying =
            request.is_copying && is_activated && !self.is_discarded(request.after_version);
        let changes = is_copying
            .then(|| self.list_mirrored_records(request.after_version.unwrap_or(activation)));
        let layout_version = control.get_layout().version;
        RecordResponse {
            request,
            site: PeerSite { id: self.reference.cluster_id, layout_version, nodes },
            key_ids: record.as_ref().and_then(|record| self.list_key_ids(record)),
            record,
            is_complete: (changes.as_ref())
                .is_some_and(|&(_, version)| control.list_changes(version, 1).is_empty()),
            changes,
            is_current: self.peers.get_leader(CONTROL_GROUP).is_some()
                && self.group.confirmation.is_synchronized(),
        }
    }

    /// Returns whether a forced recovery has discarded `version`, whose records the other site has.
    fn is_discarded(&self, version: Option<u64>) -> bool {
        version.and_then(|version| self.control.find_version_before_fork(version)).is_some()
    }

    /// Returns the next records after `version`, and the version after them.
    fn list_mirrored_records(&self, mut version: u64) -> (VecDeque<(String, Record)>, u64) {
        let (mut records, mut record_count, mut byte_count) = (VecDeque::new(), 0, 0);
        while record_count < MAX_RECORD_COUNT && byte_count < MAX_CHANGE_LENGTH {
            let changes = self.control.list_changes(version, 1);
            let Some((_, last)) = changes.last() else { break };
            (version, record_count) = (last.version, record_count + changes.len());
            for change in changes.into_iter().filter(|(key, _)| is_mirrored_key(key)) {
                byte_count += change.0.len() + change.1.value.len();
                records.push_back(change);
            }
        }
        charge_reductions(4 * record_count);
        (records, version)
    }

    /// Returns the change of the control group that `response` requires next, if any. It removes the
    /// records of that change, so the response may be handled again only once that has committed.
    pub fn handle_record_response(&self, response: &mut RecordResponse) -> Option<Change> {
        let (control, own_id) = (&self.control, self.reference.cluster_id);
        let (own, other) = (read_record(control)?, response.record.as_ref()?);
        let is_paired = response.site.id == own.peer.id && other.peer.id == own_id;
        let is_switchover = is_paired
            && (own.role, other.role) == (SiteRole::Standby, SiteRole::Standby)
            && other.epoch == own.epoch + 1;
        // Only a promotion of both sites has this result. Neither may continue.
        let is_conflict = (own.role, other.role) == (SiteRole::Primary, SiteRole::Primary)
            && other.epoch == own.epoch
            && response.site.id != own_id;
        let epoch = other.epoch + u64::from(is_conflict);
        self.group.confirmation.record_reported_epoch(epoch);
        // Another cluster at the peer's address knows nothing about that site.
        let is_confirmed = response.request.needs_confirmation
            && response.is_current
            && response.site.id == own.peer.id;
        if is_confirmed {
            self.group.confirmation.confirm_epoch(epoch);
        }
        let record = if epoch > own.epoch && !is_switchover {
            tracing::error!(epoch, "the other site has superseded this one");
            own.supersede(epoch)
        } else if !is_paired {
            return None;
        } else if let Some(change) = self.prepare_peer_keys(response.key_ids.take()) {
            return Some(change);
        } else if response.site.layout_version > own.peer.layout_version {
            SiteRecord { peer: response.site.clone(), ..own }
        } else {
            let progress = read_progress(control);
            let RecordRequest { epoch: request_epoch, after_version, .. } = response.request;
            let is_next = (request_epoch, after_version) == (own.epoch, progress.version);
            let changes =
                response.changes.as_mut().filter(|_| is_next && own.role == SiteRole::Standby)?;
            let writes = self.create_copy_writes(changes, progress, response.is_complete);
            // The other site's write lock precedes its record, so its reference data is final. Each
            // confirmation raises its version, so the progress never is.
            let is_final =
                is_switchover && is_confirmed && response.is_complete && progress.has_completed;
            if !is_final || writes.iter().any(|write| is_mirrored_key(&write.key)) {
                return (!writes.is_empty()).then(|| create_change(control, own.role, writes));
            }
            SiteRecord { epoch, role: SiteRole::Primary, is_promoted: false, ..own }
        };
        Some(create_record_change(control, &record))
    }

    /// Removes the first `records`, and returns the writes of those that differ from this site's. They
    /// fit into one change.
    fn create_copy_writes(
        &self,
        &mut (ref mut records, version): &mut (VecDeque<(String, Record)>, u64),
        progress: RecordProgress,
        is_complete: bool,
    ) -> Vec<RecordWrite> {
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        while let Some((key, record)) = records.pop_front() {
            charge_reductions(1);
            if self.control.get_record(&key).is_none_or(|own| own.value != record.value) {
                byte_count += key.len() + record.value.len() + 8;
                let is_full =
                    byte_count > MAX_CHANGE_LENGTH - 1024 || writes.len() == MAX_RECORD_COUNT;
                if is_full && !writes.is_empty() {
                    records.push_front((key, record));
                    return writes;
                }
                writes.push(RecordWrite { key, value: record.value, expected_version: None });
            }
        }
        let has_completed = progress.has_completed || is_complete;
        if progress != (RecordProgress { version: Some(version), has_completed }) {
            writes.push(create_progress_write(Some(version), has_completed));
        }
        writes
    }

    /// Lists the partitions of this shard that it leads, and that follow the other site.
    pub fn list_following_partitions(&self) -> Vec<PartitionId> {
        let partitions = self.list_partitions().into_iter();
        let following =
            partitions.filter(|it| it.group.get_serving_term().is_some() && it.is_following_site());
        following.map(|partition| partition.id).collect()
    }

    /// Proposes `cut` in the partitions of this shard. Returns those that need no repetition.
    pub fn propose_early_cut(&self, cut: EarlyCut) -> Vec<PartitionId> {
        let partitions = self.list_partitions().into_iter();
        partitions.filter(|it| it.propose_early_cut(cut)).map(|it| it.id).collect()
    }

    /// Returns the record, unless the site must not copy entries.
    fn read_copying_record(&self) -> Option<SiteRecord> {
        read_record(&self.control).filter(|it| it.role != SiteRole::Superseded && !it.is_promoted)
    }

    /// Returns the next request of `partition`, if one is due. It replaces any that is in flight.
    pub fn create_entry_request(&self, partition: PartitionId) -> Option<(EntryRequest, PeerSite)> {
        let (peer, requester) = (self.read_copying_record()?.peer, self.reference.cluster_id);
        let replica = self.find_partition(partition)?;
        let (cursor, progress) =
            (replica.start_mirror_request(requester)?, replica.get_standby_progress());
        let record_version = read_progress(&self.control).version;
        Some((
            EntryRequest {
                source: peer.id,
                requester,
                partition,
                cursor,
                record_version,
                progress,
                max_byte_count: MirrorBatch::MAX_BYTE_COUNT,
            },
            peer,
        ))
    }

    /// Starts one step of the answer to `request`, on the shard of its partition.
    pub fn answer_entry_request(&self, request: EntryRequest) -> EntryResponse<UnreadBatch> {
        let (own_id, layout) = (self.reference.cluster_id, self.control.get_layout());
        let group =
            layout.placement.iterate_groups().find(|it| *it == GroupId(request.partition.0));
        let voters = group.map_or(&[][..], |group| layout.placement.get_voters(group));
        let peer_id = read_record(&self.control).map(|record| record.peer.id);
        let batch = match self.find_partition(request.partition) {
            _ if request.source != own_id || peer_id.is_some_and(|id| id != request.requester) => {
                Err(MirrorRefusal::Diverged(
                    "the other site has replaced or removed this one".to_owned(),
                ))
            }
            _ if self.is_discarded(request.record_version) => Err(MirrorRefusal::Diverged(
                "the primary site's control group has had a forced recovery".to_owned(),
            )),
            Some(partition) => {
                if let Some(progress) = request.progress {
                    partition.record_standby_progress(request.requester, progress);
                }
                (partition.capture_mirror_batch(own_id, request.cursor))
                    .inspect(|_| partition.update_copied_version(own_id))
            }
            None => Err(MirrorRefusal::Unavailable),
        };
        EntryResponse { hosts: voters.iter().rev().copied().collect(), batch }
    }

    /// A ledger that is ahead of the reference data could keep a login that a promotion lacks.
    fn lacks_records(&self, record: &SiteRecord, batch: &MirrorBatch) -> bool {
        record.role != SiteRole::Primary
            && read_progress(&self.control).version < Some(batch.reference_version)
    }

    /// Returns whether `batch` can be appended only once this site has copied more reference data.
    pub fn is_awaiting_records(&self, batch: &MirrorBatch) -> bool {
        self.read_copying_record().is_some_and(|record| self.lacks_records(&record, batch))
    }

    /// Proposes the next entries of `batch`, the answer to `request`. Returns whether to call it again.
    pub fn handle_entries(
        &self,
        request: EntryRequest,
        batch: &mut Result<MirrorBatch, MirrorRefusal>,
    ) -> bool {
        let (Some(partition), Some(record)) =
            (self.find_partition(request.partition), self.read_copying_record())
        else {
            return false;
        };
        match batch {
            Ok(batch) => {
                !self.lacks_records(&record, batch)
                    && partition.append_mirror_batch(request.requester, batch)
            }
            Err(MirrorRefusal::Diverged(cause)) => {
                partition.record_mirror_error(cause.clone());
                false
            }
            Err(MirrorRefusal::Unavailable) => false,
        }
    }
}
