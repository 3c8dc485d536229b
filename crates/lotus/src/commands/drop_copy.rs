//! `lotus drop-copy`.

use crate::arguments::{ConnectionArguments, StreamArguments};
use crate::output::{add_generation_id, describe_named_report, format_json};
use lotus_client::SubscriberEvent;
use lotus_types::{DropCopy, GenerationId, PartitionId};
use std::io::Write;

/// Print the reports of every session of the login's firm, one per line, until interrupted
#[derive(clap::Args)]
pub struct Arguments {
    /// Print only this channel
    #[arg(long, value_name = "PARTITION")]
    channel: Option<u16>,
    #[command(flatten)]
    stream: StreamArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(Arguments { channel, stream, connection }: Arguments) -> anyhow::Result<()> {
    let subscriber = connection.connect_drop_copy()?;
    let channels = channel.map_or(0..=subscriber.get_partition_count() - 1, |only| only..=only);
    stream.print_events(
        subscriber,
        channels.map(PartitionId),
        connection.timeout,
        |output, event, generation_id| {
            let SubscriberEvent::DropCopy { partition, copy } = event else { return None };
            Some(
                format_copy(partition, &copy, generation_id, stream.json)
                    .and_then(|line| writeln!(output, "{line}")),
            )
        },
    )
}

fn format_copy(
    partition: PartitionId,
    copy: &DropCopy,
    generation_id: GenerationId,
    is_json: bool,
) -> std::io::Result<String> {
    let DropCopy { number, session, report, ref names } = *copy;
    let (text, mut value) =
        describe_named_report(&report, names.as_deref().copied().unwrap_or_default());
    if !is_json {
        return Ok(format!("{partition}:{number} session {session} {} {text}", report.symbol));
    }
    value["channel"] = partition.0.into();
    value["number"] = number.into();
    add_generation_id(&mut value, generation_id);
    value["session"] = session.0.into();
    format_json(value)
}
