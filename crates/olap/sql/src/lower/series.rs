//! A series of integers with constant ends, as a table whose rows are made as they are read.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use types::PgType;

#[derive(Clone, Debug)]
pub struct Series {
    schema: SchemaRef,
    from: i64,
    step: i64,
    length: usize,
}

impl Series {
    /// `None` if the step is zero.
    pub fn new([from, to, step]: [i64; 3], ty: &PgType) -> Option<Series> {
        let steps =
            (i128::from(to) - i128::from(from) + i128::from(step)).checked_div(step.into())?;
        let length = usize::try_from(steps.max(0)).unwrap_or(usize::MAX);
        Some(Series {
            schema: Schema::new(vec![Field::new("n", ty.arrow(), true)]).into(),
            from,
            step,
            length,
        })
    }
}

#[async_trait]
impl TableProvider for Series {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    fn statistics(&self) -> Option<Statistics> {
        Some(Statistics::new_unknown(&self.schema).with_num_rows(Precision::Inexact(self.length)))
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let parts = vec![Arc::new(self.clone()) as _];
        Ok(Arc::new(StreamingTableExec::try_new(
            self.schema.clone(),
            parts,
            projection,
            [],
            false,
            None,
        )?))
    }
}

impl PartitionStream for Series {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let Series { schema, from, step, length } = self.clone();
        let rows = context.session_config().batch_size();
        let batches = (0..length).step_by(rows).map(move |first| {
            // Each number is in range, so what wraps on the way to it wraps back.
            let number = |at: usize| from.wrapping_add(step.wrapping_mul(at as i64));
            let numbers = Int64Array::from_iter_values((first..length).take(rows).map(number));
            let numbers = cast(&numbers, schema.field(0).data_type())?;
            Ok(RecordBatch::try_new(schema.clone(), vec![numbers])?)
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), futures::stream::iter(batches)))
    }
}
