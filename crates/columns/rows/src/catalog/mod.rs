//! What exists at a position: databases, their tables and columns, and the roles that may read them.
//!
//! What did not change between two catalogs from one source is the same `Arc` in both.

mod access;
mod builder;
mod builtins;
mod cache;
mod citext;
mod database;
mod definitions;
mod derived;
mod functions;
mod panics;
mod roles;
mod scan;
mod tables;
mod type_resolver;
mod update;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use arrow_array::{ArrayRef, UInt32Array};
use arrow_schema::{Field, Schema as ArrowSchema, SchemaRef};
use bytes::Bytes;
use pgformat::heap::{Layout, Malformed};
use pgformat::relation::{Oid, RelFile};
use pgformat::state::OidCounter;
use pgformat::toast::Datum;
use serde::{Deserialize, Serialize};
use types::disk::{Budget, Decoder, Source, Stored, Withheld};
use types::objects::{Object, Objects};
use types::{Collation, Definitions, PgType};

pub use access::{Access, Policy, Role, Roles};
pub use builtins::{Builtins, CAST};
pub use cache::CatalogCache;
pub use panics::is_panic_contained;
pub use pgformat::catalog::Grant;
pub use update::CatalogUpdate;

use crate::toast::ToastFiles;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub databases: BTreeMap<Oid, Arc<Database>>,
    pub roles: Roles,
    #[serde(deserialize_with = "types::added::since::<15, _, _>")]
    pub oid_counter: OidCounter,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub grants: Vec<Grant>,
    pub allows_connections: bool,
    /// Why its catalogs cannot be read. It then has no schemas and no tables here.
    pub failure: Option<String>,
    /// Here and below, all that is temporary is left out.
    pub schemas: Objects<Schema>,
    /// What users have made.
    pub tables: Objects<Table>,
    pub definitions: Definitions,
    /// `None` in an older cut, and beside a failure.
    #[serde(deserialize_with = "types::added::since::<4, _, _>")]
    pub builtins: Option<Arc<Builtins>>,
    #[serde(deserialize_with = "types::added::since::<4, _, _>")]
    pub connection_limit: Option<u32>,
    /// False in a cut from before the last change to what is made of PostgreSQL's catalogs.
    #[serde(deserialize_with = "true_unless_outdated")]
    pub is_up_to_date: bool,
    /// Tells it from another that has had its oid. An older cut does not say.
    #[serde(deserialize_with = "types::added::since::<12, _, _>")]
    pub created: Option<u64>,
}

fn true_unless_outdated<'de, D: serde::Deserializer<'de>>(stored: D) -> Result<bool, D::Error> {
    Ok(types::added::since::<8, bool, _>(stored)? && types::added::format() >= 13)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub grants: Vec<Grant>,
}

/// Stays the same when a table is renamed, moved or rewritten.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TableId {
    pub database: Oid,
    pub oid: Oid,
}

/// Anything that can stand in a `FROM` clause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub schema: String,
    pub name: String,
    pub kind: TableKind,
    /// In order, without the dropped ones and the virtual ones.
    pub columns: Arc<[Column]>,
    /// Its partitions, or the tables that inherit from it. Their columns match its own by name.
    pub children: Vec<Oid>,
    pub is_partition: bool,
    /// The type of its rows, and that of arrays of them.
    pub row_type: [Oid; 2],
    pub indexes: Vec<Index>,
    pub access: Access,
    pub(crate) storage: Option<Arc<Storage>>,
    #[serde(deserialize_with = "types::added::since::<8, _, _>")]
    pub virtual_columns: Vec<VirtualColumn>,
}

