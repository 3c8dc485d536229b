use super::*;
use crate::encoding::append_encoded;
use crate::{
    Command, EntryHeader, Format1Attach, Listing, ProtectionCommand, Replay, RequestCommand,
    RoutedReport,
};
use lotus_types::{Action, Instrument, OrderId, Price, Quantity, Side};

const SESSION: SessionId = SessionId(1);
const FIRM: FirmId = FirmId(2);
const GATEWAY: GatewayId = GatewayId(0);

#[derive(Default)]
struct Output {
    reply: Option<AttachReply>,
    report_count: usize,
}

impl OutputSink for Output {
    fn handle_attach(&mut self, _: GatewayId, reply: AttachReply) {
        self.reply = Some(reply);
    }

    fn handle_report(&mut self, _: &RoutedReport) {
        self.report_count += 1;
    }
}

/// A partition that is restored from its snapshot after every command.
struct Fixture(Replay);

fn create_login(epoch: u64) -> Login {
    Login { epoch, token: 1000 + epoch }
}

impl Fixture {
    fn with_format_1() -> Self {
        let mut fixture = Self(Replay::new(1));
        let (symbol, tick_size, lot_size) = ("A".parse().unwrap(), Price(1), Quantity(1));
        let instrument = Instrument { symbol, tick_size, lot_size };
        fixture.apply_command(Command::List(Listing { instrument, partition_count: 1 }));
        fixture.apply_command(Command::Fence { gateway: GATEWAY, nonce: 1 });
        fixture
    }

    fn new() -> Self {
        let mut fixture = Self::with_format_1();
        fixture.apply_command(Command::StartFormat2);
        fixture
    }

    fn apply_command(&mut self, command: Command) -> Output {
        let (mut data, mut output) = (Vec::new(), Output::default());
        append_encoded(&mut data, &(EntryHeader::Commands { timestamp: Timestamp(1) }, command));
        let Replay { ledger, books, .. } = &mut self.0;
        ledger.apply_entry(ledger.applied_index + 1, &data, books, &mut output).unwrap();
        self.0 = Replay::decode_snapshot(&self.0.encode_snapshot(), 1).unwrap();
        output
    }

    /// Returns the initial report number and the last report number.
    fn attach_login(
        &mut self,
        epoch: u64,
        last_report_number: u64,
    ) -> Result<[u64; 2], AttachError> {
        let (login, policy) = (create_login(epoch), DisconnectPolicy::KeepOrders);
        let attach = Attach { session: SESSION, firm: FIRM, login, policy, last_report_number };
        let reply = self.apply_command(Command::Attach(GATEWAY, attach.into())).reply.unwrap();
        let Attached { initial_report_number, last_report_number } =
            reply.get_outcome(login.token)?;
        assert_eq!(reply.exceptions.is_empty(), last_report_number == 0);
        Ok([initial_report_number, last_report_number])
    }

    /// Returns whether the request has a report.
    fn send_request(&mut self, login_token: u64, request_id: u64) -> bool {
        let command = Command::Request(RequestCommand {
            session: SESSION,
            login_token,
            gateway_epoch: 1,
            request_id: RequestId(request_id),
            instrument: 0,
            action: Action::Cancel { order_id: OrderId(1), side: Side::Buy },
            previous_order_ids: Box::default(),
            chain_state: None,
            label: None,
        });
        self.apply_command(command).report_count == 1
    }
}

#[test]
fn creates_the_record_at_the_first_request_of_the_attached_login() {
    let mut fixture = Fixture::new();
    assert_eq!([1, 2].map(|epoch| fixture.attach_login(epoch, 0)), [Ok([0; 2]); 2]);
    assert_eq!(fixture.attach_login(1, 0), Err(AttachError::Superseded(create_login(2))));
    assert!(!fixture.send_request(1001, 1));
    assert!(fixture.0.ledger.sessions.get(SESSION).is_none());

    assert!(fixture.send_request(1002, 1));

    assert_eq!(fixture.0.ledger.count_firm_sessions(FIRM), 1);
}

