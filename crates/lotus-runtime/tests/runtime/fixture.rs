//! A runtime on a manual clock, and a process that logs its callbacks.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lotus_runtime::testing::ManualClock;
use lotus_runtime::{
    Address, Context, ExitReason, Lane, Outcome, Process, ProcessOptions, Restart, Runtime,
    RuntimeOptions, Supervisor, System, Time,
};

pub const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns the time `count` milliseconds after the start of a fixture.
pub fn get_time_at(count: u32) -> Time {
    Time::ZERO + MILLISECOND * count
}

pub fn create_failure() -> ExitReason {
    ExitReason::from_error("planted failure")
}

type Action = Box<dyn FnOnce(&mut Context<Recorder>) -> Outcome>;

pub enum Message {
    Log(String),
    Run(Action),
}

impl From<&str> for Message {
    fn from(text: &str) -> Message {
        Message::Log(text.to_owned())
    }
}

pub struct Recorder {
    pub log: Rc<RefCell<Vec<String>>>,
}

impl Recorder {
    fn record(&self, event: &str, context: &Context<Self>) -> Outcome {
        self.log.borrow_mut().push(format!("{} {event}", context.get_address().get_name()));
        Ok(())
    }
}

impl Process for Recorder {
    type Message = Message;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.record("start", context)
    }

    fn handle_message(&mut self, message: Message, context: &mut Context<Self>) -> Outcome {
        match message {
            Message::Log(text) => self.record(&text, context),
            Message::Run(action) => action(context),
        }
    }

    fn handle_expired(&mut self, message: Message, context: &mut Context<Self>) -> Outcome {
        let Message::Log(text) = message else { return Ok(()) };
        self.record(&format!("expired {text}"), context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.record("wakeup", context)
    }

    fn handle_deferred_work(&mut self, context: &mut Context<Self>) -> Outcome {
        self.record("deferred work", context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.record("timer", context)
    }

    fn terminate(&mut self, reason: &ExitReason, context: &mut Context<Self>) {
        let _ = self.record(&format!("stop: {reason}"), context);
    }
}

pub fn send_text(address: &Address<Recorder>, lane: Lane, text: &str) {
    address.send(lane, text.into()).unwrap();
}

pub fn send_action(
    address: &Address<Recorder>,
    action: impl FnOnce(&mut Context<Recorder>) -> Outcome + 'static,
) {
    address.send(Lane::Normal, Message::Run(Box::new(action))).unwrap();
}

pub struct Fixture {
    pub clock: ManualClock,
    pub runtime: Runtime,
    pub system: System,
    pub root: Supervisor,
    pub log: Rc<RefCell<Vec<String>>>,
}

impl Fixture {
    pub fn new() -> Fixture {
        let clock = ManualClock::default();
        let runtime = Runtime::new(clock.clone(), RuntimeOptions::default());
        let system = runtime.get_system().clone();
        let root = runtime.get_root_supervisor().clone();
        Fixture { clock, runtime, system, root, log: Rc::default() }
    }

    /// Starts a recorder and leaves its first start out of the log.
    pub fn start_under(
        &self,
        supervisor: &Supervisor,
        name: &str,
        restart: Restart,
        options: ProcessOptions,
    ) -> Address<Recorder> {
        let address = self.system.create_address(name, options);
        let log = self.log.clone();
        supervisor.start_child(&address, restart, move || Recorder { log: log.clone() });
        assert_eq!(self.log.borrow_mut().pop(), Some(format!("{name} start")));
        address
    }

    pub fn start_with(&self, name: &str, options: ProcessOptions) -> Address<Recorder> {
        self.start_under(&self.root, name, Restart::Temporary, options)
    }

    pub fn start_temporary(&self, name: &str) -> Address<Recorder> {
        self.start_with(name, ProcessOptions::default())
    }

    pub fn start_permanent(&self, supervisor: &Supervisor, name: &str) -> Address<Recorder> {
        self.start_under(supervisor, name, Restart::Permanent, ProcessOptions::default())
    }

    /// Runs turns until no work is left and returns what was logged since the last call.
    pub fn run_until_idle(&mut self) -> Vec<String> {
        while self.runtime.run_turn() {}
        self.log.take()
    }

    pub fn advance_milliseconds(&mut self, count: u32) -> Vec<String> {
        self.clock.advance(MILLISECOND * count);
        self.run_until_idle()
    }
}
