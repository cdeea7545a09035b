//! A primary's process, around the real candidate and leader.

use base::Term;
use bytes::Bytes;

use super::Record;
use super::checker::Checker;
use super::packets::{Message, Socket};
use crate::{Candidate, Leader, MemberId, Obstacle, Reply, Roster, Time, Tip};

pub enum Role {
    Down,
    Candidate(Box<Candidate>),
    Leader(Box<Leader>),
}

pub struct Primary {
    /// Each campaign has connections of its own, so replies to an earlier one are lost.
    pub campaign: u64,
    pub role: Role,
    /// The roster that the last reply was counted by.
    pub counted_by: Roster,
    /// The round that each read waits for, and the newest term when it came.
    pub reads: Vec<(Time, Term)>,
}

impl Primary {
    pub fn leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            Role::Down | Role::Candidate(_) => None,
        }
    }

    /// Gives the leader if this reply wins the election.
    pub fn receive(&mut self, now: Time, from: MemberId, reply: Reply) -> Option<&Leader> {
        match &mut self.role {
            Role::Down => None,
            Role::Leader(leader) => {
                self.counted_by = leader.known().roster.clone();
                leader.reply(now, from, reply);
                None
            }
            Role::Candidate(candidate) => {
                self.role = Role::Leader(Box::new(candidate.reply(now, from, reply)?));
                self.leader()
            }
        }
    }

    pub fn append(&mut self, checker: &mut Checker) -> Option<Record> {
        let Role::Leader(leader) = &mut self.role else { return None };
        let record = (leader.term().0 << 32 | leader.end().0).to_be_bytes();
        (!leader.is_deposed()).then(|| {
            leader.append(Bytes::copy_from_slice(&record));
            checker.appended(leader.term(), record);
            record
        })
    }

    pub fn ask_archive(&mut self, now: Time, archived: Tip) {
        if let Role::Candidate(candidate) = &mut self.role
            && let Some(Obstacle::Unchecked(inquiry)) = candidate.obstacle(now)
        {
            candidate.witness_consumed(archived.term, archived.end);
            candidate.note_checked(inquiry);
        }
    }

    /// A candidate asks every machine, members or not.
    pub fn requests(&mut self, now: Time, machines: usize) -> Vec<(Socket, Message)> {
        let mut requests = Vec::new();
        for member in (0..machines).map(MemberId) {
            while let Some(request) = match &mut self.role {
                Role::Down => None,
                Role::Candidate(candidate) => candidate.next_request(now, member),
                Role::Leader(leader) => leader.next_request(now, member),
            } {
                assert!(requests.len() < 10_000, "its requests do not end");
                requests.push((member.into(), Message::Request(request)));
            }
        }
        requests
    }
}
