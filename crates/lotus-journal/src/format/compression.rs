//! Lossless compression of the data of consecutive entries (`journal/log-compression.md`).
//!
//! Any data is restored exactly. It shrinks only if it has the layout of a partition's ordinary
//! entry: a timestamp, and then the request records of `lotus-ledger/src/packing.rs`. The compressed
//! form is a sequence of these items, with little-endian integers:
//!
//! | First byte | Then |
//! |---|---|
//! | `TIMESTAMP_TAG` | the length of the difference from the previous timestamp in 1 byte, and that |
//! | A record's, plus any `NEW_SENDER_FLAG` | its next 3 bytes; its sender's slot; the lengths of the five fields in 2 bytes; a new sender; the fields; any tail |
//! | `LITERAL_TAG` | the rest of the data |
//!
//! The fields are the differences of the request id and the order id from the slot's, the new order
//! id XOR the order id, the price and the quantity. Differences are zigzag-encoded, and no field has
//! its high zero bytes.

use lotus_types::prefetch;

const LITERAL_TAG: u8 = 0;
const TIMESTAMP_TAG: u8 = 0xff;
const RECORD_TAG: u8 = 0x80;
const RECORD_TAG_MASK: u8 = 0xe0;
const WIDE_IDS_FLAG: u8 = 8;
const TAIL_FLAG: u8 = 16;
const NEW_SENDER_FLAG: u8 = 32;

/// Of the tag and the timestamp with which an entry starts.
const TIMESTAMP_LENGTH: usize = 9;
/// A record's gateway epoch, session and login token.
const SENDER_OFFSET: usize = 4;
const SENDER_LENGTH: usize = 16;
/// The low byte of the session.
const SLOT_INDEX_OFFSET: usize = SENDER_OFFSET + 4;
const IDS_OFFSET: usize = SENDER_OFFSET + SENDER_LENGTH;
/// What precedes the sender in a compressed record.
const PREFIX_LENGTH: usize = 7;
/// Holds any access of 16 bytes to a record, whatever its stated lengths.
const WINDOW_LENGTH: usize = 96;
const MAX_RECORD_LENGTH: usize = 52;

/// The last record of the sessions that have the same low byte.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Slot {
    sender: [u8; SENDER_LENGTH],
    request_id: u64,
    order_id: u64,
}

/// What earlier entries contribute. Data is decompressed with the state that it was compressed with.
pub struct CompressionState {
    slots: [Slot; 256],
    timestamp: u64,
}

impl Default for CompressionState {
    fn default() -> Self {
        Self { slots: [Slot::default(); _], timestamp: 0 }
    }
}

/// The fields that a record has, by its first byte.
#[derive(Clone, Copy)]
struct Layout {
    id_length: usize,
    has_amounts: bool,
    has_new_id: bool,
}

impl Layout {
    #[inline(always)]
    fn new(flags: u8) -> Self {
        let (id_length, kind) = (4 + usize::from(flags & WIDE_IDS_FLAG) / 2, flags & 3);
        Self { id_length, has_amounts: matches!(kind, 1 | 2), has_new_id: kind == 2 }
    }

    #[inline(always)]
    fn get_amounts_offset(self) -> usize {
        IDS_OFFSET + 2 * self.id_length
    }

    #[inline(always)]
    fn get_length(self) -> usize {
        self.get_amounts_offset()
            + 8 * usize::from(self.has_amounts)
            + self.id_length * usize::from(self.has_new_id)
    }
}

