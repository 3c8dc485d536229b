//! A market maker's quotes over FIX, from `docs/members/quotes.md`.

use foldhash::HashMap;

use super::Context;
use super::fix::FixApplication;
use super::fix_codec::{self, Message, format_price};
use super::maker::{
    MAX_FILL_COUNT, MakerRequest, PROTECTION_WINDOW_MS, QuoteWorkload, create_reduction,
};
use crate::record::{Quote, QuoteEvent, QuoteReport, Side, Symbol};

pub struct FixMaker {
    workload: QuoteWorkload,
    last_request_id: u64,
    has_logged_in: bool,
    /// Whether each stored mass quote has been applied.
    applied_flags: HashMap<u64, bool>,
    last_report_number: u64,
    /// Some reports have no FIX message, so the checker gets this count instead.
    report_count: u64,
    /// The `MassStatusReqID` of the last report.
    listing_id: Option<u64>,
}

impl FixMaker {
    pub fn new(workload: QuoteWorkload) -> Self {
        Self {
            workload,
            last_request_id: 0,
            has_logged_in: false,
            applied_flags: HashMap::default(),
            last_report_number: 0,
            report_count: 0,
            listing_id: None,
        }
    }

    /// A listing ends at the partition's next other report, which can precede its 912=Y.
    fn record_report(
        &mut self,
        report: QuoteReport,
        listing_id: Option<u64>,
        context: &mut Context,
    ) {
        let previous_id = std::mem::replace(&mut self.listing_id, listing_id);
        let end = previous_id
            .filter(|&id| Some(id) != listing_id)
            .map(|_| QuoteReport::Listed { quote: None, is_last: true });
        for report in end.into_iter().chain([report]) {
            self.report_count += 1;
            self.workload
                .record_event(QuoteEvent::Reported { number: self.report_count, report }, context);
        }
    }

    fn handle_business_reject(&mut self, message: &Message, context: &mut Context) -> Option<()> {
        let request_id = message.get_integer(379)?;
        match (
            self.applied_flags.get(&request_id),
            message.get_integer(380)?,
            message.get_reason()?,
        ) {
            (Some(false), 4, _) | (Some(false), 0, "CopyDropped") => {
                self.workload.record_event(QuoteEvent::Refused { request_id }, context)
            }
            (None, 4, _) | (None, 0, "NotRepeated") | (_, 0, "CopyDropped") => {}
            _ => return None,
        }
        Some(())
    }

    fn decode_report(&mut self, message: &Message) -> Option<QuoteReport> {
        if message.get_text(35)? == "b" && message.get_integer(297)? == 0 {
            let request_id = message.get_integer(117)?;
            *self.applied_flags.get_mut(&request_id)? = true;
            return Some(QuoteReport::Applied { request_id });
        }
        let symbol = Symbol::parse(message.get_text(55)?.as_bytes())?;
        let get_side = || Side::decode(message.get_text(54)?.parse().ok()?);
        Some(match (message.get_text(35)?, message.get_text(150)) {
            ("b", _) => {
                let side = if message.get_text(134).is_some() { Side::Buy } else { Side::Sell };
                QuoteReport::Rejected { symbol, side }
            }
            ("AI", _) => {
                self.workload.trigger_id = message.get_integer(117)?;
                QuoteReport::Other
            }
            ("8", Some("F" | "4")) => create_reduction(
                message.get_integer(11)?,
                symbol,
                get_side()?,
                message.get_integer(151)?,
            ),
            ("8", Some("I")) => {
                let (price, quantity) = (message.get_decimal(44, 4)?, message.get_integer(151)?);
                let quote = Some(Quote { symbol, side: get_side()?, price, quantity });
                QuoteReport::Listed { quote, is_last: false }
            }
            ("8", Some("0" | "5")) => QuoteReport::Other,
            _ => return None,
        })
    }
}

impl FixApplication for FixMaker {
    type Request = (u64, MakerRequest);

    fn format_request((id, request): &Self::Request, time: u64) -> (&'static str, String) {
        match request {
            MakerRequest::MassQuote(quotes) => {
                let mut fields = format!("117={id}|296=1|302=1|295={}|", quotes.len() / 2);
                for (index, [bid, offer]) in quotes.as_chunks().0.iter().enumerate() {
                    let [bid_price, offer_price] = [bid.price, offer.price].map(format_price);
                    fields += &format!(
                        "299={index}|55={:?}|132={bid_price}|133={offer_price}|134={}|135={}|",
                        bid.symbol, bid.quantity, offer.quantity
                    );
                }
                ("i", fields)
            }
            MakerRequest::CancelQuotes => ("Z", format!("117={id}|298=4|")),
            MakerRequest::MassStatus => ("AF", format!("584={id}|585=7|")),
            MakerRequest::SetLimits { symbol } => (
                "a",
                format!(
                    "649={id}|55={symbol:?}|20001={PROTECTION_WINDOW_MS}|20002={MAX_FILL_COUNT}|"
                ),
            ),
            MakerRequest::ResetProtection { symbol, trigger_id } => {
                ("a", format!("649={id}|55={symbol:?}|117={trigger_id}|"))
            }
            MakerRequest::Order(request) => fix_codec::format_request(request, time),
        }
    }

    fn poll_request(&mut self, context: &mut Context) -> Option<(u64, Self::Request)> {
        let id = self.last_request_id + 1;
        let request = self.workload.poll_request(id, context)?;
        self.last_request_id = id;
        if let MakerRequest::MassQuote(_) = request {
            self.applied_flags.insert(id, false);
        }
        Some((id, (id, request)))
    }

    fn handle_logon(&mut self, _last_input_time: Option<u64>, context: &mut Context) {
        context.count_first_login(&mut self.has_logged_in);
    }

    fn handle_response(&mut self, message: &Message, context: &mut Context) -> Option<()> {
        let report_id = match message.get_text(35)? {
            "j" => return self.handle_business_reject(message, context),
            // The end of a quote cancel or a mass status is no report.
            "b" if message.get_text(131)?.starts_with('R') => {
                return (!self.applied_flags.contains_key(&message.get_integer(117)?))
                    .then_some(());
            }
            "8" if message.has_flag(912) => return Some(()),
            "8" => message.get_text(17)?,
            _ => message.get_text(131)?,
        };
        let number = report_id.split('-').nth(1)?.parse().ok()?;
        if number <= self.last_report_number {
            return message.is_possible_duplicate().then_some(());
        }
        self.last_report_number = number;
        let report = self.decode_report(message)?;
        self.record_report(report, message.get_integer(584), context);
        Some(())
    }

    fn remove_request(&mut self, request_id: u64) {
        self.applied_flags.remove(&request_id);
    }
}
