//! PostgreSQL's text form of values.

mod float;
mod json;
mod parse;
mod print;

pub use float::parse_float;
pub use json::Json;
pub use parse::parse;
pub(crate) use parse::parse_array;
pub use print::{Quoting, print, print_hex, print_quoted, to_string};
