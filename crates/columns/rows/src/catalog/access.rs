//! Roles, and what each may read. The analytic endpoint must not be a way round PostgreSQL's rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pgformat::catalog::{
    DATABASE_OWNER_ROLE, Grant, Privilege, READ_ALL_DATA_ROLE, WRITE_ALL_DATA_ROLE,
};
use pgformat::relation::Oid;
use serde::{Deserialize, Serialize};
use types::objects::{Object, Objects};

use super::builtins::Signature;
use super::{CAST, Database, Schema, Table};

/// Of what is set for one role in one database.
pub(super) const SETTINGS_BYTES_MAX: usize = 64 << 10;

/// By database, where 0 stands for all. Each is `name=value`. `None` if they cannot be read.
pub(super) type Settings = BTreeMap<Oid, Option<Vec<String>>>;

/// Follows what `ALTER SYSTEM` has set, among the settings for every role in every database.
pub(super) const END_OF_SYSTEM: &str = "";

#[derive(Debug, thiserror::Error)]
#[error(
    "the settings that are stored for this role or database cannot be read, or exceed {} kB: \
     shorten them with ALTER ROLE or ALTER DATABASE",
    SETTINGS_BYTES_MAX >> 10
)]
pub struct UnreadableSettings;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub(super) roles: Objects<Role>,
    /// For every role.
    pub(super) common: Arc<Settings>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub is_superuser: bool,
    pub can_log_in: bool,
    /// `SCRAM-SHA-256$…` or `md5…`.
    pub verifier: Option<String>,
    /// When the password expires, in microseconds from the start of 2000 in UTC.
    pub valid_until: Option<i64>,
    pub(super) inherits: bool,
    pub(super) bypasses_row_security: bool,
    /// Those whose privileges it has, if it inherits.
    pub(super) member_of: Vec<Oid>,
    pub(super) settings: Settings,
    #[serde(deserialize_with = "types::added::since::<4, _, _>")]
    pub connection_limit: Option<u32>,
    /// All that it is a direct member of, each with whether that allows `SET ROLE`.
    #[serde(deserialize_with = "types::added::since::<9, _, _>")]
    pub(super) granted: Vec<(Oid, bool)>,
}

impl Object for Role {
    fn oid(&self) -> Oid {
        self.oid
    }

    fn name(&self) -> (&str, &str) {
        ("", &self.name)
    }
}

/// Who may read a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub owner: Oid,
    /// The transaction that made it, which tells it from a later table with its oid. A view has none.
    pub created_by: Option<u32>,
    pub(super) grants: Vec<Grant>,
    pub(super) column_grants: BTreeMap<i16, Vec<Grant>>,
    pub(super) has_row_security: bool,
    pub(super) forces_row_security: bool,
    /// Those that bear on reading. `None` without row security, and in an older cut.
    #[serde(deserialize_with = "types::added::since::<9, _, _>")]
    pub policies: Option<Vec<Policy>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub is_permissive: bool,
    /// Empty for everybody.
    pub(super) roles: Vec<Oid>,
    /// A condition on the table's columns, or else the construct in it that cannot be written as SQL.
    pub sql: Result<String, String>,
}

impl Roles {
    pub fn get(&self, oid: Oid) -> Option<&Role> {
        self.roles.get(&oid).map(|role| &**role)
    }

