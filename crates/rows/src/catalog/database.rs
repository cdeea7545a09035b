//! Puts one database's tables together from its catalogs' rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use base::Lsn;
use pgformat::catalog::{
    FIRST_USER_OID, Grant, PgAttribute, PgCast, PgClass, PgCollation, PgConstraint, PgDatabase,
    PgIndex, PgInherits, PgNamespace, PgRewrite, Privilege,
};
use pgformat::relation::{Oid, RelFile};

use super::scan::Scanner;
use super::type_resolver::TypeResolver;
use super::views::Routines;
use super::{Access, Column, Database, Index, Schema, Storage, Table, TableId, TableKind, View};
use crate::toast::ToastFiles;
use crate::{Error, Ledger, Pages};

const TEMPORARY: u8 = b't';
const UNLOGGED: u8 = b'u';

/// The system column `cmax`. Its row is written with its table, and again only by a grant on it alone.
const UNCHANGING_COLUMN: i16 = -5;

/// A database whose catalogs cannot be read comes back empty, with the reason.
pub fn read_database(
    row: &PgDatabase,
    at: Lsn,
    ledger: &dyn Ledger,
    pages: &mut dyn Pages,
) -> Result<Database, Error> {
    let mut database = Database {
        oid: row.oid,
        name: row.name.clone(),
        owner: row.owner,
        grants: grants(&row.acl, None, Privilege::Connect),
        allows_connections: row.allows_connections,
        failure: None,
        schemas: BTreeMap::new(),
        tables: BTreeMap::new(),
        by_file: BTreeMap::new(),
        definitions: Arc::default(),
    };
    match Rows::read(row, at, ledger, pages) {
        Ok(rows) => {
            database.tables = rows.tables();
            let file = |table: &Arc<Table>| Some((table.file()?.number, table.id.oid));
            database.by_file = database.tables.values().filter_map(file).collect();
            database.definitions = rows.definitions().into();
            database.schemas = rows.schemas;
        }
        Err(Error::Unreadable(why)) => database.failure = Some(why),
        Err(error) => return Err(error),
    }
    Ok(database)
}

/// An object without a list of its own gives its privilege to its owner, or to everyone.
fn grants(acl: &Option<Vec<Grant>>, default_to: Option<Oid>, privilege: Privilege) -> Vec<Grant> {
    acl.clone().unwrap_or_else(|| vec![Grant::new(default_to, privilege)])
}

/// The catalogs' rows, by the oid of what they describe.
pub struct Rows<'a> {
    pub database: &'a PgDatabase,
    pub classes: BTreeMap<Oid, PgClass>,
    pub schemas: BTreeMap<Oid, Schema>,
    pub attributes: BTreeMap<Oid, Vec<PgAttribute>>,
    pub types: TypeResolver,
    pub collations: BTreeMap<Oid, PgCollation>,
    creators: BTreeMap<Oid, u32>,
    children: BTreeMap<Oid, Vec<PgInherits>>,
    indexes: BTreeMap<Oid, Vec<PgIndex>>,
    pub view_queries: BTreeMap<Oid, String>,
    pub routines: Routines,
    pub casts: Vec<PgCast>,
    pub constraints: BTreeMap<Oid, Vec<PgConstraint>>,
}

impl<'a> Rows<'a> {
    fn read(
        database: &'a PgDatabase,
        at: Lsn,
        ledger: &dyn Ledger,
        pages: &mut dyn Pages,
    ) -> Result<Rows<'a>, Error> {
        if !database.is_utf8 {
            return Err(Error::Unreadable("its encoding is not UTF8".into()));
        }
        let no_classes = BTreeMap::new();
        let mut scanner =
            Scanner { database: database.oid, at, ledger, pages, classes: &no_classes };
        let classes = keyed(scanner.scan()?, |class: &PgClass| class.oid);
        scanner.classes = &classes;

        let mut attributes: Vec<PgAttribute> = scanner.scan()?;
        let unchanging = attributes.iter().filter(|it| it.number == UNCHANGING_COLUMN);
        let creators = unchanging.map(|it| (it.relation, it.xmin)).collect();
        attributes.retain(|attribute| attribute.number > 0);
        attributes.sort_unstable_by_key(|attribute| attribute.number);
        let mut children: Vec<PgInherits> = scanner.scan()?;
        children.retain(|link| !link.is_detaching);
        children.sort_unstable_by_key(|link| link.child);
        let mut indexes: Vec<PgIndex> = scanner.scan()?;
        indexes.retain(|index| index.is_valid);
        indexes.sort_unstable_by_key(|index| index.index);

