//! Scripts: CSV files of scheduled requests. `docs/internals/benchmarking.md` describes the format.

use super::{Load, count_generators, roster::Roster};
use crate::{
    BenchOptions,
    worker::{GeneratorPlan, SessionPlan, WorkloadPlan},
    workload::{Operation, Step},
};
use anyhow::{Result, ensure};
use lotus_config::{ConfigError, Row, TableReader};
use lotus_types::{
    Action, FirmId, OrderId, OrderOptions, Price, Quantity, SessionId, Side, Symbol, TimeInForce,
};
use std::{collections::HashMap, path::Path, time::Duration};

/// The header of a script.
pub const SCRIPT_COLUMNS: [&str; 11] = [
    "time_ns",
    "session",
    "firm",
    "action",
    "order_id",
    "new_order_id",
    "symbol",
    "side",
    "price",
    "quantity",
    "time_in_force",
];
const TIME_NS: usize = 0;
const SESSION: usize = 1;
const FIRM: usize = 2;
const ACTION: usize = 3;
const ORDER_ID: usize = 4;
const NEW_ORDER_ID: usize = 5;
const SYMBOL: usize = 6;
const SIDE: usize = 7;
const PRICE: usize = 8;
const QUANTITY: usize = 9;
const TIME_IN_FORCE: usize = 10;
/// The additional column of `lotus journal export`.
const SEQUENCE: usize = 11;
/// Exported requests that change no book by themselves. Each order that one removed has its own row.
const SKIPPED_EXPORT_ACTIONS: [&str; 14] = [
    "mass_cancel",
    "engage_kill_switch",
    "release_kill_switch",
    "status",
    "mass_status",
    "mass_quote",
    "quote_cancel",
    "set_quote_limits",
    "reset_quote_protection",
    "kill_switch_status",
    "engage_group_kill_switch",
    "release_group_kill_switch",
    "set_limit",
    "risk_status",
];
/// Exported orders that would trade differently without their options, which a script lacks.
const UNSUPPORTED_EXPORT_ACTIONS: [&str; 2] = ["new_stop", "new_with_options"];

const MAX_TIME_NS: u64 = 86_400_000_000_000;

#[derive(Debug)]
struct ScriptSession {
    firm: FirmId,
    is_connected_at_start: bool,
    step_count: usize,
}

#[derive(Debug, Default)]
struct Script {
    steps: Vec<Step>,
    symbols: Vec<Symbol>,
    symbol_indexes: HashMap<Symbol, u32>,
    sessions: HashMap<SessionId, ScriptSession>,
}

/// Parses a field that holds one of `choices`, in any letter case.
fn parse_choice<T: Copy>(
    row: &Row,
    column: usize,
    choices: &[(&str, T)],
) -> Result<T, ConfigError> {
    let text = row.get_text(column)?;
    let choice = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
    choice.map(|(_, value)| *value).ok_or_else(|| {
        let names: Vec<_> = choices.iter().map(|(name, _)| *name).collect();
        row.create_error(format!("{} {text:?} is not one of {names:?}", SCRIPT_COLUMNS[column]))
    })
}

fn parse_side(row: &Row) -> Result<Side, ConfigError> {
    let choices = [("B", Side::Buy), ("S", Side::Sell), ("buy", Side::Buy), ("sell", Side::Sell)];
    parse_choice(row, SIDE, &choices)
}

/// An exported quote has a reserved id, and becomes an order with the second id after that.
fn parse_order_id(row: &Row, column: usize) -> Result<OrderId, ConfigError> {
    let order_id = OrderId(row.parse_integer(column)?);
    Ok(if order_id.is_quote() { OrderId(order_id.0 + 2) } else { order_id })
}

fn parse_new(row: &Row) -> Result<Action, ConfigError> {
    let price = (!row.is_empty(PRICE)).then(|| row.parse_integer(PRICE)).transpose()?.map(Price);
    let choices = [
        ("day", TimeInForce::Day),
        ("ioc", TimeInForce::ImmediateOrCancel),
        ("fok", TimeInForce::FillOrKill),
        ("gtc", TimeInForce::GoodTillCancel),
    ];
    Ok(Action::New {
        order_id: parse_order_id(row, ORDER_ID)?,
        side: parse_side(row)?,
        price,
        quantity: Quantity(row.parse_integer(QUANTITY)?),
        // A market order never rests, so it needs no time in force.
        time_in_force: match price.is_none() && row.is_empty(TIME_IN_FORCE) {
            true => TimeInForce::ImmediateOrCancel,
            false => parse_choice(row, TIME_IN_FORCE, &choices)?,
        },
        options: OrderOptions::NONE,
    })
}

