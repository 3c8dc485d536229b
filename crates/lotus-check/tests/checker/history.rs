//! Builds correct histories that the tests then damage.

use lotus_check::*;
use lotus_types::*;
use std::collections::BTreeMap;

pub const SYMBOL: Symbol = Symbol(*b"TEST\0\0\0\0");
pub const INSTRUMENT: Instrument =
    Instrument { symbol: SYMBOL, tick_size: Price(5), lot_size: Quantity(10) };
pub const MAKER: SessionId = SessionId(1);
pub const TAKER: SessionId = SessionId(2);
pub const LOG_TIME: Timestamp = Timestamp(1_000);

pub fn create_order(order_id: u64, side: Side, price: u64, quantity: u64) -> Action {
    let (order_id, price, quantity) = (OrderId(order_id), Some(Price(price)), Quantity(quantity));
    Action::New {
        order_id,
        side,
        price,
        quantity,
        time_in_force: TimeInForce::Day,
        options: OrderOptions::NONE,
    }
}

pub fn create_origin(session: SessionId) -> Origin {
    Origin { session, firm: FirmId(session.0), timestamp: LOG_TIME }
}

pub fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: Side::Buy }
}

pub fn create_replace(order_id: u64, new_order_id: u64, price: u64, quantity: u64) -> Action {
    Action::Replace {
        order_id: OrderId(order_id),
        new_order_id: OrderId(new_order_id),
        side: Side::Buy,
        price: Price(price),
        quantity: Quantity(quantity),
    }
}

pub struct History {
    pub journal: Vec<JournalRecord>,
    pub session_events: Vec<(SessionId, SessionEvent)>,
    pub subscriber_events: Vec<SubscriberEvent>,
    pub drop_copies: Vec<(FirmId, DropCopy)>,
    pub options: CheckOptions,
    pub connection: u32,
    pub expiry: Timestamp,
    book: ReferenceBook,
    pub last_request_id: u64,
    report_numbers: BTreeMap<SessionId, u64>,
}

impl History {
    pub fn new() -> Self {
        Self {
            journal: vec![JournalRecord::Listed(INSTRUMENT)],
            session_events: vec![(MAKER, SessionEvent::CaughtUp), (TAKER, SessionEvent::CaughtUp)],
            subscriber_events: vec![SubscriberEvent::Started(1), SubscriberEvent::CaughtUp],
            drop_copies: Vec::new(),
            options: CheckOptions::default(),
            connection: 1,
            expiry: Timestamp(LOG_TIME.0 + 1),
            book: ReferenceBook::new(INSTRUMENT),
            last_request_id: 0,
            report_numbers: BTreeMap::new(),
        }
    }

    /// Two bids of `MAKER`, of which `TAKER` partly fills the first.
    pub fn with_trade() -> Self {
        let mut history = Self::new();
        history.submit_request(MAKER, create_order(1, Side::Buy, 100, 50));
        history.submit_request(MAKER, create_order(2, Side::Buy, 100, 50));
        history.submit_request(TAKER, create_order(1, Side::Sell, 100, 20));
        history
    }

    pub fn send_request(&mut self, session: SessionId, action: Action) -> Request {
        self.last_request_id += 1;
        let request_id = RequestId(self.last_request_id);
        let request = Request { request_id, symbol: SYMBOL, action };
        let (connection, expiry) = (self.connection, Some(self.expiry));
        let sent = SentRequest { request, connection, sent_at: Timestamp(0), expiry };
        self.session_events.push((session, SessionEvent::Sent(sent)));
        request
    }

    pub fn submit_request(&mut self, session: SessionId, action: Action) -> Request {
        let request = self.send_request(session, action);
        self.apply_request(session, request);
        request
    }

    pub fn refuse_request(&mut self, session: SessionId, action: Action) {
        let request = self.send_request(session, action);
        self.session_events.push((session, SessionEvent::Refused(request.request_id)));
    }

    /// Journals `request` and delivers its output.
    pub fn apply_request(&mut self, session: SessionId, request: Request) {
        let result = self
            .book
            .apply(create_origin(session), request.request_id, &request.action)
            .map(Vec::from);
        let outcome = result.as_ref().map(|events| events[0].sequence).map_err(|reason| *reason);
        self.add_output(session, request, outcome, &result.unwrap_or_default());
    }

    /// Journals `request` as a command that was skipped because it panicked.
    pub fn skip_request(&mut self, session: SessionId, request: Request) {
        self.add_output(session, request, Err(RejectReason::InternalError), &[]);
        self.skip_command();
    }

    pub fn skip_command(&mut self) {
        self.journal.push(JournalRecord::Skipped(SYMBOL));
        self.apply_control(BookControl::SetPhase(TradingPhase::Halted));
    }

    pub fn expire_order(&mut self, session: SessionId, order_id: u64) {
        self.remove_order(session, order_id, CancelReason::Expired);
    }

