//! The tables as one statement sees them: their shape and rows at its position, and its role's
//! privileges as they are now.

mod identity;
mod loans;
mod policies;
mod revisions;
mod rivals;
mod temporaries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rows::catalog::{CAST, View};
use rows::{Catalog, Column, Database, Table, TableId, TableKind};
use sql::{Blocks, Introspection, Part, Relation, TEMPORARY_SCHEMA, TableColumn};
use types::definitions::Routine;
use types::{Definitions, Error, Result, SqlState};

use crate::choice::Choice;
use crate::neighbours::{ACTIVITY, Neighbours, STATEMENTS};
use crate::reading::Reading;
use crate::rights::{Rights, denied};
use crate::scan::totals::fresh_id;
use crate::scan::{Files, Selection, TableScan, Tally};
use crate::session::{SEARCH_PATH, Settings};
use crate::source::{Source, primary_key};
use crate::temporary::Temporaries;
pub use identity::Identity;
use identity::{BOOTSTRAP_ROLE, dropped_database};

#[derive(Clone)]
pub struct Tables {
    files: Arc<Files>,
    tally: Arc<Mutex<Tally>>,
    neighbours: Arc<Neighbours>,
    pub reading: Reading,
    /// The session has named the position.
    pub is_in_the_past: bool,
    /// The query is the node's own, so it need not run as a role that is newer than the position.
    pub is_for_node: bool,
    /// At the position.
    database: Arc<Database>,
    /// The session's current role.
    reader: u32,
    /// The reader's, or inside a view usually its owner's.
    rights: Rights,
    /// Inside a view, the role whose policies PostgreSQL would apply.
    view_role: Option<u32>,
    /// Inside a view whose query is the same today.
    is_in_present_view: bool,
    /// At a named position, of the views around this that lend their owners' privileges.
    loans: Vec<Arc<Mutex<loans::Loan>>>,
    /// The tables inside whose policies this is.
    guarded: Vec<TableId>,
    /// Inside a policy, or a function that runs as its owner.
    decides_access: bool,
    /// The setting `row_security`.
    applies_policies: bool,
    hides_rows: Arc<AtomicBool>,
    pub temporaries: Temporaries,
    /// By name, each with the functions that it is read in.
    read_temporaries: Arc<Mutex<BTreeMap<String, BTreeSet<u32>>>>,
    /// The users' functions inside whose bodies this is.
    callers: Vec<u32>,
    missing: Arc<Mutex<Vec<Arc<Source>>>>,
    keeping_statement: Option<u64>,
    looked_up: Arc<Mutex<BTreeMap<(String, String), bool>>>,
}

impl Tables {
    pub fn new(
        files: Arc<Files>,
        reading: Reading,
        neighbours: Arc<Neighbours>,
        settings: &Settings,
    ) -> Result<Tables> {
        let (who, now) = (&neighbours.viewer, neighbours.catalog.clone());
        let (name, position) = (&who.database_name, reading.position());
        // A session that is on no database of that time, or on one that is gone, goes by the name.
        let then = reading.catalog();
        let dropped = dropped_database(then, &now, name, who.role)
            .filter(|it| it.oid == who.database || !then.databases.contains_key(&who.database));
        let own = dropped.or(now.databases.get(&who.database));
        let database_in = |catalog: &Catalog, when: &dyn std::fmt::Display| {
            let gone = || {
                SqlState::UNDEFINED_DATABASE
                    .error(format!("database \"{name}\" does not exist at {when}"))
            };
            let database = own.and_then(|it| catalog.same_database(it)).ok_or_else(gone)?;
            match &database.failure {
                Some(why) => Err(SqlState::DATA_CORRUPTED
                    .error(format!("cannot read database \"{name}\": {why}"))),
                None => Ok(database.clone()),
            }
        };
        let refusal = |why| {
            SqlState::INVALID_AUTHORIZATION.error(format!("role \"{}\" {why}", who.user_name))
        };
        let role = now.roles.get(who.role).ok_or_else(|| refusal("has been dropped"))?;
        if who.unconfirmed.is_some() && (who.unconfirmed != role.verifier || !role.can_log_in) {
            return Err(refusal("logged in with a password that no longer lets it in"));
        }
        let present = match dropped {
            Some(then) => {
                let (schemas, tables) = Default::default();
                Database { schemas, tables, ..Database::clone(then) }.into()
            }
            None => database_in(&now, &"present")?,
        };
        let is_in_the_past = matches!(settings.read_at(), Choice::Exactly(_) | Choice::AtTime(_));
        let rights = Rights {
            is_in_the_past,
            role: neighbours.role,
            database: present,
            catalog: now.clone(),
        };
        let database = database_in(reading.catalog(), &position)?;
        if is_in_the_past && !Arc::ptr_eq(then, &now) {
            rights.check_oids(then, &database)?;
        }
        Ok(Tables {
            files,
            tally: Arc::default(),
            reading,
            database,
            rights,
            is_in_the_past,
            is_for_node: false,
            reader: neighbours.role,
            view_role: None,
            is_in_present_view: false,
            loans: vec![],
            guarded: vec![],
            decides_access: false,
            applies_policies: settings.applies_policies(),
            hides_rows: Arc::default(),
            temporaries: Temporaries::default(),
            read_temporaries: Arc::default(),
            callers: vec![],
            looked_up: Arc::default(),
            missing: Arc::default(),
            keeping_statement: settings.keeps_totals().then(fresh_id),
            neighbours,
        })
    }

