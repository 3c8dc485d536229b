//! Changes to instruments, firms and logins while the venue runs.

use crate::protection::receive_copy;
use crate::venue::*;
use lotus_client::*;
use lotus_protocol::LogoutReason;
use lotus_types::*;

fn assert_revoked<Event>(mut receive: impl FnMut() -> Result<Option<Event>, ClientError>) {
    loop {
        match receive() {
            Err(ClientError::Stopped(DisconnectReason::Logout { reason, .. })) => {
                // A subscriber on a busy machine may have been changing its replica.
                return assert!(matches!(
                    reason,
                    LogoutReason::Revoked | LogoutReason::BadCredentials
                ));
            }
            result => assert!(result.unwrap().is_some(), "the connection stayed open"),
        }
    }
}

#[test]
fn lists_adds_and_revokes_while_running_and_remembers_it() {
    let venue = Venue::start();
    let directory = venue.directory.path().display();
    venue.assert_output("order new buy NEW 10 5", 3, "not listed");
    venue.assert_output("admin list-instrument NEW --tick-size 0 --lot-size 10", 1, "tick_size");
    venue.run_command("admin list-instrument NEW --tick-size 0.5 --lot-size 10", 0);
    venue.run_command("admin list-instrument AAPL --tick-size 1 --lot-size 1", 0);
    venue.assert_output("admin add-firm 1 Other", 1, "firm 1 exists");
    venue.run_command("admin add-firm 7 =Seven", 0);
    let reuse = format!("admin add-login 1 --firm 7 --secret-file {directory}/unused.secret");
    venue.assert_output(&reuse, 1, "session 1 exists");
    let first_secret = venue.add_login(70, 7);
    venue.run_command(&format!("order new buy NEW 10 5.5 --order-id 1 {first_secret}"), 0);
    let second_secret = format!("--secret-file {directory}/second.secret");
    venue.run_command(&format!("admin replace-secret 70 {second_secret}"), 0);

    for (session, command) in [(1, "admin revoke-login 1"), (2, "admin revoke-firm 2")] {
        let (mut client, mut drop_copy) =
            (venue.connect_client(session, session), venue.connect_drop_copy(session));
        let accepted = submit_action(&mut client, create_order(1, Side::Buy, 10, "99"));
        assert_eq!((receive_copy(&mut drop_copy).report, venue.count_orders()), (accepted, 1));
        venue.run_command(command, 0);
        assert_revoked(|| client.receive(TIMEOUT));
        assert_revoked(|| drop_copy.receive(TIMEOUT));
        venue.assert_output("admin mass-cancel --symbol AAPL", 0, "Canceled 0 orders");
    }

    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    for login in ["--session 1", "--session 2", &first_secret] {
        venue.assert_output(&format!("order status NEW 1 {login}"), 1, "the secret is wrong");
    }
    venue.assert_output(&format!("order status NEW 1 --session 70 {second_secret}"), 0, "10 open");
    venue.assert_output("order new buy AAPL 1 99.5", 3, "tick size");
    venue.assert_output("admin instruments", 0, "\nAAPL,1.00,1\nNEW,0.50,10\n");
    venue.assert_output("admin firms", 0, "\n7,'=Seven,active,");
    venue.run_command("admin restore-firm 2", 0);
    venue.run_command("order new buy AAPL 1 99 --session 2", 0);

    let exported = venue.run_command("admin export-reference", 0);
    let secret = std::fs::read_to_string(format!("{directory}/second.secret")).unwrap();
    assert!(!exported.contains(secret.trim()));
    std::fs::write(format!("{directory}/reference.json"), exported).unwrap();
    let other = Venue::start();
    other.run_command(&format!("admin import-reference {directory}/reference.json"), 0);
    other.assert_output("admin logins", 0, "\n1,1,revoked\n2,2,active\n3,3,active\n70,7,active\n");
    other.run_command(&format!("order new buy NEW 10 5 --session 70 {second_secret}"), 0);
}
