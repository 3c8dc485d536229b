//! Checks of gateway frames, log entries and snapshots. Each `check_` function returns whether its
//! input is valid and panics if an invariant fails. Each `create_` function returns valid inputs.

use lotus_frames::{
    DeclineReason, Downstream, FrameHeader, Lease, LeaseState, PresenceMessage, RequestEnvelope,
    StreamId, Upstream,
};
use lotus_ledger::encoding::{Item, append_encoded, decode_sequence};
use lotus_ledger::{
    ApplyError, Attach, AttachError, AttachReply, Attached, Command, CommandPosition, EntryHeader,
    Listing, Login, MarketCommand, OutputSink, Replay, RequestCommand, RoutedReport,
};
use lotus_types::{
    Action, DisconnectPolicy, FeedMessage, FirmId, GatewayId, Instrument, LabeledReport, OrderId,
    PartitionId, RefuseReason, RejectReason, Report, ReportKind, ReportLabels, Request, RequestId,
    RequestKind, RequestLabel, SessionId, Timestamp, TradingPhase, TradingRules,
};
use serde::Serialize;
use std::collections::BTreeMap;

const SESSION: SessionId = SessionId(1);
const FIRM: FirmId = FirmId(1);
const LOGIN: Login = Login { epoch: 1, token: 2 };

fn create_attach() -> Attach {
    let policy = DisconnectPolicy::CancelOrders(Default::default());
    Attach { session: SESSION, firm: FIRM, login: LOGIN, policy, last_report_number: 0 }
}

fn encode_sequence<T: Item>(header: &impl Serialize, items: &[T]) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_encoded(&mut bytes, header);
    items.iter().for_each(|item| item.append_to(&mut bytes));
    bytes
}

/// Decodes a frame between nodes and encodes it again.
fn normalize_frame(frame: &[u8]) -> postcard::Result<Vec<u8>> {
    let (header, mut items) = FrameHeader::split_frame(frame)?;
    match header {
        FrameHeader::Upstream(_) | FrameHeader::Downstream(_) => {
            let mut bytes = postcard::to_stdvec(&header)?;
            while !items.is_empty() {
                if let FrameHeader::Downstream(_) = header {
                    Downstream::take_from(&mut items)?.append_to(&mut bytes);
                } else if RequestEnvelope::is_first(items) {
                    let (envelope, record) = RequestEnvelope::take_request(&mut items)?;
                    envelope.append_request((&record.decode()).into(), &mut bytes);
                } else {
                    Upstream::take_from(&mut items)?.append_to(&mut bytes);
                }
            }
            Ok(bytes)
        }
        FrameHeader::Presence => {
            postcard::to_stdvec(&postcard::from_bytes::<(FrameHeader, PresenceMessage)>(frame)?)
        }
        FrameHeader::PeerReplay(_) => postcard::to_stdvec(&postcard::from_bytes::<(
            FrameHeader,
            lotus_frames::PeerReplay,
        )>(frame)?),
        FrameHeader::Credit(_) => postcard::to_stdvec(&postcard::from_bytes::<(
            FrameHeader,
            lotus_frames::CreditMessage,
        )>(frame)?),
        FrameHeader::RetentionReport(_) => postcard::to_stdvec(&postcard::from_bytes::<(
            FrameHeader,
            lotus_frames::RetentionReport,
        )>(frame)?),
        header @ (FrameHeader::SkipVote(..)
        | FrameHeader::OutputDigest(..)
        | FrameHeader::DigestQuery(..)
        | FrameHeader::DigestVote(..)
        | FrameHeader::LineBacklog(..)
        | FrameHeader::SiteConfirmation(_)) => postcard::to_stdvec(&header),
    }
}

/// Checks that a frame between a gateway and a leader survives a round trip.
pub fn check_frame(frame: &[u8]) -> bool {
    normalize_frame(frame)
        .inspect(|bytes| assert_eq!(normalize_frame(bytes).as_ref(), Ok(bytes)))
        .is_ok()
}

