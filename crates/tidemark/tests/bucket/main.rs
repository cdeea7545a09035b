//! The bucket alone holds the database, and no more of it than retention needs.

mod restore;
mod support;
