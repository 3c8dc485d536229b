//! The example of the Rust client.

#[expect(dead_code, reason = "`main` only parses the arguments")]
#[path = "../../../lotus-client/examples/watch_book.rs"]
mod example;

use crate::venue::*;
use lotus_client::SubscriberOptions;
use lotus_types::Side;
use std::io::{BufRead, BufReader};

#[test]
fn watch_book_prints_the_snapshot_and_each_change_of_the_quote() {
    let venue = Venue::start();
    let (mut buyer, mut seller) = (venue.connect_client(0, 0), venue.connect_client(1, 1));
    submit_action(&mut buyer, create_order(1, Side::Buy, 30, "99.50"));
    let address = venue.cluster.get_config().list_feed_addresses()[0];
    let options = SubscriberOptions::new([address], venue.get_credentials(2));
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let run_example = || example::watch_book(options, SYMBOL, writer).unwrap_err().to_string();
    let thread = std::thread::spawn(run_example);
    // A standby's snapshot can precede the first order.
    let lines = BufReader::new(reader).lines().map(Result::unwrap);
    let mut lines = lines.skip_while(|line| line == "AAPL #0: bid none, offer none");

    assert_eq!(lines.next().unwrap(), "AAPL #1: bid 30 at 99.50, offer none");
    submit_action(&mut buyer, create_order(2, Side::Buy, 5, "99"));
    submit_action(&mut seller, create_order(1, Side::Sell, 7, "100"));
    assert_eq!(lines.next().unwrap(), "AAPL #3: bid 30 at 99.50, offer 7 at 100.00");
    submit_action(&mut seller, create_order(2, Side::Sell, 30, "99.50"));
    assert_eq!(lines.next().unwrap(), "AAPL #5: bid 5 at 99.00, offer 7 at 100.00");

    drop(lines);
    submit_action(&mut seller, create_order(3, Side::Sell, 1, "100"));
    assert!(thread.join().unwrap().contains("Broken pipe"));
}
