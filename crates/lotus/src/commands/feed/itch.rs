//! `lotus feed` over SoupBinTCP and MoldUDP64.

use super::system_events::SystemEventMerger;
use super::{Arguments, write_feed_message};
use crate::arguments::{ChannelMonitor, StreamArguments};
use crate::commands::UsageError;
use crate::output::print_diagnostic;
use anyhow::{Context, Result, bail};
use lotus_client::{
    MoldOptions, SoupOptions, StreamEvent, StreamPosition, StreamSubscriber, Transport,
};
use lotus_config::ClusterConfig;
use lotus_itch::{Body, Content, Message, SessionName, append_block};
use lotus_protocol::ServerMessage;
use lotus_types::{PartitionId, Symbol};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum TransportName {
    /// SoupBinTCP
    Soup,
    /// MoldUDP64
    Mold,
}

#[derive(clap::Args)]
#[command(next_help_heading = "ITCH, SoupBinTCP and MoldUDP64")]
pub struct ItchArguments {
    /// Receive ITCH 5.0 instead of the native encoding
    #[arg(long = "itch")]
    is_itch: bool,
    /// How to receive [default: soup with --itch, or else the feed port]
    #[arg(long)]
    transport: Option<TransportName>,
    /// Start each channel with a GLIMPSE snapshot
    #[arg(long, requires = "is_itch", conflicts_with_all = ["from_number", "today"])]
    snapshot: bool,
    /// The ITCH session that --from counts in: its day, or the end of its name [default: the current one]
    #[arg(long, requires_all = ["is_itch", "from_number"], value_parser = parse_day)]
    day: Option<u32>,
    /// Write a new standard ITCH file instead of text, and exit when its day has ended
    #[arg(long, value_name = "FILE", requires = "is_itch", conflicts_with = "json")]
    output: Option<PathBuf>,
    /// MoldUDP64 addresses of channel 0 [default: the first of each line of --dir]
    #[arg(long = "line", value_name = "IP:PORT", value_delimiter = ',', requires = "transport")]
    lines: Vec<SocketAddr>,
    /// Local address that joins multicast groups and sends re-requests
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    interface: IpAddr,
    /// Print the session's SoupBinTCP addresses, username and password, and exit
    #[arg(long)]
    print_login: bool,
}

fn parse_day(text: &str) -> Result<u32, &'static str> {
    lotus_itch::parse_day(text.as_bytes())
        .ok_or("expected a day number, or the last five characters of a session name")
}

