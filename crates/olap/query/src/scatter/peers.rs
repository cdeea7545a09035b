//! Which query nodes there are, and which are fit to be asked. Only speed depends on that being true.

use std::convert::Infallible;
use std::sync::Arc;

use node::roster::{self, Roll};
use node::{Member, NodeConfig};
use parking_lot::Mutex;
use sql::Share;

#[derive(Default)]
pub struct Peers(Mutex<Option<(Arc<[Member]>, Share)>>);

impl Peers {
    /// All the nodes by their numbers, and this one's share. `None` while it is alone.
    pub fn now(&self) -> Option<(Arc<[Member]>, Share)> {
        self.0.lock().clone()
    }

    pub async fn watch(&self, config: &NodeConfig) -> Infallible {
        roster::watch(&config.cluster, |Roll { members, fit, .. }| {
            let share = members.iter().position(|it| it.name == config.name).map(|node| {
                let present = (0..members.len()).filter(|it| *it == node || fit.contains(it));
                Share { nodes: members.len(), present: present.collect(), node, is_by_page: false }
            });
            *self.0.lock() = share.filter(|it| it.present.len() > 1).map(|it| (members.into(), it));
        })
        .await
    }
}
