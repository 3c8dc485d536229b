//! The native encoding, from the tables in `docs/members/protocol.md`.

use super::{Credentials, Disconnect};
use crate::record::{
    Action, CancelReason, FeedBody, FeedMessage, Liquidity, NewOrder, OrderConditions,
    RejectReason, Report, ReportBody, Request, SelfTradePrevention, Side, Symbol, TimeInForce,
    Totals, TradingPhase,
};

const HEADER_LENGTH: usize = 10;
const SCHEMA_ID: u16 = 19544;
const VERSION: u16 = 3;

pub mod template {
    pub const LOGIN: u16 = 1;
    pub const NEW_ORDER: u16 = 2;
    pub const CANCEL: u16 = 3;
    pub const REPLACE: u16 = 4;
    pub const HEARTBEAT_REQUEST: u16 = 5;
    pub const MASS_CANCEL: u16 = 7;
    pub const KILL_SWITCH: u16 = 8;
    pub const MASS_STATUS: u16 = 11;
    pub const MASS_QUOTE: u16 = 14;
    pub const SET_QUOTE_LIMITS: u16 = 16;
    pub const RESET_QUOTE_PROTECTION: u16 = 17;
    pub const FEED_LOGIN: u16 = 21;
    pub const SUBSCRIBE: u16 = 22;
    pub const SNAPSHOT_REQUEST: u16 = 23;
    pub const DROP_COPY_LOGIN: u16 = 31;
    pub const GROUP_KILL_SWITCH: u16 = 40;
    pub const SET_LIMIT: u16 = 41;
    pub const RISK_STATUS: u16 = 42;
    pub const NEW_ORDER_WITH_TERMS: u16 = 43;
    pub const LOGIN_ACCEPTED: u16 = 101;
    pub const REPLAY_COMPLETE: u16 = 102;
    pub const REFUSED: u16 = 103;
    pub const PENDING: u16 = 104;
    pub const HEARTBEAT: u16 = 106;
    pub const LOGOUT: u16 = 107;
    pub const GATEWAY_LIST: u16 = 110;
    pub const ACCEPTED: u16 = 111;
    pub const REPLACED: u16 = 112;
    pub const CANCELED: u16 = 113;
    pub const EXECUTED: u16 = 114;
    pub const REJECTED: u16 = 115;
    pub const MASS_CANCELED: u16 = 117;
    pub const ORDER_STATUS: u16 = 118;
    pub const DROP_COPY: u16 = 119;
    pub const MOVE_REQUEST: u16 = 120;
    pub const FEED_LOGIN_ACCEPTED: u16 = 121;
    pub const CHANNEL_INFO: u16 = 122;
    pub const SUBSCRIBED: u16 = 123;
    pub const SUBSCRIBE_REJECTED: u16 = 124;
    pub const CHANNEL_HEARTBEAT: u16 = 125;
    pub const SNAPSHOT_INSTRUMENT: u16 = 126;
    pub const SNAPSHOT_ORDER: u16 = 127;
    pub const SNAPSHOT_COMPLETE: u16 = 128;
    pub const KILL_SWITCH_STATE: u16 = 130;
    pub const FEED_ADDED: u16 = 131;
    pub const FEED_EXECUTED: u16 = 132;
    pub const FEED_REDUCED: u16 = 133;
    pub const FEED_REPLACED: u16 = 134;
    pub const FEED_DELETED: u16 = 135;
    pub const FEED_UNCHANGED: u16 = 136;
    pub const FEED_PHASE_CHANGED: u16 = 137;
    pub const FEED_IMBALANCE: u16 = 138;
    pub const FEED_AUCTION_EXECUTED: u16 = 139;
    pub const FEED_UNCROSSED: u16 = 140;
    pub const MASS_QUOTE_APPLIED: u16 = 143;
    pub const QUOTE_REJECTED: u16 = 144;
    pub const QUOTE_PROTECTION_STATE: u16 = 145;
    pub const RISK_STATE: u16 = 160;
    pub const DROP_COPY_SKIPPED: u16 = 161;
    pub const ACCEPTED_WITH_TERMS: u16 = 162;
    pub const TRIGGERED: u16 = 163;
}

