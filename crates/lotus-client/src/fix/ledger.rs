//! Exactly-once accounting of a FIX session's requests and reports, across connections.

use super::connection::read_logout;
use super::messages::{
    RequestName, get_request_type, has_name, read_reason, read_report, read_request_name,
    read_text_value, write_request,
};
use crate::{DisconnectReason, unknown_outcomes::UnknownOutcomes};
use crate::{SendError, SentRequest, SessionAnomaly, SessionEvent};
use lotus_fix::{FieldError, Link, Message, Output, ReportId, message_type, tag};
use lotus_types::{OrderId, PartitionId, RefuseReason, Report, Request, Timestamp};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// This many answered requests are resent too. Common engines resend all of them.
const RETAINED_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Journaled,
    Declined,
    Unknown,
}

#[derive(Debug)]
struct Entry {
    number: u32,
    send_time: Timestamp,
    request: Request,
    /// The last report of its partition when it was sent. Only a later one can be its outcome.
    previous_report_number: u64,
    outcome: Option<Outcome>,
}

#[derive(Debug)]
pub(super) struct Ledger {
    /// In order of number, and of request id.
    entries: VecDeque<Entry>,
    /// The number of the entry that creates each order.
    creators: FxHashMap<OrderId, u32>,
    pub outstanding_count: usize,
    pub unknown_outcomes: UnknownOutcomes,
    /// The entries up to this number were sent on an earlier connection.
    last_in_doubt_number: u32,
    /// The last report passed on, indexed by partition. Until the first outcome it is 0, and the
    /// reports are those of earlier clients.
    report_numbers: Vec<u64>,
    /// The last report of each partition that the session has not received.
    missed_numbers: Vec<u64>,
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split(' ').filter_map(|word| word.parse().ok()).collect()
}

impl Ledger {
    pub fn new(partition_count: u16) -> Self {
        Self {
            entries: VecDeque::new(),
            creators: FxHashMap::default(),
            outstanding_count: 0,
            unknown_outcomes: UnknownOutcomes::default(),
            last_in_doubt_number: 0,
            report_numbers: vec![0; partition_count.into()],
            missed_numbers: vec![0; partition_count.into()],
        }
    }

    /// Records that the current connection has ended.
    pub fn mark_in_doubt(&mut self) {
        self.last_in_doubt_number = self.entries.back().map_or(0, |entry| entry.number);
    }

    /// Enters the generation that `text` announces. Returns false if a report passed on is void.
    pub fn follow_fork(&mut self, text: &str) -> bool {
        let [partition, last_number, generation] = parse_numbers(text)[..] else { return false };
        let Some(number) = self.report_numbers.get_mut(partition as usize) else { return false };
        if *number > 0 && *number == last_number {
            *number = generation;
            self.missed_numbers[partition as usize] = generation;
        }
        *number <= last_number || *number >= generation
    }

    /// Continues after the expired reports that `text` announces, if the session lacks some.
    pub fn skip_expired_reports(&mut self, text: &str) -> Option<SessionEvent> {
        let [index, last_report_number] = parse_numbers(text)[..] else { return None };
        // The session's first outcome in the partition may be among them.
        let has_request_in_doubt = self.entries.iter().any(|entry| {
            let partition = entry.request.symbol.get_partition(self.get_partition_count());
            entry.outcome.is_none()
                && entry.number <= self.last_in_doubt_number
                && u64::from(partition.0) == index
        });
        let number = (self.report_numbers.get_mut(index as usize)).filter(|number| {
            (u64::from(!has_request_in_doubt)..last_report_number).contains(number)
        })?;
        (*number, self.missed_numbers[index as usize]) = (last_report_number, last_report_number);
        Some(SessionEvent::ReportsExpired {
            partition: PartitionId(index as u16),
            last_report_number,
        })
    }