/// It is computed when it is read, so neither tuples nor files have its values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VirtualColumn {
    pub column: Column,
    /// An expression of the table's stored columns, or else the construct in it that cannot be written as SQL.
    pub sql: Result<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableKind {
    Table,
    MaterializedView,
    /// All its rows are its children's.
    Partitioned,
    View(View),
    /// Its rows are not in the log. This is a sentence that says why.
    Unavailable(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// A query that gives its rows under any `search_path`, or else the construct in it that cannot
    /// be written as SQL.
    #[serde(deserialize_with = "sql_unless_outdated")]
    pub sql: Result<String, String>,
    /// Whether the reader's privileges count for what it reads, rather than its owner's.
    pub is_security_invoker: bool,
    /// Whether the reader's own conditions must not see the rows that it hides.
    pub is_security_barrier: bool,
    /// Where there is no SQL to tell one query from another, the transaction that wrote this one.
    #[serde(deserialize_with = "types::added::since::<9, _, _>")]
    pub written_by: Option<u32>,
}

/// Before format 8, a view's SQL could mean something else than its query.
fn sql_unless_outdated<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Result<String, String>, D::Error> {
    let sql = Deserialize::deserialize(deserializer)?;
    Ok(if types::added::format() < 8 {
        Err("what an earlier release has stored".into())
    } else {
        sql
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    pub is_unique: bool,
    pub is_primary: bool,
    /// The numbers of its columns; 0 for an expression.
    pub key: Vec<i16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Storage {
    pub file: RelFile,
    pub toast: Option<ToastFiles>,
    /// Of every attribute, dropped ones too.
    pub layouts: Vec<Layout>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// PostgreSQL's `attnum`. It survives a rename, and a table never uses one twice.
    pub number: i16,
    pub name: String,
    /// For a domain, its base type.
    pub pg_type: PgType,
    pub not_null: bool,
    /// The oid of its domain, or of its elements' if it is an array.
    pub domain: Option<Oid>,
    /// `None` if it is the database's, or its type has none.
    pub collation: Option<Collation>,
    pub(crate) stored: Stored,
    /// As it is stored: the value in the rows that were written before the column was added.
    pub(crate) missing: Option<Bytes>,
}

impl Column {
    /// Whether some composite in it has had a field dropped by the time of `later`.
    pub fn loses_field(&self, later: &Column) -> bool {
        fn loses(then: &Stored, now: &Stored) -> bool {
            use types::disk::Form::{Array, Composite, Multirange, Range};
            match (&then.form, &now.form) {
                _ if then.ty.oid() != now.ty.oid() => false,
                (Composite(then), Composite(now)) if !Arc::ptr_eq(then, now) => {
                    let mut live = then.iter().zip(now.iter()).filter(|it| !it.0.is_dropped);
                    live.any(|(then, now)| now.is_dropped || loses(&then.stored, &now.stored))
                }
                (
                    Array(then) | Range(then) | Multirange(then),
                    Array(now) | Range(now) | Multirange(now),
                ) => loses(then, now),
                _ => false,
            }
        }
        loses(&self.stored, &later.stored)
    }
}

impl Catalog {
    pub fn database(&self, name: &str) -> Option<&Arc<Database>> {
        self.databases.values().find(|database| database.name == name)
    }

    /// The same database, at this catalog's position.
    pub fn same_database(&self, other: &Database) -> Option<&Arc<Database>> {
        self.databases
            .get(&other.oid)
            .filter(|it| it.created.zip(other.created).is_none_or(|(a, b)| a == b))
    }

    /// False if it comes from a cut whose format lacks some fields, or has them wrong.
    pub fn is_whole(&self) -> bool {
        self.databases.values().all(|it| it.is_up_to_date)
    }

    pub fn table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.databases.get(&id.database)?.tables.get(&id.oid)
    }

    /// For people: with its database and schema.
    pub fn name_of(&self, id: TableId) -> String {
        match self.databases.get(&id.database).zip(self.table(id)) {
            Some((database, table)) => format!("{}.{}.{}", database.name, table.schema, table.name),
            None => format!("table {id}"),
        }
    }

    /// The table whose rows are in this file.
    pub fn table_in(&self, file: RelFile) -> Option<&Arc<Table>> {
        self.databases.get(&file.database)?.tables.with_alias(file.number)
    }

    /// Those that differences tell of, in the order of their ids.
    pub fn tables_with_rows(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.all_tables().filter(|table| table.storage.is_some())
    }

    /// Views and the like too.
    pub fn all_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.databases.values().flat_map(|database| database.tables.values())
    }

    /// With [`Catalog::with_tables_of`], it lets a catalog be stored in parts.
    pub fn without_tables(&self) -> Catalog {
        let mut bare = self.clone();
        for database in bare.databases.values_mut().map(Arc::make_mut) {
            database.tables = Objects::default();
        }
        bare
    }

    pub fn with_tables_of(mut self, other: &Catalog) -> Catalog {
        for (oid, database) in &mut self.databases {
            let tables = other.databases.get(oid).map(|it| it.tables.clone());
            Arc::make_mut(database).tables = tables.unwrap_or_default();
        }
        self
    }

    /// `None` removes it.
    pub fn set_table(&mut self, id: TableId, table: Option<Arc<Table>>) {
        if let Some(database) = self.databases.get_mut(&id.database) {
            Arc::make_mut(database).set_table(id.oid, table);
        }
    }

    /// The tables that are new, altered or gone since `older`.
    pub fn changed_tables(&self, older: &Catalog) -> BTreeSet<TableId> {
        let (none, mut changed) = (Objects::default(), BTreeSet::new());
        for &database in BTreeSet::from_iter(self.databases.keys().chain(older.databases.keys())) {
            let [new, old] =
                [self, older].map(|it| it.databases.get(&database).map_or(&none, |it| &it.tables));
            changed.extend(new.since(old).0.into_iter().map(|(oid, _)| TableId { database, oid }));
        }
        changed
    }
}

impl Database {
    /// Its failure, unless it is of a kind that is never meant to reach the columnar view.
    pub fn defect(&self) -> Option<&str> {
        self.failure
            .as_deref()
            .filter(|why| ![database::NOT_UTF8, database::HALF_DROPPED].contains(why))
    }

    pub fn schema(&self, name: &str) -> Option<&Arc<Schema>> {
        self.schemas.named("", name).next()
    }

    pub fn table(&self, schema: &str, name: &str) -> Option<&Arc<Table>> {
        self.tables.named(schema, name).next()
    }

    /// The tables that are new or altered since `older`.
    pub fn tables_since(&self, older: Option<&Arc<Database>>) -> Vec<&Arc<Table>> {
        let Some(older) = older else { return self.tables.values().collect() };
        let changed = self.tables.since(&older.tables).0.into_iter();
        changed.filter_map(|(oid, _)| self.tables.get(&oid)).collect()
    }

    /// Keeps the columns if they are the same, so that a pointer tells that too.
    fn set_table(&mut self, oid: Oid, mut table: Option<Arc<Table>>) {
        if let (Some(new), Some(old)) = (&mut table, self.tables.get(&oid))
            && new.columns == old.columns
        {
            Arc::make_mut(new).columns = old.columns.clone();
        }
        self.tables.set(oid, table);
    }

    /// The table and all that descend from it, each once: whose rows a query on it reads.
    pub fn family<'a>(&'a self, table: &'a Arc<Table>) -> Vec<&'a Arc<Table>> {
        let mut family = vec![table];
        let mut seen = BTreeSet::from([table.id.oid]);
        let mut expanded = 0;
        while let Some(&parent) = family.get(expanded) {
            let children = parent.children.iter().filter(|&&child| seen.insert(child));
            family.extend(children.filter_map(|child| self.tables.get(child)));
            expanded += 1;
        }
        family
    }
}

impl Table {
    /// `None` unless it has rows of its own.
    pub fn file(&self) -> Option<RelFile> {
        self.storage.as_ref().map(|storage| storage.file)
    }

    /// The file of the chunks of its values that are out of line.
    pub fn toast_file(&self) -> Option<RelFile> {
        Some(self.storage.as_ref()?.toast?.chunks)
    }

    /// Of every attribute of its tuples, dropped ones too.
    pub fn layouts(&self) -> &[Layout] {
        self.storage.as_ref().map_or(&[], |storage| &storage.layouts)
    }

    pub fn column(&self, name: &str) -> Option<&Column> {
        self.all_columns().find(|column| column.name == name)
    }

    /// The stored ones, and then the virtual ones.
    pub fn all_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().chain(self.virtual_columns.iter().map(|it| &it.column))
    }
}

impl Object for Table {
    fn oid(&self) -> Oid {
        self.id.oid
    }

    fn name(&self) -> (&str, &str) {
        (&self.schema, &self.name)
    }

    fn alias(&self) -> Option<Oid> {
        self.file().map(|file| file.number)
    }
}

impl Object for Schema {
    fn oid(&self) -> Oid {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        ("", &self.name)
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.database, self.oid)
    }
}

