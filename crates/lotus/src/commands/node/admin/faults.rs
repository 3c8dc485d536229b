//! `POST /faults`.

use super::threads::split_thread;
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
    match fault {
        NodeFault::CrashProcess { target } => crash_process(&api, target).await?,
        NodeFault::PoisonInstrument { symbol } => {
            let key = parse_symbol(&symbol)?;
            let results = api.execute_on_shards(move |_, node| node.poison_instrument(key)).await?;
            if !results.contains(&true) {
                let message = format!("this node is not trading the instrument {symbol:?}");
                return Err((StatusCode::NOT_FOUND, message));
            }
        }
        NodeFault::StopReplica { partition } => {
            let results = api.execute_on_shards(move |_, node| {
                let replica = node.find_partition(partition)?;
                replica.applier.call(|it, _| it.stop_applying("a fault was injected")).ok()
            });
            if !results.await?.contains(&Some(())) {
                let message = format!("this node has no replica of partition {partition}");
                return Err((StatusCode::NOT_FOUND, message));
            }
        }
        fault => api.execute(|running| running.inject_io_fault(fault)).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Of several processes with one name, it crashes that of the first thread that has one.
async fn crash_process(api: &Api, target: CrashTarget) -> Result<(), ApiError> {
    let (name, mut path) = match target {
        CrashTarget::Instrument(text) => {
            let symbol = parse_symbol(&text)?;
            api.execute_on_shards(move |_, node| node.start_instrument_owner(symbol)).await?;
            (format!("instrument-{symbol}"), None)
        }
        CrashTarget::Name(name) => (name, None),
        CrashTarget::Child { path, name } => (name, Some(path)),
    };
    let own_thread = path.as_deref_mut().map(split_thread);
    for thread in
        (0..api.count_threads().await?).filter(|&it| own_thread.is_none_or(|own| own == it))
    {
        let (name, path) = (name.clone(), path.clone());
        let crash = api.execute_on_thread(thread, move |runtime| match path {
            Some(path) => runtime.get_root_supervisor().crash_descendant(&path, &name),
            None => runtime.get_system().crash_process(&name),
        });
        if crash.await? {
            return Ok(());
        }
    }
    Err((StatusCode::NOT_FOUND, format!("no process named {name:?} is running on this node")))
}

impl RunningNode {
    fn inject_io_fault(&mut self, fault: NodeFault) {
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
            NodeFault::SetPeerLosses { losses } => self.driver.update_peer_faults(|faults| {
                faults.inbound_losses_ppm =
                    losses.iter().map(|loss| (loss.peer, loss.loss_ppm)).collect();
            }),
            NodeFault::SetSyncDelay { delay_us } => {
                self.set_sync_delay(Duration::from_micros(delay_us));
            }
            NodeFault::Clear => {
                self.driver.update_peer_faults(|faults| *faults = PeerFaults::default());
                self.set_sync_delay(Duration::ZERO);
            }
            NodeFault::CrashProcess { .. }
            | NodeFault::PoisonInstrument { .. }
            | NodeFault::StopReplica { .. } => {}
        }
    }

    fn set_sync_delay(&self, delay: Duration) {
        self.log_device.set_sync_delay(delay);
        self.file_system.set_sync_delay(delay);
    }
}

pub(super) fn parse_symbol(text: &str) -> Result<Symbol, ApiError> {
    Symbol::parse_untrusted(text)
        .map_err(|error| (StatusCode::UNPROCESSABLE_ENTITY, format!("{error}")))
}
