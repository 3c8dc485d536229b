//! Several drivers of one process.

use std::io::Write;
use std::net::TcpStream;
use std::time::Instant;

use lotus_driver::{Driver, DriverOptions};
use lotus_runtime::{Listener, Socket, Waker, create_channel};

use crate::fixture::{Fixture, TIMEOUT, read_all, read_available};

struct Shard {
    driver: Driver,
    listener: Listener,
    sockets: Vec<Socket>,
}

/// Returns two shards that listen on the returned port.
fn start_shards(options: DriverOptions) -> ([Shard; 2], crate::fixture::ReservedPort) {
    let Fixture { driver, listener, port, .. } = Fixture::with_options(options);
    let mut second = driver.create_shard().unwrap().start().unwrap();
    let network = second.get_runtime().get_system().get_network();
    let second_listener = network.listen(port.address, Waker::noop());
    second.run_iteration().unwrap();
    let create_shard = |(driver, listener)| Shard { driver, listener, sockets: Vec::new() };
    ([(driver, listener), (second, second_listener)].map(create_shard), port)
}

/// Runs `shards` in turn until `condition` holds for their number of accepted connections.
fn run_until(shards: &mut [Shard], mut condition: impl FnMut(usize) -> bool) {
    let start = Instant::now();
    while !condition(shards.iter().map(|shard| shard.sockets.len()).sum()) {
        assert!(start.elapsed() < TIMEOUT, "the condition is false after {TIMEOUT:?}");
        for Shard { driver, listener, sockets } in shards.iter_mut() {
            driver.run_iteration().unwrap();
            sockets.extend(std::iter::from_fn(|| listener.accept()));
        }
    }
}

#[test]
fn deals_each_connection_to_the_shard_with_the_fewest() {
    let (mut shards, port) = start_shards(DriverOptions::default());
    let mut clients = Vec::new();

    for count in 1..=10 {
        clients.push(TcpStream::connect(port.address).unwrap());
        run_until(&mut shards, |accepted_count| accepted_count == count);
    }

    assert_eq!(shards.each_ref().map(|shard| shard.sockets.len()), [5, 5]);
}

#[test]
fn accepts_connections_while_the_shard_with_the_fewest_is_stalled() {
    let (mut shards, port) = start_shards(DriverOptions::default());

    let _clients = [(); 3].map(|()| TcpStream::connect(port.address).unwrap());

    run_until(&mut shards[..1], |accepted_count| accepted_count == 3);
}

#[test]
fn keeps_listening_until_the_last_shard_stops() {
    let ([first, second], port) = start_shards(DriverOptions::default());
    drop(first);
    let mut shards = [second];

    let _client = TcpStream::connect(port.address).unwrap();
    run_until(&mut shards, |accepted_count| accepted_count == 1);

    drop(shards);
    assert!(TcpStream::connect(port.address).is_err());
}

#[test]
fn applies_the_connection_limit_to_all_shards_together() {
    let (mut shards, port) =
        start_shards(DriverOptions { max_connections: Some(4), ..Default::default() });
    let _clients = [(); 4].map(|()| TcpStream::connect(port.address).unwrap());
    run_until(&mut shards, |accepted_count| accepted_count == 4);
    let sockets = shards.iter().flat_map(|shard| &shard.sockets);
    sockets.zip(0..).for_each(|(socket, account)| socket.set_authenticated(account));

    let excess = TcpStream::connect(port.address).unwrap();

    run_until(&mut shards, |_| read_available(&excess, &mut Vec::new()));
    assert_eq!(shards.iter().map(|shard| shard.sockets.len()).sum::<usize>(), 4);
}

#[test]
fn displaces_an_idle_connection_of_another_shard_at_the_limit() {
    let (mut shards, port) =
        start_shards(DriverOptions { max_connections: Some(4), ..Default::default() });
    let idle_clients = [(); 4].map(|()| TcpStream::connect(port.address).unwrap());
    run_until(&mut shards[..1], |accepted_count| accepted_count == 4);

    let client = TcpStream::connect(port.address).unwrap();

    // The shard with the fewest connections, which has none to close, is told first.
    shards.reverse();
    let is_closed = |stream| read_available(stream, &mut Vec::new());
    run_until(&mut shards, |_| is_closed(&client) || is_closed(&idle_clients[0]));
    assert!(!is_closed(&client));
}

#[test]
fn passes_batches_between_the_threads_of_two_shards() {
    let mut fixture = Fixture::new();
    let ((requests, request_receiver), (response_sender, responses)) =
        (create_channel::<Vec<u32>>(), create_channel::<Vec<u32>>());
    let shard = fixture.driver.create_shard().unwrap();
    let thread = std::thread::spawn(move || {
        let mut driver = shard.start().unwrap();
        let system = driver.get_runtime().get_system().clone();
        let (inbox, outbox) =
            (request_receiver.attach(&system, Waker::noop()), response_sender.attach(&system));
        for _ in 0..100 {
            let batch = std::iter::repeat_with(|| {
                driver.run_iteration().map(|()| inbox.take_batch()).unwrap()
            })
            .flatten()
            .next();
            outbox.write(|output| output.extend(batch.unwrap()));
        }
        driver.shut_down();
    });
    let (outbox, inbox) =
        (requests.attach(&fixture.system), responses.attach(&fixture.system, Waker::noop()));

    for number in 0..100 {
        outbox.write(|batch| batch.push(number));
        fixture.run_until(|| {
            inbox.take_batch().inspect(|batch| assert_eq!(*batch, [number])).is_some()
        });
    }

    thread.join().unwrap();
}

/// Unread connections count as unauthenticated, and a login storm would evict them.
#[test]
fn reads_new_connections_as_fast_as_it_accepts_them_when_peers_have_priority() {
    let mut fixture = Fixture::new();
    fixture.driver.prioritize_peers(2);
    let clients = [(); 64].map(|()| TcpStream::connect(fixture.port.address).unwrap());
    clients.iter().for_each(|mut client| client.write_all(&[1]).unwrap());
    let (mut accepted_count, mut unread_sockets, start) = (0, Vec::new(), Instant::now());

    while accepted_count < clients.len() {
        assert!(start.elapsed() < TIMEOUT, "{accepted_count} connections after {TIMEOUT:?}");
        fixture.driver.run_iteration().unwrap();
        let sockets = std::iter::from_fn(|| fixture.listener.accept());
        unread_sockets.extend(sockets.inspect(|_| accepted_count += 1));
        unread_sockets.retain(|socket| read_all(socket).is_empty());
    }

    assert!(unread_sockets.len() < 16, "{} connections are unread", unread_sockets.len());
}
