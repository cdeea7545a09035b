//! A safekeeper's process and disk, around the real acceptor.

use base::{LogEnd, Lsn};
use bytes::Bytes;

use super::checker::Checker;
use super::packets::{Message, Node, Socket};
use super::{FIRST_RECORD, RECORD_BYTES, TIMING, offset, whole_records};
use crate::{
    Acceptor, Effect, Fetch, Fetched, Imprint, Mark, Marks, MemberId, Offer, Poll, Recall,
    Recovered, Reply, Request, Roster, Saved, Time,
};

const FETCH_BYTES_MAX: usize = 8 * RECORD_BYTES;
const FETCH_PIECE_BYTES: usize = 44;

#[derive(Clone)]
pub struct Disk {
    pub saved: Saved,
    /// Indexed by position. What lies before `start` is trimmed, and zero.
    pub log: Vec<u8>,
    pub start: LogEnd,
    synced: usize,
    /// The commit position and the marks, as last written and as last synced.
    noted: (Lsn, Marks),
    noted_and_synced: (Lsn, Marks),
}

impl Disk {
    pub fn formatted(roster: Roster) -> Disk {
        Disk::new(Saved::founder(roster), FIRST_RECORD.to_vec())
    }

    pub fn empty() -> Disk {
        Disk::new(Saved::wiped(), Vec::new())
    }

    fn new(saved: Saved, log: Vec<u8>) -> Disk {
        let noted = (Lsn(log.len() as u64), saved.known.marks.clone());
        let (start, synced) = (LogEnd::default(), log.len());
        Disk { saved, log, start, synced, noted_and_synced: noted.clone(), noted }
    }

    pub fn has_synced(&self, log: &[u8]) -> bool {
        let start = offset(self.start.end).min(log.len());
        self.log[..self.synced].get(start..log.len()) == Some(&log[start..])
    }

    /// No mark that was given while the disk was in this state is higher.
    pub fn mark_at_most(&self) -> Mark {
        let Saved { incarnation, promised, .. } = self.saved;
        let roster = self.saved.known.roster.edition();
        Mark { incarnation, promised, flushed: Lsn(self.log.len() as u64), roster }
    }

    /// Of what was not synced, only the first `lucky_bytes` of the log survive.
    pub fn lose_power(&mut self, lucky_bytes: usize) {
        self.log.truncate(self.synced + lucky_bytes);
        self.noted = self.noted_and_synced.clone();
    }

    pub fn sync_notes(&mut self) {
        self.noted_and_synced = self.noted.clone();
    }

    pub fn trim(&mut self, start: LogEnd) {
        if start.end > self.start.end {
            self.log.resize(self.log.len().max(offset(start.end)), 0);
            self.log[..offset(start.end)].fill(0);
            (self.start, self.synced) = (start, self.synced.max(offset(start.end)));
        }
    }

    fn truncate(&mut self, end: LogEnd) {
        self.log.truncate(offset(end.end));
        self.synced = self.log.len();
    }
}

pub struct Safekeeper {
    pub id: MemberId,
    /// Whom it asks while it has no roster.
    contacts: Vec<MemberId>,
    pub disk: Disk,
    pub acceptor: Option<Acceptor>,
    /// In the machine's memory.
    pub imprint: Option<Imprint>,
    pub has_lost_a_disk: bool,
    /// Its disk has gone back, and it has not caught up since.
    pub has_gone_back: bool,
    /// If set, the power fails after so many more writes, in the middle of whatever they are for.
    pub writes_left: Option<u32>,
    pub outbox: Vec<(Socket, Message)>,
}

impl Safekeeper {
    pub fn new(founders: &Roster, id: MemberId) -> Safekeeper {
        let is_founder = founders.duty(id).is_some();
        let disk = if is_founder { Disk::formatted(founders.clone()) } else { Disk::empty() };
        Safekeeper {
            id,
            contacts: founders.members().collect(),
            imprint: Some(Imprint::of(&disk.saved, Lsn(disk.log.len() as u64))),
            has_gone_back: false,
            disk,
            acceptor: None,
            has_lost_a_disk: false,
            writes_left: None,
            outbox: Vec::new(),
        }
    }

    pub fn start(&mut self, run: u64, now: Time) {
        let flushed = whole_records(self.disk.log.len());
        self.disk.truncate(flushed);
        let (commit, marks) = self.disk.noted.clone();
        let (saved, commit) = (self.disk.saved.clone(), commit.max(self.disk.start.end));
        let recovered = Recovered { saved, flushed, commit, marks, imprint: self.imprint };
        self.acceptor = Some(Acceptor::new(TIMING, self.id, run, recovered, now));
        self.writes_left = None;
    }

