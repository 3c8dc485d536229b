//! `up`, `down`, `status`, `init` and `demo`, with real node processes.

mod common;

use common::{ChildGuard, Workspace, wait_for_line};
use lotus_admin::LocalCluster;
use lotus_testing::wait_until;
use serde_json::Value;
use std::fs;
use std::net::TcpListener;
use std::process::{Command, Stdio};

/// Small files, and deadlines that a busy machine meets.
const OPTIONS: &str = "--partitions 3 --set journal_segment_size=1MiB --set order_deadline=5s \
                       --set failure_timeout=1s --set election_timeout=2s";

impl Workspace {
    /// Starts a command and returns once it has printed `marker`.
    fn spawn_until(&self, arguments: &str, marker: &str) -> ChildGuard {
        let mut child =
            ChildGuard(self.create_command(arguments).stdout(Stdio::piped()).spawn().unwrap());
        wait_for_line(&mut child.0.stdout, marker);
        child
    }

    fn fetch_status(&self) -> Value {
        serde_json::from_str(&self.run_command("status --dir cluster --json")).unwrap()
    }
}

#[test]
fn keeps_an_acknowledged_order_across_down_and_up() {
    let workspace = Workspace::new();
    let instruments = "\u{feff}Listings\r\nLot Size;Symbol;Tick Size\r\n10;ACME;0,05\r\n";
    fs::write(workspace.get_path("own.csv"), instruments).unwrap();
    let up = format!("up --dir cluster --detach --instruments own.csv {OPTIONS}");
    workspace.run_command(&up);
    workspace.run_command("order --dir cluster --retries 0 new buy ACME 70 12.35");

    assert_eq!(workspace.run_command("down --dir cluster"), "Stopped 3 of 3 nodes.\n");
    workspace.assert_failure("status --dir cluster", 1, "no node of the cluster");
    workspace.run_command(&up);

    let book: Value =
        serde_json::from_str(&workspace.run_command("book --dir cluster --json ACME")).unwrap();
    assert_eq!(
        (&book["bids"][0]["price"], &book["bids"][0]["quantity"]),
        (&"12.35".into(), &70.into())
    );
}

#[test]
fn shows_a_killed_node_and_restarts_only_that_one() {
    let workspace = Workspace::new();
    workspace.run_command(&format!("up --dir cluster --detach {OPTIONS}"));
    let before = workspace.fetch_status();
    assert_eq!(before["is_trading"], true);

    workspace.open_cluster().kill_nodes(&[1]).unwrap();
    wait_until(|| workspace.fetch_status()["is_trading"] == true);
    let text = workspace.run_command("status --dir cluster");
    workspace.run_command("up --dir cluster --detach");

    // Three partitions and the control group.
    assert_eq!(text.matches("node 1 unreachable").count(), 4, "{text}");
    let after = workspace.fetch_status();
    let has_same_pid = |node: usize| before["nodes"][node]["pid"] == after["nodes"][node]["pid"];
    assert_eq!([0, 1, 2].map(has_same_pid), [true, false, true]);
}

#[test]
fn refuses_arguments_that_contradict_an_existing_cluster() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("own.csv"), "symbol,tick_size,lot_size\nACME,1,1\n").unwrap();
    workspace.assert_failure("up --dir cluster --nodes 1", 2, "--set development=true");
    workspace.assert_failure("up --dir cluster --set speed=1", 2, "unknown field `speed`");
    workspace.assert_failure("down --dir cluster", 1, "contains no cluster.toml");
    workspace.run_command(&format!(
        "up --dir cluster --detach --nodes 1 --set development=true {OPTIONS}"
    ));

    workspace.assert_failure("up --dir cluster --nodes 3", 2, "but --nodes is 3");
    workspace.assert_failure("up --dir cluster --instruments own.csv", 2, "--instruments differs");
    workspace.assert_failure("up --dir cluster --enable-faults", 2, "while nodes run");
    workspace.assert_failure(
        "init --dir cluster --host 127.0.0.1,127.0.0.1,127.0.0.1",
        1,
        "already exists",
    );

    assert_eq!(workspace.open_cluster().list_running_nodes().unwrap(), [0]);
    workspace.run_command("down --dir cluster");
    workspace.run_command("up --dir cluster --detach --enable-faults");
    assert!(workspace.open_cluster().get_config().settings.fault_injection);
}

