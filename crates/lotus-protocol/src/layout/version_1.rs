//! Version 1 has no message for a broken trade. Its numbers must have no gap, so it gets one that
//! changes nothing.

use crate::ServerMessage;
use crate::frame::{Frame, HEADER_LENGTH};
use lotus_types::{FeedEvent, FeedMessage, Report, ReportKind, RequestId};

const TRADE_BROKEN_TEMPLATE_IDS: [u16; 2] = [116, 142];

impl ServerMessage {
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
    /// Returns the reports that it has replaced.
    pub fn append_as_version_1(mut frames: &[u8], output: &mut Vec<u8>) -> Vec<Report> {
        let mut replaced_reports = Vec::new();
        while let Ok(Some(Frame { template_id, body, .. })) = Frame::parse(frames) {
            let frame;
            (frame, frames) = frames.split_at(HEADER_LENGTH + body.len());
            match TRADE_BROKEN_TEMPLATE_IDS
                .contains(&template_id)
                .then(|| ServerMessage::decode(frame))
            {
                Some(Ok(Some((message, _)))) => {
                    if let Self::Report(report) = message {
                        replaced_reports.push(report);
                    }
                    message.into_version_1().encode(output);
                }
                _ => output.extend_from_slice(frame),
            }
        }
        replaced_reports
    }
}
