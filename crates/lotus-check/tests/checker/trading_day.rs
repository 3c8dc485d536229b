//! Each rule of the trading day fails on a planted fault.

use crate::history::*;
use lotus_types::TradingPhase::{Closed, Continuous, Halted, OpeningAuction};
use lotus_types::*;

impl History {
    fn set_market_phase(&mut self, phase: TradingPhase) {
        self.journal.push(JournalRecord::MarketPhase(LOG_TIME, phase));
        self.apply_control(BookControl::SetPhase(phase));
    }

    /// The trade of [`History::with_trade`], the close, and the expiry of `order_ids`.
    fn with_close(order_ids: &[u64]) -> Self {
        let mut history = Self::with_trade();
        history.set_market_phase(Closed);
        order_ids.iter().for_each(|&order_id| history.expire_order(MAKER, order_id));
        history
    }

    fn add_boundary(&mut self, day_number: u32, feed_number: u64) {
        let boundary =
            DayBoundary { day_number, index: 1, timestamp: LOG_TIME, feed_number, report_count: 0 };
        self.journal.push(JournalRecord::DayEnded(boundary));
    }
}

#[test]
fn requires_each_instrument_to_end_each_day_once_after_its_expiry() {
    let end_day = |order_ids: &[u64], end_count: usize, day_number, feed_number| {
        let mut history = History::with_close(order_ids);
        (0..end_count).for_each(|_| history.apply_control(BookControl::EndDay));
        history.add_boundary(day_number, feed_number);
        history
    };
    end_day(&[1, 2], 1, 1, 8).assert_correct();
    end_day(&[1], 1, 1, 7).assert_violation("a day order has not expired");
    end_day(&[1, 2], 2, 1, 9).assert_violation("the day ends twice");
    end_day(&[1, 2], 0, 1, 7).assert_violation("not ended for every instrument");
    end_day(&[1, 2], 1, 0, 8).assert_violation("day number does not increase");
    end_day(&[1, 2], 1, 1, 7).assert_violation("feed number is not the last");
}

#[test]
fn allows_a_timestamp_decrease_only_of_a_minute_between_days_from_rules_version_5() {
    const MINUTE_NS: u64 = 60_000_000_000;
    // The day boundary and the following `phases` are `decrease_ns` later than the final request.
    let create_history = |rules_version, decrease_ns, phases: &[TradingPhase]| {
        let mut history = History::with_close(&[1, 2]);
        history.apply_control(BookControl::EndDay);
        history.journal.push(JournalRecord::RulesVersion(rules_version));
        history.add_boundary(1, 8);
        let timestamp = Timestamp(LOG_TIME.0 + decrease_ns);
        let Some(JournalRecord::DayEnded(boundary)) = history.journal.last_mut() else {
            unreachable!()
        };
        boundary.timestamp = timestamp;
        history.journal.extend(phases.iter().map(|&it| JournalRecord::MarketPhase(timestamp, it)));
        history.submit_request(MAKER, create_order(3, Side::Buy, 100, 10));
        history
    };
    let violation = "log timestamp decreases";
    create_history(5, MINUTE_NS, &[]).assert_correct();
    create_history(5, MINUTE_NS - 1, &[]).assert_violation(violation);
    create_history(4, MINUTE_NS, &[]).assert_violation(violation);
    create_history(5, MINUTE_NS, &[Continuous]).assert_violation(violation);
    create_history(5, MINUTE_NS, &[OpeningAuction, Closed]).assert_violation(violation);
}

#[test]
fn detects_an_expiry_during_trading_or_of_a_good_till_cancel_order() {
    let mut history = History::with_trade();
    history.expire_order(MAKER, 1);
    history.assert_violation("cannot expire");

    let (mut history, mut action) = (History::new(), create_order(1, Side::Buy, 100, 50));
    let Action::New { time_in_force, .. } = &mut action else { unreachable!() };
    *time_in_force = TimeInForce::GoodTillCancel;
    history.submit_request(MAKER, action);
    history.set_market_phase(Closed);
    history.expire_order(MAKER, 1);
    history.assert_violation("cannot expire");
}

#[test]
fn detects_an_instrument_that_does_not_follow_the_market() {
    let mut history = History::new();
    history.set_market_phase(OpeningAuction);
    history.set_market_phase(Continuous);
    history.assert_correct();
    history.apply_control(BookControl::SetPhase(OpeningAuction));
    history.assert_violation("the market is in another phase");
    history.apply_control(BookControl::SetPhase(Halted));
    history.apply_control(BookControl::SetPhase(Continuous));
    history.assert_violation("a halt ends without an auction");
    history.apply_control(BookControl::EndDay);
    history.assert_violation("the instrument is not closed");
    history.journal.push(JournalRecord::MarketPhase(LOG_TIME, Closed));
    history.submit_request(MAKER, create_order(1, Side::Buy, 100, 50));
    history.assert_violation("continuous trading has ended");
}

#[test]
fn requires_the_delivery_of_an_uncross_unless_it_is_later_than_the_delivery_end_time() {
    let mut history = History::new();
    history.set_market_phase(OpeningAuction);
    history.submit_request(MAKER, create_order(1, Side::Buy, 100, 50));
    history.submit_request(TAKER, create_order(1, Side::Sell, 100, 50));
    let received = (history.session_events.clone(), history.subscriber_events.clone());
    history.set_market_phase(Continuous);
    (history.session_events, history.subscriber_events) = received;
    for end_time in [None, Some(LOG_TIME)] {
        history.options.delivery_end_time = end_time;
        history.assert_violation("session 1 never received");
        history.assert_violation("never received numbers 4 to 7");
    }
    history.options.delivery_end_time = Some(Timestamp(LOG_TIME.0 - 1));
    history.assert_correct();
}

