//! Answers queries on `pg_catalog` and `information_schema`, and others that the engine refuses.
//!
//! They go to a small read-only PostgreSQL that this node starts on the pageservers' pages at the
//! statement's position, and reaches as the session's own role. So the answer is PostgreSQL's, and the
//! primary does no work for it. The same PostgreSQL is asked before a user is told that a query is wrong.
//! What it will not do, however it is asked, is in the shim's `confinement.c`.

mod connection;
mod enclosed;
mod relay;
mod turns;
mod withdrawn;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use base::Lsn;
use itertools::Itertools;
use node::ClusterConfig;
use parking_lot::Mutex;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use postmaster::PrivateRows;
use quota::Holder;
use rows::Catalog;
use sql::{Description, Query, Readings};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use types::{Error, Result, SqlState};

use crate::engine::work::{apart, canceled};
use crate::session::{IDENTIFIER_BYTES_MAX, is_made_up, only_tunes};
use crate::tables::Tables;
use connection::Connection;
pub use relay::{Form, Relayed};
use turns::{Stay, Turns};

/// Of one role. Each may need a server of its own.
const CATALOG_QUERIES_MAX: usize = 8;
const FALLBACKS_MAX: usize = 4;
const SERVERS_KEPT_MAX: usize = 2;
const SERVER_KEPT: Duration = Duration::from_secs(10);
/// After this an error goes to the client as the binder made it.
const REVIEW_TIME_MAX: Duration = Duration::from_secs(5);

/// With those that users and extensions make up. They also override what was stored for the role then.
const PASSED_SETTINGS: [&str; 21] = [
    "array_nulls",
    "backslash_quote",
    "bytea_output",
    "client_min_messages",
    "datestyle",
    "extra_float_digits",
    "gin_fuzzy_search_limit",
    "intervalstyle",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "quote_all_identifiers",
    "row_security",
    "search_path",
    "standard_conforming_strings",
    "statement_timeout",
    "timezone",
    "timezone_abbreviations",
    "transform_null_equals",
    "xmlbinary",
    "xmloption",
];

/// At login the first could make it an operator's session, and the second takes a privilege.
const SET_AFTER_LOGIN: [&str; 2] = ["application_name", "default_text_search_config"];

/// Started by whichever query comes first.
type Server = Arc<OnceCell<PrivateRows>>;

pub struct RowStore {
    cluster: ClusterConfig,
    dir: PathBuf,
    catalog_turns: Turns,
    fallback_turns: Turns,
    /// The most recently asked for first.
    servers: Mutex<VecDeque<Kept>>,
}

struct Kept {
    position: Lsn,
    catalog: Weak<Catalog>,
    used_at: Instant,
    server: Server,
}

/// A query, with all that its answer depends on.
#[derive(Clone)]
pub struct Request {
    pub store: Arc<RowStore>,
    pub query: Query,
    pub tables: Tables,
    pub session: Arc<sql::Session>,
    pub memory: Arc<Holder>,
    /// Those of the session's settings that it has reset.
    pub defaulted: Arc<BTreeSet<String>>,
    /// The made-up ones that were stored for it when it began.
    pub stored: Arc<BTreeMap<String, String>>,
    pub reach: Reach,
    /// It is run only to see how it fails.
    pub is_review: bool,
    /// From asking for a turn to the last row.
    pub time_max: Duration,
    /// Cancelled when its turn goes to another role.
    pub eviction: CancellationToken,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Catalogs,
    /// Users' tables and functions too.
    Everything,
}

/// One query's use of a server. Dropping it stops the query.
struct Visit {
    connection: Connection,
    description: Description,
    _server: Server,
}

impl RowStore {
    pub fn new(cluster: ClusterConfig, dir: PathBuf) -> RowStore {
        let [catalog_turns, fallback_turns] = [CATALOG_QUERIES_MAX, FALLBACKS_MAX].map(Turns::new);
        RowStore { cluster, dir, catalog_turns, fallback_turns, servers: Mutex::default() }
    }

    pub fn stop_idle_servers(&self) {
        self.servers.lock().retain(|kept| kept.used_at.elapsed() < SERVER_KEPT);
    }

    /// One that is running, at any position that has the same definitions.
    fn server_like(&self, tables: &Tables) -> Option<Server> {
        let is_alike = |kept: &&Kept| {
            kept.server.initialized()
                && kept.catalog.as_ptr() == Arc::as_ptr(tables.reading.catalog())
        };
        self.servers.lock().iter().find(is_alike).map(|kept| kept.server.clone())
    }

    fn server_at(&self, tables: &Tables) -> Server {
        let (position, catalog) =
            (tables.reading.position(), Arc::downgrade(tables.reading.catalog()));
        let mut servers = self.servers.lock();
        let known = servers.iter().position(|kept| kept.position == position);
        let server = known
            .and_then(|index| servers.remove(index))
            .map(|kept| kept.server)
            .unwrap_or_default();
        servers.push_front(Kept {
            position,
            catalog,
            used_at: Instant::now(),
            server: server.clone(),
        });
        servers.truncate(SERVERS_KEPT_MAX);
        server
    }
}

