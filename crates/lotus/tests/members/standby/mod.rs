//! Two sites over TLS, with clients that know only the first.

mod claims;
mod forced_recovery;
mod rejoin;
mod secrets;
mod slow_disk;

use crate::common::{LOTUS, Workspace, format_output};
use crate::venue::*;
use lotus_admin::{LocalCluster, SiteView, load_cluster_config};
use lotus_client::*;
use lotus_testing::{retry_until_ok, run_tool};
use lotus_types::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

const SETTINGS: &str = "--set force_tls=true --set order_deadline=5s --set cancel_deadline=10s \
    --set failure_timeout=1s --set election_timeout=2s --set journal_segment_size=1MiB --set threads=2";

/// The directories, and the login of the buyer.
struct Sites(Workspace, Credentials);

impl Sites {
    /// Starts the primary site `east` with a resting sell order, and its standby site `west`.
    fn start(partition_count: u16) -> Self {
        let sites = Self::start_primary(&format!("--partitions {partition_count}"));
        sites.start_standby();
        sites
    }

    /// Starts only `east`, with these further `options` of `lotus up`.
    fn start_primary(options: &str) -> Self {
        let workspace = Workspace::new();
        let run = |arguments: &str| workspace.run_command(arguments);
        run(&format!("up --dir east --detach {options} {SETTINGS}"));
        run(&format!("order --dir east --session 1 new sell AAPL 20000 100 {RETRIES}"));
        let config = load_cluster_config(&workspace.get_path("east")).unwrap();
        let login = config.load_reference_data().unwrap().logins.remove(2);
        Self(workspace, Credentials { session: login.session, secret: login.secret })
    }

    fn start_standby(&self) {
        self.0.run_command("standby create --dir west --from east");
        self.0.run_command("up --dir west --detach");
    }

    /// Promotes the running site `name`, and opens its market.
    fn promote_site(&self, name: &str) {
        self.0.run_command(&format!("standby promote --dir {name} --primary-is-stopped"));
        self.0.run_command(&format!("admin phase continuous --dir {name}"));
    }

