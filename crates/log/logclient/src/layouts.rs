//! Exchanges layouts with the safekeepers, so that the latest that any node has soon reaches all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use node::ClusterConfig;
use node::layout::{Layout, LayoutNumber};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::protocol::{ANSWER_TIMEOUT, Call, known_seats};
use crate::{Directory, Link};

const INTERVAL: Duration = Duration::from_millis(500);

/// A safekeeper of an earlier release logs each attempt.
const EARLIER_RELEASE_INTERVAL: Duration = Duration::from_secs(5);

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Never completes.
pub async fn follow(cluster: ClusterConfig) {
    let (directory, answered) = (Directory::of(&cluster), Arc::new(Mutex::new(BTreeSet::new())));
    let keep_exchanging = |mut link: Link| {
        let (cluster, answered) = (cluster.clone(), answered.clone());
        async move {
            loop {
                let outcome = exchange(&cluster, &mut link).await;
                let keeps_none = outcome.as_ref().is_err_and(|error| {
                    matches!(error.downcast_ref(), Some(wire::Error::OtherProtocol { .. }))
                });
                if outcome.is_ok() || keeps_none {
                    answered.lock().insert(link.seat().id);
                }
                let pause = if keeps_none { EARLIER_RELEASE_INTERVAL } else { INTERVAL };
                let later = cluster.until_layout_after(cluster.latest_layout_number());
                timeout(pause, later).await.ok();
            }
        }
    };
    let check = async {
        while !directory.census().roster.has_majority(|it| answered.lock().contains(&it)) {
            sleep(LOOK_INTERVAL).await;
        }
        cluster.note_layout_checked();
    };
    tokio::join!(directory.clone().with_each(keep_exchanging), check);
}

/// For a command. It reaches the other safekeepers by way of the nodes.
pub async fn announce(cluster: &ClusterConfig) -> Result<()> {
    let tell = async |seat| {
        let mut link = Link::to(cluster, &seat);
        // The second answer shows that the first call has been heeded.
        exchange(cluster, &mut link).await?;
        exchange(cluster, &mut link).await
    };
    let outcomes = join_all(known_seats(cluster).into_iter().map(tell)).await;
    outcomes.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}

async fn exchange(cluster: &ClusterConfig, link: &mut Link) -> Result<()> {
    let ours = cluster.latest_layout_number();
    let (theirs, later): (LayoutNumber, Option<Layout>) =
        link.call(&Call::LayoutAfter(ours), ANSWER_TIMEOUT).await?;
    later.into_iter().for_each(|layout| cluster.hear_of_layout(layout));
    if theirs < ours {
        link.tell(&Call::KeepLayout(cluster.latest_layout())).await?;
    }
    Ok(())
}
