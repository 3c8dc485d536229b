//! `lotus demo`.

mod controls;
mod display;
mod trader;

use super::console::start_console;
use crate::arguments::{START_TIMEOUT, create_samples, parse_seconds};
use anyhow::{Context, Result, bail, ensure};
use controls::Controls;
use display::Display;
use lotus_admin::{Interrupt, LocalCluster, LocalClusterOptions};
use lotus_client::{Client, Credentials, SessionOptions, Start};
use lotus_client::{Subscriber, SubscriberEvent, SubscriberOptions};
use lotus_config::{Firm, Login, ReferenceData, Settings, generate_secret};
use lotus_types::{FirmId, PartitionId, SessionId};
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use trader::Trader;

const NODE_COUNT: u16 = 3;
/// The default of `--seconds` without a terminal, where nobody may be there to press Ctrl-C.
const UNATTENDED_DURATION: Duration = Duration::from_secs(10);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The interval after the first lines, so that the console's link stays on the screen.
const LATE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Run a temporary cluster with simulated members and show it trading
#[derive(clap::Args)]
pub struct Arguments {
    /// How long to trade [default: until Ctrl-C, or 10 if the output is not a terminal]
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Option<Duration>,
    /// The loopback port of the web console [default: any free one]
    #[arg(long)]
    port: Option<u16>,
}

impl Arguments {
    fn get_duration(&self) -> Option<Duration> {
        self.seconds.or((!io::stdout().is_terminal()).then_some(UNATTENDED_DURATION))
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let interrupt = Interrupt::install()?;
    let directory = tempfile::Builder::new().prefix("lotus-demo-").tempdir();
    let directory = directory.context("cannot create a temporary directory")?;
    let options = LocalClusterOptions {
        node_count: NODE_COUNT,
        partition_count: Some(NODE_COUNT),
        // Three nodes and all members may share two cores and a slow disk.
        settings: Settings {
            order_deadline: Duration::from_millis(500),
            failure_timeout: Duration::from_millis(500),
            election_timeout: Duration::from_secs(2),
            journal_segment_size: 4 << 20,
            fault_injection: true,
            reopening_auction: Duration::from_secs(3),
            ..Settings::default()
        },
        reference_data: create_reference_data(),
    };
    writeln!(io::stdout(), "Starting {NODE_COUNT} nodes in {}", directory.path().display())?;
    let cluster = Arc::new(LocalCluster::create(directory.path(), &options)?);
    cluster.start()?;
    cluster.wait_until_trading(START_TIMEOUT, || interrupt.check())?;
    let result = run_market(&cluster, &options.reference_data, &arguments, &interrupt);
    // The console's threads keep `cluster`, and a node may be paused.
    result.and(cluster.kill_nodes(&cluster.list_running_nodes()?))
}

/// Returns the samples, with a last firm and login for the console's order ticket.
fn create_reference_data() -> ReferenceData {
    let mut data = create_samples();
    let firm = FirmId(data.firms.len() as u32 + 1);
    let session = SessionId(data.logins.len() as u32 + 1);
    data.firms.push(Firm::new(firm, "Order ticket"));
    data.logins.push(Login {
        session,
        firm,
        secret: generate_secret(),
        permissions: Default::default(),
    });
    data
}

/// Starts the console with the demo's controls, and prints its link.
fn start_controls(
    cluster: &Arc<LocalCluster>,
    ticket_options: SessionOptions,
    arguments: &Arguments,
) -> Result<Arc<Controls>> {
    let client = Client::connect(ticket_options, None, CLIENT_TIMEOUT)?;
    let controls = Arc::new(Controls::new(cluster.clone(), client));
    let (config, port) = (cluster.get_config().clone(), arguments.port.unwrap_or(0));
    let link = start_console(config, port, Some(controls.clone()))?;
    let end = match arguments.get_duration() {
        Some(duration) => format!("The demo ends after {duration:?}; --seconds changes that."),
        None => "Ctrl-C ends the demo.".to_owned(),
    };
    writeln!(
        io::stdout(),
        "\nConsole: {link}\nOpen it to enter orders, or to kill a node and watch the failover. {end}\n"
    )?;
    Ok(controls)
}

/// Runs one trader per login, and displays the feed and their latencies until the end.
fn run_market(
    cluster: &Arc<LocalCluster>,
    reference_data: &ReferenceData,
    arguments: &Arguments,
    interrupt: &Interrupt,
) -> Result<()> {
    let ReferenceData { instruments, logins, .. } = reference_data;
    let config = cluster.get_config();
    let get_credentials =
        |login: &Login| Credentials { session: login.session, secret: login.secret };
    let options = SubscriberOptions::new(config.list_feed_addresses(), get_credentials(&logins[0]));
    let options = SubscriberOptions { tls: config.get_tls_options(), ..options };
    let mut subscriber = Subscriber::connect(options, CLIENT_TIMEOUT)?;
    for partition in 0..config.partition_count {
        subscriber.subscribe(PartitionId(partition), Start::Number(1))?;
    }
    let create_options = |login| {
        let options = SessionOptions::new(config.list_order_addresses(), get_credentials(login));
        SessionOptions { tls: config.get_tls_options(), ..options }
    };
    let (ticket_login, logins) = logins.split_last().expect("the samples have logins");
    let mut traders = Vec::new();
    for login in logins {
        traders.push(Trader::connect(create_options(login), instruments, CLIENT_TIMEOUT)?);
    }
    let controls = start_controls(cluster, create_options(ticket_login), arguments)?;
    let mut display = Display::start(instruments, logins.len())?;
    let (sender, receiver) = mpsc::channel();
    for trader in traders {
        // Each thread ends at its first result after `receiver` is dropped.
        let sender = sender.clone();
        std::thread::spawn(move || trader.run(&sender));
    }
    let (start, duration) = (Instant::now(), arguments.get_duration().unwrap_or(Duration::MAX));
    let mut refresh_time = REFRESH_INTERVAL;
    let mut is_finished = false;
    while !is_finished {
        match subscriber.receive(POLL_INTERVAL)? {
            Some(SubscriberEvent::Message { message, .. }) => display.record_feed(&message)?,
            Some(SubscriberEvent::Anomaly(anomaly)) => bail!(anomaly),
            _ => {}
        }
        for latency in receiver.try_iter() {
            display.record_request(latency?);
        }
        let elapsed = start.elapsed();
        if elapsed >= refresh_time {
            controls.check_nodes()?;
            display.print_interval(elapsed)?;
            refresh_time += if elapsed < LATE_REFRESH_INTERVAL {
                REFRESH_INTERVAL
            } else {
                LATE_REFRESH_INTERVAL
            };
        }
        is_finished = elapsed >= duration || interrupt.check().is_err();
    }
    display.print_summary(start.elapsed())?;
    let is_working = display.get_acknowledged_count() > 0 || start.elapsed() < REFRESH_INTERVAL;
    ensure!(is_working, "the cluster acknowledged no request");
    Ok(())
}
