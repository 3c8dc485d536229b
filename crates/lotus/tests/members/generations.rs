//! What every kind of client sees after one backup is restored twice.

use crate::common::run_lotus;
use crate::quickfix::QuickFix;
use crate::venue::*;
use lotus_client::{
    Client, ClientError, SessionPosition, Start, Subscriber, SubscriberEvent, SubscriberOptions,
};
use lotus_types::{GenerationId, PartitionId, ReportKind, Side};
use serde_json::Value;
use std::path::Path;

fn get_partition() -> PartitionId {
    SYMBOL.get_partition(PARTITION_COUNT)
}

/// Stops `venue`, and starts a cluster from `backup`. It takes over the FIX engine's store.
fn restore_venue(venue: Venue, backup: &Path) -> Venue {
    venue.cluster.stop().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let command = format!("restore --from {} --unconfirmed-logins keep", backup.display());
    run_lotus(&command, directory.path(), 0);
    // The backup has only hashes, and a second restore no longer finds the original directory.
    let logins_file = &venue.cluster.get_config().logins_file;
    std::fs::copy(logins_file, directory.path().join("logins.csv")).unwrap();
    let store = venue.directory.path().join("store");
    if store.exists() {
        std::fs::rename(store, directory.path().join("store")).unwrap();
    }
    let venue = Venue::open(directory);
    venue.assert_output(&format!("order new buy AAPL 1 100 --session 3 {RETRIES}"), 3, "closed");
    venue.run_command("admin phase continuous", 0);
    venue
}

fn connect_at(
    venue: &Venue,
    session: usize,
    position: Option<SessionPosition>,
) -> Result<Client, String> {
    let mut options = venue.create_session_options(session, 1);
    options.cancel_on_disconnect = false;
    let mut client =
        Client::connect(options, position, TIMEOUT).map_err(|error| error.to_string())?;
    while !client.get_state().is_replay_complete() {
        client.receive(TIMEOUT).map_err(|error| error.to_string())?.expect("the replay ends");
    }
    Ok(client)
}

fn sell_shares(venue: &Venue, quantity: u64) {
    venue.run_command(&format!("order new sell AAPL {quantity} 100 --session 2 {RETRIES}"), 0);
}

/// Returns the report number and the sequence number of the next fill, which must have `expected_quantity`.
fn receive_fill(client: &mut Client, expected_quantity: u64) -> (u64, u64) {
    let report = receive_report(client);
    let ReportKind::Executed { sequence, quantity, .. } = report.kind else { panic!("{report:?}") };
    assert_eq!(quantity.0, expected_quantity);
    (report.number, sequence.0)
}

/// With clocks that went back, a lost generation can have had the numbers of `position`.
fn check_generation_ids(venue: &Venue, position: &SessionPosition) {
    let (partition, mut lost_position) = (get_partition(), position.clone());
    let index = usize::from(partition.0);
    let id = std::mem::replace(&mut lost_position.generation_ids[index], GenerationId(1));
    let error = connect_at(venue, 1, Some(lost_position)).map(drop).unwrap_err();
    assert!(error.contains("generation_id"), "{error}");

    let position_without_ids = SessionPosition { generation_ids: Vec::new(), ..position.clone() };
    let error = connect_at(venue, 1, Some(position_without_ids)).map(drop).unwrap_err();
    assert!(error.contains("generation_id"), "{error}");

    let mut subscriber = venue.connect_subscriber();
    let number = subscriber.fetch_snapshot(SYMBOL, TIMEOUT).unwrap().next_number - 2;
    // The snapshot has told this subscriber the id.
    for start in [Start::Number(number + 1), Start::After(number, id)] {
        subscriber.subscribe(partition, start).unwrap();
        while !matches!(
            subscriber.receive(TIMEOUT).unwrap().unwrap(),
            SubscriberEvent::Message { .. }
        ) {}
        assert_eq!(subscriber.get_state().find_generation_id(partition, number + 1), id);
    }
    let copy_number = position.last_report_numbers[index];
    for (command, expected) in [
        (format!("feed --from {}", number + 1), "lacks its generation id"),
        (format!("drop-copy --session 1 --from {copy_number}"), "lacks its generation id"),
        (format!("feed --transport soup --from {}", number + 1), "history changed"),
    ] {
        let command = format!("{command} --channel {partition} --count 1 --json");
        let text = venue.run_operator_command(&command, 1);
        assert!(text.contains(expected), "{command}: {text}");
        let text = venue.run_command(&format!("{command} --generation {id}"), 0);
        assert!(command.contains("soup") || text.contains(&id.to_string()), "{command}: {text}");
    }
    subscriber.subscribe(partition, Start::After(number, GenerationId(1))).unwrap();
    let mut results = std::iter::from_fn(|| subscriber.receive(TIMEOUT).transpose());
    let error = results.find_map(Result::err).unwrap().to_string();
    assert!(error.contains("the venue has lost"), "{error}");

    let path = venue.directory.path().join("trades.csv");
    venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
    assert!(std::fs::read_to_string(path).unwrap().contains(&format!(",AAPL@{id}#")));
    assert!(venue.compare_trade_files(1, "") > 0);
}

