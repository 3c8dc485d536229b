use super::*;
use crate::AdminClient;
use serde_json::json;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::time::Duration;

const LONG_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the last page of the queried day, which has no report.
fn create_page(cluster_id: &str, query: TradeQuery, may_lag: bool) -> serde_json::Value {
    json!({
        "day_number": query.day_number,
        "history": { "cluster_id": cluster_id, "first_day_end": null, "generations": [], "day_number": 1 },
        "page": { "sides": [], "next_index": null, "last_index": 0, "has_day_ended": query.day_number == 1 },
        "may_lag": may_lag,
    })
}

/// Starts a node of four partitions. An error of `answer` is the text of status 503.
fn start_node(answer: fn(u16, TradeQuery) -> Result<serde_json::Value, String>) -> AdminClient {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = create_client(&listener);
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut reader = BufReader::new(&stream);
            let lines = reader.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let result = match head[0].split(' ').nth(1).unwrap().strip_prefix("/stream/") {
                None => Ok(json!(4)),
                Some(id) => {
                    let mut queries = serde_json::Deserializer::from_reader(reader).into_iter();
                    answer(id.parse().unwrap(), queries.next().unwrap().unwrap())
                }
            };
            let (status, body) = result.map_or_else(|text| (503, text), |it| (200, it.to_string()));
            _ = write!(
                stream,
                "HTTP/1.1 {status} -\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    client
}

fn create_client(listener: &TcpListener) -> AdminClient {
    let secret = lotus_config::generate_secret();
    AdminClient::new(listener.local_addr().unwrap(), secret, Default::default())
        .with_timeout(LONG_TIMEOUT)
}

/// Returns the sorted partitions of the first `count` events, and the warnings until then.
fn read_events(reader: &mut StreamReader, count: usize) -> Result<(Vec<u16>, Vec<String>)> {
    let (mut partitions, mut warnings) = (Vec::new(), Vec::new());
    let start = std::time::Instant::now();
    while partitions.len() < count {
        assert!(start.elapsed() < LONG_TIMEOUT / 10, "only {partitions:?} have events");
        warnings.extend(reader.poll_events(|partition, _, _| {
            partitions.push(partition.0);
            Ok(true)
        })?);
    }
    partitions.sort_unstable();
    Ok((partitions, warnings))
}

#[test]
fn reads_the_other_partitions_beside_a_paused_node_and_a_stopped_partition() {
    let paused_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = start_node(|partition, query| match partition {
        0 => Err("no current replica".to_owned()),
        _ => Ok(create_page("a", query, false)),
    });
    let clients = vec![create_client(&paused_listener), node];
    let mut reader = StreamReader::connect(clients, false, LONG_TIMEOUT).unwrap();

    reader.start_at_day(None).unwrap();

    assert_eq!(read_events(&mut reader, 3).unwrap().0, [1, 2, 3]);
}

#[test]
fn warns_of_a_stopped_partition_but_fails_for_a_history_that_cannot_be_read() {
    let nodes = [
        start_node(|partition, query| match partition {
            0 => Err("no current replica".to_owned()),
            _ => Ok(create_page("a", query, false)),
        }),
        start_node(|partition, query| match partition {
            0 => Err(format!("{REPLAY_ERROR_PREFIX}: expired")),
            _ => Ok(create_page("a", query, false)),
        }),
        start_node(|_, _| Err("no current replica".to_owned())),
    ];

    let results = crate::map_concurrently(nodes, |node| {
        let mut reader = StreamReader::connect(vec![node], false, Duration::from_secs(2)).unwrap();
        reader.start_at_day(Some(1)).unwrap();
        let mut results = std::iter::repeat_with(|| reader.poll_events(|_, _, _| Ok(true)));
        results.find_map(Result::transpose).unwrap().is_ok()
    });

    assert_eq!(results, [true, false, false]);
}

#[test]
fn takes_only_the_leader_of_another_site_for_proof_of_a_discarded_report() {
    let old_node = start_node(|_, query| Ok(create_page("old", query, false)));
    let mut reader = StreamReader::connect(vec![old_node], false, LONG_TIMEOUT).unwrap();
    reader.start_at_day(None).unwrap();
    let mut cursors = reader.list_cursors();
    let cursor = &mut cursors[0];
    cursor.last_report = Some((cursor.position, (7, SessionId(1), 1, Timestamp(1))));
    let mut reader = PartitionReader::new(PartitionId(0), false, cursor.clone());
    let mut handle_page = |may_lag| {
        let page = serde_json::from_value(create_page("new", reader.create_query(), may_lag))?;
        reader.check_replica(&page)?;
        reader.handle_page(page, |_, _| unreachable!("the page is of another history"))
    };

    let results = [true, false, true, false]
        .map(|it| format!("{:?}", handle_page(it).map_err(|it| it.to_string())));

    for (actual, expected) in results.iter().zip(["may lag", "Ok(true)", "may lag", "discarded"]) {
        assert!(actual.contains(expected), "{results:?}");
    }
}
