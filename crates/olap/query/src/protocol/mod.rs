//! PostgreSQL's wire protocol, version 3: the messages, and the proof of a password.

pub mod arrival;
pub mod backend;
pub mod frontend;
pub mod scram;
