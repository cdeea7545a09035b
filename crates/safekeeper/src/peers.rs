//! A safekeeper's calls to the others. Each kind has at most one call under way to each peer.

use anyhow::{Result, ensure};
use logclient::Link;
use logclient::protocol::{ANSWER_TIMEOUT, Call, LogCall, group};
use node::ClusterConfig;
use pgformat::wal::SEGMENT_BYTES;
use quorum::{Fetch, Fetched, MemberId, Offer, Poll, Reply, Request};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::engine::Event;

pub struct Peers {
    polls: Vec<mpsc::Sender<Poll>>,
    fetches: Vec<mpsc::Sender<Fetch>>,
}

impl Peers {
    pub fn start(
        cluster: &ClusterConfig,
        events: &mpsc::Sender<Event>,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Peers {
        let mut peers = Peers { polls: Vec::new(), fetches: Vec::new() };
        let links = Link::to_each(cluster).into_iter().zip(Link::to_each(cluster));
        for (peer, (poll_link, fetch_link)) in group(cluster).members().zip(links) {
            let (polls, inbox) = mpsc::channel(1);
            tasks.spawn(keep_polling(peer, poll_link, inbox, events.clone()));
            peers.polls.push(polls);
            let (fetches, inbox) = mpsc::channel(1);
            tasks.spawn(keep_fetching(peer, fetch_link, inbox, events.clone()));
            peers.fetches.push(fetches);
        }
        peers
    }

    /// Dropped if the peer is busy. The acceptor asks again.
    pub fn poll(&self, peer: MemberId, poll: Poll) {
        self.polls[peer.0].try_send(poll).ok();
    }

    /// Dropped if the peer is busy. The acceptor asks again.
    pub fn fetch(&self, peer: MemberId, fetch: Fetch) {
        self.fetches[peer.0].try_send(fetch).ok();
    }
}

async fn keep_polling(
    peer: MemberId,
    mut link: Link,
    mut polls: mpsc::Receiver<Poll>,
    events: mpsc::Sender<Event>,
) -> Result<()> {
    while let Some(poll) = polls.recv().await {
        let call = Call::Quorum(Request::Poll(poll));
        if let Ok(Reply::Report(report)) = link.call(&call, ANSWER_TIMEOUT).await {
            events.send(Event::Polled(peer, report)).await.ok();
        }
    }
    // The engine has ended, and it is the one to say why.
    std::future::pending().await
}

async fn keep_fetching(
    peer: MemberId,
    mut link: Link,
    mut fetches: mpsc::Receiver<Fetch>,
    events: mpsc::Sender<Event>,
) -> Result<()> {
    while let Some(asked) = fetches.recv().await {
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
    std::future::pending().await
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
