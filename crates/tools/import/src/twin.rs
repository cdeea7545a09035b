//! A twin of the source: a new database from `template0`, with the source's extensions in the source's versions.
//! It shows what PostgreSQL and each extension make when nobody has changed them.
//!
//! The extensions are made in a transaction that is never committed, so their scripts leave nothing, not even a role.
//! The twin does not outlive this command either:
//!
//! | If this ends | The twin is dropped by |
//! |---|---|
//! | The command, at any time | The session that made it, which runs on, and does that when its input closes |
//! | The whole machine, once the twin is being read | The server, where `DROP DATABASE` is waiting for the reader's lock |
//! | The whole machine, before that | The next import |

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};

use anyhow::{Context, Result};
use pgformat::Version;
use serde::Deserialize;
use tokio::process::Child;

use crate::builtins::{self, Builtin};
use crate::members::{self, Member};
use crate::passing::Passing;
use crate::server::{Server, as_json, ask, finish, first_line, literal, run};
use crate::{Name, paths};

const PREFIX: &str = "tidemark_twin_";

/// A synchronous standby that is away must not hold up what is about to be dropped.
const UNHURRIED: &str = "SET synchronous_commit = local";

/// The server ends a reader whose command has been suspended or cut off.
const BRIEFLY: &str = "SET lock_timeout = '2s'; SET statement_timeout = '5min'; SET idle_in_transaction_session_timeout = '1min'";

/// A statement for each extension. One that cannot be made is left out.
const STATEMENTS: &str = r"
    SELECT format('DO %L;', format(
        'BEGIN IF to_regnamespace(%1$L) IS NULL THEN CREATE SCHEMA %1$s; END IF;
               CREATE EXTENSION IF NOT EXISTS %2$I SCHEMA %1$s VERSION %3$L;
         EXCEPTION WHEN OTHERS THEN END', extnamespace::regnamespace, extname, extversion)) AS name
    FROM pg_extension ORDER BY oid";

pub struct Recipe {
    statements: Vec<Name>,
    path: Vec<Name>,
    encoding: String,
}

impl Recipe {
    pub async fn read(session: Child, encoding: &str) -> Result<(Child, Recipe)> {
        let (session, statements) = ask(session, &as_json(STATEMENTS)).await?;
        let (session, path) = ask(session, &as_json(paths::SCHEMAS)).await?;
        Ok((session, Recipe { statements, path, encoding: encoding.to_owned() }))
    }
}

/// What no dump has, of one database.
pub struct Contents {
    pub builtins: Vec<Builtin>,
    pub members: Vec<Member>,
}

impl Contents {
    pub async fn read(session: Child) -> Result<(Child, Contents)> {
        // Printing a definition locks the tables that it names, which extensions' jobs may need.
        let unlocking =
            |query: &str| format!("SAVEPOINT it; {} ROLLBACK TO it; RELEASE it;\n", as_json(query));
        let (session, builtins) = ask(session, &unlocking(&builtins::listing())).await?;
        let (session, members) = ask(session, &unlocking(&members::listing())).await?;
        Ok((session, Contents { builtins, members }))
    }

    pub fn major(&self) -> u32 {
        self.builtins.first().map_or(0, |it| it.major)
    }

    /// In any order.
    pub fn digest(&self) -> String {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let builtins = self.builtins.iter().map(|it| hasher.hash_one(it));
        let members = self.members.iter().map(|it| hasher.hash_one(it));
        builtins.chain(members).fold(0, u64::wrapping_add).to_string()
    }
}

#[derive(Deserialize)]
struct Maker {
    is_superuser: bool,
    has_providers: bool,
}

const MAKER: &str = "
    SELECT rolsuper AS is_superuser, current_setting('server_version_num')::int >= 150000 AS has_providers
    FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolcreatedb) AND NOT pg_is_in_recovery()";

/// Makes a twin on the `server` by the `recipe`, reads it, and drops it.
pub async fn contents(server: &Server, recipe: &Recipe, tell: &dyn Fn(&str)) -> Result<Contents> {
    let Recipe { statements, path, encoding } = recipe;
    let maker = server.query::<Maker>(MAKER).await?.pop();
    let Maker { is_superuser, has_providers } =
        maker.context("that takes a role with CREATEDB, on a primary")?;
    let name = format!("{PREFIX}{:016x}", RandomState::new().hash_one(0));
    tell(&format!(
        "Comparing built-in objects and extensions with new ones, in a passing database {name} of {}.",
        server.title
    ));
    // Nobody else may get in, and leave something there for an extension's script to run.
    let create = format!(
        "CREATE DATABASE {name} TEMPLATE template0 ALLOW_CONNECTIONS false CONNECTION LIMIT {} ENCODING {} LC_COLLATE 'C' LC_CTYPE 'C' {};
         REVOKE ALL ON DATABASE {name} FROM PUBLIC; ALTER DATABASE {name} ALLOW_CONNECTIONS true;\n\\echo made\n",
        if is_superuser { 0 } else { -1 },
        literal(encoding),
        if has_providers { "LOCALE_PROVIDER libc" } else { "" }
    );
    let first = format!("{UNHURRIED}; SET application_name = {name}");
    let keeper = server.psql_with_last_word(&first, &format!("DROP DATABASE {name}"))?;
    let read = async {
        let (mut keeper, _) = first_line(keeper, &create).await?;
        let read = async {
            let hold = format!("{BRIEFLY}; BEGIN; COMMENT ON DATABASE {name} IS NULL;");
            let twin = paths::logging_in_with(&server.database(&name), path);
            let reader = run(twin.psql(&[])?, &hold).await?;
            drop(keeper.stdin.take());
            // An update may have made an extension need one that is younger.
            let script = String::from_iter(statements.iter().chain(statements).map(|it| &*it.name));
            let script = format!("\\o /dev/null\n{script} SET search_path = pg_catalog;\n\\o");
            Ok(Contents::read(run(reader, &script).await?).await?.1)
        };
        let contents = read.await;
        // Whatever it failed to drop is dropped below.
        let _ = finish(keeper).await;
        contents
    };
    let contents = read.await;
    discard(server, &format!("datname = '{name}'"), tell).await;
    contents
}

/// Makes one in a passing server on this machine, for a source that can make none and is older than the cluster.
pub async fn of_installation(major: u32, recipe: &Recipe) -> Result<Contents> {
    let version = Version::ALL.into_iter().find(|it| *it as u32 == major);
    let server =
        Passing::start(version.with_context(|| format!("it has no PostgreSQL {major}"))?).await?;
    let contents = contents(&server.server, recipe, &|_| {}).await;
    server.stop().await;
    contents
}

/// Drops the twins of commands that are gone.
pub async fn discard_abandoned(server: &Server, tell: &dyn Fn(&str)) {
    let is_abandoned =
        "NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = d.datname)";
    discard(server, is_abandoned, tell).await
}

/// The import does not depend on it, and so goes on if it fails.
async fn discard(server: &Server, condition: &str, tell: &dyn Fn(&str)) {
    let left = format!(
        "SELECT datname AS name FROM pg_database d WHERE datname ~ '^{PREFIX}[0-9a-f]{{16}}$'
         AND pg_has_role(datdba, 'USAGE') AND NOT pg_is_in_recovery() AND {condition}"
    );
    for Name { name } in server.query(&left).await.unwrap_or_default() {
        let discard = format!("{UNHURRIED}; DROP DATABASE IF EXISTS {name}");
        if let Err(error) = server.feed(&discard).await {
            tell(&format!("Drop the empty database {name} of {}: {error}", server.title));
        }
    }
}
