//! Times the reads of a day's history on a local cluster of three nodes and one partition.
//!
//! Run it with `--requests 5000000` and `--requests 50000000`. The quiet sessions and the quiet firm
//! have the same reports in both runs. Every answer is compared with what the sessions received.

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use lotus_client::{
    Client, Credentials, SessionEvent, SessionOptions, SoupOptions, Start, StreamEvent,
    StreamPosition, StreamSubscriber, Subscriber, SubscriberEvent, SubscriberOptions, Transport,
};
use lotus_config::ClusterConfig;
use lotus_itch::{Content, SessionName};
use lotus_types::{
    Action, OrderId, OrderOptions, PartitionId, Price, Quantity, ReportKind, Side, Symbol,
    TimeInForce,
};
use rand::{Rng, SeedableRng};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(300);
const PARTITION: PartitionId = PartitionId(0);
/// Each is the only session of its firm.
const BUSY_SESSION_COUNT: usize = 3;
/// They belong to one firm.
const QUIET_SESSION_COUNT: usize = 100;
const QUIET_FIRM: usize = BUSY_SESSION_COUNT;
const ORDERS_PER_QUIET_SESSION: u64 = 26;
const WINDOW_LENGTH: usize = 1024;
const MIDDLE_PRICE: u64 = 1_000_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "target/release/lotus")]
    lotus: PathBuf,
    #[arg(long = "requests", default_value_t = 5_000_000)]
    request_count: u64,
    #[arg(long = "instruments", default_value_t = 4000)]
    instrument_count: usize,
    /// The orders that rest from the start of the load to the end of the day.
    #[arg(long = "resting", default_value_t = 200_000)]
    resting_count: u64,
}

/// Stops its cluster when it is dropped.
struct Venue {
    arguments: Arguments,
    directory: tempfile::TempDir,
    symbols: Vec<Symbol>,
}

/// What some sessions have received.
#[derive(Clone, Copy, Default)]
struct ReportCounts {
    reports: u64,
    executions: u64,
}

impl ReportCounts {
    fn add_event(&mut self, event: &SessionEvent) {
        if let SessionEvent::Report { report, .. } = event {
            self.reports += 1;
            self.executions += u64::from(matches!(report.kind, ReportKind::Executed { .. }));
        }
    }
}

/// The price is `distance` ticks on the passive side of the middle.
fn create_order(id: u64, side: Side, distance: i64, time_in_force: TimeInForce) -> Action {
    let offset = 100 * if side == Side::Buy { -distance } else { distance };
    let (price, options) =
        (Some(Price(MIDDLE_PRICE.saturating_add_signed(offset))), OrderOptions::NONE);
    Action::New {
        order_id: OrderId(id),
        side,
        price,
        quantity: Quantity(100),
        time_in_force,
        options,
    }
}

fn measure_time<T>(name: &str, run: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let result = run().context(name.to_owned())?;
    println!("{name}: {:.3} s", start.elapsed().as_secs_f64());
    Ok(result)
}

fn measure_rate(name: &str, count: u64, run: impl FnOnce() -> Result<()>) -> Result<()> {
    let start = Instant::now();
    run().context(name.to_owned())?;
    println!(
        "{name}: {:.2} million/s of {count}",
        count as f64 / start.elapsed().as_secs_f64() / 1e6
    );
    Ok(())
}

impl Drop for Venue {
    fn drop(&mut self) {
        let _ = self.run_command("down");
    }
}

impl Venue {
    fn start(arguments: Arguments) -> Result<Self> {
        // Equal widths make the listing order, which decides who has ITCH, that of the indexes.
        let symbols = (0..arguments.instrument_count).map(|index| format!("S{index:06}").parse());
        let symbols = symbols.collect::<Result<_, _>>()?;
        let venue = Self { arguments, directory: tempfile::tempdir()?, symbols };
        let write_table = |name: &str, header: &str, rows: Vec<String>| {
            std::fs::write(
                venue.directory.path().join(name),
                format!("{header}\n{}\n", rows.join("\n")),
            )
        };
        let instruments = venue.symbols.iter().map(|symbol| format!("{symbol},0.01,1"));
        write_table("instruments", "symbol,tick_size,lot_size", instruments.collect())?;
        write_table(
            "firms",
            "firm,name",
            (0..=QUIET_FIRM).map(|id| format!("{id},F{id}")).collect(),
        )?;
        let sessions = 0..BUSY_SESSION_COUNT + QUIET_SESSION_COUNT;
        write_table(
            "logins",
            "session,firm",
            sessions.map(|id| format!("{id},{}", id.min(QUIET_FIRM))).collect(),
        )?;
        let settings = "order_deadline=5s cancel_deadline=5s failure_timeout=2s election_timeout=4s \
            session_rate=0 firm_rate=0 max_open_orders=0 price_bands=false cancel_on_disconnect=false \
            self_trade_prevention=off archive_directory=archive";
        venue.run_command(&format!(
            "up --detach --partitions 1 --instruments instruments --firms firms --logins logins --set {}",
            Vec::from_iter(settings.split_whitespace()).join(" --set ")
        ))?;
        Ok(venue)
    }

