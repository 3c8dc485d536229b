//! FIX 4.4 framing and application messages, from `docs/members/fix.md`. In texts, `|` stands for SOH.

use std::fmt;

use crate::record::{
    Action, CancelReason, Liquidity, NewOrder, RejectReason, Report, ReportBody, Request,
    SelfTradePrevention, Side, Symbol, TimeInForce, Totals,
};

const PREFIX: &str = "8=FIX.4.4\x019=";
const TRAILER_LENGTH: usize = "10=000|".len();
const TIME_IN_FORCE_CODES: [(TimeInForce, &str); 4] = [
    (TimeInForce::Day, "0"),
    (TimeInForce::GoodTillCancel, "1"),
    (TimeInForce::ImmediateOrCancel, "3"),
    (TimeInForce::FillOrKill, "4"),
];

fn format_trailer(bytes: &[u8]) -> String {
    format!("10={:03}\x01", bytes.iter().fold(0_u8, |sum, &byte| sum.wrapping_add(byte)))
}

pub fn write_message(output: &mut Vec<u8>, body: &str) {
    let message = format!("{PREFIX}{}|{body}", body.len()).replace('|', "\x01");
    output.extend(message.as_bytes());
    output.extend(format_trailer(message.as_bytes()).as_bytes());
}

pub fn format_time(time: u64) -> impl fmt::Display {
    let timestamp = jiff::Timestamp::from_nanosecond(time.into()).unwrap_or_default();
    timestamp.strftime("%Y%m%d-%H:%M:%S%.3f")
}

pub fn format_price(price: u64) -> String {
    format!("{}.{:04}", price / 10_000, price % 10_000)
}

/// Returns the message type and the fields after the header.
pub fn format_request(request: &Request, time: u64) -> (&'static str, String) {
    let format_limit = |price: u64| format!("40=2|44={}|", format_price(price));
    let (message_type, fields) = match request.action {
        Action::New(order) => {
            let code = TIME_IN_FORCE_CODES.iter().find(|code| code.0 == order.time_in_force);
            let mut fields =
                format!("38={}|59={}|", order.quantity, code.expect("all are listed").1);
            fields += &order.price.map_or("40=1|".into(), format_limit);
            if order.is_post_only {
                fields += "18=6|";
            }
            if order.display_quantity > 0 {
                fields += &format!("111={}|", order.display_quantity);
            }
            ("D", fields)
        }
        Action::Cancel { order_id } => ("F", format!("41={order_id}|")),
        Action::Replace { order_id, price, quantity, .. } => {
            ("G", format!("41={order_id}|38={quantity}|{}", format_limit(price)))
        }
        Action::MassCancel | Action::KillSwitch { .. } => {
            unreachable!("the workload sends protection requests only natively")
        }
    };
    let Request { id, symbol, side, .. } = *request;
    (
        message_type,
        format!("11={id}|55={symbol:?}|54={}|60={}|{fields}", side as u8, format_time(time)),
    )
}

/// Returns the first message of `input`, `Some("")` if it is incomplete, or `None` if it is garbled.
pub fn split_message(input: &[u8]) -> Option<&str> {
    if input.len() < PREFIX.len() + TRAILER_LENGTH {
        return Some("");
    }
    let digits = input.strip_prefix(PREFIX.as_bytes())?.split(|&byte| byte == 1).next()?;
    let body_length: u16 = str::from_utf8(digits).ok()?.parse().ok()?;
    let body_end = PREFIX.len() + digits.len() + 1 + usize::from(body_length);
    let Some(message) = input.get(..body_end + TRAILER_LENGTH) else { return Some("") };
    str::from_utf8(message).ok().filter(|text| text.ends_with(&format_trailer(&input[..body_end])))
}

pub struct Message<'a> {
    fields: Vec<(u32, &'a str)>,
}

