//! The bucket alone holds the database, and no more of it than retention needs.

mod backups;
mod branches;
mod cache;
mod deletion;
mod dry_runs;
mod exchanges;
mod fence;
mod forks;
mod manifests;
mod old_disks;
mod old_manifests;
mod outside;
mod owners;
mod past;
mod restore;
mod roster;
mod seaweed;
mod support;
mod unreadable;
