//! The state of a connection above its [`Link`](crate::Link), and the messages that it receives.

use super::checkpoint::{Checkpoint, Confirmation};
use super::in_doubt::{InDoubt, RequestKey};
use super::outcomes::MassCancel;
use super::report_log::ReportLog;
use super::requests::{DecodedRequest, decode_request};
use super::resend::ResendQueue;
use super::store::{StoreLink, StoredMessage};
use super::{Effect, LOGOUT_TIMEOUT, LabeledRequest, Logon, REPLAY_COMPLETE_ID, Sender};
use crate::message_type::{
    BUSINESS_MESSAGE_REJECT, HEARTBEAT, LOGON, LOGOUT, REJECT, RESEND_REQUEST, TEST_REQUEST,
};
use crate::{Disconnect, FieldError, Received, Writer, tag};
use lotus_types::{PartitionId, RefuseReason, RequestId, Symbol};
use std::collections::BTreeMap;
use std::ops::Range;

/// How a response relates to what the member may already have.
#[derive(Clone, Copy, Default)]
pub(super) struct Delivery {
    /// Whether a partition can supply it again.
    pub is_report: bool,
    /// Whether it may have been sent before under another number.
    pub is_resend: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PartitionProgress {
    /// The highest report number so far, which a rewind does not lower.
    pub highest_number: u64,
    pub is_replayed: bool,
}

#[derive(Debug)]
pub(super) struct Application {
    pub logon: Logon,
    pub checkpoint: Checkpoint,
    /// Whether `checkpoint.confirmed` has yet to be stored.
    pub has_new_position: bool,
    pub confirmation: Confirmation,
    /// The last report sent, indexed by partition.
    pub report_numbers: Vec<u64>,
    pub partitions: Vec<PartitionProgress>,
    pub is_replay_awaited: bool,
    pub in_doubt: InDoubt,
    /// The mass cancels in all instruments that some partition has not answered, and whether each
    /// is from an earlier connection.
    pub mass_cancels: BTreeMap<(RequestKey, bool), MassCancel>,
    pub report_log: ReportLog,
    pub stored_reports: StoreLink,
    /// The other application messages, which no partition can supply.
    pub stored_responses: StoreLink,
    pub resend_queue: ResendQueue,
    /// Why a `ResendRequest` has ended the connection.
    pub failure: Option<Disconnect>,
    /// Outbound numbers whose reports are sent again after them, so that a gap fill loses none.
    pub replayed_numbers: Range<u32>,
    pub logout_deadline: Option<u64>,
}

impl Application {
    pub fn new(logon: Logon, checkpoint: Checkpoint) -> Self {
        let confirmed = &checkpoint.confirmed;
        let create_progress =
            |&number| PartitionProgress { highest_number: number, is_replayed: false };
        Self {
            logon,
            has_new_position: true,
            confirmation: Confirmation::default(),
            report_numbers: confirmed.report_numbers.clone(),
            partitions: confirmed.report_numbers.iter().map(create_progress).collect(),
            is_replay_awaited: false,
            in_doubt: InDoubt::new(confirmed.inbound_number..logon.number),
            mass_cancels: BTreeMap::new(),
            report_log: ReportLog::new(checkpoint.next_outbound),
            stored_reports: StoreLink::default(),
            stored_responses: StoreLink::default(),
            resend_queue: ResendQueue::default(),
            failure: None,
            replayed_numbers: confirmed.outbound_number..checkpoint.next_outbound,
            logout_deadline: None,
            checkpoint,
        }
    }

    /// Sends an application message, and keeps it for a `ResendRequest`.
    pub fn send_response(
        &mut self,
        sender: &mut Sender,
        (message_type, Delivery { is_report, is_resend }): (&str, Delivery),
        write_body: impl FnOnce(&mut Writer),
    ) {
        let number = sender.link.get_next_outbound();
        let frame = sender.link.send_message(sender.output, message_type, |writer| {
            write_body(writer.put_optional(tag::POSS_RESEND, is_resend.then_some(true)));
        });
        if let Some(frame) = frame {
            let list =
                if is_report { &mut self.stored_reports } else { &mut self.stored_responses };
            sender.store.insert(list, StoredMessage { number, frame });
        }
    }

