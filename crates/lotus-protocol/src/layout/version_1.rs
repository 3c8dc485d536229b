//! Version 1 has no message for a broken trade. Its numbers must have no gap, so it gets one that
//! changes nothing.

use crate::ServerMessage;
use crate::frame::{Frame, HEADER_LENGTH};
use lotus_types::{FeedEvent, FeedMessage, Report, ReportKind, RequestId, Sequence, Symbol};

const TRADE_BROKEN_TEMPLATE_IDS: [u16; 2] = [116, 142];

/// A trade whose break version 1 cannot report. It displays as the trade's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BrokenTrade {
    symbol: Symbol,
    sequence: Sequence,
}

impl BrokenTrade {
    /// Returns the text that tells a client of version 1.
    pub fn format_notice(self) -> String {
        format!("trade {self} was broken, which protocol version 1 cannot report")
    }
}

impl std::fmt::Display for BrokenTrade {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}#{}", self.symbol, self.sequence)
    }
}

impl ServerMessage {
    /// Returns the trade that this message breaks.
    pub fn get_broken_trade(&self) -> Option<BrokenTrade> {
        match *self {
            Self::Report(Report { symbol, kind: ReportKind::TradeBroken(execution), .. }) => {
                Some(BrokenTrade { symbol, sequence: execution.trade_sequence })
            }
            Self::Feed(FeedMessage {
                symbol,
                event: FeedEvent::TradeBroken { trade_sequence },
                ..
            }) => Some(BrokenTrade { symbol, sequence: trade_sequence }),
            _ => None,
        }
    }

    /// Returns what a client of version 1 gets in place of this report or feed message.
    pub fn into_version_1(self) -> Self {
        match self {
            Self::Report(report @ Report { kind: ReportKind::TradeBroken(_), .. }) => {
                let kind = ReportKind::MassCanceled { request_id: RequestId(0), canceled_count: 0 };
                Self::Report(Report { kind, ..report })
            }
            Self::Feed(message @ FeedMessage { event: FeedEvent::TradeBroken { .. }, .. }) => {
                Self::Feed(FeedMessage { event: FeedEvent::Unchanged, ..message })
            }
            message => message,
        }
    }

    /// Appends the encoded reports or feed messages in `frames` to `output`, for a client of version 1.
    /// Returns the last trade whose break it has replaced.
    pub fn append_as_version_1(mut frames: &[u8], output: &mut Vec<u8>) -> Option<BrokenTrade> {
        let mut broken_trade = None;
        while let Ok(Some(Frame { template_id, body, .. })) = Frame::parse(frames) {
            let frame;
            (frame, frames) = frames.split_at(HEADER_LENGTH + body.len());
            match TRADE_BROKEN_TEMPLATE_IDS
                .contains(&template_id)
                .then(|| ServerMessage::decode(frame))
            {
                Some(Ok(Some((message, _)))) => {
                    broken_trade = message.get_broken_trade();
                    message.into_version_1().encode(output);
                }
                _ => output.extend_from_slice(frame),
            }
        }
        broken_trade
    }
}