    /// Those that the statement has named, and that have yet to be brought to the position.
    pub fn missing(&self) -> BTreeSet<TableId> {
        self.missing.lock().iter().map(|source| source.member.id).collect()
    }

    /// Once they have been.
    pub fn take_in_missing(&self) -> Result<()> {
        let missing = std::mem::take(&mut *self.missing.lock());
        missing.iter().try_for_each(|source| source.load(&self.reading).map(drop))
    }

    /// Of the physical plans that have been made since the last call.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.tally.lock())
    }

    /// Names are looked for only in schemas that exist, and that the role may use.
    pub fn may_search(&self, schema: &str) -> bool {
        let now = &self.rights.database.schemas;
        let then = self.database.schema(schema);
        then.is_some_and(|then| self.rights.may_use(now.get(&then.oid).unwrap_or(then)))
    }

    /// The names that the roles and the database had then. Their present ones may have been others'.
    pub fn login_at_position(&self) -> Result<[(&str, &str); 3]> {
        let name = |oid| match self.reading.catalog().roles.get(oid) {
            Some(role) => Ok(&*role.name),
            None => Err(SqlState::INVALID_AUTHORIZATION
                .error(format!("this role does not exist at {}", self.reading.position()))),
        };
        if self.is_for_node && (name(self.login()).is_err() || name(self.reader).is_err()) {
            return Ok([
                ("user", name(BOOTSTRAP_ROLE)?),
                ("database", &self.database.name),
                ("role", "none"),
            ]);
        }
        let role = if self.reader == self.login() { "none" } else { name(self.reader)? };
        Ok([("user", name(self.login())?), ("database", &self.database.name), ("role", role)])
    }

    /// The PostgreSQL that answers a query on the system catalogs has the grants of its position, and
    /// knows nothing of what was revoked since.
    pub fn check_introspection(&self, query: &Introspection) -> Result<()> {
        if Arc::ptr_eq(self.reading.catalog(), &self.rights.catalog) {
            return Ok(());
        }
        if query.names_system_schema {
            sql::Catalog::check_usage(self, "pg_catalog")?;
        }
        let (now, then) = (&self.rights, self.rights_at_position());
        let may_differ = now.database.builtins != then.database.builtins
            || now.database.owner != then.database.owner
            || now.catalog.roles != then.catalog.roles;
        if may_differ {
            let mut called = query.functions.iter().chain(&query.attributes);
            called.try_for_each(|name| now.check_call(name, &[]))?;
            // Its operands' types are not known here, and much takes `=` without naming it.
            let operators = now.database.builtins.iter().flat_map(|it| it.signatures());
            let operators =
                operators.filter(|(name, _)| *name == "=" || query.operators.contains(*name));
            let mut allowed =
                operators.filter(|(name, types)| then.check_call(name, types).is_ok());
            allowed.try_for_each(|(name, types)| now.check_call(name, types))?;
            // No column has this name, so it takes the privilege on the whole.
            query.relations.iter().try_for_each(|name| now.check_builtin(name, Some("")))?;
        }
        Ok(())
    }

    pub fn identity(&self) -> &Identity {
        &self.neighbours.viewer
    }

    /// The role that has logged in.
    pub fn login(&self) -> u32 {
        self.neighbours.viewer.role
    }

    pub fn readers_rights(&self) -> Rights {
        self.rights.of(self.reader)
    }

    pub fn rights_at_position(&self) -> Rights {
        let (catalog, database) = (self.reading.catalog().clone(), self.database.clone());
        Rights { catalog, database, ..self.readers_rights() }
    }

    pub fn table(&self, schema: &str, name: &str) -> Option<&Arc<Table>> {
        self.database.table(schema, name)
    }

    /// A view's names were looked up when it was made, and it is read with the rights that it lends.
    /// Both hold only where today's view means this table. Otherwise the reader might have named it.
    fn rights_on(&self, table: &Table) -> Result<Rights> {
        if self.is_in_present_view && self.rights.has_kept_its_names(table) {
            return Ok(self.rights.clone());
        }
        let own = self.rights.of(self.reader);
        own.check_schema(table, self.database.schema(&table.schema))?;
        Ok(own)
    }

    /// A view that is not today's has no grants to go by, and is left to the check at the scan.
    fn has_grants(&self, table: &Table) -> bool {
        self.view_role.is_none() || self.is_in_present_view && self.rights.has_kept_its_names(table)
    }

    fn view(&self, table: &Arc<Table>, view: &View, rights: &Rights) -> Result<Relation> {
        let all: Vec<_> = table.columns.iter().map(|column| column.number).collect();
        rights.check(table, &all)?;
        let refusal =
            |construct| Error::unsupported(format!("{construct}, in the view \"{}\",", table.name));
        let now = rights.present(table).map(|now| &now.kind);
        // What a view no longer says has gone, like a dropped column. What a barrier says, it may say only to some.
        if let (Ok(old), Some(TableKind::View(View { sql: new, is_security_barrier, .. }))) =
            (&view.sql, now)
            && self.is_in_the_past
            && view.sql != *new
            && !rights.catalog.roles.has_privileges_of(
                self.reader,
                table.access.owner,
                &rights.database,
            )
            && !sql::constants(old).is_subset(&sql::constants(
                new.as_deref().ok().filter(|_| !is_security_barrier).unwrap_or_default(),
            ))
        {
            return Err(denied("the earlier definition of view", &table.name));
        }
        let is_barrier = view.is_security_barrier
            || matches!(now, Some(TableKind::View(it)) if it.is_security_barrier);
        self.hides_rows.fetch_or(is_barrier, Ordering::Relaxed);
        Ok(Relation::View { sql: view.sql.clone().map_err(refusal)?, is_barrier })
    }

    fn parts(
        &self,
        table: &Arc<Table>,
        rights: &Rights,
        policys_columns: &[i16],
        only: Option<Blocks>,
    ) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        for member in self.database.family(table) {
            let rows =
                self.part(table, member, rights, policys_columns, only.clone().map(Selection::of))?;
            let oid = member.id.oid;
            parts.extend(rows.map(|rows| Part { oid, rows: rows.clone(), storage: Some(rows) }));
        }
        Ok(parts)
    }

    /// The rows of one member of `head`'s family, in `head`'s columns.
    fn part(
        &self,
        head: &Arc<Table>,
        member: &Arc<Table>,
        rights: &Rights,
        policys_columns: &[i16],
        only: Option<Selection>,
    ) -> Result<Option<Arc<Source>>> {
        let columns = if member.id == head.id {
            head.columns.clone()
        } else {
            let own = |column: &Column| member.column(&column.name).cloned();
            let columns = head.columns.iter().map(own).collect::<Option<_>>();
            columns.ok_or_else(|| {
                Error::internal(format!("{} lacks a column of its parent", member.name))
            })?
        };
        let name = member.name.as_str().into();
        let empty = TableScan::empty(name, self.files.clone(), self.tally.clone(), columns);
        match &member.kind {
            // A member is refused at its scan, so that `ONLY` can read the parent.
            TableKind::Unavailable(why) if member.id == head.id => {
                return Err(SqlState::FEATURE_NOT_SUPPORTED.error(why));
            }
            TableKind::Partitioned if member.id != head.id || !member.children.is_empty() => {
                return Ok(None);
            }
            _ => {}
        }
        let source = Arc::new(Source {
            keeping_statement: self.keeping_statement.filter(|_| only.is_none()),
            empty: TableScan { only, ..empty },
            loaded: Default::default(),
            estimates: Default::default(),
            key: primary_key(head),
            table: head.clone(),
            member: member.clone(),
            rights: rights.clone(),
            reader: self.reader,
            policys_columns: policys_columns.to_vec(),
        });
        if !source.load(&self.reading)? {
            self.missing.lock().push(source.clone());
        }
        Ok(Some(source))
    }
}

