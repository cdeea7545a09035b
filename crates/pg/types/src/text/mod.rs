//! PostgreSQL's text form of values.

mod encoding;
mod float;
mod json;
mod parse;
mod print;
mod print_time;
mod style;

pub use encoding::Encoding;
pub use float::parse_float;
pub use json::Json;
pub use parse::{hexadecimal as parse_hex, parse, plain_numeral};
pub(crate) use parse::{parse_array, parse_printed_time};
pub use print::{Quoting, print, print_hex, print_quoted, to_string};
pub use style::{DateFormat, DateOrder, DateStyle, IntervalStyle, Style};
