//! A way past a new crowd for requests that look just like it: two turns, for the newest of them first.
//!
//! A crowd's sessions ask in a burst, and are known for what they are after one transaction. So of those who have met no crowd,
//! the last to ask is the least likely to be of it. One that is of it after all costs a backend. See journal 345.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::turns::{Turn, Turns};

const TURNS: usize = 2;

pub struct Latecomers {
    turns: Turns,
    /// In the order of asking. Only the last queues for a turn, and is notified when it becomes the last.
    waiting: Mutex<BTreeMap<u64, Arc<Notify>>>,
}

struct Waiter<'a> {
    all: &'a Latecomers,
    number: u64,
}

impl Default for Latecomers {
    fn default() -> Latecomers {
        Latecomers { turns: Turns::never_lent(TURNS), waiting: Mutex::default() }
    }
}

impl Latecomers {
    pub async fn take(&self) -> Turn<'_> {
        let has_become_last = Arc::new(Notify::new());
        let waiter = self.enter(has_become_last.clone());
        loop {
            while !waiter.is_last() {
                has_become_last.notified().await;
            }
            let turn = self.turns.take().await;
            if waiter.is_last() {
                return turn;
            }
        }
    }

    fn enter(&self, has_become_last: Arc<Notify>) -> Waiter<'_> {
        let mut waiting = self.waiting.lock();
        let number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(number, has_become_last);
        Waiter { all: self, number }
    }
}

impl Waiter<'_> {
    fn is_last(&self) -> bool {
        self.all.waiting.lock().keys().next_back() == Some(&self.number)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut waiting = self.all.waiting.lock();
        waiting.remove(&self.number);
        waiting.values().next_back().inspect(|last| last.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn the_last_to_ask_goes_first_and_one_who_leaves_strands_nobody() {
        let (latecomers, order) = (Latecomers::default(), Mutex::new(Vec::new()));
        let (_kept, freed) = (latecomers.take().await, latecomers.take().await);
        let mut all = Box::pin(join_all((0..4).map(async |number| {
            let _turn = latecomers.take().await;
            order.lock().push(number);
        })));
        assert!(all.as_mut().now_or_never().is_none());
        assert!(latecomers.take().now_or_never().is_none());
        drop(freed);
        all.await;
        assert_eq!(*order.lock(), [3, 2, 1, 0]);
    }
}
