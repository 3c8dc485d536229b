//! Sequences of operators' commands, with an election before each. Every claim that a command prints
//! is compared with the buyer's record of its trades.

use super::*;
use serde_json::Value;
use std::time::SystemTime;

/// An acknowledged trade.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Trade {
    sequence: u64,
    /// Taken after the acknowledgement.
    time: SystemTime,
}

/// Fails unless the `lost` trades are all later than what `standby promote --json` has printed.
fn check_promotion(output: &Value, lost: &[Trade]) -> Result<(), String> {
    let time = output["complete_until"].as_str().map(|it| humantime::parse_rfc3339(it).unwrap());
    let trade = lost.iter().find(|trade| Some(trade.time) < time);
    trade.map_or(Ok(()), |trade| Err(format!("{trade:?} is lost, but the output is {output}")))
}

/// Fails if `standby rejoin` has called the old data deletable, and has not `exported` exactly the `lost` trades.
fn check_rejoin(output: &str, exported: &[u64], lost: &[Trade]) -> Result<(), String> {
    let is_exact = lost.iter().map(|trade| &trade.sequence).eq(exported);
    (is_exact || !output.contains("you can delete"))
        .then_some(())
        .ok_or(format!("{lost:?} are lost, but {exported:?} are exported: {output}"))
}

/// The venue, and what the buyer knows about it.
struct Record {
    sites: Sites,
    /// The site that trades, and the other one.
    names: [&'static str; 2],
    /// The trades that the venue must have.
    kept: Vec<Trade>,
    order_count: u64,
}

impl Record {
    fn start() -> Self {
        Self { sites: Sites::start(1), names: ["east", "west"], kept: Vec::new(), order_count: 0 }
    }

    fn buy_share(&mut self, name: &str) -> Trade {
        self.order_count += 1;
        let (sequence, _) = self.sites.buy_share(name, self.order_count);
        Trade { sequence, time: SystemTime::now() }
    }

    fn trade_on_primary(&mut self) {
        let trade = self.buy_share(self.names[0]);
        self.kept.push(trade);
    }

    /// Crashes and restarts the leader of the site `name`, so that nothing in its memory counts.
    fn restart_leader(&self, name: &str) {
        let site = LocalCluster::open(&self.sites.0.get_path(name)).unwrap().with_executable(LOTUS);
        let status = lotus_admin::ClusterStatus::fetch(site.get_config(), TIMEOUT);
        let leader = status.partitions[0].leader.unwrap_or(0);
        site.kill_nodes(&[leader]).unwrap();
        site.start_node(leader).unwrap();
        site.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
        site.detach().unwrap();
    }

    fn run_after_election(&self, name: &str, command: &str) -> String {
        self.restart_leader(name);
        self.sites.0.run_command(&format!("{command} --dir {name}"))
    }

    fn switch_over(&mut self) {
        self.trade_on_primary();
        self.names.reverse();
        self.run_after_election(self.names[0], "standby switchover");
        self.trade_on_primary();
    }

    /// Promotes the site `name`, which lacks the `lost` trades, and opens its market.
    fn promote_site(&self, name: &str, options: &str, lost: &[Trade]) {
        let command = format!("standby promote --primary-is-stopped --json {options}");
        let output = serde_json::from_str(&self.run_after_election(name, &command)).unwrap();
        check_promotion(&output, lost).unwrap();
        let market = self.sites.0.run_command(&format!("admin market --dir {name}"));
        assert!(output["has_changed"] == true && market.contains("closed"), "{output}: {market}");
        self.sites.0.run_command(&format!("admin phase continuous --dir {name}"));
    }

    /// Loses the primary site with one trade that was not copied, and promotes the other.
    fn lose_primary(&mut self) -> Trade {
        let [old, new] = self.names;
        self.trade_on_primary();
        self.sites.wait_until_synchronized(new);
        self.sites.kill_site(new);
        let lost = self.buy_share(old);
        self.sites.kill_site(old);
        self.sites.0.run_command(&format!("up --dir {new} --detach"));
        self.promote_site(new, "", &[lost]);
        self.names.reverse();
        lost
    }

