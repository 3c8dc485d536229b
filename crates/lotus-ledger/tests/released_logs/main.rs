//! Logs of a released rules version keep their output and their snapshots, byte for byte.
//!
//! `journal/version-5.md` lists what the logs contain. They are never recorded again: a failure means
//! that a rule has changed without a test of the rules version.

mod digests;

use digests::{RecordedLog, apply_entry};
use lotus_ledger::Replay;

fn decode_logs(rules_version: u16) -> Vec<RecordedLog> {
    let file = std::fs::read(format!("tests/released_logs/version-{rules_version}.lz4")).unwrap();
    let bytes = lz4_flex::block::decompress_size_prepended(&file).unwrap();
    postcard::from_bytes(&bytes).unwrap()
}

/// Describes the first entry of `log` whose digests differ from the recorded ones.
fn find_difference(log: &RecordedLog) -> Option<String> {
    let mut replay = Replay::new(1);
    log.entries.iter().find_map(|(data, expected)| {
        let actual = apply_entry(&mut replay, data);
        let (name, index) = (&log.name, replay.ledger.applied_index);
        (actual != *expected).then(|| format!("{name}, entry {index}: {actual:?} != {expected:?}"))
    })
}

fn check_logs(rules_version: u16) {
    let logs = decode_logs(rules_version);

    let differences = Vec::from_iter(logs.iter().filter_map(find_difference));

    assert!(logs.len() > 100, "the fixture has only {} logs", logs.len());
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn replays_the_logs_of_version_4_unchanged() {
    check_logs(4);
}

#[test]
fn replays_the_logs_of_version_5_unchanged() {
    check_logs(5);
}

#[test]
fn detects_an_entry_with_another_outcome() {
    let mut log = decode_logs(4).into_iter().max_by_key(|log| log.entries.len()).unwrap();
    let entry_count = log.entries.len();

    log.entries[entry_count / 2..].iter_mut().for_each(|(data, _)| data.clear());

    assert!(find_difference(&log).is_some());
}
