//! Enough of `pg_catalog` and `information_schema` for tools to list tables, columns and keys.

mod names;
mod rows;

use std::collections::HashMap;
use std::sync::LazyLock;

use pg_query::NodeEnum as Ast;
use types::PgType;

pub use names::{Names, Object, format_type, quote_name};
pub use rows::rows;

/// What the system catalogs tell of one database.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    pub roles: Vec<(u32, String)>,
    pub databases: Vec<Owned>,
    pub schemas: Vec<Owned>,
    pub tables: Vec<TableOutline>,
}

#[derive(Clone, Debug)]
pub struct Owned {
    pub oid: u32,
    pub name: String,
    pub owner: u32,
}

#[derive(Clone, Debug)]
pub struct TableOutline {
    pub identity: Owned,
    pub schema: String,
    /// `relkind`.
    pub kind: char,
    pub is_partition: bool,
    pub children: Vec<u32>,
    pub columns: Vec<ColumnOutline>,
    pub primary_key: Option<KeyOutline>,
}

#[derive(Clone, Debug)]
pub struct ColumnOutline {
    pub number: i16,
    pub name: String,
    pub ty: PgType,
    pub not_null: bool,
}

#[derive(Clone, Debug)]
pub struct KeyOutline {
    /// Of its index.
    pub oid: u32,
    pub name: String,
    pub columns: Vec<i16>,
}

/// The `CREATE TABLE` or `CREATE VIEW` of a system catalog.
pub fn definition(schema: &str, name: &str) -> Option<&'static Ast> {
    static DEFINITIONS: LazyLock<HashMap<(String, String), Ast>> = LazyLock::new(|| {
        let parsed =
            pg_query::parse(include_str!("catalogs.sql"), pg_query::ParserOptions::DEFAULT);
        let statements = parsed.expect("catalogs.sql is valid").protobuf.stmts.into_iter();
        let named = statements.filter_map(|raw| {
            let statement = raw.stmt?.node?;
            let name = match &statement {
                Ast::CreateStmt(table) => table.relation.clone()?,
                Ast::ViewStmt(view) => view.view.clone()?,
                _ => return None,
            };
            Some(((name.schemaname, name.relname), statement))
        });
        named.collect()
    });
    DEFINITIONS.get(&(schema.to_owned(), name.to_owned()))
}

const PG_CATALOG: u32 = 11;
/// Objects below this are built in.
const FIRST_USER_OID: u32 = 16_384;

impl Outline {
    fn schema_oid(&self, name: &str) -> u32 {
        self.schemas
            .iter()
            .find(|schema| schema.name == name)
            .map_or(PG_CATALOG, |schema| schema.oid)
    }

    /// The built-in types and those of columns, each with its schema. That of a user's type is
    /// not known, and is taken to be its table's.
    pub fn types(&self) -> Vec<(PgType, &str)> {
        let columns = self.tables.iter().flat_map(|table| {
            table.columns.iter().map(|column| (column.ty.plain(), table.schema.as_str()))
        });
        let mut all: Vec<(PgType, &str)> = vec![];
        for (ty, schema) in PgType::builtins().map(|ty| (ty, "")).chain(columns) {
            for ty in [ty.element().cloned(), ty.array(), Some(ty)].into_iter().flatten() {
                let schema = if ty.oid() < FIRST_USER_OID { "pg_catalog" } else { schema };
                all.push((ty, schema));
            }
        }
        all.sort_by_key(|(ty, _)| ty.oid());
        all.dedup_by_key(|(ty, _)| ty.oid());
        all
    }
}
