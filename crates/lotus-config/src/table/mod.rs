//! A streaming reader for CSV files as people and spreadsheets save them.
//!
//! It accepts a byte-order mark; LF, CRLF or CR; commas, semicolons, tabs or `|`; title rows above
//! the header; header names in any case, spacing and order; extra columns, which the caller should
//! name; and empty rows. Memory is constant, and reading a row of plain values does not allocate.

mod number;
mod records;
pub(crate) mod update;

use crate::ConfigError;
use crate::files::open_text;
use lotus_types::Price;
use records::{Record, RecordReader};
use std::fmt::Display;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::{Path, PathBuf};
use std::str::FromStr;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must end within this many bytes of the start of the file.
const HEADER_SEARCH_LENGTH: usize = 64 << 10;
/// The start of a ZIP archive (`.xlsx`, `.ods`, `.numbers`) and of a compound file (`.xls`).
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xD0\xCF\x11\xE0"];
/// The field index of an optional column that the header lacks.
const ABSENT_INDEX: usize = usize::MAX;

/// Reads the named columns of a CSV file, one row at a time.
///
/// ```no_run
/// # fn main() -> Result<(), lotus_config::ConfigError> {
/// let mut reader = lotus_config::TableReader::open("lots.csv".as_ref(), &["symbol", "lot_size"])?;
/// while let Some(row) = reader.read_row()? {
///     let (symbol, lot_size): (&str, u64) = (row.get_text(0)?, row.parse_integer(1)?);
/// }
/// # Ok(()) }
/// ```
pub struct TableReader {
    records: RecordReader<Box<dyn BufRead + Send>>,
    path: PathBuf,
    header: Header,
}

#[derive(Default)]
struct Header {
    delimiter: u8,
    line: u64,
    field_count: usize,
    /// The requested columns that were found, each with its field index.
    columns: Vec<(&'static str, usize)>,
    /// The names of the other columns.
    ignored_names: Vec<String>,
}

impl TableReader {
    /// Opens a file whose header has all `columns`. A [`Row`] takes indexes into `columns`.
    pub fn open(path: &Path, columns: &[&'static str]) -> Result<Self, ConfigError> {
        Self::open_with_optional(path, columns, columns.len())
    }

    /// Like [`open`](Self::open), but only the first `required_count` columns must be present.
    /// The values of an absent column are empty.
    pub fn open_with_optional(
        path: &Path,
        columns: &[&'static str],
        required_count: usize,
    ) -> Result<Self, ConfigError> {
        let mut input = open_text(path)?;
        let mut prefix = Vec::new();
        let read_result = input.by_ref().take(HEADER_SEARCH_LENGTH as u64).read_to_end(&mut prefix);
        read_result.map_err(|error| ConfigError::new(path, error))?;
        if WORKBOOK_SIGNATURES.iter().any(|signature| prefix.starts_with(signature)) {
            let cause = "this is a spreadsheet workbook or an archive; save the sheet as CSV UTF-8";
            return Err(ConfigError::new(path, cause));
        }
        let header = find_header(path, &prefix, columns, required_count)?;
        let input: Box<dyn BufRead + Send> =
            Box::new(BufReader::with_capacity(64 << 10, Cursor::new(prefix).chain(input)));
        let mut records = RecordReader::new(input, header.delimiter);
        while records.read_record().map_err(|cause| ConfigError::new(path, cause))?
            && records.record.line < header.line
        {}
        Ok(Self { records, path: path.to_owned(), header })
    }

    /// Returns whether the header has the optional `column`.
    pub fn has_column(&self, column: usize) -> bool {
        self.header.columns[column].1 != ABSENT_INDEX
    }

    /// Returns a warning that names the columns which were not requested, if there are any. One may
    /// be a misspelling of an optional column, or a setting that its author expects to apply.
    pub fn describe_ignored_columns(&self) -> Option<String> {
        let Header { ignored_names, columns, line, .. } = &self.header;
        let known_names = Vec::from_iter(columns.iter().map(|&(name, _)| name)).join(", ");
        let cause =
            format!("ignoring the columns {ignored_names:?}; only {known_names} have an effect");
        let warning = ConfigError::new(&self.path, cause).with_line(*line);
        (!ignored_names.is_empty()).then(|| warning.to_string())
    }

    /// Fails if an ignored column resembles an optional one that the header lacks.
    pub(crate) fn check_ignored_columns(&self) -> Result<(), ConfigError> {
        let Header { ignored_names, columns, line, .. } = &self.header;
        for &(column, _) in columns.iter().filter(|&&(_, index)| index == ABSENT_INDEX) {
            if let Some(name) = ignored_names.iter().find(|name| is_similar_name(name, column)) {
                let cause = format!(
                    "the column {name:?} would have no effect; rename it to {column}, or add an \
                     empty column {column} if it means something else"
                );
                return Err(ConfigError::new(&self.path, cause).with_line(*line));
            }
        }
        Ok(())
    }

    /// Returns the next row that is not empty, or `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<Row<'_>>, ConfigError> {
        while self.records.read_record().map_err(|cause| Row(self).create_error(cause))? {
            let (count, limit) = (self.records.record.count_used_fields(), self.header.field_count);
            if count > limit {
                let delimiter = char::from(self.header.delimiter);
                return Err(Row(self).create_error(format!(
                    "the row has {count} fields, but the header has {limit}; \
                     a value that contains {delimiter:?} must be quoted"
                )));
            } else if count > 0 {
                return Ok(Some(Row(self)));
            }
        }
        Ok(None)
    }
}

/// One row. Each `column` is an index into the columns given to [`TableReader::open`], and each
/// error names the file, the line and the column.
pub struct Row<'a>(&'a TableReader);

impl<'a> Row<'a> {
    /// Returns the line on which the row starts, counted from 1.
    pub fn get_line(&self) -> u64 {
        self.0.records.record.line
    }

