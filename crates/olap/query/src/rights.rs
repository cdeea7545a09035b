//! What a role may read of the tables at some position: what today's grants give it.
//!
//! A grant is on a table or a column, not on its name, so each is first followed to the present. One
//! that no longer exists has no grants. Its owner at the position may read it, and superusers.
//! A column tells how many rows there are, so a dropped one also takes the right to count them.

use std::collections::HashMap;
use std::sync::Arc;

use rows::catalog::{CAST, Schema};
use rows::{Catalog, Column, Database, Table, TableKind};
use types::definitions::Routine;
use types::named::Kind;
use types::{Error, PgType, Result, SqlState};

const TABLE_OID_COLUMN: i16 = -6;

#[derive(Clone, Debug)]
pub struct Rights {
    pub role: u32,
    /// The newest that the node has, as is the database.
    pub catalog: Arc<Catalog>,
    pub database: Arc<Database>,
    /// The session has named the position, which may be from before it had any rights.
    pub is_in_the_past: bool,
}

impl Rights {
    pub fn of(&self, role: u32) -> Rights {
        Rights { role, ..self.clone() }
    }

    /// The same table as it is now, under whatever name.
    pub fn present(&self, then: &Table) -> Option<&Arc<Table>> {
        let now = self.database.tables.get(&then.id.oid);
        now.filter(|now| now.access.created_by == then.access.created_by)
    }

    /// Roles, schemas and views are followed by their oids, which tells nothing once one may have been given out again.
    /// That matters for a role whose privileges this one has, and for a schema or a view that is not as it was.
    pub fn check_oids(&self, then: &Catalog, database_then: &Database) -> Result<()> {
        let (counter, roles) = (self.catalog.oid_counter, &self.catalog.roles);
        if !counter.has_wrapped() || roles.get(self.role).is_some_and(|it| it.is_superuser) {
            return Ok(());
        }
        let is_doubted = |oid| counter.may_have_reused(oid, then.oid_counter);
        let role = then.roles.iter().find(|it| {
            is_doubted(it.oid) && roles.has_privileges_of(self.role, it.oid, &self.database)
        });
        let schema = database_then.schemas.values().find(|it| {
            is_doubted(it.oid) && self.database.schemas.get(&it.oid).is_some_and(|now| now != *it)
        });
        let view = database_then.tables.values().find(|it| {
            matches!(it.kind, TableKind::View(_))
                && is_doubted(it.id.oid)
                && self.present(it).is_some_and(|now| now != *it)
        });
        match role.map(|_| "role").or(schema.map(|_| "schema")).or(view.map(|_| "view")) {
            None => Ok(()),
            Some(kind) => Err(SqlState::INSUFFICIENT_PRIVILEGE.error(format!(
                "permission denied for this position: the counter of OIDs has wrapped around, and a {kind} \
                 of that time may have passed its OID to another; read a later position, or as a superuser"
            ))),
        }
    }

    /// Whether the table's name, and those of its columns, fields and labels, mean today what they meant then.
    pub fn has_kept_its_names(&self, then: &Table) -> bool {
        self.present(then).is_some_and(|now| {
            let is_kept = |it: &Column| {
                now.column(&it.name).is_none_or(|c| {
                    c.number == it.number
                        && !it.loses_field(c)
                        && has_kept_labels(it, c, self.is_in_the_past)
                })
            };
            (&now.schema, &now.name) == (&then.schema, &then.name)
                && then.all_columns().all(is_kept)
                && then.virtual_columns.iter().all(|old| {
                    let mut all = now.virtual_columns.iter();
                    all.all(|it| it.column.number != old.column.number || it.sql == old.sql)
                })
        })
    }

    /// Whether no other schema has taken this name since.
    pub fn has_same_schema(&self, then: &Database, name: &str) -> bool {
        self.database.schema(name).map(|it| it.oid) == then.schema(name).map(|it| it.oid)
    }

    pub fn may_use(&self, schema: &Schema) -> bool {
        self.catalog.roles.may_use(self.role, &self.database, schema)
    }

