//! What an operator does with a cluster: watching it, and getting data in and out.

mod authority;
mod deploying;
mod examples;
mod first_format;
mod following;
mod formats;
mod importing;
mod reference;
mod released;
mod strain;
mod trouble;
mod watching;
