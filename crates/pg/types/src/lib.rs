//! PostgreSQL's types and values, and their form in Arrow. Pure.
//!
//! Every value that PostgreSQL can store has an exact form here, and the common types have one
//! that Arrow's own kernels compare in PostgreSQL's order. [`PgType`] lists the forms.

pub mod added;
pub mod binary;
mod column;
pub mod definitions;
pub mod disk;
mod error;
pub mod named;
mod numeric;
pub mod objects;
mod pg_type;
mod sharing;
pub mod text;
pub mod time;
mod value;

pub use column::ColumnBuilder;
pub use definitions::{Collation, Definitions};
pub use error::{Error, Result, SqlState};
pub use named::NamedType;
pub use numeric::{DECIMAL_NAN, Numeric, Rounding, big_power_of_ten};
pub use pg_type::{ArrayType, EnumType, NumericShape, PgType};
pub use pgformat::Version;
pub use sharing::share;
pub use time::{Interval, TimeTz, Zone};
pub use value::{Array, Dimension, Value};

/// White space as C's `isspace` has it, which is what PostgreSQL's input functions skip.
pub fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}