#[test]
fn repeats_the_initial_position_and_ignores_earlier_ids_only_before_rules_4() {
    for (start, accepts_earlier_id) in
        [(Command::StartFormat3, false), (Command::SetRules(4), true)]
    {
        let mut fixture = Fixture::new();
        fixture.apply_command(start);
        fixture.attach_login(1, 0).unwrap();
        assert!(fixture.send_request(1001, 10));
        assert_eq!(fixture.attach_login(1, 0), Ok([0, 1]));
        assert_eq!(fixture.attach_login(2, 0), Ok([1, 1]));

        let outcomes = [10, 13, 9, 11].map(|request_id| fixture.send_request(1002, request_id));

        assert_eq!(outcomes, [accepts_earlier_id, true, accepts_earlier_id, true]);
        assert_eq!(fixture.attach_login(2, 0), Ok([1, if accepts_earlier_id { 5 } else { 3 }]));
    }
}

#[test]
fn keeps_the_connection_when_a_login_claims_an_unknown_report() {
    let mut fixture = Fixture::new();
    fixture.attach_login(1, 0).unwrap();

    assert_eq!(fixture.attach_login(2, 1), Err(AttachError::UnknownReport(0)));

    assert_eq!([1002, 1001].map(|token| fixture.send_request(token, 1)), [false, true]);
}

#[test]
fn restarts_exhausted_request_ids_at_the_next_login() {
    for (request_id, is_exhausted) in [(u64::MAX, true), (u64::MAX - 9, true), (1 << 63, false)] {
        let mut fixture = Fixture::new();
        fixture.attach_login(1, 0).unwrap();
        assert!(fixture.send_request(1001, request_id));

        assert_eq!(fixture.attach_login(2, 0), Ok([1, 1]));
        assert_eq!(fixture.send_request(1002, 1), is_exhausted);
    }
}

#[test]
fn voids_the_requests_of_a_revoked_connection_with_or_without_a_record() {
    let revocations =
        [ProtectionCommand::Revoke([SESSION].into()), ProtectionCommand::RevokeFirm(FIRM, 0..9)];
    for (revocation, has_record) in
        revocations.iter().flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut fixture = Fixture::new();
        fixture.attach_login(1, 0).unwrap();
        assert!(!has_record || fixture.send_request(1001, 1));

        fixture.apply_command(Command::Protection(revocation.clone()));

        assert_eq!(fixture.attach_login(1, 0), Err(AttachError::Revoked));
        assert!(!fixture.send_request(1001, 2));
        fixture.attach_login(2, 0).unwrap();
        assert!(fixture.send_request(1002, 3));
    }
}

#[test]
fn identifies_a_connection_by_its_attach_count_or_provisional_epoch_in_format_1() {
    let mut fixture = Fixture::with_format_1();
    for (epoch, expected) in [(1, [true, false, true, false]), (2, [false, true, false, false])] {
        let login = create_login(epoch);
        fixture.apply_command(Command::Format1Attach(Format1Attach {
            session: SESSION,
            firm: FIRM,
            gateway: GATEWAY,
            login,
            cancel_on_disconnect: false,
        }));

        let identities = [1, 2, login.token | 1 << 63, login.token];

        assert_eq!(identities.map(|identity| fixture.send_request(identity, 1)), expected);
    }
}

#[test]
fn fences_one_gateway_of_a_node_and_not_the_others() {
    let mut fixture = Fixture::new();
    let (other_gateway, login) = (GatewayId::new(GATEWAY.get_node(), 3), create_login(2));
    let create_fence = |gateway| Command::Fence { gateway, nonce: 2 };
    fixture.attach_login(1, 0).unwrap();
    fixture.apply_command(create_fence(other_gateway));
    assert!(fixture.send_request(1001, 1));

    let policy = DisconnectPolicy::KeepOrders;
    let attach = Attach { session: SESSION, firm: FIRM, login, policy, last_report_number: 0 };
    fixture.apply_command(Command::Attach(other_gateway, attach.into()));
    fixture.apply_command(create_fence(GATEWAY));
    assert!(fixture.send_request(1002, 2));

    fixture.apply_command(create_fence(other_gateway));
    assert!(!fixture.send_request(1002, 3));
}
