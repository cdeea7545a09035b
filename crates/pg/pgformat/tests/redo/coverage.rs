//! Which kinds of record the workloads logged, so that an untested one cannot go unseen.

use std::collections::BTreeMap;

use pgformat::Version;
use pgformat::record::{Compression, Record, Rmgr};

const NATIVE: [Rmgr; 5] = [Rmgr::Heap, Rmgr::Heap2, Rmgr::Btree, Rmgr::Sequence, Rmgr::Generic];
const IMAGE_LOGGED: [Rmgr; 5] = [Rmgr::Hash, Rmgr::Gin, Rmgr::Gist, Rmgr::SpGist, Rmgr::Brin];

/// It needs `wal_level = minimal`, and changes no page.
const NEVER_LOGGED: [&str; 1] = ["Gist ASSIGN_LSN"];

/// These are logged, but have no page to compare.
const WITHOUT_PAGES: [&str; 4] =
    ["Btree REUSE_PAGE", "Heap TRUNCATE", "Heap2 REWRITE", "Heap2 NEW_CID"];

/// A path through redo that an operation takes only sometimes.
type Variant = (&'static str, &'static str, fn(&Record<'_>) -> bool);

const VARIANTS: &[Variant] = &[
    ("Heap INSERT", "first on its page", |r| r.info & 0x80 != 0),
    ("Heap INSERT", "clears the map", |r| r.main_data[2] & 0x01 != 0),
    ("Heap DELETE", "clears the map", |r| r.main_data[7] & 0x01 != 0),
    ("Heap DELETE", "of a speculative insert", |r| r.main_data[7] & 0x08 != 0),
    ("Heap DELETE", "to another partition", |r| r.main_data[7] & 0x10 != 0),
    ("Heap UPDATE", "within a page", |r| r.block(1).is_none()),
    ("Heap UPDATE", "first on its page", |r| r.info & 0x80 != 0),
    ("Heap UPDATE", "clears the old page's bits", |r| r.main_data[7] & 0x03 == 0x01),
    ("Heap UPDATE", "clears the new page's bits", |r| r.main_data[7] & 0x03 == 0x02),
    ("Heap UPDATE", "clears in one map page", |r| clears_two(r) == Some(true)),
    ("Heap UPDATE", "clears in two map pages", |r| clears_two(r) == Some(false)),
    ("Heap HOT_UPDATE", "borrows a prefix", |r| r.main_data[7] & 0x60 == 0x20),
    ("Heap HOT_UPDATE", "borrows a suffix", |r| r.main_data[7] & 0x60 == 0x40),
    ("Heap HOT_UPDATE", "borrows both", |r| r.main_data[7] & 0x60 == 0x60),
    ("Heap HOT_UPDATE", "hands on a lock", |r| r.main_data[8..12] != [0; 4]),
    ("Heap DELETE", "with its old row", |r| r.main_data[7] & 0x02 != 0),
    ("Heap UPDATE", "with its old key", |r| r.main_data[7] & 0x08 != 0),
    ("Heap HOT_UPDATE", "with its old row", |r| r.main_data[7] & 0x04 != 0),
    ("Heap LOCK", "by a multixact", |r| r.main_data[6] & 0x03 == 0x03),
    ("Heap LOCK", "of an updated row", |r| r.main_data[6] & 0x03 == 0x01),
    ("Heap LOCK", "clears the frozen bit", |r| r.main_data[7] & 0x01 != 0),
    ("Heap2 MULTI_INSERT", "into given slots", |r| r.info & 0x80 == 0),
    ("Heap2 MULTI_INSERT", "clears the map", |r| r.main_data[0] & 0x01 != 0),
    ("Heap2 MULTI_INSERT", "frozen", |r| r.main_data[0] & 0x20 != 0),
    ("Heap2 PRUNE", "redirects", |r| r.main_data[4..6] != [0; 2]),
    ("Heap2 PRUNE_ON_ACCESS", "redirects", |r| r.main_data[1] & 0x20 != 0),
    ("Heap2 PRUNE_VACUUM_SCAN", "only freezes", |r| r.main_data[1] & 0xF0 == 0x10),
    ("Heap2 PRUNE_VACUUM_SCAN", "prunes and freezes", |r| {
        r.main_data[1] & 0xF0 > 0x10 && r.main_data[1] & 0x10 != 0
    }),
    ("Heap2 PRUNE_VACUUM_SCAN", "with several plans", |r| {
        r.main_data[1] & 0x10 != 0 && r.blocks()[0].data.first() > Some(&1)
    }),
    ("Btree SPLIT_L", "of an inner page", |r| r.block(3).is_some()),
    ("Btree SPLIT_R", "of an inner page", |r| r.block(3).is_some()),
    ("Btree SPLIT_L", "inside a posting list", |r| r.main_data[8..10] != [0; 2]),
    ("Btree SPLIT_R", "inside a posting list", |r| r.main_data[8..10] != [0; 2]),
    ("Btree DELETE", "shortens posting lists", |r| r.main_data[6..8] != [0; 2]),
    ("Btree VACUUM", "shortens posting lists", |r| r.main_data[2..4] != [0; 2]),
    ("Btree VACUUM", "of one or two tuples", |r| matches!(r.main_data, [1 | 2, 0, ..])),
    ("Btree UNLINK_PAGE", "of an inner page", |r| r.block(3).is_some()),
    ("Btree NEWROOT", "above a leaf", |r| r.block(1).is_some()),
    ("Gist PAGE_UPDATE", "finishes a split", |r| r.block(1).is_some()),
    ("Gist PAGE_SPLIT", "finishes a split", |r| r.block(0).is_some()),
    ("XLOG FPI", "uncompressed", |r| has_image(r, Compression::None)),
    ("XLOG FPI", "pglz", |r| has_image(r, Compression::Pglz)),
    ("XLOG FPI", "lz4", |r| has_image(r, Compression::Lz4)),
    ("XLOG FPI", "zstd", |r| has_image(r, Compression::Zstd)),
];

/// If an update clears the bits of two heap pages: whether they are in one page of the map.
fn clears_two(record: &Record<'_>) -> Option<bool> {
    let map_page = |id| record.block(id).map(|block| block.page.block / 32_672);
    (record.main_data[7] & 0x03 == 0x03).then(|| map_page(0) == map_page(1))
}

fn has_image(record: &Record<'_>, compression: Compression) -> bool {
    record.blocks().iter().filter_map(|b| b.image).any(|image| image.compression == compression)
}

#[derive(Default)]
pub struct Coverage(BTreeMap<String, Counts>);

#[derive(Clone, Copy, Default)]
struct Counts {
    logged: u64,
    /// Redone natively, and found equal to their own images.
    compared: u64,
}

impl Coverage {
    pub fn count(&mut self, record: &Record<'_>, compared: bool) {
        let operation = format!("{} {}", record.rmgr, record.name().unwrap_or("?"));
        let counts = Counts { logged: 1, compared: compared.into() };
        for (of, variant, applies) in VARIANTS {
            if *of == operation && applies(record) {
                self.add(format!("{of}, {variant}"), counts);
            }
        }
        self.add(operation, counts);
    }

    pub fn unexercised(&self, version: Version) -> Vec<String> {
        let is_native = |kind: &str| {
            NATIVE.iter().any(|rmgr| kind.starts_with(&format!("{rmgr} ")))
                && !WITHOUT_PAGES.contains(&kind)
        };
        let exercised = |kind: &String| {
            self.0.get(kind).is_some_and(|counts| counts.compared > 0 || !is_native(kind))
        };
        required(version).filter(|kind| !exercised(kind)).collect()
    }

    fn add(&mut self, kind: String, counts: Counts) {
        let total = self.0.entry(kind).or_default();
        total.logged += counts.logged;
        total.compared += counts.compared;
    }
}

fn required(version: Version) -> impl Iterator<Item = String> {
    let operations = NATIVE.into_iter().chain(IMAGE_LOGGED).flat_map(|rmgr| {
        rmgr.operation_names(version).map(move |operation| format!("{rmgr} {operation}"))
    });
    let mut kinds = Vec::from_iter(operations);
    kinds.extend(["XLOG FPI", "XLOG FPI_FOR_HINT", "Storage TRUNCATE"].map(String::from));
    let variants = VARIANTS.iter().filter(|(operation, ..)| kinds.iter().any(|it| it == operation));
    let variants =
        Vec::from_iter(variants.map(|(operation, variant, _)| format!("{operation}, {variant}")));
    kinds.into_iter().chain(variants).filter(|kind| !NEVER_LOGGED.contains(&kind.as_str()))
}

impl FromIterator<Coverage> for Coverage {
    fn from_iter<I: IntoIterator<Item = Coverage>>(parts: I) -> Coverage {
        let mut total = Coverage::default();
        for (kind, counts) in parts.into_iter().flat_map(|part| part.0) {
            total.add(kind, counts);
        }
        total
    }
}

impl Coverage {
    pub fn table(&self, version: Version) -> String {
        let mut kinds: Vec<_> = required(version).collect();
        kinds.sort();
        let mut table = format!("{:<48}{:>10}{:>20}\n", "record", "logged", "equal to its image");
        for kind in kinds {
            let Counts { logged, compared } = self.0.get(&kind).copied().unwrap_or_default();
            let compared = if compared == 0 { String::new() } else { compared.to_string() };
            table += &format!("{kind:<48}{logged:>10}{compared:>20}\n");
        }
        table
    }
}
