//! Changes the values of a CSV file, and keeps everything else that its author put there.

use super::records::RecordReader;
use super::{ABSENT_INDEX, Header, TableReader};
use crate::{ConfigError, WriteMode, open_text, write_file};
use lotus_types::Price;
use std::io::BufReader;
use std::path::Path;

/// Gives the `n`th row of the file the `columns` of `values[n]`, and appends the remaining values.
/// The title, the delimiter, the column order and other columns stay. An optional column is added
/// if a value needs it. `format_row` also gets the delimiter.
pub(crate) fn update_table<Value, const COLUMN_COUNT: usize>(
    path: &Path,
    columns: [&'static str; COLUMN_COUNT],
    required_count: usize,
    values: &[Value],
    format_row: impl Fn(&Value, u8) -> [String; COLUMN_COUNT],
) -> Result<(), ConfigError> {
    let Header { delimiter, line: header_line, mut field_count, mut columns, .. } =
        TableReader::open_with_optional(path, &columns, required_count)?.header;
    let rows = Vec::from_iter(values.iter().map(|value| format_row(value, delimiter)));
    let mut added_names = Vec::new();
    for (column, (name, index)) in columns.iter_mut().enumerate() {
        if *index == ABSENT_INDEX && rows.iter().any(|row| !row[column].is_empty()) {
            (*index, field_count) = (field_count, field_count + 1);
            added_names.push(name.as_bytes().to_vec());
        }
    }
    let merge_row = |mut fields: Fields, row: [String; COLUMN_COUNT]| {
        fields.resize(field_count, Vec::new());
        for (&(_, index), text) in columns.iter().zip(row) {
            if let Some(field) = fields.get_mut(index) {
                *field = text.into_bytes();
            }
        }
        fields
    };

    let (mut rows, mut records) = (rows.into_iter(), Vec::new());
    for (line, is_used, mut fields) in read_records(path, delimiter)? {
        if line == header_line {
            fields.append(&mut added_names);
        } else if line > header_line && is_used {
            let create_error = || ConfigError::new(path, "a row was added during the update");
            fields = merge_row(fields, rows.next().ok_or_else(create_error)?);
        }
        records.push(fields);
    }
    records.extend(rows.map(|row| merge_row(Vec::new(), row)));
    write_records(path, delimiter, records)
}

/// Removes each row of the file for which `is_removed`, which has one flag per row, is true.
pub(crate) fn remove_rows(
    path: &Path,
    required_columns: &[&'static str],
    is_removed: &[bool],
) -> Result<(), ConfigError> {
    let Header { delimiter, line: header_line, .. } =
        TableReader::open(path, required_columns)?.header;
    let (mut flags, mut records) = (is_removed.iter(), Vec::new());
    for (line, is_used, fields) in read_records(path, delimiter)? {
        let create_error = || ConfigError::new(path, "a row was added during the update");
        if line <= header_line || !is_used || !*flags.next().ok_or_else(create_error)? {
            records.push(fields);
        }
    }
    write_records(path, delimiter, records)
}

type Fields = Vec<Vec<u8>>;

/// Returns each record with its line, and whether any of its fields has a value.
fn read_records(path: &Path, delimiter: u8) -> Result<Vec<(u64, bool, Fields)>, ConfigError> {
    let mut reader = RecordReader::new(BufReader::new(open_text(path)?), delimiter);
    let mut records = Vec::new();
    while reader.read_record().map_err(|cause| ConfigError::new(path, cause))? {
        let record = &reader.record;
        let fields = (0..record.field_count).map(|index| record.get_field(index).to_vec());
        records.push((record.line, record.count_used_fields() > 0, fields.collect()));
    }
    Ok(records)
}

fn write_records(path: &Path, delimiter: u8, records: Vec<Fields>) -> Result<(), ConfigError> {
    // A spreadsheet recognizes UTF-8 by its byte-order mark.
    let original = std::fs::read(path).map_err(|error| ConfigError::new(path, error))?;
    let prefix = encoding_rs::Encoding::for_bom(&original).map_or("", |_| "\u{feff}");
    let mut writer = csv::WriterBuilder::new()
        .delimiter(delimiter)
        .flexible(true)
        .from_writer(prefix.as_bytes().to_vec());
    for record in records {
        writer.write_record(record).expect("writing to a Vec cannot fail");
    }
    write_file(
        path,
        &writer.into_inner().expect("writing to a Vec cannot fail"),
        WriteMode::Replace,
    )
}

/// Formats `price` for a file with `delimiter`. Locales that delimit with `;` have a decimal comma.
pub(crate) fn format_price(price: Price, delimiter: u8) -> String {
    let mut text = price.format_decimal();
    // Three digits could be read as a group of thousands.
    if delimiter != b',' && text.rsplit('.').next().is_some_and(|digits| digits.len() == 3) {
        text.push('0');
    }
    if delimiter == b';' { text.replace('.', ",") } else { text }
}