    /// Replaces `old` by `new` in the cluster file of the stopped site `name`.
    fn edit_cluster_file(&self, name: &str, old: &str, new: &str) {
        let path = self.0.get_path(name).join("cluster.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        assert!(text.contains(old), "{text}");
        std::fs::write(path, text.replace(old, new)).unwrap();
    }

    /// Gives the stopped site `name` the files of a rotation of its admin secret.
    fn rotate_admin_secret(&self, name: &str, retires: bool) {
        let load_secret = || load_cluster_config(&self.0.get_path(name)).unwrap().admin_secret;
        load_secret().add_next(None).unwrap();
        load_secret().switch_to_next().unwrap();
        if retires {
            load_secret().retire_previous().unwrap();
        }
    }

    fn kill_site(&self, name: &str) {
        let site = LocalCluster::open(&self.0.get_path(name)).unwrap();
        site.kill_nodes(&Vec::from_iter(site.get_node_ids())).unwrap();
    }

    /// Waits until the standby site `name` has everything that the other has now.
    fn wait_until_synchronized(&self, name: &str) {
        let config = load_cluster_config(&self.0.get_path(name)).unwrap();
        let start = std::time::Instant::now();
        retry_until_ok(|| {
            let max_lag_ms = start.elapsed().as_millis() as u64;
            let lag_ms = SiteView::fetch(&config).and_then(|site| site.find_lag_ms());
            let is_current = lag_ms.as_ref().is_ok_and(|&lag_ms| lag_ms + 1 < max_lag_ms);
            is_current.then_some(()).ok_or(format!("the lag is {lag_ms:?}"))
        });
    }

    /// Returns the options of a session that knows only the site `name`.
    fn create_options(&self, name: &str) -> SessionOptions {
        let config = load_cluster_config(&self.0.get_path(name)).unwrap();
        SessionOptions {
            tls: config.get_tls_options(),
            login_timeout: TIMEOUT / 10,
            cancel_on_disconnect: false,
            ..SessionOptions::new(config.list_order_addresses(), self.1)
        }
    }

    fn wait_for_status(&self, name: &str, expected: &str) {
        retry_until_ok(|| {
            let status = self.0.run_command(&format!("standby status --dir {name}"));
            status.contains(expected).then_some(()).ok_or(status)
        });
    }

    /// Buys one share at the site `name` in a new session, and returns the trade and the position.
    fn buy_share(&self, name: &str, order_id: u64) -> (u64, SessionPosition) {
        let options = SessionOptions { skips_replay: true, ..self.create_options(name) };
        let mut client = Client::connect(options, None, TIMEOUT).unwrap();
        (buy_share(&mut client, order_id), client.get_state().get_position().clone())
    }

    fn read_lost_trades(&self, name: &str) -> Vec<u64> {
        let path = self.0.get_path(name).join("lost-trades.csv");
        parse_sequences(&std::fs::read_to_string(path).unwrap())
    }

    /// Returns the sequence number of each trade of the stopped site `name`.
    fn list_trades(&self, name: &str) -> Vec<u64> {
        parse_sequences(&self.0.run_command(&format!("journal export --dir {name} --kind trades")))
    }
}

fn parse_sequences(trades: &str) -> Vec<u64> {
    trades
        .lines()
        .filter_map(|line| line.strip_prefix("AAPL,")?.split(',').next()?.parse().ok())
        .collect()
}

/// Buys one share, and returns the sequence number of that trade.
fn buy_share(client: &mut Client, order_id: u64) -> u64 {
    submit_action(client, create_order(order_id, Side::Buy, 1, "100"));
    let report = receive_report(client);
    let ReportKind::Executed { sequence, .. } = report.kind else { panic!("{report:?}") };
    sequence.0
}

#[test]
fn clients_follow_switchovers_and_agree_with_both_journals_and_the_lost_trades() {
    let sites = Sites::start(3);
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.0.assert_failure("admin halt --all --dir west", 1, "not the primary");
    sites.0.assert_failure("admin trade-file trades.csv --dir west", 1, "not the primary");
    sites.0.assert_failure("standby promote --dir west --primary-is-stopped", 1, "still runs");

    let config = load_cluster_config(&sites.0.get_path("east")).unwrap();
    let options = sites.create_options("east");
    let credentials = options.credentials;
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();
    let options = SubscriberOptions::new(config.list_feed_addresses(), credentials);
    let options = SubscriberOptions { tls: config.get_tls_options(), ..options };
    let mut subscriber = Subscriber::connect(options, TIMEOUT).unwrap();
    subscriber.subscribe(SYMBOL.get_partition(3), Start::Number(1)).unwrap();

    let (mut trades, mut printed_trades) = (Vec::new(), Vec::new());
    let (trade_count, is_stopping) = (AtomicUsize::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| {
            for name in ["west", "east"] {
                run(&format!("standby switchover --dir {name}"));
                let expected = trade_count.load(Ordering::Relaxed) + 5;
                retry_until_ok(|| {
                    (trade_count.load(Ordering::Relaxed) >= expected)
                        .then_some(())
                        .ok_or("no trade")
                });
            }
            is_stopping.store(true, Ordering::Relaxed);
        });
        while !is_stopping.load(Ordering::Relaxed) && !operator.is_finished() {
            trades.push(buy_share(&mut client, trades.len() as u64 + 1));
            while printed_trades.len() < trades.len() {
                if let SubscriberEvent::Message { message, .. } =
                    subscriber.receive(TIMEOUT).unwrap().unwrap()
                    && message.is_trade()
                {
                    printed_trades.push(message.sequence.0);
                }
            }
            trade_count.store(trades.len(), Ordering::Relaxed);
        }
    });
    assert_eq!(printed_trades, trades);

    run("admin list-instrument NEW --tick-size 0.01 --lot-size 1 --dir east");
    sites.wait_until_synchronized("west");
    sites.kill_site("west");
    let lost_trade = buy_share(&mut client, u64::from(u32::MAX));
    sites.kill_site("east");
    assert_eq!(sites.list_trades("west"), trades);
    assert_eq!(sites.list_trades("east"), [&trades[..], &[lost_trade]].concat());

    run("up --dir west --detach");
    run("standby promote --dir west --primary-is-stopped");
    run("admin phase continuous --dir west");
    run(&format!("order --dir west --session 1 new sell NEW 1 100 {RETRIES}"));
    run("up --dir east --detach");
    sites.wait_for_status("east", "superseded");
    assert!(run("standby rejoin --dir east").contains("you can delete"));
    assert_eq!(sites.read_lost_trades("east"), [lost_trade]);
    run(&format!("order --dir west --session 2 new buy AAPL 1 100 {RETRIES}"));
    sites.wait_until_synchronized("east");
    // A repeated rejoin must not export the trade that both sites have.
    run("down --dir east");
    let output = run("standby rejoin --dir east");
    assert!(output.contains("Nothing was exported") && !output.contains("delete"), "{output}");
    assert_eq!(sites.read_lost_trades("east"), [lost_trade]);
    sites.wait_until_synchronized("east");
    ["east", "west"].into_iter().for_each(|name| sites.kill_site(name));
    let actual = sites.list_trades("east");
    assert_eq!((&actual[..trades.len()], actual.len()), (&trades[..], trades.len() + 1));
    assert_eq!(sites.list_trades("west"), actual);
}

