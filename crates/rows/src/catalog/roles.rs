//! Puts the roles together from the shared catalogs.

use std::collections::BTreeMap;

use pgformat::catalog::{PgAuthId, PgAuthMembers, PgDbRoleSetting};

use super::scan::Scanner;
use super::{Role, Roles};
use crate::Error;

pub fn read_roles(scanner: &mut Scanner) -> Result<Roles, Error> {
    let role = |row: PgAuthId| Role {
        oid: row.oid,
        name: row.name,
        is_superuser: row.is_superuser,
        can_log_in: row.can_log_in,
        verifier: row.verifier,
        valid_until: row.valid_until,
        inherits: row.inherits,
        bypasses_row_security: row.bypasses_row_security,
        member_of: Vec::new(),
    };
    let rows = scanner.scan::<PgAuthId>()?.into_iter();
    let mut roles: BTreeMap<_, _> = rows.map(|row| (row.oid, role(row))).collect();
    for PgAuthMembers { role, member } in scanner.scan()? {
        roles.entry(member).and_modify(|member| member.member_of.push(role));
    }
    roles.values_mut().for_each(|role| role.member_of.sort_unstable());

    let rows = scanner.scan::<PgDbRoleSetting>()?.into_iter();
    let mut settings: BTreeMap<_, _> =
        rows.map(|row| ((row.role, row.database), row.settings)).collect();
    // What ALTER SYSTEM has set comes first, since all the others override it.
    let system = String::from_utf8_lossy(scanner.ledger.state().auto_conf());
    settings.entry((0, 0)).or_default().splice(..0, system.lines().filter_map(system_setting));
    Ok(Roles { roles, settings })
}

/// From `name = 'value'`, as ALTER SYSTEM writes it, to `name=value`, as the catalog has it.
fn system_setting(line: &str) -> Option<String> {
    let (name, value) = line.strip_suffix('\'')?.split_once(" = '")?;
    Some(format!("{name}={}", value.replace("''", "'").replace(r"\\", r"\")))
}
