//! Which images of a table an image of its TOAST relation may take its values from.
//!
//! Only those whose data files the cut lists. That cut is retained for as long as the new image
//! may still be published, and from then on the manifest that has it keeps the files.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use lake::{Cut, Extent};
use pgformat::relation::Oid;
use rows::TableId;

use crate::layer::TablePart;
use crate::layer_map::Image;
use crate::manifest::Manifest;

type Values = RangeInclusive<Oid>;

/// For each table, its images that have values out of line, by the keys of their skeletons.
#[derive(Default)]
pub struct Holders(HashMap<TableId, BTreeMap<Arc<str>, Holder>>);

struct Holder {
    index: Extent,
    values: Values,
}

impl Holders {
    /// `manifests` are those of all shards.
    pub fn new(cut: &Cut, manifests: &[Arc<Manifest>], lost: &HashSet<String>) -> Holders {
        let layers = manifests.iter().flat_map(|manifest| &manifest.layers);
        let parts: Vec<_> = layers.filter_map(|it| it.layer.table_part()).collect();
        let listed: HashSet<_> = cut.files().map(|file| &file.contents.key).collect();
        let is_usable = |part: &&&TablePart| {
            part.data_file.as_ref().is_some_and(|file| listed.contains(&file.contents.key))
                && !part.all_extents().any(|extent| lost.contains(&*extent.key))
        };
        let usable: HashSet<_> = parts.iter().filter(is_usable).map(|it| &it.index().key).collect();

        let mut holders = Holders::default();
        for part in parts.iter().filter(|part| usable.contains(&part.index().key)) {
            let Some(values) = &part.out_of_line else { continue };
            let entry = holders.0.entry(part.table).or_default().entry(part.index().key.clone());
            let new = || Holder { index: part.index().clone(), values: values.clone() };
            let holder = entry.or_insert_with(new);
            holder.values = hull(&holder.values, values);
        }
        holders
    }

    /// The indexes of the skeletons that may have some of these values.
    pub fn of(&self, table: TableId, values: Option<&Values>) -> Vec<Extent> {
        let overlaps = |holder: &&Holder| {
            let own = &holder.values;
            values.is_some_and(|it| own.start() <= it.end() && it.start() <= own.end())
        };
        let holders = self.0.get(&table).into_iter().flat_map(BTreeMap::values);
        holders.filter(overlaps).map(|holder| holder.index.clone()).collect()
    }

    /// Stands for [`Holders::of`] the values of an image's parts.
    pub fn basis<'a>(&self, table: TableId, parts: impl Iterator<Item = &'a TablePart>) -> u32 {
        let values = parts.filter_map(|it| it.out_of_line.clone()).reduce(|a, b| hull(&a, &b));
        let indexes = self.of(table, values.as_ref());
        indexes.iter().fold(0, |basis, index| crc32c::crc32c_append(basis, index.key.as_bytes()))
    }

    /// Whether the table has been imaged since. The image then keeps chunks that Parquet has too,
    /// or data files that nothing else needs.
    pub fn have_outdated(&self, table: TableId, image: Image) -> bool {
        let parts = || image.layers().filter_map(|layer| layer.table_part());
        match parts().next() {
            Some(first) => first.basis != self.basis(table, parts()),
            None => self.0.contains_key(&table) && image.parts.iter().any(|it| it.1.bytes > 0),
        }
    }
}

fn hull(a: &Values, b: &Values) -> Values {
    *a.start().min(b.start())..=*a.end().max(b.end())
}