#[test]
fn keeps_the_last_of_several_promotions_and_exports_everything_that_the_other_site_had() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    let promote = |name: &str| format!("standby promote --dir {name} --primary-is-stopped");
    sites.wait_until_synchronized("west");
    sites.kill_site("west");
    let (first_lost_trade, _) = sites.buy_share("east", 1);
    sites.kill_site("east");
    run("up --dir west --detach");
    assert!(run(&promote("west")).contains("It has every request"));
    sites.kill_site("west");

    run("up --dir east --detach");
    sites.0.assert_failure(&promote("east"), 1, "add --supersede");
    assert!(run(&format!("{} --supersede", promote("east"))).contains("It lacks everything"));
    run("admin phase continuous --dir east");
    let (second_lost_trade, position) = sites.buy_share("east", 2);
    sites.kill_site("east");

    // The operator is wrong, and only the client can tell this site of the other's promotion.
    run("up --dir west --detach");
    run("standby resume --dir west --other-was-not-promoted");
    let options = sites.create_options("west");
    retry_until_ok(|| {
        let (position, timeout) = (Some(position.clone()), std::time::Duration::from_millis(200));
        assert!(Client::connect(options.clone(), position, timeout).is_err());
        let status = run("standby status --dir west");
        status.contains("superseded").then_some(()).ok_or(status)
    });
    run(&promote("west"));
    run("standby rejoin --dir east");
    assert_eq!(sites.read_lost_trades("east"), [first_lost_trade, second_lost_trade]);

    run("standby create --dir north --from west --replace");
    sites.wait_for_status("east", "has stopped following");
    sites.kill_site("west");
    sites.0.assert_failure(&promote("east"), 1, "--accept-divergence");
    run(&format!("{} --accept-divergence", promote("east")));
}

#[test]
fn browser_shows_the_lag_on_both_sites_and_a_removed_site_cannot_take_over() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    let configs =
        ["east", "west"].map(|name| load_cluster_config(&sites.0.get_path(name)).unwrap());
    let mut command = crate::console::create_browser_command("sites.js");
    command.args(configs.iter().map(|it| format!("https://{}", it.nodes[0].admin_address)));
    command.env("LOTUS_ADMIN_SECRET", configs[0].admin_secret.current.expose_hex());
    run_tool(command.arg(sites.0.get_path("west")).env("LOTUS_EXECUTABLE", LOTUS));

    assert!(run("standby remove --dir east").contains("no longer follows"));
    assert!(run("standby remove --dir east").contains("has no standby site"));
    run("up --dir west --detach");
    sites.wait_for_status("west", "removed this one");
    sites.0.assert_failure("standby remove --dir west", 1, "must be the trading site");
    sites.0.assert_failure("standby switchover --dir west --timeout 100ms", 1, "has no other");
    sites.buy_share("east", 1);
    run("standby rejoin --dir west");
    run("standby switchover --dir west");
    sites.buy_share("west", 2);
}

#[test]
fn forces_the_recovery_of_a_standby_site_which_then_asks_for_a_rejoin() {
    let sites = Sites::start(1);
    sites.wait_until_synchronized("west");
    LocalCluster::open(&sites.0.get_path("west")).unwrap().kill_nodes(&[1, 2]).unwrap();

    let command = "admin force-recovery --dir west --majority-lost --accept-data-loss --was-resumed-without no";
    retry_until_ok(|| {
        let output = sites.0.create_command(command).output().unwrap();
        output.status.success().then_some(()).ok_or(format_output(&output))
    });

    sites.wait_for_status("west", "has had a forced recovery");
}
