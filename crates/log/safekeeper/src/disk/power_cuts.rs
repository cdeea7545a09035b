//! A real directory under losses of power: sectors that never arrive, and damage to those that did.
//!
//! What was acknowledged must never be cut, and what was merely torn must never pass for damage.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use base::{LogEnd, Lsn};
use node::NodeConfig;
use pgformat::wal::{Encoder, SEGMENT_BYTES, segment_name};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::seals::SECTOR_BYTES;
use super::segments::{BLOCK_BYTES, TRAILER_BYTES};
use super::{Disk, ImprintFile};

const START: Lsn = Lsn(SEGMENT_BYTES);
const TRIALS: usize = 120;

/// No trial writes further than this.
const WINDOW_BYTES: usize = 256 << 10;

/// The disk's contents. The log's window begins at a block.
#[derive(Clone)]
struct Platter {
    log: Vec<u8>,
    trailer: Vec<u8>,
    progress: Vec<u8>,
}

struct Bench {
    config: NodeConfig,
    random: StdRng,
    window: u64,
    synced_progress: Vec<u8>,
    /// Groups that were acknowledged after one sync.
    sealed: usize,
    _dir: TempDir,
}

impl Bench {
    fn new(seed: u64, voters: usize) -> Bench {
        let dir = TempDir::new_in("/dev/shm").unwrap();
        let mut text = format!(
            r#"name = "safekeeper-0"
               dir = {:?}
               [cluster]
               id = 7000000000000000001
               secret = "unused"
               lease = "1s"
               retention = "1h"
               shards = 1
               postgres = {{ superuser = "unused", password = "unused", cache_bytes = 0 }}
               store = {{ bucket = "unused", endpoint = "http://127.0.0.1:1", access_key = "", secret_key = "" }}"#,
            dir.path().join("data")
        );
        for index in 0..voters {
            // Imprints of one address are taken for one member's.
            let address = format!("{:x}.invalid:1", rand::random::<u64>());
            text += &format!(
                "\n[[cluster.members]]\nname = 'safekeeper-{index}'\nrole = 'safekeeper'\n\
                 address = '{address}'\nadmin_address = '{address}'"
            );
        }
        let config: NodeConfig = toml::from_str(&text).unwrap();
        let first =
            Encoder::new(config.cluster.id, LogEnd { end: START, ..LogEnd::default() }).noop(b"");
        crate::format(&config, START, first).unwrap();
        let random = StdRng::seed_from_u64(seed);
        Bench { config, random, window: 0, synced_progress: Vec::new(), sealed: 0, _dir: dir }
    }

    fn segment(&self) -> File {
        let path = self.config.dir.join("wal").join(segment_name(START));
        File::options().read(true).write(true).open(path).unwrap()
    }

    fn platter(&self) -> Platter {
        let (mut log, mut trailer) = (vec![0; WINDOW_BYTES], vec![0; TRAILER_BYTES as usize]);
        self.segment().read_exact_at(&mut log, self.window).unwrap();
        self.segment().read_at(&mut trailer, SEGMENT_BYTES).unwrap();
        Platter { log, trailer, progress: self.synced_progress.clone() }
    }

    fn reboot(&mut self, platter: &Platter) -> (Disk, quorum::Recovered) {
        self.segment().write_all_at(&platter.log, self.window).unwrap();
        self.segment().write_all_at(&platter.trailer, SEGMENT_BYTES).unwrap();
        fs::write(self.config.dir.join("progress"), &platter.progress).unwrap();
        self.open()
    }

    fn open(&mut self) -> (Disk, quorum::Recovered) {
        let (disk, _, recovered) = Disk::open(&self.config).unwrap();
        fs::remove_file(ImprintFile::path(&self.config).unwrap()).unwrap();
        self.note_syncs(&disk);
        (disk, recovered)
    }

    /// Its timer is taken never to come.
    fn note_syncs(&mut self, disk: &Disk) -> bool {
        let has_synced = disk.syncer.was_asked.take();
        if has_synced {
            self.synced_progress = fs::read(self.config.dir.join("progress")).unwrap();
        }
        has_synced
    }

