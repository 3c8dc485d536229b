//! The gateways of a venue and their health, shared by any number of sessions and threads.

mod health;

pub(crate) use health::{Departure, Gateway, ProbePermit, get_abandonment_count};

use rand::Rng;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// Fewer unstable gateways than this can be a coincidence, even if they are the majority.
const MIN_UNSTABLE_COUNT: usize = 3;

/// The directories that this process's pollers use.
static DIRECTORIES: Mutex<Vec<Weak<DirectoryState>>> = Mutex::new(Vec::new());

/// What sessions know about a venue's gateways: which exist, and which are silent or refusing.
///
/// A [`Poller`](crate::Poller) gives one to all the process's sessions that have the same
/// [`gateways`](crate::SessionOptions::gateways). Another event loop passes clones to
/// [`SessionState::set_directory`](crate::SessionState::set_directory).
#[derive(Clone, Debug)]
pub struct GatewayDirectory(Arc<DirectoryState>);

#[derive(Debug)]
struct DirectoryState {
    configured_addresses: Arc<[SocketAddr]>,
    listing: Mutex<Listing>,
}

#[derive(Debug)]
struct Listing {
    /// The last `GatewayList` that was adopted, or empty.
    addresses: Vec<SocketAddr>,
    /// The configured gateways and the listed ones.
    gateways: Vec<Arc<Gateway>>,
}

impl GatewayDirectory {
    /// Creates a directory of the gateways at `addresses`.
    pub fn new(addresses: Arc<[SocketAddr]>) -> Self {
        let gateways = addresses.iter().copied().map(Gateway::new).collect();
        let listing = Mutex::new(Listing { addresses: Vec::new(), gateways });
        Self(Arc::new(DirectoryState { configured_addresses: addresses, listing }))
    }

    /// Returns the process's directory for the same configured addresses, which may be this one.
    pub(crate) fn share_with_process(&self) -> Self {
        let mut directories = lock_mutex(&DIRECTORIES);
        directories.retain(|directory| directory.strong_count() > 0);
        let shared = (directories.iter().filter_map(Weak::upgrade))
            .find(|state| state.configured_addresses == self.0.configured_addresses);
        shared.map(Self).unwrap_or_else(|| {
            directories.push(Arc::downgrade(&self.0));
            self.clone()
        })
    }

    pub(crate) fn get_gateway(&self, address: SocketAddr) -> Arc<Gateway> {
        let listing = lock_mutex(&self.0.listing);
        let known = listing.gateways.iter().find(|gateway| gateway.address == address);
        known.cloned().unwrap_or_else(|| Gateway::new(address))
    }

    /// Adopts a `GatewayList`. The first one must name a configured address: otherwise the client
    /// reaches the venue through a proxy or address translation, and cannot use the list.
    pub(crate) fn update_listing(&self, addresses: &[SocketAddr]) {
        let is_configured = |address: &SocketAddr| self.0.configured_addresses.contains(address);
        let mut listing = lock_mutex(&self.0.listing);
        if listing.addresses == addresses
            || addresses.is_empty()
            || (listing.addresses.is_empty() && !addresses.iter().any(is_configured))
        {
            return;
        }
        listing.addresses = addresses.to_vec();
        listing.gateways.retain(|gateway| {
            let is_listed = addresses.contains(&gateway.address);
            gateway.set_listed(is_listed);
            is_listed || is_configured(&gateway.address)
        });
        for &address in addresses {
            if listing.gateways.iter().all(|gateway| gateway.address != address) {
                listing.gateways.push(Gateway::new(address));
            }
        }
    }

    /// Returns whether a session gains by leaving `current`. It does not if every gateway is in
    /// trouble, as when the client's network or the whole venue stalls. If most of them have
    /// recently been unstable, as when `order_deadline` is too short for the network, it leaves only
    /// an abandoned gateway: logins would add to the cause.
    pub(crate) fn has_alternative(&self, current: &Gateway, now: u64) -> bool {
        let gateways = &lock_mutex(&self.0.listing).gateways;
        let unstable_count = gateways.iter().filter(|gateway| gateway.is_unstable(now)).count();
        (unstable_count < MIN_UNSTABLE_COUNT.max(gateways.len() / 2 + 1) || current.is_abandoned())
            && gateways
                .iter()
                .any(|gateway| gateway.address != current.address && gateway.is_candidate(now))
    }

    /// Returns the gateway other than `current` with the lowest rank. Ties are broken at random, so
    /// that the sessions of a failed gateway spread over all the others.
    pub(crate) fn select_gateway(
        &self,
        current: &Gateway,
        random: &mut impl Rng,
        get_rank: impl Fn(&Gateway) -> Option<u64>,
    ) -> Option<Arc<Gateway>> {
        let listing = lock_mutex(&self.0.listing);
        let others = listing.gateways.iter().filter(|gateway| gateway.address != current.address);
        others.min_by_key(|gateway| (get_rank(gateway), random.next_u32())).cloned()
    }
}

/// Every state behind these locks is valid after any statement, so poisoning is ignored.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_no_alternative_once_most_gateways_are_unstable_although_they_accept_logins() {
        let refuse_orders = |gateway: &Gateway| (0..8).for_each(|_| gateway.record_refusal(0, 0));
        let answer_late = |gateway: &Gateway| {
            gateway.record_overdue(0);
            gateway.record_suspicion();
            gateway.record_input(0);
        };
        for cause_departure in [refuse_orders, answer_late] {
            let addresses = [1, 2, 3, 4, 5].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
            let directory = GatewayDirectory::new(addresses.into());

            let actual = addresses.map(|address| {
                let gateway = directory.get_gateway(address);
                cause_departure(&gateway);
                gateway.record_readiness();
                directory.has_alternative(&gateway, 0)
            });

            assert_eq!(actual, [true, true, false, false, false]);
        }
    }
}
