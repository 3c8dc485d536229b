//! Checks the FIX messages that are no reports against the reports that the session has received.

use foldhash::{HashMap, HashSet};

use super::fix_codec::Message;
use crate::record::compute_hash;

/// The fields of an `ExecutionReport` that give the terms and the state of its order.
const ORDER_TAGS: [u32; 13] = [6, 14, 18, 38, 39, 40, 44, 54, 55, 59, 60, 111, 151];

#[derive(Default)]
pub struct ClaimChecker {
    /// The highest report number, by partition.
    report_numbers: HashMap<u64, u64>,
    /// The report number of each stored request's outcome.
    outcome_numbers: HashMap<u64, u64>,
    /// The state in each order's last repeated report on this connection, by `OrderID`.
    repeated_states: HashMap<String, u64>,
    /// The orders whose `OrderCancelReject` this connection has delivered a second time.
    reverted_orders: HashSet<String>,
    is_restatement_due: bool,
}

fn hash_order_state(message: &Message) -> u64 {
    let canceled_name = message.get_text(41).filter(|_| message.get_text(150) == Some("4"));
    let name = canceled_name.or(message.get_text(11));
    compute_hash((name, ORDER_TAGS.map(|tag| message.get_text(tag))))
}

impl ClaimChecker {
    /// Call it at a `Logon`.
    pub fn start_connection(&mut self) {
        self.repeated_states.clear();
        self.reverted_orders.clear();
        self.handle_gap_fill();
    }

    /// A rewind repeats the report together with its restatement.
    pub fn handle_gap_fill(&mut self) {
        self.is_restatement_due = false;
    }

    pub fn remove_request(&mut self, request_id: u64) {
        self.outcome_numbers.remove(&request_id);
    }

    /// Returns `None` if `report_id` is invalid, or if a restatement had to come first.
    pub fn add_report(
        &mut self,
        message: &Message,
        report_id: &str,
        request_id: u64,
    ) -> Option<()> {
        let mut parts = report_id.split('-').map(|part| part.parse::<u64>().ok());
        let (partition, number) = (parts.next()??, parts.next()??);
        let highest_number = self.report_numbers.entry(partition).or_default();
        let is_processed = number <= *highest_number;
        *highest_number = number.max(*highest_number);
        if !is_processed {
            self.outcome_numbers.insert(request_id, number);
        }
        if self.is_restatement_due {
            return None;
        }
        match (message.get_text(35)?, message.get_text(37).filter(|&id| id != "NONE")) {
            ("9", Some(order)) if is_processed => _ = self.reverted_orders.insert(order.into()),
            ("8", Some(order)) if message.is_possible_duplicate() => {
                self.repeated_states.insert(order.into(), hash_order_state(message));
                self.is_restatement_due = is_processed && self.reverted_orders.contains(order);
            }
            ("8", Some(order)) => _ = self.repeated_states.remove(order),
            _ => {}
        }
        Some(())
    }

    /// Returns `None` unless `message` has the state in its order's last report.
    pub fn check_restatement(&mut self, message: &Message) -> Option<()> {
        self.is_restatement_due = false;
        let expected = *self.repeated_states.get(message.get_text(37)?)?;
        (hash_order_state(message) == expected).then_some(())
    }

    /// Returns whether `message`, which has 380=0, states that its request had no effect. Returns
    /// `None` if it precedes the reports that it cites, or the request's report follows them.
    pub fn check_dropped_copy(&self, message: &Message) -> Option<bool> {
        let read_number = |name| message.get_text_value(name)?.parse::<u64>().ok();
        let (partition, last_number) = (read_number("partition")?, read_number("last_report")?);
        let outcome_number = self.outcome_numbers.get(&message.get_integer(379)?);
        let is_valid = last_number <= self.report_numbers.get(&partition).copied().unwrap_or(0)
            && outcome_number.is_none_or(|&number| number <= last_number)
            && message.get_text_value("skipped").is_none();
        is_valid.then_some(outcome_number.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REJECTION: &str = "35=9|37=A-1|39=0";
    const FILL: &str = "35=8|97=Y|37=A-1|11=1|150=F|39=2|14=5|151=0";

    fn parse_with<T>(text: &str, function: impl FnOnce(&Message) -> T) -> T {
        function(&Message::parse(&text.replace('|', "\x01")).unwrap())
    }

    /// Returns a checker that has twice received the rejection of request 7, and then a fill.
    fn create_checker() -> ClaimChecker {
        let mut checker = ClaimChecker::default();
        for (text, id, request_id) in [(REJECTION, "3-1-9", 7), (FILL, "3-2-9", 0)].repeat(2) {
            parse_with(text, |message| checker.add_report(message, id, request_id)).unwrap();
        }
        checker
    }

    #[test]
    fn detects_a_wrong_or_missing_restatement() {
        let correct = FILL.replace("150=F", "150=I");
        let is_accepted =
            |text: &str| parse_with(text, |message| create_checker().check_restatement(message));

        assert!(is_accepted(&correct).is_some());
        for (field, wrong) in [("39=2", "39=0"), ("14=5", "14=4"), ("11=1", "11=2"), ("A-1", "A-2")]
        {
            assert!(is_accepted(&correct.replace(field, wrong)).is_none(), "{wrong}");
        }
        assert!(parse_with(FILL, |next| create_checker().add_report(next, "3-3-9", 0)).is_none());
    }

    #[test]
    fn detects_a_false_statement_about_a_dropped_copy() {
        for (request_id, last_number, expected) in
            [(7, 2, Some(false)), (8, 2, Some(true)), (7, 0, None), (8, 3, None)]
        {
            let text = format!("379={request_id}|58=x; partition=3; last_report={last_number}");

            let actual = parse_with(&text, |message| create_checker().check_dropped_copy(message));

            assert_eq!(actual, expected, "{text}");
        }
    }
}
