//! Answers queries on `pg_catalog` and `information_schema`, such as psql's `\d`.
//!
//! They go to a small read-only PostgreSQL that this node starts on the pageservers' pages at the
//! statement's position, and reaches as the session's own role. So the answer is PostgreSQL's, and the
//! primary does no work for it. The same PostgreSQL is asked before a user is told that a query is wrong.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use base::Lsn;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field as ArrowField, Schema};
use futures::TryStreamExt;
use node::ClusterConfig;
use parking_lot::Mutex;
use primary::PrivateRows;
use rows::Catalog;
use sql::{Description, Field, Introspection};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, Statement};
use tokio_util::task::AbortOnDropHandle;
use types::disk::Printer;
use types::named::Kind;
use types::{ColumnBuilder, Error, NamedType, PgType, Result, SqlState, Value, Zone, text};

use crate::engine::{Permits, Shares};
use crate::tables::Tables;

/// Of one role. Each may need a server of its own.
const QUERIES_MAX: usize = 8;
const SERVERS_KEPT_MAX: usize = 2;
const SERVER_KEPT: Duration = Duration::from_secs(10);
/// After this an error goes to the client as the binder made it.
const REVIEW_TIME_MAX: Duration = Duration::from_secs(5);
const RESULT_BYTES_MAX: usize = 64 << 20;

/// How the names begin of catalogs that hold secrets or tables' values, or that would describe the
/// server that answers and not the cluster.
const CLOSED_RELATIONS: [&str; 22] = [
    "_pg_user_mapping",
    "pg_aios",
    "pg_authid",
    "pg_backend_",
    "pg_config",
    "pg_cursors",
    "pg_file_settings",
    "pg_hba_",
    "pg_ident_",
    "pg_largeobject",
    "pg_locks",
    "pg_prepared_",
    "pg_replication_",
    "pg_shadow",
    "pg_shmem_",
    "pg_stat_",
    "pg_statio_",
    "pg_statistic_ext_data",
    "pg_stats",
    "pg_subscription",
    "pg_user_mapping",
    "user_mapping_options",
];
const TABLE_STATISTICS: &str = "pg_statistic";

/// How the names begin of functions that would describe the server that answers.
const CLOSED_FUNCTIONS: [&str; 14] = [
    "inet_client_",
    "inet_server_",
    "pg_backend_",
    "pg_config",
    "pg_current_",
    "pg_cursor",
    "pg_get_aios",
    "pg_get_loaded_modules",
    "pg_is_in_",
    "pg_postmaster_",
    "pg_prepared_",
    "pg_show_",
    "pg_stat_",
    "txid_",
];

/// With those that users make up.
const PASSED_SETTINGS: [&str; 8] = [
    "application_name",
    "statement_timeout",
    "bytea_output",
    "datestyle",
    "extra_float_digits",
    "intervalstyle",
    "search_path",
    "timezone",
];

/// Started by whichever query comes first.
type Server = Arc<OnceCell<PrivateRows>>;

pub struct SystemCatalogs {
    cluster: ClusterConfig,
    dir: PathBuf,
    turns: Shares,
    /// The most recently asked for first.
    servers: Mutex<VecDeque<Kept>>,
}

struct Kept {
    position: Lsn,
    catalog: Weak<Catalog>,
    used_at: Instant,
    server: Server,
}

/// One query's use of a server. Dropping it stops the query.
pub struct Visit<'a> {
    sql: &'a str,
    zone: Zone,
    client: Client,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
    _server: Server,
    _turn: Permits,
}

impl SystemCatalogs {
    pub fn new(cluster: ClusterConfig, dir: PathBuf) -> SystemCatalogs {
        SystemCatalogs { cluster, dir, turns: Shares::new(QUERIES_MAX), servers: Mutex::default() }
    }

    pub fn stop_idle_servers(&self) {
        self.servers.lock().retain(|kept| kept.used_at.elapsed() < SERVER_KEPT);
    }

