//! Reading ahead of the commit index changes no outcome.

use super::venue::{create_quote, create_request, create_venue};
use super::*;
use crate::encoding::Item;

/// Returns crossing orders, cancels, and sometimes a command that is no request.
fn generate_entry(seed: u64, instrument_count: u32) -> Vec<u8> {
    let mut data = Vec::new();
    EntryHeader::Commands { timestamp: Timestamp(seed) }.append_to(&mut data);
    for number in (0..seed * 7 % 23).map(|position| (seed * 23 + position) * 7919) {
        let side = if number % 11 < 5 { Side::Buy } else { Side::Sell };
        let action = match number % 5 {
            0 | 1 => Action::Cancel { order_id: OrderId(number % 41), side },
            _ => create_quote(number % 41, side, 1 + number % 601),
        };
        let command = match number % 19 {
            0 => Command::Fence { gateway: NodeId(1), nonce: number },
            _ => create_request(10, number as u32 % instrument_count, action),
        };
        command.append_to(&mut data);
    }
    data
}

#[test]
fn gives_the_same_output_when_uncommitted_entries_are_replaced() {
    let (mut replay, mut expected_replay) = (create_venue(3), create_venue(3));
    let (mut output, mut expected) = (Output::default(), Output::default());
    for seed in 0..1000 {
        let (index, data) = (replay.ledger.applied_index + 1, generate_entry(seed, 3));
        let Replay { ledger, books, .. } = &mut expected_replay;
        ledger.apply_entry(index, &data, books, &mut expected).unwrap();
        // These are never committed. They name an unlisted instrument, and one is truncated.
        let [first, mut second] = [5000, 7000].map(|base| generate_entry(base + 3 * seed, 4));
        second.pop();
        let log = [data, first, second];
        let get_entry = |next_index| log.get((next_index - index) as usize).map(Vec::as_slice);
        let Replay { ledger, books, .. } = &mut replay;
        while ledger.apply_entries(get_entry, index, books, &mut output, || seed % 2 == 0)
            != Ok(SliceEnd::EndOfInput)
        {
            assert!(ledger.is_paused());
        }
        assert_eq!(ledger.applied_index, index);
    }

    assert!(expected.feed.iter().filter(|message| message.is_trade()).count() > 1000);
    assert!(output == expected, "the outputs differ");
    assert!(replay.encode_snapshot() == expected_replay.encode_snapshot(), "the states differ");
}