impl ItchArguments {
    pub fn is_selected(&self) -> bool {
        self.is_itch || self.transport.is_some() || self.print_login
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    if arguments.itch.print_login {
        return print_login(&create_soup_options(arguments)?);
    }
    let config = arguments.connection.load_config()?;
    if arguments.itch.is_itch
        && config.as_ref().is_some_and(|config| config.settings.extended_range)
    {
        bail!("the cluster has the setting extended_range, and therefore no ITCH feed");
    }
    let channels = select_channels(arguments, config.as_ref())?;
    let starts = Vec::from_iter(channels.iter().map(|&channel| get_start(arguments, channel)));
    let mut subscriber =
        StreamSubscriber::start(create_transport(arguments, config.as_ref())?, &starts)?;
    let mut writer = MessageWriter::create(arguments, &channels)?;
    let mut monitor = ChannelMonitor::new(channels, arguments.connection.timeout);
    let (start, mut events) = (Instant::now(), Vec::new());
    while !writer.is_complete()
        && start.elapsed() < arguments.stream.duration.unwrap_or(Duration::MAX)
    {
        monitor.measure_wait(|timeout| subscriber.poll(timeout, |_, event| events.push(event)))?;
        for event in events.drain(..) {
            if let StreamEvent::Started(position, _) = event {
                monitor.record_stream(position.session.partition);
            }
            if let (StreamEvent::Snapshot { messages, next_position }, Some(config)) =
                (&event, &config)
            {
                check_listed(
                    &arguments.symbols,
                    messages,
                    next_position.session.partition,
                    config,
                )?;
            }
            writer.write_event(event)?;
        }
        writer.output.flush()?;
        if let Some(StreamPosition { session, sequence }) =
            subscriber.find_stalled_position(arguments.connection.timeout)
            && !writer.has_ended(session)
        {
            bail!(
                "no node answered the re-requests for message {sequence} of {session}; check that --interface is in the venue's rerequest_sources"
            );
        }
        if monitor.has_timed_out() {
            break;
        }
    }
    if let Some(outage) = monitor.describe_outage().filter(|_| !writer.is_complete()) {
        let cause =
            subscriber.format_last_error().map(|error| format!("; last failure at {error}"));
        bail!("{outage}{}", cause.unwrap_or_default());
    }
    Ok(())
}

/// A mistyped symbol would otherwise look like a quiet one.
fn check_listed(
    symbols: &[Symbol],
    snapshot: &[Message],
    channel: PartitionId,
    config: &ClusterConfig,
) -> Result<()> {
    for &expected in symbols {
        let is_listing = |message: &Message| matches!(message.body, Body::Directory { symbol, .. } if symbol == expected);
        if expected.get_partition(config.partition_count) == channel
            && !snapshot.iter().any(is_listing)
        {
            bail!("the symbol {expected} is not listed");
        }
    }
    Ok(())
}

fn create_soup_options(arguments: &Arguments) -> Result<SoupOptions> {
    let (addresses, credentials, tls) =
        arguments.connection.resolve(ClusterConfig::list_itch_addresses)?;
    Ok(SoupOptions { tls, ..SoupOptions::new(addresses, credentials)? })
}

fn print_login(options: &SoupOptions) -> Result<()> {
    let mut output = io::stdout().lock();
    options.addresses.iter().try_for_each(|address| writeln!(output, "address  {address}"))?;
    writeln!(output, "username {}", options.username.get_session().unwrap_or_default())?;
    Ok(writeln!(output, "password {}", options.password.expose_bytes().escape_ascii())?)
}

fn create_transport(arguments: &Arguments, config: Option<&ClusterConfig>) -> Result<Transport> {
    let itch = &arguments.itch;
    if itch.transport != Some(TransportName::Mold) {
        return Ok(Transport::Soup(create_soup_options(arguments)?));
    }
    let mut lines = itch.lines.clone();
    if let Some(config) = config.filter(|_| lines.is_empty()) {
        lines = config.settings.list_first_destinations(itch.is_itch);
    }
    if lines.is_empty() {
        let key = if itch.is_itch { "itch_line_a" } else { "native_v2_line_a" };
        return Err(
            UsageError(format!("pass --line, or --dir of a cluster that sets {key}")).into()
        );
    }
    let soup = itch.snapshot.then(|| create_soup_options(arguments)).transpose()?;
    Ok(Transport::Mold(MoldOptions { lines, interface: itch.interface }, soup))
}

fn select_channels(
    arguments: &Arguments,
    config: Option<&ClusterConfig>,
) -> Result<BTreeSet<PartitionId>, UsageError> {
    match (arguments.channel, config.map(|config| config.partition_count)) {
        (Some(channel), Some(count)) if channel >= count => {
            Err(UsageError(format!("--channel {channel} is not in 0..{count}")))
        }
        (Some(channel), _) => Ok([PartitionId(channel)].into()),
        (None, None) => Err(UsageError("pass --channel or --dir".to_owned())),
        (None, Some(count)) if arguments.symbols.is_empty() => {
            Ok((0..count).map(PartitionId).collect())
        }
        (None, Some(count)) => {
            Ok(arguments.symbols.iter().map(|symbol| symbol.get_partition(count)).collect())
        }
    }
}

fn get_start(arguments: &Arguments, partition: PartitionId) -> StreamPosition {
    let Arguments { itch, symbols, stream: StreamArguments { from_number, .. }, .. } = arguments;
    let (content, sequence) = match *from_number {
        _ if !itch.is_itch => (Content::Native, from_number.unwrap_or(0)),
        _ if arguments.stream.today => (Content::Itch, 1),
        // Selecting ITCH messages by symbol needs the directory.
        None if itch.snapshot || !symbols.is_empty() => (Content::Glimpse, 1),
        _ => (Content::Itch, from_number.unwrap_or(0)),
    };
    let day = match content {
        // The name states the generation of the number.
        Content::Native if sequence > 1 => {
            arguments.stream.generation_id.and_then(lotus_itch::select_first_day).unwrap_or(1)
        }
        _ => itch.day.unwrap_or(0),
    };
    StreamPosition { session: SessionName { content, partition, day }, sequence }
}

struct MessageWriter<'a> {
    arguments: &'a Arguments,
    output: BufWriter<Box<dyn Write>>,
    /// The locate code and the channel of each selected symbol.
    selected_locates: BTreeSet<(u16, PartitionId)>,
    remaining_count: u64,
    /// `None` until the first unknown name, and `Some(None)` if no feed port has answered.
    name_source: Option<Option<lotus_client::Subscriber>>,
    /// Only for a file, which holds one day of all channels.
    merger: Option<SystemEventMerger>,
}