    /// Fails unless the query is one that may be asked.
    pub async fn visit<'a>(
        &'a self,
        query: &'a Introspection,
        tables: &Tables,
        session: &sql::Session,
    ) -> Result<Visit<'a>> {
        let is_closed = |name: &&String| {
            *name == TABLE_STATISTICS
                || CLOSED_RELATIONS.iter().any(|closed| name.starts_with(closed))
        };
        if let Some(name) = query.relations.iter().find(is_closed) {
            return Err(Error::unsupported(format!("system catalog \"{name}\"")));
        }

        tables.check_introspection(query)?;
        let visit = self.connect(&query.sql, self.server_at(tables), tables, session).await?;
        if let Some(name) = visit.closed_function(query).await? {
            return Err(Error::unsupported(format!(
                "function {name} in a query on the system catalogs"
            )));
        }
        Ok(visit)
    }

    /// Their names. The catalog that is kept with each cut does not say which they are.
    pub async fn generated_columns(
        &self,
        table: u32,
        tables: &Tables,
        session: &sql::Session,
    ) -> Result<Vec<String>> {
        let sql = "SELECT attname FROM pg_catalog.pg_attribute WHERE NOT attisdropped
            AND attrelid OPERATOR(pg_catalog.=) $1 AND attgenerated OPERATOR(pg_catalog.<>) ''";
        let visit = self.connect(sql, self.server_at(tables), tables, session).await?;
        let rows = visit.client.query_typed(sql, &[(&table, Type::OID)]).await.map_err(relayed)?;
        rows.iter().map(|row| row.try_get(0).map_err(relayed)).collect()
    }

    /// What to tell the client of a query that our binder takes to be wrong. The binder knows only a part
    /// of SQL, so it is wrong only if PostgreSQL cannot prepare it either.
    pub async fn review(
        &self,
        sql: &str,
        types: &[u32],
        ours: Error,
        tables: &Tables,
        session: &sql::Session,
    ) -> Error {
        // No row is read, so a server at any position will do that has the same definitions.
        let is_alike = |kept: &&Kept| {
            kept.server.initialized()
                && kept.catalog.as_ptr() == Arc::as_ptr(tables.reading.catalog())
        };
        let alike = self.servers.lock().iter().find(is_alike).map(|kept| kept.server.clone());
        let prepare = async {
            let server = alike.unwrap_or_else(|| self.server_at(tables));
            let visit = self.connect(sql, server, tables, session).await.ok()?;
            Some(visit.prepare(types.iter().copied()).await)
        };
        match timeout(REVIEW_TIME_MAX, prepare).await {
            Ok(Some(Ok(_))) => {
                Error::unsupported(format!("this query, which PostgreSQL accepts (here: {ours}),"))
            }
            Ok(Some(Err(theirs)))
                if theirs.code != ours.code
                    && (blames_query(&theirs)
                        || theirs.code == SqlState::FEATURE_NOT_SUPPORTED) =>
            {
                theirs
            }
            _ => ours,
        }
    }

    async fn connect<'a>(
        &'a self,
        sql: &'a str,
        server: Server,
        tables: &Tables,
        session: &sql::Session,
    ) -> Result<Visit<'a>> {
        let ((user, database), position) = (tables.login_at_position()?, tables.reading.position());
        let turn = self.turns.take(tables.reader(), 0).await;
        let start = || PrivateRows::start(&self.cluster, &self.dir, position);
        let rows = server.get_or_try_init(start).await.map_err(|error| {
            SqlState::IO_ERROR
                .error(format!("cannot read the system catalogs at {position}: {error:#}"))
        })?;
        let mut config = tokio_postgres::Config::new();
        config.host_path(rows.socket_dir()).user(user).dbname(database).options(
            "-c search_path=pg_catalog -c standard_conforming_strings=on -c client_connection_check_interval=200ms",
        );
        let (client, connection) = config.connect(NoTls).await.map_err(relayed)?;
        let connection = AbortOnDropHandle::new(tokio::spawn(connection));

        let is_passed = |name: &str| {
            PASSED_SETTINGS.contains(&name) || name.contains('.') && !name.starts_with("tidemark.")
        };
        let passed = session.settings.iter().filter(|(name, _)| is_passed(name));
        let (names, values): (Vec<_>, Vec<_>) = passed.unzip();
        // `unnest` of two would take the right to use `pg_catalog`.
        let set = "SELECT set_config(name, value, false)
            FROM ROWS FROM (unnest($1), unnest($2)) given (name, value)";
        let arguments = [(&names as _, Type::TEXT_ARRAY), (&values as _, Type::TEXT_ARRAY)];
        client.query_typed(set, &arguments).await.map_err(relayed)?;
        let zone = session.zone.clone();
        Ok(Visit { sql, zone, client, _connection: connection, _server: server, _turn: turn })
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

