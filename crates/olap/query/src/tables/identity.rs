//! Whose session it is, and which database it may be on.

use std::sync::Arc;

use rows::catalog::Role;
use rows::{Catalog, Database};
use types::{Result, SqlState};

use crate::rights::denied;
use crate::session::Stored;

pub(super) const BOOTSTRAP_ROLE: u32 = 10;

/// Whose session it is, and on which database. The numbers outlive a renaming.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Identity {
    pub role: u32,
    pub database: u32,
    pub user_name: String,
    pub database_name: String,
    /// The password's verifier, if it was accepted while the node was not known to be current.
    #[serde(skip)]
    pub unconfirmed: Option<String>,
    /// It has logged in with the cluster's secret, or with a key that is made from it.
    #[serde(skip)]
    pub has_secret: bool,
    /// The stored settings that the session began with, if the node may have missed a change of them by then.
    #[serde(skip)]
    pub doubtful_settings: Option<Arc<Stored>>,
}

impl Identity {
    /// `then` is the catalog at the old position that the login asks for.
    pub fn new(
        catalog: &Catalog,
        then: Option<&Catalog>,
        role: &Role,
        name: &str,
    ) -> Result<Identity> {
        let missing =
            || SqlState::UNDEFINED_DATABASE.error(format!("database \"{name}\" does not exist"));
        let dropped = || dropped_database(then?, catalog, name, role.oid);
        let database = catalog.database(name).or_else(dropped).ok_or_else(missing)?;
        if !database.allows_connections {
            let message = format!("database \"{name}\" is not currently accepting connections");
            return Err(SqlState::NOT_IN_PREREQUISITE_STATE.error(message));
        }
        if !catalog.roles.may_connect(role.oid, database) {
            return Err(denied("database", name));
        }
        let (user_name, database_name) = (role.name.clone(), name.to_owned());
        Ok(Identity {
            role: role.oid,
            database: database.oid,
            user_name,
            database_name,
            unconfirmed: None,
            has_secret: false,
            doubtful_settings: None,
        })
    }

    /// The names that its role and its database have by now, or else those that it logged in with.
    pub fn names<'a>(&'a self, now: &'a Catalog) -> (&'a String, &'a String) {
        let user = now.roles.get(self.role).map_or(&self.user_name, |role| &role.name);
        (user, now.databases.get(&self.database).map_or(&self.database_name, |it| &it.name))
    }

    /// The role that `SET ROLE` has named, if any. Unlike in PostgreSQL, each statement takes the right to it.
    pub fn taken_role<'a>(&self, name: Option<&str>, now: &'a Catalog) -> Result<Option<&'a Role>> {
        let Some(name) = name else { return Ok(None) };
        let missing =
            || SqlState::INVALID_PARAMETER_VALUE.error(format!("role \"{name}\" does not exist"));
        let role = now.roles.named(name).ok_or_else(missing)?;
        let database = now.databases.get(&self.database).cloned().unwrap_or_default();
        match now.roles.may_become(self.role, role.oid, &database) {
            true => Ok(Some(role)),
            false => Err(SqlState::INSUFFICIENT_PRIVILEGE
                .error(format!("permission denied to set role \"{name}\""))),
        }
    }

    /// The superuser that the cluster was created with. It alone is served by a node that cannot
    /// tell what the roles are now, so that somebody can look at the data in any outage.
    pub fn is_founder(role: &Role) -> bool {
        role.oid == BOOTSTRAP_ROLE && role.is_superuser
    }
}

/// The database that had this name then, if it is gone now. Its grants went with it, as a table's
/// do, so it is there only for its owner and for superusers.
pub(super) fn dropped_database<'a>(
    then: &'a Catalog,
    now: &Catalog,
    name: &str,
    role: u32,
) -> Option<&'a Arc<Database>> {
    let database = then.database(name).filter(|it| now.same_database(it).is_none())?;
    let is_let_in = now.roles.has_privileges_of(role, database.owner, database);
    Some(database).filter(|it| is_let_in && it.allows_connections)
}
