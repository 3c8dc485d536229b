//! No order or listing that ITCH cannot represent exists in a venue that publishes ITCH.

use crate::itch::{get_session, log_in};
use crate::venue::*;
use lotus_itch::Content;
use lotus_types::Symbol;
use std::io::Read;

/// Restarts the cluster with `extended_range` inverted by an edit of its file.
fn invert_extended_range(venue: &Venue) {
    venue.cluster.stop().unwrap();
    let config = venue.cluster.get_config();
    let text = std::fs::read_to_string(&config.path).unwrap();
    let edited_text = match config.settings.extended_range {
        true => text.replace("extended_range = true\n", ""),
        false => text.replace("[settings]\n", "[settings]\nextended_range = true\n"),
    };
    assert_ne!(edited_text, text);
    std::fs::write(&config.path, edited_text).unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
}

#[test]
fn publishes_the_largest_order_exactly_and_rejects_larger_ones() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.disable_protection());
    venue.run_steps(&[("order new sell AAPL 4294967295 200000 --order-id 1", 0, "accepted")]);
    invert_extended_range(&venue);

    venue.run_steps(&[
        ("order new sell AAPL 1 200000.01", 3, "above the limit (200000 by default)"),
        ("order new sell AAPL 4294967296 1", 3, "the quantity is zero, above the limit"),
        ("order replace sell AAPL 1 1 200000.01", 3, "above the limit (200000 by default)"),
        ("order replace sell AAPL 1 4294967296 1", 3, "the quantity is zero, above the limit"),
        ("admin list-instrument BIG --tick-size 1 --lot-size 4294967296", 1, "1..=4294967295"),
    ]);
    let (secret, session) = (venue.get_credentials(0).secret, get_session(Content::Itch));
    let mut stream = log_in(&venue, &secret, session.to_bytes(), 1);
    let expected = [&b"S\xff\xff\xff\xffAAPL    "[..], &2_000_000_000_u32.to_be_bytes()].concat();
    let mut bytes = Vec::new();
    while !bytes.ends_with(&expected) {
        let length = stream.by_ref().take(1).read_to_end(&mut bytes).unwrap();
        assert!(length == 1 && bytes.len() < 1000, "no such order in {}", bytes.escape_ascii());
    }
}

#[test]
fn extended_range_admits_large_orders_and_permanently_has_no_itch() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.disable_protection();
        settings.extended_range = true;
    });
    venue.run_steps(&[
        ("order new sell AAPL 5000000000 480000000", 0, "accepted"),
        ("feed AAPL --from 1 --count 1 --transport soup", 0, "sell 5000000000 at 480000000.00"),
        ("feed --itch", 1, "no ITCH feed"),
    ]);
    invert_extended_range(&venue);

    venue.run_steps(&[("order new sell AAPL 1 300000", 0, "accepted")]);
    for content in [Content::Itch, Content::Glimpse] {
        let (secret, mut bytes) = (venue.get_credentials(0).secret, Vec::new());
        log_in(&venue, &secret, get_session(content).to_bytes(), 1)
            .read_to_end(&mut bytes)
            .unwrap();
        assert_eq!(bytes, b"\0\x02JS");
    }
}

#[test]
fn lists_more_instruments_than_the_share_of_locate_codes_of_their_partition() {
    let symbols = (0..).map(|index| format!("S{index}").parse::<Symbol>().unwrap());
    let mut symbols = symbols.filter(|symbol| symbol.get_partition(PARTITION_COUNT).0 == 2);
    let venue = Venue::start_with(&Vec::from_iter(symbols.by_ref().take(21_845)), |_| {});
    let symbol = symbols.next().unwrap();
    let file = venue.directory.path().join("day.itch");

    venue.run_command(&format!("admin list-instrument {symbol} --tick-size 1 --lot-size 1"), 0);

    venue.assert_output(&format!("order new buy {symbol} 1 5"), 0, "accepted");
    venue.assert_output(&format!("feed {symbol} --itch --from 1 --count 6"), 0, "A locate=");
    let other = (0..).map(|index| format!("T{index}").parse::<Symbol>().unwrap());
    for other in other.filter(|symbol| symbol.get_partition(PARTITION_COUNT).0 == 0).take(2) {
        venue.run_command(&format!("admin list-instrument {other} --tick-size 1 --lot-size 1"), 0);
    }
    let command = format!("feed --itch --from 1 --output {}", file.display());
    venue.assert_output(&command, 1, "write one file for each --channel");
}
