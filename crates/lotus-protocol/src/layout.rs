//! The layout of every message, written once for both encoding and decoding.
//!
//! Each row gives the template id, the schema name, the root block's fields in wire order, an
//! optional group or text, and the Rust value, which serves as both pattern and constructor.
//! Fields are only ever appended, and `schema/lotus.xml` changes with them. A field that a later
//! version adds has `= value`, which is its value in a block that ends before it. Where the fields
//! differ from the parts of the value, `encode` and `decode` convert between them.

use crate::{
    ClientMessage, LogoutReason, PartitionPosition, ProtocolError, ServerMessage,
    SubscribeRejectReason,
    field::Field,
    frame::{Frame, HEADER_LENGTH, Reader, Writer},
    tail::Tail,
};
use lotus_types::{
    Account, Action, Amount, Auction, AveragePrice, BrokenExecution, BusinessDate, CancelReason,
    CancelScope, Capacity, ClientOrderId, FeedEvent, FeedMessage, FirmId, Fork, GenerationId,
    Instrument, LimitKind, Liquidity, OrderId, OrderNames, OrderOptions, OrderTerms, PartitionId,
    Price, ProtectionAction, Quantity, QuoteEntry, QuoteLimits, RefuseReason, RejectReason, Report,
    ReportKind, Request, RequestId, RiskGroupId, RiskLimits, RiskState, Secret,
    SelfTradePrevention, Sequence, SessionId, ShortSale, Side, SiteToken, Symbol, TimeInForce,
    Timestamp, TradingPhase,
};
use std::net::SocketAddr;

/// One field, for comparison with the schema.
#[cfg(test)]
pub(crate) struct FieldLayout {
    pub name: &'static str,
    pub schema_type: &'static str,
    pub length: usize,
}

#[cfg(test)]
impl FieldLayout {
    pub const fn new<F: Field>(name: &'static str) -> Self {
        Self { name, schema_type: F::SCHEMA_TYPE, length: F::LENGTH }
    }
}

/// One message, for comparison with the schema.
#[cfg(test)]
pub(crate) struct MessageLayout {
    pub template_id: u16,
    pub name: &'static str,
    pub fields: &'static [FieldLayout],
    /// The name and entry fields of each group or text.
    pub tails: &'static [(&'static str, &'static [FieldLayout])],
}

/// A message of either direction, for code that handles both.
pub trait Message: Sized + std::fmt::Debug + PartialEq {
    /// Returns the message as one frame.
    fn encode_frame(&self) -> Vec<u8>;

    /// See [`ClientMessage::decode`].
    fn decode_frame(bytes: &[u8]) -> Result<Option<(Self, usize)>, ProtocolError>;
}

/// Expands to the number of bytes that a block must have for a field.
macro_rules! get_required_length {
    ($type:ty) => {
        <$type>::LENGTH
    };
    ($type:ty = $default:expr) => {
        0
    };
}