impl Request {
    /// No row is read, so it need not start a server. Only an error must come from the very position.
    pub async fn describe(&self, declared: &[u32]) -> Result<Description> {
        self.in_time(async {
            if let Some(alike) = self.store.server_like(&self.tables)
                && let Ok(Ok(description)) = self.describe_on(Some(alike), declared).await
            {
                return Ok(description);
            }
            self.describe_on(None, declared).await?
        })
        .await
    }

    /// What to tell the client of a query that our binder takes to be wrong. The binder knows only a part
    /// of SQL, so it is wrong only if PostgreSQL cannot prepare it either.
    pub async fn review(&self, declared: &[u32], ours: Error) -> Error {
        let prepare = self.describe_on(self.store.server_like(&self.tables), declared);
        match timeout(REVIEW_TIME_MAX, prepare).await {
            Ok(Ok(Ok(_))) => {
                Error::unsupported(format!("this query, which PostgreSQL accepts (here: {ours}),"))
            }
            Ok(Ok(Err(theirs)))
                if theirs.code != ours.code
                    && !self.tables.has_read_temporary()
                    && (blames_query(&theirs)
                        || theirs.code == SqlState::FEATURE_NOT_SUPPORTED) =>
            {
                theirs
            }
            _ => ours,
        }
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let evicted = || {
            Err(SqlState::INSUFFICIENT_RESOURCES.error(
                "this query was ended to make room in the row store for a role that had none: run it again",
            ))
        };
        let work = async { self.eviction.run_until_cancelled(work).await.unwrap_or_else(evicted) };
        timeout(self.time_max, Box::pin(work))
            .await
            .map_err(|_| canceled("tidemark.fallback_timeout"))?
    }

    async fn describe_on(
        &self,
        server: Option<Server>,
        declared: &[u32],
    ) -> Result<Result<Description>> {
        let mut visit = self.visit(server, false, declared).await?;
        if let Ok(visit) = &mut visit {
            visit.connection.close().await;
        }
        Ok(visit.map(|visit| visit.description))
    }

    /// Prepares the query, at its own position unless a server is given. The inner error is the query's.
    async fn visit(
        &self,
        server: Option<Server>,
        will_run: bool,
        declared: &[u32],
    ) -> Result<Result<Visit>> {
        let request = self.clone();
        let (sql, beginning, has_enclosed) =
            apart(&self.memory, move || request.statements(will_run)).await?;
        if will_run {
            self.query.check_one_style()?;
        }
        let (role, RowStore { catalog_turns, fallback_turns, .. }) =
            (self.tables.login(), &*self.store);
        // It would spend its little time behind its role's own cursors.
        let cannot_wait = self.is_review && fallback_turns.is_used_up_by(role);
        let turns = match self.reach {
            Reach::Everything if will_run && !cannot_wait => fallback_turns,
            _ => catalog_turns,
        };
        let turn = turns.take(role, self.eviction.clone()).await;
        let server = server.unwrap_or_else(|| self.store.server_at(&self.tables));
        let mut connection = self.connect(&server, turn).await?;
        connection.command(&beginning).await??;
        let known = sql::Catalog::definitions(&self.tables);
        let (query, session) = (self.query.clone(), self.session.clone());
        let Readings { present, earlier } =
            apart(&self.memory, move || Ok(query.readings(&session))).await?;
        let at = |clock: i64| format!("SET tidemark.clock = '{clock}'");
        let (now, at_present) = (self.session.transaction_start, at(present.clock));
        if present.clock != now {
            connection.command(&at_present).await??;
        }
        for (index, then) in earlier.iter().filter(|_| will_run).enumerate() {
            // The shim refuses the second reading unless it has the literals of the first.
            if index > 0 {
                connection.prepare(&sql, declared, known).await?;
                connection.command("DEALLOCATE ALL").await??;
            }
            let set =
                |(name, value): (_, String)| format!("SET {name} = {}", escape_literal(&value));
            let (settings, clock) = (then.settings().map(set).join("; "), at(then.clock));
            let before =
                format!("SAVEPOINT present; {settings}; {clock}; SET tidemark.reads_twice = on");
            let read = async {
                connection.command(&before).await??;
                connection.prepare(&sql, declared, known).await
            };
            read.await.map_err(|error| match error.code.as_str().starts_with("22") {
                true => sql::changed_meaning(),
                false => error,
            })?;
            let after =
                format!("ROLLBACK TO present; RELEASE present; DEALLOCATE ALL; {at_present}");
            connection.command(&after).await??;
        }
        let description = connection.prepare(&sql, declared, known).await.map_err(|error| {
            match has_enclosed && blames_query(&error) {
                // A `WITH` query cannot do all that a table can.
                true => Error::unsupported(format!("this query on a temporary table ({error})")),
                false => error,
            }
        });
        if present.clock != now && description.is_ok() {
            connection.command(&at(now)).await??;
        }
        Ok(description.map(|description| Visit { connection, description, _server: server }))
    }

