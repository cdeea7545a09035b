//! The nodes, and what travels between them.

use base::Term;

use super::PRIMARIES;
use crate::{Address, Allegiance, Fetch, Fetched, MemberId, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Safekeeper(MemberId),
    Primary(usize),
    /// Asks for the latest position, and calls the roll as a gateway does.
    Analyst,
}

impl From<MemberId> for Node {
    fn from(member: MemberId) -> Node {
        Node::Safekeeper(member)
    }
}

/// A node, and for a primary which of its campaigns.
#[derive(Clone, Copy, Debug)]
pub struct Socket(pub Node, pub u64);

impl From<MemberId> for Socket {
    fn from(member: MemberId) -> Socket {
        Socket(member.into(), 0)
    }
}

impl From<Socket> for Address {
    fn from(Socket(node, campaign): Socket) -> Address {
        let number = match node {
            Node::Analyst => 0,
            Node::Primary(index) => 1 + index,
            Node::Safekeeper(member) => 1 + PRIMARIES + member.0,
        };
        Address(campaign << 8 | number as u64)
    }
}

impl From<Address> for Socket {
    fn from(Address(address): Address) -> Socket {
        let node = match usize::from(address as u8) {
            0 => Node::Analyst,
            number @ 1..=PRIMARIES => Node::Primary(number - 1),
            number => Node::Safekeeper(MemberId(number - 1 - PRIMARIES)),
        };
        Socket(node, address >> 8)
    }
}

#[derive(Clone, Debug)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    Fetch(Fetch),
    Fetched(Fetched),
    /// The term stands for the connection, since a gateway has new ones for each.
    RollCall(Term, u64),
    Present(Term, u64, Option<Allegiance>),
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Node,
    pub to: Node,
    /// If either end is a primary, which of its campaigns.
    pub campaign: u64,
    pub message: Message,
}

impl Packet {
    pub fn carries_log(&self) -> bool {
        matches!(&self.message, Message::Request(Request::Append(it)) if !it.bytes.is_empty())
    }
}
