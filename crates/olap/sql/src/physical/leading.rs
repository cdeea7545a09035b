//! Watches the rows that go into a sort of which only the first are wanted, and tells the scans
//! beneath which values of the first key can no longer be among those.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::lock::Mutex;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::join::keys::with_integers;
use super::sieve::decimals;
use super::{Operator, Sieve};

#[derive(Clone, Debug)]
pub struct LeadingExec {
    pub input: Operator,
    /// The key's place.
    pub column: usize,
    pub rows: usize,
    /// From [`Sieve::for_first_rows`].
    pub sieve: Arc<Sieve>,
    /// How many of the input's partitions have begun, if the first is to give a batch before any other does.
    /// It has the likeliest rows, so the others then skip most of theirs.
    pub begun: Option<Arc<Mutex<usize>>>,
}

impl LeadingExec {
    /// `leading` has the ranks of the best values so far. Nulls are left out, which only loosens the bound.
    fn watch(&self, keys: &ArrayRef, leading: &mut Vec<i128>) {
        let last = leading.get(self.rows - 1).copied().unwrap_or(i128::MAX);
        let offer = |(row, value): (usize, i128)| {
            let rank = self.sieve.rank(value);
            leading.extend((rank < last && keys.is_valid(row)).then_some(rank));
        };
        with_integers!(
            keys,
            all => all.iter().map(|it| i128::from(*it)).enumerate().for_each(offer),
            _ => decimals(keys).iter().copied().enumerate().for_each(offer)
        );
        if leading.len() >= self.rows {
            self.sieve.tighten(*leading.select_nth_unstable(self.rows - 1).1);
            leading.truncate(self.rows);
        }
    }
}

impl DisplayAs for LeadingExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: rows={}", self.name(), self.rows)
    }
}

impl ExecutionPlan for LeadingExec {
    fn name(&self) -> &str {
        "LeadingExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(Arc::new(LeadingExec { input: children[0].clone(), ..LeadingExec::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (own, mut leading) = (self.clone(), vec![]);
        let watched = move |partition| -> Result<_> {
            let rows = own.input.execute(partition, context)?;
            Ok(rows.inspect_ok(move |batch| own.watch(batch.column(own.column), &mut leading)))
        };
        let Some(begun) = self.begun.clone() else {
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), watched(partition)?)));
        };
        // Whichever is asked first takes the first, so none waits for one that nobody reads.
        let start = async move {
            let mut begun = begun.lock().await;
            *begun += 1;
            let mut rows = watched(*begun - 1)?.fuse();
            let first = if *begun == 1 { rows.next().await } else { None };
            Result::<_>::Ok(stream::iter(first).chain(rows))
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), start.try_flatten_stream())))
    }
}