    pub fn named(&self, name: &str) -> Option<&Role> {
        self.roles.named("", name).next().map(|role| &**role)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Role> {
        self.roles.values().map(|role| &**role)
    }

    /// What `ALTER SYSTEM` has set, and what `ALTER ROLE` and `DATABASE` have for a session. A later
    /// one overrides.
    pub fn settings(
        &self,
        role: Oid,
        database: Oid,
    ) -> Result<[Vec<(&str, &str)>; 2], UnreadableSettings> {
        let holders = [&*self.common].into_iter().chain(self.get(role).map(|role| &role.settings));
        let levels = holders.flat_map(|it| [it.get(&0), it.get(&database)]).flatten();
        let levels: Option<Vec<_>> = levels.map(Option::as_ref).collect();
        let all = Vec::from_iter(levels.ok_or(UnreadableSettings)?.into_iter().flatten());
        let parts = all.split_at(all.iter().position(|it| *it == END_OF_SYSTEM).unwrap_or(0));
        Ok([parts.0, parts.1].map(|part| part.iter().filter_map(|it| it.split_once('=')).collect()))
    }

    pub fn has_privileges_of(&self, role: Oid, other: Oid, database: &Database) -> bool {
        let holder = self.holder(role, database);
        holder.is_superuser || holder.roles.contains(&other)
    }

    pub fn may_connect(&self, role: Oid, database: &Database) -> bool {
        self.holder(role, database).has(Privilege::Connect, &database.grants)
    }

    pub fn may_make_temporary(&self, role: Oid, database: &Database) -> bool {
        self.holder(role, database).has(Privilege::Temporary, &database.grants)
    }

    pub fn may_use(&self, role: Oid, database: &Database, schema: &Schema) -> bool {
        let holder = self.holder(role, database);
        [READ_ALL_DATA_ROLE, WRITE_ALL_DATA_ROLE].iter().any(|it| holder.roles.contains(it))
            || holder.has(Privilege::Usage, &schema.grants)
    }

    /// Whether the role may read these columns; if none is named, some column. Of a table with
    /// children, only its own privileges count.
    pub fn may_select(
        &self,
        role: Oid,
        database: &Database,
        table: &Table,
        columns: &[i16],
    ) -> bool {
        let (holder, access) = (self.holder(role, database), &table.access);
        let allows = |grants: &Vec<Grant>| holder.has(Privilege::Select, grants);
        let allows_column = |number| access.column_grants.get(number).is_some_and(allows);
        holder.roles.contains(&READ_ALL_DATA_ROLE)
            || allows(&access.grants)
            || match columns {
                [] => access.column_grants.range(1..).any(|(_, grants)| allows(grants)),
                _ => columns.iter().all(allows_column),
            }
    }

    /// Whether the role has a grant on one of a table's system columns, which does not let it count the rows.
    pub fn has_system_column(&self, role: Oid, database: &Database, table: &Table) -> bool {
        let mut granted = table.access.column_grants.range(..0);
        granted.any(|(_, grants)| self.holder(role, database).has(Privilege::Select, grants))
    }

    /// Whether the role may call one of PostgreSQL's own functions or operators on values of these
    /// types. Unless they are just those of one signature, it must be let call all of that name.
    pub fn may_execute(&self, role: Oid, database: &Database, name: &str, types: &[Oid]) -> bool {
        let Some(builtins) = &database.builtins else {
            return self.holder(role, database).is_superuser;
        };
        let Some(all) = builtins.routines.get(name) else { return true };
        let holder = self.holder(role, database);
        let allows = |it: &Signature| holder.has(Privilege::Execute, &it.grants);
        match all.iter().find(|it| it.types == types) {
            exact if name == CAST => exact.is_none_or(allows),
            Some(exact) if !exact.is_sql => allows(exact),
            _ => all.iter().all(allows),
        }
    }

    /// Whether the role may read a column of a system catalog or view; if none is named, some column.
    pub fn may_select_builtin(
        &self,
        role: Oid,
        database: &Database,
        relation: &str,
        column: Option<&str>,
    ) -> bool {
        let holder = self.holder(role, database);
        let Some(builtins) = &database.builtins else { return holder.is_superuser };
        let allows = |grants: &Vec<Grant>| holder.has(Privilege::Select, grants);
        builtins.relations.get(relation).is_none_or(|readers| {
            holder.roles.contains(&READ_ALL_DATA_ROLE)
                || allows(&readers.grants)
                || match column {
                    Some(column) => readers.column_grants.get(column).is_some_and(allows),
                    None => readers.column_grants.values().any(allows),
                }
        })
    }

    /// Whether policies decide which of the table's rows the role sees.
    pub fn is_under_row_security(&self, role: Oid, database: &Database, table: &Table) -> bool {
        let (holder, access) = (self.holder(role, database), &table.access);
        let is_exempt = holder.is_superuser
            || self.get(role).is_some_and(|role| role.bypasses_row_security)
            || holder.roles.contains(&access.owner) && !access.forces_row_security;
        access.has_row_security && !is_exempt
    }

    /// Those of the table's policies that are for this role. `None` if they are not known.
    pub fn policies<'t>(
        &self,
        role: Oid,
        database: &Database,
        table: &'t Table,
    ) -> Option<Vec<&'t Policy>> {
        let own = self.holder(role, database).roles;
        let applies =
            |it: &&Policy| it.roles.is_empty() || it.roles.iter().any(|r| own.contains(r));
        Some(table.access.policies.as_ref()?.iter().filter(applies).collect())
    }

    /// Whether a session of `role` may `SET ROLE` to `other`.
    pub fn may_become(&self, role: Oid, other: Oid, database: &Database) -> bool {
        self.get(role).is_some_and(|it| it.is_superuser)
            || self
                .granted_to(role, Some(database), |allows_set_role| allows_set_role)
                .contains(&other)
    }

    /// As `+group` in `pg_hba.conf`: by any chain of grants, and not for being a superuser.
    pub fn is_member(&self, user: &str, group: &str) -> bool {
        let both = self.named(user).zip(self.named(group));
        both.is_some_and(|(user, it)| self.granted_to(user.oid, None, |_| true).contains(&it.oid))
    }

    /// Whether the role, and all that it is a member of in any way, are in both as far as privileges go.
    pub fn agree_on(&self, other: &Roles, role: Oid, database: &Database) -> bool {
        self.granted_to(role, Some(database), |_| true).into_iter().all(|oid| {
            let [one, other] = [self, other].map(|roles| {
                let it = roles.get(oid)?;
                let attributes = (it.is_superuser, it.inherits, it.bypasses_row_security);
                Some((&it.name, attributes, &it.member_of, &it.granted))
            });
            one == other
        })
    }

    fn granted_to(
        &self,
        role: Oid,
        database: Option<&Database>,
        counts: fn(bool) -> bool,
    ) -> BTreeSet<Oid> {
        let (mut roles, mut pending) = (BTreeSet::new(), vec![role]);
        while let Some(next) = pending.pop() {
            if roles.insert(next) {
                let granted = self.get(next).into_iter().flat_map(|role| &role.granted);
                pending.extend(granted.filter(|it| counts(it.1)).map(|it| it.0));
                pending.extend(
                    database.is_some_and(|it| it.owner == next).then_some(DATABASE_OWNER_ROLE),
                );
            }
        }
        roles
    }

    fn holder(&self, role: Oid, database: &Database) -> Holder {
        let mut roles = BTreeSet::new();
        let mut pending = vec![role];
        while let Some(next) = pending.pop() {
            if roles.insert(next)
                && let Some(role) = self.get(next).filter(|role| role.inherits)
            {
                pending.extend(&role.member_of);
                pending.extend((next == database.owner).then_some(DATABASE_OWNER_ROLE));
            }
        }
        Holder { is_superuser: self.get(role).is_some_and(|role| role.is_superuser), roles }
    }
}

/// A role with all those whose privileges it inherits.
struct Holder {
    is_superuser: bool,
    roles: BTreeSet<Oid>,
}

impl Holder {
    fn has(&self, privilege: Privilege, grants: &[Grant]) -> bool {
        let applies = |grant: &&Grant| grant.role.is_none_or(|role| self.roles.contains(&role));
        self.is_superuser || grants.iter().filter(applies).any(|grant| grant.includes(privilege))
    }
}

/// Leaves out the verifier.
impl std::fmt::Debug for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Role")
            .field("oid", &self.oid)
            .field("name", &self.name)
            .finish_non_exhaustive()
    }
}
