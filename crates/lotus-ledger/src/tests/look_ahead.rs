//! Reading ahead changes no outcome, wherever the slices end.

use super::venue::{create_quote, create_request, create_venue};
use super::*;
use crate::encoding::Item;

/// Returns crossing orders, cancels, and sometimes a command that is no request.
fn generate_entry(seed: u64) -> Vec<u8> {
    let mut data = Vec::new();
    EntryHeader::Commands { timestamp: Timestamp(seed) }.append_to(&mut data);
    for number in (0..seed * 7 % 23).map(|position| (seed * 23 + position) * 7919) {
        let side = if number % 11 < 5 { Side::Buy } else { Side::Sell };
        let action = match number % 5 {
            0 | 1 => Action::Cancel { order_id: OrderId(number % 41), side },
            _ => create_quote(number % 41, side, 1 + number % 601),
        };
        let command = match number % 19 {
            0 => Command::Fence { gateway: GatewayId(1), nonce: number },
            _ => create_request(10, number as u32 % 3, action),
        };
        command.append_to(&mut data);
    }
    data
}

#[test]
fn applies_everything_before_a_truncated_entry_in_slices_of_any_length() {
    let mut log: Vec<_> = (0..1000).map(generate_entry).collect();
    let (mut expected_replay, mut expected) = (create_venue(3), Output::default());
    let Replay { ledger, books, .. } = &mut expected_replay;
    let first_index = ledger.applied_index + 1;
    for data in &log {
        ledger.apply_entry(ledger.applied_index + 1, data, books, &mut expected).unwrap();
    }
    assert!(expected.feed.iter().filter(|message| message.is_trade()).count() > 1000);
    log.push(log[1][..20].to_vec());

    for slice_reductions in [0, 40, 1000, 1 << 40] {
        let (Replay { mut ledger, mut books, .. }, mut output) =
            (create_venue(3), Output::default());
        let get_entry = |index| log.get((index - first_index) as usize).map(Vec::as_slice);
        let error = loop {
            let slice_end = get_reduction_count() + slice_reductions;
            let should_yield = || get_reduction_count() >= slice_end;
            match ledger.apply_entries(get_entry, &mut books, &mut output, should_yield) {
                Ok(slice_end) => assert_ne!(slice_end, SliceEnd::EndOfInput),
                Err(error) => break error,
            }
        };
        assert_eq!(error, ApplyError::Malformed(first_index + 1000));
        assert!(output == expected, "the output differs in slices of {slice_reductions}");
    }
}