#[test]
fn stops_all_nodes_on_interrupt_even_if_one_is_paused() {
    let workspace = Workspace::new();
    let mut up = workspace.spawn_until(&format!("up --dir cluster {OPTIONS}"), "Ctrl-C");
    let cluster = workspace.open_cluster();
    cluster.pause_nodes(&[2]).unwrap();

    assert!(up.interrupt());

    assert!(cluster.list_running_nodes().unwrap().is_empty());
}

#[test]
fn leaves_no_node_when_the_parent_is_killed_even_if_one_is_paused() {
    let workspace = Workspace::new();
    let up = workspace.spawn_until(&format!("up --dir cluster {OPTIONS}"), "Ctrl-C");
    let cluster = workspace.open_cluster();
    cluster.pause_nodes(&[2]).unwrap();
    assert_eq!(cluster.list_running_nodes().unwrap(), [0, 1, 2]);

    drop(up);

    wait_until(|| cluster.list_running_nodes().unwrap().is_empty());
}

#[test]
fn prints_the_cause_and_leaves_no_node_when_one_cannot_start() {
    let workspace = Workspace::new();
    workspace.run_command(&format!("up --dir cluster --detach {OPTIONS}"));
    let cluster = workspace.open_cluster();
    cluster.stop().unwrap();
    let address = cluster.get_config().nodes[1].order_address;
    let _listener = TcpListener::bind(address).unwrap();

    workspace.assert_failure("up --dir cluster --detach", 1, &address.to_string());

    assert!(cluster.list_running_nodes().unwrap().is_empty());
}

#[test]
#[cfg(target_os = "linux")] // Other systems have only one loopback address.
fn runs_nodes_from_separate_copies_of_an_initialized_directory() {
    let workspace = Workspace::new();
    // A cluster that never starts reserves free ports, and each node has its own loopback address.
    let options = lotus_admin::LocalClusterOptions {
        node_count: 3,
        partition_count: None,
        settings: Default::default(),
        reference_data: Default::default(),
    };
    let reservation = LocalCluster::create(&workspace.get_path("reservation"), &options).unwrap();
    let port = reservation.get_config().nodes[0].peer_address.port();
    let hosts = "127.0.0.2,127.0.0.3,127.0.0.4";
    workspace
        .run_command(&format!("init --dir cluster --host {hosts} --base-port {port} {OPTIONS}"));

    let _nodes = [0, 1, 2].map(|node| {
        let (source, target) =
            (workspace.get_path("cluster"), workspace.get_path(&format!("host-{node}")));
        assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
        let arguments = format!("node --config host-{node}/node-{node}/node.toml");
        ChildGuard(workspace.create_command(&arguments).stderr(Stdio::null()).spawn().unwrap())
    });

    workspace.run_command("order --dir cluster --timeout 120 --retries 100 new sell AAPL 5 100");
    assert_eq!(
        workspace.fetch_status()["nodes"][2]["order_address"],
        format!("127.0.0.4:{}", port + 1)
    );
}

#[test]
fn issues_certificates_for_other_hosts_unless_the_network_is_declared_private() {
    let workspace = Workspace::new();
    // `init` only writes these documentation addresses to files.
    let init = "init --host 192.0.2.1,192.0.2.2,192.0.2.3";

    workspace.run_command(&format!("{init} --dir public"));
    workspace.run_command(&format!("{init} --dir private --set private_network=true"));

    assert!(workspace.run_command("check --config public/cluster.toml").contains("3 certificates"));
    assert!(
        workspace.run_command("check --config private/cluster.toml").contains("0 certificates")
    );
    workspace.assert_failure("certificate --dir public --node 3", 2, "--host");
    let command = "certificate --dir public --node 3 --host 192.0.2.4,gateway.example";
    assert!(workspace.run_command(command).contains("tls/node-3.pem"));
}

#[test]
fn demo_shows_trades_and_removes_its_directory_on_interrupt() {
    let workspace = Workspace::new();
    // The last column of a line reads like `AAPL 20 at 100.01` once there was a trade.
    let mut demo = workspace.spawn_until("demo --seconds 120", " at ");

    assert!(demo.interrupt());

    let output = std::io::read_to_string(demo.0.stdout.take().unwrap()).unwrap();
    assert!(output.contains("The book of AAPL") && output.contains("latency: p50"), "{output}");
    assert_eq!(workspace.list_files(), [""; 0]);
}

