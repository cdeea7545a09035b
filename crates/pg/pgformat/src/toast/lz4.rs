//! Compresses to the very bytes that `LZ4_compress_default` of liblz4 1.9 gives on a 64-bit machine.
//!
//! Any library would give valid LZ4, but a page is rebuilt only by these same bytes, and no library
//! promises to keep its choice of matches from one release to the next.

use super::common_prefix;

const MATCH_BYTES_MIN: usize = 4;
const DISTANCE_MAX: usize = 65_535;
/// No match reaches into these last bytes.
const LAST_LITERALS: usize = 5;
/// No match begins nearer to the end than this.
const LAST_MATCH: usize = 12;
/// The search takes longer steps after each so many failures.
const FAILURES_PER_STEP: usize = 64;
/// A length of this much goes on in further bytes.
const LENGTH_EXTENDED: usize = 15;

/// The last place where each hash was seen.
struct Recent<'a> {
    input: &'a [u8],
    places: Vec<u32>,
}

impl Recent<'_> {
    /// Notes a place, and returns the one that it replaces if the two begin alike.
    fn replace(&mut self, at: usize) -> Option<usize> {
        let word = u64::from_le_bytes(*self.input[at..].first_chunk()?);
        let hash = match self.input.len() < DISTANCE_MAX + LAST_MATCH {
            true => ((word as u32).wrapping_mul(2_654_435_761) >> 19) as usize,
            false => ((word << 24).wrapping_mul(889_523_592_379) >> 52) as usize,
        };
        let earlier = std::mem::replace(&mut self.places[hash], at as u32) as usize;
        let is_alike = self.input[earlier..].first_chunk() == Some(&(word as u32).to_le_bytes());
        (is_alike && at - earlier <= DISTANCE_MAX).then_some(earlier)
    }

    /// The next place from `at` on that repeats an earlier one, and that one.
    fn search(&mut self, mut at: usize) -> Option<(usize, usize)> {
        for failures in 0usize.. {
            let next = at + 1 + failures.saturating_sub(1) / FAILURES_PER_STEP;
            if next + LAST_MATCH > self.input.len() + 1 {
                break;
            }
            if let Some(earlier) = self.replace(at) {
                return Some((at, earlier));
            }
            at = next;
        }
        None
    }
}

pub fn compress(input: &[u8], out: &mut Vec<u8>) {
    let mut recent = Recent { input, places: vec![0; 1 << 13] };
    let mut written = 0;
    let mut found = recent.search(1);
    while let Some((mut at, mut earlier)) = found {
        while at > written && earlier > 0 && input[at - 1] == input[earlier - 1] {
            (at, earlier) = (at - 1, earlier - 1);
        }
        let length = common_prefix(&input[at..input.len() - LAST_LITERALS], &input[earlier..]);
        write_literals(&input[written..at], length - MATCH_BYTES_MIN, out);
        out.extend(((at - earlier) as u16).to_le_bytes());
        write_extension(length - MATCH_BYTES_MIN, out);
        written = at + length;
        if written + LAST_MATCH > input.len() {
            break;
        }
        recent.replace(written - 2);
        let at_once = recent.replace(written).map(|earlier| (written, earlier));
        found = at_once.or_else(|| recent.search(written + 1));
    }
    write_literals(&input[written..], 0, out);
}

/// The token before them has the length of the match that follows too.
fn write_literals(literals: &[u8], match_length: usize, out: &mut Vec<u8>) {
    out.push((literals.len().min(LENGTH_EXTENDED) << 4 | match_length.min(LENGTH_EXTENDED)) as u8);
    write_extension(literals.len(), out);
    out.extend_from_slice(literals);
}

fn write_extension(length: usize, out: &mut Vec<u8>) {
    if let Some(rest) = length.checked_sub(LENGTH_EXTENDED) {
        out.extend(std::iter::repeat_n(u8::MAX, rest / 255).chain([(rest % 255) as u8]));
    }
}