impl<'a> MessageWriter<'a> {
    fn create(arguments: &'a Arguments, channels: &BTreeSet<PartitionId>) -> Result<Self> {
        if arguments.itch.is_itch
            && !arguments.symbols.is_empty()
            && arguments.stream.from_number > Some(1)
        {
            return Err(UsageError("with --itch and a SYMBOL, --from must be 1".to_owned()).into());
        }
        if arguments.stream.generation_id.is_some() && arguments.itch.is_itch {
            return Err(UsageError("with --itch, use --day for --generation".to_owned()).into());
        }
        if arguments.stream.today && !arguments.itch.is_itch {
            return Err(UsageError("on this transport, --today needs --itch".to_owned()).into());
        }
        let output: Box<dyn Write> = match &arguments.itch.output {
            Some(path) => Box::new(
                File::create_new(path)
                    .with_context(|| format!("cannot create {}", path.display()))?,
            ),
            None => Box::new(io::stdout().lock()),
        };
        let remaining_count = arguments.stream.count.unwrap_or(u64::MAX);
        Ok(Self {
            arguments,
            output: BufWriter::new(output),
            selected_locates: BTreeSet::new(),
            remaining_count,
            name_source: None,
            merger: arguments.itch.output.is_some().then(|| SystemEventMerger::new(channels)),
        })
    }

    fn is_complete(&self) -> bool {
        self.remaining_count == 0
            || self.merger.as_ref().is_some_and(SystemEventMerger::is_complete)
    }

    /// Returns whether the file has the whole day of the channel of `session`.
    fn has_ended(&self, session: SessionName) -> bool {
        self.merger.as_ref().is_some_and(|merger| merger.has_ended(session.partition))
    }

    fn write_event(&mut self, event: StreamEvent) -> Result<()> {
        match event {
            StreamEvent::Message(StreamPosition { session, .. }, _)
            | StreamEvent::Expired(StreamPosition { session, .. })
            | StreamEvent::HistoryChanged(session)
            | StreamEvent::SessionEnded(session)
                if self.has_ended(session) => {}
            StreamEvent::SessionEnded(session) if let Some(merger) = &mut self.merger => {
                for message in merger.end_channel(session.partition) {
                    self.write_message(StreamPosition { session, sequence: 0 }, &message)?;
                }
            }
            StreamEvent::Snapshot { messages, next_position } => {
                let session = SessionName { content: Content::Glimpse, ..next_position.session };
                for (message, sequence) in messages.iter().zip(1..) {
                    self.write_itch(StreamPosition { session, sequence }, message)?;
                }
            }
            StreamEvent::Message(position, bytes) if self.arguments.itch.is_itch => {
                self.write_itch(
                    position,
                    &Message::decode(&bytes).context("an ITCH message is malformed")?,
                )?;
            }
            StreamEvent::Message(position, bytes) => {
                let Some((ServerMessage::Feed(message), _)) = ServerMessage::decode(&bytes)? else {
                    bail!(
                        "message {} of {} is not a feed message",
                        position.sequence,
                        position.session
                    );
                };
                if self.count_message(self.is_selected(message.symbol)) {
                    self.fetch_name(message.symbol);
                    write_feed_message(
                        &mut self.output,
                        position.session.partition,
                        &message,
                        // These transports carry only the session's name.
                        lotus_types::GenerationId::NONE,
                        self.arguments.stream.json,
                    )?;
                }
            }
            StreamEvent::Warning(address, text) => {
                print_diagnostic(format_args!("warning: {address}: {text}"))
            }
            StreamEvent::NotAuthorized => bail!("the venue rejected the username or password"),
            StreamEvent::HistoryChanged(session) => {
                bail!("{session}: {}", lotus_itch::HISTORY_CHANGED_TEXT)
            }
            StreamEvent::Expired(StreamPosition { session, sequence }) => {
                bail!("no replica retains message {sequence} of {session}: it has expired")
            }
            StreamEvent::Started(..) | StreamEvent::SessionEnded(_) => {}
        }
        Ok(())
    }

