//! Asks the safekeepers, and not the primary, how far the log is committed.

use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use futures::{StreamExt, stream};
use node::ClusterConfig;
use quorum::{LatestPosition, Marks, MemberId, Poll, Reply, Request};
use tokio::time::{sleep, timeout};

use crate::Link;
use crate::protocol::{Call, group};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A committed position no earlier than any commit that was acknowledged before this call.
pub async fn committed_position(cluster: &ClusterConfig) -> Result<Lsn> {
    let group = group(cluster);
    let call = &Call::Quorum(Request::Poll(Poll { token: 0, marks: Marks::new(group) }));
    let polls = group.members().zip(Link::to_each(cluster)).map(|(member, link)| {
        let poll = move |(mut link, is_first): (Link, bool)| async move {
            if !is_first {
                sleep(POLL_INTERVAL).await;
            }
            let reply = link.call::<Reply>(call, GIVE_UP_AFTER).await.ok();
            Some(((member, reply), (link, false)))
        };
        stream::unfold((link, true), poll).boxed()
    });
    let replies: Vec<stream::BoxStream<'_, (MemberId, Option<Reply>)>> = polls.collect();
    let mut replies = stream::select_all(replies);

    let mut latest = LatestPosition::new(group);
    let answer = async {
        loop {
            if let (member, Some(Reply::Report(report))) = replies.next().await?
                && let Some(position) = latest.add(member, &report)
            {
                return Some(position);
            }
        }
    };
    timeout(GIVE_UP_AFTER, answer).await.ok().flatten().context(
        "cannot tell how far the log is committed: that takes a majority of the safekeepers, \
         and after a crash a primary",
    )
}
