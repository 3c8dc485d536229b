//! A subscriber to one channel on the feed port.

use std::mem::take;

use super::sbe::{self, Frame, template};
use super::{Context, Credentials, Disconnect, PINNED_TIMEOUT, Protocol};
use crate::population::COPIED_GROUP;
use crate::record::{BrokerEvent, DisplayedOrder, DropCopy, FeedStream, Record, ReportHeader};

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Subscription {
    Feed(FeedStream),
    Snapshot,
    DropCopy,
    /// The drop copy of [`COPIED_GROUP`].
    GroupDropCopy,
}

impl Subscription {
    /// Whether the subscriber stays at a silent or stale node.
    pub fn is_pinned(self) -> bool {
        !matches!(self, Self::Feed(FeedStream::Live) | Self::DropCopy | Self::GroupDropCopy)
    }

    fn is_drop_copy(self) -> bool {
        matches!(self, Self::DropCopy | Self::GroupDropCopy)
    }
}

pub struct FeedSubscriber {
    credentials: Credentials,
    partition: usize,
    subscription: Subscription,
    /// The number and session of the `DropCopy` whose report is the next frame.
    copy_header: Option<(u64, u32)>,
    next_number: u64,
    is_logged_in: bool,
    /// When the replica last published or claimed to be current, or the login was sent.
    current_time: u64,
    snapshot_orders: Vec<(u64, DisplayedOrder)>,
}

impl FeedSubscriber {
    pub fn new(credentials: Credentials, partition: usize, subscription: Subscription) -> Self {
        Self {
            credentials,
            partition,
            subscription,
            copy_header: None,
            next_number: 1,
            is_logged_in: false,
            current_time: 0,
            snapshot_orders: Vec::new(),
        }
    }

    /// Returns whether to stay at this node, or `None` if `frame` is invalid.
    fn handle_frame(&mut self, frame: &Frame, context: &mut Context) -> Option<bool> {
        if let Some((number, session)) = self.copy_header.take() {
            let (report_number, timestamp) = (frame.get_u64(0)?, frame.get_u64(8)?);
            (self.next_number, self.current_time) = (number + 1, context.now);
            if self.subscription == Subscription::GroupDropCopy {
                let (partition, is_own) = (self.partition, session == self.credentials.session);
                context.record_broker_event(
                    COPIED_GROUP,
                    BrokerEvent::Copied { partition, number: report_number, is_own },
                );
                return Some(true);
            }
            let header = ReportHeader::Native { number: report_number, timestamp };
            let copy = DropCopy { number, session, header, report: frame.decode_report()? };
            context.recorder.push(self.partition, Record::DropCopy(copy));
            return Some(true);
        }
        match frame.template {
            template::DROP_COPY if self.subscription.is_drop_copy() => {
                self.copy_header = Some((frame.get_u64(0)?, frame.get_u32(8)?));
            }
            template::DROP_COPY_SKIPPED
                if self.subscription == Subscription::GroupDropCopy
                    && frame.get_u64(0)? == self.next_number =>
            {
                self.next_number += frame.get_u64(8)?;
            }
            template::FEED_LOGIN_ACCEPTED => {
                self.is_logged_in = true;
                let (template, words) = match self.subscription {
                    Subscription::Snapshot => (template::SNAPSHOT_REQUEST, &[0][..]),
                    _ => (template::SUBSCRIBE, &[self.next_number, 0][..]),
                };
                let partition = (self.partition as u16).to_le_bytes();
                sbe::write_frame(&mut context.output, template, words, &partition, &[]);
            }
            template::CHANNEL_INFO | template::HEARTBEAT | template::SNAPSHOT_INSTRUMENT => {}
            template::SUBSCRIBED if frame.get_u64(0)? == self.next_number => {}
            template::SUBSCRIBE_REJECTED => {
                // The third reason, `Expired`, is impossible: every day is retained.
                return matches!(frame.get_u8(2)?, 1 | 2).then_some(false);
            }
            template::CHANNEL_HEARTBEAT if frame.get_u64(0)? == self.next_number => {
                if frame.get_u8(10)? == 1 {
                    self.current_time = context.now;
                }
                let timeout = if self.subscription.is_pinned() { PINNED_TIMEOUT } else { 0 };
                return Some(context.now <= self.current_time + timeout);
            }
            template::SNAPSHOT_ORDER => {
                let (symbol, side) = (frame.get_symbol(0)?, frame.get_side(32)?);
                let (price, quantity) = (frame.get_u64(16)?, frame.get_u64(24)?);
                self.snapshot_orders
                    .push((frame.get_u64(8)?, DisplayedOrder { symbol, side, price, quantity }));
            }
            template::SNAPSHOT_COMPLETE => {
                let (next_number, orders) = (frame.get_u64(0)?, take(&mut self.snapshot_orders));
                context.recorder.push(self.partition, Record::Snapshot { next_number, orders });
            }
            _ => {
                let Subscription::Feed(stream) = self.subscription else { return None };
                let message = frame.decode_feed_message()?;
                (self.next_number, self.current_time) = (message.number + 1, context.now);
                context.recorder.push(self.partition, Record::Feed { stream, message });
            }
        }
        Some(true)
    }
}

impl Protocol for FeedSubscriber {
    fn write_login(&mut self, context: &mut Context) {
        (self.is_logged_in, self.current_time) = (false, context.now);
        self.snapshot_orders.clear();
        self.copy_header = None;
        let template = match self.subscription.is_drop_copy() {
            true => template::DROP_COPY_LOGIN,
            false => template::FEED_LOGIN,
        };
        let block = sbe::encode_credentials(&self.credentials);
        sbe::write_frame(&mut context.output, template, &[], &block, &[]);
    }

    fn write_heartbeat(&mut self, context: &mut Context) {
        sbe::write_frame(&mut context.output, template::HEARTBEAT_REQUEST, &[0], &[], &[]);
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        sbe::read_frame(input, |frame| self.handle_frame(frame, context))
    }

    fn is_logged_in(&self) -> bool {
        self.is_logged_in
    }
}