#[test]
fn refuses_every_position_of_a_lost_history_and_repeats_no_number() {
    let (mut venue, backup) = (Venue::start(), tempfile::tempdir().unwrap());
    let mut client = connect_at(&venue, 1, None).unwrap();
    submit_action(&mut client, create_order(1, Side::Buy, 100, "100"));
    let surviving_position = client.get_state().get_position().clone();
    venue.run_operator_command(&format!("backup --to {}", backup.path().display()), 0);
    sell_shares(&venue, 1);
    let mut lost_fill = receive_fill(&mut client, 1);
    let channel = format!("--channel {} --seconds 60", get_partition());

    for quantity in [2, 3] {
        client.log_out().unwrap();
        let mut lost_position = surviving_position.clone();
        lost_position.last_report_numbers[usize::from(get_partition().0)] = lost_fill.0;
        let lost_feed_number =
            venue.connect_subscriber().fetch_snapshot(SYMBOL, TIMEOUT).unwrap().next_number - 1;
        let first_itch_message = format!("feed --itch {channel} --from 1 --count 1");
        let lost_session = venue.run_command(&first_itch_message, 0)[..10].to_owned();

        venue = restore_venue(venue, backup.path());
        client = connect_at(&venue, 1, Some(surviving_position.clone())).unwrap();
        sell_shares(&venue, quantity);
        let fill = receive_fill(&mut client, quantity);
        assert!(fill.0 > lost_fill.0 && fill.1 > lost_fill.1, "{fill:?} after {lost_fill:?}");
        let position = client.log_out().unwrap().1;

        let error = connect_at(&venue, 1, Some(lost_position)).map(drop).unwrap_err();
        assert!(error.contains("reports after 1 are lost"), "{error}");
        check_generation_ids(&venue, &position);
        for (command, expected) in [
            (format!("feed --from {}", lost_feed_number + 1), "the venue has lost"),
            (format!("drop-copy --session 1 --from {}", lost_fill.0 + 1), "the venue has lost"),
            (format!("feed --transport soup --from {}", lost_feed_number + 1), "history changed"),
            (format!("feed --itch --day {} --from 1", &lost_session[5..]), "history changed"),
        ] {
            let text = venue.run_operator_command(&format!("{command} {channel} --timeout 60"), 1);
            assert!(text.contains(expected), "{command}: {text}");
        }
        assert_ne!(venue.run_command(&first_itch_message, 0)[..10], lost_session);
        let copies = venue
            .run_command(&format!("drop-copy --session 1 {channel} --today --count 2 --json"), 0);
        let get_number = |line| serde_json::from_str::<Value>(line).unwrap()["number"].clone();
        assert_eq!(Vec::from_iter(copies.lines().map(get_number)), [1, fill.0]);
        (client, lost_fill) = (connect_at(&venue, 1, Some(position)).unwrap(), fill);
    }

    venue.cluster.stop().unwrap();
    venue.run_operator_command("journal verify", 0);
    assert!(venue.run_operator_command("journal book AAPL --json", 0).contains("\"quantity\":97"));
}

/// Returns the quantities of today's trades of session 2 after `cursor`, and the last cursor.
fn poll_trades(venue: &Venue, mut cursor: u64) -> Result<(Vec<u64>, u64), ClientError> {
    let addresses = venue.cluster.get_config().list_feed_addresses();
    let options = SubscriberOptions::new(addresses, venue.get_credentials(2));
    let options = SubscriberOptions { is_drop_copy: true, ..options };
    let (mut subscriber, mut quantities) = (Subscriber::connect(options, TIMEOUT)?, Vec::new());
    loop {
        subscriber.subscribe(get_partition(), Start::Trades { day_number: 1, cursor })?;
        let page = loop {
            if let SubscriberEvent::Trades(page) = subscriber.receive(TIMEOUT)?.expect("a page") {
                break page;
            }
        };
        for trade in &page.trades {
            let ReportKind::Executed { quantity, .. } = trade.report.kind else { continue };
            quantities.push(quantity.0);
        }
        cursor = page.end.cursor;
        if page.end.is_last {
            return Ok((quantities, cursor));
        }
    }
}

