//! Copying the roles, on which the schema's owners and grants depend.

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::Name;
use crate::server::{Server, finish, quoted};

#[derive(Deserialize)]
struct Access {
    reads_passwords: bool,
}

/// A role that the cluster has already, such as its superuser, keeps its password and its powers.
pub async fn copy(source: &Server, cluster: &Server, tell: &dyn Fn(&str)) -> Result<()> {
    let access = "SELECT has_table_privilege('pg_authid', 'SELECT') AS reads_passwords";
    let mut dump = source.command("pg_dumpall");
    dump.args(["--roles-only", "--quote-all-identifiers"]);
    if !source.query::<Access>(access).await?.iter().all(|access| access.reads_passwords) {
        tell("The source does not let this user read passwords, so the roles come without them.");
        dump.arg("--no-role-passwords");
    }
    let script = finish(dump.spawn()?).await.context("cannot read the source's roles")?;
    let script = String::from_utf8(script)?;

    let present: Vec<Name> = cluster.query("SELECT rolname AS name FROM pg_roles").await?;
    let defines = |Name { name }| {
        [format!("CREATE ROLE {};", quoted(&name)), format!("ALTER ROLE {} ", quoted(&name))]
    };
    let left_out: Vec<_> = present.into_iter().flat_map(defines).collect();
    let is_wanted = |line: &&str| !left_out.iter().any(|start| line.starts_with(start));
    let script: String = script.split_inclusive('\n').filter(is_wanted).collect();
    if script.contains("PASSWORD 'md5") {
        tell("Some roles have md5 passwords, and cannot log in until they are given new ones.");
    }
    cluster.execute(&format!("BEGIN;\n{script}\nCOMMIT")).await.map(drop)
}
