//! Bounds how many tables read a difference of their own at once.
//!
//! A load into many partitions takes all the turns. So [families](crate::rounds) get them in rotation, and
//! each may also take one of those that are otherwise for a crowd of tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use lake::Lane;
use rows::TableId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const OF_MANY: usize = 2;

pub struct Streams {
    usual: Arc<Semaphore>,
    of_many: Arc<Semaphore>,
    rights: BTreeMap<TableId, Arc<Rights>>,
}

/// One member of a family at a time has each.
struct Rights {
    to_queue: Semaphore,
    to_a_spare: Arc<Semaphore>,
}

/// Those turns that no table wants.
pub struct Idle(Arc<Semaphore>);

impl Idle {
    /// One is left for the next table that comes.
    pub fn take(&self) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_owned().ok().filter(|_| self.0.available_permits() > 0)
    }
}

impl Streams {
    pub fn idle(&self) -> Idle {
        Idle(self.usual.clone())
    }

    pub fn new(count: usize) -> Streams {
        let [usual, of_many] = [count, OF_MANY].map(|it| Semaphore::new(it).into());
        Streams { usual, of_many, rights: BTreeMap::new() }
    }

    pub fn forget_idle_families(&mut self) {
        self.rights.retain(|_, right| Arc::strong_count(right) > 1);
    }

    /// The turn lasts until the future's output is dropped.
    pub fn turn(
        &mut self,
        family: TableId,
        lane: Lane,
    ) -> impl Future<Output: Send> + Send + use<> {
        let (usual, of_many) = (self.usual.clone(), self.of_many.clone());
        let new = || Rights { to_queue: Semaphore::new(1), to_a_spare: Semaphore::new(1).into() };
        let rights = self.rights.entry(family).or_insert_with(|| new().into()).clone();
        async move {
            let in_rotation = async {
                let _place = rights.to_queue.acquire().await;
                usual.acquire_owned().await
            };
            let right = rights.to_a_spare.clone();
            let spare =
                async { (Some(right.acquire_owned().await), of_many.acquire_owned().await) };
            let turn = tokio::select! {
                biased;
                turn = in_rotation, if !matches!(lane, Lane::Many) => (None, turn),
                turn = spare => turn,
            };
            (turn, rights)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_table_waits_for_one_partition_of_each_load_and_not_for_all() {
        let (mut streams, mut running, mut waiting) = (Streams::new(2), Vec::new(), Vec::new());
        for oid in [[1; 20], [2; 20]].concat().into_iter().chain([3]) {
            waiting.push((oid, Box::pin(streams.turn(TableId { database: 5, oid }, Lane::Large))));
        }
        let mut order = Vec::new();
        while !order.contains(&3) {
            running.clear();
            for (oid, mut turn) in std::mem::take(&mut waiting) {
                match poll!(tokio::task::unconstrained(turn.as_mut())) {
                    Poll::Ready(turn) => {
                        running.push(turn);
                        order.push(oid);
                    }
                    Poll::Pending => waiting.push((oid, turn)),
                }
            }
        }
        assert!(order.len() <= 12, "{order:?}");
    }
}