/// Waits until the replica that answers has the trades of `expected`, and returns the cursor after them.
fn wait_for_trades(venue: &Venue, cursor: u64, expected: &[u64]) -> u64 {
    lotus_testing::retry_until_ok(|| match poll_trades(venue, cursor).unwrap() {
        (quantities, cursor) if quantities == expected => Ok(cursor),
        (quantities, _) => Err(format!("the trades are {quantities:?}")),
    })
}

#[test]
fn refuses_the_trade_cursor_of_a_lost_history_and_continues_a_surviving_one() {
    let (venue, backups) = (Venue::start(), tempfile::tempdir().unwrap());
    let backup = backups.path().join("backup");
    venue.run_command(&format!("order new buy AAPL 500 100 --session 1 {RETRIES}"), 0);
    sell_shares(&venue, 1);
    let surviving_cursor = wait_for_trades(&venue, 0, &[1]);
    venue.wait_until_replicated();
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    sell_shares(&venue, 2);
    let lost_cursor = wait_for_trades(&venue, surviving_cursor, &[2]);

    let venue = restore_venue(venue, &backup);
    sell_shares(&venue, 50);
    let new_cursor = wait_for_trades(&venue, surviving_cursor, &[50]);
    sell_shares(&venue, 60);

    wait_for_trades(&venue, new_cursor, &[60]);
    let error = format!("{:?}", poll_trades(&venue, lost_cursor).unwrap_err());
    assert!(error.contains("HistoryLost"), "{error}");
}

#[test]
fn tells_a_fix_member_of_a_restore_and_declares_no_acknowledged_order_void() {
    let (mut venue, backup) = (Venue::start(), tempfile::tempdir().unwrap());
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages("35=D|11=kept|55=AAPL|54=1|38=100|40=2|44=100|59=1", "150=0");
    venue.run_operator_command(&format!("backup --to {}", backup.path().display()), 0);
    let order = "35=D|55=AAPL|54=1|38=1|40=2|44=99";
    let lost_order = fix.exchange_messages(&format!("{order}|11=lost"), "150=0");
    sell_shares(&venue, 1);
    let lost_fill = fix.expect_message("150=F|11=kept|14=1");
    drop(fix);

    venue = restore_venue(venue, backup.path());
    sell_shares(&venue, 2);
    let mut fix = QuickFix::log_on(&venue);
    let (mut news_count, mut fill, mut is_lost_order_answered) = (0, None, false);
    while news_count < PARTITION_COUNT || fill.is_none() || !is_lost_order_answered {
        let message = fix.receive_message();
        match message[&35].as_str() {
            "B" => {
                assert_eq!(message[&148], "History changed");
                news_count += 1;
            }
            "j" => {
                assert_eq!(message[&380], "0", "{message:?}");
                is_lost_order_answered |= message[&379] == "lost";
            }
            _ if message[&150] == "F" => fill = Some(message),
            _ => assert_eq!(message[&11], "kept"),
        }
    }

    let fill = fill.unwrap();
    assert_eq!(fill[&14], "2");
    assert_eq!([&lost_fill, &fill].map(|report| report[&17].split('-').count()), [3, 4]);
    let new_order = fix.exchange_messages(&format!("{order}|11=new"), "150=0");
    assert_ne!(new_order[&37], lost_order[&37]);
    for tag in [17, 527] {
        let values = [&lost_order, &lost_fill, &fill, &new_order].map(|message| &message[&tag]);
        assert_eq!(std::collections::BTreeSet::from(values).len(), 4, "{values:?}");
    }
}