fn parse_cancel(row: &Row) -> Result<Action, ConfigError> {
    Ok(Action::Cancel { order_id: parse_order_id(row, ORDER_ID)?, side: parse_side(row)? })
}

fn parse_replace(row: &Row) -> Result<Action, ConfigError> {
    let new_id_column = if row.is_empty(NEW_ORDER_ID) { ORDER_ID } else { NEW_ORDER_ID };
    Ok(Action::Replace {
        order_id: parse_order_id(row, ORDER_ID)?,
        new_order_id: parse_order_id(row, new_id_column)?,
        side: parse_side(row)?,
        price: Price(row.parse_integer(PRICE)?),
        quantity: Quantity(row.parse_integer(QUANTITY)?),
    })
}

#[derive(Clone, Copy)]
enum RowKind {
    Request(fn(&Row) -> Result<Action, ConfigError>),
    Connection(Operation),
}

const ROW_KINDS: [(&str, RowKind); 5] = [
    ("new", RowKind::Request(parse_new)),
    ("cancel", RowKind::Request(parse_cancel)),
    ("replace", RowKind::Request(parse_replace)),
    ("connect", RowKind::Connection(Operation::Connect)),
    ("disconnect", RowKind::Connection(Operation::Disconnect)),
];

impl Script {
    fn read(path: &Path) -> Result<Self, ConfigError> {
        let columns = [&SCRIPT_COLUMNS[..], &["sequence"]].concat();
        let mut reader = TableReader::open_with_optional(path, &columns, SCRIPT_COLUMNS.len())?;
        if let Some(warning) = reader.describe_ignored_columns() {
            eprintln!("warning: {warning}");
        }
        if reader.has_column(SEQUENCE) {
            return Self::read_export(path, reader);
        }
        let mut script = Self::default();
        while let Some(row) = reader.read_row()? {
            let time_ns = row.parse_integer(TIME_NS)?;
            let previous_ns = script.steps.last().map_or(0, |step| step.time_ns);
            if !(previous_ns..=MAX_TIME_NS).contains(&time_ns) {
                return Err(row.create_error(format!(
                    "time_ns {time_ns} is not between the previous row's {previous_ns} and one day"
                )));
            }
            script.add_row(&row, time_ns)?;
        }
        Ok(script)
    }

    /// An export has Unix times, and lists one partition after another.
    fn read_export(path: &Path, mut reader: TableReader) -> Result<Self, ConfigError> {
        let mut script = Self::default();
        while let Some(row) = reader.read_row()? {
            let action = &*row.get_text(ACTION)?.to_ascii_lowercase();
            if UNSUPPORTED_EXPORT_ACTIONS.contains(&action) {
                let cause = format!(
                    "action {action:?} is an order with options, which a script cannot send; remove \
                     such rows if other trades are acceptable"
                );
                return Err(row.create_error(cause));
            }
            // The script's venue lacks the limit or halt for which an order was rejected.
            let is_rejected = ["new", "replace"].contains(&action) && row.is_empty(SEQUENCE);
            if !is_rejected && !SKIPPED_EXPORT_ACTIONS.contains(&action) {
                script.add_row(&row, row.parse_integer(TIME_NS)?)?;
            }
        }
        script.steps.sort_by_key(|step| step.time_ns);
        let start_ns = script.steps.first().map_or(0, |step| step.time_ns);
        script.steps.iter_mut().for_each(|step| step.time_ns -= start_ns);
        if script.steps.last().is_some_and(|step| step.time_ns > MAX_TIME_NS) {
            let cause = "time_ns spans more than one day; export one archived day";
            return Err(ConfigError::new(path, cause));
        }
        Ok(script)
    }

    fn add_row(&mut self, row: &Row, time_ns: u64) -> Result<(), ConfigError> {
        let operation = match parse_choice(row, ACTION, &ROW_KINDS)? {
            RowKind::Request(parse_action) => {
                Operation::Send { symbol_index: self.add_symbol(row)?, action: parse_action(row)? }
            }
            RowKind::Connection(operation) => operation,
        };
        let session = SessionId(row.parse_integer(SESSION)?);
        let firm = FirmId(row.parse_integer(FIRM)?);
        let is_connected_at_start = operation != Operation::Connect;
        let first = ScriptSession { firm, is_connected_at_start, step_count: 0 };
        let known = self.sessions.entry(session).or_insert(first);
        if known.firm != firm {
            let cause = format!("session {session} belongs to firm {}, not {firm}", known.firm);
            return Err(row.create_error(cause));
        }
        known.step_count += 1;
        self.steps.push(Step { time_ns, session, operation });
        Ok(())
    }

