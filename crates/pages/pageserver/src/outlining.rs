//! Makes layers' [outlines](crate::layer::Outline) in the background: each image's as soon as it is here, and a change
//! layer's once reads have searched it in vain. So a bulk load, or a replica that nobody asks, pays for no second reading.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::layer::LayerId;
use crate::shard::Shard;

/// The layers that wait for an outline. Some may have gone since.
#[derive(Default)]
pub struct Queue {
    layers: Mutex<VecDeque<LayerId>>,
    grown: Notify,
}

impl Queue {
    /// For one that reads are paying for.
    pub fn push_front(&self, id: LayerId) {
        self.layers.lock().push_front(id);
        self.grown.notify_one();
    }

    pub fn push_back(&self, id: LayerId) {
        self.layers.lock().push_back(id);
        self.grown.notify_one();
    }

    pub fn pop(&self) -> Option<LayerId> {
        self.layers.lock().pop_front()
    }
}

pub async fn run(shard: &Arc<Shard>) {
    loop {
        match shard.disk.to_outline.pop() {
            Some(id) => shard.blocking(move |shard| shard.disk.make_outline(id)).await,
            None => shard.disk.to_outline.grown.notified().await,
        }
    }
}