/// An opening auction whose price is 1.00, with a collar of 10% around `reference_price`. The offer,
/// order 1 of `TAKER`, is worth 50 at that price.
fn create_auction(reference_price: u64, max_order_notional: u64) -> History {
    let mut history = History::new();
    let rules = TradingRules { auction_collar_bps: 1000, ..TradingRules::default() };
    history.apply_control(BookControl::SetRules(rules));
    history.apply_control(BookControl::SetReferencePrice(Price(reference_price)));
    history.set_market_phase(OpeningAuction);
    history.submit_request(MAKER, create_order(1, Side::Buy, 10_000, 60));
    history.submit_request(TAKER, create_order(1, Side::Sell, 100, 50));
    let limits = RiskLimits { max_order_notional, ..RiskLimits::default() };
    history
        .journal
        .push(JournalRecord::Protection(LOG_TIME, ProtectionEvent::DefaultLimits(limits)));
    history
}

#[test]
fn detects_an_uncross_outside_the_collar_and_a_needless_extension() {
    let open_market = |extension_count| {
        let mut history = create_auction(12_000, 0);
        for _ in 0..extension_count {
            history.journal.push(JournalRecord::MarketPhase(LOG_TIME, Continuous));
            history.apply_control(BookControl::ExtendAuction(OpeningAuction));
        }
        history.set_market_phase(Continuous);
        history
    };
    open_market(0).assert_violation("outside the collar");
    open_market(1).assert_correct();
    open_market(2).assert_violation("needs no extension");
}

#[test]
fn detects_an_auction_sale_above_the_notional_limit_and_a_needless_cancel() {
    for rules_version in [None, Some(5)] {
        let open_market = |max_order_notional, is_canceled| {
            let mut history = create_auction(10_000, max_order_notional);
            history.journal.extend(rules_version.map(JournalRecord::RulesVersion));
            history.journal.push(JournalRecord::MarketPhase(LOG_TIME, Continuous));
            if is_canceled {
                history.apply_control(BookControl::CancelOffer(TAKER, OrderId(1)));
            }
            history.apply_control(BookControl::SetPhase(Continuous));
            history
        };
        open_market(50, false).assert_correct();
        open_market(49, true).assert_correct();
        open_market(49, false).assert_violation("exceeds max_order_notional");
        open_market(50, true).assert_violation("within max_order_notional");
    }
}

#[test]
fn detects_an_indication_that_omits_an_order_within_its_limits() {
    let publish_indication = |max_order_notional| {
        let mut history = create_auction(10_000, max_order_notional);
        history.journal.push(JournalRecord::RulesVersion(5));
        history.omit_order(TAKER, OrderId(1));
        history.apply_control(BookControl::PublishImbalance);
        history
    };
    publish_indication(49).assert_correct();
    publish_indication(50).assert_violation("within its limits");
}

#[test]
fn detects_any_cancel_of_an_offer_by_an_uncross_of_rules_version_4() {
    let open_market = |control: Option<BookControl>| {
        let mut history = create_auction(10_000, 49);
        history.journal.push(JournalRecord::RulesVersion(4));
        control.into_iter().for_each(|control| history.apply_control(control));
        history.set_market_phase(Continuous);
        history
    };
    open_market(None).assert_correct();
    open_market(Some(BookControl::CancelOffer(TAKER, OrderId(1)))).assert_violation("at entry");
}

#[test]
fn detects_an_auction_sale_above_the_credit_limit_and_a_needless_cancel() {
    let open_market = |max_traded_notional, order_count, canceled_count| {
        let mut history = create_auction(10_000, 0);
        for id in 2..=order_count {
            history.submit_request(MAKER, create_order(id, Side::Buy, 10_000, 10));
            history.submit_request(TAKER, create_order(id, Side::Sell, 100, 10));
        }
        let limits = RiskLimits { max_traded_notional, ..RiskLimits::default() };
        let (firm, policy) = (FirmId(TAKER.0), DisconnectPolicy::default());
        let events = [
            ProtectionEvent::Attached { session: TAKER, firm, policy, node: NodeId(0) },
            ProtectionEvent::Credit(CreditEvent::InitialShare(TOTAL_CREDIT_SHARE as u64)),
            ProtectionEvent::FirmLimits(firm, Some(limits)),
        ];
        history.journal.push(JournalRecord::RulesVersion(4));
        history.journal.extend(events.map(|event| JournalRecord::Protection(LOG_TIME, event)));
        history.journal.push(JournalRecord::MarketPhase(LOG_TIME, Continuous));
        for id in 1..=canceled_count {
            history.apply_control(BookControl::CancelUncovered(TAKER, OrderId(id)));
        }
        history.apply_control(BookControl::SetPhase(Continuous));
        history
    };
    open_market(50, 1, 0).assert_correct();
    open_market(49, 1, 1).assert_correct();
    open_market(49, 1, 0).assert_violation("trades exceed the credit");
    open_market(50, 1, 1).assert_violation("the credit covers the order");
    // No cancel raises the price, so their number excuses none.
    open_market(20, 6, 4).assert_correct();
    open_market(20, 6, 5).assert_violation("the credit covers the order");
}