macro_rules! define_codec {
    ($message:ident $(except [$excluded:pat])?: $(
        $template_id:literal $name:ident { $($field:ident: $type:ty $(= $default:expr)?),* $(,)? }
        $(+ { $tail:ident: $tail_type:ty })? = [$($value:tt)+]
        $(encode { $($encode:tt)+ } decode { $($decode:tt)+ })?
    )*) => {
        impl Message for $message {
            fn encode_frame(&self) -> Vec<u8> {
                let mut bytes = Vec::new();
                self.encode(&mut bytes);
                bytes
            }

            fn decode_frame(bytes: &[u8]) -> Result<Option<(Self, usize)>, ProtocolError> {
                Self::decode(bytes)
            }
        }

        impl $message {
            /// Appends the message to `output` as one frame.
            ///
            /// # Panics
            ///
            /// If a repeating group has more than
            /// [`MAX_PARTITION_COUNT`](crate::MAX_PARTITION_COUNT) entries or overflows the frame,
            /// or for a request with [`Action::MassQuote`], which lacks its entries.
            #[inline]
            pub fn encode(&self, output: &mut Vec<u8>) {
                self.encode_inlined(output);
            }

            /// A caller that knows the variant gets only its code.
            #[inline(always)]
            pub(crate) fn encode_inlined(&self, output: &mut Vec<u8>) {
                match self {$(
                    $($value)+ => {
                        $($($encode)+)?
                        const BLOCK_LENGTH: usize = 0 $(+ <$type>::LENGTH)*;
                        let tail_length = 0 $(+ $tail.get_length())?;
                        let start = output.len();
                        output.extend_from_slice(&[0; HEADER_LENGTH + BLOCK_LENGTH]);
                        $(output.resize(output.len() + $tail.get_length(), 0);)?
                        let mut writer = Writer(&mut output[start..]);
                        writer.write_header($template_id, BLOCK_LENGTH, tail_length);
                        $(writer.write::<$type>($field);)*
                        $(Tail::write($tail, &mut writer);)?
                    }
                )*
                    $($excluded => panic!("{self:?} has no message"),)?
                }
            }

            /// Decodes the first frame of `bytes`. Returns the message and the frame's length, or
            /// `None` if the frame is incomplete.
            #[inline]
            pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, ProtocolError> {
                Self::visit_frame(bytes, |message, length| (message, length))
            }

            /// Like [`decode`](Self::decode), but passes the message and the length to `visit`. Each
            /// template has its own call, so an inlined `visit` gets the fields without a copy.
            #[inline(always)]
            pub fn visit_frame<R>(
                bytes: &[u8],
                visit: impl FnOnce(Self, usize) -> R,
            ) -> Result<Option<R>, ProtocolError> {
                let Some(frame) = Frame::parse(bytes)? else { return Ok(None) };
                match frame.template_id {
                    $($template_id => {
                        let mut body = Reader { message: stringify!($name), bytes: frame.body };
                        let min_length = 0 $(+ get_required_length!($type $(= $default)?))*;
                        let _block =
                            &mut body.take_block("block_length", frame.block_length, min_length)?;
                        $(let $field = match _block.bytes {
                            $([] => $default,)?
                            _ => _block.read::<$type>(stringify!($field))?,
                        };)*
                        $(let $tail = <$tail_type>::read(&mut body, stringify!($tail))?;)?
                        $($($decode)+)?
                        Ok(Some(visit($($value)+, HEADER_LENGTH + frame.body.len())))
                    })*
                    undefined => Err(ProtocolError::TemplateId(undefined)),
                }
            }

            /// Returns the name of the message in the schema, for error texts.
            #[allow(unused_variables, reason = "the patterns bind every field")]
            pub fn get_name(&self) -> &'static str {
                match self { $($($value)+ => stringify!($name),)* $($excluded => "Request",)? }
            }

            #[cfg(test)]
            pub(crate) const LAYOUTS: &[MessageLayout] = &[$(MessageLayout {
                template_id: $template_id,
                name: stringify!($name),
                fields: &[$(FieldLayout::new::<$type>(stringify!($field))),*],
                tails: &[$((stringify!($tail), <$tail_type>::ENTRY_FIELDS))?],
            }),*];
        }
    };
}

