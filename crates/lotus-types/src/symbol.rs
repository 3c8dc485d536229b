//! Instrument names, their keys and their assignment to partitions.

mod names;
mod serialization;

pub use names::PendingNames;
#[cfg(feature = "testing")]
pub use names::replace_hidden_key;
pub(crate) use serialization::with_name;

use crate::{Action, OrderId, OrderOptions, PartitionId, Price, Quantity, Side, TimeInForce};
use names::Name;
use std::fmt::{self, Write};
use std::hash::{Hash, Hasher};
use std::str::FromStr;

/// Most partitions that a venue can have. A login with one entry for each fits in one frame.
pub const MAX_PARTITION_COUNT: u16 = 1024;

/// Most instruments that a listing file can have.
pub const MAX_INSTRUMENT_COUNT: usize = 2_000_000;

/// Most characters of an instrument's name.
pub const MAX_NAME_LENGTH: usize = 32;
/// What a name can contain besides letters and digits. None needs quotes in a CSV file.
const NAME_PUNCTUATION: &[u8] = b" !#$%&()*+-./:=^_~";

/// An order that neither rests nor trades in a reserved symbol. Its id is therefore always free.
pub const PROBE_ORDER: Action = Action::New {
    order_id: OrderId(1),
    side: Side::Buy,
    price: Some(Price(1)),
    quantity: Quantity(1),
    time_in_force: TimeInForce::ImmediateOrCancel,
    options: OrderOptions::NONE,
};

/// The key of an instrument, which [`FromStr`] derives from its name. Case is significant.
///
/// A name of up to eight characters is its own key, padded on the right with NUL. The key of a longer
/// one is its 64-bit FNV-1a hash in little-endian order, with the top bits of the first byte set to `10`.
/// If that name has a space, its first word names a *product*, whose hash supplies the first three bytes.
/// Such a key displays as its name once the process has parsed or received that, and until then as `#`
/// and 16 hexadecimal digits, which parses too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
// Without the alignment it is copied in pieces, and a load that spans several stores stalls.
#[repr(align(8))]
pub struct Symbol(pub [u8; 8]);

/// The long name that a request means by a key, as far as its gateway knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StatedName {
    /// The key.
    pub symbol: Symbol,
    /// What [`Symbol::find_name_hash`] returns for the name.
    pub hash: u64,
    /// Empty in the native protocol, which states only the hash.
    pub text: Name,
}

impl StatedName {
    /// Returns the statement that `symbol` stands for `text`.
    pub fn from_text(symbol: Symbol, text: Name) -> Self {
        Self { symbol, hash: compute_hash(text.as_bytes()), text }
    }

    /// Returns whether the process knows this name for the key.
    pub fn is_known(&self) -> bool {
        self.symbol.find_name_hash() == Some(self.hash)
    }
}

/// The hash of a product's name. The default stands for all instruments that have no product.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct ProductKey(u64);

/// The bytes of a long name's key that select its partition, which all instruments of a product share.
const PRODUCT_BYTES_MASK: u64 = 0xff_ffff;

/// Text that is not a valid [`Symbol`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseSymbolError {
    /// The text is too long, or has an invalid character.
    #[error(
        "{0:?} is not a symbol: expected 1 to 32 ASCII letters, digits, inner spaces or the characters \
         ! # $ % & ( ) * + - . / : = ^ _ ~ starting with a letter or a digit"
    )]
    Invalid(String),
    /// Two names have the same hash.
    #[error("the symbol {0:?} {text} {1:?}; choose another name", text = Self::COLLISION_TEXT)]
    Collision(String, String),
}

impl ParseSymbolError {
    /// Identifies a [`Collision`](Self::Collision) in the text of a node's answer.
    pub const COLLISION_TEXT: &str = "has the same key as";
}

#[inline(always)]
fn compute_hash(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xcbf2_9ce4_8422_2325_u64, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0000_0100_0000_01b3)
    })
}

fn compute_product_hash(name: &str) -> Option<u64> {
    name.split_once(' ').map(|(product, _)| compute_hash(product.as_bytes()))
}

impl Symbol {
    /// Returns the partition that holds this symbol: the 64-bit FNV-1a hash of its eight bytes,
    /// with the high half XORed into the low half, modulo `partition_count`. A wildcard has its
    /// number in place of the hash. The last five bytes of a long name's key count as zeros.
    #[inline(always)]
    pub fn get_partition(self, partition_count: u16) -> PartitionId {
        if let Some(PartitionId(number)) = self.get_wildcard_partition() {
            return PartitionId(number % partition_count);
        }
        let mask = if self.0[0].is_ascii() { u64::MAX } else { PRODUCT_BYTES_MASK };
        let hash = compute_hash(&(u64::from_le_bytes(self.0) & mask).to_le_bytes());
        PartitionId(((hash ^ (hash >> 32)) as u32 % u32::from(partition_count)) as u16)
    }

