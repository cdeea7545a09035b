//! What every Tidemark process needs, whatever its role.

pub mod access;
pub mod admin;
pub mod alarm;
pub mod bucket;
pub mod clock;
pub mod config;
pub mod container;
pub mod cores;
pub mod deed;
pub mod disk;
pub mod feedback;
pub mod genesis;
pub mod hba;
pub mod holders;
pub mod http;
pub mod lending;
pub mod logs;
pub mod memory;
pub mod postgres;
pub mod processes;
pub mod roles_lease;
pub mod roster;
pub mod service;
pub mod shards;
pub mod slots;
pub mod spares;
pub mod sql;
pub mod testimony;
pub mod threads;
pub mod vitals;
pub mod waits;
pub mod worker;

pub use admin::{State, Status};
pub use config::{ClusterConfig, Member, NodeConfig, Role};
pub use shards::Shards;
pub use wire::{Caller, Secret, Stream, Tls, caller, guesses, lobby, tls};