    pub fn receive(&mut self, now: Time, from: Socket, message: Message, checker: &Checker) {
        let Some(acceptor) = &mut self.acceptor else { return };
        match (from.0, message) {
            (_, Message::Request(request)) => acceptor.request(now, from.into(), request),
            (_, Message::Fetch(fetch)) => self.answer_fetch(from, &fetch),
            (Node::Safekeeper(peer), Message::Fetched(it)) => acceptor.fetched(now, peer, it),
            (Node::Safekeeper(peer), Message::Reply(Reply::Report(it))) => {
                acceptor.polled(peer, it)
            }
            (_, other) => unreachable!("{other:?}"),
        }
        self.carry_out_effects(checker);
    }

    pub fn sync(&mut self, now: Time, checker: &Checker) {
        self.carry_out_effects(checker);
        let (Some(acceptor), disk) = (&mut self.acceptor, &mut self.disk) else { return };
        disk.synced = disk.log.len();
        acceptor.synced(now, whole_records(disk.synced), Lsn(disk.synced as u64));
        disk.noted = (acceptor.commit(), acceptor.known().marks.clone());
        let followed = disk.saved.history.leader_term();
        checker.holds(followed, &disk.log, disk.start.end, acceptor.commit());
        self.carry_out_effects(checker);
        self.has_gone_back &= self.acceptor.as_ref().is_none_or(|it| it.recall() != Recall::Sure);
    }

    fn carry_out_effects(&mut self, checker: &Checker) {
        for effect in self.acceptor.as_mut().map(Acceptor::take_effects).unwrap_or_default() {
            let (to, message) = match effect {
                Effect::Reply(to, reply) => (to.into(), Message::Reply(reply)),
                Effect::Poll(poll) => {
                    self.poll_peers(&poll);
                    continue;
                }
                Effect::Fetch(peer, fetch) => (peer.into(), Message::Fetch(fetch)),
                Effect::Warn(_) => continue,
                Effect::Remember(imprint) => {
                    self.imprint = imprint;
                    continue;
                }
                _ if self.writes_left == Some(0) => {
                    self.acceptor = None;
                    return self.disk.lose_power(0);
                }
                write => {
                    self.writes_left = self.writes_left.map(|left| left - 1);
                    self.write(write, checker);
                    continue;
                }
            };
            self.outbox.push((to, message));
        }
    }

    fn poll_peers(&mut self, poll: &Poll) {
        let members: Vec<_> = poll.known.roster.members().collect();
        let peers = if members.is_empty() { &self.contacts } else { &members };
        for peer in peers.iter().filter(|peer| **peer != self.id) {
            self.outbox.push(((*peer).into(), Message::Request(Request::Poll(poll.clone()))));
        }
    }

    fn write(&mut self, effect: Effect, checker: &Checker) {
        let disk = &mut self.disk;
        match effect {
            Effect::Save(saved) => disk.saved = saved,
            Effect::Append { start, bytes } => {
                assert_eq!(offset(start), disk.log.len(), "an append does not continue the log");
                disk.log.extend_from_slice(&bytes);
            }
            Effect::Truncate(end) => {
                checker.cuts(disk.saved.promised, &disk.log[..disk.synced], end.end);
                disk.truncate(end);
            }
            Effect::Restart { start, .. } => {
                disk.trim(start);
                disk.truncate(start);
            }
            other => unreachable!("{other:?}"),
        }
    }

    fn answer_fetch(&mut self, peer: Socket, fetch: &Fetch) {
        let (Some(acceptor), disk) = (&self.acceptor, &self.disk) else { return };
        let until = acceptor.history().fetchable_by(&fetch.history, acceptor.flushed());
        let (from, term) = (fetch.from.end, fetch.history.leader_term());
        let mut offer = |offer| self.outbox.push((peer, Message::Fetched(Fetched { term, offer })));
        if from >= until || disk.start.end > until {
            return offer(Offer::Nothing);
        }
        if from < disk.start.end {
            return offer(Offer::Trimmed { start: disk.start, preamble: Bytes::new() });
        }
        let end = offset(until).min(offset(from) + FETCH_BYTES_MAX);
        for at in (offset(from)..end).step_by(FETCH_PIECE_BYTES) {
            let piece = &disk.log[at..end.min(at + FETCH_PIECE_BYTES)];
            let (bytes, more) = (Bytes::copy_from_slice(piece), at + piece.len() < end);
            offer(Offer::Log { start: Lsn(at as u64), bytes, more });
        }
    }
}
