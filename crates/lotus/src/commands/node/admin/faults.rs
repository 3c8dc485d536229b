//! `POST /faults`.

use super::inspection::FEED_KEY_OFFSET;
use super::{Api, ApiError, RunningNode};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{CrashTarget, NodeFault};
use lotus_driver::PeerFaults;
use lotus_types::Symbol;
use std::time::Duration;

pub(super) fn create_routes() -> Router<Api> {
    Router::new().route("/faults", post(inject_fault))
}

async fn inject_fault(
    State(api): State<Api>,
    Json(fault): Json<NodeFault>,
) -> Result<StatusCode, ApiError> {
    if !api.allows_faults {
        let message = "the setting fault_injection is false in this cluster";
        return Err((StatusCode::FORBIDDEN, message.to_owned()));
    }
    tracing::warn!(?fault, "injecting a fault");
    if let NodeFault::CrashProcess { target } = fault.clone()
        && api
            .execute_on_feed(move |feed| crash_feed_process(feed.driver.get_runtime(), target))
            .await?
    {
        return Ok(StatusCode::NO_CONTENT);
    }
    api.execute(|running| running.inject_fault(fault)).await??;
    Ok(StatusCode::NO_CONTENT)
}

/// Returns whether `target` was a running process of the feed thread.
fn crash_feed_process(runtime: &lotus_runtime::Runtime, target: CrashTarget) -> bool {
    match target {
        CrashTarget::Name(name) => runtime.get_system().crash_process(&name),
        CrashTarget::Child { mut path, name } if path.first() >= Some(&FEED_KEY_OFFSET) => {
            path[0] -= FEED_KEY_OFFSET;
            runtime.get_root_supervisor().crash_descendant(&path, &name)
        }
        _ => false,
    }
}

impl RunningNode {
    fn inject_fault(&mut self, fault: NodeFault) -> Result<(), ApiError> {
        match fault {
            NodeFault::SetBlockedPeers { inbound, outbound } => {
                self.driver.update_peer_faults(|faults| {
                    faults.blocked_inbound = inbound.into_iter().collect();
                    faults.blocked_outbound = outbound.into_iter().collect();
                });
            }
            NodeFault::SetPeerDelays { delays } => self.driver.update_peer_faults(|faults| {
                faults.outbound_delays = (delays.iter())
                    .map(|delay| (delay.peer, Duration::from_micros(delay.delay_us)))
                    .collect();
            }),
            NodeFault::SetSyncDelay { delay_us } => {
                self.set_sync_delay(Duration::from_micros(delay_us));
            }
            NodeFault::Clear => {
                self.driver.update_peer_faults(|faults| *faults = PeerFaults::default());
                self.set_sync_delay(Duration::ZERO);
            }
            NodeFault::CrashProcess { target } => {
                let name = match &target {
                    CrashTarget::Instrument(text) => format!("instrument-{}", parse_symbol(text)?),
                    CrashTarget::Name(name) | CrashTarget::Child { name, .. } => name.clone(),
                };
                let was_running = match &target {
                    CrashTarget::Child { path, .. } => self
                        .driver
                        .get_runtime()
                        .get_root_supervisor()
                        .crash_descendant(path, &name),
                    _ => self.node.crash_process(&name),
                };
                if !was_running {
                    let message = format!("no process named {name:?} is running on this node");
                    return Err((StatusCode::NOT_FOUND, message));
                }
            }
            NodeFault::PoisonInstrument { symbol } => {
                if !self.node.poison_instrument(parse_symbol(&symbol)?) {
                    let message = format!("this node is not trading the instrument {symbol:?}");
                    return Err((StatusCode::NOT_FOUND, message));
                }
            }
        }
        Ok(())
    }

    fn set_sync_delay(&self, delay: Duration) {
        self.log_device.set_sync_delay(delay);
        self.file_system.set_sync_delay(delay);
    }
}

pub(super) fn parse_symbol(text: &str) -> Result<Symbol, ApiError> {
    text.parse().map_err(|error| (StatusCode::UNPROCESSABLE_ENTITY, format!("{error}")))
}
