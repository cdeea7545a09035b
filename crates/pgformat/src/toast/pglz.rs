//! PostgreSQL's own compression: a control byte says which of the next eight items are literal
//! bytes, and which copy earlier output.

/// A copy of this length has a further byte of length.
const LENGTH_EXTENDED: usize = 18;

/// `None` if the input is malformed.
pub fn decompress(mut input: &[u8], plain_bytes: usize) -> Option<Vec<u8>> {
    let mut output = Vec::with_capacity(plain_bytes);
    while let Some(&control) = input.split_off_first() {
        for item in 0..8 {
            let Some(&first) = input.split_off_first() else { break };
            if control >> item & 1 == 0 {
                output.push(first);
                continue;
            }
            let distance = usize::from(first & 0xF0) << 4 | usize::from(*input.split_off_first()?);
            let mut length = usize::from(first & 0x0F) + 3;
            if length == LENGTH_EXTENDED {
                length += usize::from(*input.split_off_first()?);
            }
            let start = output.len().checked_sub(distance).filter(|_| distance > 0)?;
            let end = output.len() + length;
            if end > plain_bytes {
                return None;
            }
            // A copy may overlap its own output, which then repeats.
            while output.len() < end {
                let run = (output.len() - start).min(end - output.len());
                output.extend_from_within(start..start + run);
            }
        }
    }
    Some(output)
}
