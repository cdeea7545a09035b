//! Tells the leader which rows this replica's queries still need.

use std::convert::Infallible;
use std::time::Duration;

use node::feedback::{self, NEED_TIME, Need};
use node::{NodeConfig, Role};
use shim::Channel;
use tokio::time::{Instant, sleep};

/// The primary keeps dead rows for about this much longer than it would by itself.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

pub async fn keep_telling(config: &NodeConfig, channel: &Channel) -> Infallible {
    let (cluster, mut leader) = (&config.cluster, None);
    let (mut told, mut told_at) = (0, Instant::now());
    loop {
        sleep(LOOK_INTERVAL).await;
        let (xmin, position) = channel.needed_xmin();
        if xmin == 0 || (xmin == told && told_at.elapsed() < NEED_TIME / 4) {
            continue;
        }
        let need = Need { name: config.name.clone(), xmin, position };
        let all = cluster.with_role(Role::Primary);
        let asked = Vec::from_iter(all.filter(|it| leader.is_none_or(|leader| leader == *it)));
        (told, told_at) = (xmin, Instant::now());
        leader = feedback::tell(cluster, &asked, &need).await.ok();
    }
}
