//! Runs a stock PostgreSQL under the shim, from nothing, at any position: its settings, its directory, its
//! process, and the service that answers its cache misses.
//!
//! A primary, a read replica, `rows-at` and a query node's row store all start theirs here.

mod directory;
mod door;
mod pages;
mod rows_at;
mod server;
pub mod settings;
mod standby;
pub mod stored;
pub mod stream;

pub use directory::Directory;
pub use pages::FETCH_SECONDS;
pub use rows_at::{PrivateRows, RowsAt, rows_at};
pub use server::{Server, StartError, unix_seconds};
pub use settings::Settings;
pub use standby::Standby;