    fn rejoin_site(&self, lost: &[Trade]) {
        let [primary, old] = self.names;
        self.restart_leader(primary);
        let output = self.sites.0.run_command(&format!("standby rejoin --dir {old}"));
        check_rejoin(&output, &self.sites.read_lost_trades(old), lost).unwrap();
        assert!(output.contains("you can delete"), "{output}");
    }

    fn check_journals(&self) {
        self.sites.wait_until_synchronized(self.names[1]);
        for name in self.names {
            self.sites.kill_site(name);
            let expected = Vec::from_iter(self.kept.iter().map(|trade| trade.sequence));
            assert_eq!(self.sites.list_trades(name), expected, "{name}");
        }
    }
}

#[test]
fn checks_fail_on_an_overstated_time_and_on_an_incomplete_export() {
    let lost =
        [Trade { sequence: 7, time: humantime::parse_rfc3339("2030-01-01T00:00:01Z").unwrap() }];
    let check_time = |time| check_promotion(&serde_json::json!({ "complete_until": time }), &lost);

    assert!(
        check_time("2030-01-01T00:00:00Z").is_ok() && check_time("2030-01-01T00:00:02Z").is_err()
    );
    assert!(check_rejoin("you can delete", &[7], &lost).is_ok());
    assert!(check_rejoin("you can delete", &[], &lost).is_err());
}

#[test]
fn claims_hold_through_a_switchover_and_three_losses_of_a_site() {
    let mut record = Record::start();
    record.switch_over();
    let lost = record.lose_primary();
    let repetition = record.run_after_election("east", "standby promote --primary-is-stopped");
    assert!(repetition.contains("nothing was changed") && !repetition.contains("closed"));
    record.rejoin_site(&[lost]);

    // East was promoted, and now has a new standby site. Both are lost in turn.
    let revived = record.lose_primary();
    let lost = record.buy_share("west");
    record.sites.kill_site("west");
    assert!(record.sites.0.run_command("up --dir east --detach").contains("standby resume"));
    let config = load_cluster_config(&record.sites.0.get_path("east")).unwrap();
    let client = lotus_admin::AdminClient::for_cluster(&config, config.nodes[0].admin_address);
    let query = serde_json::json!({ "day_number": 0, "after_index": 0 });
    let error = client.post_json::<Value>("/stream/0", &query).unwrap_err();
    assert!(format!("{error:#}").contains("this site does not trade"), "{error:#}");
    let promotion = "standby promote --dir east --primary-is-stopped";
    record.sites.0.assert_failure(promotion, 1, "add --supersede");
    record.sites.0.run_command("standby resume --dir east --other-was-not-promoted");
    record.sites.0.assert_failure(promotion, 1, "add --supersede");
    record.promote_site("east", "--supersede", &[lost]);
    record.names.reverse();
    record.kept.push(revived);

    record.rejoin_site(&[lost]);
    record.switch_over();
    record.check_journals();
}

#[test]
fn repeats_no_reversed_revocation_or_delisting_when_the_primary_site_supersedes_the_other() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    for command in [
        "revoke-firm 1",
        "restore-firm 1",
        "revoke-login 2",
        "replace-secret 2 --secret-file new.secret",
        "delist-instrument MSFT",
        "list-instrument MSFT --tick-size 0.01 --lot-size 1",
        "resume MSFT --auction 0",
    ] {
        run(&format!("admin {command} --dir east"));
    }
    for (session, symbol) in [(1, "AAPL"), (2, "AAPL"), (4, "MSFT")] {
        run(&format!(
            "order --dir east --session {session} new sell {symbol} 7 100 --tif gtc {RETRIES}"
        ));
    }
    let list_orders = || {
        let output: Value = serde_json::from_str(&run("admin orders --dir east --json")).unwrap();
        let orders = output["orders"].as_array().unwrap().iter();
        Vec::from_iter(orders.map(|order| (order["session"].clone(), order["symbol"].clone())))
    };
    let expected = list_orders();
    assert_eq!(expected.len(), 3);
    sites.kill_site("west");

    run("standby promote --dir east --primary-is-stopped --supersede");

