//! Moves one database on: first its catalogs' rows, and then the objects that are made from them.

use std::sync::Arc;

use pgformat::Version;
use pgformat::catalog::{
    FIRST_USER_OID, Grant, PgAggregate, PgAmProc, PgAttrDef, PgAttribute, PgCast, PgClass,
    PgCollation, PgConstraint, PgDatabase, PgEnum, PgIndex, PgInherits, PgNamespace, PgOpClass,
    PgOperator, PgPolicy, PgProc, PgRange, PgRewrite, PgType, Privilege,
};
use pgformat::relation::Oid;
use pgformat::state::ClusterState;

use super::builder::Builder;
use super::citext::{BTREE, HASH};
use super::definitions::{collation, predefined_icu};
use super::derived::Derived;
use super::panics::{MET_A_BUG, contain};
use super::scan::{Kept, Scanner, Touched, Visit};
use super::tables::UNCHANGING_COLUMN;
use super::{Builtins, Database, Schema};
use crate::Error;

const TEMPORARY: u8 = b't';

/// Cuts have these words, and they tell such a database from one that is damaged.
pub const NOT_UTF8: &str = "its encoding is not UTF8";
pub const HALF_DROPPED: &str = "its DROP DATABASE was interrupted; drop it again";

/// A database, with all that is needed to move it on. A copy shares all with its original.
#[derive(Clone, Default)]
pub struct Reading {
    pub visit: Option<Visit>,
    rows: Rows,
    tables: Derived,
    definitions: Derived,
    pub database: Arc<Database>,
}

/// Those of temporary objects are left out, so any number of them takes no memory and touches nothing.
#[derive(Clone, Default)]
pub struct Rows {
    pub namespaces: Kept<PgNamespace>,
    pub classes: Kept<PgClass>,
    pub attributes: Kept<PgAttribute>,
    /// Only those of virtual generated columns.
    pub expressions: Kept<PgAttrDef>,
    pub children: Kept<PgInherits>,
    pub indexes: Kept<PgIndex>,
    pub rules: Kept<PgRewrite>,
    /// Under their tables.
    pub policies: Kept<PgPolicy>,
    /// Also under their arrays' oids.
    pub types: Kept<PgType>,
    pub labels: Kept<PgEnum>,
    /// Also under their multiranges' oids.
    pub ranges: Kept<PgRange>,
    /// Domains' own, and under a table its `NOT NULL`s that are not valid.
    pub constraints: Kept<PgConstraint>,
    pub collations: Kept<PgCollation>,
    pub functions: Kept<PgProc>,
    pub operators: Kept<PgOperator>,
    pub casts: Kept<PgCast>,
    /// Users' and extensions', as are the next two.
    pub aggregates: Kept<PgAggregate>,
    /// B-tree and hash classes, under their types, as are their functions.
    pub default_classes: Kept<PgOpClass>,
    pub class_functions: Kept<PgAmProc>,
}

impl Reading {
    /// A database whose catalogs cannot be read comes back empty, with the reason.
    pub fn advance(mut self, row: &PgDatabase, scanner: &mut Scanner) -> Result<Reading, Error> {
        let outcome = match row.is_utf8 {
            _ if is_forgotten(row, scanner.state()) => Err(Error::Unreadable(HALF_DROPPED.into())),
            true => self.read_despite_bugs(scanner),
            false => Err(Error::Unreadable(NOT_UTF8.into())),
        };
        match outcome {
            Ok(()) => Ok(self.described_by(row)),
            Err(Error::Unreadable(why)) => {
                let database = Database { failure: Some(why), ..Database::default() }.into();
                Ok(Reading { database, ..Reading::default() }.described_by(row))
            }
            Err(error) => Err(error),
        }
    }

    pub fn described_by(mut self, row: &PgDatabase) -> Reading {
        let database = Arc::make_mut(&mut self.database);
        (database.oid, database.name, database.owner) = (row.oid, row.name.clone(), row.owner);
        database.grants = grants(&row.acl, None, Privilege::Connect);
        database.grants.extend(row.acl.is_none().then(|| Grant::new(None, Privilege::Temporary)));
        database.allows_connections = row.allows_connections;
        (database.connection_limit, database.is_up_to_date) = (row.connection_limit, true);
        database.definitions.default_collation = collation("default", &row.locales, true);
        self
    }

