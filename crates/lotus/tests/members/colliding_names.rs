//! Commands with two long names that have the same key.

use crate::common::{capture_output, create_command};
use crate::venue::*;
use lotus_admin::AdminClient;
use serde_json::json;

const NAMES: [&str; 2] = ["XYZ 270319P01229500", "XYZ 270922C03800500"];

fn run_admin_command(venue: &Venue, arguments: &str, name: &str, exit_code: i32) -> String {
    let mut command = create_command(&format!("admin {arguments} --dir"));
    capture_output(command.arg(venue.directory.path()).arg(name), exit_code).concat()
}

#[test]
fn lists_a_name_after_commands_for_an_unlisted_name_with_its_key() {
    let venue = Venue::start();
    run_admin_command(&venue, "halt", NAMES[0], 1);
    run_admin_command(&venue, "delist-instrument", NAMES[0], 1);

    run_admin_command(&venue, "list-instrument --tick-size 0.01 --lot-size 1", NAMES[1], 0);

    let error = run_admin_command(&venue, "delist-instrument", NAMES[0], 1);
    assert!(error.contains("has the same key as") && !error.contains("not confirmed"), "{error}");
    run_admin_command(&venue, "halt", NAMES[1], 0);
    run_admin_command(&venue, "delist-instrument", NAMES[1], 0);
}

#[test]
fn lists_a_name_after_a_search_for_an_unlisted_name_with_its_key() {
    let venue = Venue::start();
    for node in &venue.cluster.get_config().nodes {
        let client = venue.cluster.get_admin_client(node.id);
        let token: String = client.post_json("/console/api/login", &json!({})).unwrap();
        let console =
            AdminClient::new(node.admin_address, token.parse().unwrap(), Default::default());
        let order_id = format!("{}-1", NAMES[0]);
        for (kind, symbol, id) in [("orders", NAMES[0], ""), ("traces", "", &order_id)] {
            let form =
                json!({ "kind": kind, "firm": "", "session": "", "symbol": symbol, "id": id });
            console.post_json::<serde_json::Value>("/console/api/search", &form).unwrap_err();
        }
    }

    run_admin_command(&venue, "list-instrument --tick-size 0.01 --lot-size 1", NAMES[1], 0);
}

#[test]
fn lists_a_name_after_a_rejected_listing_of_another_with_its_key() {
    let venue = Venue::start();
    let error =
        run_admin_command(&venue, "list-instrument --tick-size 0 --lot-size 1", NAMES[0], 1);
    assert!(error.contains("tick"), "{error}");

    run_admin_command(&venue, "list-instrument --tick-size 0.01 --lot-size 1", NAMES[1], 0);

    run_admin_command(&venue, "halt", NAMES[1], 0);
}

#[test]
fn answers_commands_for_an_unlisted_name_with_a_listed_key_at_once() {
    let venue = Venue::start();
    run_admin_command(&venue, "list-instrument --tick-size 0.01 --lot-size 1", NAMES[1], 0);
    let run_command = |arguments: &str, name, last_arguments: &[&str], exit_code| {
        let mut command = create_command(&format!("{arguments} --dir"));
        command.arg(venue.directory.path()).arg(name).args(last_arguments);
        capture_output(&mut command, exit_code).concat()
    };

    for (arguments, last_arguments) in [
        ("book", &[][..]),
        ("admin break-trade", &["1"]),
        ("admin cancel-order --session 1", &["1"]),
    ] {
        let error = run_command(arguments, NAMES[0], last_arguments, 1);

        let is_definite = error.contains("is not listed") || error.contains("has no open order");
        assert!(is_definite && !error.contains(" may "), "{error}");
    }
    run_command("book", NAMES[1], &[], 0);
}