    /// The query, what comes before it, and whether it takes temporary tables along.
    fn statements(&self, will_run: bool) -> Result<(String, String, bool)> {
        let enclosed = self.enclosed_tables(will_run)?;
        let sql =
            self.query.text_after(&enclosed).ok_or_else(|| Error::unsupported("this query"))?;
        self.check_nothing_hidden()?;
        let sql::Session { transaction_start, statement_start, .. } = *self.session;
        let mut beginning = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET tidemark.times = '{transaction_start} {statement_start}'"
        );
        if self.tables.temporaries.count() > 0 {
            let names = self
                .tables
                .temporaries
                .relations()
                .map(|it| escape_literal(&it.replace('\0', " ")));
            beginning += &format!("; SET tidemark.temporaries = {}", names.format(", "));
        }
        if self.reach == Reach::Everything {
            let mut closed = withdrawn::objects(&self.tables, &self.session)?;
            closed.extend(self.tables.hidden_by_temporaries().map(|it| it.id.oid));
            let temporaries = self.tables.temporaries.count();
            let is_past = u8::from(self.tables.is_in_the_past);
            let withdrawn = closed.iter().join(" ");
            beginning += &format!("; SET tidemark.open = '{temporaries} {is_past} {withdrawn}'");
        }
        Ok((sql, beginning, !enclosed.is_empty()))
    }

    async fn connect(&self, server: &Server, turn: Arc<Stay>) -> Result<Connection> {
        let (store, position) = (&self.store, self.tables.reading.position());
        let mut parameters = Vec::from(self.tables.login_at_position()?);
        let start = || PrivateRows::start(&store.cluster, &store.dir, self.tables.reading.held());
        let rows = server.get_or_try_init(start).await.map_err(|error| {
            SqlState::IO_ERROR.error(format!("cannot open the row store at {position}: {error:#}"))
        })?;
        let settings = || self.session.settings.iter().map(|(name, value)| (&**name, &**value));
        // `SET` would cut such a name short.
        let is_too_long = |name: &str| {
            is_made_up(name) && name.split('.').any(|part| part.len() > IDENTIFIER_BYTES_MAX)
        };
        parameters.extend(
            settings().filter(|(name, _)| PASSED_SETTINGS.contains(name) || is_too_long(name)),
        );
        parameters.push(("client_encoding", "UTF8"));
        let opened =
            Connection::open(&rows.socket_dir().join(".s.PGSQL.5432"), &parameters, turn).await;
        let mut connection = opened.inspect_err(|error| {
            if error.code == SqlState::IO_ERROR {
                store.servers.lock().retain(|kept| !Arc::ptr_eq(&kept.server, server));
            }
        })?;

        // A list cannot be empty, so one more item ends it.
        let pairs = self.stored.iter().flat_map(|(name, value)| [&**name, &**value]).chain([""]);
        let pairs = pairs.map(escape_literal).join(", ");
        connection.command(&format!("SET tidemark.stored = {pairs}")).await??;
        let is_own = |(name, value): &(&str, &str)| {
            is_made_up(name)
                && !is_too_long(name)
                && self.stored.get(*name).is_none_or(|it| it != value)
        };
        // `pg_settings` shows these, though they do nothing for the session.
        let is_shown = |name| self.reach == Reach::Catalogs && only_tunes(name);
        for (name, value) in
            settings().filter(|it| is_own(it) || is_shown(it.0) || SET_AFTER_LOGIN.contains(&it.0))
        {
            let value = if self.defaulted.contains(name) {
                "DEFAULT".into()
            } else {
                escape_literal(value)
            };
            let is_unchecked = is_shown(name);
            let name = name.split('.').map(escape_identifier).join(".");
            let set = connection.command(&format!("SET {name} = {value}")).await?;
            // A preloaded library's may be the server's, and not for a session to set.
            let not_its_own = [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::CANNOT_CHANGE_PARAMETER];
            set.or_else(|error| {
                if is_unchecked || not_its_own.contains(&error.code) { Ok(()) } else { Err(error) }
            })?;
        }
        Ok(connection)
    }
}

/// Whether the row store is given a setting, and may compute by it.
pub fn bears_on_rows(name: &str) -> bool {
    let is_passed =
        is_made_up(name) || PASSED_SETTINGS.contains(&name) || SET_AFTER_LOGIN.contains(&name);
    is_passed && !["application_name", "client_min_messages", "statement_timeout"].contains(&name)
}

/// Whether an error says that a query breaks SQL's rules, or names what does not exist.
pub fn blames_query(error: &Error) -> bool {
    error.code.as_str().starts_with("42") && error.code != SqlState::INSUFFICIENT_PRIVILEGE
}