    pub fn remove_order(&mut self, session: SessionId, order_id: u64, reason: CancelReason) {
        let event = self.book.cancel_order(session, OrderId(order_id), reason);
        self.add_events(&[event.unwrap()]);
    }

    /// Removes an order from the next indicative price.
    pub fn omit_order(&mut self, session: SessionId, order_id: OrderId) {
        let event = lotus_types::ProtectionEvent::OmittedOrder(SYMBOL, session, order_id);
        self.journal.push(JournalRecord::Protection(LOG_TIME, event));
        self.book.omitted_orders.push((session, order_id));
    }

    pub fn apply_control(&mut self, control: BookControl) {
        self.journal.push(JournalRecord::Control { timestamp: LOG_TIME, symbol: SYMBOL, control });
        let events = self.book.apply_control(control).to_vec();
        self.add_events(&events);
    }

    pub fn add_output(
        &mut self,
        session: SessionId,
        request: Request,
        outcome: Result<Sequence, RejectReason>,
        events: &[ReferenceEvent],
    ) {
        let Origin { timestamp, firm, .. } = create_origin(session);
        let applied =
            AppliedRequest { timestamp, session, firm, request, restated_terms: None, outcome };
        self.journal.push(JournalRecord::Request(applied));
        if let Err(reason) = outcome {
            let (request_id, order_id) = (request.request_id, request.action.get_order_id());
            self.add_report(session, ReportKind::Rejected { request_id, order_id, reason });
        }
        self.add_events(events);
    }

    fn add_events(&mut self, events: &[ReferenceEvent]) {
        let timestamp = LOG_TIME;
        for event in events {
            event.iterate_reports().for_each(|(session, kind)| self.add_report(session, kind));
            let (sequence, event) = (event.sequence, event.feed_event);
            let message =
                FeedMessage { number: sequence.0, timestamp, symbol: SYMBOL, sequence, event };
            self.journal.push(JournalRecord::Feed(message));
            self.subscriber_events.push(SubscriberEvent::Message(message));
        }
    }

    pub fn add_report(&mut self, session: SessionId, kind: ReportKind) {
        let number = self.report_numbers.entry(session).or_default();
        *number += 1;
        let report = Report { number: *number, timestamp: LOG_TIME, symbol: SYMBOL, kind };
        self.journal.push(JournalRecord::Report(session, report));
        self.session_events.push((session, SessionEvent::Report(report)));
    }

    pub fn create_snapshot(&self) -> Snapshot {
        let orders = self.book.iterate_orders().map(|order| VisibleOrder {
            reference: order.reference,
            side: order.side,
            price: order.price,
            quantity: order.open_quantity,
        });
        let (last_sequence, orders) = (self.book.get_last_sequence(), orders.collect());
        let instrument = InstrumentSnapshot {
            symbol: SYMBOL,
            last_sequence,
            phase: TradingPhase::Continuous,
            orders,
        };
        Snapshot { symbol: None, next_number: last_sequence.0 + 1, instruments: vec![instrument] }
    }

    /// Also asserts that the compact form of the events has as many violations.
    fn find_violations(&self) -> Vec<String> {
        let mut recording = PartitionRecording::default();
        let mut encoder = CompactEncoder::new(PartitionRecording::default());
        for &(session, event) in &self.session_events {
            recording.record_session_event(session, event);
            match &event {
                SessionEvent::Sent(sent) => encoder.record_request(session, sent),
                SessionEvent::Report(report) => encoder.record_report(session, report),
                _ => encoder.recording.record_session_event(session, event),
            }
        }
        // As if the subscriber were another worker.
        let mut encoder = CompactEncoder::new(encoder.recording);
        for event in &self.subscriber_events {
            recording.record_subscriber_event(SubscriberId(0), event.clone());
            match event {
                SubscriberEvent::Message(it) => encoder.record_feed_message(SubscriberId(0), it),
                _ => encoder.recording.record_subscriber_event(SubscriberId(0), event.clone()),
            }
        }
        let (violations, compact_violations) =
            (self.check_recording(recording), self.check_recording(encoder.recording));
        assert_eq!(compact_violations.len(), violations.len(), "{compact_violations:?}");
        violations
    }

    fn check_recording(&self, mut recording: PartitionRecording) -> Vec<String> {
        for (firm, copy) in self.drop_copies.iter().cloned() {
            recording.record_drop_copy(lotus_types::RiskScope::from_firm(firm), copy);
        }
        let mut checker = PartitionChecker::new(PartitionId(0), &recording, self.options);
        self.journal.iter().for_each(|record| checker.check_record(record));
        checker.finish().violations
    }

    #[track_caller]
    pub fn assert_correct(&self) {
        assert_eq!(self.find_violations(), Vec::<String>::new());
    }

    #[track_caller]
    pub fn assert_violation(&self, expected: &str) {
        let violations = self.find_violations();
        assert!(
            violations.iter().any(|violation| violation.contains(expected)),
            "no violation contains {expected:?}: {violations:#?}"
        );
    }
}
