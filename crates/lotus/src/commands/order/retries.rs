//! Repeats a request that had no effect, but never sends an order long after it was typed.

use super::Arguments;
use lotus_client::{Client, ClientError, Outcome};
use lotus_types::{Action, RefuseReason, Symbol};
use std::time::{Duration, Instant};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_DOUBLING_COUNT: u32 = 5;
/// The time for a login, including an attempt at a gateway that does not respond.
const LOGIN_DURATION: Duration = Duration::from_secs(1);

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
    let limit = compute_send_limit(arguments.retry_count, client.get_state().get_order_deadline());
    let mut attempt_indexes = 0..arguments.retry_count;
    loop {
        let age = start_time.elapsed();
        if age > limit && !action.is_cancel() {
            eprintln!("not sent: the command started {age:.1?} ago, and the limit is {limit:.1?}");
            let reason = RefuseReason::DeadlineExpired;
            return Ok(Outcome::Refused { reason, retry_after: Duration::ZERO });
        }
        let outcome = client.submit(symbol, action, arguments.connection.timeout)?;
        let Some(attempt_index) = attempt_indexes.next() else { return Ok(outcome) };
        let (cause, retry_after) = match outcome {
            Outcome::Refused { reason, retry_after } => (reason.to_string(), retry_after),
            Outcome::Voided => ("the connection ended".to_owned(), Duration::ZERO),
            _ => return Ok(outcome),
        };
        eprintln!("refused, retrying: {cause}");
        std::thread::sleep(retry_after.max(get_retry_delay(attempt_index)));
    }
}
