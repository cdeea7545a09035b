//! Puts a table, a view or the like together from its catalogs' rows.

use std::sync::Arc;

use pgformat::catalog::{
    FIRST_USER_OID, PgAttrDef, PgAttribute, PgClass, PgIndex, PgPolicy, Privilege,
};
use pgformat::relation::{Oid, RelFile};
use pgformat::view::row_expression_to_sql;

use super::builder::Builder;
use super::database::grants;
use super::views::found;
use super::{Access, Column, Index, Policy, Storage, Table, TableId, TableKind, VirtualColumn};
use crate::toast::ToastFiles;

const UNLOGGED: u8 = b'u';

/// The system column `cmax`. Its row is written with its table, and again only by a grant on it alone.
pub const UNCHANGING_COLUMN: i16 = -5;

impl Builder<'_, '_> {
    pub fn table(&self, oid: Oid) -> Option<Table> {
        let class = self.class(oid).filter(|_| oid >= FIRST_USER_OID)?;
        self.owner.set(class.owner);
        let mut kind = self.kind(class)?;
        let attributes = self.attributes(oid);
        let live = || attributes.iter().filter(|attribute| !attribute.is_dropped);
        let stored = || live().filter(|attribute| !attribute.is_virtual);

        // These are paid for first, because a column's type can be done without and they cannot.
        let missing_value = |column: &&PgAttribute| {
            self.begin_column();
            self.missing_value(column).unwrap_or_else(|why| {
                kind = unavailable(class, &format!("has a column whose default is {why}"));
                None
            })
        };
        let missing = Vec::from_iter(stored().map(missing_value));
        let columns = stored().zip(missing).map(|(it, missing)| self.column(it, missing)).collect();

        let has_rows = matches!(kind, TableKind::Table | TableKind::MaterializedView);
        let storage = has_rows.then(|| Storage {
            file: self.file(class),
            toast: self.toast(class),
            layouts: attributes.iter().map(|attribute| attribute.layout).collect(),
        });
        let links = self.under(|rows| &rows.children, oid).filter(|link| !link.is_detaching);
        let mut children = Vec::from_iter(links.map(|link| link.child));
        children.sort_unstable();
        let of_system = self.under(|rows| &rows.attributes, oid).filter(|it| it.number < 0);
        let mut all_attributes = self.under(|rows| &rows.attributes, oid);
        Some(Table {
            id: TableId { database: self.database, oid },
            schema: self.schema_name(class.namespace)?.to_owned(),
            name: class.name.clone(),
            kind,
            columns,
            children,
            is_partition: class.is_partition,
            row_type: self.row_type(class),
            indexes: self.indexes(oid).into_iter().filter_map(|it| self.index(it)).collect(),
            access: Access {
                owner: class.owner,
                created_by: all_attributes
                    .find(|it| it.number == UNCHANGING_COLUMN)
                    .map(|it| it.xmin),
                grants: grants(&class.acl, Some(class.owner), Privilege::Select),
                column_grants: live()
                    .copied()
                    .chain(of_system)
                    .filter_map(|it| Some((it.number, it.acl.clone()?)))
                    .collect(),
                has_row_security: class.has_row_security,
                forces_row_security: class.forces_row_security,
                policies: class.has_row_security.then(|| self.policies(oid)),
            },
            storage: storage.map(Arc::new),
            virtual_columns: live().filter_map(|it| self.virtual_column(it)).collect(),
        })
    }

    fn policies(&self, table: Oid) -> Vec<Policy> {
        let mut rows = Vec::from_iter(self.under(|rows| &rows.policies, table));
        rows.sort_unstable_by_key(|row| row.oid);
        let write = |tree: &str, bytes_max| row_expression_to_sql(tree, table, self, bytes_max);
        let policy = |row: &PgPolicy| {
            // A list that is too long is read as empty, which makes it a refusal for everybody.
            let tree = found(row.condition.as_ref().filter(|_| !row.roles.is_empty()));
            let sql = tree.and_then(|tree| self.short_sql::<PgPolicy>(tree, write));
            Policy {
                is_permissive: row.is_permissive,
                roles: if row.roles.contains(&0) { vec![] } else { row.roles.clone() },
                sql: sql.map_err(|construct| construct.0),
            }
        };
        rows.into_iter().map(policy).collect()
    }

    fn virtual_column(&self, attribute: &PgAttribute) -> Option<VirtualColumn> {
        let &PgAttribute { is_virtual: true, relation, number, .. } = attribute else {
            return None;
        };
        let column = self.column(attribute, None);
        let row = self.under(|rows| &rows.expressions, relation).find(|it| it.number == number);
        let write = |tree: &str, bytes_max| row_expression_to_sql(tree, relation, self, bytes_max);
        let sql = found(row.and_then(|it| it.expression.as_ref()))
            .and_then(|tree| self.sql::<PgAttrDef>(tree, write));
        Some(VirtualColumn { column, sql: sql.map_err(|construct| construct.0) })
    }

    fn kind(&self, class: &PgClass) -> Option<TableKind> {
        let unavailable = |why| unavailable(class, why);
        Some(match class.kind {
            b'p' => TableKind::Partitioned,
            b'v' => TableKind::View(self.view(class)),
            b'f' => unavailable("is a foreign table"),
            b'S' => unavailable("is a sequence, whose value only the primary knows"),
            b'r' | b'm' if class.persistence == UNLOGGED => {
                unavailable("is unlogged, so only the primary has its rows")
            }
            b'r' | b'm' if !class.is_heap => unavailable("has an access method other than heap"),
            b'm' if !class.is_populated => unavailable("has not been populated"),
            b'm' => TableKind::MaterializedView,
            b'r' => TableKind::Table,
            _ => return None,
        })
    }

    fn column(&self, attribute: &PgAttribute, missing: Option<Vec<u8>>) -> Column {
        self.begin_column();
        let (stored, pg_type) = self.resolve(attribute);
        Column {
            number: attribute.number,
            name: attribute.name.clone(),
            pg_type,
            not_null: attribute.is_not_null && !self.has_unchecked_not_null(attribute),
            domain: self.domain(attribute.type_oid),
            collation: self.own_collation(attribute.collation),
            stored,
            missing: missing.map(Into::into),
        }
    }

    fn has_unchecked_not_null(&self, attribute: &PgAttribute) -> bool {
        let mut constraints = self.under(|rows| &rows.constraints, attribute.relation);
        constraints.any(|it| it.unchecked_not_null == Some((attribute.relation, attribute.number)))
    }

    fn indexes(&self, table: Oid) -> Vec<&PgIndex> {
        let valid = self.under(|rows| &rows.indexes, table).filter(|index| index.is_valid);
        let mut indexes = Vec::from_iter(valid);
        indexes.sort_unstable_by_key(|index| index.index);
        indexes
    }

    fn index(&self, row: &PgIndex) -> Option<Index> {
        Some(Index {
            oid: row.index,
            name: self.class(row.index)?.name.clone(),
            is_unique: row.is_unique,
            is_primary: row.is_primary,
            key: row.key.clone(),
        })
    }

    fn toast(&self, class: &PgClass) -> Option<ToastFiles> {
        let index = self.indexes(class.toast).first()?.index;
        let file = |oid| self.class(oid).map(|class| self.file(class));
        Some(ToastFiles { chunks: file(class.toast)?, index: file(index)? })
    }

    fn file(&self, class: &PgClass) -> RelFile {
        RelFile { database: self.database, number: class.file }
    }
}

fn unavailable(class: &PgClass, why: &str) -> TableKind {
    TableKind::Unavailable(format!("\"{}\" {why}", class.name))
}