define_codec! { ClientMessage
    except [Self::Request { request: Request { action: Action::MassQuote { .. }, .. }, .. }]:
    1 Login {
        protocol_version: u16, session: SessionId, secret: Secret, login_epoch: u64,
        cancel_on_disconnect: bool, is_auxiliary: bool = false, disconnect_grace_period_ms: u32 = 0,
        next_request_id: Option<RequestId> = None, skips_replay: bool = false,
        site_epoch: u64 = 0, site_proof: u64 = 0,
    } + { partitions: Vec<PartitionPosition> }
    = [Self::Login {
        protocol_version, session, secret, login_epoch, cancel_on_disconnect, is_auxiliary,
        disconnect_grace_period_ms, next_request_id, skips_replay, partitions,
        site_token: SiteToken { epoch: site_epoch, proof: site_proof },
    }]

    2 NewOrder {
        request_id: RequestId, symbol: Symbol, expiry: u64, order_id: OrderId,
        price: Option<Price>, quantity: Quantity, side: Side, time_in_force: TimeInForce,
        display_quantity: u32, is_post_only: bool,
        self_trade_prevention: Option<SelfTradePrevention>,
    } = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::New {
            order_id, side, price, quantity, time_in_force,
            options: OrderOptions {
                display_quantity, is_post_only, self_trade_prevention,
                terms: OrderTerms::NONE,
            },
        },
    } }]

    3 Cancel { request_id: RequestId, symbol: Symbol, expiry: u64, order_id: OrderId, side: Side }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Cancel { order_id, side },
    } }]

    4 Replace {
        request_id: RequestId, symbol: Symbol, expiry: u64, order_id: OrderId,
        new_order_id: OrderId, price: Price, quantity: Quantity, side: Side,
    } = [Self::Request { expiry, request: Request {
        request_id, symbol,
        action: Action::Replace { order_id, new_order_id, side, price, quantity },
    } }]

    5 HeartbeatRequest { client_time: u64 } = [Self::Heartbeat { client_time }]

    6 LogoutRequest {} = [Self::Logout]

    7 MassCancel {
        request_id: RequestId, symbol: Symbol, expiry: u64, scope: CancelScope, side: Option<Side>,
    } = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::MassCancel { scope, side }),
    } }]

    8 KillSwitch { request_id: RequestId, symbol: Symbol, expiry: u64, is_engaged: bool }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::KillSwitch { is_engaged }),
    } }]

    9 OrderStatusRequest { request_id: RequestId, symbol: Symbol, expiry: u64, order_id: OrderId }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::OrderStatus { order_id }),
    } }]

    10 Probe {} = [Self::Probe]

    11 MassStatusRequest { request_id: RequestId, symbol: Symbol, expiry: u64, side: Option<Side> }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::MassStatus { side }),
    } }]

    12 KillSwitchStatusRequest { request_id: RequestId, symbol: Symbol, expiry: u64 }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::KillSwitchStatus),
    } }]

    13 NameRequest { symbol: Symbol, name_hash: u64 = 0 }
        = [Self::NameRequest { symbol, name_hash }]

    14 MassQuote { request_id: RequestId, expiry: u64 } + { entries: Vec<QuoteEntry> }
    = [Self::MassQuote { request_id, expiry, entries }]

    15 QuoteCancel { request_id: RequestId } = [Self::QuoteCancel { request_id }]

    16 SetQuoteLimits {
        request_id: RequestId, symbol: Symbol, expiry: u64, max_quantity: u64, max_notional: u64,
        max_fill_count: u32, window_ms: u16,
    } = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::SetQuoteLimits(
            QuoteLimits { window_ms, max_fill_count, max_quantity, max_notional },
        )),
    } }]

    17 ResetQuoteProtection { request_id: RequestId, symbol: Symbol, expiry: u64, trigger_id: u64 }
    = [Self::Request { expiry, request: Request {
        request_id, symbol,
        action: Action::Protection(ProtectionAction::ResetQuoteProtection { trigger_id }),
    } }]

    19 LostAlias { symbol: Symbol, order_id: OrderId } = [Self::LostAlias { symbol, order_id }]

    21 FeedLogin { protocol_version: u16, session: SessionId, secret: Secret }
    = [Self::FeedLogin { protocol_version, session, secret }]

    22 Subscribe { from_number: u64, count: u64, partition: PartitionId,
        generation_id: GenerationId = GenerationId::NONE }
    = [Self::Subscribe { partition, from_number, count, generation_id }]

    23 SnapshotRequest { symbol: Option<Symbol>, partition: PartitionId }
    = [Self::SnapshotRequest { partition, symbol }]

    31 DropCopyLogin { protocol_version: u16, session: SessionId, secret: Secret }
    = [Self::DropCopyLogin { protocol_version, session, secret }]

    40 GroupKillSwitch {
        request_id: RequestId, symbol: Symbol, expiry: u64, risk_group: RiskGroupId, is_engaged: bool,
    } = [Self::Request { expiry, request: Request { request_id, symbol, action: Action::Protection(
        ProtectionAction::GroupKillSwitch { risk_group, is_engaged },
    ) } }]

    41 SetLimit {
        request_id: RequestId, symbol: Symbol, expiry: u64, value: u64, risk_group: RiskGroupId,
        kind: LimitKind,
    } = [Self::Request { expiry, request: Request { request_id, symbol, action: Action::Protection(
        ProtectionAction::SetLimit { risk_group, kind, value },
    ) } }]

    42 RiskStatusRequest { request_id: RequestId, symbol: Symbol, expiry: u64, risk_group: RiskGroupId }
    = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::Protection(ProtectionAction::RiskStatus { risk_group }),
    } }]

    43 NewOrderWithTerms {
        request_id: RequestId, symbol: Symbol, expiry: u64, order_id: OrderId,
        price: Option<Price>, quantity: Quantity, side: Side, time_in_force: TimeInForce,
        display_quantity: u32, is_post_only: bool,
        self_trade_prevention: Option<SelfTradePrevention>,
        stop_price: Price, min_quantity: u32, self_trade_group: u32, account_number: u32,
        short_sale: Option<ShortSale>, capacity: Option<Capacity>, expire_date: BusinessDate,
    } = [Self::Request { expiry, request: Request {
        request_id, symbol, action: Action::New {
            order_id, side, price, quantity, time_in_force,
            options: OrderOptions {
                display_quantity, is_post_only, self_trade_prevention,
                terms: OrderTerms {
                    stop_price, min_quantity, self_trade_group, account_number, short_sale, capacity,
                    expire_date,
                },
            },
        },
    } }]

    44 TradePageRequest { cursor: u64, day_number: u32, partition: PartitionId }
    = [Self::TradePageRequest { partition, day_number, cursor }]
}

