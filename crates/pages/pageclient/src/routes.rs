//! One value for each shard, made when it is first needed, since a split adds shards, and again for each later layout.

use std::sync::Arc;

use node::ClusterConfig;
use node::layout::LayoutNumber;
use parking_lot::Mutex;

pub struct Routes<T> {
    pub cluster: ClusterConfig,
    make: fn(&ClusterConfig, u32) -> T,
    /// By the layout with that number.
    made: Mutex<(LayoutNumber, Vec<Arc<T>>)>,
}

impl<T> Routes<T> {
    pub fn new(cluster: &ClusterConfig, make: fn(&ClusterConfig, u32) -> T) -> Arc<Routes<T>> {
        Arc::new(Routes { cluster: cluster.clone(), make, made: Mutex::default() })
    }

    /// For a shard that is known to be in service.
    pub fn to(&self, shard: u32) -> Arc<T> {
        let (number, made) = &mut *self.made.lock();
        let latest = self.cluster.latest_layout_number();
        if std::mem::replace(number, latest) != latest {
            made.clear();
        }
        for next in made.len() as u32..=shard {
            made.push((self.make)(&self.cluster, next).into());
        }
        made[shard as usize].clone()
    }
}
