//! What control processes send to each other, and the encoding of everything that they store.

use super::Change;
use super::planner::Report;
use super::records::RecordList;
use bytes::Bytes;
use lotus_transport::{Peers, Service, wire};
use lotus_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A change on its way to the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// A random number, which the receipt repeats.
    pub id: u64,
    /// The version of the sender's previous receipt. The leader ignores a request with another
    /// version, so no retransmission applies twice.
    pub receipt_version: u64,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    /// The version of the sender's records.
    Version(u64),
    Fetch {
        after_version: u64,
    },
    /// The answer to `Fetch`.
    Page {
        after_version: u64,
        records: RecordList,
        is_last: bool,
    },
    Submit(Request),
    Report(Report),
    /// Asks for a `Version`.
    VersionRequest,
    /// Asks for a `StateAnswer`, which repeats `query_time` to show that it is not an earlier one.
    StateQuery {
        query_time: u64,
    },
    StateAnswer(super::synchronization::StateAnswer),
}

impl Message {
    /// A message is lost if the link is down. Every exchange retries.
    pub fn send(&self, peers: &Peers, node: NodeId) {
        let _ = peers.send(node, Service::Control, |output| wire::encode_value(self, output));
    }
}

pub(super) fn encode_value(value: &impl Serialize) -> Bytes {
    let mut output = Vec::new();
    wire::encode_value(value, &mut output);
    output.into()
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    wire::decode_value(wire::FrameKind::Data(Service::Control), bytes).ok()
}

/// Returns whether `frame`, of [`Service::Control`], says that its sender has control records.
pub fn announces_records(frame: &[u8]) -> bool {
    matches!(decode_value(frame), Some(Message::Version(1..)))
}