impl<'a> Message<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let fields = text.split_terminator('\x01').map(|field| {
            let (tag, value) = field.split_once('=')?;
            Some((tag.parse().ok()?, value))
        });
        Some(Self { fields: fields.collect::<Option<_>>()? })
    }

    pub fn get_text(&self, tag: u32) -> Option<&'a str> {
        self.fields.iter().find(|field| field.0 == tag).map(|field| field.1)
    }

    pub fn has_flag(&self, tag: u32) -> bool {
        self.get_text(tag) == Some("Y")
    }

    pub fn is_possible_duplicate(&self) -> bool {
        self.has_flag(43) || self.has_flag(97)
    }

    /// Returns whether this is the status that a replay adds after an order's repeated messages.
    pub fn is_restatement(&self) -> bool {
        self.get_text(150) == Some("I") && self.get_text(198).is_none() && self.has_flag(97)
    }

    /// Returns the value of a `; name=value` part of `Text`.
    pub fn get_text_value(&self, name: &str) -> Option<&'a str> {
        self.get_text(58)?.split("; ").find_map(|part| part.strip_prefix(name)?.strip_prefix('='))
    }

    pub fn get_integer(&self, tag: u32) -> Option<u64> {
        self.get_text(tag)?.parse().ok()
    }

    /// Returns the name with which `Text` starts.
    pub fn get_reason(&self) -> Option<&'a str> {
        self.get_text(58)?.split(':').next()
    }

    /// Returns the value times 10 to the power of `scale`.
    pub fn get_decimal(&self, tag: u32, scale: usize) -> Option<u64> {
        let text = self.get_text(tag)?;
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        format!("{whole}{fraction:0<scale$}").parse().ok().filter(|_| fraction.len() <= scale)
    }

    /// Returns a journaled report and its `ExecID`.
    pub fn decode_report(&self) -> Option<(Report, &'a str)> {
        let (request_id, exec_id) = match self.get_text(35)? {
            "8" if self.get_text(150)? == "8" => (self.get_integer(11)?, self.get_text(17)?),
            "8" => return self.decode_execution_report().zip(self.get_text(17)),
            "9" => (self.get_integer(11)?, self.get_text(198)?),
            // The same rejection, when the venue no longer retains the order's final state.
            "j" if self.get_integer(380)? == 1 => {
                (self.get_integer(379)?, self.get_text_value("id")?)
            }
            _ => return None,
        };
        let reason = match (self.get_integer(102), self.get_reason()) {
            (_, Some("Halted")) => RejectReason::Halted,
            (_, Some("AuctionInProgress")) => RejectReason::AuctionInProgress,
            (_, Some("KillSwitch")) => RejectReason::KillSwitch,
            // `CxlRejReason` is "too late to cancel" or "unknown order".
            (Some(0 | 1), _) | (None, Some("UnknownOrder")) => RejectReason::UnknownOrder,
            _ => return None,
        };
        let (symbol, body) = (Symbol::NONE, ReportBody::Rejected { reason });
        Some((Report { symbol, sequence: 0, request_id, order_id: 0, body }, exec_id))
    }

    /// Decodes an `ExecutionReport`, whose `OrdStatus` must agree with its quantities.
    fn decode_execution_report(&self) -> Option<Report> {
        let side = Side::decode(self.get_text(54)?.parse().ok()?)?;
        let (client_order_id, open_quantity) = (self.get_integer(11)?, self.get_integer(151)?);
        let totals = Totals {
            executed_quantity: self.get_integer(14)?,
            average_price: self.get_decimal(6, 8)?,
        };
        let (request_id, order_id, body) = match self.get_text(150)? {
            "0" => (
                client_order_id,
                client_order_id,
                ReportBody::Accepted { side, order: self.decode_order()? },
            ),
            "5" => {
                let (new_order_id, price) = (client_order_id, self.get_decimal(44, 4)?);
                let body =
                    ReportBody::Replaced { side, new_order_id, price, open_quantity, totals };
                (client_order_id, self.get_integer(41)?, body)
            }
            "4" => {
                let (request_id, order_id, reason) = match self.get_reason() {
                    None => (client_order_id, self.get_integer(41)?, CancelReason::Requested),
                    Some("Unfilled") => (0, client_order_id, CancelReason::Unfilled),
                    Some("SelfTrade") => (0, client_order_id, CancelReason::SelfTrade),
                    Some("FillLimit") => (0, client_order_id, CancelReason::FillLimit),
                    Some("Disconnected") => (0, client_order_id, CancelReason::Disconnected),
                    Some("KillSwitch") => (0, client_order_id, CancelReason::KillSwitch),
                    Some(_) => return None,
                };
                let quantity = self.get_integer(38)?.checked_sub(totals.executed_quantity)?;
                (request_id, order_id, ReportBody::Canceled { side, quantity, totals, reason })
            }
            "F" => {
                let (price, quantity) = (self.get_decimal(31, 4)?, self.get_integer(32)?);
                let liquidity = match self.get_text(851) {
                    Some(text) => Liquidity::decode(text.parse().ok()?)?,
                    None => Liquidity::Auction,
                };
                let body = ReportBody::Executed {
                    side,
                    price,
                    quantity,
                    open_quantity,
                    totals,
                    liquidity,
                };
                (0, client_order_id, body)
            }
            _ => return None,
        };
        let expected_status = match (body, open_quantity, totals.executed_quantity) {
            (ReportBody::Canceled { .. }, 0, _) => "4",
            (_, 0, _) => "2",
            (_, _, 0) => "0",
            _ => "1",
        };
        let (symbol, sequence) =
            (Symbol::parse(self.get_text(55)?.as_bytes())?, self.get_integer(527)?);
        (self.get_text(39)? == expected_status).then_some(Report {
            symbol,
            sequence,
            request_id,
            order_id,
            body,
        })
    }

    fn decode_order(&self) -> Option<NewOrder> {
        let time_in_force = self.get_text(59)?;
        Some(NewOrder {
            price: self.get_decimal(44, 4),
            quantity: self.get_integer(38)?,
            time_in_force: TIME_IN_FORCE_CODES.iter().find(|code| code.1 == time_in_force)?.0,
            display_quantity: self.get_integer(111).unwrap_or(0).try_into().ok()?,
            is_post_only: self.get_text(18) == Some("6"),
            self_trade_prevention: SelfTradePrevention::Default,
            conditions: Default::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_flagged_status_without_a_report_id_as_a_restatement() {
        let texts = ["150=I|97=Y|", "150=I|", "150=I|198=5|97=Y|", "150=F|97=Y|"];

        let actual =
            texts.map(|text| Message::parse(&text.replace('|', "\x01")).unwrap().is_restatement());

        assert_eq!(actual, [true, false, false, false]);
    }
}
