//! Native feed messages from any transport.

use super::{Environment, SubscriberPlan};
use anyhow::Result;
use lotus_client::{
    DisconnectReason, Poller, Start, StreamEvent, StreamPosition, StreamSubscriber,
    SubscriberEvent, SubscriberOptions, SubscriberState,
};
use lotus_itch::Content;
use lotus_protocol::ServerMessage;

pub(super) enum FeedSource {
    FeedPort(Box<Poller<SubscriberState>>),
    Stream(Box<StreamSubscriber>),
}

impl FeedSource {
    pub fn new(environment: &Environment, plan: &SubscriberPlan) -> Result<Self> {
        let credentials = plan.login.get_credentials();
        if let Some(feed) = &plan.feed {
            let subscriber =
                feed.start_subscriber(Content::Native, &plan.partitions, credentials)?;
            return Ok(Self::Stream(subscriber.into()));
        }
        let mut poller = Poller::with_tls(&environment.tls)?;
        let options = SubscriberOptions::new(environment.feed_addresses.clone(), credentials);
        poller.add(SubscriberState::new(options, poller.get_time()));
        Ok(Self::FeedPort(poller.into()))
    }

    pub fn get_time(&self) -> u64 {
        match self {
            Self::FeedPort(poller) => poller.get_time(),
            Self::Stream(subscriber) => subscriber.get_time(),
        }
    }

    /// Subscribes to the channels of `plan` when it can, and passes on each event with its time.
    pub fn poll_events(
        &mut self,
        plan: &SubscriberPlan,
        timeout: std::time::Duration,
        mut handle_event: impl FnMut(u64, SubscriberEvent),
    ) -> Result<()> {
        let poller = match self {
            Self::FeedPort(poller) => poller,
            Self::Stream(subscriber) => {
                let handle_event = |time, event| handle_event(time, convert_event(event));
                return Ok(subscriber.poll(timeout, handle_event)?);
            }
        };
        let was_ready = poller.get(0).get_partition_count().is_some();
        poller.poll(timeout, |_, time, event| handle_event(time, event))?;
        if !was_ready && poller.get(0).get_partition_count().is_some() {
            let now = poller.get_time();
            let start = if plan.is_from_start { Start::Number(1) } else { Start::Live };
            for &partition in &plan.partitions {
                poller.get_mut(0).subscribe(now, partition, start)?;
            }
        }
        Ok(())
    }
}

fn convert_event(event: StreamEvent) -> SubscriberEvent {
    if let StreamEvent::Message(position, bytes) = &event
        && let Ok(Some((ServerMessage::Feed(message), _))) = ServerMessage::decode(bytes)
    {
        SubscriberEvent::Message { partition: position.session.partition, message }
    } else if let StreamEvent::Started(StreamPosition { session, sequence }, address) = event {
        SubscriberEvent::Subscribed { partition: session.partition, address, next_number: sequence }
    } else if let StreamEvent::Warning(address, _) = event {
        SubscriberEvent::Disconnected { address, reason: DisconnectReason::Closed }
    } else {
        SubscriberEvent::Stopped(DisconnectReason::UnexpectedMessage("packet"))
    }
}
