//! Instruments, firms and logins, and their CSV files.

use crate::table::update::{format_price, remove_rows, update_table};
use crate::{ConfigError, Login, LoginRow, Row, Settings, TableReader};
use lotus_types::{FirmId, Instrument, MAX_INSTRUMENT_COUNT, Price, Quantity, Symbol};
use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;
use std::hash::Hash;
use std::path::Path;

const INSTRUMENT_COLUMNS: [&str; 4] = ["symbol", "tick_size", "lot_size", "reference_price"];
const FIRM_COLUMNS: [&str; 3] = ["firm", "name", "is_revoked"];
/// A spreadsheet evaluates a cell that starts with one of these, unless `'` precedes it.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// A member firm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Firm {
    /// Identifies the firm in logins.
    pub id: FirmId,
    /// For display.
    pub name: String,
    /// A revoked firm keeps its row, because its logins keep theirs for `restore-firm`.
    pub is_revoked: bool,
}

impl Firm {
    /// Returns an active firm.
    pub fn new(id: FirmId, name: impl Into<String>) -> Self {
        Self { id, name: name.into(), is_revoked: false }
    }
}

/// The reference price until the first trade, of each instrument that has one.
pub type ReferencePrices = BTreeMap<Symbol, Price>;

/// The contents of the three CSV files, in file order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReferenceData {
    /// Instruments with distinct symbols.
    pub instruments: Vec<Instrument>,
    /// Their reference prices.
    pub reference_prices: ReferencePrices,
    /// Firms with distinct ids.
    pub firms: Vec<Firm>,
    /// Logins with distinct sessions and known firms.
    pub logins: Vec<Login>,
}

/// Reads a CSV file with the columns `symbol`, `tick_size` (in currency units), `lot_size` and
/// optionally `reference_price`.
pub fn read_instruments(path: &Path) -> Result<(Vec<Instrument>, ReferencePrices), ConfigError> {
    read_instrument_rows(path, MAX_INSTRUMENT_COUNT)
}

/// Like [`read_instruments`], for the file of an existing venue or a backup. Concurrent listings, or
/// release 0.4.0, can have taken a venue beyond the limit.
pub fn read_venue_instruments(
    path: &Path,
) -> Result<(Vec<Instrument>, ReferencePrices), ConfigError> {
    read_instrument_rows(path, 2 * MAX_INSTRUMENT_COUNT)
}

fn read_instrument_rows(
    path: &Path,
    max_row_count: usize,
) -> Result<(Vec<Instrument>, ReferencePrices), ConfigError> {
    let (mut prices, mut row_count) = (ReferencePrices::new(), 0);
    let instruments = read_unique_rows(path, &INSTRUMENT_COLUMNS, 3, |row| {
        row_count += 1;
        if row_count > max_row_count {
            let cause = format!("the file exceeds the limit of {MAX_INSTRUMENT_COUNT} instruments");
            return Err(row.create_error(cause));
        }
        let symbol = row.parse_text(0)?;
        let (tick_size, lot_size) = (row.parse_price(1)?, Quantity(row.parse_integer(2)?));
        let instrument = Instrument { symbol, tick_size, lot_size };
        instrument.check_sizes().map_err(|cause| row.create_error(cause))?;
        if !row.is_empty(3) {
            let price = row.parse_price(3)?;
            (instrument.check_reference_price(price, Price::MAX))
                .map_err(|cause| row.create_error(cause))?;
            prices.insert(symbol, price);
        }
        Ok((symbol, instrument))
    })?;
    Ok((instruments, prices))
}

/// Fails if one of the `instruments` of a user's file looks like a spreadsheet's row of totals,
/// unless the venue already knows that symbol.
pub fn check_totals_row(
    path: &Path,
    instruments: &[Instrument],
    is_known: impl Fn(Symbol) -> bool,
) -> Result<(), ConfigError> {
    let mut lot_size_sum = 0_u64;
    for (index, &Instrument { symbol, lot_size, .. }) in instruments.iter().enumerate() {
        let is_total = |word: &str| word.trim_end_matches(':').eq_ignore_ascii_case("total");
        let is_sum = lot_size.0 == lot_size_sum && symbol.get_text().split(' ').any(is_total);
        if is_sum && !is_known(symbol) {
            let cause = "the row is the sum of the rows above; remove it, or move it to the top if \
                         it is an instrument";
            let mut reader = TableReader::open(path, &INSTRUMENT_COLUMNS[..3])?;
            (0..index).try_for_each(|_| reader.read_row().map(drop))?;
            return Err(reader
                .read_row()?
                .map_or(ConfigError::new(path, cause), |row| row.create_error(cause)));
        }
        lot_size_sum = lot_size_sum.saturating_add(lot_size.0);
    }
    Ok(())
}