    /// A table is behind the schema that it is in now. One that is gone stays behind `schema_then`,
    /// for as long as that exists.
    pub fn check_schema(&self, then: &Table, schema_then: Option<&Arc<Schema>>) -> Result<()> {
        let schema = match self.present(then) {
            Some(now) => self.database.schema(&now.schema),
            None => schema_then.and_then(|it| self.database.schemas.get(&it.oid)),
        };
        match schema {
            Some(schema) if !self.may_use(schema) => Err(denied("schema", &schema.name)),
            _ => Ok(()),
        }
    }

    /// For reading these columns, or if none is named, for counting the rows.
    pub fn check(&self, then: &Table, columns: &[i16]) -> Result<()> {
        let (roles, now) = (&self.catalog.roles, self.present(then));
        let exists = |number: &i16| now.is_some_and(|now| is_whole(then, now, *number));
        let (kept, gone): (Vec<_>, Vec<_>) = columns.iter().copied().partition(exists);
        let is_granted = |now: &Arc<Table>| roles.may_select(self.role, &self.database, now, &kept);
        let was_owner = || roles.has_privileges_of(self.role, then.access.owner, &self.database);
        let is_allowed = match now {
            Some(now) => is_granted(now) && (gone.is_empty() || was_owner()),
            None => was_owner(),
        };
        if is_allowed { Ok(()) } else { Err(denied("table", &then.name)) }
    }

    /// Every column of every row.
    pub fn may_read_all(&self, then: &Table) -> bool {
        let all = Vec::from_iter(then.all_columns().map(|column| column.number));
        self.check_schema(then, None).and(self.check(then, &all)).is_ok()
            && !self.is_under_policies(then)
    }

    /// The places of the columns that the table still has, and that are not granted.
    pub fn denied_columns(&self, then: &Table) -> Vec<usize> {
        let Some(now) = self.present(then) else { return vec![] };
        let is_granted = |numbers: &[i16]| {
            self.catalog.roles.may_select(self.role, &self.database, now, numbers)
        };
        let numbers = Vec::from_iter(then.all_columns().map(|it| it.number));
        if is_granted(&numbers) {
            return vec![];
        }
        let is_denied = |number| column(now, number).is_some() && !is_granted(&[number]);
        (0..numbers.len()).filter(|place| is_denied(numbers[*place])).collect()
    }

    /// Of a table whose rows the role may count.
    pub fn may_read_table_oid(&self, then: &Table) -> bool {
        self.present(then).is_none_or(|now| {
            self.catalog.roles.may_select(self.role, &self.database, now, &[TABLE_OID_COLUMN])
        })
    }

    /// For reading a partition or an heir by way of `head`, in `head`'s columns. The grants on `head`
    /// cover it only if the same query would read the same values today.
    pub fn check_member(&self, head: &Table, member: &Table, columns: &[i16]) -> Result<()> {
        if member.id == head.id {
            return Ok(());
        }
        let own = |number: &i16| Some(member.column(&column(head, *number)?.name)?.number);
        let own: Vec<_> = columns.iter().filter_map(own).collect();
        let is_still_covered = |(head, member): (&Arc<Table>, &Arc<Table>)| {
            let is_matched = |(in_head, in_member): (&i16, &i16)| {
                let both = column(head, *in_head).zip(column(member, *in_member));
                both.is_some_and(|(one, other)| one.name == other.name)
            };
            columns.iter().zip(&own).all(is_matched) && self.descends(member, head)
        };
        if self.present(head).zip(self.present(member)).is_some_and(is_still_covered) {
            return Ok(());
        }
        self.check_schema(member, None)?;
        self.check(member, &own)?;
        match self.is_under_policies(member) {
            true => {
                Err(Error::unsupported(format!("the row-level security of \"{}\"", member.name)))
            }
            false => Ok(()),
        }
    }

    fn descends(&self, member: &Table, head: &Arc<Table>) -> bool {
        head.children.contains(&member.id.oid)
            || self.database.family(head).iter().any(|it| it.id == member.id)
    }

