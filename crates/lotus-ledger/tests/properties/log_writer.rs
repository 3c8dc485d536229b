//! Stores random logs of the present rules version for `released_logs`.

use crate::digests::{RecordedLog, apply_entry};
use crate::generator::Generator;
use crate::runner::Runner;
use lotus_ledger::{RULES_VERSION, Replay};

const LOG_COUNT: usize = 300;
/// Longer logs have bursts of similar requests, and would take most of the file.
const MAX_LOG_BYTE_COUNT: usize = 20_000;

fn record_log(seed: u64) -> Option<RecordedLog> {
    let (mut generator, mut runner) = (Generator::new(seed), Runner::new());
    while let Some(step) = generator.create_step(&runner) {
        assert!(runner.run_step(&step).is_ok(), "seed {seed} violates a property");
    }
    let is_selected = runner.primary.ledger.get_rules_version() == RULES_VERSION
        && runner.entries.iter().map(Vec::len).sum::<usize>() <= MAX_LOG_BYTE_COUNT;
    let mut replay = Replay::new(1);
    let entries = runner.entries.into_iter().map(|data| {
        let digests = apply_entry(&mut replay, &data);
        (data, digests)
    });
    is_selected.then(|| RecordedLog { name: format!("seed {seed}"), entries: entries.collect() })
}

#[test]
#[ignore = "scripts/write-fixtures runs it once for each release"]
fn writes_the_logs_of_this_version() {
    let logs = Vec::from_iter((0..).filter_map(record_log).take(LOG_COUNT));
    let mut bytes = Vec::new();
    lotus_types::append_encoded(&mut bytes, &logs);
    let path = format!("tests/released_logs/version-{RULES_VERSION}.lz4");
    std::fs::write(path, lz4_flex::block::compress_prepend_size(&bytes)).unwrap();
}