    fn get_cluster_directory(&self) -> PathBuf {
        self.directory.path().join("cluster")
    }

    fn run_command(&self, arguments: &str) -> Result<String> {
        let mut command = Command::new(std::path::absolute(&self.arguments.lotus)?);
        command.args(arguments.split(' ')).args(["--dir", "cluster"]).current_dir(&self.directory);
        let output = command.output()?;
        ensure!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    fn load_login(&self, session: usize) -> Result<(ClusterConfig, Credentials)> {
        let config = lotus_admin::load_cluster_config(&self.get_cluster_directory())?;
        let login = config.load_reference_data()?.logins[session];
        Ok((config, Credentials { session: login.session, secret: login.secret }))
    }

    fn create_options(&self, session: usize) -> Result<SessionOptions> {
        let (config, credentials) = self.load_login(session)?;
        let options = SessionOptions::new(config.list_order_addresses(), credentials);
        Ok(SessionOptions { response_timeout: TIMEOUT, login_timeout: TIMEOUT, ..options })
    }

    /// Enters, replaces, cancels and takes orders, most of them in the first instruments.
    fn run_busy_session(
        &self,
        session: usize,
        sent_count: &AtomicU64,
    ) -> Result<(Client, ReportCounts)> {
        let Arguments { request_count, resting_count, .. } = self.arguments;
        let mut client = Client::connect(self.create_options(session)?, None, TIMEOUT)?;
        let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(session as u64);
        let (mut counts, mut open_orders) = (ReportCounts::default(), Vec::new());
        for id in (session as u64 + 1) << 32.. {
            let position = sent_count.fetch_add(1, Ordering::Relaxed);
            if position >= request_count {
                break;
            }
            let symbol =
                self.symbols[(random.random::<f64>().powi(3) * self.symbols.len() as f64) as usize];
            let (side, choice) =
                (if random.random() { Side::Buy } else { Side::Sell }, random.random_range(0..100));
            let index = random.random_range(0..open_orders.len().max(1));
            let (symbol, action) = match choice {
                _ if position < resting_count => {
                    (symbol, create_order(id, side, 20 + choice, TimeInForce::Day))
                }
                0..2 => (symbol, create_order(id, side, -10, TimeInForce::ImmediateOrCancel)),
                _ if choice < 42 || open_orders.len() < 10_000 => {
                    open_orders.push((symbol, OrderId(id), side));
                    (symbol, create_order(id, side, 1 + choice % 10, TimeInForce::Day))
                }
                42..82 => {
                    let (symbol, order_id, side) = open_orders.swap_remove(index);
                    (symbol, Action::Cancel { order_id, side })
                }
                _ => {
                    let (symbol, order_id, side) = open_orders[index];
                    let offset = 100 * (choice - 81) * if side == Side::Buy { -1 } else { 1 };
                    let (price, quantity) =
                        (Price(MIDDLE_PRICE.saturating_add_signed(offset)), Quantity(200));
                    (
                        symbol,
                        Action::Replace { order_id, new_order_id: order_id, side, price, quantity },
                    )
                }
            };
            client.send(symbol, action)?;
            if client.get_state().get_outstanding_count() >= WINDOW_LENGTH {
                while client.get_state().get_outstanding_count() > WINDOW_LENGTH / 2 {
                    counts.add_event(&client.receive(TIMEOUT)?.context("no outcome arrived")?);
                }
                drain_events(&mut client, &mut counts, Duration::ZERO)?;
            }
        }
        Ok((client, counts))
    }

    /// Spreads their orders evenly over the load. Each takes the best offer of the first instrument.
    fn run_quiet_sessions(&self, sent_count: &AtomicU64) -> Result<Vec<ReportCounts>> {
        let connect =
            |index| Ok(Client::connect(self.create_options(QUIET_FIRM + index)?, None, TIMEOUT)?);
        let mut clients = (0..QUIET_SESSION_COUNT).map(connect).collect::<Result<Vec<_>>>()?;
        let mut counts = vec![ReportCounts::default(); QUIET_SESSION_COUNT];
        let order_count = ORDERS_PER_QUIET_SESSION * QUIET_SESSION_COUNT as u64;
        for id in 0..order_count {
            while sent_count.load(Ordering::Relaxed)
                < self.arguments.request_count * id / order_count
            {
                std::thread::sleep(Duration::from_millis(1));
            }
            let index = id as usize % QUIET_SESSION_COUNT;
            drain_events(&mut clients[index], &mut counts[index], Duration::ZERO)?;
            let order = create_order(1 + id, Side::Buy, -200, TimeInForce::ImmediateOrCancel);
            clients[index].send(self.symbols[0], order)?;
            clients[index].receive(Duration::ZERO)?.inspect(|event| counts[index].add_event(event));
        }
        for (client, counts) in clients.into_iter().zip(&mut counts) {
            client.log_out()?.0.iter().for_each(|event| counts.add_event(event));
        }
        Ok(counts)
    }

    /// Logs in without a position, and waits for the replay.
    fn replay_session(options: SessionOptions, expected: ReportCounts) -> Result<()> {
        let (mut client, mut actual) =
            (Client::connect(options, None, TIMEOUT)?, ReportCounts::default());
        loop {
            match client.receive(TIMEOUT)?.context("the replay did not end")? {
                SessionEvent::ReplayComplete(_) => break,
                event => actual.add_event(&event),
            }
        }
        ensure!(
            actual.reports == expected.reports,
            "{} of {} reports",
            actual.reports,
            expected.reports
        );
        Ok(())
    }

    /// The library checks that the numbers are consecutive.
    fn read_channel(&self, is_drop_copy: bool, mut count: u64) -> Result<()> {
        let (config, credentials) = self.load_login(0)?;
        let options = SubscriberOptions::new(config.list_feed_addresses(), credentials);
        let options = SubscriberOptions { is_drop_copy, silence_timeout: TIMEOUT, ..options };
        let mut subscriber = Subscriber::connect(options, TIMEOUT)?;
        subscriber.subscribe(PARTITION, Start::Number(1))?;
        while count > 0 {
            match subscriber.receive(TIMEOUT)?.context("no message arrived")? {
                SubscriberEvent::Message { .. } | SubscriberEvent::DropCopy { .. } => count -= 1,
                SubscriberEvent::Anomaly(anomaly) => bail!(anomaly),
                _ => {}
            }
        }
        Ok(())
    }

    fn read_itch(&self, count: u64) -> Result<()> {
        let (config, credentials) = self.load_login(0)?;
        let addresses = config.nodes.iter().filter_map(|node| node.itch_address).collect();
        let options =
            SoupOptions { silence_timeout: TIMEOUT, ..SoupOptions::new(addresses, credentials)? };
        let session = SessionName { content: Content::Itch, partition: PARTITION, day: 1 };
        let starts = [StreamPosition { session, sequence: 1 }];
        let (mut subscriber, mut sequence) =
            (StreamSubscriber::start(Transport::Soup(options), &starts)?, 0);
        let start_time = Instant::now();
        while sequence < count {
            ensure!(start_time.elapsed() < TIMEOUT, "{sequence} of {count} messages arrived");
            subscriber.poll(Duration::from_secs(1), |_, event| {
                if let StreamEvent::Message(position, _) = event {
                    sequence = position.sequence;
                }
            })?;
        }
        Ok(())
    }

    fn write_trade_file(&self, options: &str, expected_count: u64) -> Result<()> {
        let text = self.run_command(&format!("admin trade-file trades.csv{options}"))?;
        ensure!(
            text.starts_with(&format!("Wrote {expected_count} rows")),
            "expected {expected_count}: {text}"
        );
        Ok(())
    }
}

fn drain_events(client: &mut Client, counts: &mut ReportCounts, timeout: Duration) -> Result<()> {
    while let Some(event) = client.receive(timeout)? {
        counts.add_event(&event);
    }
    Ok(())
}

fn print_file_sizes(directory: &Path, request_count: u64) -> Result<()> {
    for prefix in ["entries", "snapshot", "output"] {
        let mut length = 0;
        for entry in std::fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                length += entry.metadata()?.len();
            }
        }
        println!("{prefix} files: {:.1} bytes per request", length as f64 / request_count as f64);
    }
    Ok(())
}