/// Writes `instruments`, which start with the file's rows, into the file and keeps its layout.
pub fn update_instruments(
    path: &Path,
    instruments: &[Instrument],
    prices: &ReferencePrices,
) -> Result<(), ConfigError> {
    update_table(path, INSTRUMENT_COLUMNS, 3, instruments, |instrument, delimiter| {
        format_instrument(instrument, prices, delimiter)
    })
}

/// Removes each row of an instruments file for which `is_removed` is true, and keeps its layout.
pub fn remove_instruments(path: &Path, is_removed: &[bool]) -> Result<(), ConfigError> {
    remove_rows(path, &INSTRUMENT_COLUMNS[..3], is_removed)
}

fn format_instrument(
    instrument: &Instrument,
    prices: &ReferencePrices,
    delimiter: u8,
) -> [String; 4] {
    let Instrument { symbol, tick_size, lot_size } = *instrument;
    let price = prices.get(&symbol).map(|&price| format_price(price, delimiter));
    let tick_size = format_price(tick_size, delimiter);
    [symbol.to_string(), tick_size, lot_size.to_string(), price.unwrap_or_default()]
}

/// Checks that none of `instruments` is reserved, and that `settings` allow their prices.
pub(crate) fn check_instruments(
    instruments: &[Instrument],
    prices: &ReferencePrices,
    partition_count: u16,
    settings: &Settings,
) -> Result<(), String> {
    let (max_price, _) = settings.get_trading_rules().get_order_maximums();
    for instrument in instruments {
        instrument.symbol.check_reservation(partition_count)?;
        if let Some(&price) = prices.get(&instrument.symbol) {
            instrument.check_reference_price(price, max_price)?;
        }
    }
    Ok(())
}

/// Reads a CSV file with the columns `firm`, `name` and optionally `is_revoked`.
pub fn read_firms(path: &Path) -> Result<Vec<Firm>, ConfigError> {
    read_unique_rows(path, &FIRM_COLUMNS, 2, |row| {
        let (id, text) = (FirmId(row.parse_integer(0)?), row.get_text(1)?);
        if text.is_empty() || text.contains(char::is_control) {
            return Err(row.create_error(format!("name {text:?} must be one non-empty line")));
        }
        let flag = if row.is_empty(2) { "no" } else { row.get_text(2)? };
        let is_revoked = match flag.to_ascii_lowercase().as_str() {
            "yes" | "true" | "1" => true,
            "no" | "false" | "0" => false,
            _ => return Err(row.create_error(format!("is_revoked {flag:?} must be yes or no"))),
        };
        Ok((id, Firm { id, name: unescape_cell(text), is_revoked }))
    })
}

/// Writes `firms`, which start with the file's rows, into the file and keeps its layout.
pub fn update_firms(path: &Path, firms: &[Firm]) -> Result<(), ConfigError> {
    update_table(path, FIRM_COLUMNS, 2, firms, |firm, _| format_firm(firm))
}

fn format_firm(Firm { id, name, is_revoked }: &Firm) -> [String; 3] {
    [id.to_string(), escape_cell(name), if *is_revoked { "yes" } else { "" }.to_owned()]
}

/// Returns a warning for each of the instruments, firms and logins files, in that order, that has
/// columns without an effect. Reading an invalid file reports its error.
pub fn describe_ignored_columns(paths: [Option<&Path>; 3]) -> Vec<String> {
    open_tables(paths).filter_map(|table| table.describe_ignored_columns()).collect()
}

/// Fails if one of the files of [`describe_ignored_columns`] appears to misspell an optional column.
/// Only commands that take new files check this, so that stored ones stay readable.
pub fn check_ignored_columns(paths: [Option<&Path>; 3]) -> Result<(), ConfigError> {
    open_tables(paths).try_for_each(|table| table.check_ignored_columns())
}

fn open_tables(paths: [Option<&Path>; 3]) -> impl Iterator<Item = TableReader> {
    let tables: [(&[_], _); 3] =
        [(&INSTRUMENT_COLUMNS, 3), (&FIRM_COLUMNS, 2), (&crate::logins::COLUMNS, 2)];
    paths.into_iter().zip(tables).filter_map(|(path, (columns, required_count))| {
        TableReader::open_with_optional(path?, columns, required_count).ok()
    })
}

