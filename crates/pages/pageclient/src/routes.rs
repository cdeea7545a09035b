//! One value for each shard, made when it is first needed, since a split adds shards.

use std::sync::Arc;

use node::ClusterConfig;
use parking_lot::Mutex;

pub struct Routes<T> {
    pub cluster: ClusterConfig,
    make: fn(&ClusterConfig, u32) -> T,
    made: Mutex<Vec<Arc<T>>>,
}

impl<T> Routes<T> {
    pub fn new(cluster: &ClusterConfig, make: fn(&ClusterConfig, u32) -> T) -> Arc<Routes<T>> {
        Arc::new(Routes { cluster: cluster.clone(), make, made: Mutex::default() })
    }

    /// For a shard that is known to be in service.
    pub fn to(&self, shard: u32) -> Arc<T> {
        let mut made = self.made.lock();
        for next in made.len() as u32..=shard {
            made.push((self.make)(&self.cluster.in_service(), next).into());
        }
        made[shard as usize].clone()
    }
}