    /// Rows of zeros and of one letter are what a recycled segment is likeliest to hold already.
    fn bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![*[0, b'x', b'x', 0xFF].choose(&mut self.random).unwrap(); length];
        if self.random.random_bool(0.6) {
            self.random.fill(&mut bytes[..]);
        }
        bytes
    }

    fn records(&mut self, after: LogEnd) -> Vec<u8> {
        let mut encoder = Encoder::new(self.config.cluster.id, after);
        let count = self.random.random_range(1..5);
        let record = |_| {
            let most = *[40, 200, 200, 900, 3000, 9000].choose(&mut self.random).unwrap();
            let length = self.random.random_range(0..most);
            encoder.noop(&self.bytes(length))
        };
        (0..count).flat_map(record).collect()
    }

    /// Makes what lies ahead look like a segment that has been used before.
    fn recycle(&mut self, end: Lsn) {
        let old = Vec::from_iter((0..40).map(|_| self.bytes(1500))).concat();
        let from = (end.0 - START.0 + 1).next_multiple_of(BLOCK_BYTES);
        self.segment().write_all_at(&old, from).unwrap();
    }

    fn acknowledge(&mut self, disk: &mut Disk, bytes: &[u8]) -> LogEnd {
        disk.append(disk.writer.received(), bytes).unwrap().unwrap();
        let commit = disk.writer.claim(0, Lsn::ZERO).before.end;
        let (flushed, _) = disk.sync_group(commit).unwrap();
        disk.note_progress(flushed, commit, &disk.progress.marks.clone()).unwrap();
        self.sealed += usize::from(!self.note_syncs(disk) && flushed.end > commit);
        flushed
    }

    fn tear(&mut self, before: &Platter, after: &Platter) -> Platter {
        let arrives = *[0.1, 0.5, 0.9].choose(&mut self.random).unwrap();
        let mut mix = |old: &[u8], new: &[u8]| {
            let sectors = old.chunks(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES));
            let chosen =
                sectors.map(|it| if self.random.random_bool(arrives) { it.1 } else { it.0 });
            Vec::from_iter(chosen).concat()
        };
        let (log, trailer) = (mix(&before.log, &after.log), mix(&before.trailer, &after.trailer));
        Platter { log, trailer, progress: before.progress.clone() }
    }

    /// Something goes wrong at a byte from `from` to `until`.
    fn damage(&mut self, platter: &mut Platter, from: Lsn, until: Lsn) {
        let at = (self.random.random_range(from.0..until.0) - START.0 - self.window) as usize;
        let around = |bytes: usize| at / bytes * bytes..at / bytes * bytes + bytes;
        match self.random.random_range(0..6) {
            0 => platter.log[at] ^= 1 << self.random.random_range(0..8),
            1 => platter.log[around(SECTOR_BYTES)].fill(0),
            2 => platter.log[around(SECTOR_BYTES)].fill(0xFF),
            3 => self.random.fill(&mut platter.log[around(SECTOR_BYTES)]),
            4 => platter.log[around(BLOCK_BYTES as usize)].fill(0),
            _ => platter.log[at..].fill(0),
        }
        if self.random.random_bool(0.3) {
            let copy = self.random.random_range(0..2);
            platter.trailer.chunks_mut(BLOCK_BYTES as usize).nth(copy).unwrap().fill(0);
        }
    }

    /// Some groups are acknowledged, and the power fails during one more, or after the last.
    fn trial(&mut self) {
        let (mut disk, recovered) = self.open();
        let mut acknowledged = recovered.flushed;
        self.window = (acknowledged.end.0 - START.0) / BLOCK_BYTES * BLOCK_BYTES;
        if self.random.random_bool(0.7) {
            self.recycle(acknowledged.end);
        }
        let (mut last_group, mut rest) = (acknowledged.end, Vec::new());
        for _ in 0..self.random.random_range(2..5) {
            last_group = acknowledged.end;
            // A group may end inside a record, whose rest comes with the next.
            let mut scanner = pgformat::wal::Scanner::new(self.config.cluster.id, acknowledged);
            let mut whole = vec![0; disk.writer.received().bytes_since(acknowledged.end) as usize];
            self.segment().read_exact_at(&mut whole, acknowledged.end.0 - START.0).unwrap();
            let next = scanner.skim(&[&whole[..], &rest].concat()).unwrap();
            let mut bytes = [rest, self.records(next)].concat();
            let held_back =
                self.random.random_range(0..20) * usize::from(self.random.random_bool(0.2));
            rest = bytes.split_off(bytes.len() - held_back);
            acknowledged = self.acknowledge(&mut disk, &bytes);
        }
        if !rest.is_empty() {
            acknowledged = self.acknowledge(&mut disk, &rest);
        }
        let before = self.platter();
        let unacknowledged = self.records(acknowledged);
        self.acknowledge(&mut disk, &unacknowledged);
        let after = self.platter();
        drop(disk);

        for _ in 0..3 {
            let is_torn = self.random.random_bool(0.5);
            let mut platter = if is_torn { self.tear(&before, &after) } else { before.clone() };
            self.damage(&mut platter, last_group, acknowledged.end);
            let (_, recovered) = self.reboot(&platter);
            assert!(recovered.flushed.end >= acknowledged.end, "acknowledged log is cut");
            assert!(!recovered.saved.rejoining);
        }

        let platter = self.tear(&before, &after);
        let (disk, recovered) = self.reboot(&platter);
        assert!(recovered.flushed.end >= acknowledged.end && !recovered.saved.rejoining);
        assert!(recovered.commit >= last_group, "the commit position is lost");
        let from = LogEnd { end: last_group, last_record: Lsn::ZERO };
        let read = disk.store.read(from, Lsn::MAX, recovered.flushed.end).unwrap();
        assert_eq!(read.end, recovered.flushed, "a torn tail is taken for damage");
    }
}

