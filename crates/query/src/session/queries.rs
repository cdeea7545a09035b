//! From a query to its rows: the position, the plan, and the stream.

use std::sync::Arc;
use std::time::Duration;

use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::StreamExt;
use sql::{Description, Field, Introspection, Query};
use tokio::time::Instant;
use types::{Error, PgType, Result, SqlState, Value};

use super::Session;
use super::portal::{Rows, text_column};
use crate::metrics::METRICS;
use crate::positions::Choice;
use crate::protocol::backend::TransactionStatus;
use crate::reading::Reading;
use crate::server::Server;
use crate::tables::Tables;

/// All that a query's answer depends on.
struct Context {
    tables: Tables,
    session: Arc<sql::Session>,
}

impl Session {
    /// It fixes no position: a statement may be run long after it was prepared.
    pub(super) async fn describe_query(
        &mut self,
        query: &Query,
        types: &[u32],
    ) -> Result<Description> {
        let reading = self.reading().await?;
        let context = self.context(reading)?;
        let refusal = match query.describe(&context.tables, &context.session, types) {
            Ok(description) => return Ok(description),
            Err(refusal) => refusal,
        };
        let query = context.introspection(query, refusal)?;
        let catalogs = &self.seat.server.catalogs;
        catalogs.visit(&query, &context.tables, &context.session).await?.describe(types).await
    }

    pub(super) async fn start_query(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
    ) -> Result<Rows> {
        let (context, _) = self.begin_reading().await?;
        let refusal = match self.seat.server.plan(query, parameters, &context).await {
            Ok((columns, plan)) => {
                return self.seat.server.stream(columns, plan, context.tables.reading);
            }
            Err(refusal) => refusal,
        };
        let query = context.introspection(query, refusal)?;
        let catalogs = &self.seat.server.catalogs;
        let (columns, batch) = catalogs
            .visit(&query, &context.tables, &context.session)
            .await?
            .run(parameters)
            .await?;
        Ok(Rows::new(columns, futures::stream::iter([Ok(batch)]).boxed()))
    }

    pub(super) async fn explain(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        analyze: bool,
    ) -> Result<Rows> {
        let (context, wait) = self.begin_reading().await?;
        let (columns, plan) = self.seat.server.plan(query, parameters, &context).await?;
        let (reading, began) = (context.tables.reading, Instant::now());
        let mut lines = vec![format!("Position: {}", reading.position())];
        let shown = if analyze {
            let mut rows = self.seat.server.stream(columns, plan.clone(), reading)?;
            rows.skip(None).await?;
            lines.push(format!("Wait: {} ms", milliseconds(wait)));
            lines.push(format!("Execution Time: {} ms", milliseconds(began.elapsed())));
            DisplayableExecutionPlan::with_metrics(&*plan)
        } else {
            DisplayableExecutionPlan::new(&*plan)
        };
        lines.extend(shown.indent(false).to_string().lines().map(str::to_owned));
        Ok(Rows::of_text("EXPLAIN", explain_columns(), vec![lines]))
    }

    /// Chooses a query's position, which in a block is then fixed. Also gives how long that took.
    async fn begin_reading(&mut self) -> Result<(Context, Duration)> {
        let is_fixed = self.transaction.as_ref().is_some_and(|it| it.reading.is_some());
        let began = Instant::now();
        let (reading, wait) = (self.reading().await, began.elapsed());
        if !is_fixed && self.settings.read_at() == Choice::Latest {
            METRICS.wait_seconds.observe(wait.as_secs_f64());
        }
        let reading = reading?;
        if let Some(block) =
            self.transaction.as_mut().filter(|it| it.status == TransactionStatus::InBlock)
        {
            block.reading = Some(reading.clone());
        }
        let context = self.context(reading)?;
        self.last_read = Some((context.tables.reading.position(), wait));
        METRICS.queries.inc();
        Ok((context, wait))
    }

    async fn reading(&mut self) -> Result<Reading> {
        if let Some(fixed) = self.transaction.as_ref().and_then(|it| it.reading.clone()) {
            return Ok(fixed);
        }
        self.seat.server.positions.read(self.settings.read_at(), self.settings.max_wait()).await
    }

    fn context(&self, reading: Reading) -> Result<Context> {
        self.settings.require_honoured()?;
        let (positions, who) = (&self.seat.server.positions, &self.identity);
        let now = positions.available()?.catalog.clone();
        let tables = Tables::new(positions.lake.clone(), reading, now, who)?;
        let mut search_path = self.settings.search_path(&who.user_name);
        search_path.retain(|schema| tables.may_search(schema));
        let statement_start =
            self.statement_start.map_or_else(super::now, |(_, timestamp)| timestamp);
        let session = sql::Session {
            zone: self.settings.zone().clone(),
            collation: sql::Catalog::definitions(&tables).default_collation.clone(),
            search_path,
            user: who.user_name.clone(),
            database: who.database_name.clone(),
            transaction_start: self.transaction.as_ref().map_or(statement_start, |it| it.start),
            statement_start,
            position: tables.reading.position().to_string(),
            settings: self.all_settings(),
        };
        Ok(Context { tables, session: session.into() })
    }
}

impl Context {
    /// A query that was refused, if it is one for the system catalogs. Otherwise the refusal stands.
    fn introspection(&self, query: &Query, refusal: Error) -> Result<Introspection> {
        let unknown = [
            SqlState::FEATURE_NOT_SUPPORTED,
            SqlState::UNDEFINED_FUNCTION,
            SqlState::UNDEFINED_OBJECT,
        ];
        let is_table = |name: &String| {
            self.session.search_path.iter().any(|it| self.tables.has_table(it, name))
        };
        let query = unknown.contains(&refusal.code).then(|| query.as_introspection()).flatten();
        query.filter(|query| !query.unqualified.iter().any(is_table)).ok_or(refusal)
    }
}

impl Server {
    async fn plan(
        &self,
        query: &Query,
        parameters: &[(PgType, Value)],
        Context { tables, session }: &Context,
    ) -> Result<(Vec<Field>, Arc<dyn ExecutionPlan>)> {
        loop {
            let plan = query.plan(tables, session, parameters)?;
            let missing = tables.take_missing();
            if missing.is_empty() {
                let physical = plan.physical(&self.engine).await?;
                return Ok((plan.columns, physical));
            }
            let loaded = tables.reading.load(missing, &self.positions).await;
            loaded.map_err(|error| self.positions.explain(tables.reading.position(), error))?;
        }
    }

    fn stream(
        &self,
        columns: Vec<Field>,
        plan: Arc<dyn ExecutionPlan>,
        reading: Reading,
    ) -> Result<Rows> {
        let batches = execute_stream(plan, self.engine.task_ctx()).map_err(sql::from_datafusion)?;
        let batches = batches.map(move |batch| {
            // The tails that the plan reads count against the node's bounds until it ends.
            let _held = &reading;
            batch.map_err(sql::from_datafusion)
        });
        Ok(Rows::new(columns, batches.boxed()))
    }
}

pub fn explain_columns() -> Vec<Field> {
    vec![text_column("QUERY PLAN")]
}

pub fn milliseconds(time: Duration) -> String {
    format!("{:.3}", time.as_secs_f64() * 1000.0)
}