/// Returns frames with every kind of item.
pub fn create_frames(request: Request) -> Vec<Vec<u8>> {
    let (session, firm, login_token) = (SESSION, FIRM, LOGIN.token);
    let Request { request_id, symbol, .. } = request;
    let stream = StreamId { partition: PartitionId(0), shard: 0, nonce: 7 };
    let upstream = [
        Upstream::Fence { received: Some(Default::default()) },
        Upstream::Attach(create_attach().into(), vec![Default::default()]),
        Upstream::Replay { session, after_number: 4 },
    ];
    let mut upstream = encode_sequence(&FrameHeader::Upstream(stream), &upstream);
    for id_count in 0..2 {
        let command = RequestCommand {
            session,
            login_token,
            gateway_epoch: 0,
            request_id,
            instrument: 0,
            action: request.action,
            previous_order_ids: vec![OrderId(3); id_count].into(),
            chain_state: None,
            label: None,
        };
        RequestEnvelope { firm, symbol, deadline: 9 }
            .append_request((&command).into(), &mut upstream);
    }
    let kind =
        ReportKind::Rejected { request_id, order_id: OrderId(3), reason: RejectReason::Halted };
    let labels =
        Some(Box::new(ReportLabels { request: Some(create_label()), ..Default::default() }));
    let report = Report { number: 5, timestamp: Timestamp(1), symbol, kind };
    let reason = DeclineReason::Refused(RefuseReason::Overloaded);
    let attached = Attached { initial_report_number: 3, last_report_number: 4 };
    let downstream = [
        Downstream::Opened {
            position: Default::default(),
            is_complete: true,
            generations: Default::default(),
        },
        Downstream::Attached(AttachReply {
            serials: 3..9,
            generation: 0,
            exceptions: vec![(2, Ok(attached)), (3, Err(AttachError::Superseded(LOGIN)))],
        }),
        Downstream::AttachRefused { session, token: 4, error: AttachError::Revoked },
        Downstream::Report { stream_number: 5, session, report: LabeledReport { report, labels } },
        Downstream::Report {
            stream_number: 6,
            session,
            report: LabeledReport { report, labels: None },
        },
        Downstream::Declined { session, login_token, request_id, reason },
        Downstream::Replayed { session, reports: vec![LabeledReport { report, labels: None }] },
        Downstream::Superseded { session, winner: LOGIN },
        Downstream::Closed,
    ];
    let vote = FrameHeader::SkipVote(stream.partition, CommandPosition { index: 2, offset: 0 });
    let lease = Lease { login: LOGIN, state: LeaseState::Closed, start_time: -3, duration_ms: 9 };
    let leases = PresenceMessage::Leases(vec![(session, lease)]);
    vec![
        upstream,
        encode_sequence(&FrameHeader::Downstream(stream), &downstream),
        encode_sequence::<Upstream>(&(FrameHeader::Presence, leases), &[]),
        encode_sequence::<Upstream>(&vote, &[]),
    ]
}

/// Records a ledger's output and asserts that it is numbered consecutively.
#[derive(Clone, Debug, Default, PartialEq)]
struct Output {
    reports: BTreeMap<SessionId, Vec<Report>>,
    feed: Vec<FeedMessage>,
}

impl OutputSink for Output {
    fn handle_report(&mut self, routed: &RoutedReport) {
        let reports = self.reports.entry(routed.session).or_default();
        reports.push(routed.report);
        assert_eq!(routed.report.number, reports.len() as u64, "{routed:?}");
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed.push(*message);
        assert_eq!(message.number, self.feed.len() as u64, "{message:?}");
    }
}

fn apply_entries(replay: &mut Replay, entries: &[&[u8]], output: &mut Output) -> bool {
    entries.iter().all(|data| {
        let index = replay.ledger.applied_index + 1;
        let result = replay.ledger.apply_entry(index, data, &mut replay.books, output);
        assert!(
            !matches!(result, Err(ApplyError::BookFailed(_) | ApplyError::LedgerFailed(_))),
            "{result:?}"
        );
        result.is_ok()
    })
}

