//! CSV files as users save them give the clean file's values, or an error with line and cause.

use lotus_config::{ConfigError, Row, TableReader};
use lotus_types::Price;

/// Returns the parsed rows, or the error text after the file name.
fn read_rows<T>(
    contents: impl AsRef<[u8]>,
    parse_row: impl Fn(&Row) -> Result<T, ConfigError>,
) -> Result<Vec<T>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let read_all = || {
        let mut reader = TableReader::open(file.path(), &["symbol", "lot_size"])?;
        let mut values = Vec::new();
        while let Some(row) = reader.read_row()? {
            values.push(parse_row(&row)?);
        }
        Ok(values)
    };
    let prefix = format!("{}:", file.path().display());
    read_all().map_err(|error: ConfigError| error.to_string().strip_prefix(&prefix).unwrap().into())
}

fn read_lots(contents: impl AsRef<[u8]>) -> Result<Vec<(String, u32)>, String> {
    read_rows(contents, |row| Ok((row.parse_text(0)?, row.parse_integer(1)?)))
}

#[test]
fn reads_the_same_values_from_every_layout() {
    let expected = Ok(vec![("A".to_owned(), 1), ("B".to_owned(), 100)]);
    for contents in [
        "symbol,lot_size\nA,1\nB,100\n",
        "symbol,lot_size\nA,1\nB,100",
        "\u{feff}symbol,lot_size\r\nA,1\r\nB,100\r\n",
        "symbol,lot_size\rA,1\rB,100\r",
        "sep=;\nsymbol;lot_size\nA;1\nB;100,00\n",
        "symbol\tlot_size\nA\t1\nB\t100.0\n",
        " Lot Size , SYMBOL \n 1 , A\n100,B\u{a0}\n",
        ",note,symbol,lotSize,\n0,\"x,\ny\",A,1,\n1,,\"B\",\"100\",,,\n",
        "Lots; by symbol, 2026\n\nsymbol,lot_size\n\nA,1\n , \n,,\nB,100\n\n",
    ] {
        assert_eq!(read_lots(contents), expected, "{contents:?}");
    }
    let utf16 = "\u{feff}symbol\tlot_size\r\nA\t1\r\nB\t100\r\n".encode_utf16();
    assert_eq!(read_lots(utf16.flat_map(u16::to_le_bytes).collect::<Vec<_>>()), expected);
}

#[test]
fn counts_lines_across_empty_rows_and_buffer_boundaries() {
    for line_break in ["\n", "\r\n", "\r"] {
        let rows: String = (0..30_000).map(|index| format!("A,{}\n\n", 4 + 2 * index)).collect();
        let contents = format!("title\n\nsymbol,lot_size\n{rows}").replace('\n', line_break);
        let lines = read_rows(contents, |row| Ok((row.get_line(), row.parse_integer(1)?))).unwrap();
        assert_eq!(lines.len(), 30_000);
        assert_eq!(lines.iter().find(|(actual, expected)| actual != expected), None);
    }
}

#[test]
fn names_the_line_and_cause_of_each_error() {
    let long_row = format!("symbol,lot_size\n{},1\n", "x".repeat(2 << 20));
    for (contents, expected) in [
        (&b""[..], "1: found no CSV header row with the columns symbol, lot_size"),
        (b"title\nsymbol,size\n", "2: the header lacks lot_size"),
        (b"symbol,lot_size,Symbol\n", "1: the header has the column symbol twice"),
        (b"symbol,lot_size\nA,1,000\n", "2: the row has 3 fields, but the header has 2"),
        (b"symbol,lot_size\n\"A\r\nB\",1\r\nC\n", "4: lot_size: the value is empty"),
        (b"symbol,lot_size,note\nA,1,\"x\nB,2,y\n", "2: a quoted field has no closing quote"),
        (b"symbol,lot_size\n\xc4,1\n", "2: symbol: the value is not UTF-8"),
        (b"symbol;lot_size\nA;1.000\n", "2: lot_size: \"1.000\" is ambiguous"),
        (b"symbol,lot_size\nA,\"1,000\"\n", "2: lot_size: \"1,000\" is ambiguous"),
        (b"symbol,lot_size\nA,1.5\n", "2: lot_size: \"1.5\" is not an integer"),
        (b"symbol,lot_size\nA,-1\n", "2: lot_size: \"-1\" is not an unsigned number"),
        (b"symbol,lot_size\nA,1.2.3\n", "2: lot_size: \"1.2.3\" is not an unsigned number"),
        (b"symbol,lot_size\nA,1.2E+15\n", "2: lot_size: \"1.2E+15\" is in scientific notation"),
        (b"symbol,lot_size\nA,4294967296\n", "2: lot_size: 4294967296 does not fit in 32 bits"),
        (long_row.as_bytes(), "2: the row exceeds 1048576 bytes"),
    ] {
        let actual = read_lots(contents).unwrap_err();
        assert!(actual.starts_with(expected), "expected {expected:?}, got {actual:?}");
    }
}

#[test]
fn parses_unambiguous_numbers_of_any_locale() {
    let read_price = |delimiter: char, text: &str| {
        let contents = format!("symbol{delimiter}lot_size\nA{delimiter}{text}\n");
        read_rows(contents, |row| row.parse_price(1)).map(|prices| prices[0])
    };
    for (text, units) in [
        ("0,001", 10),
        ("0.001", 10),
        (",5", 5_000),
        ("1e-04", 1),
        ("1,125E+00", 11_250),
        ("2.5E+03", 25_000_000),
        ("1.234,5", 12_345_000),
        ("1,234.5", 12_345_000),
        ("1 234", 12_340_000),
        ("1'234.50", 12_345_000),
        ("1.000.000", 10_000_000_000),
    ] {
        assert_eq!(read_price(';', text), Ok(Price(units)), "{text:?}");
    }
    assert_eq!(read_price(',', "1.250"), Ok(Price(12_500)));
    for text in ["1.250", "1,250", "0.00001", "12 34", "."] {
        assert!(read_price(';', text).is_err(), "{text:?} was accepted");
    }
    let maximum = read_rows("symbol,lot_size\nA,18446744073709551615", |row| row.parse_integer(1));
    assert_eq!(maximum, Ok(vec![u64::MAX]));
}
