//! The node's open sessions: what each is doing, and who may see that or stop it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DataFusionError;
use datafusion::datasource::MemTable;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use parking_lot::Mutex;
use quota::{Holder, Stop, Work};
use rows::Catalog;
use sql::Relation;
use subtle::ConstantTimeEq;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use types::{ColumnBuilder, Error, PgType, Result, SqlState, Value};

use crate::metrics::METRICS;
use crate::protocol::frontend::CancelKey;
use crate::rights::Rights;
use crate::session::now;
use crate::tables::Identity;

pub const ACTIVITY: &str = "pg_stat_activity";

pub const SESSIONS_MAX: usize = 4096;
const SESSIONS_OF_A_ROLE_MAX: usize = SESSIONS_MAX - 256;
const SEATS_OF_SUPERUSERS: usize = 3;
/// PostgreSQL's default for `track_activity_query_size`.
const QUERY_BYTES_MAX: usize = 1023;

/// Predefined roles.
const READ_ALL_STATS_ROLE: u32 = 3375;
const SIGNAL_BACKEND_ROLE: u32 = 4200;

/// By process id.
#[derive(Default)]
pub struct Sessions(Mutex<BTreeMap<u32, Arc<Occupant>>>);

pub struct Occupant {
    pub key: CancelKey,
    pub identity: Identity,
    pub cancel: Notify,
    /// Of the message that it is handling, or handled last.
    pub work: Mutex<Option<Work>>,
    pub terminate: CancellationToken,
    pub activity: Mutex<Activity>,
    /// What its statements, cursors and buffers are charged to.
    pub memory: Arc<Holder>,
    client: SocketAddr,
    start: i64,
}

/// Times are `timestamptz`.
#[derive(Clone, Default)]
pub struct Activity {
    pub application: String,
    pub state: &'static str,
    pub state_change: i64,
    pub transaction_start: Option<i64>,
    pub query_start: Option<i64>,
    pub query: Arc<str>,
    /// What an active statement is waiting for.
    pub wait: Option<&'static str>,
}

/// A session's place among the others, until it is dropped.
pub struct Seat {
    sessions: Arc<Sessions>,
    pub occupant: Arc<Occupant>,
}

/// The sessions as one role may see and stop them.
pub struct Neighbours {
    pub sessions: Arc<Sessions>,
    pub viewer: Identity,
    /// The viewer's, or the one that it has taken by `SET ROLE`.
    pub role: u32,
    /// The newest that the node has.
    pub catalog: Arc<Catalog>,
}

/// How many sessions on this node a new one may be among.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    is_superuser: bool,
    of_role: Option<u32>,
    of_database: Option<u32>,
}

impl Limits {
    pub fn of(who: &Identity, catalog: &Catalog) -> Limits {
        match catalog.roles.get(who.role) {
            Some(role) if role.is_superuser => Limits { is_superuser: true, ..Limits::default() },
            role => Limits {
                is_superuser: false,
                of_role: role.and_then(|it| it.connection_limit),
                of_database: catalog
                    .databases
                    .get(&who.database)
                    .and_then(|it| it.connection_limit),
            },
        }
    }
}

