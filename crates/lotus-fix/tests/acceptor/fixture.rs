//! A gateway whose checkpoints are stored at once. Messages are text, with `|` as the delimiter.

use lotus_fix::*;
use lotus_types::*;

pub const MILLISECOND: u64 = 1_000_000;
/// The header fields of a resent message.
pub const RESENT: &str = "43=Y|122=20270115-08:00:00";

pub fn create_order(number: u32, name: &str) -> String {
    format!("35=D|34={number}|11={name}|55=AAPL|54=1|38=100|40=2|44=1.25")
}

/// Returns the fields of a 380=0 that cites the reports of partition 0 up to `last_report`.
pub fn format_dropped_copy(last_report: u64, suffix: &str) -> String {
    format!(
        "380=0|58=CopyDropped: this copy had no effect, and neither had the original unless a \
         report up to last_report says so; partition=0; last_report={last_report}{suffix}"
    )
}

/// Adds the header fields that `fields` lacks, the length and the checksum.
pub fn create_frame(fields: &str) -> Vec<u8> {
    let mut body = format!("{fields}|");
    for default in ["49=7|", "56=LOTUS|", "52=20270115-08:00:00.000|"] {
        if !body.contains(&format!("|{}", &default[..3])) {
            body += default;
        }
    }
    let text = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
    let checksum = text.bytes().fold(0, u8::wrapping_add);
    format!("{text}10={checksum:03}\x01").into_bytes()
}

#[derive(Default)]
pub struct Gateway {
    pub context: AcceptorContext,
    pub acceptor: Option<Acceptor>,
    pub checkpoint: Vec<u8>,
    pub login_epoch: u64,
    /// What a `Logon` is checked against, if not `checkpoint`.
    pub previewed_checkpoint: Option<Vec<u8>>,
    partition_count: u16,
    /// While this is set, no checkpoint is stored.
    pub is_cut_off: bool,
    /// Whether reports are of commands that were logged in format 1.
    pub is_format_1: bool,
    /// The order's label in reports.
    pub order_label: Option<lotus_types::OrderLabel>,
    /// The most reductions that one call of `run` has taken.
    pub max_reduction_count: u64,
}

impl Gateway {
    /// Returns a gateway whose session has exchanged message 1 in both directions.
    pub fn start() -> Self {
        Self::start_with(1)
    }

    pub fn start_with(partition_count: u16) -> Self {
        let mut gateway = Self { partition_count, ..Self::default() };
        gateway.context.output.now = MILLISECOND;
        gateway.context.output.wall_time = Timestamp(1_800_000_000_000_000_000);
        gateway.log_on("34=1");
        gateway.complete_replay(0);
        gateway.expect_messages(&["35=A|34=1|49=LOTUS|56=7|108=30"]);
        gateway
    }

    /// Returns a gateway whose member has confirmed order `a` and its report. Both next numbers are 4.
    pub fn start_with_confirmed_order() -> Self {
        let mut gateway = Self::start();
        gateway.enter_order(2, "a", 1);
        gateway.advance_time(1000);
        gateway.expect_messages(&["35=8|34=2", "35=1|34=3|112=3"]);
        gateway.send("35=0|34=3|112=3");
        gateway
    }

    pub fn decode_logon(&self, fields: &str) -> Logon {
        let frame = create_frame(&format!("35=A|{fields}|98=0|108=30|554={}", "ab".repeat(32)));
        let Frame::Message(message) = split_frame(&frame) else { panic!("invalid frame") };
        Logon::decode(&message, self.context.output.now, self.context.output.wall_time).unwrap()
    }

    /// Starts a connection. An earlier one that is still open ends as in a crash.
    pub fn log_on(&mut self, fields: &str) {
        let mut logon = self.decode_logon(fields);
        let output = &mut self.context.output;
        output.bytes.clear();
        // A gateway accepts only increasing epochs, and the tests' `SendingTime` is constant.
        logon.epoch = logon.epoch.max(self.login_epoch + 1);
        let login_epoch = self.login_epoch;
        let checkpoint = self.previewed_checkpoint.as_ref().unwrap_or(&self.checkpoint);
        if let Err(reason) = logon.check(StoredState { checkpoint, login_epoch }) {
            return logon.write_refusal(output, format_args!("{reason:?}"));
        }
        let stored = StoredState { checkpoint: &self.checkpoint, login_epoch };
        self.login_epoch = logon.epoch;
        self.acceptor = Some(Acceptor::new(logon, stored, self.partition_count, output).unwrap());
        self.run(|_, _| Ok(()));
    }

    pub fn run(
        &mut self,
        step: impl FnOnce(&mut Acceptor, &mut AcceptorContext) -> Result<(), Disconnect>,
    ) {
        let (acceptor, context) = (self.acceptor.as_mut().expect("connected"), &mut self.context);
        let start_count = get_reduction_count();
        let mut result = step(acceptor, context);
        if let Some(checkpoint) = acceptor.take_checkpoint().filter(|_| !self.is_cut_off) {
            self.checkpoint = checkpoint;
            result = result.and_then(|()| acceptor.handle_checkpoint_stored(context));
        }
        let oldest_number = context.effects.iter().find_map(|effect| match effect {
            Effect::Submit(request) => Some(request.label.message_number),
            _ => None,
        });
        if let Err(reason) = result.and_then(|()| acceptor.poll(context, oldest_number)) {
            let (acceptor, text) = (self.acceptor.take().unwrap(), format!("{reason:?}"));
            let checkpoint = acceptor.close(&mut context.output, Some(&text)).unwrap();
            if !self.is_cut_off {
                self.checkpoint = checkpoint;
            }
        }
        self.max_reduction_count =
            self.max_reduction_count.max(get_reduction_count() - start_count);
    }