    /// These transports have no requests, so a long name comes from the feed port, if that is known.
    fn fetch_name(&mut self, symbol: Symbol) {
        let connect = || self.arguments.connection.connect_subscriber().ok();
        if symbol.lacks_name()
            && let Some(subscriber) = self.name_source.get_or_insert_with(connect)
        {
            subscriber.fetch_name(symbol);
        }
    }

    fn is_selected(&self, symbol: Symbol) -> bool {
        self.arguments.symbols.contains(&symbol)
    }

    /// Returns whether to write a message.
    fn count_message(&mut self, is_selected: bool) -> bool {
        let is_written =
            self.remaining_count > 0 && (is_selected || self.arguments.symbols.is_empty());
        self.remaining_count -= u64::from(is_written);
        is_written
    }

    fn write_itch(&mut self, position: StreamPosition, message: &Message) -> Result<()> {
        match (&mut self.merger, message.body) {
            (Some(merger), Body::SystemEvent { .. }) => {
                let events = merger.merge_event(position.session.partition, *message);
                events.iter().try_for_each(|event| self.write_message(position, event))
            }
            _ => self.write_message(position, message),
        }
    }

    fn write_message(&mut self, position: StreamPosition, message: &Message) -> Result<()> {
        let key @ (locate, partition) = (message.locate, position.session.partition);
        if let Body::Directory { symbol, .. } = message.body {
            self.selected_locates.remove(&key);
            if self.arguments.symbols.is_empty() || self.is_selected(symbol) {
                let mut users = self.selected_locates.range((locate, PartitionId(0))..);
                if let Some((_, other)) =
                    users.next().filter(|it| it.0 == locate && self.merger.is_some())
                {
                    bail!(
                        "channels {other} and {partition} both use locate code {locate}, so one \
                         file cannot hold both; write one file for each --channel"
                    );
                }
                self.selected_locates.insert(key);
            }
        }
        if !self.count_message(locate == 0 || self.selected_locates.contains(&key)) {
            return Ok(());
        }
        let StreamPosition { session, sequence } = position;
        if self.arguments.itch.output.is_some() {
            let mut block = Vec::new();
            append_block(&mut block, |output| message.encode(output));
            self.output.write_all(&block)?;
        } else if self.arguments.stream.json {
            let mut value = serde_json::to_value(message)?;
            value["session"] = session.to_string().into();
            value["number"] = sequence.into();
            for key in ["reference", "new_reference", "match_number"] {
                if let Some(id) = value.get_mut(key) {
                    *id = id.to_string().into();
                }
            }
            writeln!(self.output, "{}", crate::output::format_json(value)?)?;
        } else {
            let message_type = char::from(message.body.get_type());
            write!(self.output, "{session}:{sequence} {message_type} locate={}", message.locate)?;
            let fields = serde_json::to_value(message.body)?;
            for (name, value) in
                fields.as_object().into_iter().flatten().filter(|(name, _)| *name != "type")
            {
                write!(self.output, " {name}={value}")?;
            }
            writeln!(self.output)?;
        }
        Ok(())
    }
}