/// Writes a frame whose root block is `words` and then `bytes`, followed by `group`.
pub fn write_frame(output: &mut Vec<u8>, template: u16, words: &[u64], bytes: &[u8], group: &[u8]) {
    let block_length = 8 * words.len() + bytes.len();
    let frame_length = HEADER_LENGTH + block_length + group.len();
    let header = [frame_length as u16, block_length as u16, template, SCHEMA_ID, VERSION];
    output.extend(header.iter().flat_map(|field| field.to_le_bytes()));
    output.extend(words.iter().flat_map(|word| word.to_le_bytes()));
    output.extend(bytes.iter().chain(group));
}

/// Returns the fields with which `Login` and `FeedLogin` start.
pub fn encode_credentials(credentials: &Credentials) -> Vec<u8> {
    [&VERSION.to_le_bytes()[..], &credentials.session.to_le_bytes(), &credentials.secret].concat()
}

/// Writes a `Login` at the time `now`. Each of `positions` has a partition, its last report number
/// and whether it is urgent.
pub fn write_login(
    output: &mut Vec<u8>,
    credentials: &Credentials,
    now: u64,
    positions: impl ExactSizeIterator<Item = (usize, u64, bool)>,
) {
    let mut group = [11, positions.len() as u16].map(u16::to_le_bytes).concat();
    for (partition, last_report_number, is_urgent) in positions {
        group.extend((partition as u16).to_le_bytes());
        group.extend(last_report_number.to_le_bytes());
        group.push(is_urgent.into());
    }
    let mut block = encode_credentials(credentials);
    block.extend((now / 1000).to_le_bytes());
    block.push(crate::population::has_cancel_on_disconnect(credentials.session).into());
    // `is_auxiliary` is false, and the grace period is the default.
    block.extend([0; 5]);
    // Every login asks for new request ids.
    block.extend([0; 8]);
    write_frame(output, template::LOGIN, &[], &block, &group);
}

pub fn write_request(output: &mut Vec<u8>, request: &Request, expiry: u64) {
    let (id, symbol, side) = (request.id, request.symbol.get_key(), request.side as u8);
    match request.action {
        Action::New(order) => {
            let words = [id, symbol, expiry, id, order.price.unwrap_or(u64::MAX), order.quantity];
            let mut bytes = vec![side, order.time_in_force as u8];
            bytes.extend(order.display_quantity.to_le_bytes());
            bytes.extend([order.is_post_only.into(), order.self_trade_prevention as u8]);
            if order.conditions == OrderConditions::default() {
                return write_frame(output, template::NEW_ORDER, &words, &bytes, &[]);
            }
            bytes.extend(order.conditions.stop_price.to_le_bytes());
            bytes.extend(order.conditions.min_quantity.to_le_bytes());
            bytes.extend(order.conditions.self_trade_group.to_le_bytes());
            // It has no account number, short sale marking or capacity.
            bytes.extend([0; 6]);
            bytes.extend(order.conditions.expire_date.to_le_bytes());
            write_frame(output, template::NEW_ORDER_WITH_TERMS, &words, &bytes, &[]);
        }
        Action::Cancel { order_id } => {
            write_frame(output, template::CANCEL, &[id, symbol, 0, order_id], &[side], &[])
        }
        Action::Replace { order_id, price, quantity, keeps_id } => {
            let new_order_id = if keeps_id { order_id } else { request.id };
            let words = [id, symbol, expiry, order_id, new_order_id, price, quantity];
            write_frame(output, template::REPLACE, &words, &[side], &[]);
        }
        Action::KillSwitch { is_engaged } => {
            write_frame(output, template::KILL_SWITCH, &[id, symbol, 0], &[is_engaged.into()], &[])
        }
        // The scope is `Session`, and the side is `None`.
        Action::MassCancel => {
            write_frame(output, template::MASS_CANCEL, &[id, symbol, 0], &[1, 0], &[])
        }
    }
}

