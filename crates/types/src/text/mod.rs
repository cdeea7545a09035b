//! PostgreSQL's text form of values.

mod float;
mod print;

pub use float::parse_float;
pub use print::{Quoting, print, print_hex, print_quoted, to_string};