/// Reads all rows. `parse_row` returns each with its key, the value of the first of `columns`.
pub(crate) fn read_unique_rows<Key: Copy + Display + Eq + Hash, Value>(
    path: &Path,
    columns: &[&'static str],
    required_count: usize,
    mut parse_row: impl FnMut(&Row) -> Result<(Key, Value), ConfigError>,
) -> Result<Vec<Value>, ConfigError> {
    let mut reader = TableReader::open_with_optional(path, columns, required_count)?;
    let (mut values, mut lines) = (Vec::new(), HashMap::new());
    while let Some(row) = reader.read_row()? {
        let (key, value) = parse_row(&row)?;
        if let Some(line) = lines.insert(key, row.get_line()) {
            return Err(row.create_error(format!("{} {key} is already on line {line}", columns[0])));
        }
        values.push(value);
    }
    Ok(values)
}

impl ReferenceData {
    /// Replaces the files of the instruments, firms and logins, in that order.
    pub fn write_files(&self, paths: [&std::path::PathBuf; 3]) -> Result<(), ConfigError> {
        let contents = [self.format_instruments(), self.format_firms(), self.format_logins()];
        (paths.into_iter().zip(contents)).try_for_each(|(path, bytes)| {
            crate::write_file(path, &bytes, crate::WriteMode::Replace)
        })
    }

    /// Returns the contents of an instruments file. It has `reference_price` only if a row needs it.
    pub fn format_instruments(&self) -> Vec<u8> {
        let format_row =
            |instrument: &_| format_instrument(instrument, &self.reference_prices, b',');
        if !self.reference_prices.is_empty() {
            return format_table(INSTRUMENT_COLUMNS, &self.instruments, format_row);
        }
        let [columns @ .., _] = INSTRUMENT_COLUMNS;
        format_table(columns, &self.instruments, |instrument| {
            let [values @ .., _] = format_row(instrument);
            values
        })
    }

    /// Returns the contents of a firms file.
    pub fn format_firms(&self) -> Vec<u8> {
        if self.firms.iter().any(|firm| firm.is_revoked) {
            return format_table(FIRM_COLUMNS, &self.firms, format_firm);
        }
        let [columns @ .., _] = FIRM_COLUMNS;
        format_table(columns, &self.firms, |firm| {
            let [values @ .., _] = format_firm(firm);
            values
        })
    }

    pub(crate) fn format_logins(&self) -> Vec<u8> {
        crate::format_login_rows(&Vec::from_iter(self.logins.iter().copied().map(LoginRow::from)))
    }
}

/// Returns `text` as a CSV value that a spreadsheet does not evaluate. Where the list separator is
/// `;`, a spreadsheet starts a new cell at each one, even inside the quotes of a later column.
pub fn escape_cell(text: &str) -> String {
    let escape = |part| [if is_formula(part) { "'" } else { "" }, part];
    text.split_inclusive(';').flat_map(escape).collect()
}

fn unescape_cell(text: &str) -> String {
    let parts = text.split_inclusive(';');
    parts
        .map(|part| part.strip_prefix('\'').filter(|rest| is_formula(rest)).unwrap_or(part))
        .collect()
}

/// A spreadsheet can strip spaces and quotes. Skipping `'` too makes the escape reversible.
fn is_formula(text: &str) -> bool {
    let is_padding = |character: char| character.is_whitespace() || "\"'".contains(character);
    text.trim_start_matches(is_padding).starts_with(FORMULA_PREFIXES)
}

pub(crate) fn format_table<Value, const COLUMN_COUNT: usize>(
    columns: [&str; COLUMN_COUNT],
    values: &[Value],
    format_row: impl Fn(&Value) -> [String; COLUMN_COUNT],
) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in std::iter::once(columns.map(String::from)).chain(values.iter().map(format_row)) {
        writer.write_record(row).expect("writing to a Vec cannot fail");
    }
    writer.into_inner().expect("writing to a Vec cannot fail")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_row_of_totals_whose_label_is_a_valid_long_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "symbol,tick_size,lot_size\nA,1,2\nB,1,3\nGrand Total,2,5\n")
            .unwrap();
        let (instruments, _) = read_instruments(file.path()).unwrap();

        let error = check_totals_row(file.path(), &instruments, |_| false).unwrap_err().to_string();

        assert!(error.contains(":4: the row is the sum of the rows above"), "{error}");
    }

    #[test]
    fn escapes_a_formula_at_the_start_and_after_each_semicolon_reversibly() {
        for (text, expected) in [
            ("A-1; B", "A-1; B"),
            ("'t Hooft", "'t Hooft"),
            ("=1+1", "'=1+1"),
            ("'=1", "''=1"),
            ("#a;=1; @b;\"-c", "#a;'=1;' @b;'\"-c"),
        ] {
            assert_eq!([escape_cell(text), unescape_cell(expected)], [expected, text]);
        }
    }
}