        let schema = |PgNamespace { oid, name, owner, acl }| {
            (oid, Schema { oid, name, owner, grants: grants(&acl, Some(owner), Privilege::Usage) })
        };
        let view_query = |rule: PgRewrite| Some((rule.relation, rule.view_query?));
        let view_queries: BTreeMap<_, _> =
            scanner.scan()?.into_iter().filter_map(view_query).collect();
        Ok(Rows {
            database,
            schemas: scanner.scan()?.into_iter().map(schema).collect(),
            attributes: grouped(attributes, |attribute| attribute.relation),
            types: TypeResolver::new(scanner.scan()?, scanner.scan()?, scanner.scan()?),
            collations: keyed(scanner.scan()?, |collation: &PgCollation| collation.oid),
            children: grouped(children, |link| link.parent),
            indexes: grouped(indexes, |index| index.table),
            routines: Routines::read(&mut scanner)?,
            casts: scanner.scan()?,
            constraints: grouped(scanner.scan()?, |constraint: &PgConstraint| constraint.domain),
            creators,
            view_queries,
            classes,
        })
    }

    fn tables(&self) -> BTreeMap<Oid, Arc<Table>> {
        let classes = self.classes.range(FIRST_USER_OID..);
        classes.filter_map(|(&oid, class)| Some((oid, self.table(class)?.into()))).collect()
    }

    fn table(&self, class: &PgClass) -> Option<Table> {
        let kind = self.kind(class)?;
        let attributes = group(&self.attributes, class.oid);
        let live = || attributes.iter().filter(|attribute| !attribute.is_dropped);
        let has_rows = matches!(kind, TableKind::Table | TableKind::MaterializedView);
        let storage = has_rows.then(|| Storage {
            file: self.file(class),
            toast: self.toast(class),
            layouts: attributes.iter().map(|attribute| attribute.layout).collect(),
        });
        Some(Table {
            id: TableId { database: self.database.oid, oid: class.oid },
            schema: self.schemas.get(&class.namespace)?.name.clone(),
            name: class.name.clone(),
            kind,
            columns: live().map(|attribute| self.column(attribute)).collect(),
            children: group(&self.children, class.oid).iter().map(|link| link.child).collect(),
            is_partition: class.is_partition,
            row_type: [class.row_type, self.types.row(class.row_type).map_or(0, |it| it.array)],
            indexes: group(&self.indexes, class.oid)
                .iter()
                .filter_map(|it| self.index(it))
                .collect(),
            access: Access {
                owner: class.owner,
                created_by: self.creators.get(&class.oid).copied(),
                grants: grants(&class.acl, Some(class.owner), Privilege::Select),
                column_grants: live().filter_map(|it| Some((it.number, it.acl.clone()?))).collect(),
                has_row_security: class.has_row_security,
                forces_row_security: class.forces_row_security,
            },
            storage: storage.map(Arc::new),
        })
    }

    fn kind(&self, class: &PgClass) -> Option<TableKind> {
        let unavailable = |why: &str| TableKind::Unavailable(format!("\"{}\" {why}", class.name));
        Some(match class.kind {
            _ if class.persistence == TEMPORARY => return None,
            b'p' => TableKind::Partitioned,
            b'v' => TableKind::View(View {
                sql: self.view_sql(class.oid).map_err(|construct| construct.0),
                is_security_invoker: is_on(&class.options, "security_invoker"),
                is_security_barrier: is_on(&class.options, "security_barrier"),
            }),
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

    fn column(&self, attribute: &PgAttribute) -> Column {
        let stored = self.types.resolve(attribute, &self.attributes);
        Column {
            number: attribute.number,
            name: attribute.name.clone(),
            pg_type: stored.ty.clone(),
            not_null: attribute.is_not_null,
            domain: self.types.domain(attribute.type_oid),
            collation: self.own_collation(attribute.collation),
            stored,
            missing: attribute.missing.clone().map(Into::into),
        }
    }

    fn index(&self, row: &PgIndex) -> Option<Index> {
        Some(Index {
            oid: row.index,
            name: self.classes.get(&row.index)?.name.clone(),
            is_unique: row.is_unique,
            is_primary: row.is_primary,
            key: row.key.clone(),
        })
    }

    fn toast(&self, class: &PgClass) -> Option<ToastFiles> {
        let index = group(&self.indexes, class.toast).first()?.index;
        let file = |oid| self.classes.get(&oid).map(|class| self.file(class));
        Some(ToastFiles { chunks: file(class.toast)?, index: file(index)? })
    }

    fn file(&self, class: &PgClass) -> RelFile {
        RelFile { database: self.database.oid, number: class.file }
    }
}

/// An option keeps the user's spelling, which may be any prefix of a word for true or false.
fn is_on(options: &[String], name: &str) -> bool {
    let value = options.iter().find_map(|option| option.strip_prefix(name)?.strip_prefix('='));
    value.is_some_and(|it| {
        it.eq_ignore_ascii_case("on") || it.starts_with(['t', 'T', 'y', 'Y', '1'])
    })
}

pub fn keyed<R>(rows: Vec<R>, key: impl Fn(&R) -> Oid) -> BTreeMap<Oid, R> {
    rows.into_iter().map(|row| (key(&row), row)).collect()
}

/// Keeps the order within each group.
pub fn grouped<R>(rows: Vec<R>, key: impl Fn(&R) -> Oid) -> BTreeMap<Oid, Vec<R>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    rows.into_iter().for_each(|row| groups.entry(key(&row)).or_default().push(row));
    groups
}

pub fn group<R>(groups: &BTreeMap<Oid, Vec<R>>, key: Oid) -> &[R] {
    groups.get(&key).map_or(&[], Vec::as_slice)
}