    /// Starts loading what the next request or report needs.
    pub fn prefetch_state(&self) {
        self.entries.back().map(lotus_types::prefetch);
        self.report_numbers.iter().step_by(8).take(8).for_each(lotus_types::prefetch);
    }

    pub fn get_partition_count(&self) -> u16 {
        self.report_numbers.len() as u16
    }

    pub fn send_request(
        &mut self,
        link: &mut Link,
        output: &mut Output,
        request: Request,
        connection: u32,
    ) -> Result<SentRequest, SendError> {
        let created_id = request.action.get_created_order_id();
        let is_ambiguous = |id: OrderId| id.0 >= 1 << 63 || self.creators.contains_key(&id);
        let request_type =
            get_request_type(&request).filter(|_| !created_id.is_some_and(is_ambiguous));
        let (number, send_time) = (link.get_next_outbound(), output.wall_time);
        link.send_message(output, request_type.ok_or(SendError::Unsupported)?, |writer| {
            write_request(writer.put_time(tag::TRANSACT_TIME, send_time), &request);
        });
        self.creators.extend(created_id.map(|order_id| (order_id, number)));
        let partition = request.symbol.get_partition(self.get_partition_count());
        let previous_report_number = self.report_numbers[usize::from(partition.0)];
        self.entries.push_back(Entry {
            number,
            send_time,
            request,
            previous_report_number,
            outcome: None,
        });
        self.outstanding_count += 1;
        Ok(SentRequest {
            request_id: request.request_id,
            partition,
            connection,
            latest_expiry: None,
        })
    }

    pub fn resend_requests(&self, link: &mut Link, output: &mut Output, numbers: Range<u32>) {
        let mut next_number = numbers.start;
        for entry in self.entries.iter().filter(|entry| numbers.contains(&entry.number)) {
            let request_type = get_request_type(&entry.request).expect("the request was sent");
            link.send_gap_fill(output, next_number..entry.number);
            link.resend_message(output, (request_type, entry.number), entry.send_time, |writer| {
                write_request(writer.put_time(tag::TRANSACT_TIME, entry.send_time), &entry.request);
            });
            next_number = entry.number + 1;
        }
        link.send_gap_fill(output, next_number..numbers.end);
    }

    /// Returns the index of the entry with `key`. The keys increase, often by 1, and the entry is
    /// usually among the last, so the first guess avoids most cache misses of a binary search.
    fn find_entry(&self, key: u64, get_key: impl Fn(&Entry) -> u64) -> Option<usize> {
        let distance = get_key(self.entries.back()?).checked_sub(key)?;
        let guess = (self.entries.len() - 1).checked_sub(distance.try_into().ok()?);
        (guess.filter(|&index| get_key(&self.entries[index]) == key))
            .or_else(|| self.entries.binary_search_by_key(&key, get_key).ok())
    }

    fn find_by_number(&self, number: u32) -> Option<usize> {
        self.find_entry(number.into(), |entry| entry.number.into())
    }

    fn find_by_name(&self, name: RequestName) -> Option<usize> {
        match name {
            RequestName::CreatedOrder(order_id) => {
                // A quiet session's answer is for its last request, and its table is not cached.
                match self.entries.back()?.request.action.get_created_order_id() == Some(order_id) {
                    true => Some(self.entries.len() - 1),
                    false => self.find_by_number(*self.creators.get(&order_id)?),
                }
            }
            RequestName::Id(id) => self.find_entry(id.0, |entry| entry.request.request_id.0),
        }
    }