    fn add_symbol(&mut self, row: &Row) -> Result<u32, ConfigError> {
        let symbol: Symbol = row.parse_text(SYMBOL)?;
        if symbol.is_reserved() {
            return Err(row.create_error(format!("symbol {symbol} is reserved: it starts with _")));
        }
        Ok(*self.symbol_indexes.entry(symbol).or_insert_with(|| {
            self.symbols.push(symbol);
            self.symbols.len() as u32 - 1
        }))
    }
}

/// Returns two symbols that differ only in case or a final point, which suggests a typing error.
fn find_similar_symbols(symbols: &[Symbol]) -> Option<[Symbol; 2]> {
    let mut spellings = HashMap::new();
    symbols.iter().find_map(|&symbol| {
        let key = symbol.to_string().trim_end_matches('.').to_ascii_uppercase();
        Some([spellings.insert(key, symbol)?, symbol])
    })
}

pub(super) fn plan_script(
    path: &Path,
    options: &BenchOptions,
    roster: &mut Roster,
) -> Result<Load> {
    let Script { steps, symbols, sessions, .. } = Script::read(path)?;
    ensure!(!steps.is_empty(), "{}: the script has no rows", path.display());
    let keeps_order_id = |step: &Step| match step.operation {
        Operation::Send { action: action @ Action::Replace { .. }, .. } => {
            !action.changes_order_id()
        }
        _ => false,
    };
    ensure!(
        options.protocol != crate::Protocol::Fix || !steps.iter().any(keeps_order_id),
        "{}: with --protocol fix, each replace needs a new_order_id that differs from its order_id",
        path.display()
    );
    if let Some([first, second]) = find_similar_symbols(&symbols) {
        eprintln!("warning: {}: {first} and {second} are separate instruments", path.display());
    }
    roster.list_symbols(&symbols, Price(1))?;
    let fault_starts = options.faults.iter().map(|fault| fault.start);
    let last_time =
        fault_starts.fold(Duration::from_nanos(steps[steps.len() - 1].time_ns), Ord::max);
    let duration = options.seconds.unwrap_or_default().max(last_time + Duration::from_nanos(1));
    let seconds = steps.chunk_by(|a, b| a.time_ns / 1_000_000_000 == b.time_ns / 1_000_000_000);
    let peak_rate = seconds.map(<[Step]>::len).max().unwrap_or(0) as f64;

    // Dealing the sessions out from the busiest down evens out the generators' rates.
    let mut sessions: Vec<_> = sessions.into_iter().collect();
    sessions.sort_by_key(|(id, session)| (std::cmp::Reverse(session.step_count), *id));
    let generator_count = count_generators(options, sessions.len(), peak_rate);
    let mut parts = vec![(Vec::new(), Vec::new()); generator_count];
    let mut generator_indexes = HashMap::new();
    for ((id, session), index) in sessions.into_iter().zip((0..generator_count).cycle()) {
        let login = roster.take_login(id, session.firm)?;
        parts[index].0.push(SessionPlan::new(&login, session.is_connected_at_start));
        generator_indexes.insert(id, index);
    }
    for step in steps {
        parts[generator_indexes[&step.session]].1.push(step);
    }
    let create_plan = |(sessions, steps)| GeneratorPlan {
        sessions,
        workload: WorkloadPlan::Steps(steps),
        is_flooder: false,
    };
    Ok(Load {
        duration,
        symbols,
        generators: parts.into_iter().map(create_plan).collect(),
        peak_rate,
    })
}

