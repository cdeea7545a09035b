//! The value of `tidemark.read_at`.

use std::fmt;

use base::Lsn;
use pgformat::state::Timestamp;
use types::time::Zone;
use types::{PgType, Value, text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Latest,
    Available,
    Exactly(Lsn),
    /// Just before the first commit after it.
    AtTime(Timestamp),
}

impl Choice {
    /// A time that names no zone is in `zone`.
    pub fn parse(text: &str, zone: &Zone) -> Option<Choice> {
        let time = || match text::parse(text, &PgType::TIMESTAMPTZ, zone) {
            Ok(Value::Int8(micros)) => Some(Choice::AtTime(Timestamp(micros))),
            _ => None,
        };
        match text.to_ascii_lowercase().as_str() {
            "latest" => Some(Choice::Latest),
            "available" => Some(Choice::Available),
            _ => text.parse().ok().map(Choice::Exactly).or_else(time),
        }
    }
}

/// It parses to the same in any zone.
impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Choice::Latest => f.write_str("latest"),
            Choice::Available => f.write_str("available"),
            Choice::Exactly(position) => position.fmt(f),
            Choice::AtTime(Timestamp(micros)) => {
                let (time, ty) = (Value::Int8(micros), PgType::TIMESTAMPTZ);
                f.write_str(&text::to_string(&time, &ty, &Zone::utc()).map_err(|_| fmt::Error)?)
            }
        }
    }
}
