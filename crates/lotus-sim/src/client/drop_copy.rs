//! A drop copy subscriber of session 0, which shares the host of the first feed subscriber.

use super::{ClientContext, Driver};
use crate::network::HostIndex;
use lotus_client::{Start, SubscriberEvent, SubscriberOptions, SubscriberState};
use lotus_types::{PartitionId, RiskScope};

pub(crate) struct DropCopyClient {
    pub scope: RiskScope,
    driver: Driver<SubscriberState>,
}

impl DropCopyClient {
    pub fn new(host: HostIndex, options: SubscriberOptions, scope: RiskScope) -> Self {
        let options = SubscriberOptions { is_drop_copy: true, ..options };
        Self { scope, driver: Driver::new(host, SubscriberState::new(options, 0)) }
    }

    pub fn lose_connections(&mut self) {
        self.driver.lose_connections();
    }

    pub fn get_next_number(&self, partition: PartitionId) -> Option<u64> {
        self.driver.machine.get_next_number(partition)
    }

    /// Replays the trading day. Has no effect before the first login.
    pub fn resubscribe(&mut self, partition: PartitionId, now: u64) {
        let _ = self.driver.machine.subscribe(now, partition, Start::TradingDay);
    }

    pub fn run(&mut self, context: &mut ClientContext<'_>) {
        for event in self.driver.poll_events(context.network, context.now) {
            match event {
                SubscriberEvent::Ready { partition_count } => {
                    (0..partition_count)
                        .for_each(|id| self.resubscribe(PartitionId(id), context.now));
                }
                SubscriberEvent::DropCopy { partition, copy } => {
                    context
                        .recording
                        .get_partition_mut(partition)
                        .record_drop_copy(self.scope, copy);
                }
                SubscriberEvent::Subscribed { .. } | SubscriberEvent::GenerationStarted { .. } => {}
                SubscriberEvent::Disconnected { ref reason, .. }
                    if !super::is_protocol_violation(reason) => {}
                _ => context.violations.push(format!("drop copy: {event:?}")),
            }
        }
        self.driver.flush(context.network, context.now);
    }
}
