//! Bounds how many tables read a difference of their own at once.
//!
//! A load into many partitions queues for all the turns. So each [family](crate::rounds) may also take
//! one of those that are otherwise for a crowd of tables, and no family keeps another waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use lake::Lane;
use rows::TableId;
use tokio::sync::Semaphore;

const OF_MANY: usize = 2;

pub struct Streams {
    usual: Arc<Semaphore>,
    of_many: Arc<Semaphore>,
    /// Each family's right to one of those.
    rights: BTreeMap<TableId, Arc<Semaphore>>,
}

impl Streams {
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
        let right = self.rights.entry(family).or_insert_with(|| Semaphore::new(1).into()).clone();
        async move {
            let spare =
                async { (Some(right.acquire_owned().await), of_many.acquire_owned().await) };
            tokio::select! {
                biased;
                turn = usual.acquire_owned(), if !matches!(lane, Lane::Many) => (None, turn),
                turn = spare => turn,
            }
        }
    }
}
