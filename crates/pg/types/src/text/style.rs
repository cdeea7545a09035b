//! The settings of a session that change how values are printed and read.

use std::fmt;

use pgformat::Version;

use super::Encoding;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Style {
    pub dates: DateStyle,
    pub intervals: IntervalStyle,
    /// `extra_float_digits`, unless it is positive and so asks for the shortest exact digits.
    pub extra_float_digits: Option<i8>,
    pub escapes_bytes: bool,
    /// Of the wire alone. Text in a query is always UTF-8.
    pub encoding: Encoding,
    /// Of the PostgreSQL whose answers are to be given.
    pub version: Version,
}

impl Style {
    /// Whether it prints every value as a session with no settings does.
    pub fn is_plain(&self) -> bool {
        let dates = DateStyle { order: self.dates.order, ..DateStyle::default() };
        *self == Style { dates, encoding: self.encoding, version: self.version, ..Style::default() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DateStyle {
    pub format: DateFormat,
    pub order: DateOrder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display)]
pub enum DateFormat {
    #[default]
    #[strum(to_string = "ISO")]
    Iso,
    #[strum(to_string = "SQL")]
    Sql,
    Postgres,
    German,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "UPPERCASE")]
pub enum DateOrder {
    #[default]
    Mdy,
    Dmy,
    Ymd,
}

impl DateStyle {
    /// After `SET DateStyle`, which may name only one of the two parts. `None` if it is invalid.
    pub fn changed(self, setting: &str) -> Option<DateStyle> {
        fn settle<T: PartialEq + Copy>(part: &mut Option<T>, value: T) -> Option<()> {
            (*part.get_or_insert(value) == value).then_some(())
        }
        let (mut format, mut order) = (None, None);
        for word in setting.to_lowercase().split(',').map(str::trim) {
            match word {
                "iso" => settle(&mut format, DateFormat::Iso),
                "sql" => settle(&mut format, DateFormat::Sql),
                "german" => settle(&mut format, DateFormat::German),
                _ if word.starts_with("postgres") => settle(&mut format, DateFormat::Postgres),
                "ymd" => settle(&mut order, DateOrder::Ymd),
                _ if word == "dmy" || word.starts_with("euro") => {
                    settle(&mut order, DateOrder::Dmy)
                }
                _ if word == "mdy" || word == "us" || word.starts_with("noneuro") => {
                    settle(&mut order, DateOrder::Mdy)
                }
                _ => None,
            }?;
        }
        let implied = if format == Some(DateFormat::German) { DateOrder::Dmy } else { self.order };
        Some(DateStyle { format: format.unwrap_or(self.format), order: order.unwrap_or(implied) })
    }
}

impl fmt::Display for DateStyle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, {}", self.format, self.order)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    PostgresVerbose,
    SqlStandard,
    #[strum(to_string = "iso_8601")]
    Iso8601,
}