/// Passes the first frame of `input` to `handle` and returns its length, or 0 if it is incomplete.
/// `handle` returns whether to keep the connection, or `None` if the frame is invalid.
pub fn read_frame(
    input: &[u8],
    handle: impl FnOnce(&Frame) -> Option<bool>,
) -> Result<usize, Disconnect> {
    let Some(header) = input.get(..HEADER_LENGTH) else { return Ok(0) };
    let [length, block_length, template, schema_id] =
        [0, 2, 4, 6].map(|offset| u16::from_le_bytes([header[offset], header[offset + 1]]));
    let Some(bytes) = input.get(..length.into()) else { return Ok(0) };
    let body = bytes.get(HEADER_LENGTH..).filter(|_| schema_id == SCHEMA_ID);
    let Some((block, tail)) = body.and_then(|body| body.split_at_checked(block_length.into()))
    else {
        return Err(Disconnect::ProtocolError(format!("invalid header {}", hex::encode(header))));
    };
    let frame = Frame { template, block };
    // The reasons are `IdleTimeout`, `SlowConsumer` and `Move`.
    if template == template::LOGOUT && matches!(frame.get_u8(8), Some(8..=10)) {
        return Err(Disconnect::Move);
    }
    match handle(&frame) {
        Some(true) => Ok(bytes.len()),
        Some(false) => Err(Disconnect::Move),
        None => Err(Disconnect::ProtocolError(format!(
            "unexpected template {template}, block {} {}",
            hex::encode(block),
            tail.escape_ascii()
        ))),
    }
}

pub struct Frame<'a> {
    pub template: u16,
    block: &'a [u8],
}