impl Tables {
    /// Whether it is the extension's view, which here shows what analysts have run.
    fn is_statistics(&self, table: &Table) -> bool {
        let owner = self.neighbours.catalog.roles.get(table.access.owner);
        table.name == STATEMENTS
            && matches!(table.kind, TableKind::View(_))
            && owner.is_some_and(|it| it.is_superuser)
            && self
                .database
                .definitions
                .routines("pg_stat_statements_info")
                .any(|it| it.schema == table.schema && it.body.is_none())
    }
}

fn declared(column: &Column) -> TableColumn {
    TableColumn {
        name: column.name.clone(),
        ty: column.pg_type.clone(),
        domain: column.domain,
        collation: column.collation.clone(),
    }
}

impl sql::Catalog for Tables {
    fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        if (schema, name) == ("pg_catalog", ACTIVITY) {
            if self.reader != self.neighbours.role {
                return Err(Error::unsupported(format!("{ACTIVITY} as a function's owner")));
            }
            self.rights.check_builtin(ACTIVITY, None)?;
            self.check_call("pg_stat_get_activity", &[])?;
            return Ok(Some(self.neighbours.activity(self.rights.clone())));
        }
        if schema == TEMPORARY_SCHEMA {
            let Some(table) = self.temporaries.get(name) else { return Ok(None) };
            self.note_looked_up(schema, name);
            self.read_temporaries.lock().entry(name.to_owned()).or_default().extend(&self.callers);
            return self.open_temporary(name, table)?.relation().map(Some);
        }
        let Some(table) = self.database.table(schema, name) else {
            // That one is searched without the privilege. A query that names it has been checked.
            return if schema == "pg_catalog" {
                Ok(None)
            } else {
                self.check_usage(schema).map(|()| None)
            };
        };
        self.note_looked_up(schema, name);
        self.check_read_by_policy(table)?;
        let rights = self.rights_on(table)?;
        rights.check(table, &[])?;
        self.check_loans(table, &rights)?;
        if self.is_statistics(table) {
            if self.reader != self.neighbours.role {
                return Err(Error::unsupported(format!("{STATEMENTS} as a function's owner")));
            }
            rights.check(table, &Vec::from_iter(table.columns.iter().map(|it| it.number)))?;
            return Ok(Some(self.neighbours.statements()));
        }
        if let TableKind::View(view) = &table.kind {
            return self.view(table, view, &rights).map(Some);
        }
        let policy = self.policy(table, &rights)?;
        let condition = policy.iter().filter(|_| self.has_grants(table)).map(|it| &it.condition);
        let policys_columns = condition
            .flat_map(|it| policies::columns_in(it, rights.present(table).unwrap_or(table)));
        let policys_columns = Vec::from_iter(policys_columns.map(|column| column.number));
        Ok(Some(Relation::Table {
            columns: table.columns.iter().map(declared).collect(),
            parts: self.parts(table, &rights, &policys_columns, None)?,
            is_partitioned: table.kind == TableKind::Partitioned,
            policy,
        }))
    }

    fn parts_in_blocks(
        &self,
        schema: &str,
        name: &str,
        blocks: Blocks,
    ) -> Result<Option<Vec<Part>>> {
        let Some(table) = self.database.table(schema, name) else { return Ok(None) };
        self.parts(table, &self.rights_on(table)?, &[], Some(blocks)).map(Some)
    }

    fn virtual_columns(&self, schema: &str, name: &str) -> Vec<sql::VirtualColumn> {
        let Some(table) = self.database.table(schema, name) else { return vec![] };
        Vec::from_iter(table.virtual_columns.iter().enumerate().map(|(earlier, it)| {
            let place =
                earlier + table.columns.partition_point(|own| own.number < it.column.number);
            sql::VirtualColumn { column: declared(&it.column), place, sql: it.sql.clone() }
        }))
    }

    fn looked_up(&self) -> BTreeMap<(String, String), bool> {
        self.looked_up.lock().clone()
    }

    fn revision(&self, schema: &str, name: &str) -> Option<sql::Revision> {
        match schema {
            TEMPORARY_SCHEMA => self.temporaries.get(name).map(|it| it.shape.revision()),
            _ => self.database.table(schema, name).map(|it| revisions::of_table(it)),
        }
    }

    fn denies_table_oid(&self, schema: &str, name: &str) -> bool {
        self.database.table(schema, name).is_some_and(|table| {
            !self.rights_on(table).is_ok_and(|rights| rights.may_read_table_oid(table))
        })
    }

    fn denied_columns(&self, schema: &str, name: &str, columns: &[TableColumn]) -> Vec<usize> {
        if (schema, name) == ("pg_catalog", ACTIVITY) {
            let is_denied = |column| self.rights.check_builtin(ACTIVITY, Some(column)).is_err();
            return (0..columns.len()).filter(|place| is_denied(&columns[*place].name)).collect();
        }
        let rights = self.rights.of(self.view_role.unwrap_or(self.reader));
        let table = self.database.table(schema, name).filter(|table| self.has_grants(table));
        table.map_or(vec![], |table| rights.denied_columns(table))
    }

    fn check_usage(&self, schema: &str) -> Result<()> {
        let is_closed = self.database.schema(schema).is_some() && !self.may_search(schema);
        if is_closed { Err(denied("schema", schema)) } else { Ok(()) }
    }

    /// A view lends nothing for the functions that it calls.
    fn check_call(&self, name: &str, types: &[u32]) -> Result<()> {
        self.rights.of(self.reader).check_call(name, types)
    }

    fn check_cast(&self, from: u32, to: u32) -> Result<()> {
        self.check_call(CAST, &[from, to])
    }

    fn definitions(&self) -> &Definitions {
        &self.database.definitions
    }

    fn row_type(&self, schema: &str, name: &str) -> Option<[u32; 2]> {
        self.database.table(schema, name).map(|table| table.row_type)
    }

    fn is_row_type(&self, oid: u32) -> bool {
        self.database.tables.values().any(|table| table.row_type.contains(&oid))
    }

    fn relation_names(&self) -> Vec<(u32, &str, &str)> {
        self.database.tables.values().map(|it| (it.id.oid, &*it.schema, &*it.name)).collect()
    }

    /// A function runs with the reader's own rights, or its definer's. A grant is on the function as it is now.
    fn inside_function(&self, then: &Routine) -> Result<Option<Box<dyn sql::Catalog>>> {
        self.readers_rights().check_function(then, &self.database)?;
        let body = then.body.as_ref().ok_or_else(|| Error::internal("a function has no body"))?;
        self.check_no_new_rival(then, body)?;
        let mut inside =
            Tables { view_role: None, is_in_present_view: body.is_resolved, ..self.clone() };
        if let Some(definer) = body.definer {
            (inside.reader, inside.decides_access) = (definer, true);
            self.hides_rows.store(true, Ordering::Relaxed);
        }
        inside.rights.role = inside.reader;
        inside.callers.push(then.oid);
        Ok(Some(Box::new(inside)))
    }

    fn session_with_path(&self, mut session: sql::Session, search_path: &str) -> sql::Session {
        session.user = self
            .rights
            .catalog
            .roles
            .get(self.reader)
            .map(|it| it.name.clone())
            .unwrap_or_default();
        let mut path = Settings::schemas_in(search_path, &session.user);
        path.retain(|schema| schema == TEMPORARY_SCHEMA || self.may_search(schema));
        session.schemas_after_temporary = path.iter().rev().position(|it| it == TEMPORARY_SCHEMA);
        path.retain(|schema| schema != TEMPORARY_SCHEMA);
        session.settings.insert(SEARCH_PATH.to_owned(), search_path.to_owned());
        sql::Session { search_path: path, ..session }
    }

    fn check_combining_rows(&self) -> Result<()> {
        self.count_reads(1)
    }

    /// A view lends its owner's privileges, unless that could show more than was meant: a grant is on
    /// the view as it is now, not as it once was.
    fn inside_view(&self, schema: &str, name: &str) -> Option<Box<dyn sql::Catalog>> {
        let then = self.database.table(schema, name)?;
        let TableKind::View(view) = &then.kind else { return None };
        let now = self.rights.present(then).filter(|now| {
            matches!(&now.kind, TableKind::View(it) if it.sql == view.sql && it.is_security_invoker == view.is_security_invoker)
        });
        let lender = now.filter(|_| !view.is_security_invoker);
        let mut inside = self.clone();
        inside.rights.role = lender.map_or(self.reader, |view| view.access.owner);
        inside.is_in_present_view = now.is_some();
        if lender.is_some() {
            inside.begin_loan(then);
        }
        let owner = now.unwrap_or(then).access.owner;
        inside.view_role = Some(if view.is_security_invoker { self.reader } else { owner });
        Some(Box::new(inside))
    }
}