/// Returns the directory of the partition of `SYMBOL` in `backup`.
fn find_partition_copy(backup: &Path) -> std::path::PathBuf {
    let prefix = format!("partition-{}-", get_partition());
    let mut entries = std::fs::read_dir(backup).unwrap().map(Result::unwrap);
    let entry = entries.find(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    entry.expect("a backup has every partition").path()
}

/// Replaces the partition of `SYMBOL` in `backup` with that of `source`. The result has format 2,
/// because `lotus restore` rejects a mixed backup that has fingerprints.
fn replace_partition_copy(backup: &Path, source: &Path) {
    std::fs::remove_dir_all(find_partition_copy(backup)).unwrap();
    let copy = find_partition_copy(source);
    std::fs::rename(&copy, backup.join(copy.file_name().unwrap())).unwrap();
    let path = backup.join("backup.json");
    let mut description: serde_json::Map<String, serde_json::Value> =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    description.retain(|key, _| key != "checksum" && key != "fingerprints");
    description.insert("format_version".to_owned(), 2.into());
    std::fs::write(path, serde_json::to_vec(&description).unwrap()).unwrap();
}

/// The other partitions keep the session's checkpoint, which names the lost generation.
#[test]
fn continues_a_fix_member_from_a_lost_generation_through_two_later_ones() {
    let (mut venue, backups) = (Venue::start(), [(); 3].map(|()| tempfile::tempdir().unwrap()));
    let [old, mixed, last] = backups.each_ref().map(tempfile::TempDir::path);
    let back_up = |venue: &Venue, path: &Path| {
        venue.run_operator_command(&format!("backup --to {}", path.display()), 0);
    };
    QuickFix::log_on(&venue)
        .exchange_messages("35=D|11=kept|55=AAPL|54=1|38=100|40=2|44=100|59=1", "150=0");
    back_up(&venue, old);
    venue.wait_until_replicated();
    (0..2).for_each(|node| venue.cluster.cut_power(node).unwrap());
    venue.cluster.start_node(1).unwrap();
    venue.wait_for_status(|status| {
        status.iterate_groups().all(|group| group.replicas.iter().any(|it| it.can_resume_without))
    });
    let options = format!("--partition {} --accept-data-loss --unconfirmed keep", get_partition());
    venue.run_operator_command(
        &format!("admin force-recovery {options} --was-resumed-without no"),
        0,
    );
    venue.run_operator_command("admin resume-without 0 --disks-are-current", 0);
    venue.cluster.start_node(0).unwrap();
    venue.wait_until_replicated();
    let mut fix = QuickFix::log_on(&venue);
    while fix.receive_message()[&35] != "B" {}
    // The venue confirms a position a second after its first message.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    drop(fix);
    back_up(&venue, mixed);
    replace_partition_copy(mixed, old);
    venue = restore_venue(venue, mixed);
    sell_shares(&venue, 2);
    back_up(&venue, last);
    venue = restore_venue(venue, last);
    sell_shares(&venue, 3);

    let mut fix = QuickFix::log_on(&venue);

    let name = format!("partition {} ", get_partition());
    let events = std::iter::repeat_with(|| fix.receive_message()).filter_map(|message| {
        let is_news = message[&35] == "B" && message[&58].contains(&name);
        let is_fill = message.get(&150).is_some_and(|kind| kind == "F");
        (is_news || is_fill).then(|| message[if is_news { &148 } else { &32 }].clone())
    });
    assert_eq!(Vec::from_iter(events.take(4)), ["History changed", "2", "History changed", "3"]);
}

#[test]
fn tells_a_fix_member_of_a_restore_whose_day_has_expired() {
    let (mut venue, backup) = (Venue::start_without_retained_days(), tempfile::tempdir().unwrap());
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 1, "100"));
    venue.run_operator_command(&format!("backup --to {}", backup.path().display()), 0);
    venue = restore_venue(venue, backup.path());
    submit_action(&mut connect_at(&venue, 0, None).unwrap(), create_order(2, Side::Buy, 1, "100"));
    venue.remove_all_reports();

    let mut fix = QuickFix::log_on(&venue);

    let name = format!("partition {} ", get_partition());
    let news = std::iter::repeat_with(|| fix.receive_message());
    let mut headlines =
        news.filter(|news| news[&58].contains(&name)).map(|news| news[&148].clone());
    for expected in ["Reports expired", "History changed", "Reports expired"] {
        assert_eq!(headlines.next().unwrap(), expected);
    }
}

#[test]
fn breaks_a_trade_from_before_a_restore() {
    let (mut venue, backup) = (Venue::start(), tempfile::tempdir().unwrap());
    let mut client = connect_at(&venue, 1, None).unwrap();
    submit_action(&mut client, create_order(1, Side::Buy, 100, "100"));
    sell_shares(&venue, 1);
    let (_, sequence) = receive_fill(&mut client, 1);
    venue.run_operator_command(&format!("backup --to {}", backup.path().display()), 0);
    venue = restore_venue(venue, backup.path());

    let mut client = connect_at(&venue, 1, None).unwrap();
    sell_shares(&venue, 2);
    receive_fill(&mut client, 2);

    venue.run_operator_command(&format!("admin break-trade AAPL {sequence}"), 0);

    let report = receive_report(&mut client);
    let ReportKind::TradeBroken(execution) = report.kind else { panic!("{report:?}") };
    assert_eq!((execution.trade_sequence.0, execution.remaining_quantity.0), (sequence, 97));
    let path = backup.path().join("trades.csv");
    venue.run_operator_command(&format!("admin trade-file --day 1 {}", path.display()), 0);
    let text = std::fs::read_to_string(path).unwrap();
    let quantities = Vec::from_iter(text.lines().map(|row| row.split(',').nth(5).unwrap()));
    assert_eq!(quantities, ["quantity", "2", "2"]);
}
