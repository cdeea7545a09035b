//! From a query to its rows: the position, the plan, and the stream.

use std::sync::Arc;
use std::time::Duration;

use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::StreamExt;
use sql::{Description, Field, Query};
use tokio::time::Instant;
use types::{PgType, Result, Value};

use super::Session;
use super::portal::{Rows, text_column};
use crate::metrics::METRICS;
use crate::positions::Choice;
use crate::protocol::backend::TransactionStatus;
use crate::reading::Reading;
use crate::tables::Tables;

struct Planned {
    columns: Vec<Field>,
    plan: Arc<dyn ExecutionPlan>,
    reading: Reading,
    wait: Duration,
}

impl Session {
    /// It fixes no position: a statement may be run long after it was prepared.
    pub(super) async fn describe_query(
        &mut self,
        query: &Query,
        types: &[u32],
    ) -> Result<Description> {
        let reading = self.reading().await?;
        let (tables, context) = self.context(reading)?;
        query.describe(&tables, &context, types)
    }

    pub(super) async fn start_query(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
    ) -> Result<Rows> {
        let planned = self.plan(query, parameters).await?;
        self.stream(planned)
    }

    pub(super) async fn explain(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        analyze: bool,
    ) -> Result<Rows> {
        let planned = self.plan(query, parameters).await?;
        let (plan, began) = (planned.plan.clone(), Instant::now());
        let mut lines = vec![format!("Position: {}", planned.reading.position())];
        let shown = if analyze {
            lines.push(format!("Wait: {} ms", milliseconds(planned.wait)));
            self.stream(planned)?.skip(None).await?;
            lines.push(format!("Execution Time: {} ms", milliseconds(began.elapsed())));
            DisplayableExecutionPlan::with_metrics(&*plan)
        } else {
            DisplayableExecutionPlan::new(&*plan)
        };
        lines.extend(shown.indent(false).to_string().lines().map(str::to_owned));
        Ok(Rows::of_text("EXPLAIN", explain_columns(), vec![lines]))
    }

    async fn plan(&mut self, query: &Query, parameters: &[(PgType, Value)]) -> Result<Planned> {
        let (server, began) = (self.seat.server.clone(), Instant::now());
        let is_fixed = self.transaction.as_ref().is_some_and(|it| it.reading.is_some());
        let reading = self.reading().await;
        let wait = began.elapsed();
        if !is_fixed && self.settings.read_at() == Choice::Latest {
            METRICS.wait_seconds.observe(wait.as_secs_f64());
        }
        let reading = reading?;
        if let Some(block) =
            self.transaction.as_mut().filter(|it| it.status == TransactionStatus::InBlock)
        {
            block.reading = Some(reading.clone());
        }
        let (tables, context) = self.context(reading.clone())?;
        self.last_read = Some((reading.position(), wait));
        METRICS.queries.inc();

        let plan = loop {
            let plan = query.plan(&tables, &context, parameters)?;
            let missing = tables.take_missing();
            if missing.is_empty() {
                break plan;
            }
            let loaded = reading.load(missing, &server.positions).await;
            loaded.map_err(|error| server.positions.explain(reading.position(), error))?;
        };
        let physical = plan.physical(&server.engine).await?;
        Ok(Planned { columns: plan.columns, plan: physical, reading, wait })
    }

    fn stream(&self, Planned { columns, plan, reading, .. }: Planned) -> Result<Rows> {
        let batches = execute_stream(plan, self.seat.server.engine.task_ctx());
        let batches = batches.map_err(sql::from_datafusion)?.map(move |batch| {
            // The tails that the plan reads count against the node's bounds until it ends.
            let _held = &reading;
            batch.map_err(sql::from_datafusion)
        });
        Ok(Rows::new(columns, batches.boxed()))
    }

    async fn reading(&mut self) -> Result<Reading> {
        if let Some(fixed) = self.transaction.as_ref().and_then(|it| it.reading.clone()) {
            return Ok(fixed);
        }
        self.seat.server.positions.read(self.settings.read_at(), self.settings.max_wait()).await
    }

    fn context(&self, reading: Reading) -> Result<(Tables, Arc<sql::Session>)> {
        let (positions, who) = (&self.seat.server.positions, &self.identity);
        let now = positions.available()?.catalog.clone();
        let tables = Tables::new(positions.lake.clone(), reading, now, who)?;
        let mut search_path = self.settings.search_path(&who.user_name);
        search_path.retain(|schema| tables.may_search(schema));
        let statement_start =
            self.statement_start.map_or_else(super::now, |(_, timestamp)| timestamp);
        let context = sql::Session {
            zone: self.settings.zone().clone(),
            search_path,
            user: who.user_name.clone(),
            database: who.database_name.clone(),
            transaction_start: self.transaction.as_ref().map_or(statement_start, |it| it.start),
            statement_start,
            position: tables.reading.position().to_string(),
            settings: self.all_settings(),
        };
        Ok((tables, Arc::new(context)))
    }
}

pub fn explain_columns() -> Vec<Field> {
    vec![text_column("QUERY PLAN")]
}

pub fn milliseconds(time: Duration) -> String {
    format!("{:.3}", time.as_secs_f64() * 1000.0)
}