impl Column {
    /// A column of no real table, for rows that do not come from pages.
    pub fn new(number: i16, name: &str, pg_type: PgType) -> Column {
        let (name, stored) = (name.to_owned(), Stored::of(pg_type.clone()));
        Column {
            number,
            name,
            pg_type,
            not_null: false,
            domain: None,
            collation: None,
            stored,
            missing: None,
        }
    }

    /// Whether the rows from before it was added read as something other than null.
    pub fn has_missing_value(&self) -> bool {
        self.missing.is_some()
    }

    /// What it holds in so many rows from before it was added. They share the value's bytes.
    pub fn missing_values(&self, rows: usize) -> Result<ArrayRef, Malformed> {
        let mut decoder = self.decoder();
        decoder.push_missing(self.missing.as_deref(), &mut Budget::new(usize::MAX))?;
        arrow_select::take::take(&decoder.finish(), &UInt32Array::from_value(0, rows), None)
            .map_err(|_| Malformed("a missing value cannot be repeated"))
    }

    /// Decodes one of its values that was withheld, into an array of one row.
    pub fn whole_value(&self, value: Withheld, budget: &mut Budget) -> Result<ArrayRef, Malformed> {
        let source = value.source().map_err(|_| Malformed("its stored bytes are damaged"))?;
        let datum = match &source {
            Source::Plain(contents) => Datum::Plain(contents),
            Source::Compressed(stored) => Datum::Compressed(stored),
            Source::Missing => {
                Datum::Plain(self.missing.as_deref().ok_or(Malformed("it has no default"))?)
            }
        };
        let mut decoder = self.decoder();
        decoder.push_whole(datum, budget)?;
        Ok(decoder.finish())
    }

    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    pub(crate) fn decoder(&self) -> Decoder<'_> {
        Decoder::new(&self.stored)
    }
}

/// Every field is nullable, because a constraint can be dropped without touching a row.
pub fn arrow_schema(columns: &[Column]) -> SchemaRef {
    let field = |column: &Column| Field::new(&column.name, column.pg_type.arrow(), true);
    Arc::new(ArrowSchema::new(columns.iter().map(field).collect::<Vec<_>>()))
}
