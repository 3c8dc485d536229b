//! Whether a connection's login is still valid. A connection asks before each send, so the answer
//! is looked up only once for each login table.

use crate::FeedServer;
use lotus_access::Grant;
use std::cell::Cell;

pub(crate) struct CachedGrant {
    grant: Grant,
    /// The last value of `FeedServer::login_revision` at which it was valid.
    valid_revision: Cell<Option<u64>>,
}

impl From<Grant> for CachedGrant {
    fn from(grant: Grant) -> Self {
        Self { grant, valid_revision: Cell::new(None) }
    }
}

impl FeedServer {
    /// Returns whether the credentials of a connection were revoked or replaced.
    pub(crate) fn is_revoked(&self, CachedGrant { grant, valid_revision }: &CachedGrant) -> bool {
        let revision = Some(self.login_revision.get());
        if valid_revision.get() == revision {
            return false;
        }
        let report = self.report.borrow();
        let is_revoked = report.iter().flat_map(|it| &it.logins).any(|it| !it.is_current(grant));
        valid_revision.set(revision.filter(|_| !is_revoked));
        is_revoked
    }
}