    /// Returns whether this is the hash of a name of over eight characters.
    #[inline(always)]
    pub fn has_long_name(self) -> bool {
        self.0[0] & 0xc0 == 0x80
    }

    /// Returns the key of the first word of a long name with a space, and otherwise the default.
    /// The process must know the name.
    pub fn get_product(self) -> ProductKey {
        let name = self.has_long_name().then(|| names::find_name(self)).flatten();
        name.and_then(|name| compute_product_hash(&name)).map(ProductKey).unwrap_or_default()
    }

    /// Returns false if `self` and `other` cannot be in one product. It needs no names.
    #[inline]
    pub fn may_share_product(self, other: Self) -> bool {
        self.0[..3] == other.0[..3]
    }

    /// Returns whether ITCH has messages about the instrument, if it has a locate code.
    #[inline(always)]
    pub fn is_on_itch(self) -> bool {
        !self.is_reserved() & self.0[0].is_ascii()
    }

    /// Returns whether this has a long name that the process does not know.
    #[inline]
    pub fn lacks_name(self) -> bool {
        self.has_long_name() && names::find_name(self).is_none()
    }

    /// Returns the 64-bit FNV-1a hash of a long name that the process knows. It tells two names of a
    /// product apart, whose keys have only 40 bits of it.
    pub fn find_name_hash(self) -> Option<u64> {
        let name = self.has_long_name().then(|| names::find_name(self)).flatten();
        name.map(|name| compute_hash(name.as_bytes()))
    }

    /// Remembers `name` for the life of the process. Returns false unless it is this key's long name.
    pub fn record_name(self, name: &str) -> bool {
        let name = Name::from(name).ok().filter(|name| Self::compute_long_key(name) == Some(self));
        name.map(|name| names::insert_name(self, name)).is_some()
    }

    /// Like [`FromStr`], but remembers a new long name only briefly, so that input cannot fill the memory.
    pub fn parse_untrusted(text: &str) -> Result<Self, ParseSymbolError> {
        Self::parse_and_classify(text).map(|(symbol, _)| symbol)
    }

    /// Returns the result of [`parse_untrusted`](Self::parse_untrusted), and whether `text` is a long name
    /// that the process remembers only briefly.
    #[inline]
    pub fn parse_and_classify(text: &str) -> Result<(Self, bool), ParseSymbolError> {
        let mut is_transient = false;
        let symbol = Self::parse_name(text, |key, name| {
            is_transient = true;
            names::insert_recent_name(key, name)
        })?;
        Ok((symbol, is_transient))
    }

    /// Returns the key as `#` and 16 hexadecimal digits.
    pub fn format_key(self) -> Name {
        let mut text = Name::new();
        write!(text, "#{:016x}", u64::from_be_bytes(self.0)).expect("17 characters fit");
        text
    }

    /// Returns what [`Display`](fmt::Display) writes.
    pub fn get_text(self) -> Name {
        if self.has_long_name() {
            let name = names::find_name(self).or_else(|| names::find_recent_name(self));
            return name.unwrap_or_else(|| self.format_key());
        }
        let length = self.0.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        let mut text = Name::new();
        write!(text, "{}", self.0[..length].escape_ascii())
            .expect("a byte takes at most 4 characters");
        text
    }

    /// Returns the name as one argument of a shell command.
    pub fn format_argument(self) -> String {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"%+-./:=_".contains(&byte);
        // No name contains a quote.
        if self.get_text().bytes().all(is_plain) { self.to_string() } else { format!("'{self}'") }
    }

