//! Sends this node's changes to the leader, one at a time, until their receipts arrive.

use super::change::{Receipt, get_receipt_key};
use super::message::{Message, Request, decode_value, encode_value};
use super::records::Records;
use super::{Change, ChangeError, MAX_CHANGE_LENGTH};
use lotus_runtime::{System, Time};
use lotus_transport::{CONTROL_GROUP, Peers};
use lotus_types::NodeId;
use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PENDING_COUNT: usize = 256;

type ChangeResult = Result<u64, ChangeError>;
pub(super) type ResultSender = futures_channel::oneshot::Sender<ChangeResult>;

/// The future result of a [`Change`]: the version that it has, once the local node has applied it.
/// It can be awaited on any thread. Dropping it does not withdraw the change.
pub struct Submission(futures_channel::oneshot::Receiver<ChangeResult>);

impl Submission {
    pub(super) fn new() -> (ResultSender, Self) {
        let (sender, receiver) = futures_channel::oneshot::channel();
        (sender, Self(receiver))
    }

    /// Returns the result if it is known. Do not call it again afterwards.
    pub fn take_result(&mut self) -> Option<ChangeResult> {
        self.0.try_recv().unwrap_or(Some(Err(ChangeError::Unavailable)))
    }
}

impl Future for Submission {
    type Output = ChangeResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<ChangeResult> {
        let result = Pin::new(&mut self.0).poll(context);
        result.map(|result| result.unwrap_or(Err(ChangeError::Unavailable)))
    }
}

/// Dropping it resolves its [`Submission`] as [`ChangeError::Unavailable`].
struct PendingChange {
    id: u64,
    change: Change,
    deadline: Time,
    result: ResultSender,
}

#[derive(Default)]
pub(super) struct Submitter {
    pending: VecDeque<PendingChange>,
    /// The leader and term, the request id and the receipt version of the last request.
    last_request: Option<((NodeId, u64), u64, u64)>,
    retry_time: Time,
}

impl Submitter {
    pub fn add_change(&mut self, system: &System, change: Change, result: ResultSender) {
        let length = encode_value(&change).len();
        if length > MAX_CHANGE_LENGTH {
            let cause = format!("change length {length} exceeds the limit of {MAX_CHANGE_LENGTH}");
            let _ = result.send(Err(ChangeError::Invalid(cause)));
        } else if self.pending.len() < MAX_PENDING_COUNT {
            let (id, deadline) = (system.generate_random(), system.get_time() + SUBMISSION_TIMEOUT);
            self.pending.push_back(PendingChange { id, change, deadline, result });
        }
    }

    /// Resolves the changes that have a receipt or have timed out, and sends the next.
    pub fn advance_changes(&mut self, peers: &Peers, records: &Records) {
        let (now, key) = (peers.get_time(), get_receipt_key(peers.get_local_node()));
        let receipt_version = records.get_key_version(&key);
        if let Some(Receipt { request_id, error }) =
            records.get_record(&key).and_then(|record| decode_value(&record.value))
            && let Some(pending) = self.pending.pop_front_if(|pending| pending.id == request_id)
        {
            let _ = pending.result.send(error.map_or(Ok(receipt_version), Err));
        }
        self.pending.retain(|pending| now < pending.deadline);
        if let Some(&PendingChange { id, ref change, .. }) = self.pending.front()
            && let Some(leader) = peers.get_leader(CONTROL_GROUP)
        {
            let request = Some((leader, id, receipt_version));
            if std::mem::replace(&mut self.last_request, request) != request
                || now >= self.retry_time
            {
                self.retry_time = now + RETRY_INTERVAL;
                let request = Request { id, receipt_version, change: change.clone() };
                Message::Submit(request).send(peers, leader.0);
            }
        }
    }
}
