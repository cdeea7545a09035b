//! The bucket alone holds the database, and no more of it than retention needs.

mod cache;
mod deletion;
mod past;
mod restore;
mod support;