    pub fn send_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let length = match split_frame(bytes) {
                Frame::Garbled(length) => length,
                Frame::Message(message) => {
                    self.run(|acceptor, context| {
                        acceptor.handle_message(context, &message, context.output.now)
                    });
                    while self.acceptor.as_ref().is_some_and(Acceptor::has_ready_message) {
                        self.run(Acceptor::handle_ready_message);
                    }
                    message.get_bytes().len()
                }
                frame => panic!("{frame:?}"),
            };
            bytes = &bytes[length..];
        }
    }

    pub fn send(&mut self, fields: &str) {
        self.send_bytes(&create_frame(fields));
    }

    pub fn resend(&mut self, fields: &str) {
        self.send(&format!("{fields}|{RESENT}"));
    }

    /// Resends a message that was first sent 1 ms after those with the default `SendingTime`.
    pub fn resend_later_message(&mut self, fields: &str) {
        self.send(&format!("{fields}|52=20270115-08:00:00.001|{RESENT}.001"));
    }

    pub fn advance_time(&mut self, milliseconds: u64) {
        self.context.output.now += milliseconds * MILLISECOND;
        self.run(|_, _| Ok(()));
    }

    pub fn complete_replay(&mut self, last_report_number: u64) {
        self.run(|acceptor, context| {
            acceptor.handle_replay_complete(context, PartitionId(0), last_report_number);
            Ok(())
        });
    }

    pub fn get_report_number(&self) -> u64 {
        self.acceptor.as_ref().unwrap().get_report_numbers()[0]
    }

    /// Waits for the `TestRequest` of a confirmation, and answers it with the message `number`.
    pub fn confirm_position(&mut self, number: u32) {
        self.advance_time(2000);
        let messages = self.take_messages();
        let request = messages.iter().rfind(|text| text.contains("|35=1|")).unwrap();
        let id = request.split('|').find(|field| field.starts_with("112=")).unwrap();
        self.send(&format!("35=0|34={number}|{id}"));
    }

    /// Removes the submitted requests, which then count as answered.
    pub fn take_requests(&mut self) -> Vec<LabeledRequest> {
        let find_request = |effect| match effect {
            Effect::Submit(request) => Some(request),
            Effect::SubmitQuotes(mut request, _) => {
                request.label.enable_part_acknowledgements();
                Some(request)
            }
            _ => None,
        };
        self.context.effects.drain(..).filter_map(find_request).collect()
    }

    /// Delivers the acceptance of `request` as the report `number`.
    pub fn accept_order(&mut self, request: &LabeledRequest, number: u64) {
        let Action::New { order_id, side, price, quantity, time_in_force, options } =
            request.action
        else {
            panic!("{request:?} is no order");
        };
        let (request_id, sequence) = (request.min_request_id, Sequence(number));
        let kind = ReportKind::Accepted {
            request_id,
            sequence,
            order_id,
            side,
            price,
            quantity,
            time_in_force,
            options,
        };
        self.deliver_report((request.symbol, Some(request.label)), number, kind);
    }

    pub fn deliver_report(
        &mut self,
        (symbol, request): (Symbol, Option<RequestLabel>),
        number: u64,
        kind: ReportKind,
    ) {
        let report = LabeledReport {
            report: Report { number, timestamp: Timestamp(0), symbol, kind },
            labels: Some(Box::new(ReportLabels {
                request,
                order: self.order_label,
                is_format_1: self.is_format_1,
                ..Default::default()
            })),
        };
        self.run(|acceptor, context| {
            acceptor.handle_report(context, &report);
            Ok(())
        });
    }

    /// Sends an order as message `number`, and accepts it as report `report_number`.
    pub fn enter_order(&mut self, number: u32, name: &str, report_number: u64) -> LabeledRequest {
        self.send(&create_order(number, name));
        let [request] = self.take_requests()[..] else { panic!("{name} was not submitted") };
        self.accept_order(&request, report_number);
        request
    }

    pub fn take_messages(&mut self) -> Vec<String> {
        let text = String::from_utf8(std::mem::take(&mut self.context.output.bytes)).unwrap();
        text.replace('\x01', "|").split("8=FIX.4.4").skip(1).map(str::to_owned).collect()
    }

    /// Asserts that exactly these messages were sent, each with at least the given fields.
    #[track_caller]
    pub fn expect_messages(&mut self, expected: &[&str]) {
        let actual = self.take_messages();
        let has_fields = |(message, fields): (&String, &&str)| {
            fields.split('|').all(|field| message.contains(&format!("|{field}|")))
        };
        let is_match =
            actual.len() == expected.len() && actual.iter().zip(expected).all(has_fields);
        assert!(is_match, "expected {expected:#?}, got {actual:#?}");
    }
}

/// Returns what a partition keeps if `request` is the session's last.
pub fn describe_last_request(request: &LabeledRequest) -> lotus_types::LastLabeledRequest {
    let (request_id, message_number) = (request.min_request_id, request.label.message_number);
    lotus_types::LastLabeledRequest { request_id, message_number }
}