    run("admin phase continuous --dir east");
    // It returns once every partition has all earlier changes too.
    run("admin list-instrument NEW --tick-size 0.01 --lot-size 1 --dir east");
    assert_eq!(list_orders(), expected);
    assert!(!run("admin market --dir east").contains("MSFT"));
}

#[test]
fn supersedes_a_promotion_whose_clock_was_five_minutes_ahead_of_every_other() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    sites.wait_until_synchronized("west");
    sites.kill_site("east");
    let config = load_cluster_config(&sites.0.get_path("west")).unwrap();
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 300_000;
    let client = lotus_admin::AdminClient::for_cluster(&config, config.nodes[0].admin_address);
    let change = lotus_node::SiteChange::Promote { epoch: 1, time_ms };
    retry_until_ok(|| client.post_json::<()>("/site", &change));
    sites.promote_site("west");
    sites.kill_site("west");

    run("up --dir east --detach");
    run("standby promote --dir east --primary-is-stopped --supersede");
    run("admin phase continuous --dir east");
    let (first_trade, _) = sites.buy_share("east", 1);
    run("up --dir west --detach");

    sites.wait_for_status("west", "The site in west is superseded");
    let (second_trade, _) = sites.buy_share("east", 2);
    sites.kill_site("east");
    assert_eq!(sites.list_trades("east"), [first_trade, second_trade]);
}

#[test]
fn names_the_other_site_from_a_directory_that_was_copied_before_the_standby_site_existed() {
    let sites = Sites::start(1);
    sites.0.run_command("standby switchover --dir west");
    std::fs::remove_file(sites.0.get_path("east/other-site.json")).unwrap();

    for command in ["admin kill-switch engage 1 --timeout 20", "backup --to backup"] {
        sites.0.assert_failure(&format!("{command} --dir east"), 1, "not the primary");
    }
}

#[test]
fn names_the_promotion_that_a_site_needs_after_a_forced_recovery_has_undone_its_switchover() {
    let sites = Sites::start(1);
    let run = |arguments: &str| sites.0.run_command(arguments);
    let west = LocalCluster::open(&sites.0.get_path("west")).unwrap().with_executable(LOTUS);
    sites.wait_until_synchronized("west");
    west.stop_nodes(&[2]).unwrap();
    run("standby switchover --dir west");
    let (trade, _) = sites.buy_share("west", 1);
    sites.wait_until_synchronized("east");
    sites.kill_site("west");
    west.start_node(2).unwrap();
    let command = "admin force-recovery --dir west --majority-lost --accept-data-loss --unconfirmed discard --was-resumed-without no";
    retry_until_ok(|| {
        let output = sites.0.create_command(command).output().unwrap();
        output.status.success().then_some(()).ok_or(format_output(&output))
    });

    sites.wait_for_status("west", "promote the other one");
    sites.kill_site("west");
    run("standby promote --dir east --primary-is-stopped --accept-divergence");
    sites.kill_site("east");
    assert_eq!(sites.list_trades("east"), [trade]);
}

#[test]
fn starts_no_switchover_to_a_site_without_a_gateway_and_qualifies_its_listings() {
    let sites = Sites::start_primary("--partitions 1");
    sites.0.run_command("standby create --dir west --from east");
    let path = sites.0.get_path("west/cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replacen(r#"["matching", "gateway"]"#, r#"["matching"]"#, 2))
        .unwrap();
    sites.0.run_command("up --dir west --detach");
    sites.wait_until_synchronized("west");
    for command in ["admin orders --dir", "admin trace AAPL-1 --dir"] {
        let mut command = crate::common::create_command(command);
        let [_, warning] = crate::common::capture_output(command.arg(sites.0.get_path("west")), 0);
        assert!(warning.contains("the standby site's copy"), "{warning}");
    }

    LocalCluster::open(&sites.0.get_path("west")).unwrap().kill_nodes(&[2]).unwrap();

    retry_until_ok(|| {
        let mut command = crate::common::create_command("standby switchover --timeout 2s --dir");
        let [_, error] = crate::common::capture_output(command.arg(sites.0.get_path("west")), 1);
        error.contains("no gateway").then_some(()).ok_or(error)
    });
    sites.buy_share("east", 1);
}