#[test]
fn exports_every_acknowledged_request_after_all_nodes_are_killed() {
    let workspace = Workspace::new();
    workspace.run_command(&format!("up --dir cluster --detach {OPTIONS}"));
    workspace.run_command("order --dir cluster new sell AAPL 100 187.50 --order-id 7");
    workspace.run_command("order --dir cluster --session 3 market buy AAPL 40 --order-id 8");
    workspace.run_command("order --dir cluster cancel sell AAPL 7");
    workspace.open_cluster().kill_nodes(&[0, 1, 2]).unwrap();

    let commands = workspace.run_command("journal export --dir cluster --kind commands");
    let trades = workspace.run_command("journal export --dir cluster --kind trades");

    let rows: Vec<_> = commands.lines().map(|row| row.split_once(',').unwrap().1).collect();
    let expected_rows = [
        "session,firm,action,order_id,new_order_id,symbol,side,price,quantity,time_in_force,sequence",
        "1,1,new,7,,AAPL,S,1875000,100,day,1",
        "3,3,new,8,,AAPL,B,,40,day,2",
        "1,1,cancel,7,,AAPL,S,,,,4",
    ];
    assert_eq!(rows, expected_rows);
    assert_eq!(trades.lines().skip(1).collect::<Vec<_>>(), ["AAPL,3,1875000,40,1,7,3,8"]);
    assert!(workspace.run_command("journal verify --dir cluster").contains("All replicas agree"));
}

#[test]
fn verify_fails_on_a_replica_from_another_history() {
    let workspace = Workspace::new();
    let copy_directory = |source: &str, target: &str| {
        let _ = fs::remove_dir_all(workspace.get_path(target));
        let paths = [source, target].map(|name| workspace.get_path(name));
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    };
    let trade_at = |price: u32| {
        workspace.run_command("up --dir cluster --detach");
        for _ in 0..5 {
            workspace.run_command(&format!("order --dir cluster new buy AAPL 1 {price}"));
        }
        workspace.run_command("down --dir cluster");
    };
    workspace.run_command(&format!("up --dir cluster --detach {OPTIONS}"));
    workspace.run_command("down --dir cluster");
    copy_directory("cluster", "original");
    trade_at(100);
    copy_directory("cluster", "first");
    copy_directory("original", "cluster");
    trade_at(101);
    workspace.run_command("journal verify --dir cluster");

    copy_directory("first/node-2/data", "cluster/node-2/data");

    workspace.assert_failure("journal verify --dir cluster", 1, "differs from the log");
}

#[test]
fn protects_a_new_instrument_with_the_reference_price_of_its_listing() {
    let workspace = Workspace::new();
    let write_price = |price: &str| {
        let text = format!("Symbol;Tick Size;Lot Size;Reference Price\nA;0,01;1;{price}\nB;1;1;\n");
        fs::write(workspace.get_path("own.csv"), text).unwrap();
    };
    let start = format!("up --dir cluster --detach --instruments own.csv {OPTIONS}");
    for price in ["0", "100,0001", "200001"] {
        write_price(price);
        workspace.assert_failure(&start, 1, "of A is not a multiple of 0.01 in 0.01..=");
    }
    write_price("100,00");
    workspace.run_command(&start);
    let list = "admin list-instrument --dir cluster --tick-size 0.01 --lot-size 1";
    workspace.run_command(&format!("{list} C --reference-price 100"));
    workspace.run_command(&format!("{list} A"));

    for symbol in ["A", "C"] {
        let order = format!("order new buy {symbol} 1 121 --dir cluster");
        let text = common::capture_output(&mut workspace.create_command(&order), 3).concat();
        assert!(text.contains("outside the price band"), "{text}");
    }
    workspace.run_command("order new buy B 1 121 --dir cluster");
    let file = fs::read_to_string(workspace.get_path("cluster/instruments.csv")).unwrap();
    for text in [file, workspace.run_command("admin instruments --dir cluster")] {
        assert!(
            text.contains("A,0.01,1,100.00\nB,1.00,1,\n") && text.contains("C,0.01,1,100.00"),
            "{text}"
        );
    }
}
