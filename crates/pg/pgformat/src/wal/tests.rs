use base::ClusterId;
use proptest::prelude::*;

use super::*;

const CLUSTER: ClusterId = ClusterId(7);

/// A log that starts shortly before the end of a segment, and the end of each of its records.
fn log_of(gap_words: u64, payload_sizes: &[usize]) -> (LogEnd, Vec<u8>, Vec<LogEnd>) {
    let start = LogEnd {
        end: Lsn(2 * SEGMENT_BYTES - 8 * gap_words),
        last_record: Lsn(SEGMENT_BYTES + 40),
    };
    let mut encoder = Encoder::new(CLUSTER, start);
    let (mut bytes, mut ends) = (Vec::new(), Vec::new());
    for &size in payload_sizes {
        bytes.extend(encoder.noop(&vec![0xA5; size]));
        ends.push(encoder.log_end());
    }
    (start, bytes, ends)
}

proptest! {
    #[test]
    fn records_are_found_however_the_bytes_are_cut(
        gap_words in 0..40u64,
        sizes in prop::collection::vec(prop_oneof![0..300usize, 8000..20_000usize], 1..20),
        piece in prop_oneof![1..9usize, 9..30_000usize],
    ) {
        let (start, bytes, ends) = log_of(gap_words, &sizes);
        let mut scanner = Scanner::new(CLUSTER, start);
        let mut found = Vec::new();
        for mut input in bytes.chunks(piece) {
            while let Some(record) = scanner.next(&mut input)? {
                found.push(record.log_end());
            }
        }
        prop_assert_eq!(found, ends);
    }

    #[test]
    fn no_flipped_bit_passes(gap_words in 0..40u64, size in 0..400usize, at: prop::sample::Index, bit in 0..8u8) {
        let (start, mut bytes, ends) = log_of(gap_words, &[size]);
        let at = at.index(bytes.len());
        let is_backup_flag = (start.end.0 + at as u64) % LOG_PAGE_BYTES == 2 && 1u16 << bit == PAGE_IMAGES_REMOVABLE;
        prop_assume!(!is_backup_flag);
        bytes[at] ^= 1u8 << bit;
        prop_assert_ne!(Scanner::new(CLUSTER, start).skim(&bytes), Ok(ends[0]));
    }
}

#[test]
fn a_switch_ends_with_its_segment() {
    let (start, ..) = log_of(5000, &[]);
    let mut encoder = Encoder::new(CLUSTER, start);
    let switch = encoder.record(RM_XLOG, XLOG_SWITCH, &[]);
    let mut scanner = Scanner::new(CLUSTER, start);
    assert_eq!(scanner.skim(&switch[..100]), Ok(start));
    assert_eq!(scanner.skim(&switch[100..]).unwrap().end, Lsn(2 * SEGMENT_BYTES));
    assert_eq!(scanner.skim(&encoder.noop(&[])), Ok(encoder.log_end()));
}

#[test]
fn segments_have_postgresqls_names() {
    assert_eq!(segment_name(Lsn(0x1_2300_0028)), "000000010000000100000023");
    assert_eq!(parse_segment_name("000000010000000100000023"), Some(Lsn(0x1_2300_0000)));
    assert_eq!(parse_segment_name("000000010000000100000023.partial"), None);
    assert_eq!(parse_segment_name("000000020000000100000023"), None);
}
