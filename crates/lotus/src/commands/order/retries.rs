//! Repeats a request that had no effect, but never sends an order long after it was typed.

use super::Arguments;
use crate::output::print_diagnostic;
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
    let order_deadline = client.get_state().get_order_deadline();
    let limit = compute_send_limit(arguments.retry_count, order_deadline);
    let timeout = arguments.connection.timeout;
    // Half of the time is left for the attempts, whose refusals then name an unavailable partition.
    let start_timeout = if action.is_cancel() { timeout } else { timeout.min(limit / 2) };
    match client.wait_for_start(Some(symbol), start_timeout) {
        Ok(()) | Err(ClientError::Timeout { .. }) => {}
        Err(error) => return Err(error),
    }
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
        let outcome = match &arguments.command {
            super::Command::Quotes(command) if let Some(entry) = command.create_entry() => {
                client.submit_quotes(&[entry], timeout)?
            }
            _ => client.submit(symbol, action, timeout)?,
        };
        let (cause, retry_after) = match outcome {
            Outcome::Refused { reason: RefuseReason::AmbiguousOrderId, .. } => return Ok(outcome),
            Outcome::Refused { reason, retry_after } => (reason.to_string(), retry_after),
            Outcome::Voided => ("the connection ended".to_owned(), Duration::ZERO),
            _ => return Ok(outcome),
        };
        if attempt_index == arguments.retry_count {
            return Ok(outcome);
        }
        print_diagnostic(format_args!("refused, retrying: {cause}"));
        let retry_time = Instant::now() + retry_after.max(get_retry_delay(attempt_index));
        while let Some(delay) = retry_time.checked_duration_since(Instant::now()) {
            client.receive(delay)?;
        }
        attempt_index += 1;
    }
}
