//! How far a connection has come in the reports of one partition.

#[derive(Default)]
pub(super) struct ReportCursor {
    /// The number of the last report that precedes this connection, once an attach was answered.
    pub initial_number: Option<u64>,
    /// The number of the last report that the client has.
    pub delivered: u64,
    /// The number of the last report that `Member::aliases` reflects, even if it is undelivered.
    /// Until an attach is answered it is 0, unless the aliases are from before a FIX reset.
    pub observed_number: u64,
    /// The highest value of `delivered` before a rewind.
    pub rewound_number: u64,
    /// The number of the last report known to exist.
    pub known: u64,
    /// The last report of this connection that may have been lost on its way to the gateway.
    pub missed_number: u64,
    /// The nonce of the stream on which a replay request is unanswered.
    pub replay_nonce: Option<u64>,
}

impl ReportCursor {
    pub fn set_delivered(&mut self, report_number: u64) {
        (self.delivered, self.known) = (report_number, report_number);
    }

    /// Returns whether aliases from before a FIX reset lack reports that precede this login. The
    /// ledger applies only the later ones to a chain.
    pub fn has_outdated_aliases(&self) -> bool {
        (1..self.initial_number.unwrap_or(u64::MAX)).contains(&self.observed_number)
    }

    #[inline]
    pub fn has_gap(&self) -> bool {
        self.delivered < self.known
    }
}
