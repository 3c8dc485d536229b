//! The entries of a mass quote as one byte string, which is far cheaper than a varint for each field.
//!
//! Its first byte is the length of each amount, 4 or 8. Each entry then has its symbol, and the price
//! and the quantity of its bid and of its offer, little-endian.

use lotus_types::{Price, Quantity, QuoteEntry, Symbol};
use serde::{Deserialize, Deserializer, Serializer};

#[inline(always)]
fn get_amounts(entry: &QuoteEntry) -> [u64; 4] {
    [entry.bid_price.0, entry.bid_quantity.0, entry.offer_price.0, entry.offer_quantity.0]
}

fn pack_entries<const N: usize>(entries: &[QuoteEntry]) -> Vec<u8> {
    let mut bytes = vec![N as u8; 1 + entries.len() * (8 + 4 * N)];
    for (entry, output) in entries.iter().zip(bytes[1..].chunks_exact_mut(8 + 4 * N)) {
        output[..8].copy_from_slice(&entry.symbol.0);
        for (index, amount) in get_amounts(entry).into_iter().enumerate() {
            output[8 + index * N..][..N].copy_from_slice(&amount.to_le_bytes()[..N]);
        }
    }
    bytes
}

fn unpack_entries<const N: usize>(bytes: &[u8]) -> Option<Box<[QuoteEntry]>> {
    let unpack_entry = |input: &[u8]| {
        let read_amount = |index: usize| {
            let mut word = [0; 8];
            word[..N].copy_from_slice(&input[8 + index * N..][..N]);
            u64::from_le_bytes(word)
        };
        QuoteEntry {
            symbol: Symbol(*input.first_chunk().expect("an entry has a symbol")),
            bid_price: Price(read_amount(0)),
            bid_quantity: Quantity(read_amount(1)),
            offer_price: Price(read_amount(2)),
            offer_quantity: Quantity(read_amount(3)),
        }
    };
    let chunks = bytes.chunks_exact(8 + 4 * N);
    chunks.remainder().is_empty().then(|| chunks.map(unpack_entry).collect())
}

pub fn serialize<S: Serializer>(entries: &[QuoteEntry], serializer: S) -> Result<S::Ok, S::Error> {
    let bits = entries.iter().flat_map(get_amounts).fold(0, |bits, amount| bits | amount);
    serializer.serialize_bytes(&match u32::try_from(bits) {
        Ok(_) => pack_entries::<4>(entries),
        Err(_) => pack_entries::<8>(entries),
    })
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<[QuoteEntry]>, D::Error> {
    let entries = match <&[u8]>::deserialize(deserializer)? {
        [4, bytes @ ..] => unpack_entries::<4>(bytes),
        [8, bytes @ ..] => unpack_entries::<8>(bytes),
        _ => None,
    };
    entries.ok_or_else(|| serde::de::Error::custom("the quote entries have an invalid length"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Serialize, Deserialize)]
    struct Entries(#[serde(with = "super")] Box<[QuoteEntry]>);

    #[test]
    fn restores_amounts_of_either_length_and_rejects_a_partial_entry() {
        for (price, expected_length) in [(u32::MAX.into(), 50), (u64::from(u32::MAX) + 1, 82)] {
            let create_entry = |offer_price| QuoteEntry {
                symbol: Symbol(*b"ABCDEFGH"),
                bid_price: Price(1),
                bid_quantity: Quantity(2),
                offer_price: Price(offer_price),
                offer_quantity: Quantity(4),
            };
            let expected = Entries([3, price].map(create_entry).into());

            let mut bytes = postcard::to_stdvec(&expected).unwrap();

            assert_eq!(bytes.len(), expected_length);
            assert_eq!(postcard::from_bytes(&bytes), Ok(expected));
            bytes[0] -= 1;
            assert!(postcard::from_bytes::<Entries>(&bytes).is_err());
        }
    }
}