    /// For a call of one of PostgreSQL's own functions or operators.
    pub fn check_call(&self, name: &str, types: &[u32]) -> Result<()> {
        match self.catalog.roles.may_execute(self.role, &self.database, name, types) {
            true => Ok(()),
            false => Err(self.denied_builtin(match name {
                CAST => denied("the function of", "a cast"),
                _ => denied("function", name),
            })),
        }
    }

    /// For reading a column of a system catalog or view, or if none is named, for counting its rows.
    pub fn check_builtin(&self, name: &str, column: Option<&str>) -> Result<()> {
        match self.catalog.roles.may_select_builtin(self.role, &self.database, name, column) {
            true => Ok(()),
            false => Err(self.denied_builtin(denied("relation", name))),
        }
    }

    fn denied_builtin(&self, denial: Error) -> Error {
        match self.database.builtins {
            Some(_) => denial,
            None => SqlState::CANNOT_CONNECT_NOW.error(
                "this node has only an older version's cut, which does not tell who may call functions: \
                 try again once it has reached a pageserver",
            ),
        }
    }

    pub fn is_under_policies(&self, then: &Table) -> bool {
        let table = self.present(then).map_or(then, |now| now);
        self.catalog.roles.is_under_row_security(self.role, &self.database, table)
    }

    /// For putting a user's function's body in the place of its call.
    pub fn check_function(&self, then: &Routine, database_then: &Database) -> Result<()> {
        let is_same = |now: &&Arc<Routine>| {
            (&now.schema, &now.name, &now.body) == (&then.schema, &then.name, &then.body)
                && self.has_same_schema(database_then, &then.schema)
        };
        let Some(now) = self.database.definitions.functions.get(&then.oid).filter(is_same) else {
            return Err(Error::unsupported(format!(
                "function {}, which has changed since,",
                then.name
            )));
        };
        let roles = &self.catalog.roles;
        let is_let = |it: &Option<u32>| {
            it.is_none_or(|it| roles.has_privileges_of(self.role, it, &self.database))
        };
        let is_superuser = roles.get(self.role).is_some_and(|role| role.is_superuser);
        if is_superuser || now.callers.iter().any(is_let) {
            Ok(())
        } else {
            Err(denied("function", &then.name))
        }
    }
}

/// Whether a column still exists, with all the fields that it had.
pub fn is_whole(then: &Table, now: &Table, number: i16) -> bool {
    column(now, number)
        .is_some_and(|now| column(then, number).is_none_or(|it| !it.loses_field(now)))
}

/// Whether no label has passed to another value, and no field's name to another field.
/// If it `is_strict`, none may have gone either, since today's query may hide by the new name's text.
fn has_kept_labels(then: &Column, now: &Column, is_strict: bool) -> bool {
    fn meanings(ty: &PgType) -> HashMap<&String, u32> {
        match (ty, ty.kind()) {
            (PgType::Enum(own), _) => own.labels.iter().map(|(oid, label)| (label, *oid)).collect(),
            (_, Kind::Composite { fields, .. }) => fields.iter().map(|it| &it.0).zip(0..).collect(),
            _ => HashMap::new(),
        }
    }
    !has_altered_part(then, now, |old, new| {
        let new = meanings(new);
        meanings(old).iter().any(|(name, meant)| new.get(name).map_or(is_strict, |it| it != meant))
    })
}

/// `test` gets each type that is in both, as it was and as it is.
fn has_altered_part(then: &Column, now: &Column, test: impl Fn(&PgType, &PgType) -> bool) -> bool {
    then.pg_type != now.pg_type
        && then
            .pg_type
            .has_part(&|old| now.pg_type.has_part(&|new| old.oid() == new.oid() && test(old, new)))
}

fn column(table: &Table, number: i16) -> Option<&Column> {
    let place = table.columns.binary_search_by_key(&number, |column| column.number);
    let mut others = table.virtual_columns.iter().map(|it| &it.column);
    place.map_or_else(|_| others.find(|it| it.number == number), |place| table.columns.get(place))
}

pub fn denied(kind: &str, name: &str) -> Error {
    SqlState::INSUFFICIENT_PRIVILEGE.error(format!("permission denied for {kind} {name}"))
}
