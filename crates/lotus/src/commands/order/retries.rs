//! Repeats a request that had no effect, but never sends an order long after it was typed.

use super::Arguments;
use crate::output::print_diagnostic;
use lotus_client::{Client, ClientError, Outcome, SessionEvent};
use lotus_types::{Action, PartitionId, RefuseReason, Symbol};
use std::time::{Duration, Instant};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_DOUBLING_COUNT: u32 = 5;
/// The time for a login, including an attempt at a gateway that does not respond.
const LOGIN_DURATION: Duration = Duration::from_secs(1);
/// A replay is making progress while its reports are at most this far apart.
const MAX_REPLAY_PAUSE: Duration = Duration::from_millis(500);

fn get_retry_delay(attempt_index: u32) -> Duration {
    FIRST_RETRY_DELAY * (1 << attempt_index.min(MAX_DOUBLING_COUNT))
}

/// Returns how long after the start of the command an order may still be sent.
fn compute_send_limit(retry_count: u32, order_deadline: Duration) -> Duration {
    let early_delays: Duration =
        (0..retry_count.min(MAX_DOUBLING_COUNT)).map(get_retry_delay).sum();
    let late_delays = get_retry_delay(retry_count) * retry_count.saturating_sub(MAX_DOUBLING_COUNT);
    LOGIN_DURATION.max(order_deadline) + early_delays + late_delays
}

pub(super) fn submit_with_retries(
    client: &mut Client,
    symbol: Symbol,
    action: Action,
    arguments: &Arguments,
    start_time: Instant,
) -> Result<Outcome, ClientError> {
    let order_deadline = client.get_state().get_order_deadline();
    let mut limit = compute_send_limit(arguments.retry_count, order_deadline);
    let partition = symbol.get_partition(client.get_partition_count());
    let mut attempt_index = 0;
    loop {
        let age = start_time.elapsed();
        if age > limit && !action.is_cancel() {
            print_diagnostic(format_args!(
                "not sent: the command started {age:.1?} ago, and the limit is {limit:.1?}"
            ));
            let reason = RefuseReason::DeadlineExpired;
            return Ok(Outcome::Refused { reason, retry_after: Duration::ZERO });
        }
        let outcome = client.submit(symbol, action, arguments.connection.timeout)?;
        let (cause, retry_after) = match outcome {
            Outcome::Refused { reason, retry_after } => (reason.to_string(), retry_after),
            Outcome::Voided => ("the connection ended".to_owned(), Duration::ZERO),
            _ => return Ok(outcome),
        };
        let (can_retry, mut delay) = (attempt_index < arguments.retry_count, Duration::ZERO);
        if can_retry {
            print_diagnostic(format_args!("refused, retrying: {cause}"));
            delay = retry_after.max(get_retry_delay(attempt_index));
        }
        let attempt_duration = (start_time.elapsed() - age).min(2 * order_deadline);
        // The gateway holds orders during the replay, which therefore uses neither time nor a retry.
        match wait_before_retry(client, partition, delay)? {
            Some(replay_duration) => limit += attempt_duration + replay_duration,
            None if can_retry => attempt_index += 1,
            None => return Ok(outcome),
        }
    }
}

/// Discards events for `delay`, and for as long as `partition` waits for a replay that makes
/// progress. Returns the duration of that progress, if there was any.
fn wait_before_retry(
    client: &mut Client,
    partition: PartitionId,
    delay: Duration,
) -> Result<Option<Duration>, ClientError> {
    let start_time = Instant::now();
    let (mut progress_time, mut replay_duration) = (start_time, None);
    loop {
        let is_replaying = !client.get_state().is_partition_replayed(partition);
        let mut timeout = delay.saturating_sub(start_time.elapsed());
        if !is_replaying && timeout.is_zero() {
            return Ok(replay_duration);
        } else if is_replaying && replay_duration.is_some() {
            timeout = timeout.max(MAX_REPLAY_PAUSE.saturating_sub(progress_time.elapsed()));
        }
        match client.receive(timeout)? {
            None => return Ok(replay_duration),
            // The replays of all partitions share one rate limit.
            Some(SessionEvent::Report { partition: source, .. })
                if is_replaying && !client.get_state().is_partition_replayed(source) =>
            {
                let previous_time = std::mem::replace(&mut progress_time, Instant::now());
                *replay_duration.get_or_insert_default() +=
                    (progress_time - previous_time).min(MAX_REPLAY_PAUSE);
            }
            Some(_) => {}
        }
    }
}
