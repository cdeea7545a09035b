//! The rows of the system catalogs that say what a table is and who may read it.
//!
//! Each struct names, in their order, those of its catalog's columns that a reader of tables needs.

mod columns;
mod functions;
mod locales;
mod objects;
mod row;
mod shared;
mod support;

pub use functions::{PgProc, SqlSource};
pub use locales::Locales;
pub use objects::{
    PgAttrDef, PgAttribute, PgCast, PgClass, PgCollation, PgConstraint, PgEnum, PgIndex,
    PgInherits, PgNamespace, PgOperator, PgPolicy, PgRange, PgRewrite, PgType,
};
pub use row::{Fetch, Grant, Packed, Privilege, Row};
pub use shared::{PgAuthId, PgAuthMembers, PgDatabase, PgDbRoleSetting};
pub use support::{PgAggregate, PgAmProc, PgOpClass};

use crate::Version;
use crate::heap::{Malformed, Tuple};
use crate::record::Reader;
use crate::relation::Oid;

/// All that initdb makes has a lower oid.
pub const FIRST_USER_OID: Oid = 16384;

/// The predefined role that may read every table.
pub const READ_ALL_DATA_ROLE: Oid = 6181;
/// The predefined role that may write every table, and so use every schema.
pub const WRITE_ALL_DATA_ROLE: Oid = 6182;
/// The predefined role whose one member is the current database's owner.
pub const DATABASE_OWNER_ROLE: Oid = 6171;

pub trait CatalogRow: PartialEq + Sized {
    const NAME: &str;
    const RELATION: Oid;
    /// The catalog's TOAST relation and that one's index.
    const TOAST: Option<(Oid, Oid)> = None;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E>;

    fn decode<'a, E: From<Malformed>>(
        version: Version,
        tuple: Tuple<'a>,
        fetch: &'a mut Fetch<'a, E>,
    ) -> Result<Self, E> {
        Self::read(&mut Row::new(version, Self::NAME, tuple, fetch))
    }
}

/// Finds the file of a catalog that cannot be looked up in `pg_class`, such as `pg_class`.
pub fn mapped_file(relation_map: &[u8], relation: Oid) -> Option<Oid> {
    let mut map = Reader::new(relation_map);
    let (_magic, count) = (map.u32().ok()?, map.u32().ok()?);
    let mut mappings = (0..count).map_while(|_| Some((map.u32().ok()?, map.u32().ok()?)));
    mappings.find_map(|(mapped, file)| (mapped == relation).then_some(file))
}
