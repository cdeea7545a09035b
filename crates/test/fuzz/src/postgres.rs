//! The bytes that PostgreSQL writes: its log, pages, tuples and values.

use std::collections::HashMap;

use base::{ClusterId, Lsn};
use pgformat::Version;
use pgformat::catalog::{self, CatalogRow};
use pgformat::heap::{HeapPage, Malformed, Tuple, clear_free_space};
use pgformat::record::{Reader, Record};
use pgformat::redo::{self, Splitter};
use pgformat::relation::Oid;
use pgformat::state::ClusterState;
use pgformat::toast::{Chunk, Compression, Datum, IndexSearch, Progress};
use pgformat::view::{self, Unsupported};
use pgformat::wal::{Encoder, LOG_PAGE_BYTES, LogEnd, RawRecord, SEGMENT_BYTES, Scanner};
use types::disk::{Decoder, Encoder as ValueEncoder, Stored};

use crate::{page_of, parts};

const NEXT_XID: u64 = 100_000;

/// Whole records near the end of a page or a segment, with some bytes changed, in pieces.
pub fn log(input: &[u8]) -> Option<()> {
    let ([settings, changes], records) = parts(input);
    let [at_segment, before_end, piece_bytes] = *settings.first_chunk()?;
    let border = if at_segment % 2 == 0 { SEGMENT_BYTES } else { SEGMENT_BYTES + LOG_PAGE_BYTES };
    let start = LogEnd { end: Lsn(border - 8 * u64::from(before_end)), last_record: Lsn::ZERO };
    let mut encoder = Encoder::new(ClusterId(1), start);
    let mut log: Vec<u8> = records.iter().flat_map(|data| encoder.noop(data)).collect();
    for &[high, low, byte] in changes.as_chunks().0 {
        *log.get_mut(usize::from(u16::from_be_bytes([high, low])))? = byte;
    }
    let mut scanner = Scanner::new(ClusterId(1), start);
    for mut piece in log.chunks(usize::from(piece_bytes) + 1) {
        while let Some(record) = scanner.next(&mut piece).ok()? {
            Record::parse(&record).ok()?;
        }
    }
    Some(())
}

/// A page, and records that find it wherever they look. Each is also tried as a stored change.
pub fn redo(input: &[u8]) -> Option<()> {
    Version::ALL.map(|version| redo_in(version, input)).into_iter().flatten().next()
}

fn redo_in(version: Version, input: &[u8]) -> Option<()> {
    let ([front, back], records) = parts(input);
    let (first, mut pages) = (page_of(front, back), HashMap::new());
    let (mut state, mut splitter) = (ClusterState::imagined(NEXT_XID), Splitter::default());
    for bytes in records {
        let (start, end) = (Lsn(SEGMENT_BYTES), Lsn(SEGMENT_BYTES + bytes.len() as u64));
        let _ = redo::apply(bytes, 0, end, &mut first.clone());
        let record = Record::parse(&RawRecord { version, start, end, bytes }).ok()?;
        pgformat::state::relation_events(&record).ok()?;
        state.follow(&record).ok()?;
        for change in splitter.split(&record).ok()? {
            let page = pages.entry(change.page).or_insert(first);
            redo::apply(change.bytes, change.page.block, end, page).ok()?;
        }
    }
    Some(())
}

/// One page, as a table's, a catalog's, a TOAST relation's and a TOAST index's.
pub fn page(input: &[u8]) -> Option<()> {
    let ([front, back], _) = parts(input);
    let mut bytes = page_of(front, back);
    let mut search = IndexSearch::new(16_400);
    for page in [&metapage(), &bytes, &bytes] {
        let Ok(Progress::Searching(further)) = search.step(page) else { break };
        search = further;
    }
    skeleton::fuzz::frame(&bytes);
    clear_free_space(&mut bytes);
    let (page, state) = (HeapPage::new(&bytes).ok()?, ClusterState::imagined(NEXT_XID));
    for slot in 1..=page.slots() {
        if let Some(tuple) = page.tuple(slot).ok()? {
            let _ = (tuple.visibility(&state), Chunk::of(tuple));
            catalog_rows(tuple);
        }
    }
    Some(())
}

/// Of a btree whose root is block 1.
fn metapage() -> pgformat::page::PageBytes {
    page_of(&[0, 0, 0, 0, 0, 0, 0x0005_3162, 4, 1].map(u32::to_le_bytes).concat(), &[])
}

fn catalog_rows(tuple: Tuple) {
    macro_rules! read_as {
        ($($row:ident),*) => {$(
            for version in Version::ALL {
                let _ = catalog::$row::decode(version, tuple, &mut |_| Err(Malformed("no chunks")));
            }
        )*};
    }
    read_as!(PgAttribute, PgClass, PgCollation, PgEnum, PgIndex, PgInherits, PgNamespace);
    read_as!(PgAggregate, PgAmProc, PgOpClass, PgOperator, PgProc, PgRange, PgRewrite, PgType);
    read_as!(PgAuthId, PgAuthMembers, PgDatabase, PgDbRoleSetting);
}

/// A type and a value of it, into Arrow and back.
pub fn datum(input: &[u8]) -> Option<()> {
    let ([stored, contents], _) = parts(input);
    let stored: Stored = postcard::from_bytes(stored).ok().filter(is_storable)?;
    let mut decoder = Decoder::new(&stored);
    decoder.push(Some(Datum::Plain(contents)), &mut types::disk::Budget::new(usize::MAX)).ok()?;
    ValueEncoder::new(&stored, &decoder.finish()).contents(0).map(drop)
}

/// Our own code makes types, from numbers that it has checked.
pub fn is_storable(stored: &Stored) -> bool {
    stored.ty.decimal().is_none_or(|(precision, _)| precision > 0)
}

/// Any bytes may be decompressed, and what is compressed comes back.
pub fn compression(input: &[u8]) -> Option<()> {
    for method in [Compression::Pglz, Compression::Lz4] {
        let stored = method.compress(input);
        assert_eq!(Datum::Compressed(&stored).inline().as_deref(), Ok(input), "by {method:?}");
    }
    let _ = Datum::Compressed(input).inline();
    Datum::read(&mut Reader::new(input)).ok()?.inline().ok().map(drop)
}

/// The tree of a view's query.
pub fn view(input: &[u8]) -> Option<()> {
    view::to_sql(str::from_utf8(input).ok()?, &["a", "b"], &AnyName, 64 << 20).ok().map(drop)
}

struct AnyName;

type Name = Result<String, Unsupported>;

impl view::Names for AnyName {
    fn relation(&self, relation: Oid) -> Name {
        Ok(relation.to_string())
    }

    fn column(&self, _: Oid, number: i16) -> Name {
        Ok(number.to_string())
    }

    fn field(&self, _: Oid, number: i16) -> Name {
        Ok(number.to_string())
    }

    fn field_numbers(&self, type_oid: Oid) -> Option<Vec<i16>> {
        type_oid.is_multiple_of(2).then(|| vec![1, 3])
    }

    fn function(&self, function: Oid) -> Name {
        Ok(function.to_string())
    }

    fn operator(&self, operator: Oid) -> Name {
        Ok(operator.to_string())
    }

    fn collation(&self, collation: Oid) -> Name {
        Ok(collation.to_string())
    }

    fn type_name(&self, type_oid: Oid, _: i32) -> Result<Option<String>, Unsupported> {
        Ok(Some(type_oid.to_string()))
    }

    fn print(&self, _: Oid, contents: &[u8]) -> Name {
        Ok(contents.len().to_string())
    }
}