#[test]
fn damage_is_never_cut_and_a_torn_tail_always() {
    let mut bench = Bench::new(1, 3);
    (0..TRIALS).for_each(|_| bench.trial());
    assert!(bench.sealed > TRIALS, "only {} groups took one sync", bench.sealed);
}

#[test]
fn fewer_than_three_voters_sync_twice() {
    let mut bench = Bench::new(2, 2);
    (0..5).for_each(|_| bench.trial());
    assert_eq!(bench.sealed, 0);
}

/// Three small groups, of which the last two take one sync.
fn with_sealed_groups(bench: &mut Bench) -> (Disk, [LogEnd; 3]) {
    let (mut disk, recovered) = bench.open();
    let mut encoder = Encoder::new(bench.config.cluster.id, recovered.flushed);
    bench.acknowledge(&mut disk, &encoder.noop(b"what replaces zeros has no seal"));
    let ends = [(); 3].map(|()| bench.acknowledge(&mut disk, &encoder.noop(&[1; 700])));
    assert_eq!(std::mem::take(&mut bench.sealed), 2);
    (disk, ends)
}

#[test]
fn without_its_seals_a_member_has_lost_its_memory() {
    let mut bench = Bench::new(3, 3);
    drop(with_sealed_groups(&mut bench));
    let trailer = vec![0; TRAILER_BYTES as usize];
    assert!(bench.reboot(&Platter { trailer, ..bench.platter() }).1.saved.rejoining);
}

#[test]
fn a_sector_that_is_written_as_it_was_does_not_make_damage_look_torn() {
    let mut bench = Bench::new(6, 3);
    let (mut disk, ends) = with_sealed_groups(&mut bench);
    bench.segment().write_all_at(&[b'x'; 4096], BLOCK_BYTES).unwrap();
    let record = Encoder::new(bench.config.cluster.id, ends[2]).noop(&[b'x'; 4096]);
    let acknowledged = bench.acknowledge(&mut disk, &record);
    drop(disk);
    let mut platter = bench.platter();
    platter.log[BLOCK_BYTES as usize - 1] ^= 1;
    assert_eq!(bench.reboot(&platter).1.flushed, acknowledged);
}

#[test]
fn a_seal_says_nothing_after_a_cut() {
    let mut bench = Bench::new(4, 3);
    let (mut disk, ends) = with_sealed_groups(&mut bench);
    let stale = bench.platter().trailer;
    disk.truncate(ends[0]).unwrap();
    bench.note_syncs(&disk);
    drop(disk);
    assert_eq!(bench.reboot(&bench.platter()).1.flushed, ends[0]);

    // The disk then loses the later seals.
    let (mut disk, _) = bench.open();
    let mut encoder = Encoder::new(bench.config.cluster.id, ends[0]);
    for _ in 0..4 {
        bench.acknowledge(&mut disk, &encoder.noop(&[2; 300]));
    }
    assert_eq!(bench.sealed, 0, "what replaces dead records is summed in \"progress\"");
    for _ in 0..3 {
        bench.acknowledge(&mut disk, &encoder.noop(&[2; 700]));
    }
    drop(disk);
    assert!(bench.reboot(&Platter { trailer: stale, ..bench.platter() }).1.saved.rejoining);
}

#[test]
fn a_new_segment_and_a_new_control_file_are_noted_before_a_seal_is_relied_on() {
    let mut bench = Bench::new(5, 3);
    let (mut disk, ends) = with_sealed_groups(&mut bench);
    let mut encoder = Encoder::new(bench.config.cluster.id, ends[2]);
    let mut takes_one_sync = |disk: &mut Disk, record: Vec<u8>| {
        bench.acknowledge(disk, &record);
        std::mem::take(&mut bench.sealed) == 1
    };
    disk.save(disk.control.saved.clone()).unwrap();
    assert!(!takes_one_sync(&mut disk, encoder.noop(b"first")));
    assert!(takes_one_sync(&mut disk, encoder.noop(b"second")));
    assert!(!takes_one_sync(&mut disk, encoder.noop(&vec![1; SEGMENT_BYTES as usize])));
    assert!(!takes_one_sync(&mut disk, encoder.noop(b"first")));
    assert!(takes_one_sync(&mut disk, encoder.noop(b"second")));
}
