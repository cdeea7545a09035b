//! The names and layouts of the catalogs' columns, from the table beside this file for each version.

use std::sync::LazyLock;

use crate::Version;
use crate::heap::Layout;

pub(super) type Column = (&'static str, Layout);

type Catalog = (Version, &'static str, Vec<Column>);

static CATALOGS: LazyLock<Vec<Catalog>> = LazyLock::new(|| {
    let of_version = |version: Version| {
        version.formats().catalog_columns.lines().filter_map(move |line| {
            let (name, columns) = line.split_once(' ')?;
            Some((version, name, columns.split(' ').map(column).collect::<Option<_>>()?))
        })
    };
    Version::ALL.into_iter().flat_map(of_version).collect()
});

/// In the order in which a row has them. None if the tables lack the catalog.
pub(super) fn of(version: Version, catalog: &str) -> &'static [Column] {
    let found = CATALOGS.iter().find(|it| it.0 == version && it.1 == catalog);
    found.map_or(&[], |(_, _, columns)| columns)
}

fn column(text: &'static str) -> Option<Column> {
    let (name, layout) = text.split_once(':')?;
    let (length, alignment) = layout.split_once(':')?;
    Some((name, Layout::new(length.parse().ok()?, alignment.bytes().next()?)))
}
