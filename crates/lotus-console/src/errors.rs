//! Turns the failure of an admin API call into a sentence for the operator.

/// `error` is the text of an error and its causes. What precedes a failed call is kept, because it
/// can say that the outcome is in doubt.
pub(crate) fn describe_error(error: &str) -> String {
    let index = ["GET /", "POST /"].into_iter().filter_map(|call| error.find(call)).min();
    let (context, call) = error.split_at(index.unwrap_or(error.len()));
    match call.split_once(" failed: ") {
        Some((_, cause)) => format!("{context}{}", describe_cause(cause)),
        None => error.to_owned(),
    }
}

fn describe_cause(cause: &str) -> String {
    match cause.strip_prefix("HTTP ").and_then(|response| response.split_once(": ")) {
        Some((status, _)) if status.starts_with("401") => {
            "The node does not accept this console's admin secret.".to_owned()
        }
        Some((_, message)) => format!("The node declined the request: {message}."),
        None if cause.contains("refused") => {
            "The node is not running: its address refused the connection.".to_owned()
        }
        None if cause.contains("certificate") => {
            format!("The node's TLS setup is faulty: {cause}.")
        }
        None => "The node does not answer. It may be paused, overloaded or cut off.".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_admin::AdminClient;
    use std::time::Duration;

    #[test]
    fn replaces_only_the_errors_of_calls() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let secret = lotus_config::generate_secret();
        let client = AdminClient::new(listener.local_addr().unwrap(), secret, Default::default());
        let result = client.with_timeout(Duration::from_millis(20)).get_json::<()>("/status");
        let timeout = format!("{:#}", result.unwrap_err());
        let rejection = "POST /faults at 127.0.0.1:1 failed: HTTP 404 Not Found: no such process";

        assert!(describe_error(&timeout).starts_with("The node does not answer"), "{timeout}");
        assert_eq!(describe_error(rejection), "The node declined the request: no such process.");
        assert_eq!(describe_error("the symbol X is not listed"), "the symbol X is not listed");
    }
}
