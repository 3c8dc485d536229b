//! Digests of what a log entry produces. The released build has computed them with this same code.

use lotus_ledger::{AttachReply, OutputSink, Replay, RequestCommand, RoutedReport};
use lotus_types::{DayBoundary, FeedMessage, GatewayId, append_encoded};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::time::Duration;

const SNAPSHOT_INTERVAL: u64 = 8;
const MAX_STEP_COUNT: u64 = 1_000_000;

/// One partition's log from its first entry.
#[derive(Serialize, Deserialize)]
pub struct RecordedLog {
    pub name: String,
    pub entries: Vec<(Vec<u8>, Digests)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    output: [u8; 4],
    /// Of the state after each [`SNAPSHOT_INTERVAL`]th entry.
    snapshot: Option<[u8; 4]>,
}

#[derive(Default)]
struct EncodedOutput(Vec<u8>);

impl EncodedOutput {
    fn append_decline(&mut self, cause: &str, command: &RequestCommand) {
        append_encoded(&mut self.0, &(cause, command.session, command.request_id));
    }
}

impl OutputSink for EncodedOutput {
    fn handle_throttle(&mut self, _: GatewayId, command: &RequestCommand, _: Duration) {
        self.append_decline("throttle", command);
    }

    fn handle_overload(&mut self, _: GatewayId, command: &RequestCommand) {
        self.append_decline("overload", command);
    }

    fn handle_used_request_id(&mut self, _: GatewayId, command: &RequestCommand) {
        self.append_decline("used request id", command);
    }

    fn handle_conflict(&mut self, _: GatewayId, command: &RequestCommand) {
        self.append_decline("conflict", command);
    }

    fn handle_credit_refusal(&mut self, _: GatewayId, command: &RequestCommand) {
        self.append_decline("credit", command);
    }

    fn handle_day_end(&mut self, boundary: &DayBoundary) {
        append_encoded(&mut self.0, boundary);
    }

    fn handle_attach(&mut self, _: GatewayId, reply: AttachReply) {
        append_encoded(&mut self.0, &reply);
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        let position = (routed.session, routed.gateway, routed.stream_number, routed.position);
        append_encoded(&mut self.0, &(position, routed.report, &routed.labels));
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        append_encoded(&mut self.0, message);
    }
}

fn compute_digest(bytes: &[u8]) -> [u8; 4] {
    *blake3::hash(bytes).as_bytes().first_chunk().unwrap()
}

/// Applies `data` as the next entry. Panics if that fails or exceeds [`MAX_STEP_COUNT`].
pub fn apply_entry(replay: &mut Replay, data: &[u8]) -> Digests {
    let (mut output, step_count) = (EncodedOutput::default(), Cell::new(0));
    let index = replay.ledger.applied_index + 1;
    let should_yield = || step_count.replace(step_count.get() + 1) >= MAX_STEP_COUNT;
    let Replay { ledger, books } = replay;
    ledger.apply_entry_slice(index, data, books, &mut output, should_yield).unwrap();
    assert_eq!(ledger.applied_index, index, "the entry exceeds {MAX_STEP_COUNT} steps");
    let snapshot = index.is_multiple_of(SNAPSHOT_INTERVAL).then(|| replay.encode_snapshot());
    Digests { output: compute_digest(&output.0), snapshot: snapshot.map(|it| compute_digest(&it)) }
}