define_codec! { ServerMessage:
    101 LoginAccepted {
        gateway_time: u64, order_deadline_ns: u64, heartbeat_interval_ms: u32, firm: FirmId,
        partition_count: u16, first_request_id: RequestId, site_epoch: u64, site_proof: u64,
    } = [Self::LoginAccepted {
        firm, partition_count, gateway_time, order_deadline_ns, heartbeat_interval_ms,
        first_request_id, site_token: SiteToken { epoch: site_epoch, proof: site_proof },
    }]

    102 ReplayComplete {
        last_report_number: u64, generation_id: GenerationId, partition: PartitionId,
    } = [Self::ReplayComplete { partition, last_report_number, generation_id }]

    103 Refused {
        request_id: RequestId, retry_after_us: u32, reason: RefuseReason,
        is_ambiguous: bool = false,
    } = [Self::Refused { request_id, reason, retry_after_us }]
    encode { let is_ambiguous = &(*reason == RefuseReason::AmbiguousOrderId); }
    decode { let reason = if is_ambiguous { RefuseReason::AmbiguousOrderId } else { reason }; }

    104 Pending { request_id: RequestId } = [Self::Pending { request_id }]

    105 Invalid { request_id: RequestId, reason: RejectReason }
    = [Self::Invalid { request_id, reason }]

    106 Heartbeat { client_time: u64, gateway_time: u64 }
    = [Self::Heartbeat { client_time, gateway_time }]

    107 Logout { value: u64, reason: LogoutReason } + { text: String }
    = [Self::Logout { reason, value, text }]

    108 ReportsExpired { last_report_number: u64, partition: PartitionId }
    = [Self::ReportsExpired { partition, last_report_number }]

    109 GenerationStarted { generation: u64, last_number: u64, partition: PartitionId,
        generation_id: GenerationId = GenerationId::NONE }
    = [Self::GenerationStarted { partition, fork: Fork { last_number, generation, generation_id } }]

    110 GatewayList {} + { addresses: Vec<SocketAddr> } = [Self::GatewayList { addresses }]

    111 Accepted {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        request_id: RequestId, order_id: OrderId, price: Option<Price>, quantity: Quantity,
        side: Side, time_in_force: TimeInForce,
        display_quantity: u32, is_post_only: bool,
        self_trade_prevention: Option<SelfTradePrevention>,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::Accepted {
        request_id, sequence, order_id, side, price, quantity, time_in_force,
        options: OrderOptions {
            display_quantity, is_post_only, self_trade_prevention,
            terms: OrderTerms::NONE,
        },
    } })]

    112 Replaced {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        request_id: RequestId, order_id: OrderId, new_order_id: OrderId, price: Price,
        open_quantity: Quantity, executed_quantity: Quantity, average_price: AveragePrice,
        side: Side,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::Replaced {
        request_id, sequence, order_id, new_order_id, side, price, open_quantity,
        executed_quantity, average_price,
    } })]

    113 Canceled {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        request_id: Option<RequestId>, order_id: OrderId, canceled_quantity: Quantity,
        executed_quantity: Quantity, average_price: AveragePrice, side: Side, reason: CancelReason,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::Canceled {
        request_id, sequence, order_id, side, canceled_quantity, executed_quantity, average_price,
        reason,
    } })]

    114 Executed {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, order_id: OrderId,
        price: Price, quantity: Quantity, open_quantity: Quantity, executed_quantity: Quantity,
        average_price: AveragePrice, side: Side, liquidity: Liquidity,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::Executed {
        sequence, order_id, side, price, quantity, open_quantity, executed_quantity, average_price,
        liquidity,
    } })]

    115 Rejected {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        order_id: OrderId, reason: RejectReason,
    } = [Self::Report(Report {
        number, timestamp, symbol, kind: ReportKind::Rejected { request_id, order_id, reason },
    })]

    116 TradeBroken {
        number: u64, timestamp: Timestamp, symbol: Symbol, trade_sequence: Sequence,
        execution_number: u64, order_id: OrderId, price: Price, quantity: Quantity,
        remaining_quantity: Quantity, executed_quantity: Quantity, average_price: AveragePrice,
        side: Side, is_canceled: bool,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::TradeBroken(
        BrokenExecution {
            trade_sequence, execution_number, order_id, side, price, quantity, remaining_quantity,
            is_canceled, executed_quantity, average_price,
        },
    ) })]

    117 MassCanceled {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        canceled_count: u64,
    } = [Self::Report(Report {
        number, timestamp, symbol, kind: ReportKind::MassCanceled { request_id, canceled_count },
    })]

    118 OrderStatus {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        order_id: OrderId, price: Price, open_quantity: Quantity, executed_quantity: Quantity,
        average_price: AveragePrice, side: Side, time_in_force: TimeInForce, stop_price: Price,
        expire_date: BusinessDate,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::OrderStatus {
        request_id, order_id, side, price, open_quantity, executed_quantity, average_price,
        time_in_force, stop_price, expire_date,
    } })]

    119 DropCopy {
        number: u64, session: SessionId, client_order_id: ClientOrderId = ClientOrderId::new(),
        account: Account = Account::new(), short_sale: Option<ShortSale> = None,
        capacity: Option<Capacity> = None,
    } = [Self::DropCopy {
        number, session, names: OrderNames { client_order_id, account, short_sale, capacity },
    }]

    120 MoveRequest {} = [Self::MoveRequest]

    121 FeedLoginAccepted { heartbeat_interval_ms: u32, partition_count: u16 }
    = [Self::FeedLoginAccepted { partition_count, heartbeat_interval_ms }]

    122 ChannelInfo { partition: PartitionId } + { addresses: Vec<SocketAddr> }
    = [Self::ChannelInfo { partition, addresses }]

    123 Subscribed { next_number: u64, partition: PartitionId,
        generation_id: GenerationId = GenerationId::NONE }
    = [Self::Subscribed { partition, next_number, generation_id }]

    124 SubscribeRejected { partition: PartitionId, reason: SubscribeRejectReason }
    = [Self::SubscribeRejected { partition, reason }]

    125 ChannelHeartbeat { next_number: u64, partition: PartitionId, is_current: bool }
    = [Self::ChannelHeartbeat { partition, next_number, is_current }]

    126 SnapshotInstrument {
        symbol: Symbol, tick_size: Price, lot_size: Quantity, last_sequence: Sequence,
        phase: TradingPhase,
    } = [Self::SnapshotInstrument {
        instrument: Instrument { symbol, tick_size, lot_size }, last_sequence, phase,
    }]

    127 SnapshotOrder {
        symbol: Symbol, reference: Sequence, price: Price, quantity: Quantity, side: Side,
    } = [Self::SnapshotOrder { symbol, reference, side, price, quantity }]

    128 SnapshotComplete { next_number: u64, partition: PartitionId,
        generation_id: GenerationId = GenerationId::NONE }
    = [Self::SnapshotComplete { partition, next_number, generation_id }]

    129 InstrumentName { symbol: Symbol } + { name: String } = [Self::InstrumentName { symbol, name }]

    130 KillSwitchState {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        canceled_count: u64, is_engaged_by_firm: bool, is_engaged_by_operator: bool,
        is_engaged_by_group: bool,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::KillSwitchState {
        request_id, canceled_count, is_engaged_by_firm, is_engaged_by_operator, is_engaged_by_group,
    } })]

    131 FeedAdded {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, price: Price,
        quantity: Quantity, side: Side,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence, event: FeedEvent::Added { side, price, quantity },
    })]

    132 FeedExecuted {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        reference: Sequence, price: Price, quantity: Quantity,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence,
        event: FeedEvent::Executed { reference, price, quantity },
    })]

    133 FeedReduced {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        reference: Sequence, open_quantity: Quantity, canceled_quantity: Quantity,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence,
        event: FeedEvent::Reduced { reference, open_quantity, canceled_quantity },
    })]

    134 FeedReplaced {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        reference: Sequence, price: Price, quantity: Quantity,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence,
        event: FeedEvent::Replaced { reference, price, quantity },
    })]

    135 FeedDeleted {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, reference: Sequence,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence, event: FeedEvent::Deleted { reference },
    })]

    136 FeedUnchanged { number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence }
    = [Self::Feed(FeedMessage { number, timestamp, symbol, sequence, event: FeedEvent::Unchanged })]

    137 FeedPhaseChanged {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, phase: TradingPhase,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence, event: FeedEvent::PhaseChanged { phase },
    })]

    138 FeedImbalance {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, price: Price,
        paired_quantity: Quantity, imbalance_quantity: Quantity, imbalance_side: Option<Side>,
        auction: Auction,
    } = [Self::Feed(FeedMessage { number, timestamp, symbol, sequence, event: FeedEvent::Imbalance {
        auction, price, paired_quantity, imbalance_quantity, imbalance_side,
    } })]

    139 FeedAuctionExecuted {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        reference: Sequence, price: Price, quantity: Quantity, side: Side,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence,
        event: FeedEvent::AuctionExecuted { reference, side, price, quantity },
    })]

    140 FeedUncrossed {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, price: Price,
        quantity: Quantity, auction: Auction,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence,
        event: FeedEvent::Uncrossed { auction, price, quantity },
    })]

    141 FeedDayEnded {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        closing_price: Option<Price>,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence, event: FeedEvent::DayEnded { closing_price },
    })]

    142 FeedTradeBroken {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        trade_sequence: Sequence,
    } = [Self::Feed(FeedMessage {
        number, timestamp, symbol, sequence, event: FeedEvent::TradeBroken { trade_sequence },
    })]

    143 MassQuoteApplied {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        first_feed_number: u64, feed_message_count: u32, entry_count: u16, rejected_count: u16,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::MassQuoteApplied {
        request_id, entry_count, rejected_count, first_feed_number, feed_message_count,
    } })]

    144 QuoteRejected {
        number: u64, timestamp: Timestamp, symbol: Symbol, quote_request_id: RequestId,
        entry_index: u16, side: Side, reason: RejectReason, is_retryable: bool = false,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::QuoteRejected {
        request_id: quote_request_id, entry_index, side, reason,
    } })]
    encode { let is_retryable = &(*reason == RejectReason::InsufficientCredit); }
    decode { let reason = if is_retryable { RejectReason::InsufficientCredit } else { reason }; }

    145 QuoteProtectionState {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: Option<RequestId>,
        trigger_id: u64, max_quantity: u64, max_notional: u64, max_fill_count: u32, window_ms: u16,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::QuoteProtectionState {
        request_id, trigger_id,
        limits: QuoteLimits { window_ms, max_fill_count, max_quantity, max_notional },
    } })]

    160 RiskState {
        number: u64, timestamp: Timestamp, symbol: Symbol, request_id: RequestId,
        max_order_quantity: u64, max_order_notional: u64, max_open_orders: u64,
        max_traded_notional: u64, traded_value: Price, open_value: Price, granted_value: Price,
        risk_group: RiskGroupId, is_engaged_by_firm: bool, is_engaged_by_operator: bool,
        is_engaged_by_group: bool, traded_excess: u128 = 0, open_excess: u128 = 0,
        granted_excess: u128 = 0,
    } = [Self::Report(Report {
        number, timestamp, symbol, kind: ReportKind::RiskState { request_id, state },
    })]
    encode {
        let RiskState {
            limits, traded_value, open_value, granted_value, risk_group, is_engaged_by_firm,
            is_engaged_by_operator, is_engaged_by_group,
        } = *state;
        let RiskLimits {
            max_order_quantity, max_order_notional, max_open_orders, max_traded_notional,
        } = &limits;
        let (risk_group, is_engaged_by_firm, is_engaged_by_operator, is_engaged_by_group) =
            (&risk_group, &is_engaged_by_firm, &is_engaged_by_operator, &is_engaged_by_group);
        let (traded_value, traded_excess) = &traded_value.split_excess();
        let (open_value, open_excess) = &open_value.split_excess();
        let (granted_value, granted_excess) = &granted_value.split_excess();
    }
    decode {
        let state = RiskState {
            limits: RiskLimits {
                max_order_quantity, max_order_notional, max_open_orders, max_traded_notional,
            },
            traded_value: Amount::from_parts(traded_value, traded_excess),
            open_value: Amount::from_parts(open_value, open_excess),
            granted_value: Amount::from_parts(granted_value, granted_excess),
            risk_group, is_engaged_by_firm, is_engaged_by_operator, is_engaged_by_group,
        };
    }

    161 DropCopySkipped { number: u64, count: u64, partition: PartitionId }
    = [Self::DropCopySkipped { partition, number, count }]

    162 AcceptedWithTerms {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence,
        request_id: RequestId, order_id: OrderId, price: Option<Price>, quantity: Quantity,
        side: Side, time_in_force: TimeInForce,
        display_quantity: u32, is_post_only: bool,
        self_trade_prevention: Option<SelfTradePrevention>,
        stop_price: Price, min_quantity: u32, self_trade_group: u32, account_number: u32,
        short_sale: Option<ShortSale>, capacity: Option<Capacity>, expire_date: BusinessDate,
    } = [Self::Report(Report { number, timestamp, symbol, kind: ReportKind::Accepted {
        request_id, sequence, order_id, side, price, quantity, time_in_force,
        options: OrderOptions {
            display_quantity, is_post_only, self_trade_prevention,
            terms: OrderTerms {
                stop_price, min_quantity, self_trade_group, account_number, short_sale, capacity,
                expire_date,
            },
        },
    } })]

    163 Triggered {
        number: u64, timestamp: Timestamp, symbol: Symbol, sequence: Sequence, order_id: OrderId,
        open_quantity: Quantity, side: Side,
    } = [Self::Report(Report {
        number, timestamp, symbol,
        kind: ReportKind::Triggered { sequence, order_id, side, open_quantity },
    })]

    164 TradePageComplete {
        cursor: u64, generation_id: GenerationId, day_number: u32, current_day_number: u32,
        partition: PartitionId, is_last: bool, has_day_ended: bool,
    } = [Self::TradePageComplete(crate::TradePageEnd {
        partition, day_number, current_day_number, cursor, generation_id, is_last, has_day_ended,
    })]
}
