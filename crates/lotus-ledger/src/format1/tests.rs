//! Converted snapshots against replays of the same log, and the switch to format 2.

use crate::encoding::{Item, append_encoded};
use crate::{Command, EntryHeader, OutputSink, Replay, RoutedReport};
use lotus_types::Timestamp;

/// Returns four entries of format 1, each with the format 1 snapshot after it. They contain limits,
/// registers, a labeled iceberg, a trade, an auction, a kill switch, a partial expiry and a day's end.
fn list_entries_and_snapshots() -> Vec<(&'static [u8], &'static [u8])> {
    postcard::from_bytes(include_bytes!("log_and_snapshots.bin")).unwrap()
}

#[test]
fn converts_each_snapshot_to_the_state_that_its_log_gives() {
    let mut replay = Replay::new(1);
    for (index, (entry, snapshot)) in (1..).zip(list_entries_and_snapshots()) {
        replay.ledger.apply_entry(index, entry, &mut replay.books, &mut ()).unwrap();

        let actual = Replay::upgrade_snapshot(snapshot.to_vec()).unwrap();

        assert_eq!((snapshot[0], actual[0].into()), (1, lotus_types::FIRST_CLUSTER_VERSION));
        assert!(actual == replay.encode_snapshot(), "the states differ after entry {index}");
    }
    assert_eq!(replay.ledger.trading_day.get_day_number(), 2);
}

#[test]
fn starts_later_rules_at_the_logged_command_and_keeps_them_in_snapshots() {
    let (_, snapshot) = list_entries_and_snapshots()[0];
    let (mut replay, mut entry) = (Replay::decode_snapshot(snapshot, 1).unwrap(), Vec::new());
    assert_eq!(replay.ledger.get_rules_version(), 0);
    append_encoded(&mut entry, &EntryHeader::Commands { timestamp: Timestamp(1) });
    Command::StartFormat2.append_to(&mut entry);
    Command::StartFormat3.append_to(&mut entry);

    replay.ledger.apply_entry(2, &entry, &mut replay.books, &mut ()).unwrap();

    let restored = Replay::decode_snapshot(&replay.encode_snapshot(), 2).unwrap();
    assert_eq!(restored.ledger.get_rules_version(), 3);
}

/// Collects the `is_format_1` of each report.
impl OutputSink for Vec<bool> {
    fn handle_report(&mut self, report: &RoutedReport) {
        self.push(report.decode_labels().is_some_and(|labels| labels.is_format_1));
    }
}

#[test]
fn marks_every_report_so_that_it_keeps_its_exec_id() {
    let (mut replay, mut flags) = (Replay::new(1), Vec::<bool>::new());
    for (index, (entry, _)) in (1..).zip(list_entries_and_snapshots()) {
        replay.ledger.apply_entry(index, entry, &mut replay.books, &mut flags).unwrap();
    }

    assert!(!flags.is_empty() && !flags.contains(&false), "{flags:?}");
}
