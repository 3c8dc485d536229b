//! Inputs with several parts. Unlike length prefixes, a separator survives insertions and deletions.

const SEPARATOR: &[u8] = b"\xa5|\x5a";

pub fn split_chunks(mut input: &[u8]) -> Vec<&[u8]> {
    let mut chunks = Vec::new();
    while let Some(offset) = input.windows(SEPARATOR.len()).position(|window| window == SEPARATOR) {
        chunks.push(&input[..offset]);
        input = &input[offset + SEPARATOR.len()..];
    }
    chunks.push(input);
    chunks
}

pub fn join_chunks(chunks: &[Vec<u8>]) -> Vec<u8> {
    chunks.join(SEPARATOR)
}

/// Splits `input` into steps. Each is an operation byte and its payload.
pub fn split_steps(input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let chunks = split_chunks(input).into_iter();
    chunks.filter_map(|chunk| chunk.split_first().map(|(&operation, payload)| (operation, payload)))
}

pub fn create_step(operation: u8, payload: &[u8]) -> Vec<u8> {
    [&[operation], payload].concat()
}