/// Prints the CPU time of the nodes' threads so far, by the start of their names.
fn print_thread_times(venue: &Venue) -> Result<()> {
    let cluster = lotus_admin::LocalCluster::open(&venue.get_cluster_directory())?;
    let mut times_ns = std::collections::BTreeMap::<String, u64>::new();
    for node in cluster.get_node_ids() {
        let pid = cluster.find_pid(node)?.context("a node has stopped")?;
        for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let path = task?.path();
            let [name, statistics] =
                ["comm", "schedstat"].map(|name| std::fs::read_to_string(path.join(name)));
            let name = name?.trim_end_matches(|last: char| !last.is_alphabetic()).to_owned();
            *times_ns.entry(name).or_default() +=
                statistics?.split(' ').next().unwrap_or("").parse::<u64>()?;
        }
    }
    times_ns.values_mut().for_each(|time_ns| *time_ns /= venue.arguments.request_count);
    times_ns.retain(|_, time_ns| *time_ns > 0);
    println!("ns per request on all nodes: {times_ns:?}");
    Ok(())
}

fn main() -> Result<()> {
    let (venue, sent_count) = (&Venue::start(Arguments::parse())?, &AtomicU64::new(0));
    let (busy_counts, quiet_counts) = measure_time("load", || {
        std::thread::scope(|scope| {
            let run_session = |session| {
                let result = venue.run_busy_session(session, sent_count);
                // After a failure, the other sessions must end too.
                sent_count.fetch_max(venue.arguments.request_count, Ordering::Relaxed);
                result
            };
            let threads = [0, 1, 2].map(|session| scope.spawn(move || run_session(session)));
            let quiet_counts = venue.run_quiet_sessions(sent_count);
            let sessions: [_; BUSY_SESSION_COUNT] =
                threads.map(|thread| thread.join().expect("no panic"));
            let mut busy_counts = Vec::new();
            for session in sessions {
                let (mut client, mut counts) = session?;
                drain_events(&mut client, &mut counts, Duration::from_secs(1))?;
                busy_counts.push(counts);
            }
            Ok((busy_counts, quiet_counts?))
        })
    })?;
    print_thread_times(venue)?;
    print_file_sizes(
        &venue.get_cluster_directory().join("node-0/data/group-0"),
        venue.arguments.request_count,
    )?;

    let logins = (QUIET_FIRM..)
        .zip(&quiet_counts)
        .map(|(id, &counts)| Ok((venue.create_options(id)?, counts)));
    let logins = logins.collect::<Result<Vec<_>>>()?;
    measure_time("one quiet login", || Venue::replay_session(logins[0].0.clone(), logins[0].1))?;
    measure_time("100 quiet logins", || {
        std::thread::scope(|scope| {
            let threads = logins.into_iter().map(|(options, counts)| {
                scope.spawn(move || Venue::replay_session(options, counts))
            });
            Vec::from_iter(threads)
                .into_iter()
                .try_for_each(|thread| thread.join().expect("no panic"))
        })
    })?;
    let trace = measure_time("trace", || venue.run_command("admin trace 1300 --json"))?;
    ensure!(trace.lines().count() == 1 && trace.contains("accepted"), "the trace is {trace}");
    let count_executions =
        |counts: &[ReportCounts]| counts.iter().map(|it| it.executions).sum::<u64>();
    let (quiet_count, busy_count) =
        (count_executions(&quiet_counts), count_executions(&busy_counts));
    let option = format!(" --firm {QUIET_FIRM}");
    measure_time(&format!("trade file of {quiet_count} rows"), || {
        venue.write_trade_file(&option, quiet_count)
    })?;
    let row_count = quiet_count + busy_count;
    measure_time(&format!("trade file of {row_count} rows"), || {
        venue.write_trade_file("", row_count)
    })?;
    measure_rate("drop copy", busy_counts[0].reports, || {
        venue.read_channel(true, busy_counts[0].reports)
    })?;
    // Rejected requests have no feed message, and some feed messages no ITCH message.
    let message_count = venue.arguments.request_count / 10 * 8;
    measure_rate("feed", message_count, || venue.read_channel(false, message_count))?;
    // ITCH has only the first instruments.
    let itch_share = (f64::from(u16::MAX) / venue.symbols.len() as f64).min(1.0).cbrt();
    let itch_count = (message_count as f64 * itch_share) as u64;
    measure_rate("ITCH", itch_count, || venue.read_itch(itch_count))?;
    measure_time("end of day", || venue.run_command("admin end-day --timeout 600")).map(drop)
}
