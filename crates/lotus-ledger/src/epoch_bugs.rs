//! The planted bugs in the ledger's epoch checks.
//!
//! The ledger has no options, because every replay must agree with the live state. So the leader
//! sets a flag in the gateway epoch of each request, which takes the selected bug into the log.

use super::GatewayState;

const IGNORE_GATEWAY_EPOCH: u32 = 1 << 31;
const IGNORE_SESSION_EPOCH: u32 = 1 << 30;

impl GatewayState {
    /// Sets the flag of the selected bug, if there is one.
    pub fn add_bug_flag(
        mut self,
        ignores_gateway_epoch: bool,
        ignores_session_epoch: bool,
    ) -> Self {
        if ignores_gateway_epoch {
            self.epoch |= IGNORE_GATEWAY_EPOCH;
        } else if ignores_session_epoch {
            self.epoch |= IGNORE_SESSION_EPOCH;
        }
        self
    }

    /// Returns whether a flag in a request's `gateway_epoch` admits the request. That is constantly
    /// false in a normal build.
    pub(super) fn is_admitted_by_bug(&self, gateway_epoch: u32, is_session_current: bool) -> bool {
        cfg!(feature = "planted-bugs")
            && match gateway_epoch & (IGNORE_GATEWAY_EPOCH | IGNORE_SESSION_EPOCH) {
                IGNORE_GATEWAY_EPOCH => is_session_current,
                IGNORE_SESSION_EPOCH => {
                    !is_session_current || gateway_epoch == self.epoch | IGNORE_SESSION_EPOCH
                }
                _ => false,
            }
    }
}
