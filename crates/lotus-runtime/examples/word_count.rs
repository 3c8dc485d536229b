//! Counts words with two supervised processes. The parser panics on one line, its supervisor
//! restarts it, and the counter keeps its totals.
//!
//! Run it with `cargo run -p lotus-runtime --example word_count`.

use std::collections::BTreeMap;

use lotus_runtime::testing::ManualClock;
use lotus_runtime::{
    Address, Context, ExitReason, Lane, Outcome, Process, ProcessOptions, Restart, Runtime,
    RuntimeOptions, Strategy, SupervisorOptions,
};

#[derive(Default)]
struct Counter {
    word_counts: BTreeMap<String, u64>,
}

impl Process for Counter {
    type Message = String;

    fn handle_message(&mut self, word: String, _: &mut Context<Self>) -> Outcome {
        *self.word_counts.entry(word).or_default() += 1;
        Ok(())
    }
}

struct Parser {
    counter: Address<Counter>,
}

impl Process for Parser {
    type Message = &'static [u8];

    fn handle_message(&mut self, line: &'static [u8], _: &mut Context<Self>) -> Outcome {
        let text = str::from_utf8(line).expect("line is UTF-8");
        for word in text.split_whitespace() {
            self.counter.send(Lane::Normal, word.to_lowercase()).map_err(ExitReason::from_error)?;
        }
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut runtime = Runtime::new(ManualClock::default(), RuntimeOptions::default());
    let system = runtime.get_system();
    let counter = system.create_address("counter", ProcessOptions::default());
    let parser = system.create_address("parser", ProcessOptions::default());

    // The parser depends on the counter, so it starts later and restarts with it.
    let options = SupervisorOptions::with_strategy(Strategy::RestForOne);
    let pipeline = runtime.get_root_supervisor().start_supervisor("pipeline", options);
    pipeline.start_child(&counter, Restart::Permanent, Counter::default);
    let output = counter.clone();
    pipeline.start_child(&parser, Restart::Permanent, move || Parser { counter: output.clone() });

    let lines: [&[u8]; 3] = [b"To be or not to be", b"\xff\xfe", b"that is the question"];
    for line in lines {
        parser.send(Lane::Normal, line)?;
        while runtime.run_turn() {}
    }

    counter.call(|counter, _| println!("{:?}", counter.word_counts))?;
    for child in pipeline.get_tree().children {
        println!("{}: {} restarts", child.name, child.restart_count);
    }
    Ok(())
}
