//! The sessions and statements of all query nodes, as one role may see and stop them.

mod others;
mod views;

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DataFusionError;
use datafusion::datasource::MemTable;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use rows::Catalog;
use sql::{Relation, TableColumn};
use tokio::runtime::Handle;
use types::{ColumnBuilder, Error, PgType, Result, SqlState};

use crate::rights::Rights;
use crate::server::Server;
use crate::tables::Identity;
use others::Question;
pub use others::serve;
use views::{ACTIVITY_COLUMNS, Column, STATEMENT_COLUMNS};

pub const ACTIVITY: &str = "pg_stat_activity";
pub const STATEMENTS: &str = "pg_stat_statements";

/// Predefined roles.
const READ_ALL_STATS_ROLE: u32 = 3375;
const SIGNAL_BACKEND_ROLE: u32 = 4200;

pub struct Neighbours {
    /// With the sessions' threads. A share of another node's statement has none, and sees nobody.
    server: Option<(Arc<Server>, Handle)>,
    pub viewer: Identity,
    /// The viewer's, or the one that it has taken by `SET ROLE`.
    pub role: u32,
    /// The newest that the node has.
    pub catalog: Arc<Catalog>,
}

impl Neighbours {
    /// With a server, it must be called by a session.
    pub fn new(
        server: Option<Arc<Server>>,
        viewer: &Identity,
        taken_role: Option<&str>,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<Neighbours>> {
        let role = viewer.taken_role(taken_role, &catalog)?.map_or(viewer.role, |it| it.oid);
        let server = server.map(|it| (it, Handle::current()));
        Ok(Neighbours { server, viewer: viewer.clone(), role, catalog }.into())
    }

    /// `pg_stat_activity`, whose columns are read with these rights.
    pub fn activity(self: &Arc<Self>, rights: Rights) -> Relation {
        self.view(&ACTIVITY_COLUMNS, Some(rights))
    }

    /// `pg_stat_statements`, for a reader who may read all of it.
    pub fn statements(self: &Arc<Self>) -> Relation {
        self.view(&STATEMENT_COLUMNS, None)
    }

    fn view<R>(self: &Arc<Self>, columns: &[Column<R>], activity: Option<Rights>) -> Relation {
        let fields = columns.iter().map(|it| Field::new(it.0, it.1.arrow(), true));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        let types = columns.iter().map(|it| it.1.clone()).collect();
        let rows = Arc::new(View { neighbours: self.clone(), schema, types, activity });
        let column = |it: &Column<R>| TableColumn {
            name: it.0.to_owned(),
            ty: it.1.clone(),
            collation: None,
            domain: None,
        };
        Relation::Table {
            columns: columns.iter().map(column).collect(),
            parts: vec![sql::Part { oid: 0, rows, storage: None }],
            is_partitioned: false,
            policy: None,
        }
    }

    fn sees_all_of(&self, role: u32) -> bool {
        self.acts_as(READ_ALL_STATS_ROLE) || self.acts_as(role)
    }

    fn acts_as(&self, role: u32) -> bool {
        let database = self.catalog.databases.get(&self.viewer.database);
        database.is_some_and(|it| self.catalog.roles.has_privileges_of(self.role, role, it))
    }
}

/// Asks the nodes when it is scanned. It takes no filters, so all that is read is named there.
#[derive(Debug)]
struct View {
    neighbours: Arc<Neighbours>,
    schema: SchemaRef,
    types: Vec<PgType>,
    /// There if it is `pg_stat_activity`, whose privileges on columns are checked at the scan.
    activity: Option<Rights>,
}

impl View {
    async fn rows(&self, projection: Option<&Vec<usize>>) -> Result<RecordBatch> {
        let (all, neighbours) = (self.schema.fields().iter().enumerate(), &self.neighbours);
        if let Some(rights) = &self.activity {
            all.filter(|(place, _)| projection.is_none_or(|read| read.contains(place)))
                .try_for_each(|(_, field)| rights.check_builtin(ACTIVITY, Some(field.name())))?;
        }
        let ask = async |question| match &neighbours.server {
            Some((server, _)) => server.ask_all(question).await,
            None => Ok(Vec::new()),
        };
        let values = match self.activity {
            Some(_) => neighbours.activity_in(ask(Question::Sessions).await?),
            None => neighbours.statements_in(ask(Question::Statements).await?),
        };
        let arrays = self.types.iter().zip(&values).map(|(ty, it)| ColumnBuilder::collect(ty, it));
        RecordBatch::try_new(self.schema.clone(), arrays.collect::<Result<_>>()?)
            .map_err(Error::internal)
    }
}

#[async_trait]
impl TableProvider for View {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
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
        let rows =
            self.rows(projection).await.map_err(|it| DataFusionError::External(it.into()))?;
        MemTable::try_new(self.schema(), vec![vec![rows]])?
            .scan(session, projection, &[], limit)
            .await
    }
}

impl sql::Backends for Neighbours {
    fn signal(&self, process: i32, terminates: bool) -> Result<bool> {
        let (Some((server, threads)), process) = (&self.server, process.cast_unsigned()) else {
            return Ok(false);
        };
        let (own, ask) =
            (server.sessions.role_of(process), |it| server.ask_all_in_place(threads, it));
        let elsewhere = if own.is_some() { Vec::new() } else { ask(Question::Sessions)? };
        let mut listed = elsewhere.into_iter().flat_map(|it| it.sessions);
        let Some(role) = own.or_else(|| Some(listed.find(|it| it.process == process)?.who.role))
        else {
            return Ok(false);
        };
        let is_superuser = |role| self.catalog.roles.get(role).is_some_and(|it| it.is_superuser);
        let is_allowed = match is_superuser(role) {
            true => is_superuser(self.role),
            false => self.acts_as(role) || self.acts_as(SIGNAL_BACKEND_ROLE),
        };
        if !is_allowed {
            let message = "permission denied to stop another role's session";
            return Err(SqlState::INSUFFICIENT_PRIVILEGE.error(message));
        }
        Ok(match own {
            Some(_) => server.sessions.signal(process, role, terminates),
            None => ask(Question::Signal { process, role, terminates })?
                .iter()
                .any(|it| it.is_signalled),
        })
    }
}

impl std::fmt::Debug for Neighbours {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "the sessions as {} sees them", self.viewer.user_name)
    }
}
