//! The bucket alone holds the database, and no more of it than retention needs.

mod cache;
mod deletion;
mod old_disks;
mod past;
mod restore;
mod roster;
mod support;
