//! Reads a system catalog's visible rows from its pages.

use std::collections::BTreeMap;

use base::Lsn;
use pgformat::PAGE_BYTES;
use pgformat::catalog::{CatalogRow, PgClass, Row, mapped_file};
use pgformat::heap::HeapPage;
use pgformat::relation::{Fork, Oid, RelFile};

use crate::toast::{ToastFiles, ToastReader};
use crate::{Error, Ledger, Pages};

/// The catalogs of one database, or for 0 the shared ones.
pub struct Scanner<'a> {
    pub database: Oid,
    pub at: Lsn,
    pub ledger: &'a dyn Ledger,
    pub pages: &'a mut dyn Pages,
    /// Empty while only catalogs in the relation map are read.
    pub classes: &'a BTreeMap<Oid, PgClass>,
}

impl Scanner<'_> {
    pub fn scan<R: CatalogRow>(&mut self) -> Result<Vec<R>, Error> {
        self.rows().map_err(|error| error.within(R::NAME))
    }

    fn rows<R: CatalogRow>(&mut self) -> Result<Vec<R>, Error> {
        let lost = || Error::Unreadable("it has no file".into());
        let file = self.file(R::RELATION).ok_or_else(lost)?;
        let toast = R::TOAST.and_then(|(chunks, index)| {
            Some(ToastFiles { chunks: self.file(chunks)?, index: self.file(index)? })
        });
        let state = self.ledger.state();
        let mut toast = ToastReader::new(toast, self.at, state);
        let mut bytes = [0; PAGE_BYTES];
        let mut rows = Vec::new();
        for block in 0..self.ledger.blocks(file).ok_or_else(lost)? {
            self.pages.read(file.fork(Fork::Main).page(block), self.at, &mut bytes)?;
            let page = HeapPage::new(&bytes)?;
            for slot in 1..=page.slots() {
                if let Some(tuple) = page.tuple(slot)?
                    && tuple.visibility(state)?.is_visible
                {
                    let mut fetch = |pointer| toast.fetch(pointer, self.pages);
                    rows.push(R::read(&mut Row::new(tuple, &mut fetch))?);
                }
            }
        }
        Ok(rows)
    }

    fn file(&self, relation: Oid) -> Option<RelFile> {
        let mapped = mapped_file(self.ledger.state().relation_map(self.database)?, relation);
        let number = mapped.or_else(|| Some(self.classes.get(&relation)?.file))?;
        Some(RelFile { database: self.database, number })
    }
}
