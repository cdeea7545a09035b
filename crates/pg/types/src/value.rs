//! One value of any type: the slow but general way in and out of Arrow.

use serde::{Deserialize, Serialize};

use crate::{Error, Interval, Numeric, Result, TimeTz};

/// A value by its representation. What it means is in its [`crate::PgType`].
///
/// `==` is identity, not SQL's equality: NaN is itself, and 0 is not -0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    Int2(i16),
    /// Also a date.
    Int4(i32),
    /// Also a time or a timestamp.
    Int8(i64),
    /// Also an enum's label.
    Oid(u32),
    Float4(f32),
    Float8(f64),
    Numeric(Numeric),
    /// Any type that is held as text.
    Text(String),
    /// `bytea`, or an opaque type.
    Bytes(Vec<u8>),
    Uuid([u8; 16]),
    Interval(Interval),
    TimeTz(TimeTz),
    Array(Array),
    Record(Vec<Value>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Array {
    /// Outermost first. An empty array has none.
    pub dimensions: Vec<Dimension>,
    /// In row-major order.
    pub elements: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimension {
    pub length: i32,
    pub lower_bound: i32,
}

impl PartialEq for Value {
    fn eq(&self, other: &Value) -> bool {
        use Value::*;
        match (self, other) {
            (Null, Null) => true,
            (Bool(a), Bool(b)) => a == b,
            (Int2(a), Int2(b)) => a == b,
            (Int4(a), Int4(b)) => a == b,
            (Int8(a), Int8(b)) => a == b,
            (Oid(a), Oid(b)) => a == b,
            (Float4(a), Float4(b)) => a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan(),
            (Float8(a), Float8(b)) => a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan(),
            (Numeric(a), Numeric(b)) => a == b,
            (Text(a), Text(b)) => a == b,
            (Bytes(a), Bytes(b)) => a == b,
            (Uuid(a), Uuid(b)) => a == b,
            (Interval(a), Interval(b)) => a == b,
            (TimeTz(a), TimeTz(b)) => a == b,
            (Array(a), Array(b)) => a == b,
            (Record(a), Record(b)) => a == b,
            _ => false,
        }
    }
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// The bytes that stand for an array or a record in an Arrow column.
    pub fn pack(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every value can be written to a vector")
    }

    pub fn unpack(bytes: &[u8]) -> Result<Value> {
        postcard::from_bytes(bytes)
            .map_err(|error| Error::internal(format!("a packed value is damaged: {error}")))
    }
}

impl Array {
    /// An array of one dimension that starts at 1.
    pub fn list(elements: Vec<Value>) -> Array {
        let dimension = Dimension { length: elements.len() as i32, lower_bound: 1 };
        Array { dimensions: if elements.is_empty() { vec![] } else { vec![dimension] }, elements }
    }

    /// Whether its elements alone tell what it is.
    pub fn is_list(&self) -> bool {
        matches!(self.dimensions[..], [] | [Dimension { lower_bound: 1, .. }])
    }
}
