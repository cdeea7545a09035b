//! Which query nodes there are, and which are fit to be asked. Only speed depends on that being true.

use std::convert::Infallible;
use std::sync::Arc;

use node::roster::{self, Roll};
use node::{Member, NodeConfig};
use parking_lot::Mutex;
use sql::Share;

#[derive(Default)]
pub struct Peers {
    helpers: Mutex<Option<(Arc<[Member]>, Share)>>,
    others: Mutex<Vec<Member>>,
}

impl Peers {
    /// All the nodes by their numbers, and this one's share. `None` while it is alone.
    pub fn now(&self) -> Option<(Arc<[Member]>, Share)> {
        self.helpers.lock().clone()
    }

    /// Those that answer, whether or not they are fit.
    pub fn others(&self) -> Vec<Member> {
        self.others.lock().clone()
    }

    pub async fn watch(&self, config: &NodeConfig) -> Infallible {
        roster::watch(&config.cluster, node::Role::Query, |Roll { members, answering, fit }| {
            let others =
                answering.iter().map(|it| &members[*it]).filter(|it| it.name != config.name);
            *self.others.lock() = others.cloned().collect();
            let share = members.iter().position(|it| it.name == config.name).map(|node| {
                let present = (0..members.len()).filter(|it| *it == node || fit.contains(it));
                Share { nodes: members.len(), present: present.collect(), node, is_by_page: false }
            });
            *self.helpers.lock() =
                share.filter(|it| it.present.len() > 1).map(|it| (members.into(), it));
        })
        .await
    }
}
