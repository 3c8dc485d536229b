//! Applies the faults of `POST /faults`.

use super::RunningNode;
use super::admin::ApiError;
use axum::http::StatusCode;
use lotus_control::{CrashTarget, NodeFault};
use lotus_driver::PeerFaults;
use lotus_types::Symbol;
use std::time::Duration;

impl RunningNode {
    pub(super) fn inject_fault(&mut self, fault: NodeFault) -> Result<(), ApiError> {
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
                let name = match target {
                    CrashTarget::Instrument(text) => format!("instrument-{}", parse_symbol(&text)?),
                    CrashTarget::Name(name) => name,
                };
                if !self.node.crash_process(&name) {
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

fn parse_symbol(text: &str) -> Result<Symbol, ApiError> {
    text.parse().map_err(|error| (StatusCode::UNPROCESSABLE_ENTITY, format!("{error}")))
}
