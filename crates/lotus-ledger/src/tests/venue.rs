//! A partition with several firms. Sessions 10 and 11 belong to firm 1, 20 and 21 to firm 2.

use super::*;

pub fn create_attach(session: u32, firm: u32, epoch: u64) -> Command {
    let (session, firm, login) = (SessionId(session), FirmId(firm), Login { epoch, token: epoch });
    Command::Format1Attach(Format1Attach {
        session,
        firm,
        gateway: GatewayId(0),
        login,
        cancel_on_disconnect: false,
    })
}

pub fn create_venue(instrument_count: u32) -> Replay {
    let listings = (0..instrument_count).map(|index| {
        let symbol = format!("S{index}").parse().unwrap();
        let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
        Command::List(Listing { instrument, partition_count: 1 })
    });
    let (mut replay, fence) = (Replay::new(1), Command::Fence { gateway: GatewayId(0), nonce: 1 });
    let attaches = [10, 11, 20, 21].map(|session| create_attach(session, session / 10, 1));
    apply_commands(&mut replay, listings.chain([fence]).chain(attaches));
    replay
}

pub fn create_request(session: u32, instrument: InstrumentIndex, action: Action) -> Command {
    Command::Request(RequestCommand {
        session: SessionId(session),
        login_token: 1,
        gateway_epoch: 1,
        request_id: RequestId(1),
        instrument,
        action,
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
    })
}

pub fn create_new(
    order_id: u64,
    (side, price, quantity): (Side, u64, u64),
    time_in_force: TimeInForce,
    options: OrderOptions,
) -> Action {
    let (order_id, price, quantity) = (OrderId(order_id), Some(Price(price)), Quantity(quantity));
    Action::New { order_id, side, price, quantity, time_in_force, options }
}

/// Returns a day order of one share.
pub fn create_quote(order_id: u64, side: Side, price: u64) -> Action {
    create_new(order_id, (side, price, 1), TimeInForce::Day, OrderOptions::NONE)
}

/// Applies the peers' confirmations of all first and lower credit limits.
pub fn confirm_limits(replay: &mut Replay) {
    let checks = Vec::from_iter(replay.ledger.iterate_limit_checks());
    let create_command =
        |check| Command::Credit(crate::CreditCommand::ConfirmLimit((check, Vec::new()).into()));
    apply_commands(replay, checks.into_iter().map(create_command));
}

/// `None` selects every instrument.
pub fn create_mass_cancel(
    session: u32,
    scope: CancelScope,
    instrument: Option<InstrumentIndex>,
    side: Option<Side>,
) -> Command {
    let instrument = instrument.unwrap_or(create_wildcard_index(PartitionId(0)));
    let action = Action::Protection(ProtectionAction::MassCancel { scope, side });
    create_request(session, instrument, action)
}

/// `sides` has the price and the quantity of the bid and of the offer.
pub fn create_mass_quote(
    session: u32,
    instruments: std::ops::Range<InstrumentIndex>,
    [bid, offer]: [(u64, u64); 2],
) -> Command {
    let entries = Box::from_iter(instruments.map(|index| QuoteEntry {
        symbol: get_symbol(index),
        bid_price: Price(bid.0),
        bid_quantity: Quantity(bid.1),
        offer_price: Price(offer.0),
        offer_quantity: Quantity(offer.1),
    }));
    let (wildcard, action) =
        (create_wildcard_index(PartitionId(0)), Action::create_mass_quote(&entries));
    let Command::Request(request) = create_request(session, wildcard, action) else {
        unreachable!()
    };
    Command::MassQuote(Box::new(QuoteCommand { request, entries }))
}

pub fn get_symbol(index: InstrumentIndex) -> Symbol {
    format!("S{index}").parse().unwrap()
}

/// Returns a request for the whole partition.
pub fn create_protection(session: u32, action: ProtectionAction) -> Command {
    create_request(session, create_wildcard_index(PartitionId(0)), Action::Protection(action))
}

/// Returns an operator's command with the id 7.
pub fn create_operator_command(action: OperatorAction) -> Command {
    let observed_ids = Default::default();
    Command::Protection(ProtectionCommand::OrderedAction { command_id: 7, action, observed_ids })
}

/// Returns the second login of `session`, through gateway 0.
pub fn create_login(session: u32) -> Command {
    let (session, firm, login) =
        (SessionId(session), FirmId(session / 10), Login { epoch: 2, token: 2 });
    let attach = Attach { session, firm, login, policy: Default::default(), last_report_number: 0 };
    Command::Attach(GatewayId(0), attach.into())
}

/// Returns a change of the venue's halt with the id 1.
pub fn create_venue_change(operation: RestrictionOperation) -> Command {
    let change = RestrictionChange { scope: RestrictionScope::Venue, command_id: 1, operation };
    Command::Market(MarketCommand::ChangeRestriction(change))
}

pub fn create_phase_command(phase: TradingPhase) -> Command {
    let command = lotus_days::DayCommand::SetPhase { phase, ignores_clocks: true };
    Command::Market(MarketCommand::Day(1, command))
}

pub fn create_stop(order_id: u64, side: Side, stop_price: u64) -> Action {
    let terms = OrderTerms { stop_price: Price(stop_price), ..OrderTerms::NONE };
    let options = OrderOptions { terms, ..OrderOptions::NONE };
    create_new(order_id, (side, stop_price, 1), TimeInForce::Day, options)
}