    /// Returns an error at this row.
    #[cold]
    pub fn create_error(&self, cause: impl Display) -> ConfigError {
        ConfigError::new(&self.0.path, cause).with_line(self.get_line())
    }

    /// Returns the value without surrounding ASCII whitespace, unchecked.
    #[inline]
    pub fn get_bytes(&self, column: usize) -> &'a [u8] {
        self.0.records.record.get_field(self.0.header.columns[column].1)
    }

    /// Returns whether the value is empty or missing.
    #[inline]
    pub fn is_empty(&self, column: usize) -> bool {
        self.get_bytes(column).is_empty()
    }

    /// Returns the value without surrounding whitespace.
    #[inline]
    pub fn get_text(&self, column: usize) -> Result<&'a str, ConfigError> {
        str::from_utf8(self.get_bytes(column)).map(str::trim).map_err(|_| {
            self.create_column_error(column, "the value is not UTF-8; save the file as CSV UTF-8")
        })
    }

    /// Parses a value that must not be empty with its type's `FromStr`.
    pub fn parse_text<T: FromStr<Err: Display>>(&self, column: usize) -> Result<T, ConfigError> {
        let text = self.get_required_text(column)?;
        text.parse().map_err(|cause| self.create_column_error(column, cause))
    }

    /// Parses an unsigned integer. Unambiguous digit grouping and a zero fraction are accepted.
    #[inline]
    pub fn parse_integer<T: TryFrom<u64>>(&self, column: usize) -> Result<T, ConfigError> {
        let bytes = self.get_bytes(column);
        // 19 digits cannot overflow.
        let value = if (1..=19).contains(&bytes.len()) && bytes.iter().all(u8::is_ascii_digit) {
            Some(bytes.iter().fold(0, |value, digit| value * 10 + u64::from(digit - b'0')))
        } else {
            self.parse_formatted_integer(column)?
        };
        value.and_then(|value| value.try_into().ok()).ok_or_else(|| {
            let (text, bit_count) = (bytes.escape_ascii(), size_of::<T>() * 8);
            self.create_column_error(column, format!("{text} does not fit in {bit_count} bits"))
        })
    }

    /// Parses a price in currency units, with a decimal point or a decimal comma.
    pub fn parse_price(&self, column: usize) -> Result<Price, ConfigError> {
        let (whole, fraction) = self.split_number(column, self.0.header.delimiter == b',')?;
        Price::parse_decimal(&format!("{whole}.{fraction}"))
            .map_err(|cause| self.create_column_error(column, cause))
    }

    /// Returns `None` if the integer exceeds 64 bits.
    #[cold]
    fn parse_formatted_integer(&self, column: usize) -> Result<Option<u64>, ConfigError> {
        let (whole, fraction) = self.split_number(column, false)?;
        if fraction.bytes().any(|digit| digit != b'0') {
            let cause = format!("{:?} is not an integer", self.get_text(column)?);
            return Err(self.create_column_error(column, cause));
        }
        Ok(format!("0{whole}").parse().ok())
    }

    fn split_number(
        &self,
        column: usize,
        is_point_decimal: bool,
    ) -> Result<(String, String), ConfigError> {
        number::split_number(self.get_required_text(column)?, is_point_decimal)
            .map_err(|cause| self.create_column_error(column, cause))
    }

    fn get_required_text(&self, column: usize) -> Result<&'a str, ConfigError> {
        match self.get_text(column)? {
            "" if self.0.header.columns[column].1 == ABSENT_INDEX => {
                Err(self.create_column_error(column, "the header lacks this column"))
            }
            "" => Err(self.create_column_error(column, "the value is empty")),
            text => Ok(text),
        }
    }

    #[cold]
    fn create_column_error(&self, column: usize, cause: impl Display) -> ConfigError {
        self.create_error(format!("{}: {cause}", self.0.header.columns[column].0))
    }
}