impl Visit<'_> {
    /// A called name that is no system function's, or a name or attribute of one that would read a table,
    /// or describe or change the server that answers. This is for a clear error. What is unsafe is
    /// refused by that server itself, however it is reached.
    async fn closed_function<'q>(&self, query: &'q Introspection) -> Result<Option<&'q String>> {
        let names = Vec::from_iter(query.functions.union(&query.attributes));
        let sql = "SELECT proname FROM pg_catalog.pg_proc WHERE proname = ANY ($1) AND oid < 16384";
        let found = self.client.query_typed(sql, &[(&names, Type::NAME_ARRAY)]).await;
        let denials = [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::FEATURE_NOT_SUPPORTED];
        let system: Vec<String> = match found.map_err(relayed) {
            Ok(rows) => {
                rows.iter().map(|row| row.try_get(0).map_err(relayed)).collect::<Result<_>>()?
            }
            // For a role that may not ask, any of them may be one.
            Err(error) if denials.contains(&error.code) => names.iter().copied().cloned().collect(),
            Err(error) => return Err(error),
        };
        Ok(names.into_iter().find(|name| match system.contains(name) {
            true => {
                *name == "set_config"
                    || name.contains("_to_xml")
                    || CLOSED_FUNCTIONS.iter().any(|closed| name.starts_with(closed))
            }
            false => query.functions.contains(*name),
        }))
    }

    /// A parameter of a type that only catalogs have, such as `regclass`, is left unknown.
    pub async fn describe(&self, declared: &[u32]) -> Result<Description> {
        let statement = self.prepare(declared.iter().copied()).await?;
        let parameter = |ty: &Type| PgType::builtin(ty.oid(), -1).unwrap_or(PgType::Unknown);
        let parameters = statement.params().iter().map(parameter).collect();
        Ok(Description { parameters, columns: columns_of(&statement, &self.zone) })
    }

    pub async fn run(&self, parameters: &[(PgType, Value)]) -> Result<(Vec<Field>, RecordBatch)> {
        let columns =
            columns_of(&self.prepare(parameters.iter().map(|(ty, _)| ty.oid())).await?, &self.zone);
        let mut builders: Vec<_> = columns.iter().map(|it| ColumnBuilder::new(&it.ty, 0)).collect();
        let (mut rows, mut bytes) = (0, 0);
        // The simple protocol is the driver's only way to values as text, which every type has.
        let messages =
            self.client.simple_query_raw(&self.script(parameters)?).await.map_err(relayed)?;
        let mut messages = pin!(messages);
        while let Some(message) = messages.try_next().await.map_err(relayed)? {
            let SimpleQueryMessage::Row(row) = message else { continue };
            rows += 1;
            for (index, (builder, column)) in builders.iter_mut().zip(&columns).enumerate() {
                let text = row.try_get(index).map_err(relayed)?;
                bytes += size_of::<u128>() + text.map_or(0, str::len);
                builder.push(&match (text, &column.ty) {
                    (None, _) => Value::Null,
                    (Some(text), PgType::Printed(_)) => Value::Text(text.to_owned()),
                    (Some(text), ty) => text::parse(text, ty, &self.zone)?,
                })?;
            }
            if bytes > RESULT_BYTES_MAX {
                let problem = "the answer from the system catalogs is too large";
                return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(problem));
            }
        }
        let fields =
            columns.iter().map(|column| ArrowField::new(&column.name, column.ty.arrow(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let arrays = builders.iter_mut().map(ColumnBuilder::finish).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch =
            RecordBatch::try_new_with_options(schema, arrays, &options).map_err(Error::internal)?;
        Ok((columns, batch))
    }

    async fn prepare(&self, oids: impl Iterator<Item = u32>) -> Result<Statement> {
        let types: Vec<_> = oids.map(|oid| Type::from_oid(oid).unwrap_or(Type::UNKNOWN)).collect();
        self.client.prepare_typed(self.sql, &types).await.map_err(relayed)
    }

    fn script(&self, parameters: &[(PgType, Value)]) -> Result<String> {
        if parameters.is_empty() {
            return Ok(self.sql.to_owned());
        }
        let (mut types, mut values) = (Vec::new(), Vec::new());
        for (ty, value) in parameters {
            types.push(ty.to_string());
            values.push(match value {
                Value::Null => "NULL".to_owned(),
                value => literal(&text::to_string(value, ty, &Zone::utc())?),
            });
        }
        Ok(format!(
            "PREPARE q ({}) AS {}; EXECUTE q ({})",
            types.join(", "),
            self.sql,
            values.join(", ")
        ))
    }
}

/// Whether an error says that a query breaks SQL's rules, or names what does not exist.
pub fn blames_query(error: &Error) -> bool {
    error.code.0.starts_with("42") && error.code != SqlState::INSUFFICIENT_PRIVILEGE
}

fn columns_of(statement: &Statement, zone: &Zone) -> Vec<Field> {
    let field = |column: &tokio_postgres::Column| {
        let (oid, name) = (column.type_().oid(), column.type_().name().to_owned());
        let printer = Printer::of_builtin(&name).filter(|_| zone.style.is_plain());
        let kind = printer.map_or(Kind::Other, Kind::Simple);
        let printed = || {
            PgType::Printed(NamedType { oid, array_oid: 0, name, kind }.into())
                .with_modifier(column.type_modifier())
        };
        let ty = PgType::builtin(oid, column.type_modifier());
        let ty = ty.filter(|ty| zone.style.is_plain() || !has_styles(ty)).unwrap_or_else(printed);
        Field { name: column.name().to_owned(), ty, in_binary: None }
    };
    statement.columns().iter().map(field).collect()
}

/// Not every style can be read back exactly, so such a value is passed on as it was printed.
fn has_styles(ty: &PgType) -> bool {
    use PgType::{Bytea, Date, Float4, Float8, Interval, Timestamp, Timestamptz};
    let ty = ty.element().unwrap_or(ty);
    matches!(ty, Bytea | Date | Float4 | Float8 | Interval(_) | Timestamp(_) | Timestamptz(_))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// PostgreSQL's own errors go to the client as they are.
fn relayed(error: tokio_postgres::Error) -> Error {
    static CODES: Mutex<Vec<&str>> = Mutex::new(Vec::new());
    let Some(error) = error.as_db_error() else {
        return SqlState::IO_ERROR.error(format!("cannot read the system catalogs: {error}"));
    };
    // A code must last for ever, so each is kept the first time it is seen.
    let (mut codes, code) = (CODES.lock(), error.code().code());
    let known = codes.iter().find(|known| **known == code).copied();
    SqlState(known.unwrap_or_else(|| *codes.push_mut(code.to_owned().leak())))
        .error(error.message())
}
