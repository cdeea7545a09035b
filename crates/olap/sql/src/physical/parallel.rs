//! Work that an operator does once for all its partitions, on as many threads as it likes.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlanProperties;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};

use super::Operator;
use super::spilling::Batches;

pub type Ticket<T> = Shared<BoxFuture<'static, Result<T, Arc<DataFusionError>>>>;

/// It has a ticket for each partition to take, so that the outcome goes when the last of them ends.
pub struct Once<T>(OnceLock<Mutex<Vec<Ticket<T>>>>);

impl<T: Clone + 'static> Once<T> {
    /// Only the first caller's `work` is done.
    pub fn ticket(
        &self,
        partitions: usize,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<Ticket<T>> {
        let tickets =
            self.0.get_or_init(|| vec![work.map_err(Arc::new).boxed().shared(); partitions].into());
        let ticket = tickets.lock().ok().and_then(|mut tickets| tickets.pop());
        ticket.ok_or_else(|| internal_datafusion_err!("an operator was run twice"))
    }
}

impl<T> Default for Once<T> {
    fn default() -> Self {
        Once(OnceLock::new())
    }
}

impl<T> fmt::Debug for Once<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Once")
    }
}

/// A thread that has unwound may have left some rows out.
pub fn lock<T>(shared: &Mutex<T>) -> Result<MutexGuard<'_, T>> {
    shared.lock().map_err(|_| internal_datafusion_err!("a part of the work was stopped"))
}

/// The rows of all partitions, in no more streams than the query has threads. A union has those of all
/// its branches, and each that runs needs memory.
pub fn for_each_thread(input: Operator, context: &Arc<TaskContext>) -> Vec<Batches> {
    let count = input.output_partitioning().partition_count();
    let threads = count.clamp(1, context.session_config().target_partitions());
    // Several branches begin at once, since a join's partitions all wait for its table.
    let mut order = Vec::from_iter(0..count);
    order.sort_by_key(|partition| partition % count.div_ceil(threads));
    let waiting = Arc::new((order, AtomicUsize::new(0)));
    let in_turn = |_| {
        let (waiting, input, context) = (waiting.clone(), input.clone(), context.clone());
        let next = move || {
            let partition = *waiting.0.get(waiting.1.fetch_add(1, Relaxed))?;
            Some(input.execute(partition, context.clone()))
        };
        stream::iter(std::iter::from_fn(next)).try_flatten().boxed()
    };
    (0..threads).map(in_turn).collect()
}

/// Their outcomes in order, or the first error. Unless there is only one, each is a task.
pub async fn side_by_side<T: Send + 'static>(
    mut parts: Vec<impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    if parts.len() == 1 {
        return Ok(vec![parts.remove(0).await?]);
    }
    let tasks = FuturesUnordered::new();
    for (place, part) in parts.into_iter().enumerate() {
        let task = SpawnedTask::spawn(part);
        tasks.push(async move {
            let lost = |error| DataFusionError::ExecutionJoin(Box::new(error));
            Result::<_>::Ok((place, task.join_unwind().await.map_err(lost)??))
        });
    }
    let mut outcomes: Vec<_> = tasks.try_collect().await?;
    outcomes.sort_by_key(|(place, _)| *place);
    Ok(outcomes.into_iter().map(|(_, outcome)| outcome).collect())
}