impl Frame<'_> {
    fn get_bytes<const LENGTH: usize>(&self, offset: usize) -> Option<[u8; LENGTH]> {
        self.block.get(offset..)?.first_chunk().copied()
    }

    pub fn get_u8(&self, offset: usize) -> Option<u8> {
        self.block.get(offset).copied()
    }

    pub fn get_u16(&self, offset: usize) -> Option<u16> {
        self.get_bytes(offset).map(u16::from_le_bytes)
    }

    pub fn get_u32(&self, offset: usize) -> Option<u32> {
        self.get_bytes(offset).map(u32::from_le_bytes)
    }

    pub fn get_u64(&self, offset: usize) -> Option<u64> {
        self.get_bytes(offset).map(u64::from_le_bytes)
    }

    pub fn get_symbol(&self, offset: usize) -> Option<Symbol> {
        self.get_bytes(offset).map(Symbol)
    }

    pub fn get_side(&self, offset: usize) -> Option<Side> {
        Side::decode(self.get_u8(offset)?)
    }

    fn get_totals(&self, offset: usize) -> Option<Totals> {
        Some(Totals {
            executed_quantity: self.get_u64(offset)?,
            average_price: self.get_u64(offset + 8)?,
        })
    }

    pub fn decode_report(&self) -> Option<Report> {
        let word = |offset| self.get_u64(offset);
        let body = match self.template {
            template::ACCEPTED | template::ACCEPTED_WITH_TERMS => ReportBody::Accepted {
                side: self.get_side(64)?,
                order: NewOrder {
                    price: Some(word(48)?).filter(|&price| price != u64::MAX),
                    quantity: word(56)?,
                    time_in_force: TimeInForce::decode(self.get_u8(65)?)?,
                    display_quantity: self.get_u32(66)?,
                    is_post_only: self.get_u8(70)? == 1,
                    self_trade_prevention: SelfTradePrevention::decode(self.get_u8(71)?)?,
                    conditions: match self.template {
                        template::ACCEPTED => OrderConditions::default(),
                        _ => OrderConditions {
                            stop_price: word(72)?,
                            min_quantity: self.get_u32(80)?,
                            self_trade_group: self.get_u32(84)?,
                            expire_date: u16::from_le_bytes([self.get_u8(94)?, self.get_u8(95)?]),
                        },
                    },
                },
            },
            template::TRIGGERED => {
                ReportBody::Triggered { open_quantity: word(40)?, side: self.get_side(48)? }
            }
            template::REPLACED => ReportBody::Replaced {
                new_order_id: word(48)?,
                price: word(56)?,
                open_quantity: word(64)?,
                totals: self.get_totals(72)?,
                side: self.get_side(88)?,
            },
            template::CANCELED => ReportBody::Canceled {
                quantity: word(48)?,
                totals: self.get_totals(56)?,
                side: self.get_side(72)?,
                reason: CancelReason::decode(self.get_u8(73)?)?,
            },
            template::EXECUTED => ReportBody::Executed {
                price: word(40)?,
                quantity: word(48)?,
                open_quantity: word(56)?,
                totals: self.get_totals(64)?,
                side: self.get_side(80)?,
                liquidity: Liquidity::decode(self.get_u8(81)?)?,
            },
            template::REJECTED => {
                ReportBody::Rejected { reason: RejectReason::decode(self.get_u8(40)?)? }
            }
            template::KILL_SWITCH_STATE => {
                ReportBody::KillSwitchState { count: word(32)?, is_engaged: self.get_u8(40)? == 1 }
            }
            template::MASS_CANCELED => ReportBody::MassCanceled { count: word(32)? },
            _ => return None,
        };
        let (sequence, request_id, order_id) = match body {
            ReportBody::Executed { .. } | ReportBody::Triggered { .. } => (word(24)?, 0, word(32)?),
            ReportBody::Rejected { .. } => (0, word(24)?, word(32)?),
            ReportBody::MassCanceled { .. } | ReportBody::KillSwitchState { .. } => {
                (0, word(24)?, 0)
            }
            _ => (word(24)?, word(32)?, word(40)?),
        };
        Some(Report { symbol: self.get_symbol(16)?, sequence, request_id, order_id, body })
    }

    pub fn decode_feed_message(&self) -> Option<FeedMessage> {
        use FeedBody::{Added, Deleted, Executed, Reduced, Replaced, Unchanged};
        const REOPENING: u8 = 3;
        let word = |offset| self.get_u64(offset);
        let body = match self.template {
            template::FEED_ADDED => {
                Added { price: word(32)?, quantity: word(40)?, side: self.get_side(48)? }
            }
            template::FEED_EXECUTED => {
                Executed { reference: word(32)?, price: word(40)?, quantity: word(48)? }
            }
            template::FEED_REDUCED => Reduced {
                reference: word(32)?,
                open_quantity: word(40)?,
                canceled_quantity: word(48)?,
            },
            template::FEED_REPLACED => {
                Replaced { reference: word(32)?, price: word(40)?, quantity: word(48)? }
            }
            template::FEED_DELETED => Deleted { reference: word(32)? },
            template::FEED_UNCHANGED => Unchanged,
            template::FEED_PHASE_CHANGED => {
                FeedBody::PhaseChanged { phase: TradingPhase::decode(self.get_u8(32)?)? }
            }
            template::FEED_IMBALANCE if self.get_u8(57)? == REOPENING => FeedBody::Imbalance {
                price: word(32)?,
                paired_quantity: word(40)?,
                buy_surplus: word(48)? as i64 * [0, 1, -1].get(usize::from(self.get_u8(56)?))?,
            },
            template::FEED_AUCTION_EXECUTED => FeedBody::AuctionExecuted {
                reference: word(32)?,
                price: word(40)?,
                quantity: word(48)?,
                side: self.get_side(56)?,
            },
            template::FEED_UNCROSSED if self.get_u8(48)? == REOPENING => {
                FeedBody::Uncrossed { price: word(32)?, quantity: word(40)? }
            }
            _ => return None,
        };
        let symbol = self.get_symbol(16)?;
        Some(FeedMessage {
            number: word(0)?,
            timestamp: word(8)?,
            symbol,
            sequence: word(24)?,
            body,
        })
    }
}
