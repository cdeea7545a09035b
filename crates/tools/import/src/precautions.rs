//! What keeps the source's roles from gaining by a copy that is half made.
//!
//! A domain's check runs as whoever meets a value, which may be the superuser with a literal, a row or an
//! index. The source has checked its values, so no domain has a check until the copy is whole.
//!
//! Users' functions run as rows are loaded and indexes built, when the grants are there and the policies
//! are not. So until then, a table with row security shows no row to those whom it binds.
//!
//! Both hang on temporary functions, and go with those. So the source's event triggers see none of it.
//!
//! The shim lets nothing read a table for a superuser's check, since anyone may have written the check. So one that
//! calls a superuser's function, which may look a value up, is not run at all. The source has run it.

use anyhow::{Context, Result};
use tokio::process::Child;

use crate::Name;
use crate::server::run;

/// PostgreSQL passes over a domain's constraint of any other kind than `c`.
const SUSPEND_CHECKS: &str = "
    CREATE FUNCTION pg_temp.suspend_checks() RETURNS event_trigger
        SECURITY DEFINER SET search_path = pg_catalog LANGUAGE plpgsql AS
        $$ BEGIN UPDATE pg_constraint SET contype = 'x' WHERE contypid > 0 AND contype = 'c'; END $$;";

const RESUME_CHECKS: &str =
    "UPDATE pg_constraint SET contype = 'c' WHERE contypid > 0 AND contype = 'x';";

/// A check stays if it names a user's function, or a volatile one that is not for everyone to call.
const SUSPEND_LOOKUPS: &str = "
    WITH superusers AS (SELECT oid FROM pg_roles WHERE rolsuper),
    suspended AS (
        UPDATE pg_constraint k SET contype = 'x' FROM pg_class c
        WHERE c.oid = conrelid AND contype = 'c' AND relowner IN (TABLE superusers) AND (
            SELECT bool_or(lanname NOT IN ('c', 'internal')) AND bool_and(proowner IN (TABLE superusers)
                       AND (provolatile <> 'v' OR has_function_privilege('public', p.oid, 'EXECUTE')))
            FROM pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid)
            JOIN pg_language l ON l.oid = prolang WHERE (classid, objid) = (k.tableoid, k.oid))
        RETURNING conrelid)
    UPDATE pg_class c SET relchecks = relchecks - (SELECT count(*) FROM suspended WHERE conrelid = c.oid)
    WHERE oid IN (TABLE suspended);";

/// An extension may have made an exclusion constraint, which is rightly of that kind, and has no expression.
const RESUME_LOOKUPS: &str = "
    WITH resumed AS (UPDATE pg_constraint SET contype = 'c'
                     WHERE conrelid > 0 AND contype = 'x' AND conbin IS NOT NULL RETURNING conrelid)
    UPDATE pg_class c SET relchecks = relchecks + (SELECT count(*) FROM resumed WHERE conrelid = c.oid)
    WHERE oid IN (TABLE resumed);";

pub struct Precautions {
    session: Child,
    /// For the trigger and the policies. The source has none of that name.
    name: String,
}

impl Precautions {
    /// With a session in the empty copy.
    pub async fn take(session: Child, name: &str) -> Result<Precautions> {
        let script = format!(
            "{SUSPEND_CHECKS}
             CREATE EVENT TRIGGER {name} ON ddl_command_end WHEN TAG IN ('CREATE DOMAIN', 'ALTER DOMAIN')
                 EXECUTE FUNCTION pg_temp.suspend_checks();
             ALTER EVENT TRIGGER {name} ENABLE ALWAYS;
             CREATE FUNCTION pg_temp.never() RETURNS bool LANGUAGE sql AS 'SELECT false';"
        );
        Precautions { session, name: name.to_owned() }.run(&script).await
    }

    pub async fn hide_rows(self, tables: &[Name]) -> Result<Precautions> {
        let hide = |Name { name: table }: &Name| {
            format!(
                "ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY {} ON {table} AS RESTRICTIVE USING (pg_temp.never());",
                self.name
            )
        };
        let script = String::from_iter(tables.iter().map(hide));
        self.run(&script).await
    }

    /// For as long as rows are loaded.
    pub async fn suspend_lookups(self) -> Result<Precautions> {
        self.run(SUSPEND_LOOKUPS).await
    }

    pub async fn resume_lookups(self) -> Result<Precautions> {
        self.run(RESUME_LOOKUPS).await
    }

    pub async fn end(self) -> Result<()> {
        self.run(&format!("DISCARD TEMP; {RESUME_CHECKS}")).await.map(drop)
    }

    pub async fn run(self, script: &str) -> Result<Precautions> {
        let session = run(self.session, script)
            .await
            .context("cannot guard the copy from its users' code")?;
        Ok(Precautions { session, name: self.name })
    }
}