    /// Replicas take different steps, and must agree. So only a reading from nothing can fail for a bug.
    fn read_despite_bugs(&mut self, scanner: &mut Scanner) -> Result<(), Error> {
        let outcome = contain(|| self.read(scanner)).or_else(|| {
            *self = Reading::default();
            scanner.start_over();
            contain(|| self.read(scanner))
        });
        outcome.unwrap_or_else(|| Err(Error::Unreadable(MET_A_BUG.into())))
    }

    fn read(&mut self, scanner: &mut Scanner) -> Result<(), Error> {
        let (mut touched, mut schemas) = (Touched::new(), Touched::new());
        let older = self.rows.namespaces.clone();
        self.rows.read_roots(scanner, &mut touched, &mut schemas)?;
        let kinds = |oid| [&older, &self.rows.namespaces].map(|it| it.first(oid).map(is_temporary));
        if schemas.iter().any(|oid| matches!(kinds(*oid), [Some(old), Some(new)] if old != new)) {
            // A superuser has renamed a temporary schema, so what was left out is needed after all.
            *self = Reading::default();
            scanner.start_over();
            return self.read(scanner);
        }
        self.rows.read_the_rest(scanner, &mut touched)?;
        self.visit = Some(scanner.visit());

        let (rows, database) = (&self.rows, Arc::make_mut(&mut self.database));
        database.failure = None;
        for oid in schemas {
            let new = rows.schema(oid).map(|PgNamespace { name, owner, acl, .. }| {
                let grants = grants(acl, Some(*owner), Privilege::Usage);
                Arc::new(Schema { oid, name: name.clone(), owner: *owner, grants })
            });
            // What is in a schema has only its name.
            if new.as_ref().map(|it| &it.name) != database.schemas.get(&oid).map(|it| &it.name) {
                touched.insert(oid);
            }
            database.schemas.set(oid, new);
        }

        let older = self.tables.clone();
        let tables = self.tables.refresh(&touched, &mut |oid, bytes_max| {
            Builder::run(rows, scanner, bytes_max, |builder| builder.table(oid))
        })?;
        for (oid, table) in tables {
            let reads = older.reads_of(oid).iter().chain(self.tables.reads_of(oid)).copied();
            let reads = reads.filter(|it| *it >= FIRST_USER_OID && rows.types.first(*it).is_some());
            touched.extend(reads.filter(|it| older.is_read(*it) != self.tables.is_read(*it)));
            database.set_table(oid, table.map(Arc::new));
        }

        let defined = self.definitions.refresh(&touched, &mut |oid, bytes_max| {
            let is_in_a_table = self.tables.is_read(oid);
            Builder::run(rows, scanner, bytes_max, |builder| builder.defined(oid, is_in_a_table))
        })?;
        defined.into_iter().for_each(|(oid, it)| it.enter(oid, &mut database.definitions));
        if touched.first().is_some_and(|oid| *oid < FIRST_USER_OID) {
            database.definitions.predefined_icu = predefined_icu(&rows.collations).into();
        }
        if touched.iter().any(|oid| Builtins::depend_on(rows, *oid)) {
            database.builtins = Some(Builtins::of(rows).into());
        }
        Ok(())
    }
}

impl Rows {
    /// These say where the other catalogs are, and what is temporary.
    fn read_roots(
        &mut self,
        scanner: &mut Scanner,
        touched: &mut Touched,
        schemas: &mut Touched,
    ) -> Result<(), Error> {
        let lasting = |it: &PgClass| (it.persistence != TEMPORARY).then_some(it.oid);
        scanner.advance(&mut self.classes, touched, lasting)?;
        scanner.classes = self.classes.clone();
        scanner.advance(&mut self.namespaces, schemas, |it| [it.oid])
    }