/// Applies log entries, and checks that a replica that restarts from a snapshot in the middle, with
/// another hash seed, produces the same output and state.
pub fn check_log(entries: &[&[u8]]) -> bool {
    // A poisoned command panics by design.
    let is_poisoned = |data: &&[u8]| {
        decode_sequence::<EntryHeader, Command>(data).is_ok_and(|(_, commands)| {
            let mut has_poison = false;
            // The commands before a malformed one may be applied.
            let _ = commands.visit_all(|item| has_poison |= matches!(item, Command::Poison(_)));
            has_poison
        })
    };
    let (prefix, suffix) = entries.split_at(entries.len() / 2);
    let (mut original, mut expected) = (Replay::new(1), Output::default());
    if entries.iter().any(is_poisoned) || !apply_entries(&mut original, prefix, &mut expected) {
        return false;
    }
    let mut restored =
        Replay::decode_snapshot(&original.encode_snapshot(), 2).expect("own snapshot");
    let mut actual = expected.clone();
    let is_valid = apply_entries(&mut original, suffix, &mut expected);
    assert_eq!((apply_entries(&mut restored, suffix, &mut actual), actual), (is_valid, expected));
    assert_eq!(restored.encode_snapshot(), original.encode_snapshot());
    is_valid
}

/// Returns log entries that list `instrument`, attach a session, apply `actions`, and apply them
/// again, packed where possible, in the closing auction of a day that then ends.
pub fn create_log(instrument: Instrument, actions: &[Action]) -> Vec<Vec<u8>> {
    let (session, gateway) = (SESSION, GatewayId(0));
    let setup = [
        Command::StartFormat2,
        Command::StartFormat3,
        Command::Expire(1),
        Command::SetRules(lotus_ledger::RULES_VERSION),
        Command::List(Listing { instrument, partition_count: 1 }),
        Command::Fence { gateway, nonce: 7 },
        Command::Attach(gateway, create_attach().into()),
    ];
    let requests = actions.iter().zip(1..).map(|(&action, request_id)| RequestCommand {
        session,
        login_token: LOGIN.token,
        gateway_epoch: 1,
        request_id: RequestId(request_id),
        instrument: 0,
        action,
        previous_order_ids: [OrderId(1)].into(),
        chain_state: None,
        label: Some(Box::new((&create_label()).into())),
    });
    let packed_requests = requests.clone().map(|request| RequestCommand {
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
        ..request
    });
    let header = EntryHeader::Commands { timestamp: Timestamp(1) };
    let rules =
        TradingRules { price_band_bps: 2000, volatility_band_bps: 100, ..Default::default() };
    let auction = [
        MarketCommand::SetRules(rules),
        MarketCommand::Halt(0),
        MarketCommand::Resume { instrument: 0, auction_ms: Some(1) },
        MarketCommand::SetPhase {
            phase: TradingPhase::ClosingAuction,
            scheduled_time: Some(Timestamp(1)),
        },
    ];
    let close = [
        MarketCommand::PublishImbalance(0),
        MarketCommand::EndDay { day_number: 1, scheduled_time: None },
        MarketCommand::Advance(0),
        MarketCommand::Advance(0),
        MarketCommand::FinishDay,
    ];
    setup
        .into_iter()
        .chain(requests.map(Command::Request))
        .chain(auction.map(Command::Market))
        .chain(packed_requests.map(Command::Request))
        .chain(close.map(Command::Market))
        .map(|command| encode_sequence(&header, &[command]))
        .collect()
}

/// Checks that a partition's snapshot survives a round trip.
pub fn check_snapshot(bytes: &[u8]) -> bool {
    let normalize = |bytes: &[u8], seed| {
        Replay::decode_snapshot(bytes, seed).map(|replay| replay.encode_snapshot())
    };
    normalize(bytes, 1).inspect(|bytes| assert_eq!(normalize(bytes, 2).as_ref(), Ok(bytes))).is_ok()
}

/// Returns the snapshot after the valid log `entries`.
pub fn create_snapshot(entries: &[&[u8]]) -> Vec<u8> {
    let mut replay = Replay::new(1);
    assert!(apply_entries(&mut replay, entries, &mut Output::default()), "an entry is invalid");
    replay.encode_snapshot()
}

fn create_label() -> RequestLabel {
    let client_order_id = "order-1".parse().expect("the id is short");
    RequestLabel {
        kind: RequestKind::Replace(Default::default()),
        message_number: 2,
        side: None,
        client_order_id,
        original_client_order_id: client_order_id,
        account: Default::default(),
    }
}