/// Finds the first record that has the required `columns` under one of the delimiters. Without one,
/// the error describes the record that has the most.
fn find_header(
    path: &Path,
    prefix: &[u8],
    columns: &[&'static str],
    required_count: usize,
) -> Result<Header, ConfigError> {
    let (columns, optional_columns) = columns.split_at(required_count);
    let mut closest = Header { delimiter: b',', line: 1, ..Header::default() };
    for delimiter in DELIMITERS {
        let mut records = RecordReader::new(prefix, delimiter);
        while records.read_record() == Ok(true) {
            let Record { line, field_count, .. } = records.record;
            let names: Vec<_> = (0..field_count)
                .map(|index| normalize_name(records.record.get_field(index)))
                .collect();
            let find_column = |&column: &&'static str| {
                let expected_name = normalize_name(column.as_bytes());
                Some((column, names.iter().position(|name| *name == expected_name)?))
            };
            let found: Vec<_> = columns.iter().filter_map(find_column).collect();
            let mut header =
                Header { delimiter, line, field_count, columns: found, ignored_names: Vec::new() };
            if header.columns.len() == columns.len() {
                let find_optional = |column| find_column(column).unwrap_or((column, ABSENT_INDEX));
                header.columns.extend(optional_columns.iter().map(find_optional));
                let is_repeated = |&&(_, index): &&(_, usize)| {
                    index != ABSENT_INDEX && names[index + 1..].contains(&names[index])
                };
                if let Some((column, _)) = header.columns.iter().find(is_repeated) {
                    let cause = format!("the header has the column {column} twice");
                    return Err(ConfigError::new(path, cause).with_line(line));
                }
                header.ignored_names = (0..field_count)
                    .filter(|&index| header.columns.iter().all(|column| column.1 != index))
                    .map(|index| {
                        String::from_utf8_lossy(records.record.get_field(index)).into_owned()
                    })
                    .filter(|name| !name.is_empty())
                    .collect();
                return Ok(header);
            } else if header.columns.len() > closest.columns.len() {
                closest = header;
            }
        }
    }
    let is_missing = |column: &&str| closest.columns.iter().all(|(found, _)| found != column);
    let missing: Vec<_> = columns.iter().copied().filter(is_missing).collect();
    let (missing, expected) = (missing.join(", "), columns.join(", "));
    let cause = match closest.columns.len() {
        0 => format!("found no CSV header row with the columns {expected}"),
        _ => format!("the header lacks {missing}; expected the columns {expected}"),
    };
    Err(ConfigError::new(path, cause).with_line(closest.line))
}

/// Makes `Tick Size`, `tick-size` and `tickSize` equal.
fn normalize_name(name: &[u8]) -> Vec<u8> {
    name.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase).collect()
}

/// Returns whether `name` is `column` with about one typing error in five letters, or shortened to
/// no less than half of its letters.
fn is_similar_name(name: &str, column: &str) -> bool {
    let [name, column] = [name, column].map(|text| normalize_name(text.as_bytes()));
    let distance = strsim::generic_damerau_levenshtein(&name, &column);
    let is_shortened = name.len() + distance == column.len() && distance <= name.len();
    is_shortened || distance <= column.len() / 5
}
