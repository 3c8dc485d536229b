//! A standby site whose primary reads its journal slowly.

use super::*;
use lotus_testing::{get_repository_path, list_files};
use std::process::Command;
use std::time::Duration;

/// Reading it takes twice as long as the standby site waits for one answer.
const BACKLOG_BYTE_COUNT: u64 = 1600 << 10;

/// Sends orders to `east` until each node has archived the backlog.
fn write_backlog(sites: &Sites) {
    let count_bytes = |node: u16| -> u64 {
        let paths = list_files(&sites.0.get_path(&format!("east/node-{node}/data")));
        let paths = paths.iter().filter(|path| path.to_string_lossy().contains("/entries-"));
        paths.filter_map(|path| Some(path.metadata().ok()?.len())).sum()
    };
    let mut client = Client::connect(sites.create_options("east"), None, TIMEOUT).unwrap();
    // The ids do not compress.
    let ids = (1..).map(|index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 2);
    let mut orders = ids.map(|id| create_order(id, Side::Buy, 1, "99"));
    while (0..3).any(|node| count_bytes(node) < BACKLOG_BYTE_COUNT) {
        orders.by_ref().take(500).for_each(|order| _ = client.send(SYMBOL, order));
        submit_action(&mut client, orders.next().unwrap());
        while client.receive(Duration::ZERO).unwrap().is_some() {}
    }
}

#[test]
fn catches_up_from_a_disk_that_needs_longer_for_the_backlog_than_for_a_timeout() {
    let sites = Sites::start_primary("--partitions 1 --set session_rate=0 --set firm_rate=0");
    let [library, flag] = ["slow_reads.so", "slow"].map(|name| sites.0.get_path(name));
    let source = get_repository_path("crates/lotus/tests/members/standby/slow_reads.c");
    run_tool(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
    sites.start_standby();
    sites.wait_until_synchronized("west");
    sites.0.run_command("down --dir west");
    write_backlog(&sites);
    sites.0.run_command("down --dir east");
    sites.0.run_command("up --dir west --detach");
    std::fs::write(&flag, "").unwrap();

    let mut start = sites.0.create_command("up --dir east --detach");
    run_tool(start.env("LD_PRELOAD", library).env("SLOW_READS_FLAG", flag));

    sites.wait_until_synchronized("west");
}