    pub fn handle_message(
        &mut self,
        sender: &mut Sender,
        received: Received,
    ) -> Result<(), FieldError> {
        let message = received.message;
        match message.get_type() {
            HEARTBEAT => {
                let id = message.get_field::<u32>(tag::TEST_REQ_ID).ok().filter(|&id| id > 0);
                let candidate = &mut self.confirmation.candidate;
                if let Some(position) = candidate.take_if(|next| Some(next.outbound_number) == id) {
                    self.report_log.drop_entries_before(position.outbound_number);
                    (self.checkpoint.confirmed, self.has_new_position) = (position, true);
                }
            }
            TEST_REQUEST => match message.get_field(tag::TEST_REQ_ID)? {
                REPLAY_COMPLETE_ID if !self.is_replayed(None) => self.is_replay_awaited = true,
                id => sender.send_heartbeat(id),
            },
            RESEND_REQUEST => self.queue_resend(sender, sender.link.get_resend_range(message)?),
            LOGOUT => _ = self.logout_deadline.get_or_insert(sender.output.now + LOGOUT_TIMEOUT),
            LOGON | REJECT | BUSINESS_MESSAGE_REJECT => {}
            _ => self.handle_request(sender, received)?,
        }
        Ok(())
    }

    /// Returns whether the replay of `partition`, or of all partitions, is complete.
    pub fn is_replayed(&self, partition: Option<PartitionId>) -> bool {
        is_replayed(&self.partitions, partition)
    }

    fn handle_request(
        &mut self,
        sender: &mut Sender,
        received: Received,
    ) -> Result<(), FieldError> {
        let Received { message, number, arrival_time } = received;
        self.confirmation.count_message();
        let Some(DecodedRequest { symbol, action, label }) = decode_request(message, number)?
        else {
            self.send_response(sender, (BUSINESS_MESSAGE_REJECT, Delivery::default()), |writer| {
                writer
                    .put_value(tag::REF_SEQ_NUM, number)
                    .put_text(tag::REF_MSG_TYPE, message.get_type());
                writer.put_text(tag::BUSINESS_REJECT_REASON, "3");
                writer.put_explanation("the venue does not support this message type");
            });
            return Ok(());
        };
        let partition_count = self.partitions.len() as u16;
        let partition = symbol.map(|symbol| symbol.get_partition(partition_count));
        let partitions = partition.map_or(0..partition_count, |id| id.0..id.0 + 1).map(PartitionId);
        if message.get_flag(tag::POSS_RESEND)? && !action.is_cancel() {
            // Finished orders are not kept, so only the member can know whether this is a copy.
            self.reject_without_outcome(
                sender,
                &label,
                "an order with PossResend is never entered",
            );
        } else if number < self.logon.number && self.is_replayed(partition) {
            self.resolve_in_doubt(sender, &label);
        } else if number < self.logon.number {
            self.in_doubt.add_waiting(partition, label);
            sender.effects.extend(partitions.map(Effect::Attach));
        } else if arrival_time == 0 {
            self.refuse_request(sender, &label, (RefuseReason::DeadlineExpired, 0), false);
            sender.effects.extend(symbol.map(|symbol| Effect::RecordRefusal(symbol, action)));
        } else {
            let min_request_id =
                RequestId(self.logon.epoch + u64::from(number - self.logon.number));
            sender.effects.extend(partitions.map(|partition| {
                let symbol = symbol.unwrap_or_else(|| Symbol::create_wildcard(partition));
                Effect::Submit(LabeledRequest {
                    symbol,
                    action,
                    label,
                    min_request_id,
                    arrival_time,
                })
            }));
        }
        Ok(())
    }
}

pub(super) fn is_replayed(
    partitions: &[PartitionProgress],
    partition: Option<PartitionId>,
) -> bool {
    match partition {
        Some(partition) => partitions[usize::from(partition.0)].is_replayed,
        None => partitions.iter().all(|progress| progress.is_replayed),
    }
}

impl Sender<'_> {
    pub fn send_heartbeat(&mut self, test_request_id: &str) {
        self.link.send_message(self.output, HEARTBEAT, |writer| {
            writer.put_text(tag::TEST_REQ_ID, test_request_id);
        });
    }
}
