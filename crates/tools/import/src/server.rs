//! Running PostgreSQL's client programs against one database.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::prctl;
use nix::sys::signal::{SigSet, Signal};
use node::postgres::Postgres;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use pgformat::Version;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use url::Url;

/// Both servers must print every value alike and without loss, whatever they have stored.
const PRINTING: [(&str, &str); 8] = [
    ("TimeZone", "UTC"),
    ("DateStyle", "ISO,MDY"),
    ("IntervalStyle", "postgres"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("lc_monetary", "C"),
    ("search_path", "pg_catalog"),
    ("quote_all_identifiers", "off"),
];

/// Indexes are filled under the database's own settings. What [`PRINTING`] gives is read alike under any.
pub const AS_STORED: &str = "RESET TimeZone; RESET DateStyle; RESET IntervalStyle; \
    RESET extra_float_digits; RESET bytea_output;";

const SESSION: &str = "SET xmloption = content; SET row_security = off; \
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; \
    SET default_transaction_read_only = off; SET client_min_messages = warning; \
    SET standard_conforming_strings = on; SET array_nulls = on; SET transform_null_equals = off; \
    SET constraint_exclusion = off; \
    SELECT FROM unnest('{transaction_timeout,idle_session_timeout,jit}'::text[]) name \
    WHERE CASE WHEN current_setting(name, true) <> '0' THEN set_config(name, '0', false) = '' END";

const ARGUMENT_BYTES_MAX: usize = 120 << 10;

const PSQL: [&str; 6] =
    ["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1", "--command"];

#[derive(Clone)]
pub struct Server {
    /// What errors call it.
    pub title: &'static str,
    /// Without the password, since anyone can read a process's arguments.
    url: Url,
    /// A password file without a name, which ends with this process.
    password: Option<Arc<File>>,
    /// A service file of that kind, which alone can give libpq the password of a client's key.
    service: Option<Arc<File>>,
    pub encoding: &'static str,
    programs: PathBuf,
}

impl Server {
    pub fn at(url: &str, title: &'static str, programs: Version) -> Result<Server> {
        let url = Url::parse(url).ok().filter(|url| url.scheme().starts_with("postgres"));
        let mut url =
            url.with_context(|| format!("{title} must be a URL like postgresql://user@host/name"))?;
        let mut password = url.password().map(decoded);
        let _ = url.set_password(None);
        let (mut parameters, mut service) = (Vec::new(), None);
        let has_service = url.query_pairs().any(|(name, _)| name == "service")
            || std::env::var_os("PGSERVICE").is_some();
        for parameter in url.query().into_iter().flat_map(|query| query.split('&')) {
            match parameter.split_once('=') {
                Some(("password", given)) => password = Some(decoded(given)),
                Some(("sslpassword", given)) if !has_service => {
                    service =
                        Some(private_file(&format!("[tidemark]\nsslpassword={}", decoded(given)))?)
                }
                _ => parameters.push(parameter),
            }
        }
        let query = parameters.join("&");
        url.set_query(Some(query.as_str()).filter(|query| !query.is_empty()));
        Ok(Server {
            title,
            url,
            password: password.as_deref().map(password_file).transpose()?,
            service,
            encoding: "UTF8",
            programs: Postgres::with_version(programs)?.program(""),
        })
    }

    /// The last parameter counts. A path would not do, since it cannot be `.` or `..`.
    pub fn database(&self, name: &str) -> Server {
        self.with_parameter("dbname", name)
    }

    /// `pg_dump` and `pg_restore` settle the other settings by which constants are printed and read, but not this.
    pub fn with_plain_money(&self) -> Server {
        self.with_options("-c lc_monetary=C")
    }

    /// For a program that runs no [`SESSION`].
    pub fn with_plain_values(&self) -> Server {
        self.with_options(&PRINTING.map(|(name, value)| format!("-c {name}={value}")).join(" "))
    }

    /// Those that its sessions log in with.
    pub fn options(&self) -> String {
        let mut parameters = self.url.query().unwrap_or_default().rsplit('&');
        let given = parameters.find_map(|parameter| parameter.strip_prefix("options="));
        given.map(decoded).or_else(|| std::env::var("PGOPTIONS").ok()).unwrap_or_default()
    }

    pub fn with_options(&self, options: &str) -> Server {
        self.with_parameter("options", &format!("{} {options}", self.options()))
    }

    pub fn with_parameter(&self, name: &str, value: &str) -> Server {
        let mut server = self.clone();
        let before = self.url.query().map(|query| format!("{query}&")).unwrap_or_default();
        let value = utf8_percent_encode(value, NON_ALPHANUMERIC);
        server.url.set_query(Some(&format!("{before}{name}={value}")));
        server
    }

    /// With the oldest programs that can read it, and its `server_version_num`.
    /// 18.6's `pg_dump` copies an internal option of 15.20's columns.
    pub async fn fitted(self, cluster: Version) -> Result<(Server, u32)> {
        let version = self.text("SELECT current_setting('server_version_num') AS name").await?;
        let version: u32 = version.parse()?;
        let major = version / 10000;
        ensure!(
            major <= cluster as u32,
            "the source is PostgreSQL {major}, which is newer than the cluster's {cluster}; \
             a cluster gets its version from --postgres when it is made"
        );
        let fitting = Version::ALL.into_iter().filter(|it| *it as u32 >= major);
        let oldest = fitting.flat_map(Postgres::with_version).next();
        Ok((
            Server { programs: oldest.map_or(self.programs, |it| it.program("")), ..self },
            version,
        ))
    }

    pub fn with_encoding_of(self, other: &Server) -> Server {
        Server { encoding: other.encoding, ..self }
    }

    /// It ends with this process.
    pub fn command(&self, program: &str) -> Command {
        let mut command = self.lasting_command(program);
        command.kill_on_drop(true);
        // Or it would finish its script after this process was killed.
        // SAFETY: this makes one system call, and touches no memory.
        #[expect(unsafe_code)]
        unsafe {
            command.pre_exec(|| Ok(prctl::set_pdeathsig(Signal::SIGKILL)?))
        };
        command
    }

    /// For a program that does not connect.
    pub fn offline(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.kill_on_drop(true).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn lasting_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.args(["--no-password", "--dbname", self.url.as_str()]);
        command.env("PGCLIENTENCODING", self.encoding).env("PGCONNECT_TIMEOUT", "30");
        command.env_remove("PGTZ").env_remove("PGDATESTYLE");
        let path = |file: &File| format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
        if let Some(file) = &self.password {
            command.env_remove("PGPASSWORD").env("PGPASSFILE", path(file));
        }
        if let Some(file) = &self.service {
            command.env("PGSERVICE", "tidemark").env("PGSERVICEFILE", path(file));
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// A session that runs these statements and ends. With none, it runs its standard input.
    /// One of them may be too long for an argument, and then takes the place of that input.
    pub fn psql(&self, statements: &[&str]) -> Result<Child> {
        let mut psql = self.command("psql");
        psql.args(PSQL).arg(printing() + SESSION);
        for statement in statements {
            if statement.len() <= ARGUMENT_BYTES_MAX {
                psql.args(["--command", statement]);
            } else {
                let mut file = Arc::into_inner(private_file(statement)?).expect("it is new");
                file.rewind()?;
                psql.arg("--file=-").stdin(file);
            }
        }
        psql.args(statements.is_empty().then_some("--file=-")).spawn().context("cannot run psql")
    }

    /// A session that runs `first`, its standard input, and then `last`, even if this process was killed meanwhile.
    pub fn psql_with_last_word(&self, first: &str, last: &str) -> Result<Child> {
        let mut psql = self.lasting_command("psql");
        psql.args(PSQL).arg(printing() + SESSION).process_group(0);
        psql.args(["--command", first, "--file=-", "--command", last]);
        let ignored = SigSet::from_iter([Signal::SIGPIPE, Signal::SIGTERM, Signal::SIGHUP]);
        // SAFETY: this makes one system call, and touches only its own memory.
        #[expect(unsafe_code)]
        unsafe {
            psql.pre_exec(move || Ok(ignored.thread_block()?))
        };
        psql.spawn().context("cannot run psql")
    }

    /// The script goes through a pipe, and so may hold secrets.
    pub async fn execute(&self, script: &str) -> Result<Vec<u8>> {
        self.feed(script).await.with_context(|| format!("{} failed", self.title))
    }

    /// As [`Server::execute`], but an error is only psql's complaint.
    pub async fn feed(&self, script: &str) -> Result<Vec<u8>> {
        let mut psql = self.psql(&[])?;
        let mut input = psql.stdin.take().expect("it is a pipe");
        // If psql ends early, its own complaint says more than the broken pipe.
        let write = async move { input.write_all(script.as_bytes()).await };
        tokio::join!(write, finish(psql)).1
    }

    /// The column `name` of the query's one row.
    pub async fn text(&self, query: &str) -> Result<String> {
        Ok(self.one::<crate::Name>(query).await?.name)
    }

    pub async fn one<Row: DeserializeOwned>(&self, query: &str) -> Result<Row> {
        self.query(query).await?.pop().context("a query gave no row")
    }

    pub async fn query<Row: DeserializeOwned>(&self, query: &str) -> Result<Vec<Row>> {
        Ok(serde_json::from_slice(&self.execute(&as_json(query)).await?)?)
    }
}

/// Statements that set [`PRINTING`].
pub fn printing() -> String {
    PRINTING.map(|(name, value)| format!("SET {name} = '{value}'; ")).concat()
}

fn decoded(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

fn password_file(password: &str) -> Result<Arc<File>> {
    private_file(&format!("*:*:*:*:{}", password.replace('\\', "\\\\").replace(':', "\\:")))
}

fn private_file(text: &str) -> Result<Arc<File>> {
    let mut file = tempfile::tempfile()?;
    file.set_permissions(PermissionsExt::from_mode(0o600))?;
    writeln!(file, "{text}")?;
    Ok(Arc::new(file))
}

/// A statement that gives the query's rows as one line of JSON.
pub fn as_json(query: &str) -> String {
    format!("SELECT coalesce(jsonb_agg(answer), '[]') FROM ({query}) answer;\n")
}

/// Runs a script that gives one line of JSON, in a session that stays open.
pub async fn ask<Row: DeserializeOwned>(psql: Child, script: &str) -> Result<(Child, Vec<Row>)> {
    let (psql, line) = first_line(psql, script).await?;
    Ok((psql, serde_json::from_str(&line)?))
}

/// Runs a script that gives no rows, in a session that stays open.
pub async fn run(psql: Child, script: &str) -> Result<Child> {
    let script = format!("{script}\n{}", as_json("SELECT 'done' AS name"));
    Ok(ask::<crate::Name>(psql, &script).await?.0)
}

pub async fn first_line(psql: Child, script: &str) -> Result<(Child, String)> {
    let (mut psql, mut line) = (send(psql, script).await?, String::new());
    BufReader::new(psql.stdout.as_mut().expect("it is a pipe")).read_line(&mut line).await?;
    if line.is_empty() { Err(failure(psql).await) } else { Ok((psql, line)) }
}

/// Does not wait for the script to run.
pub async fn send(mut psql: Child, script: &str) -> Result<Child> {
    match psql.stdin.as_mut().expect("it is a pipe").write_all(script.as_bytes()).await {
        Ok(()) => Ok(psql),
        Err(_) => Err(failure(psql).await),
    }
}

async fn failure(psql: Child) -> anyhow::Error {
    finish(psql).await.err().unwrap_or(anyhow!("it gave no answer")).context("a session failed")
}

/// Ends a session that is idle. One that is only dropped leaves a line in its server's log.
pub async fn close(psql: Child) {
    let _ = finish(psql).await;
}

/// Waits for a program. Gives the rest of its output, or fails with its complaint.
pub async fn finish(program: Child) -> Result<Vec<u8>> {
    let output = program.wait_with_output().await?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() || !complaint.is_empty(), "it ended with {}", output.status);
    output.status.success().then_some(output.stdout).ok_or_else(|| anyhow!("{}", complaint.trim()))
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// An array of text.
pub fn literals(texts: &[impl AsRef<str>]) -> String {
    let elements = Vec::from_iter(texts.iter().map(|it| literal(it.as_ref())));
    format!("ARRAY[{}]::text[]", elements.join(", "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_stays_out_of_the_arguments_and_the_environment() {
        for url in [
            "postgresql://ann:a%40b@host/db?sslmode=require",
            "postgresql://ann@host/db?password=a%40b&sslmode=require",
        ] {
            let server = Server::at(url, "it", Version::V15).unwrap();
            assert_eq!(server.url.as_str(), "postgresql://ann@host/db?sslmode=require");
            let command = server.command("psql");
            let mut variables = command.as_std().get_envs();
            assert!(variables.any(|variable| variable == ("PGPASSWORD".as_ref(), None)));
            let (_, file) =
                command.as_std().get_envs().find(|(name, _)| *name == "PGPASSFILE").unwrap();
            assert_eq!(std::fs::read_to_string(file.unwrap()).unwrap(), "*:*:*:*:a@b\n");
        }
    }
}
