//! What `lotus feed` and `lotus drop-copy` share.

use super::channel_monitor::{ChannelMonitor, POLL_TIMEOUT};
use crate::arguments::parse_seconds;
use crate::output::print_diagnostic;
use lotus_client::{Start, Subscriber, SubscriberEvent};
use lotus_types::{GenerationId, PartitionId};
use std::collections::BTreeMap;
use std::io::{self, BufWriter, StdoutLock, Write};
use std::time::{Duration, Instant};

#[derive(clap::Args)]
pub struct StreamArguments {
    /// Start each channel at this message number, 1 being its first [default: live]
    #[arg(long = "from", value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..))]
    pub from_number: Option<u64>,
    /// The generation id that was printed with the message before NUMBER, after a restore or forced recovery
    #[arg(long = "generation", value_name = "ID", requires = "from_number")]
    pub generation_id: Option<GenerationId>,
    /// Start each channel at the beginning of the current trading day
    #[arg(long, conflicts_with = "from_number")]
    pub today: bool,
    /// Stop after printing this many events
    #[arg(long)]
    pub count: Option<u64>,
    /// Stop after this long
    #[arg(long = "seconds", value_name = "SECONDS", value_parser = parse_seconds)]
    pub duration: Option<Duration>,
    /// Print one JSON object per line
    #[arg(long)]
    pub json: bool,
}

impl StreamArguments {
    /// Follows `channels`, each of which a node must serve within `timeout`.
    /// `write_event` gets the generation of a message, and returns `None` for an event that it does not print.
    pub fn print_events(
        &self,
        mut subscriber: Subscriber,
        channels: impl IntoIterator<Item = PartitionId>,
        timeout: Duration,
        write_event: impl Fn(
            &mut BufWriter<StdoutLock>,
            SubscriberEvent,
            GenerationId,
        ) -> Option<io::Result<()>>,
    ) -> anyhow::Result<()> {
        let start = match self.from_number {
            Some(number) => Start::After(number - 1, self.generation_id.unwrap_or_default()),
            None if self.today => Start::TradingDay,
            None => Start::Live,
        };
        let channels = Vec::from_iter(channels);
        for &partition in &channels {
            subscriber.subscribe(partition, start)?;
        }

        let mut output = BufWriter::new(io::stdout().lock());
        let mut remaining_count = self.count.unwrap_or(u64::MAX);
        let mut monitor = ChannelMonitor::new(channels.iter().copied(), timeout);
        let start = Instant::now();
        let mut check_time = start;
        let mut printed_ids = BTreeMap::new();
        while remaining_count > 0
            && let Some(remaining_time) =
                self.duration.unwrap_or(Duration::MAX).checked_sub(start.elapsed())
        {
            if check_time.elapsed() >= POLL_TIMEOUT {
                check_time = Instant::now();
                check_channels(&subscriber, &channels, &mut monitor);
                if monitor.has_timed_out() {
                    break;
                }
            }
            let mut event = monitor.measure_wait(|_| subscriber.receive(Duration::ZERO))?;
            if event.is_none() {
                output.flush()?;
                event =
                    monitor.measure_wait(|limit| subscriber.receive(limit.min(remaining_time)))?;
            }
            match event {
                Some(SubscriberEvent::Disconnected { address, reason }) => {
                    print_diagnostic(format_args!("warning: {address}: {reason}"));
                }
                Some(SubscriberEvent::GenerationStarted { partition, fork }) => {
                    print_diagnostic(format_args!(
                        "warning: channel {partition} was restored or recovered after message {}, and continues after {}",
                        fork.last_number, fork.generation
                    ))
                }
                Some(SubscriberEvent::Anomaly(anomaly)) => {
                    print_diagnostic(format_args!("warning: {anomaly}"))
                }
                Some(event) => {
                    let (partition, number) = match &event {
                        SubscriberEvent::Message { partition, message } => {
                            (*partition, message.number)
                        }
                        SubscriberEvent::DropCopy { partition, copy } => (*partition, copy.number),
                        _ => continue,
                    };
                    let id = subscriber.get_state().find_generation_id(partition, number);
                    if let Some(written) = write_event(&mut output, event, id) {
                        written?;
                        if !self.json && printed_ids.insert(partition, id).unwrap_or_default() != id
                        {
                            print_diagnostic(format_args!(
                                "note: from message {number} of channel {partition}, --from needs --generation {id}"
                            ));
                        }
                        remaining_count -= 1;
                    }
                }
                None => {}
            }
        }
        output.flush()?;
        check_channels(&subscriber, &channels, &mut monitor);
        match monitor.describe_outage() {
            Some(outage) if remaining_count > 0 => anyhow::bail!(outage),
            _ => Ok(()),
        }
    }
}

fn check_channels(subscriber: &Subscriber, channels: &[PartitionId], monitor: &mut ChannelMonitor) {
    for &channel in channels {
        match subscriber.is_streaming(channel) {
            true => monitor.record_stream(channel),
            false => monitor.record_outage(channel),
        }
    }
}