impl Sessions {
    pub fn take_seat(
        self: &Arc<Self>,
        identity: Identity,
        limits: Limits,
        client: SocketAddr,
    ) -> Result<Seat> {
        let mut all = self.0.lock();
        let own = || all.values().filter(|it| it.identity.role == identity.role).count();
        let beside = || all.values().filter(|it| it.identity.database == identity.database).count();
        let too_many = |kind: &str, name: &str| {
            Err(SqlState::TOO_MANY_CONNECTIONS
                .error(format!("too many connections for {kind} \"{name}\"")))
        };
        if limits.of_role.is_some_and(|limit| own() >= limit as usize) {
            return too_many("role", &identity.user_name);
        }
        if limits.of_database.is_some_and(|limit| beside() >= limit as usize) {
            return too_many("database", &identity.database_name);
        }
        let has_room = match limits.is_superuser {
            true => all.len() < SESSIONS_MAX,
            false => {
                all.len() < SESSIONS_MAX - SEATS_OF_SUPERUSERS && own() < SESSIONS_OF_A_ROLE_MAX
            }
        };
        let Some(memory) = Holder::new().filter(|_| has_room) else {
            return Err(SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"));
        };
        let mut processes = std::iter::repeat_with(|| rand::random_range(1..1 << 22));
        let process = processes.find(|it| !all.contains_key(it)).expect("it is endless");
        let occupant = Arc::new(Occupant {
            key: CancelKey { process, secret: rand::random() },
            identity,
            cancel: Notify::new(),
            work: Mutex::default(),
            terminate: CancellationToken::new(),
            activity: Mutex::default(),
            memory,
            client,
            start: now(),
        });
        all.insert(process, occupant.clone());
        METRICS.sessions.inc();
        Ok(Seat { sessions: self.clone(), occupant })
    }

    pub fn cancel(&self, key: CancelKey) {
        if let Some(found) = self.0.lock().get(&key.process)
            && found.key.secret.ct_eq(&key.secret).into()
        {
            found.interrupt();
        }
    }
}

impl Occupant {
    fn interrupt(&self) {
        self.work.lock().iter().for_each(|work| work.stop(Stop::Abandoned));
        self.cancel.notify_waiters();
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.sessions.0.lock().remove(&self.occupant.key.process);
        METRICS.sessions.dec();
    }
}

/// As much of a statement as is shown to others.
pub fn shortened(query: &str) -> Arc<str> {
    query[..query.floor_char_boundary(QUERY_BYTES_MAX)].into()
}

/// Its name and type, whether anybody may see it, and its value unless that is a name in the catalog.
type ActivityColumn = (&'static str, PgType, bool, fn(&Occupant, &Activity) -> Value);

static ACTIVITY_COLUMNS: [ActivityColumn; 17] = [
    ("datid", PgType::Oid, true, |who, _| Value::Oid(who.identity.database)),
    ("datname", PgType::Name, true, |_, _| Value::Null),
    ("pid", PgType::Int4, true, |who, _| Value::Int4(who.key.process.cast_signed())),
    ("usesysid", PgType::Oid, true, |who, _| Value::Oid(who.identity.role)),
    ("usename", PgType::Name, true, |_, _| Value::Null),
    ("application_name", PgType::Text, true, |_, what| text(&what.application)),
    ("client_addr", PgType::Text, false, |who, _| text(&who.client.ip().to_string())),
    ("client_port", PgType::Int4, false, |who, _| Value::Int4(who.client.port().into())),
    ("backend_start", PgType::TIMESTAMPTZ, false, |who, _| Value::Int8(who.start)),
    ("xact_start", PgType::TIMESTAMPTZ, false, |_, what| moment(what.transaction_start)),
    ("query_start", PgType::TIMESTAMPTZ, false, |_, what| moment(what.query_start)),
    ("state_change", PgType::TIMESTAMPTZ, false, |_, what| Value::Int8(what.state_change)),
    ("wait_event_type", PgType::Text, false, |_, what| {
        what.wait.map_or(Value::Null, |_| text("Tidemark"))
    }),
    ("wait_event", PgType::Text, false, |_, what| what.wait.map_or(Value::Null, text)),
    ("state", PgType::Text, false, |_, what| text(what.state)),
    ("query", PgType::Text, false, |_, what| text(&what.query)),
    ("backend_type", PgType::Text, false, |_, _| text("client backend")),
];

fn text(text: &str) -> Value {
    Value::Text(text.to_owned())
}

fn moment(micros: Option<i64>) -> Value {
    micros.map_or(Value::Null, Value::Int8)
}

impl Neighbours {
    pub fn new(
        sessions: Arc<Sessions>,
        viewer: &Identity,
        taken_role: Option<&str>,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<Neighbours>> {
        let role = viewer.taken_role(taken_role, &catalog)?.map_or(viewer.role, |it| it.oid);
        Ok(Neighbours { sessions, viewer: viewer.clone(), role, catalog }.into())
    }

    /// `pg_stat_activity`, whose columns are read with these rights.
    pub fn activity(&self, rights: Rights) -> Result<Relation> {
        let all: Vec<_> = self.sessions.0.lock().values().cloned().collect();
        let sees_all = self.acts_as(READ_ALL_STATS_ROLE);
        let row = |who: &Arc<Occupant>| {
            (who.clone(), who.activity.lock().clone(), sees_all || self.acts_as(who.identity.role))
        };
        let rows: Vec<_> = all.iter().map(row).collect();
        let array = |(name, ty, is_public, value): &ActivityColumn| {
            let value = |(who, what, is_seen): &(Arc<Occupant>, Activity, bool)| match *name {
                "usename" => text(who.identity.names(&self.catalog).0),
                "datname" => text(who.identity.names(&self.catalog).1),
                _ if *is_seen || *is_public => value(who, what),
                "query" => text("<insufficient privilege>"),
                _ => Value::Null,
            };
            Ok((*name, ColumnBuilder::collect(ty, &Vec::from_iter(rows.iter().map(value)))?, true))
        };
        let arrays = ACTIVITY_COLUMNS.iter().map(array).collect::<Result<Vec<_>>>()?;
        let batch = RecordBatch::try_from_iter_with_nullable(arrays).map_err(Error::internal)?;
        let rows = MemTable::try_new(batch.schema(), vec![vec![batch]]).map_err(Error::internal)?;
        let column = |(name, ty, ..): &ActivityColumn| sql::TableColumn {
            name: (*name).to_owned(),
            ty: ty.clone(),
            collation: None,
            domain: None,
        };
        let columns = ACTIVITY_COLUMNS.iter().map(column).collect();
        let table = ActivityTable { rows, rights };
        Ok(Relation::Table {
            columns,
            parts: vec![sql::Part { oid: 0, rows: Arc::new(table), storage: None }],
            is_partitioned: false,
            policy: None,
        })
    }

    fn acts_as(&self, role: u32) -> bool {
        let database = self.catalog.databases.get(&self.viewer.database);
        database.is_some_and(|it| self.catalog.roles.has_privileges_of(self.role, role, it))
    }
}

/// Checks the privileges on columns at the scan. It takes no filters, so all that is read is named.
#[derive(Debug)]
struct ActivityTable {
    rows: MemTable,
    rights: Rights,
}

#[async_trait]
impl TableProvider for ActivityTable {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let all = ACTIVITY_COLUMNS.iter().enumerate();
        all.filter(|(place, _)| projection.is_none_or(|read| read.contains(place)))
            .try_for_each(|(_, (name, ..))| self.rights.check_builtin(ACTIVITY, Some(name)))
            .map_err(|error| DataFusionError::External(error.into()))?;
        self.rows.scan(session, projection, &[], limit).await
    }
}

impl sql::Backends for Neighbours {
    fn signal(&self, process: i32, terminates: bool) -> Result<bool> {
        let found = self.sessions.0.lock().get(&process.cast_unsigned()).cloned();
        let Some(target) = found else { return Ok(false) };
        let is_superuser = |role| self.catalog.roles.get(role).is_some_and(|it| it.is_superuser);
        let is_allowed = match is_superuser(target.identity.role) {
            true => is_superuser(self.role),
            false => self.acts_as(target.identity.role) || self.acts_as(SIGNAL_BACKEND_ROLE),
        };
        match (is_allowed, terminates) {
            (false, _) => {
                let message = "permission denied to stop another role's session";
                return Err(SqlState::INSUFFICIENT_PRIVILEGE.error(message));
            }
            (true, true) => {
                target.terminate.cancel();
                target.interrupt()
            }
            (true, false) => target.interrupt(),
        }
        Ok(true)
    }
}

impl std::fmt::Debug for Neighbours {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "the sessions as {} sees them", self.viewer.user_name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_role_leaves_seats_to_others_and_all_leave_some_to_superusers() {
        let sessions = Arc::new(Sessions::default());
        let fill = |role, is_superuser| {
            let (user_name, database_name) = Default::default();
            let who = Identity {
                role,
                database: 1,
                user_name,
                database_name,
                unconfirmed: None,
                has_secret: false,
                doubtful_settings: None,
            };
            let limits = Limits { is_superuser, ..Limits::default() };
            let take = || sessions.take_seat(who.clone(), limits, ([0; 4], 0).into()).ok();
            Vec::from_iter(std::iter::from_fn(take))
        };
        let seats = [fill(1, false), fill(2, false), fill(3, false), fill(4, true)];
        assert_eq!(seats.each_ref().map(Vec::len), [3840, 253, 0, 3]);
    }
}