/// Reads the script at `path`, for the fuzz targets.
///
/// # Panics
/// If an accepted script violates an invariant on which planning relies.
#[cfg(feature = "fuzzing")]
pub fn check_script(path: &Path) -> Result<(), ConfigError> {
    let Script { steps, symbols, sessions, .. } = Script::read(path)?;
    assert!(steps.is_sorted_by_key(|step| step.time_ns), "{steps:?}");
    assert_eq!(sessions.values().map(|session| session.step_count).sum::<usize>(), steps.len());
    for step in steps {
        assert!(step.time_ns <= MAX_TIME_NS && sessions.contains_key(&step.session), "{step:?}");
        if let Operation::Send { symbol_index, .. } = step.operation {
            assert!(!symbols[symbol_index as usize].is_reserved(), "{step:?}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_rows(rows: &str) -> Result<Script, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{}\n{rows}", SCRIPT_COLUMNS.join(","))).unwrap();
        Script::read(file.path())
    }

    #[test]
    fn keeps_the_order_id_of_a_replace_without_a_new_one() {
        let steps = read_rows("0,4,1,replace,7,,ACME,B,1100,5,\n").unwrap().steps;

        let action = Action::create_replace(OrderId(7), Side::Buy, Price(1100), Quantity(5));
        assert_eq!(steps[0].operation, Operation::Send { symbol_index: 0, action });
    }

    #[test]
    fn skips_or_refuses_the_exported_rows_that_a_script_cannot_send() {
        let read_export = |rows: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("{},sequence\n{rows}", SCRIPT_COLUMNS.join(",")))
                .unwrap();
            Script::read(file.path())
        };
        let rows = format!(
            "1,4,1,mass_quote,0,,ACME,,,,,\n1,4,1,new,{},,ACME,B,10,5,day,1\n\
             2,4,1,Set_Limit,0,,*0,,,,,\n3,4,1,NEW,7,,ACME,S,10,5,day,\n",
            OrderId::BID_QUOTE
        );

        let steps = read_export(&rows).unwrap().steps;
        let error = read_export("1,4,1,new_stop,7,,ACME,B,10,5,day,\n").unwrap_err().to_string();

        assert!(
            matches!(&steps[..], [Step { operation: Operation::Send { action, .. }, .. }]
                if !action.get_order_id().is_quote()),
            "{steps:?}"
        );
        assert!(error.contains("an order with options"), "{error}");
    }

    #[test]
    fn reads_every_action() {
        let script = read_rows(
            "0,4,1,new,1,,ACME,B,1000,5,day\n\
             0,9,2,connect,,,,,,,\n\
             10,4,1,replace,1,2,ACME,b,1100,7,\n\
             20,4,1,Cancel,2,,ACME,B,,,\n\
             30,9,2,new,1,,BOLT,Sell,,3,FOK\n\
             40,9,2,disconnect,,,,,,,\n",
        )
        .unwrap();

        let (order_id, new_order_id, side) = (OrderId(1), OrderId(2), Side::Buy);
        let create_new = |side, price, quantity, time_in_force| Action::New {
            order_id,
            side,
            price,
            quantity: Quantity(quantity),
            time_in_force,
            options: OrderOptions::NONE,
        };
        let send = |symbol_index, action| Operation::Send { symbol_index, action };
        let (price, quantity) = (Price(1100), Quantity(7));
        let expected = [
            send(0, create_new(side, Some(Price(1000)), 5, TimeInForce::Day)),
            Operation::Connect,
            send(0, Action::Replace { order_id, new_order_id, side, price, quantity }),
            send(0, Action::Cancel { order_id: new_order_id, side }),
            send(1, create_new(Side::Sell, None, 3, TimeInForce::FillOrKill)),
            Operation::Disconnect,
        ];
        assert_eq!(script.steps.iter().map(|step| step.operation).collect::<Vec<_>>(), expected);
        assert!(script.sessions[&SessionId(4)].is_connected_at_start);
        assert!(!script.sessions[&SessionId(9)].is_connected_at_start);
    }

    #[test]
    fn finds_symbols_that_differ_only_in_spelling() {
        let symbols = ["ACME", "ACME.A", "acme."].map(|text| text.parse().unwrap());

        assert_eq!(find_similar_symbols(&symbols[..2]), None);
        assert_eq!(find_similar_symbols(&symbols), Some([symbols[0], symbols[2]]));
    }

    #[test]
    fn names_the_line_and_cause_of_a_bad_row() {
        for (row, expected) in [
            ("4,0,0,new,2,,A,B,1,1,day", "time_ns 4 is not between"),
            ("5,0,1,new,2,,A,B,1,1,day", "session 0 belongs to firm 0, not 1"),
            ("5,0,0,amend,2,,A,B,1,1,day", "action \"amend\" is not one of"),
            ("5,0,0,new,2,,A,X,1,1,day", "side \"X\" is not one of"),
            ("5,0,0,new,2,,A,B,1,1,", "time_in_force"),
            ("5,0,0,new,2,,A,B,1.5,1,day", "price"),
            ("5,0,0,replace,1,x,A,B,1,1,", "new_order_id"),
            ("5,0,0,new,2,,_A,B,1,1,day", "is reserved"),
        ] {
            let error = read_rows(&format!("5,0,0,new,1,,A,B,1,1,day\n{row}\n")).unwrap_err();
            let actual = error.to_string();
            assert!(actual.contains(":3: ") && actual.contains(expected), "{row}: {actual}");
        }
    }
}
