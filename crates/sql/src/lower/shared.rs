//! A plan that is computed once and read in several places, which then agree on its rows.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use std::sync::OnceLock;

type Rows = Arc<(Vec<RecordBatch>, MemoryReservation)>;
type Computation = Shared<BoxFuture<'static, Result<Rows, Arc<DataFusionError>>>>;

#[derive(Debug)]
pub struct SharedTable {
    plan: LogicalPlan,
    source: OnceLock<Arc<Source>>,
}

#[derive(Debug)]
struct Source {
    schema: SchemaRef,
    plan: Arc<dyn ExecutionPlan>,
    computation: OnceLock<Computation>,
}

impl SharedTable {
    pub fn new(plan: LogicalPlan) -> SharedTable {
        SharedTable { plan, source: OnceLock::new() }
    }
}

#[async_trait]
impl TableProvider for SharedTable {
    fn schema(&self) -> SchemaRef {
        self.plan.schema().inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let source = match self.source.get() {
            Some(source) => source.clone(),
            None => {
                let state = session.as_any().downcast_ref::<SessionState>();
                let state = state.ok_or_else(|| internal_datafusion_err!("no session state"))?;
                let plan = crate::query::physical(&self.plan, state).await?;
                let source = Source { schema: plan.schema(), plan, computation: OnceLock::new() };
                self.source.get_or_init(|| Arc::new(source)).clone()
            }
        };
        let schema = source.schema.clone();
        Ok(Arc::new(StreamingTableExec::try_new(
            schema,
            vec![source],
            projection,
            [],
            false,
            None,
        )?))
    }
}

impl PartitionStream for Source {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let start = || compute(self.plan.clone(), context).map(|rows| rows.map_err(Arc::new));
        let rows = self.computation.get_or_init(|| start().boxed().shared()).clone();
        let batches = stream::once(rows)
            .map_ok(|rows| stream::iter(rows.0.clone()).map(Ok))
            .map_err(DataFusionError::Shared);
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches.try_flatten()))
    }
}

async fn compute(plan: Arc<dyn ExecutionPlan>, context: Arc<TaskContext>) -> Result<Rows> {
    let memory = MemoryConsumer::new("shared rows").register(context.memory_pool());
    let (mut input, mut batches) = (execute_stream(plan, context)?, vec![]);
    while let Some(batch) = input.try_next().await? {
        memory.try_grow(batch.get_array_memory_size())?;
        batches.push(batch);
    }
    Ok(Arc::new((batches, memory)))
}
