//! A plan that is computed once and read in several places, which then agree on its rows.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray, new_null_array};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use std::sync::OnceLock;

use crate::physical::spilling::room::Room;
use crate::physical::spilling::tape::Tape;
use crate::plan::failure;

/// Fewer rows than this are not worth another thread.
const PARTITION_ROWS_MIN: f64 = 32_000.0;

type Rows = Arc<Tape>;
type Computation = Shared<BoxFuture<'static, Result<Rows, Arc<DataFusionError>>>>;

#[derive(Debug)]
pub struct SharedTable {
    plan: LogicalPlan,
    /// A guess.
    rows: f64,
    keeps_failure: bool,
    source: OnceLock<Arc<Source>>,
}

#[derive(Debug)]
struct Source {
    schema: SchemaRef,
    plan: Arc<dyn ExecutionPlan>,
    keeps_failure: bool,
    computation: OnceLock<Computation>,
}

impl SharedTable {
    pub fn new(plan: LogicalPlan, rows: f64) -> SharedTable {
        SharedTable { plan, rows, keeps_failure: false, source: OnceLock::new() }
    }

    /// If the plan fails, this gives one row of nulls, with the error in its last column.
    pub fn attempting(plan: LogicalPlan) -> SharedTable {
        SharedTable { keeps_failure: true, ..SharedTable::new(plan, 1.0) }
    }

    /// Once a reader of it has been planned.
    pub fn physical(&self) -> Option<Arc<dyn ExecutionPlan>> {
        self.source.get().map(|source| source.plan.clone())
    }

    fn shown(&self, schema: SchemaRef) -> SchemaRef {
        let nullable = schema.fields().iter().map(|it| Field::clone(it).with_nullable(true));
        match self.keeps_failure {
            true => Arc::new(Schema::new(Vec::from_iter(nullable))),
            false => schema,
        }
    }
}

#[async_trait]
impl TableProvider for SharedTable {
    fn schema(&self) -> SchemaRef {
        self.shown(self.plan.schema().inner().clone())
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
                let (schema, keeps_failure) = (self.shown(plan.schema()), self.keeps_failure);
                let source = Source { schema, plan, keeps_failure, computation: OnceLock::new() };
                self.source.get_or_init(|| Arc::new(source)).clone()
            }
        };
        let schema = source.schema.clone();
        let of = ((self.rows / PARTITION_ROWS_MIN) as usize)
            .clamp(1, session.config().target_partitions());
        let share = |number| Arc::new(Share { source: source.clone(), number, of }) as _;
        Ok(Arc::new(StreamingTableExec::try_new(
            schema,
            (0..of).map(share).collect(),
            projection,
            [],
            false,
            None,
        )?))
    }
}

/// One of so many partitions, which take the batches in turn.
#[derive(Debug)]
struct Share {
    source: Arc<Source>,
    number: usize,
    of: usize,
}

impl PartitionStream for Share {
    fn schema(&self) -> &SchemaRef {
        &self.source.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let &Share { ref source, number, of } = self;
        let start = || compute(source.plan.clone(), context).map(|rows| rows.map_err(Arc::new));
        let rows = source.computation.get_or_init(|| start().boxed().shared()).clone();
        let (schema, keeps_failure) = (source.schema.clone(), source.keeps_failure);
        let batches =
            stream::once(rows).map(move |rows| match rows.map_err(DataFusionError::Shared) {
                Ok(rows) if !keeps_failure => Ok(rows.share(number, of)),
                Ok(rows) => {
                    let schema = schema.clone();
                    let nullable =
                        move |it: Result<RecordBatch>| batch(&schema, it?.columns().to_vec());
                    Ok(rows.share(number, of).map(nullable).boxed())
                }
                Err(error) if keeps_failure => Ok(stream::iter([failed(&schema, error)]).boxed()),
                Err(error) => Err(error),
            });
        Box::pin(RecordBatchStreamAdapter::new(source.schema.clone(), batches.try_flatten()))
    }
}

fn batch(schema: &SchemaRef, columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new(schema.clone(), columns)?)
}

fn failed(schema: &SchemaRef, error: DataFusionError) -> Result<RecordBatch> {
    let own = schema.fields().iter().take(schema.fields().len() - 1);
    let nulls = own.map(|field| new_null_array(field.data_type(), 1));
    let text = StringViewArray::from(vec![failure::as_text(crate::from_datafusion(error))]);
    batch(schema, nulls.chain([Arc::new(text) as _]).collect())
}

async fn compute(plan: Arc<dyn ExecutionPlan>, context: Arc<TaskContext>) -> Result<Rows> {
    let room = Room { context: context.clone(), partition: 0, metrics: Default::default() };
    let mut tape = Tape::new(&room, plan.schema());
    let mut input = execute_stream(plan, context)?;
    while let Some(batch) = input.try_next().await? {
        tape.push(batch)?;
    }
    Ok(Arc::new(tape))
}
