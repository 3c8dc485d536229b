//! A session's requests that have no outcome yet.

use std::collections::BTreeMap;

pub struct OutstandingRequests<Request> {
    /// By id, with whether an earlier connection has sent each.
    requests: BTreeMap<u64, (Request, bool)>,
}

impl<Request> Default for OutstandingRequests<Request> {
    fn default() -> Self {
        Self { requests: BTreeMap::new() }
    }
}

impl<Request> OutstandingRequests<Request> {
    pub fn add_request(&mut self, id: u64, request: Request) {
        self.requests.insert(id, (request, false));
    }

    pub fn remove_request(&mut self, id: u64) -> Option<Request> {
        self.requests.remove(&id).map(|(request, _)| request)
    }

    pub fn start_connection(&mut self) {
        self.requests.values_mut().for_each(|(_, is_earlier)| *is_earlier = true);
    }

    /// Removes the earlier connections' requests for which `is_replayed` holds.
    pub fn void_earlier_requests(&mut self, is_replayed: impl Fn(&Request) -> bool) {
        self.requests.retain(|_, (request, is_earlier)| !(*is_earlier && is_replayed(request)));
    }

    pub fn iterate_requests(&self) -> impl Iterator<Item = (u64, &Request)> {
        self.requests.iter().map(|(&id, (request, _))| (id, request))
    }
}