    fn is_valid_name(text: &str) -> bool {
        let is_initial = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' && text.len() <= 8;
        text.len() <= MAX_NAME_LENGTH
            && text.bytes().next().is_some_and(is_initial)
            && !text.ends_with(' ')
            && text
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || NAME_PUNCTUATION.contains(&byte))
    }

    fn compute_long_key(name: &str) -> Option<Self> {
        (name.len() > 8 && Self::is_valid_name(name)).then(|| {
            let hash = compute_hash(name.as_bytes());
            let product_bytes = compute_product_hash(name).unwrap_or(hash) & PRODUCT_BYTES_MASK;
            Self(((hash & !PRODUCT_BYTES_MASK | product_bytes) & !0xc0 | 0x80).to_le_bytes())
        })
    }

    fn parse_name(text: &str, remember: impl FnOnce(Self, Name)) -> Result<Self, ParseSymbolError> {
        let mut bytes = [0; 8];
        if text.len() <= 8 && Self::is_valid_name(text) {
            bytes[..text.len()].copy_from_slice(text.as_bytes());
            return Ok(Self(bytes));
        } else if let Some(digits) = text.strip_prefix('#')
            && hex::decode_to_slice(digits, &mut bytes).is_ok()
            && Self(bytes).has_long_name()
        {
            return Ok(Self(bytes));
        }
        let key = Self::compute_long_key(text)
            .ok_or_else(|| ParseSymbolError::Invalid(text.to_owned()))?;
        match names::find_name(key) {
            None => remember(key, Name::from(text).expect("a valid name fits")),
            Some(known) if known.as_str() == text => {}
            Some(known) => {
                return Err(ParseSymbolError::Collision(text.to_owned(), known.to_string()));
            }
        }
        Ok(key)
    }

    /// Returns the symbol that stands for every instrument of `partition` in a mass cancel: `*`
    /// and the partition's number, such as `*12`. No instrument can have it.
    pub fn create_wildcard(partition: PartitionId) -> Self {
        let (text, mut bytes) = (format!("*{partition}"), [0; 8]);
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Self(bytes)
    }

    /// Returns the argument of [`create_wildcard`](Self::create_wildcard), if this is a wildcard.
    #[inline]
    pub fn get_wildcard_partition(self) -> Option<PartitionId> {
        if self.0[0] == b'*' { self.parse_wildcard() } else { None }
    }

    #[cold]
    fn parse_wildcard(self) -> Option<PartitionId> {
        let digits = str::from_utf8(&self.0[1..]).ok()?.trim_end_matches('\0');
        let partition = PartitionId(digits.parse().ok()?);
        (Self::create_wildcard(partition) == self).then_some(partition)
    }

    /// Returns whether the symbol starts with `_`, which marks availability probes. Exports omit
    /// reserved symbols.
    pub fn is_reserved(self) -> bool {
        self.0[0] == b'_'
    }

    /// Returns whether the instrument counts as unlisted for `action`. No export has the orders of a
    /// reserved symbol, so it takes only [`PROBE_ORDER`].
    #[inline]
    pub fn excludes_action(self, action: &Action) -> bool {
        self.is_reserved()
            && matches!(action, Action::New { .. } | Action::Replace { .. })
            && *action != PROBE_ORDER
    }

    /// Fails for a reserved symbol that is not one of the [probes](Self::list_probes).
    pub fn check_reservation(self, partition_count: u16) -> Result<(), String> {
        match self.is_reserved() && !Self::list_probes(partition_count).contains(&self) {
            true => Err(format!("symbol {self} starts with `_`, which is reserved for probes")),
            false => Ok(()),
        }
    }

    /// Returns the first of `_0`, `_1`, ... that falls in each partition, in partition order.
    pub fn list_probes(partition_count: u16) -> Vec<Self> {
        let mut symbols = std::collections::BTreeMap::new();
        let mut index = 0;
        while symbols.len() < usize::from(partition_count) {
            let symbol: Self =
                format!("_{index}").parse().expect("seven digits reach every partition");
            symbols.entry(symbol.get_partition(partition_count)).or_insert(symbol);
            index += 1;
        }
        symbols.into_values().collect()
    }
}

/// Hashes one integer. An array would also hash its length.
impl Hash for Symbol {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from_le_bytes(self.0));
    }
}

impl FromStr for Symbol {
    type Err = ParseSymbolError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse_name(text, names::insert_parsed_name)
    }
}

impl fmt::Display for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.get_text())
    }
}

