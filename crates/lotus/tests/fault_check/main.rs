//! Runs the independent fault check at a low rate, and plants changes in its recording.

mod planted_changes;

use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;

use clap::Parser;
use lotus_fault_check::check::Rule;
use lotus_fault_check::{Options, Summary, run_check};

/// Tolerates a loaded host. The simulator's `failover` tests assert the bound of 1 s.
const MAX_GAP_MS: u64 = 60_000;
const FAULT_ARGUMENTS: &str = "--minutes 0.1 --faults kill-all,wipe,pause";

static SUMMARY: LazyLock<Summary> = LazyLock::new(|| {
    run_at_low_rate(&format!("{FAULT_ARGUMENTS} --set force_tls=true"), env!("CARGO_BIN_EXE_lotus"))
});

fn run_at_low_rate(arguments: &str, binary: &str) -> Summary {
    let arguments = format!(
        "fault-check --seed 1 --rate 1000 --nodes 3 --max-gap-ms {MAX_GAP_MS} {arguments} \
         --set order_deadline=1s --set failure_timeout=500ms --set journal_segment_size=1MiB"
    );
    let mut options = Options::parse_from(arguments.split(' ').chain(["--lotus", binary]));
    options.retains_records = true;
    run_check(&options, &AtomicBool::new(false)).unwrap()
}

#[test]
fn keeps_every_promise_to_independent_clients_under_faults() {
    assert_every_rule_holds(&SUMMARY);
    // The same settings without TLS.
    assert_every_rule_holds(&run_at_low_rate(FAULT_ARGUMENTS, env!("CARGO_BIN_EXE_lotus")));
}

fn assert_every_rule_holds(summary: &Summary) {
    assert!(!summary.findings.has_violations(), "{summary}");
    for &(rule, ..) in Rule::ALL {
        assert!(summary.findings.get_tally(rule).check_count > 0, "{rule:?}\n{summary}");
    }
}

#[test]
fn reports_a_failed_operator_command() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (source_path, wrapper_path) =
        (directory.path().join("source"), directory.path().join("lotus"));
    let lotus = env!("CARGO_BIN_EXE_lotus");
    let script = format!("#!/bin/sh\n[ \"$2\" != verify ] && exec '{lotus}' \"$@\"\n");
    std::fs::write(&source_path, script).unwrap();
    // Executing a file that this process wrote can fail with ETXTBSY while another thread forks.
    assert!(
        std::process::Command::new("install")
            .args([&source_path, &wrapper_path])
            .status()
            .unwrap()
            .success()
    );

    let summary = run_at_low_rate("--minutes 0", wrapper_path.to_str().unwrap());

    std::fs::remove_dir_all(summary.kept_directory.as_ref().unwrap()).unwrap();
    let examples = &summary.findings.get_tally(Rule::Operations).examples;
    assert!(matches!(&examples[..], [example] if example.contains("verify")), "{summary}");
}
