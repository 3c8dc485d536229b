//! `lotus demo`.

mod display;
mod trader;

use super::creation::{START_TIMEOUT, create_samples};
use super::member::parse_seconds;
use anyhow::{Context, Result, bail, ensure};
use display::Display;
use lotus_bench::Interrupt;
use lotus_client::{Credentials, SessionOptions, Start};
use lotus_client::{Subscriber, SubscriberEvent, SubscriberOptions};
use lotus_config::{Login, ReferenceData, Settings};
use lotus_control::{LocalCluster, LocalClusterOptions};
use lotus_types::PartitionId;
use std::io::{self, Write};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use trader::Trader;

const NODE_COUNT: u16 = 3;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Run a temporary cluster with simulated members and show it trading
#[derive(clap::Args)]
pub struct Arguments {
    /// How long to trade
    #[arg(long, value_name = "S", default_value = "10", value_parser = parse_seconds)]
    seconds: Duration,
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
            ..Settings::default()
        },
        reference_data: create_samples(),
    };
    writeln!(io::stdout(), "Starting {NODE_COUNT} nodes in {}", directory.path().display())?;
    let cluster = LocalCluster::create(directory.path(), &options)?;
    cluster.start()?;
    cluster.wait_until_trading(START_TIMEOUT, || interrupt.check())?;
    run_market(&cluster, &options.reference_data, arguments.seconds, &interrupt)?;
    cluster.stop()
}

/// Runs one trader per login, and displays the feed and their latencies until the end.
fn run_market(
    cluster: &LocalCluster,
    reference_data: &ReferenceData,
    duration: Duration,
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
    let mut traders = Vec::new();
    for login in logins {
        let options = SessionOptions::new(config.list_order_addresses(), get_credentials(login));
        let options = SessionOptions { tls: config.get_tls_options(), ..options };
        traders.push(Trader::connect(options, instruments, CLIENT_TIMEOUT)?);
    }
    let mut display = Display::start(instruments, logins.len())?;
    let (sender, receiver) = mpsc::channel();
    for trader in traders {
        // Each thread ends at its first result after `receiver` is dropped.
        let sender = sender.clone();
        std::thread::spawn(move || trader.run(&sender));
    }
    let start = Instant::now();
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
            cluster.get_node_ids().try_for_each(|node| cluster.check_running(node))?;
            display.print_interval(elapsed)?;
            refresh_time += REFRESH_INTERVAL;
        }
        is_finished = elapsed >= duration || interrupt.check().is_err();
    }
    display.print_summary(start.elapsed())?;
    let is_working = display.get_acknowledged_count() > 0 || start.elapsed() < REFRESH_INTERVAL;
    ensure!(is_working, "the cluster acknowledged no request");
    Ok(())
}