    /// Records an outcome, and returns the request and its partition unless it had one.
    fn resolve_request(
        &mut self,
        index: usize,
        outcome: Outcome,
        events: &mut Vec<SessionEvent>,
    ) -> Option<(Request, PartitionId)> {
        let Entry { request, outcome: previous, .. } = self.entries[index];
        if previous.is_some_and(|previous| previous != outcome || outcome == Outcome::Journaled) {
            let (message, request_id) = ("a second outcome", request.request_id);
            events.push(SessionEvent::Anomaly(SessionAnomaly::UnexpectedResponse {
                message,
                request_id,
            }));
        }
        previous.is_none().then(|| {
            self.entries[index].outcome = Some(outcome);
            self.outstanding_count -= 1;
            while self.entries.len() > self.outstanding_count + RETAINED_COUNT
                && let Some(entry) = self.entries.pop_front_if(|entry| entry.outcome.is_some())
            {
                if let Some(order_id) = entry.request.action.get_created_order_id() {
                    self.creators.remove(&order_id);
                }
            }
            (request, request.symbol.get_partition(self.get_partition_count()))
        })
    }

    /// Refuses a request that none of the reports cited by `message` has answered, unless the
    /// venue has skipped one that could have. Returns the reason to stop if it cites other missing ones.
    pub fn handle_dropped_copy(
        &mut self,
        now: u64,
        message: &Message,
        events: &mut Vec<SessionEvent>,
    ) -> Result<Option<DisconnectReason>, FieldError> {
        let index = self.find_by_number(message.get_field(tag::REF_SEQ_NUM)?);
        let Some(index) = index.filter(|&index| self.entries[index].outcome.is_none()) else {
            return Ok(None);
        };
        let entry = &self.entries[index];
        let partition = entry.request.symbol.get_partition(self.get_partition_count());
        let Ok(cited_number) = read_text_value::<u64>(message, "last_report=") else {
            return Ok(Some(read_logout(message)));
        };
        let last_number = self.report_numbers[usize::from(partition.0)];
        // The venue also skips reports that the session has received but not confirmed.
        let lacks_skipped_report = read_text_value::<&str>(message, "skipped=").is_ok()
            && (last_number == 0
                || self.missed_numbers[usize::from(partition.0)] > entry.previous_report_number);
        if lacks_skipped_report {
            let request_id = entry.request.request_id;
            self.resolve_request(index, Outcome::Unknown, events);
            events.push(self.unknown_outcomes.add_request(now, partition, request_id));
            return Ok(None);
        }
        if (1..cited_number).contains(&last_number) {
            return Ok(Some(read_logout(message)));
        }
        self.handle_refusal(message, RefuseReason::DeadlineExpired, events).map(|()| None)
    }

    pub fn handle_refusal(
        &mut self,
        message: &Message,
        reason: RefuseReason,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), FieldError> {
        let delay = read_text_value(message, "retry_after_us=");
        if let Some(index) = self.find_by_number(message.get_field(tag::REF_SEQ_NUM)?)
            && let Some((Request { request_id, .. }, partition)) =
                self.resolve_request(index, Outcome::Declined, events)
        {
            let retry_after = Duration::from_micros(delay.unwrap_or(0));
            events.push(SessionEvent::Refused { partition, request_id, reason, retry_after });
        }
        Ok(())
    }

