//! Runs the commands and examples of the README and the manual, as they are written there.

use crate::common::{Workspace, format_output};
use crate::venue::*;
use lotus_config::Settings;
use lotus_testing::{Tool, create_python_command, get_repository_path, retry_until_ok};
use std::fs;

fn read_page(path: &str) -> String {
    fs::read_to_string(get_repository_path(path)).unwrap()
}

pub fn list_code_blocks(path: &str, language: &str) -> Vec<String> {
    let (text, prefix) = (read_page(path), format!("{language}\n"));
    text.split("```").filter_map(|block| block.strip_prefix(&prefix)).map(String::from).collect()
}

/// Runs every line of the page's shell examples that starts with `lotus`. Returns the output.
fn run_page(path: &str) -> String {
    let workspace = Workspace::new();
    let run_line = |line: &str| {
        let arguments = line.strip_prefix("lotus ")?.split('#').next()?;
        Some(retry_until_ok(|| {
            let output = workspace.create_command(arguments).output().unwrap();
            let text = format_output(&output);
            // A stalled host makes an order miss its deadline, and such an order has no effect.
            if output.status.code() == Some(4) && text.contains("order_deadline") {
                return Err(text);
            }
            assert!(output.status.success(), "{line}:\n{text}");
            Ok(text)
        }))
    };
    list_code_blocks(path, "sh").concat().lines().filter_map(run_line).collect()
}

fn assert_page_prints(path: &str, expected_parts: &[&str]) {
    let output = run_page(path);
    let actual = output.split_whitespace().collect::<Vec<_>>().join(" ");
    for expected in expected_parts {
        assert!(actual.contains(expected), "expected {expected:?} in {output}");
    }
}

#[test]
fn readme_commands_trade_through_a_failover() {
    let expected = ["40 at 187.50 as taker", "Restarted node", "offer 187.50 60 1"];
    assert_page_prints("README.md", &expected);
}

#[test]
fn tutorial_commands_run_a_trading_day() {
    let expected = ["bid 20.10 40 1", "Canceled 1 order", "Wrote 2 rows of day 1"];
    assert_page_prints("docs/operators/first-day.md", &expected);
}

#[test]
fn standby_commands_move_the_venue_between_two_sites() {
    let expected = ["is now the primary", "is running as the standby", "offer 187.50 60 1"];
    assert_page_prints("docs/operators/standby-site.md", &expected);
}

#[test]
fn python_example_enters_an_order_over_tls() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true);
    let mut source = list_code_blocks("docs/members/clients.md", "python").remove(0);
    for (host, address) in (1..).zip(venue.cluster.get_config().list_order_addresses()) {
        source = source.replace(&format!("192.0.2.{host}:7001"), &address.to_string());
    }
    assert!(!source.contains("192.0.2."), "an example address remains in {source}");
    let mut command = create_python_command();
    command.args(["-c", &source]).current_dir(venue.directory.path().join("tls"));
    command.env("LOTUS_SECRET", venue.get_credentials(1).secret.expose_hex());

    let actual = Tool::start(&mut command).read_line();

    assert!(actual.starts_with("Accepted("), "{actual}");
}

#[test]
fn configuration_examples_are_valid() {
    let venue = Venue::start();
    venue.cluster.stop().unwrap();
    let blocks = list_code_blocks("docs/operators/configuration.md", "toml");
    let [cluster, node, schedule] = &blocks[..] else { panic!("{blocks:?}") };
    // The example shows only one node.
    let cluster = cluster.replace("[settings]\n", "[settings]\ndevelopment = true\n") + schedule;
    let node_file = venue.directory.path().join("node-0/node.toml");
    fs::write(&venue.cluster.get_config().path, cluster).unwrap();
    fs::write(&node_file, node).unwrap();

    let (config, _) = lotus_config::ClusterConfig::load_node(&node_file, None).unwrap();

    assert!(config.settings.schedule.is_some());
}

#[test]
fn configuration_page_lists_every_setting() {
    let (page, settings) = (read_page("docs/operators/configuration.md"), Settings::default());
    let settings = serde_json::to_value(settings).unwrap();
    let mut keys: Vec<_> = settings.as_object().unwrap().keys().collect();
    keys.retain(|key| *key != "schedule" && !page.contains(&format!("`{key}`")));

    assert!(keys.is_empty(), "docs/operators/configuration.md lacks {keys:?}");
}