    fn read_the_rest(&mut self, scanner: &mut Scanner, touched: &mut Touched) -> Result<(), Error> {
        let (classes, namespaces) = (&self.classes, &self.namespaces);
        let class = |oid| classes.first(oid).map(|_| oid);
        let within = |schema, oid| namespaces.first(schema).filter(|it| !is_temporary(it)).and(oid);
        scanner.advance(&mut self.attributes, touched, |it| {
            let is_wanted = it.number > 0 || it.number == UNCHANGING_COLUMN || it.acl.is_some();
            let class = is_wanted.then(|| classes.first(it.relation)).flatten();
            class.filter(|class| !b"iIt".contains(&class.kind)).map(|class| class.oid)
        })?;
        if scanner.state().version() >= Version::V18 {
            scanner.advance(&mut self.expressions, touched, |it| {
                let column = self.attributes.under(it.relation).find(|own| own.number == it.number);
                column.filter(|column| column.is_virtual).map(|column| column.relation)
            })?;
        }
        scanner.advance(&mut self.children, touched, |it| class(it.child).and(Some(it.parent)))?;
        scanner.advance(&mut self.indexes, touched, |it| class(it.table))?;
        scanner.advance(&mut self.rules, touched, |it| {
            it.view_query.as_ref().and(class(it.relation))
        })?;
        scanner.advance(&mut self.policies, touched, |it| {
            it.condition.as_ref().and(class(it.table))
        })?;
        scanner.advance(&mut self.types, touched, |it| {
            let oids = within(it.namespace, Some(it.oid)).map(|oid| [oid, it.array]);
            oids.into_iter().flatten().filter(|oid| *oid != 0)
        })?;
        scanner.advance(&mut self.collations, touched, |it| Some(it.oid))?;
        scanner.advance(&mut self.functions, touched, |it| within(it.namespace, Some(it.oid)))?;
        scanner.advance(&mut self.operators, touched, |it| within(it.namespace, Some(it.oid)))?;

        let of_user = |oid| (oid >= FIRST_USER_OID).then_some(oid);
        scanner.advance(&mut self.aggregates, touched, |it| of_user(it.function))?;
        scanner.advance(&mut self.default_classes, touched, |it| {
            let compares = it.is_default && [BTREE, HASH].contains(&it.method);
            of_user(it.oid).and(compares.then_some(it.input_type))
        })?;
        scanner.advance(&mut self.class_functions, touched, |it| of_user(it.operand_types[0]))?;

        let of_type = |oid| self.types.first(oid).map(|_| oid);
        scanner.advance(&mut self.labels, touched, |it| of_type(it.enum_type))?;
        scanner.advance(&mut self.ranges, touched, |it| {
            [it.range_type, it.multirange_type].map(of_type).into_iter().flatten()
        })?;
        scanner.advance(&mut self.constraints, touched, |it| {
            of_type(it.domain).or_else(|| class(it.unchecked_not_null?.0))
        })?;
        scanner.advance(&mut self.casts, touched, |it| {
            of_type(it.source).and(of_type(it.target)).and(Some(it.oid))
        })
    }

    pub fn schema(&self, oid: Oid) -> Option<&PgNamespace> {
        self.namespaces.first(oid).filter(|row| !is_temporary(row))
    }
}

/// PostgreSQL freezes the others without one that is half dropped, whose rows then lose their transactions.
pub fn is_forgotten(row: &PgDatabase, state: &ClusterState) -> bool {
    let age = |xid| u64::from((state.next_xid().0 as u32).wrapping_sub(xid));
    row.abandoned_at.is_some_and(|xid| age(xid) > state.xid_age())
}

/// PostgreSQL too tells by the name.
fn is_temporary(schema: &PgNamespace) -> bool {
    ["pg_temp_", "pg_toast_temp_"].iter().any(|prefix| schema.name.starts_with(prefix))
}

/// An object without a list of its own gives its privilege to its owner, or to everyone.
pub fn grants(acl: &Option<Vec<Grant>>, default_to: Option<Oid>, to: Privilege) -> Vec<Grant> {
    acl.clone().unwrap_or_else(|| vec![Grant::new(default_to, to)])
}