    pub fn handle_report(
        &mut self,
        message: &Message,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), FieldError> {
        let id_tag = match message.get_type() {
            _ if message.find_field(tag::EXEC_TYPE)? == Some("I") => tag::SECONDARY_ORDER_ID,
            message_type::EXECUTION_REPORT => tag::EXEC_ID,
            message_type::ORDER_CANCEL_REJECT | message_type::BUSINESS_MESSAGE_REJECT => {
                tag::SECONDARY_ORDER_ID
            }
            _ => tag::ORDER_ID,
        };
        let (index, id, timestamp) = if message.get_type() == message_type::BUSINESS_MESSAGE_REJECT
        {
            let (id, timestamp) =
                (read_text_value(message, "id="), read_text_value(message, "time="));
            // An earlier client of the session may have used the same message number.
            let index = self.find_by_number(message.get_field(tag::REF_SEQ_NUM)?);
            let name = message.get_field(tag::BUSINESS_REJECT_REF_ID)?;
            (index.filter(|&index| has_name(&self.entries[index].request, name)), id, timestamp)
        } else {
            // An earlier client of the session may have used names that are not numbers.
            let name = read_request_name(message).unwrap_or(None);
            (
                name.and_then(|name| self.find_by_name(name)),
                message.get_field(id_tag),
                message.get_field(tag::TRANSACT_TIME),
            )
        };
        let Ok(ReportId { partition, number }) = id else {
            if let Some(index) = index
                && let reason = read_reason(message)?
                && let Some((Request { request_id, .. }, partition)) =
                    self.resolve_request(index, Outcome::Declined, events)
            {
                events.push(SessionEvent::Invalid { partition, request_id, reason });
            }
            return Ok(());
        };
        let Some(last_number) = (self.report_numbers.get_mut(usize::from(partition.0)))
            .filter(|last_number| **last_number > 0 || index.is_some())
        else {
            return Ok(());
        };
        if number <= *last_number && message.get_flag(tag::POSS_RESEND)? {
            return Ok(());
        }
        let request = index.map(|index| &self.entries[index].request);
        let report = Report {
            number,
            timestamp: timestamp?,
            symbol: match request {
                Some(request) if id_tag == tag::SECONDARY_ORDER_ID => request.symbol,
                _ => message.get_field(tag::SYMBOL)?,
            },
            kind: read_report(message, request)?,
        };
        if number <= *last_number {
            events
                .push(SessionEvent::Anomaly(SessionAnomaly::DuplicateReport { partition, report }));
            return Ok(());
        }
        let expected_number = std::mem::replace(last_number, number) + 1;
        if number > expected_number {
            self.missed_numbers[usize::from(partition.0)] = number - 1;
        }
        if expected_number > 1 && number > expected_number {
            let gap =
                SessionAnomaly::ReportGap { partition, expected_number, actual_number: number };
            events.push(SessionEvent::Anomaly(gap));
        }
        let resolved =
            index.and_then(|index| self.resolve_request(index, Outcome::Journaled, events));
        events.push(SessionEvent::Report { partition, report, is_outcome: resolved.is_some() });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_fix::{CompId, Frame, split_frame};
    use lotus_types::{Action, RequestId, Side};

    /// Returns the events for a request that was sent after report 5 and is answered with
    /// `skipped=1-N`.
    fn answer_request_after_expiry(expired_number: u64) -> Vec<SessionEvent> {
        let ids = ["1", "LOTUS"].map(|id| CompId::from(id).unwrap());
        let (mut link, mut output) = (Link::new(ids, 1, 1, 30, 0), Output::default());
        let (mut ledger, mut events) = (Ledger::new(1), Vec::new());
        ledger.report_numbers[0] = 5;
        let action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
        let request = Request { request_id: RequestId(1), symbol: "A".parse().unwrap(), action };
        ledger.send_request(&mut link, &mut output, request, 0).unwrap();
        events.extend(ledger.skip_expired_reports(&format!("partition 0 up to {expired_number}")));
        output.bytes.clear();
        link.send_message(&mut output, message_type::BUSINESS_MESSAGE_REJECT, |writer| {
            let text = format!("x; last_report={expired_number}; skipped=1-{expired_number}");
            writer.put_value(tag::REF_SEQ_NUM, 1_u32).put_text(tag::TEXT, text.as_str());
        });
        let Frame::Message(message) = split_frame(&output.bytes) else { panic!("no message") };
        assert_eq!(ledger.handle_dropped_copy(0, &message, &mut events), Ok(None));
        events
    }

    #[test]
    fn refuses_a_dropped_copy_only_if_it_has_received_the_skipped_reports() {
        let events = answer_request_after_expiry(5);

        assert!(matches!(events[..], [SessionEvent::Refused { .. }]), "{events:?}");
        let events = answer_request_after_expiry(6);
        let is_unknown =
            matches!(events[1], SessionEvent::Anomaly(SessionAnomaly::UnknownOutcome { .. }));
        assert!(is_unknown && events.len() == 2, "{events:?}");
    }
}