impl fmt::Debug for Symbol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_symbols_that_a_spreadsheet_would_evaluate() {
        for text in [
            "",
            "=A1",
            "-A",
            "+A",
            "@A",
            "A ",
            "A,B",
            "A;B",
            "A\"",
            "_LONGPROBE",
            "#41",
            "Ä",
            &"A".repeat(33),
        ] {
            assert!(text.parse::<Symbol>().is_err(), "{text:?} was accepted");
        }
        assert_eq!("BTC/USD".parse::<Symbol>().unwrap().to_string(), "BTC/USD");
    }

    #[test]
    fn displays_each_name_as_it_was_parsed() {
        for name in [
            "AACT+",
            "ABR$D",
            "M&M",
            "BRK B",
            "BAJAJ-AUTO",
            "AAPL  270115C00150000",
            &"9".repeat(32),
        ] {
            let symbol: Symbol = name.parse().unwrap();

            assert_eq!(
                (symbol.to_string().as_str(), symbol.has_long_name()),
                (name, name.len() > 8)
            );
        }
    }

    #[test]
    fn puts_a_product_into_one_partition_and_spreads_the_products() {
        let mut counts = [0; 12];
        for product in 0..1200 {
            let symbols = ["270115C00150000", " 270219P00090000"]
                .map(|series| format!("U{product} {series}").parse::<Symbol>().unwrap());
            let [first, second] = symbols.map(|it| (it.get_product(), it.get_partition(12)));
            assert_eq!(first, second);
            assert_ne!(first.0, ProductKey::default());
            counts[usize::from(first.1.0)] += 1;
        }
        assert!(counts.iter().all(|count| (65..=135).contains(count)), "{counts:?}");
        for name in ["BRK B", "BAJAJ-AUTO"] {
            assert_eq!(name.parse::<Symbol>().unwrap().get_product(), ProductKey::default());
        }
    }

    #[test]
    fn quotes_a_name_that_a_shell_would_change() {
        let names = ["BTC/USD", "ABR$D", "M&M", "BRK B"];

        let actual = names.map(|name| name.parse::<Symbol>().unwrap().format_argument());

        assert_eq!(actual, ["BTC/USD", "'ABR$D'", "'M&M'", "'BRK B'"]);
    }

    #[test]
    fn displays_a_key_until_a_stored_instrument_supplies_its_name() {
        let name = "ONLY-IN-THIS-TEST";
        let key = Symbol::compute_long_key(name).unwrap();
        let stored = postcard::to_stdvec(&(key, name, Price(1), Quantity(1))).unwrap();
        assert_eq!((key.to_string().parse(), key.to_string().len()), (Ok(key), 17));
        assert!(key.lacks_name() && !key.record_name("ANOTHER-LONG-NAME"));

        let instrument: crate::Instrument = postcard::from_bytes(&stored).unwrap();

        assert_eq!(key.to_string(), name);
        assert_eq!(postcard::to_stdvec(&instrument).unwrap(), stored);
    }

    #[test]
    fn rejects_a_name_whose_key_belongs_to_another() {
        let key = Symbol::compute_long_key("COLLIDING-NAME").unwrap();
        names::insert_name(key, Name::from("EARLIER-NAME").unwrap());

        let error = "COLLIDING-NAME".parse::<Symbol>().unwrap_err();

        assert!(error.to_string().contains("same key as \"EARLIER-NAME\""), "{error}");
    }

    #[test]
    fn reserves_no_key_for_a_pending_name() {
        let [first, second] = ["XYZ 270922C03800500", "XYZ 270319P01229500"];
        let mut names = PendingNames::default();

        let key: Symbol = names.run_in_scope(|| first.parse()).unwrap();

        assert!(key.lacks_name() && names.run_in_scope(|| second.parse::<Symbol>()).is_err());
        assert_eq!(names.run_in_scope(|| key.to_string()), first);
        assert_eq!((names.check_collisions(), second.parse()), (Ok(()), Ok(key)));
        assert!(names.check_collisions().is_err());
    }

    #[test]
    fn keeps_an_untrusted_name_out_of_the_permanent_table() {
        let key = Symbol::parse_untrusted("UNTRUSTED-NAME").unwrap();

        assert_eq!((key.lacks_name(), key.to_string().as_str()), (true, "UNTRUSTED-NAME"));
    }

    #[test]
    fn maps_only_canonical_wildcards_to_their_partitions() {
        let wildcard = Symbol::create_wildcard(PartitionId(12));
        assert_eq!((wildcard.to_string().as_str(), wildcard.get_partition(64).0), ("*12", 12));
        for bytes in [b"*012\0\0\0\0", b"*+1\0\0\0\0\0", b"*\0\0\0\0\0\0\0", b"*9999999"] {
            assert_eq!(Symbol(*bytes).get_wildcard_partition(), None);
        }
    }

    #[test]
    fn spreads_sequential_symbols_over_all_partitions() {
        let mut counts = [0; 64];
        for index in 0..4000 {
            let symbol: Symbol = format!("S{index:04}").parse().unwrap();
            counts[usize::from(symbol.get_partition(64).0)] += 1;
        }
        assert!(counts.iter().all(|count| (35..=95).contains(count)), "{counts:?}");
    }
}
