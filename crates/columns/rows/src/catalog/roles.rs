//! Moves the shared catalogs on, and puts the roles together from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pgformat::catalog::{Packed, PgAuthId, PgAuthMembers, PgDatabase, PgDbRoleSetting};
use pgformat::relation::Oid;

use super::access::{END_OF_SYSTEM, SETTINGS_BYTES_MAX, Settings};
use super::scan::{Kept, Scanner, Touched, Visit};
use super::{Role, Roles};
use crate::Error;

/// Stands for every role, or every database.
const ALL: Oid = 0;

/// A copy shares all with its original.
#[derive(Clone, Default)]
pub struct Shared {
    pub visit: Option<Visit>,
    pub databases: Kept<PgDatabase>,
    identities: Kept<PgAuthId>,
    memberships: Kept<PgAuthMembers>,
    settings: Kept<PgDbRoleSetting>,
    auto_conf: Option<Bytes>,
    pub roles: Roles,
}

impl Shared {
    pub fn advance(mut self, scanner: &mut Scanner) -> Result<Shared, Error> {
        let mut touched = Touched::new();
        scanner.advance(&mut self.databases, &mut Touched::new(), |it| [it.oid])?;
        scanner.advance(&mut self.identities, &mut touched, |it| [it.oid])?;
        scanner.advance(&mut self.memberships, &mut touched, |it| [it.member])?;
        scanner.advance(&mut self.settings, &mut touched, |it| [it.role])?;
        self.visit = Some(scanner.visit());

        let auto_conf = &scanner.state().settings_in_force();
        if touched.remove(&ALL) || self.auto_conf.as_ref() != Some(auto_conf) {
            let mut common = self.settings_of(ALL, scanner)?;
            // What ALTER SYSTEM has set comes first, since all the others override it.
            if let Some(settings) = common.entry(ALL).or_insert(Some(Vec::new())) {
                let system = String::from_utf8_lossy(auto_conf);
                let end = system.lines().find_map(system_setting).map(|_| END_OF_SYSTEM.to_owned());
                settings.splice(..0, system.lines().filter_map(system_setting).chain(end));
            }
            (self.roles.common, self.auto_conf) = (common.into(), Some(auto_conf.clone()));
        }
        for oid in touched {
            let role = self.identities.first(oid).map(|row| self.role(row, scanner)).transpose()?;
            self.roles.roles.set(oid, role.map(Arc::new));
        }
        Ok(self)
    }

    fn role(&self, row: &PgAuthId, scanner: &mut Scanner) -> Result<Role, Error> {
        let inherited = self.memberships.under(row.oid).filter(|it| it.is_inherited);
        let mut member_of = Vec::from_iter(inherited.map(|it| it.role));
        member_of.sort_unstable();
        let granted = self.memberships.under(row.oid);
        let mut granted = Vec::from_iter(granted.map(|it| (it.role, it.allows_set_role)));
        granted.sort_unstable();
        Ok(Role {
            granted,
            oid: row.oid,
            name: row.name.clone(),
            is_superuser: row.is_superuser,
            can_log_in: row.can_log_in,
            verifier: row.verifier.clone(),
            valid_until: row.valid_until,
            inherits: row.inherits,
            bypasses_row_security: row.bypasses_row_security,
            member_of,
            connection_limit: row.connection_limit,
            settings: self.settings_of(row.oid, scanner)?,
        })
    }

    fn settings_of(&self, role: Oid, scanner: &mut Scanner) -> Result<Settings, Error> {
        let mut settings = BTreeMap::new();
        for row in self.settings.under(role) {
            let Some(packed) = &row.settings else { continue };
            let is_short = packed.plain_bytes() <= SETTINGS_BYTES_MAX;
            let texts = match is_short.then(|| scanner.unpack::<PgDbRoleSetting>(packed)) {
                Some(Ok(array)) => Packed::texts(&array).ok(),
                Some(Err(error @ Error::Source(_))) => return Err(error),
                Some(Err(Error::Unreadable(_))) | None => None,
            };
            settings.insert(row.database, texts);
        }
        Ok(settings)
    }
}

/// From `name = 'value'`, as ALTER SYSTEM writes it, to `name=value`, as the catalog has it.
fn system_setting(line: &str) -> Option<String> {
    let (name, value) = line.strip_suffix('\'')?.split_once(" = '")?;
    Some(format!("{name}={}", value.replace("''", "'").replace(r"\\", r"\")))
}
