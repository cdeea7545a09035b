//! PostgreSQL's own compression: a control byte says which of the next eight items are literal
//! bytes, and which copy earlier output.

use super::common_prefix;

const LENGTH_MIN: usize = 3;
/// A copy of this length has a further byte of length.
const LENGTH_EXTENDED: usize = 18;
const LENGTH_MAX: usize = LENGTH_EXTENDED + 255;
const DISTANCE_MAX: usize = 4094;
/// A search settles for a copy this long, and for a tenth less after each candidate.
const LENGTH_GOOD: usize = 128;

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
            let mut length = usize::from(first & 0x0F) + LENGTH_MIN;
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

/// Gives the very bytes that PostgreSQL's default strategy gives on x86-64, where it succeeds.
pub fn compress(input: &[u8], out: &mut Vec<u8>) {
    let mut history = History::new(input);
    let (mut at, mut control, mut items) = (0, 0, 0);
    while at < input.len() {
        if items % 8 == 0 {
            control = out.len();
            out.push(0);
        }
        let (mut length, distance) = history.best_copy(at);
        if length < LENGTH_MIN {
            out.push(input[at]);
            length = 1;
        } else {
            out[control] |= 1 << (items % 8);
            let first = distance >> 8 << 4 | (length.min(LENGTH_EXTENDED) - LENGTH_MIN);
            out.extend([first as u8, distance as u8]);
            out.extend(length.checked_sub(LENGTH_EXTENDED).map(|rest| rest as u8));
        }
        (at..at + length).for_each(|place| history.add(place));
        (at, items) = (at + length, items + 1);
    }
}

/// Chains of the places that have the same hash, newest first. Places count from 1 here.
struct History<'a> {
    input: &'a [u8],
    newest: Vec<u32>,
    older: Box<[u32; WINDOW_BYTES]>,
}

const WINDOW_BYTES: usize = 4096;

impl<'a> History<'a> {
    fn new(input: &'a [u8]) -> History<'a> {
        let chains = (4 * (input.len() + 1).next_power_of_two()).clamp(512, 8192);
        History { input, newest: vec![0; chains], older: Box::new([0; WINDOW_BYTES]) }
    }

    fn hash(&self, at: usize) -> usize {
        // C's `char` is signed on x86-64.
        let widen = |byte: u8| byte.cast_signed() as usize;
        let hash = match self.input[at..].first_chunk() {
            Some(&[a, b, c, d]) => widen(a) << 6 ^ widen(b) << 4 ^ widen(c) << 2 ^ widen(d),
            None => widen(self.input[at]),
        };
        hash & (self.newest.len() - 1)
    }

    fn add(&mut self, at: usize) {
        let hash = self.hash(at);
        self.older[at % WINDOW_BYTES] = std::mem::replace(&mut self.newest[hash], at as u32 + 1);
    }

    /// Its length and its distance.
    fn best_copy(&self, at: usize) -> (usize, usize) {
        let wanted = &self.input[at..self.input.len().min(at + LENGTH_MAX)];
        let (mut best, mut good) = ((0, 0), LENGTH_GOOD);
        let mut next = self.newest[self.hash(at)] as usize;
        while let Some(place) = next.checked_sub(1).filter(|place| at - place <= DISTANCE_MAX) {
            let length = common_prefix(wanted, &self.input[place..]);
            if length > best.0 {
                best = (length, at - place);
            }
            if best.0 >= good {
                break;
            }
            good -= good / 10;
            next = self.older[place % WINDOW_BYTES] as usize;
        }
        best
    }
}
