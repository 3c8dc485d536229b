//! Sessions. A browser exchanges the admin secret for a token that only this console accepts, and
//! sends it in a header. There is no cookie, so a request that another site causes has no
//! credential, whether it is cross-origin or reaches this port through a rebound DNS name.

use crate::{ApiError, Console, lock_mutex};
use axum::Json;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use lotus_types::Secret;
use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A session ends when it has been unused for this long.
const IDLE_TIMEOUT: Duration = Duration::from_hours(8);
/// A further login ends the session that was used least recently.
const MAX_SESSION_COUNT: usize = 256;

/// Tokens and the times of their last use, oldest first.
#[derive(Default)]
pub(crate) struct Sessions(Mutex<VecDeque<(Secret, Instant)>>);

impl Sessions {
    pub fn create_session(&self, now: Instant) -> Secret {
        let (token, mut sessions) = (lotus_config::generate_secret(), lock_mutex(&self.0));
        if sessions.len() == MAX_SESSION_COUNT {
            sessions.pop_front();
        }
        sessions.push_back((token, now));
        token
    }

    /// Returns whether `token` belongs to a session, whose timeout then starts again.
    fn renew_session(&self, token: Secret, now: Instant) -> bool {
        let mut sessions = lock_mutex(&self.0);
        sessions.retain(|&(_, last_use)| now - last_use < IDLE_TIMEOUT);
        let Some(index) = sessions.iter().position(|session| session.0 == token) else {
            return false;
        };
        sessions.remove(index);
        sessions.push_back((token, now));
        true
    }
}

/// Returns the bearer token of the `Authorization` header, if it has the form of a secret.
pub fn parse_bearer_token(headers: &HeaderMap) -> Option<Secret> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    token.trim().parse().ok().filter(|_| scheme.eq_ignore_ascii_case("Bearer"))
}

pub(crate) async fn log_in(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
) -> Result<Json<String>, ApiError> {
    let token = parse_bearer_token(&headers);
    if !console.config.admin_secret.iterate_accepted().any(|secret| Some(secret) == token) {
        return Err((StatusCode::UNAUTHORIZED, "That is not this cluster's admin secret.".into()));
    }
    tracing::info!("an operator logged in to the console");
    Ok(Json(console.create_session().expose_hex()))
}

pub(crate) async fn log_out(State(console): State<Arc<Console>>, headers: HeaderMap) -> Json<()> {
    let token = parse_bearer_token(&headers);
    lock_mutex(&console.sessions.0).retain(|session| Some(session.0) != token);
    Json(())
}

pub(crate) async fn require_session(
    State(console): State<Arc<Console>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token = parse_bearer_token(request.headers());
    if !token.is_some_and(|token| console.sessions.renew_session(token, Instant::now())) {
        return Err((StatusCode::UNAUTHORIZED, "The session has ended. Log in again.".into()));
    }
    Ok(next.run(request).await)
}

/// A second defence besides the token. It refuses API calls that the browser attributes to another
/// site and, on loopback, any DNS name other than `localhost`.
pub(crate) async fn check_origin(
    State(console): State<Arc<Console>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let headers = request.headers();
    let is_cross_site = headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin");
    if is_cross_site && request.method() != Method::GET {
        return Err((StatusCode::FORBIDDEN, "Requests from other sites are refused.".into()));
    }
    if console.address.ip().is_loopback() && !has_literal_host(headers) {
        return Err((StatusCode::FORBIDDEN, "Use localhost or an IP address in the URL.".into()));
    }
    Ok(next.run(request).await)
}

fn has_literal_host(headers: &HeaderMap) -> bool {
    let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    host.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_a_session_that_is_idle_or_least_recently_used() {
        let (sessions, start) = (Sessions::default(), Instant::now());
        let tokens = [(); MAX_SESSION_COUNT].map(|()| sessions.create_session(start));
        let later = start + IDLE_TIMEOUT / 2;
        assert!(sessions.renew_session(tokens[0], later));

        sessions.create_session(later);

        assert!(!sessions.renew_session(tokens[1], later));
        assert!(!sessions.renew_session(tokens[2], start + IDLE_TIMEOUT));
        assert!(sessions.renew_session(tokens[0], start + IDLE_TIMEOUT));
    }
}
