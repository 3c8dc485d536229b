//! What each kind of login can ask of cancel on disconnect.

use crate::fix::RawSession;
use crate::venue::*;
use lotus_client::{Client, SessionOptions};
use lotus_testing::wait_until;
use lotus_types::Side;
use std::time::Duration;

fn enter_fix_order(venue: &Venue, session: usize, logon_fields: &str) {
    let mut engine = RawSession::log_on_with_fields(venue, 0, [session; 2], 1, logon_fields);
    engine.send("D", "11=7|55=AAPL|54=1|38=10|40=2|44=90");
    engine.expect_messages(&["35=A", "150=0"]);
}

#[test]
fn follows_the_choice_of_each_login_and_ignores_the_order_command() {
    // Only a grace period that a login has chosen can end during the test.
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.disconnect_grace_period = Duration::from_hours(1);
    });
    let connect_client = |grace_period_ms| {
        let disconnect_grace_period = Some(Duration::from_millis(grace_period_ms));
        let options = venue.create_session_options(0, 0);
        Client::connect(SessionOptions { disconnect_grace_period, ..options }, None, TIMEOUT)
    };
    let error = format!("{:?}", connect_client(999).err().unwrap());
    assert!(error.contains("is 999, expected 0 or 1000 to 3600000"), "{error}");
    let logout = RawSession::log_on_with_fields(&venue, 0, [1; 2], 1, "9002=0").receive_message();
    assert!(logout.as_ref().unwrap().contains("9002"), "{logout:?}");

    enter_fix_order(&venue, 1, "9001=N|9002=1");
    enter_fix_order(&venue, 2, "9002=1");
    let mut client = connect_client(1000).unwrap();
    submit_action(&mut client, create_order(1, Side::Buy, 10, "98"));
    venue.run_command("order new buy AAPL 10 99 --order-id 2 --session 0", 0);
    wait_until(|| {
        venue.assert_output("order status AAPL 2 --session 0", 0, "10 open");
        venue.count_orders() <= 2
    });

    venue.assert_output("order status AAPL 2 --session 0", 0, "10 open");
    venue.assert_output("order status AAPL 7 --session 1", 0, "10 open");
}
