//! What follows a root block: a repeating group or text.

#[cfg(test)]
use crate::layout::FieldLayout;
use crate::{
    MAX_PARTITION_COUNT, MAX_TEXT_LENGTH, PartitionPosition, ProtocolError,
    field::Field,
    frame::{Reader, Writer},
};
use lotus_types::{GenerationId, PartitionId, Price, Quantity, QuoteEntry, Symbol};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// A variable-length part of a message.
pub(crate) trait Tail: Sized {
    /// The fields of one group entry; empty for text.
    #[cfg(test)]
    const ENTRY_FIELDS: &[FieldLayout];

    /// Returns the encoded length, with the group or text header.
    fn get_length(&self) -> usize;

    fn write(&self, writer: &mut Writer);

    fn read(reader: &mut Reader, field: &'static str) -> Result<Self, ProtocolError>;
}

impl Tail for String {
    #[cfg(test)]
    const ENTRY_FIELDS: &[FieldLayout] = &[];

    fn get_length(&self) -> usize {
        u16::LENGTH + self.floor_char_boundary(MAX_TEXT_LENGTH)
    }

    fn write(&self, writer: &mut Writer) {
        let length = self.floor_char_boundary(MAX_TEXT_LENGTH);
        writer.write(&(length as u16));
        writer.0.copy_from_slice(&self.as_bytes()[..length]);
    }

    fn read(reader: &mut Reader, field: &'static str) -> Result<Self, ProtocolError> {
        let length = usize::from(reader.read::<u16>(field)?);
        reader.check_length("text length", length, 0..=MAX_TEXT_LENGTH)?;
        // The text only explains a logout, so invalid UTF-8 must not hide the reason.
        Ok(Self::from_utf8_lossy(reader.take_block("text length", length, 0)?.bytes).into_owned())
    }
}

/// Defines repeating groups by their fields and the conversions to and from a tuple of them.
macro_rules! define_groups {
    ($($entry:ty { $($field:ident: $type:ty $(= $default:expr)?),* } $split:expr, $join:expr;)*) => {$(
        impl Tail for Vec<$entry> {
            #[cfg(test)]
            const ENTRY_FIELDS: &[FieldLayout] =
                &[$(FieldLayout::new::<$type>(stringify!($field))),*];

            fn get_length(&self) -> usize {
                2 * u16::LENGTH + self.len() * (0 $(+ <$type>::LENGTH)*)
            }

            fn write(&self, writer: &mut Writer) {
                write_group_header(writer, 0 $(+ <$type>::LENGTH)*, self.len());
                for ($($field),*) in self.iter().map($split) {
                    $(writer.write::<$type>(&$field);)*
                }
            }

            fn read(reader: &mut Reader, field: &'static str) -> Result<Self, ProtocolError> {
                // An entry may end before the fields that have a default.
                $(let $field: Option<$type> = None $(.or(Some($default)))?;)*
                let min_length = 0 $(+ $field.map_or(<$type>::LENGTH, |_| 0))*;
                read_group(reader, field, min_length, |entry| {
                    Ok($join($(match $field.filter(|_| entry.bytes.len() < <$type>::LENGTH) {
                        Some(default) => default,
                        None => entry.read::<$type>(stringify!($field))?,
                    }),*))
                })
            }
        }
    )*};
}

define_groups! {
    PartitionPosition {
        partition: PartitionId, last_report_number: u64, is_urgent: bool,
        generation_id: GenerationId = GenerationId::NONE
    }
        |entry| (entry.partition, entry.last_report_number, entry.is_urgent, entry.generation_id),
        |partition, last_report_number, is_urgent, generation_id| {
            PartitionPosition { partition, last_report_number, is_urgent, generation_id }
        };
    QuoteEntry {
        symbol: Symbol, bid_price: Price, bid_quantity: Quantity, offer_price: Price,
        offer_quantity: Quantity
    }
        |it| (it.symbol, it.bid_price, it.bid_quantity, it.offer_price, it.offer_quantity),
        |symbol, bid_price, bid_quantity, offer_price, offer_quantity| {
            QuoteEntry { symbol, bid_price, bid_quantity, offer_price, offer_quantity }
        };
    SocketAddr { ip_address: Ipv6Addr, port: u16 }
        |address| match address.ip() {
            IpAddr::V4(ip_address) => (ip_address.to_ipv6_mapped(), address.port()),
            IpAddr::V6(ip_address) => (ip_address, address.port()),
        },
        |ip_address: Ipv6Addr, port| SocketAddr::new(ip_address.to_canonical(), port);
}

fn write_group_header(writer: &mut Writer, entry_length: usize, entry_count: usize) {
    assert!(
        entry_count <= MAX_PARTITION_COUNT.into(),
        "entry_count {entry_count} exceeds {MAX_PARTITION_COUNT}"
    );
    writer.write(&(entry_length as u16));
    writer.write(&(entry_count as u16));
}

fn read_group<T>(
    reader: &mut Reader,
    field: &'static str,
    known_length: usize,
    read_entry: impl Fn(&mut Reader) -> Result<T, ProtocolError>,
) -> Result<Vec<T>, ProtocolError> {
    let entry_length = usize::from(reader.read::<u16>(field)?);
    let entry_count = usize::from(reader.read::<u16>(field)?);
    let max_count = (reader.bytes.len() / known_length).min(MAX_PARTITION_COUNT.into());
    reader.check_length("num_in_group", entry_count, 0..=max_count)?;
    let mut entries = Vec::with_capacity(entry_count);
    for _ in 0..entry_count {
        let block = &mut reader.take_block("group block_length", entry_length, known_length)?;
        entries.push(read_entry(block)?);
    }
    Ok(entries)
}
