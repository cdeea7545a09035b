//! The bucket alone holds the database, and no more of it than retention needs.

mod cache;
mod deletion;
mod exchanges;
mod forks;
mod manifests;
mod old_disks;
mod owners;
mod past;
mod restore;
mod roster;
mod support;
mod unreadable;
