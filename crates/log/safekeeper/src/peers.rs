//! A safekeeper's calls to the others. Each kind has at most one call under way to each peer.

use anyhow::{Result, ensure};
use futures::FutureExt;
use logclient::protocol::{ANSWER_TIMEOUT, Call, LogCall, member_id};
use logclient::{Directory, Link};
use node::NodeConfig;
use pgformat::wal::SEGMENT_BYTES;
use quorum::{Fetch, Fetched, MemberId, Offer, Poll};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::engine::Event;

/// A call that a busy peer has not been given yet is replaced by the next.
pub struct Peers {
    directory: Directory,
    polls: watch::Sender<Option<Poll>>,
    fetches: watch::Sender<Option<(MemberId, Fetch)>>,
}

impl Peers {
    pub fn start(
        config: &NodeConfig,
        events: &mpsc::Sender<Event>,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Peers {
        let (me, directory) = (member_id(&config.name), Directory::of(&config.cluster));
        let (polls, fetches) = (watch::Sender::new(None), watch::Sender::new(None));
        let (inbox, answers) = (polls.subscribe(), events.clone());
        let polling = move |link| keep_polling(me, link, inbox.clone(), answers.clone());
        tasks.spawn(directory.clone().with_each(polling).map(Ok));
        let (inbox, answers) = (fetches.subscribe(), events.clone());
        let fetching = move |link| keep_fetching(link, inbox.clone(), answers.clone());
        tasks.spawn(directory.clone().with_each(fetching).map(Ok));
        Peers { directory, polls, fetches }
    }

    pub fn poll(&self, poll: Poll) {
        self.directory.learn(&poll.known.roster);
        self.polls.send_replace(Some(poll));
    }

    pub fn fetch(&self, peer: MemberId, fetch: Fetch) {
        self.fetches.send_replace(Some((peer, fetch)));
    }
}

async fn keep_polling(
    me: MemberId,
    mut link: Link,
    mut polls: watch::Receiver<Option<Poll>>,
    events: mpsc::Sender<Event>,
) {
    let peer = link.seat().id;
    while peer != me && polls.changed().await.is_ok() {
        let Some(Poll { token, known }) = polls.borrow_and_update().clone() else { continue };
        if let Ok(report) = link.poll(token, known).await {
            events.send(Event::Polled(peer, report)).await.ok();
        }
    }
}

async fn keep_fetching(
    mut link: Link,
    mut fetches: watch::Receiver<Option<(MemberId, Fetch)>>,
    events: mpsc::Sender<Event>,
) {
    let peer = link.seat().id;
    while fetches.changed().await.is_ok() {
        let latest = fetches.borrow_and_update().clone();
        let Some((_, asked)) = latest.filter(|(donor, _)| *donor == peer) else { continue };
        let term = asked.history.leader_term();
        let mut answer = fetch(&mut link, asked).await;
        loop {
            let fetched = answer.unwrap_or(Fetched { term, offer: Offer::Nothing });
            let has_more = matches!(fetched.offer, Offer::Log { more: true, .. });
            events.send(Event::Fetched(peer, fetched)).await.ok();
            if !has_more {
                break;
            }
            answer = next_piece(&mut link).await;
        }
    }
}

pub async fn fetch(link: &mut Link, fetch: Fetch) -> Result<Fetched> {
    checked(link.call(&Call::Log(LogCall::Fetch(fetch)), ANSWER_TIMEOUT).await?)
}

pub async fn next_piece(link: &mut Link) -> Result<Fetched> {
    checked(link.next_answer(ANSWER_TIMEOUT).await?)
}

fn checked(fetched: Fetched) -> Result<Fetched> {
    if let Offer::Trimmed { start, preamble } = &fetched.offer {
        ensure!(preamble.len() as u64 == start.end.0 % SEGMENT_BYTES, "the preamble does not fit");
    }
    Ok(fetched)
}