/// By the length of a field in bytes.
static FIELD_MASKS: [u64; 16] = {
    let (mut masks, mut length) = ([u64::MAX; 16], 0);
    while length < 8 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

#[inline(always)]
fn read_field(window: &[u8], offset: usize, length: usize) -> u64 {
    let word = window[offset..].first_chunk().expect("the window holds the field");
    u64::from_le_bytes(*word) & FIELD_MASKS[length & 15]
}

#[inline(always)]
fn write_word(window: &mut [u8], offset: usize, value: u64) {
    window[offset..][..8].copy_from_slice(&value.to_le_bytes());
}

#[inline(always)]
fn measure_field(value: u64) -> usize {
    (71 - value.leading_zeros() as usize) / 8
}

/// Returns the difference from `previous`, which becomes `value`.
#[inline(always)]
fn encode_difference(previous: &mut u64, value: u64) -> u64 {
    let difference = value.wrapping_sub(std::mem::replace(previous, value)) as i64;
    ((difference << 1) ^ (difference >> 63)) as u64
}

#[inline(always)]
fn decode_difference(previous: &mut u64, field: u64) -> u64 {
    *previous = previous.wrapping_add((field >> 1) ^ (field & 1).wrapping_neg());
    *previous
}

/// Returns the first `N` bytes of `input`, followed by those of `padding` if it is shorter.
#[inline(always)]
fn get_window<'a, const N: usize>(input: &'a [u8], padding: &'a mut [u8; N]) -> &'a [u8; N] {
    input.first_chunk().unwrap_or_else(|| {
        padding[..input.len()].copy_from_slice(input);
        padding
    })
}

/// Appends the prefix of `N` bytes whose length `write` returns.
#[inline(always)]
fn append_window<const N: usize>(output: &mut Vec<u8>, write: impl FnOnce(&mut [u8; N]) -> usize) {
    let start = output.len();
    output.extend_from_slice(&[0; N]);
    let length = write(output[start..].first_chunk_mut().expect("the window was appended"));
    output.truncate(start + length);
}

/// Splits what follows a record's fixed part into its tail, with the tail's length, and the rest.
#[inline(always)]
fn split_tail(flags: u8, input: &[u8]) -> Option<(&[u8], &[u8])> {
    match flags & TAIL_FLAG {
        0 => Some((&[], input)),
        _ => input.split_at_checked(4 + u32::from_le_bytes(*input.first_chunk()?) as usize),
    }
}

/// Returns the layout and the tail of the record at the start of `data`, and what follows it.
#[inline(always)]
fn split_record(data: &[u8]) -> Option<(Layout, &[u8], &[u8])> {
    let &flags = data.first().filter(|&flags| flags & RECORD_TAG_MASK == RECORD_TAG)?;
    let layout = Layout::new(flags);
    let (tail, rest) = split_tail(flags, data.get(layout.get_length()..)?)?;
    Some((layout, tail, rest))
}

impl CompressionState {
    /// Returns an upper bound of what [`compress_data`](Self::compress_data) appends.
    pub fn get_max_length(data_length: usize) -> usize {
        data_length * 3 / 2 + 2
    }

    /// Starts loading the slots of the records in `data`, which compressing them would do one by one.
    pub(crate) fn prefetch_slots(&self, data: &[u8]) {
        prefetch(&self.timestamp);
        let mut data = data.get(TIMESTAMP_LENGTH..).unwrap_or_default();
        while let Some((_, _, rest)) = split_record(data) {
            prefetch(&self.slots[usize::from(data[SLOT_INDEX_OFFSET])]);
            data = rest;
        }
    }

    /// Appends the compressed form of `data` to `output`.
    pub fn compress_data(&mut self, mut data: &[u8], output: &mut Vec<u8>) {
        if let Some(([TIMESTAMP_TAG, timestamp @ ..], rest)) =
            data.split_first_chunk::<TIMESTAMP_LENGTH>()
        {
            let field = encode_difference(&mut self.timestamp, u64::from_le_bytes(*timestamp));
            append_window::<10>(output, |window| {
                (window[0], window[1]) = (TIMESTAMP_TAG, measure_field(field) as u8);
                write_word(window, 2, field);
                2 + measure_field(field)
            });
            data = rest;
        }
        let mut padding = [0; MAX_RECORD_LENGTH];
        while let Some((layout, tail, rest)) = split_record(data) {
            self.compress_record(get_window(data, &mut padding), layout, output);
            if !tail.is_empty() {
                output.extend_from_slice(tail);
            }
            data = rest;
        }
        if !data.is_empty() {
            output.push(LITERAL_TAG);
            output.extend_from_slice(data);
        }
    }

    /// It has no branch on the kind of the record, which is unpredictable.
    #[inline(always)]
    fn compress_record(
        &mut self,
        record: &[u8; MAX_RECORD_LENGTH],
        layout: Layout,
        output: &mut Vec<u8>,
    ) {
        let Layout { id_length, has_amounts, has_new_id } = layout;
        let sender = *record[SENDER_OFFSET..].first_chunk().expect("the record has a sender");
        let slot_index = record[SLOT_INDEX_OFFSET];
        let slot = &mut self.slots[usize::from(slot_index)];
        let is_new_sender = std::mem::replace(&mut slot.sender, sender) != sender;
        let (request_id, order_id) = (
            read_field(record, IDS_OFFSET, id_length),
            read_field(record, IDS_OFFSET + id_length, id_length),
        );
        let amounts = read_field(record, layout.get_amounts_offset(), 8);
        let new_id = read_field(record, layout.get_amounts_offset() + 8, id_length);
        let fields = [
            encode_difference(&mut slot.request_id, request_id),
            encode_difference(&mut slot.order_id, order_id),
            (new_id ^ order_id) & u64::from(has_new_id).wrapping_neg(),
            amounts & u64::from(u32::MAX),
            amounts >> 32,
        ];
        let id_lengths =
            [measure_field(fields[0]), measure_field(fields[1]), measure_field(fields[2])];
        // An amount has 1 to 4 bytes, if the record has any.
        let amount_code = |field: u64| (measure_field(field | 1) - 1) * usize::from(has_amounts);
        let amount_codes = [amount_code(fields[3]), amount_code(fields[4])];
        let codes = id_lengths[0]
            | id_lengths[1] << 4
            | id_lengths[2] << 8
            | amount_codes[0] << 12
            | amount_codes[1] << 14;
        let prefix = read_field(record, 0, 4)
            | (u64::from(is_new_sender) * u64::from(NEW_SENDER_FLAG))
            | u64::from(slot_index) << 32
            | (codes as u64) << 40;
        append_window::<64>(output, |window| {
            write_word(window, 0, prefix);
            window[PREFIX_LENGTH..][..SENDER_LENGTH].copy_from_slice(&sender);
            let offsets = compute_offsets(codes, is_new_sender, has_amounts);
            write_word(window, offsets[0], fields[0]);
            write_word(window, offsets[1], fields[1]);
            write_word(window, offsets[2], fields[2]);
            write_word(window, offsets[3], fields[3]);
            write_word(window, offsets[4], fields[4]);
            offsets[5]
        });
    }

    /// Appends the data whose compressed form is `input` to `output`. Returns `None` if `input` is
    /// malformed.
    pub fn decompress_data(&mut self, mut input: &[u8], output: &mut Vec<u8>) -> Option<()> {
        let mut padding = [0; WINDOW_LENGTH];
        while let Some(&tag) = input.first() {
            let window = get_window(input, &mut padding);
            if tag & RECORD_TAG_MASK & !NEW_SENDER_FLAG == RECORD_TAG {
                let tail;
                (tail, input) =
                    split_tail(tag, input.get(self.decompress_record(window, output)..)?)?;
                if !tail.is_empty() {
                    output.extend_from_slice(tail);
                }
            } else if tag == TIMESTAMP_TAG {
                let field = read_field(window, 2, window[1].into());
                output.push(TIMESTAMP_TAG);
                output.extend(decode_difference(&mut self.timestamp, field).to_le_bytes());
                input = input.get(2 + usize::from(window[1])..)?;
            } else {
                return (tag == LITERAL_TAG).then(|| output.extend_from_slice(&input[1..]));
            }
        }
        Some(())
    }

    /// Returns the length of the compressed record, without its tail.
    #[inline(always)]
    fn decompress_record(&mut self, input: &[u8; WINDOW_LENGTH], output: &mut Vec<u8>) -> usize {
        let (layout, is_new_sender) = (Layout::new(input[0]), input[0] & NEW_SENDER_FLAG != 0);
        let (slot, codes) = (&mut self.slots[usize::from(input[4])], read_field(input, 5, 2));
        if is_new_sender {
            slot.sender.copy_from_slice(&input[PREFIX_LENGTH..][..SENDER_LENGTH]);
        }
        let offsets = compute_offsets(codes as usize, is_new_sender, layout.has_amounts);
        let get_field =
            |index: usize| read_field(input, offsets[index], offsets[index + 1] - offsets[index]);
        let request_id = decode_difference(&mut slot.request_id, get_field(0));
        let order_id = decode_difference(&mut slot.order_id, get_field(1));
        append_window::<MAX_RECORD_LENGTH>(output, |record| {
            write_word(record, 0, read_field(input, 0, 4) & !u64::from(NEW_SENDER_FLAG));
            record[SENDER_OFFSET..IDS_OFFSET].copy_from_slice(&slot.sender);
            write_word(record, IDS_OFFSET, request_id);
            write_word(record, IDS_OFFSET + layout.id_length, order_id);
            write_word(record, layout.get_amounts_offset(), get_field(3) | get_field(4) << 32);
            write_word(record, layout.get_amounts_offset() + 8, get_field(2) ^ order_id);
            layout.get_length()
        });
        offsets[5]
    }
}

/// Returns where each field of a compressed record starts, and where the last ends.
#[inline(always)]
fn compute_offsets(codes: usize, is_new_sender: bool, has_amounts: bool) -> [usize; 6] {
    let request_id = PREFIX_LENGTH + SENDER_LENGTH * usize::from(is_new_sender);
    let order_id = request_id + (codes & 15);
    let new_id = order_id + (codes >> 4 & 15);
    let price = new_id + (codes >> 8 & 15);
    let quantity = price + (codes >> 12 & 3) + usize::from(has_amounts);
    let end = quantity + (codes >> 14 & 3) + usize::from(has_amounts);
    [request_id, order_id, new_id, price, quantity, end]
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Records of every layout, whose fields repeat and have every length, among arbitrary bytes.
    fn generate_data() -> impl Strategy<Value = Vec<u8>> {
        let byte = || prop_oneof![4 => Just(0), 1 => Just(0xff), 2 => any::<u8>()];
        let record = (0..32_u8, 0..3_u8, vec(byte(), MAX_RECORD_LENGTH), vec(byte(), 0..9))
            .prop_map(|(flags, sender, mut bytes, tail)| {
                bytes[0] = RECORD_TAG | flags;
                if sender > 0 {
                    bytes[SENDER_OFFSET..IDS_OFFSET].fill(sender);
                }
                bytes.truncate(Layout::new(flags).get_length());
                if flags & TAIL_FLAG != 0 {
                    bytes.extend((tail.len() as u32).to_le_bytes().into_iter().chain(tail));
                }
                bytes
            });
        let timestamp = vec(byte(), 8).prop_map(|bytes| [vec![TIMESTAMP_TAG], bytes].concat());
        let parts = vec(prop_oneof![9 => record, 1 => vec(any::<u8>(), 0..60)], 0..8);
        (proptest::option::of(timestamp), parts, prop_oneof![Just(0), 0..60_usize]).prop_map(
            |(timestamp, parts, removed_length)| {
                let data = [timestamp.unwrap_or_default(), parts.concat()].concat();
                data[..data.len().saturating_sub(removed_length)].to_vec()
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn restores_any_data(entries in vec(generate_data(), 1..5)) {
            let [mut writer, mut reader] = [(); 2].map(|()| CompressionState::default());
            for data in entries {
                let (mut compressed, mut actual) = (Vec::new(), Vec::new());
                writer.compress_data(&data, &mut compressed);

                prop_assert!(compressed.len() <= CompressionState::get_max_length(data.len()));
                prop_assert_eq!(reader.decompress_data(&compressed, &mut actual), Some(()));
                prop_assert_eq!(actual, data);
            }
        }

        #[test]
        fn bounds_the_output_of_any_input(input in generate_data()) {
            let mut output = Vec::new();
            CompressionState::default().decompress_data(&input, &mut output);

            prop_assert!(output.len() <= 8 * input.len() + MAX_RECORD_LENGTH);
        }
    }

    /// The compressed form is part of the file format.
    #[test]
    fn keeps_the_compressed_form() {
        let create_record =
            |flags: u8, body: &[u8]| [&[flags, 1, 2, 3][..], &[9; 16], body].concat();
        let data = [
            vec![0xff, 5, 0, 0, 0, 0, 0, 0, 0],
            create_record(0x81, &[7, 0, 0, 0, 0, 1, 0, 0, 1, 2, 3, 0, 4, 0, 0, 0]),
            create_record(0x90, &[8, 0, 0, 0, 0xff, 0, 0, 0, 1, 0, 0, 0, 6]),
            vec![4, 5],
        ];
        let mut actual = Vec::new();

        CompressionState::default().compress_data(&data.concat(), &mut actual);

        let expected: [&[u8]; 6] = [
            &[0xff, 1, 10],
            &[0xa1, 1, 2, 3, 9, 0x21, 0x20],
            &[9; 16],
            &[14, 0, 2, 1, 2, 3, 4],
            &[0x90, 1, 2, 3, 9, 0x11, 0, 2, 1, 1, 0, 0, 0, 6],
            &[0, 4, 5],
        ];
        assert_eq!(actual, expected.concat());
    }
}
