//! Measures an echo process on the driver over loopback: its CPU use, the round trip, how old
//! a request appears when it is handled, and how many requests are dated after their `send` returned.
//!
//! Run it with `cargo bench -p lotus-driver`.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use lotus_driver::{Driver, DriverOptions};
use lotus_runtime::{Context, ExitReason, Listener, Outcome, Process, Socket};
use rustix::time::{ClockId, clock_gettime};

const RUN_DURATION: Duration = Duration::from_secs(3);
const MESSAGE: [u8; 64] = [7; 64];

struct Echo {
    listener: Listener,
    socket: Option<Socket>,
    /// When each request was handled, and how old it then appeared.
    ages: Vec<(Instant, Duration)>,
}

impl Process for Echo {
    type Message = std::convert::Infallible;

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.socket = self.listener.accept().or(self.socket.take());
        let Some(socket) = self.socket.as_ref().filter(|socket| socket.get_input_length() > 0)
        else {
            return Ok(());
        };
        self.ages.push((
            Instant::now(),
            context.get_system().refresh_time() - socket.get_arrival_time(),
        ));
        let mut result = Ok(());
        socket.read_with(|input| {
            result = socket.write_with(|output| output.extend_from_slice(input));
            input.len()
        });
        result.map_err(ExitReason::from_error)
    }
}

/// Sends one request at a time, `interval` apart, and returns when each was sent and its round trip.
fn run_client(address: SocketAddr, interval: Duration) -> Vec<(Instant, Duration)> {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_nonblocking(true).unwrap();
    let (start, mut round_trips) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN_DURATION {
        thread::sleep(interval);
        let (send_time, mut reply) = (Instant::now(), [0; MESSAGE.len()]);
        stream.write_all(&MESSAGE).unwrap();
        let sent_time = Instant::now();
        while stream.read(&mut reply).is_err() {}
        round_trips.push((sent_time, send_time.elapsed()));
        assert_eq!(reply, MESSAGE);
    }
    round_trips
}

fn format_percentiles(samples: &[(Instant, Duration)]) -> String {
    let mut samples: Vec<_> = samples.iter().map(|sample| sample.1).collect();
    samples.sort();
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].as_micros());
    format!("p50 {p50:4} us, p99 {p99:4} us")
}

fn measure_echo(busy_poll: bool, interval: Duration) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
    let mut driver = Driver::new(DriverOptions { busy_poll, ..Default::default() }).unwrap();
    let root = driver.get_runtime().get_root_supervisor();
    let echo = root.get_system().create_address("echo", Default::default());
    let listener = root.get_system().get_network().listen(address, echo.get_waker());
    root.start_temporary_child(&echo, Echo { listener, socket: None, ages: Vec::new() });
    driver.run_iteration().unwrap();
    assert_eq!(driver.get_runtime().get_exit_reason(), None);

    let (start, start_cpu_time) = (Instant::now(), get_cpu_time());
    let client = thread::spawn(move || run_client(address, interval));
    while !client.is_finished() {
        driver.run_iteration().unwrap();
    }
    let cpu_percent = (get_cpu_time() - start_cpu_time).div_duration_f64(start.elapsed()) * 100.0;
    let round_trips = client.join().unwrap();
    let ages = echo.call(|echo, _| std::mem::take(&mut echo.ages)).unwrap();
    let errors = (ages.iter().zip(&round_trips)).filter_map(|(&(time, age), &(sent_time, _))| {
        (time - age).checked_duration_since(sent_time)
    });
    println!("busy_poll {busy_poll}, interval {interval:?}: CPU {cpu_percent:.1}%");
    println!(
        "  round trip {}; age {}",
        format_percentiles(&round_trips),
        format_percentiles(&ages)
    );
    let (error_count, max_error) = (errors.clone().count(), errors.max().unwrap_or_default());
    println!("  {error_count} of {} dated late, by at most {max_error:?}", ages.len());
}

fn main() {
    for interval in [Duration::from_micros(9300), Duration::from_micros(100)] {
        measure_echo(false, interval);
        measure_echo(true, interval);
    }
}
