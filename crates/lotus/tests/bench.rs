//! `lotus bench` on real processes, at small scale. No test depends on a latency.

mod administration;
mod common;

use common::{Workspace, format_output, wait_for_line};
use lotus_admin::ClusterStatus;
use serde_json::Value;
use std::fs;
use std::process::{Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const SMALL_LOAD: &str = "--scale 0.005 --seconds 2";

/// One cluster at a time, so that two cores are enough.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

fn lock_cluster() -> MutexGuard<'static, ()> {
    CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Workspace {
    fn write_script(&self, rows: &str) {
        let header = lotus_bench::SCRIPT_COLUMNS.join(",");
        fs::write(self.get_path("script.csv"), format!("{header}\n{rows}")).unwrap();
    }

    /// Runs a benchmark on three nodes and asserts what holds for every correct run.
    fn run_bench(&self, arguments: &str) -> Value {
        let _guard = lock_cluster();
        self.run_command(&format!(
            "bench --nodes 3 --set order_deadline=500ms --report report.json {arguments}"
        ));

        let text = fs::read_to_string(self.get_path("report.json")).unwrap();
        let report: Value = serde_json::from_str(&text).unwrap();
        assert_eq!(report["violations"], Value::Array(Vec::new()));
        assert_eq!(report["unanswered"], 0, "{arguments}: {report}");
        let [offered, accepted, rejected, refused] = get_counts(&report);
        assert_eq!(offered, accepted + rejected + refused);
        let seconds = report["seconds"].as_array().unwrap().iter();
        assert_eq!(seconds.map(|second| second["offered"].as_u64().unwrap()).sum::<u64>(), offered);
        report
    }
}

fn get_counts(report: &Value) -> [u64; 4] {
    ["offered", "accepted", "rejected", "refused"].map(|key| report[key].as_u64().unwrap())
}

/// Asserts that the history survives `faults`, and that trading and replication resume.
fn run_faults(faults: &[&str]) -> Value {
    let options: String = faults.iter().map(|fault| format!(" --fault {fault}")).collect();
    let report = Workspace::new().run_bench(&format!("--scenario steady {SMALL_LOAD}{options}"));
    assert_eq!(report["faults"].as_array().unwrap().len(), faults.len());
    assert!(report["longest_outage_ms"].as_f64() > Some(0.0), "{report}");
    assert!(report["catch_up_seconds"].is_number(), "{report}");
    assert!(report["accepted"].as_u64() > Some(0), "{report}");
    report
}

#[test]
fn writes_an_html_report_with_plots_and_escaped_text() {
    let workspace = Workspace::new();
    let report =
        workspace.run_bench(&format!("--scenario steady {SMALL_LOAD} --html <script>.html"));
    let page = fs::read_to_string(workspace.get_path("<script>.html")).unwrap();
    assert!(page.contains(&format!("<td>All</td><td>{}</td>", report["offered"])));
    assert_eq!(page.matches("<svg").count(), 3);
    assert!(page.contains("&lt;script&gt;.html"));
    for text in ["<script", "src=", "href=", "NaN"] {
        assert!(!page.contains(text), "the page contains {text}");
    }
}

#[test]
fn steady_load_is_answered_and_leaves_no_files() {
    let workspace = Workspace::new();

    let report = workspace.run_bench(&format!("--scenario steady {SMALL_LOAD}"));

    let [offered, accepted, rejected, _] = get_counts(&report);
    assert!((1_000..1_400).contains(&offered), "{report}");
    assert!(accepted > offered / 2, "{report}");
    assert_eq!(report["journaled_requests"], accepted + rejected);
    assert_eq!(report["longest_outage_ms"], 0.0);
    assert!(report["max_rss_mb"].as_f64() > Some(0.0));
    assert!((0.0..1.0).contains(&report["steal_share"].as_f64().unwrap()));
    assert_eq!(report["gateways"].as_object().unwrap().len(), 3);
    assert!(report["longest_activations"]["by_duration"]["duration_us"].as_u64() > Some(0));
    assert_eq!(workspace.list_files(), ["report.json"]);
}

#[test]
fn auction_scenario_opens_every_instrument_once_while_a_node_is_killed() {
    let workspace = Workspace::new();

    workspace.run_bench(
        "--scenario auction --scale 0.02 --seconds 2 --fault 1.01:kill:owner=S0000 --dir kept \
         --set price_bands=true --set self_trade_prevention=cancel-resting",
    );

    let phases = workspace.run_command("journal export --dir kept --kind phases");
    assert_eq!(phases.matches(",continuous,").count(), 4000);
    assert!(phases.contains(",opening-uncross,"));
}

#[test]
fn script_keeps_a_stub_quote_beyond_the_range_of_itch() {
    let workspace = Workspace::new();
    workspace.write_script("0,0,0,new,1,,A,S,4839800000000,1,day\n");

    assert_eq!(get_counts(&workspace.run_bench("--script script.csv")), [1, 1, 0, 0]);
}

/// The rate admits the two orders and refuses the replaces, or else their quantity gets them rejected.
#[test]
fn cancels_orders_by_the_new_ids_of_the_first_and_the_last_of_10_000_failed_replaces() {
    let chain =
        (100..10_099).map(|id| format!("{},0,0,replace,{id},{},B,S,9,0,\n", id * 10_000, id + 1));
    let workspace = Workspace::new();
    workspace.write_script(&format!(
        "0,0,0,new,1,,A,S,9,1,day\n0,0,0,new,100,,B,S,9,1,day\n0,0,0,replace,1,2,A,S,9,0,\n{}\
         1000000000,0,0,cancel,2,,A,S,,,\n1000000000,0,0,cancel,10099,,B,S,,,\n",
        String::from_iter(chain)
    ));

    for protocol in ["native", "fix"] {
        let report = workspace.run_bench(&format!(
            "--script script.csv --partitions 1 --set session_rate=2 --protocol {protocol}"
        ));

        assert_eq!(report["accepted"], 4, "{report}");
    }
}

#[test]
fn script_has_exact_outcomes_and_trades() {
    let workspace = Workspace::new();
    workspace.write_script(
        "0,0,0,new,1,,ACME,S,1000,10,day\n\
         0,0,0,replace,1,2,ACME,S,1100,10,\n\
         0,0,0,new,3,,ACME,S,1000,0,day\n\
         0,0,0,disconnect,,,,,,,\n\
         1,0,0,new,4,,ACME,S,900,10,day\n\
         2,0,0,connect,,,,,,,\n\
         3,7,1,connect,,,,,,,\n\
         1500000000,7,1,new,1,,BOLT,S,500,4,day\n\
         1500000000,7,1,new,2,,BOLT,B,,3,ioc\n\
         2000000000,7,1,cancel,1,,BOLT,S,,,\n\
         2000000000,7,1,cancel,2,,BOLT,B,,,\n",
    );

    let report = workspace.run_bench("--script script.csv --dir cluster");

    // Each of the three requests that the disconnect left in doubt is either applied or voided.
    let [offered, accepted, rejected, refused] = get_counts(&report);
    let voided = report["refusals"]["voided"].as_u64().unwrap_or(0);
    assert_eq!((offered, accepted + rejected + voided, refused - voided), (8, 7, 1), "{report}");
    assert_eq!(report["refusals"]["disconnected"], 1);
    assert_eq!(report["p99_ms"], Value::Null);
    assert_eq!(
        (&report["seconds"][2]["accepted"], &report["seconds"][2]["rejected"]),
        (&1.into(), &1.into())
    );
    let trades = workspace.run_command("journal export --dir cluster --kind trades");
    assert_eq!(trades.lines().nth(1), Some("BOLT,3,500,3,7,1,7,2"));
}

#[test]
fn open_has_one_second_at_five_times_the_rate() {
    let report = Workspace::new().run_bench(&format!("--scenario open {SMALL_LOAD} --preload"));

    let [first, second] = [0, 1].map(|index| report["seconds"][index]["offered"].as_u64().unwrap());
    assert!(first < 750 && second > 2_750, "{first} and {second} requests");
    let [_, accepted, rejected, _] = get_counts(&report);
    assert!(report["journaled_requests"].as_u64() > Some(accepted + rejected + 9_000), "{report}");
}

#[test]
fn preloads_the_given_count_and_reports_the_cpu_time() {
    let arguments = "--scenario throughput --rate 500 --seconds 1 --preload=1234";
    let report = Workspace::new().run_bench(arguments);

    let [_, accepted, rejected, _] = get_counts(&report);
    assert_eq!(report["journaled_requests"], accepted + rejected + 1_234, "{report}");
    assert!(report["cpu_us_per_request"].as_f64() > Some(0.0), "{report}");
    assert_eq!(report["is_pinned"], false);
}

#[test]
fn overload_reports_the_flooder_separately() {
    let report = Workspace::new().run_bench("--scenario overload --scale 0.002 --seconds 1");

    let get_offered = |subset: &str| report["subsets"][subset]["offered"].as_u64().unwrap();
    assert!(get_offered("flooder") > 7_000, "{report}");
    assert_eq!(report["offered"], get_offered("flooder") + get_offered("other_firms"));
}

#[test]
fn counts_each_entry_of_the_scenario_quotes() {
    let report = Workspace::new().run_bench("--scenario quotes --scale 0.002 --rate 20000000 --instruments 500 --seconds 1 --sessions 1");

    let get_count = |key: &str| report[key].as_u64().unwrap();
    assert!(get_count("offered") > 20_000 && get_count("offered") % 250 == 0, "{report}");
    assert_eq!((get_count("accepted") > 0, get_count("rejected")), (true, 0), "{report}");
}

#[test]
fn disruptive_clients_leave_the_history_intact() {
    let report = Workspace::new().run_bench(
        "--scenario hot --scale 0.005 --seconds 3 --login-storm 0 --replay-loop --stalled-subscriber \
         --subscribers 4 --retransmission-loop --slow-snapshots --snapshot-storm 1",
    );

    assert!(report["counters"]["session_logins"].as_u64() >= Some(150), "{report}");
    assert!(report["counters"]["full_replays"].as_u64() > Some(0), "{report}");
    assert_eq!(report["counters"]["storm_snapshots"], 350, "{report}");
    for name in ["reader_messages", "reader_retransmissions", "slow_snapshots"] {
        assert!(report["counters"][name].as_u64() > Some(0), "{name} in {report}");
    }
}

#[test]
fn heavy_member_sweeps_and_replays_while_a_bystander_cancels() {
    let report = Workspace::new()
        .run_bench("--scenario steady --scale 0.002 --seconds 3 --heavy-member iceberg-sweep");

    assert!(report["heavy_member"]["journaled"].as_u64() > Some(0), "{report}");
    for key in ["cancels", "kill_switches"] {
        assert!(report["heavy_member"]["bystander"][key].as_u64() > Some(0), "{report}");
    }
    let get_offered = |subset: &str| report["subsets"][subset]["offered"].as_u64().unwrap();
    assert_eq!(report["offered"], get_offered("heavy_partition") + get_offered("other_partitions"));
}

#[test]
fn history_survives_a_wiped_owner_and_a_stalled_subscriber_with_tls() {
    let report = Workspace::new().run_bench(
        "--scenario hot --scale 0.005 --seconds 3 --stalled-subscriber --set force_tls=true \
         --fault 0.5:wipe:owner=S0000:0.5",
    );

    assert!(report["accepted"].as_u64() > Some(0), "{report}");
    assert!(report["catch_up_seconds"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn history_survives_a_killed_owner() {
    let report = run_faults(&["0.5:kill:owner=S0000:1"]);
    assert!(report["leader_changes"].as_u64() > Some(0), "{report}");
    assert!(report["catch_up_seconds"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn history_survives_killing_all_nodes() {
    let report = run_faults(&["0.5:kill:all:0.5"]);
    assert!(report["refusals"]["disconnected"].as_u64() > Some(0), "{report}");
    assert!(report["longest_outage_ms"].as_f64() >= Some(490.0), "{report}");
}

#[test]
fn history_survives_a_wiped_owner() {
    run_faults(&["0.5:wipe:owner=S0000:0.5"]);
}

#[test]
fn history_survives_an_old_disk_while_the_owner_is_cut_off() {
    let report = run_faults(&["0.5:rollback:standby=S0000:0.3", "0.5:cut:owner=S0000:1"]);
    assert_ne!(report["faults"][0]["nodes"], report["faults"][1]["nodes"]);
}

#[test]
fn history_survives_a_paused_zone() {
    let report = run_faults(&["0.5:pause:zone=1"]);
    assert_eq!(report["faults"][0]["nodes"], serde_json::json!([1]));
}

#[test]
fn history_survives_one_way_cuts_and_a_cut_link() {
    run_faults(&[
        "0.1:cut-inbound:node=0:0.5",
        "0.8:cut-outbound:node=1:0.5",
        "1.5:cut:link=S0000",
    ]);
}

#[test]
fn history_survives_delays_a_slow_disk_and_a_crashed_instrument() {
    run_faults(&["0.1:delay=5:all:0.5", "0.4:slow-disk=50:standby=S0000", "1:crash:owner=S0000"]);
}

#[test]
fn unplanned_node_exit_is_a_violation() {
    let (workspace, _guard) = (Workspace::new(), lock_cluster());
    let mut command = workspace
        .create_command("bench --scenario hot --nodes 3 --scale 0.005 --seconds 5 --dir cluster");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_for_line(&mut child.stderr, "Applying the load");

    let cluster = workspace.open_cluster();
    cluster.kill_nodes(&[2]).unwrap();

    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        format_output(&output).contains("unplanned exit: node 2"),
        "{}",
        format_output(&output)
    );
}

#[test]
fn running_cluster_takes_faults_and_repeated_loads() {
    let (workspace, _guard) = (Workspace::new(), lock_cluster());
    workspace.run_command(
        "up --dir cluster --nodes 3 --enable-faults --set order_deadline=500ms --detach",
    );
    let cluster = workspace.open_cluster();
    let bench = "bench --cluster cluster --scenario steady --scale 0.005 --seconds 1";

    workspace.run_command(bench);
    workspace.run_command("fault --dir cluster cut:zone=1 0.1:kill:node=2");
    assert_eq!(cluster.list_running_nodes().unwrap(), [0, 1]);
    workspace.run_command("fault --dir cluster --clear");
    workspace.run_command(&format!("{bench} --fault 0.5:kill:owner=AAPL"));

    assert_eq!(cluster.list_running_nodes().unwrap(), [0, 1, 2]);
}

/// Two client directories with disjoint logins stand for other machines: they have no pid files and
/// no data until it is copied there.
#[test]
fn recordings_of_remote_clients_pass_with_the_final_data_and_fail_with_older_data() {
    let (workspace, _guard) = (Workspace::new(), lock_cluster());
    let get_path = |name: &str| workspace.get_path(name);
    let assert_output = |output: Output, expected_code: i32, expected: &str| {
        let actual = format_output(&output);
        assert_eq!(output.status.code(), Some(expected_code), "{actual}");
        assert!(actual.contains(expected), "{actual}");
    };
    let up = "up --dir cluster --nodes 3 --enable-faults --set order_deadline=500ms --detach";
    workspace.run_command(up);
    let cluster = workspace.open_cluster();
    cluster.get_node_ids().for_each(|node| cluster.save_node_data(node).unwrap());
    let logins = fs::read_to_string(get_path("cluster/logins.csv")).unwrap();
    let logins: Vec<_> = logins.lines().collect();
    let mut clients = [("a", &logins[1..5]), ("b", &logins[5..])].map(|(name, own_logins)| {
        fs::create_dir(get_path(name)).unwrap();
        for entry in fs::read_dir(get_path("cluster")).unwrap().map(Result::unwrap) {
            if entry.path().is_file() {
                fs::copy(entry.path(), get_path(name).join(entry.file_name())).unwrap();
            }
        }
        let text = format!("{}\n{}\n", logins[0], own_logins.join("\n"));
        fs::write(get_path(name).join("logins.csv"), text).unwrap();
        let mut command = workspace.create_command(&format!(
            "bench --cluster {name} --scenario steady {SMALL_LOAD} --probe --record {name}.recording"
        ));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
wait_for_line(&mut child.stderr, "Applying the load");
        child
    });

    // Requests must be acknowledged before the kill, because the restart may outlast the load.
    let count_entries = || -> u64 {
        let status = ClusterStatus::fetch(cluster.get_config(), Duration::from_secs(60));
        status.partitions.iter().map(|partition| partition.commit_index).sum()
    };
    let initial_count = count_entries();
    while count_entries() < initial_count + 200 && clients[1].try_wait().unwrap().is_none() {}
    cluster.kill_nodes(&[0, 1, 2]).unwrap();
    cluster.start().unwrap();
    for client in clients {
        assert_output(client.wait_with_output().unwrap(), 0, "recorded but not checked");
    }
    cluster.stop().unwrap();

    let check = |files: &str| {
        workspace.create_command(&format!("journal check --dir a {files}")).output().unwrap()
    };
    let gather_data = |source: &str| {
        for node in cluster.get_node_ids() {
            let target = get_path(&format!("a/node-{node}"));
            fs::remove_dir_all(&target).ok();
            fs::create_dir(&target).unwrap();
            fs::rename(get_path(&format!("cluster/node-{node}/{source}")), target.join("data"))
                .unwrap();
        }
    };
    assert_output(check("a.recording"), 1, "nodes [0, 1, 2] have no data");
    gather_data("data");
    assert_output(check("a.recording b.recording"), 0, " 0 violations");
    gather_data("saved-data");
    assert_output(check("a.recording b.recording"), 1, "acknowledged but lost");

    let mut bytes = fs::read(get_path("a.recording")).unwrap();
    fs::write(get_path("truncated"), &bytes[..bytes.len() - 1]).unwrap();
    bytes[9] ^= 1;
    fs::write(get_path("foreign"), bytes).unwrap();
    assert_output(check("truncated"), 1, "truncated or malformed");
    assert_output(check("foreign"), 1, "cluster id or partition count differs");
    assert_output(check("a/logins.csv"), 1, "not a recording");
}

#[test]
fn usage_errors_start_nothing() {
    let workspace = Workspace::new();
    workspace.write_script("5,0,0,new,1,,A,B,1,1,day\n4,0,0,new,2,,A,B,1,1,day\n");
    for (arguments, expected) in [
        ("--scenario steady --fault 1:wipe:all", "majority"),
        ("--scenario steady --seconds 2 --fault 2:kill:all", "the load ends at 2s"),
        ("--scenario steady --fault 1:kill:owner=NONE", "does not list the symbol NONE"),
        ("--scenario steady --set no_such_feature=true", "no_such_feature"),
        ("--scenario steady --nodes 129", "128"),
        ("--scenario steady --nodes 3", "60000 sessions on 3 nodes"),
        ("--scenario steady --script script.csv", "cannot be used with"),
        ("--script script.csv", "script.csv:3: time_ns 4"),
    ] {
        workspace.assert_failure(&format!("bench --report report.json {arguments}"), 2, expected);
        assert_eq!(workspace.list_files(), ["script.csv"]);
    }
}

#[test]
fn fix_sessions_get_every_outcome_through_the_loss_of_a_gateway() {
    let arguments =
        format!("--scenario steady --protocol fix {SMALL_LOAD} --fault 0.5:kill:node=0:1");

    let report = Workspace::new().run_bench(&arguments);

    assert!(report["accepted"].as_u64() > Some(0), "{report}");
    assert!(report["counters"]["session_disconnects"].as_u64() > Some(0), "{report}");
}

#[test]
fn times_and_checks_market_data_over_both_transports() {
    for feed in ["itch-mold", "native-soup"] {
        let report =
            Workspace::new().run_bench(&format!("--scenario hot {SMALL_LOAD} --feed {feed}"));
        assert_eq!(report["feed_p99_ms"].is_number(), report["p99_ms"].is_number(), "{report}");
    }
}
