//! Applies changed logins, firms and throttles to a gateway's connections, a slice at a time.

use lotus_access::{AffectedLogins, LOGIN_PAGE_COUNT, Logins};
use lotus_gateway::Gateway;
use lotus_runtime::System;
use lotus_types::{FirmId, charge_reductions};
use std::collections::BTreeSet;
use std::ops::Range;

/// Updating a connection can include closing it.
const CONNECTION_REDUCTIONS: usize = 64;

pub(super) struct SessionUpdater {
    pub affected: AffectedLogins,
    /// The pages that the current scan has yet to examine.
    pages: Range<u16>,
    /// The firms whose logins it collects, or `None` for all.
    firms: Option<BTreeSet<FirmId>>,
}

impl SessionUpdater {
    /// It starts with every login, because the previous process may have failed during an update.
    pub fn new() -> Self {
        let affected = AffectedLogins { has_all_firms: true, ..AffectedLogins::default() };
        Self { affected, pages: 0..0, firms: None }
    }

    pub fn has_work(&self) -> bool {
        let AffectedLogins { sessions, firms, has_all_firms } = &self.affected;
        !sessions.is_empty() || !firms.is_empty() || *has_all_firms || !self.pages.is_empty()
    }

    /// Does one slice, and returns whether work remains.
    pub fn update_sessions(
        &mut self,
        logins: &Logins,
        gateway: Option<&Gateway>,
        system: &System,
    ) -> bool {
        let Some(gateway) = gateway.filter(|gateway| gateway.has_authenticated_connections())
        else {
            (self.affected, self.pages) = Default::default();
            return false;
        };
        while !system.should_yield() && self.has_work() {
            let AffectedLogins { sessions, firms, has_all_firms } = &mut self.affected;
            if let Some(session) = sessions.pop_front() {
                let connection_count = gateway.apply_login_change(session);
                charge_reductions((connection_count * CONNECTION_REDUCTIONS).max(1));
            } else if let Some(page_index) = self.pages.next() {
                logins.visit_page(page_index, |session, firm| {
                    if self.firms.as_ref().is_none_or(|firms| firms.contains(&firm)) {
                        sessions.push_back(session);
                    }
                });
            } else {
                let selected_firms = std::mem::take(firms);
                self.firms = (!std::mem::take(has_all_firms)).then_some(selected_firms);
                self.pages = 0..LOGIN_PAGE_COUNT;
            }
        }
        self.has_work()
    }
}
