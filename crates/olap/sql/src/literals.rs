//! Literals whose value goes by when they are read, and under which settings.
//!
//! PostgreSQL keeps such a value with a prepared statement or a function, and reads it anew after changes that
//! cannot all be seen from here. So a query is answered only if every reading that it might go by gives one value.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use types::named::{Kind, Money};
use types::{Error, PgType, Result, Value, Zone};

use crate::Session;
use crate::plan::{Op, Scalar};

const MONETARY: &str = "lc_monetary";
const CLOCK_WORDS: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];
/// The shim's `visitors.c` begins its refusal in the same way.
const CHANGED: &str = "a literal that has changed its meaning since its statement was prepared";

/// All that a literal's value goes by, of what an analyst can change.
#[derive(Clone, Debug, PartialEq)]
pub struct Occasion {
    /// With `DateStyle` and `IntervalStyle`.
    zone: Zone,
    monetary: String,
    /// What `'now'` is.
    pub clock: i64,
}

impl Occasion {
    pub(crate) fn new(session: &Session, clock: i64) -> Occasion {
        let monetary = session.settings.get(MONETARY).map_or("C", String::as_str).to_owned();
        Occasion { zone: session.zone.clone(), monetary, clock }
    }

    pub fn settings(&self) -> [(&'static str, String); 4] {
        [
            ("timezone", self.zone.name().to_owned()),
            ("datestyle", self.zone.style.dates.to_string()),
            ("intervalstyle", self.zone.style.intervals.to_string()),
            (MONETARY, self.monetary.clone()),
        ]
    }

    pub(crate) fn has_settings_of(&self, other: &Occasion) -> bool {
        self.zone == other.zone && self.monetary == other.monetary
    }

    /// One to read literals in, and for nothing else.
    pub(crate) fn session(&self) -> Session {
        Session { zone: self.zone.clone(), transaction_start: self.clock, ..Session::default() }
    }

    /// Whether the engine reads that type as PostgreSQL did then.
    pub(crate) fn can_read(&self, ty: &PgType) -> bool {
        Money::is_as_in(&self.monetary) || !ty.has_part(&|it| *it.kind() == Kind::Money)
    }
}

/// How a run of a statement reads the literals of its own text.
#[derive(Clone, Debug)]
pub struct Readings {
    /// The one whose values it takes.
    pub present: Occasion,
    /// Those that must give the same.
    pub earlier: Vec<Occasion>,
}

/// A literal in a function's body, as one call has read it.
pub struct FunctionLiteral {
    /// Its type's oid and modifier, and its text, with spaces between them.
    pub written: String,
    /// Its numbers, with commas between them. The shim's `literals.c` writes both in the same way.
    pub value: String,
}

impl FunctionLiteral {
    /// `None` for a value that is not just a few numbers.
    pub(crate) fn new(text: &str, ty: &PgType, value: &Value) -> Option<FunctionLiteral> {
        let value = match value {
            Value::Int4(number) => number.to_string(),
            Value::Int8(number) => number.to_string(),
            Value::Interval(it) => format!("{},{},{}", it.months, it.days, it.micros),
            _ => return None,
        };
        let modifier = if let PgType::Interval(_) = ty { ty.modifier() } else { -1 };
        Some(FunctionLiteral { written: format!("{} {modifier} {text}", ty.oid()), value })
    }
}

/// The value that each literal of users' functions has had, or `None` once it has had two. All copies share them.
#[derive(Clone, Debug, Default)]
pub struct FunctionLiterals(Arc<Mutex<BTreeMap<String, Option<String>>>>);

impl FunctionLiterals {
    /// Notes a reading, and tells whether all have given that value.
    pub(crate) fn agree_with(&self, FunctionLiteral { written, value }: &FunctionLiteral) -> bool {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let known = all.entry(written.clone()).or_insert_with(|| Some(value.clone()));
        known.take_if(|it| it != value);
        known.is_some()
    }
}

impl Session {
    /// For a literal of a function that PostgreSQL keeps for the whole session.
    pub fn note_function_literal(&self, literal: &FunctionLiteral) -> Result<()> {
        self.function_literals.agree_with(literal).then_some(()).ok_or_else(|| {
            Error::unsupported(
                "a function's literal that has changed its meaning since the session first used it, as under \
                 another time zone (connect again, or write its offset, now() or current_date),",
            )
        })
    }
}

/// Whether a literal of this type may go by its [`Occasion`].
pub(crate) fn goes_by_occasion(ty: &PgType) -> bool {
    use PgType::*;
    ty.has_part(&|part| {
        matches!(part, Date | Time(_) | TimeTz(_) | Timestamp(_) | Timestamptz(_) | Interval(_))
            || *part.kind() == Kind::Money
    })
}

pub fn may_name_the_clock(literal: &str) -> bool {
    let literal = literal.to_ascii_lowercase().replace(['"', '\\'], "");
    CLOCK_WORDS.iter().any(|word| literal.contains(word))
}

pub fn changed_meaning() -> Error {
    Error::unsupported(format!(
        "{CHANGED}, as under another time zone (prepare it again, or write its offset, now() or current_date),"
    ))
}

/// Whether some part of it may make text of a value that `extra_float_digits` or `bytea_output` governs.
pub(crate) fn may_print_by_style(scalar: &Scalar) -> bool {
    use PgType::*;
    let is_styled = |ty: &PgType| matches!(ty, Float4 | Float8 | Bytea | Printed(_));
    let is_text =
        |ty: &PgType| matches!(ty, Text | Varchar(_) | Bpchar(_) | Name | Char | Json | Jsonb);
    scalar.any(&mut |part| match part.op {
        Op::Call(_) => {
            part.ty.has_part(&is_text) && part.args.iter().any(|it| it.ty.has_part(&is_styled))
        }
        Op::Inlined(_) | Op::Subquery(_) => true,
        _ => false,
    })
}

pub(crate) fn changed_style() -> Error {
    Error::unsupported(format!(
        "{CHANGED}, by extra_float_digits or bytea_output (prepare it again),"
    ))
}

/// Whether the statement is answered once it is prepared again.
pub fn is_changed_meaning(error: &Error) -> bool {
    error.code == types::SqlState::FEATURE_NOT_SUPPORTED && error.message.starts_with(CHANGED)
}
