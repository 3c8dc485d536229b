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

/// `None` selects every instrument.
/// Applies the peers' confirmations of all first and lower credit limits.
pub fn confirm_limits(replay: &mut Replay) {
    let checks = Vec::from_iter(replay.ledger.iterate_limit_checks());
    let create_command =
        |check| Command::Credit(crate::CreditCommand::ConfirmLimit((check, Vec::new()).into()));
    apply_commands(replay, checks.into_iter().map(create_command));
}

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
