//! Follows each market maker's quotes through its outcomes and reports, and compares them with the
//! venue's: with every mass status, and with the final snapshot.

use std::collections::BTreeMap;

use super::outstanding::OutstandingRequests;
use super::{Findings, Rule};
use crate::record::{DisplayedOrder, Quote, QuoteEvent, QuoteReport, Side, Symbol};

/// The price and open quantity of each quote.
type Quotes = BTreeMap<(Symbol, Side), (u64, u64)>;

fn collect_quotes(quotes: impl IntoIterator<Item = Quote>) -> Quotes {
    quotes.into_iter().map(|it| ((it.symbol, it.side), (it.price, it.quantity))).collect()
}

#[derive(Default)]
struct Maker {
    quotes: Quotes,
    requests: OutstandingRequests<Vec<Quote>>,
    rejected_sides: Vec<(Symbol, Side)>,
    listing: Vec<Quote>,
    last_report_number: u64,
}

impl Maker {
    /// Returns what is wrong, if `report` can be compared with anything.
    fn apply_report(&mut self, report: QuoteReport) -> Option<Result<(), String>> {
        match report {
            QuoteReport::Rejected { symbol, side } => self.rejected_sides.push((symbol, side)),
            QuoteReport::Applied { request_id } => {
                let Some(quotes) = self.requests.remove_request(request_id) else {
                    return Some(Err(format!(
                        "mass quote {request_id} has already had an outcome"
                    )));
                };
                self.quotes.extend(collect_quotes(quotes));
                self.quotes.retain(|key, quote| quote.1 > 0 && !self.rejected_sides.contains(key));
                self.rejected_sides.clear();
            }
            QuoteReport::Reduced { symbol, side, quantity } => {
                let quote = self.quotes.remove(&(symbol, side)).filter(|quote| quote.1 > quantity);
                let Some((price, _)) = quote else {
                    return Some(Err(format!("{report:?} reduces no quote")));
                };
                self.quotes.extend((quantity > 0).then_some(((symbol, side), (price, quantity))));
            }
            QuoteReport::Listed { quote, is_last } => {
                self.listing.extend(quote);
                let listed = is_last.then(|| collect_quotes(self.listing.drain(..)))?;
                let describe = || format!("the venue lists {listed:?}, expected {:?}", self.quotes);
                return Some((listed == self.quotes).then_some(()).ok_or_else(describe));
            }
            QuoteReport::Other => {}
        }
        None
    }
}

#[derive(Default)]
pub struct QuoteChecker {
    makers: BTreeMap<u32, Maker>,
    snapshot: Option<Vec<Quote>>,
}

impl QuoteChecker {
    pub fn check_event(&mut self, session: u32, event: QuoteEvent, findings: &mut Findings) {
        let maker = self.makers.entry(session).or_default();
        match event {
            QuoteEvent::LoggedIn => maker.requests.start_connection(),
            QuoteEvent::Sent { request_id, quotes } => {
                maker.requests.add_request(request_id, quotes)
            }
            QuoteEvent::Refused { request_id } => _ = maker.requests.remove_request(request_id),
            QuoteEvent::ReplayComplete => maker.requests.void_earlier_requests(|_| true),
            QuoteEvent::Reported { number, report } => {
                let previous = std::mem::replace(&mut maker.last_report_number, number);
                let result = match maker.apply_report(report) {
                    _ if number != previous + 1 => {
                        Err(format!("report {number} follows {previous}"))
                    }
                    Some(result) => result,
                    None => return,
                };
                findings.check_rule(Rule::Quotes, result.is_ok(), || {
                    format!("session {session}: {}", result.err().unwrap_or_default())
                });
            }
        }
    }

    pub fn set_snapshot(&mut self, orders: &[(u64, DisplayedOrder)]) {
        let orders = orders.iter().map(|order| order.1);
        self.snapshot = Some(orders.filter(|order| order.symbol.is_quoted()).collect());
    }

    pub fn find_missing_outcome(&self) -> Option<(Rule, String)> {
        self.makers.iter().find_map(|(session, maker)| {
            let (request_id, _) = maker.requests.iterate_requests().next()?;
            Some((
                Rule::Quotes,
                format!("mass quote {request_id} of session {session} has no outcome"),
            ))
        })
    }

    /// A cancel on disconnect can precede the snapshot while its reports are still on their way.
    pub fn find_difference(&self) -> Option<(Rule, String)> {
        let snapshot = self.snapshot.as_ref()?.iter();
        let mut actual = Vec::from_iter(snapshot.flat_map(|&quote| collect_quotes([quote])));
        let mut expected =
            Vec::from_iter(self.makers.values().flat_map(|maker| maker.quotes.clone()));
        actual.sort();
        expected.sort();
        (actual != expected)
            .then(|| (Rule::Quotes, format!("the snapshot has {actual:?}, expected {expected:?}")))
    }
}
