//! Checks the report numbers of a native login before it has any effect, so that a login that will
//! be refused displaces no connection and does not count as presence.
//!
//! A leader confirms a number from its applied state. It refuses one only through its log, because it
//! may be deposed. A partition that does not answer in time is left to the check in its attach.
//! The login waits for a slow leader as long as its node is heard from. If the session has a
//! connection at any gateway of this node, it waits for every leader whose stream stays open. A
//! stream that is about to open gets its claim when it does.

use crate::Gateway;
use crate::generations::explain_claim_refusal;
use crate::route::{Route, Stream};
use crate::session::Session;
use lotus_access::Logout;
use lotus_frames::Upstream;
use lotus_ledger::{AttachError, ReportClaim};
use lotus_protocol::PartitionPosition;
use lotus_runtime::{Context, Time};
use lotus_types::{PartitionId, SessionId, charge_reductions};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// Well below the time after which clients give up a login.
const MAX_WAIT: Duration = Duration::from_millis(50);
/// The same for a slow leader, or while a refusal is being committed.
const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(2);
/// How often an extended wait looks for streams that have ended.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The claims of an authenticated login. It is in `Gateway::pending_logons`.
pub(super) struct ClaimCheck {
    gateway: Rc<Gateway>,
    token: u64,
    session: SessionId,
    unanswered: BTreeMap<PartitionId, Stream>,
    /// Those of `unanswered` whose streams have yet to open.
    unsent: Vec<(PartitionPosition, Stream)>,
    /// Whether a leader has found a claim invalid, and has yet to commit that.
    expects_refusal: bool,
    deadline: Time,
}

/// Returns the stream if it is open, or opening without an earlier timeout of a fence.
fn find_claim_stream(route: Route) -> Option<Stream> {
    route.get_current_stream().filter(|_| route.timeout_count == 0)
}

/// Iterates over the last of `positions` for each partition, which is the one that counts.
pub(super) fn select_last_positions(
    positions: &[PartitionPosition],
) -> impl Iterator<Item = PartitionPosition> {
    BTreeMap::from_iter(positions.iter().map(|it| (it.partition, *it))).into_values()
}

impl ClaimCheck {
    fn send_to_open_streams(&mut self) {
        let &mut Self { ref gateway, session, token, ref mut unsent, .. } = self;
        unsent.retain(|&(position, stream)| {
            let route = gateway.routes[usize::from(position.partition.0)].get();
            let is_open = route.get_stream() == Some(stream);
            if is_open {
                let claim =
                    ReportClaim { session, token, number: gateway.convert_claim(&position) };
                gateway.send_upstream(position.partition, stream, &Upstream::CheckClaim(claim));
            }
            !is_open
        });
    }

    /// Returns `None` if there is nothing more to wait for.
    fn find_poll_time(&self, now: Time) -> Option<Time> {
        if self.unanswered.is_empty() || now >= self.deadline + MAX_EXTENDED_WAIT {
            return None;
        } else if now < self.deadline {
            let send_time = if self.unsent.is_empty() { Time::MAX } else { now + POLL_INTERVAL };
            return Some(self.deadline.min(send_time));
        }
        let is_extended = self.expects_refusal || self.gateway.hub.has_connection(self.session);
        let find_end_time = |(partition, &stream): (&PartitionId, &Stream)| {
            let route = self.gateway.routes[usize::from(partition.0)].get();
            (find_claim_stream(route) == Some(stream)).then(|| match is_extended {
                true => Time::MAX,
                false => self.gateway.peers.estimate_overdue_time(stream.leader),
            })
        };
        let end_time = self.unanswered.iter().filter_map(find_end_time).max()?;
        (now < end_time).then_some(end_time.min(now + POLL_INTERVAL))
    }
}

impl Drop for ClaimCheck {
    fn drop(&mut self) {
        self.gateway.pending_logons.borrow_mut().remove(&(self.session, self.token));
    }
}

impl Gateway {
    pub(crate) fn handle_claim_result(
        &self,
        partition: PartitionId,
        claim: ReportClaim,
        result: Option<Result<(), AttachError>>,
    ) {
        charge_reductions(1);
        let Some(address) = self.find_pending_logon(claim.session, claim.token) else { return };
        let _ = address.call(|session, context| {
            let Some((check, _)) = session.pending_login.as_deref_mut() else { return };
            match result {
                None => {
                    (check.expects_refusal, check.deadline) = (true, context.get_time() + MAX_WAIT)
                }
                Some(_) => _ = check.unanswered.remove(&partition),
            }
            let result = (result.unwrap_or(Ok(())))
                .map_err(|error| explain_claim_refusal(error, partition, claim.number))
                .and_then(|()| session.poll_claims(context));
            if let Err(reason) = session.finish_activation(result, context) {
                context.get_address().exit(reason);
            }
        });
    }
}

impl Session {
    /// Sends each of `positions` that claims a report to its leader. Returns `None` if none can be sent.
    pub fn send_claims(
        &self,
        session: SessionId,
        positions: &[PartitionPosition],
        context: &mut Context<Self>,
    ) -> Option<ClaimCheck> {
        let gateway = self.gateway.clone();
        let find_stream = |position: PartitionPosition| {
            let stream =
                find_claim_stream(gateway.routes[usize::from(position.partition.0)].get())?;
            (position.last_report_number > 0).then_some((position, stream))
        };
        let claims: Vec<_> = select_last_positions(positions).filter_map(find_stream).collect();
        if claims.is_empty() || gateway.should_move_clients() {
            return None;
        }
        self.connection.socket.set_authenticated(session.0);
        charge_reductions(claims.len());
        let token = gateway.system.generate_random();
        gateway.pending_logons.borrow_mut().insert((session, token), context.get_address().clone());
        // Requests that directly follow the login keep the rest of their deadline.
        let deadline = context.get_time() + (gateway.options.order_deadline / 2).min(MAX_WAIT);
        let unanswered =
            claims.iter().map(|&(position, stream)| (position.partition, stream)).collect();
        let mut check = ClaimCheck {
            gateway,
            token,
            session,
            unanswered,
            unsent: claims,
            expects_refusal: false,
            deadline,
        };
        check.send_to_open_streams();
        context.set_timer(check.find_poll_time(context.get_time()).unwrap_or(deadline));
        Some(check)
    }

    /// Completes the pending login, if there is one and it has nothing more to wait for.
    pub fn poll_claims(&mut self, context: &mut Context<Self>) -> Result<(), Logout> {
        let Some(mut pending) = self.pending_login.take() else { return Ok(()) };
        pending.0.send_to_open_streams();
        if let Some(time) = pending.0.find_poll_time(context.get_time()) {
            self.pending_login = Some(pending);
            context.set_timer(time);
            return Ok(());
        }
        context.wake();
        self.log_in(pending.1, true, context)
    }
}
