//! Ranges, and the order of their bounds.

use std::cmp::Ordering;

use super::{held_value, take_part, trimmed};
use crate::text::{Quoting, parse, print_quoted, to_string};
use crate::time::{checked_date, is_finite_date};
use crate::{Error, PgType, Result, SqlState, Value, Zone};

/// Its lower and upper bound, unless it is empty.
#[derive(Clone, Debug, PartialEq)]
pub struct Range(pub Option<[Bound; 2]>);

#[derive(Clone, Debug, PartialEq)]
pub struct Bound {
    /// Null if there is no bound on this side.
    pub value: Value,
    pub is_inclusive: bool,
    pub is_lower: bool,
}

impl Bound {
    /// The place of one value, to compare with bounds.
    pub fn at(value: Value) -> Bound {
        Bound { value, is_inclusive: true, is_lower: true }
    }

    /// On which side of its value it lies, or without one, of all values.
    pub fn side(&self) -> Ordering {
        match (self.is_lower, self.value.is_null()) {
            _ if self.is_inclusive => Ordering::Equal,
            (true, true) | (false, false) => Ordering::Less,
            _ => Ordering::Greater,
        }
    }

    /// For the bounds of PostgreSQL's own ranges.
    pub fn compare(&self, other: &Bound) -> Ordering {
        let values = match (&self.value, &other.value) {
            (Value::Int4(a), Value::Int4(b)) => a.cmp(b),
            (Value::Int8(a), Value::Int8(b)) => a.cmp(b),
            (Value::Numeric(a), Value::Numeric(b)) => a.compare(b),
            (Value::Null, Value::Null) => Ordering::Equal,
            (Value::Null, _) => self.side(),
            _ => other.side().reverse(),
        };
        values.then(self.side().cmp(&other.side()))
    }

    /// The same bound of a discrete type, inclusive if it is the lower and otherwise not.
    fn make_canonical(&mut self, ty: &PgType) -> Result<()> {
        let overflow = || Error::out_of_range(&ty.to_string());
        self.value = match (&self.value, ty) {
            _ if self.is_inclusive == self.is_lower => return Ok(()),
            (Value::Int4(n), PgType::Int4) => Value::Int4(n.checked_add(1).ok_or_else(overflow)?),
            (Value::Int8(n), PgType::Int8) => Value::Int8(n.checked_add(1).ok_or_else(overflow)?),
            (Value::Int4(days), PgType::Date) if is_finite_date(*days) => {
                Value::Int4(checked_date(i64::from(*days) + 1)?)
            }
            _ => return Ok(()),
        };
        self.is_inclusive = self.is_lower;
        Ok(())
    }
}

impl Range {
    /// Of each bound, the value and whether it is inclusive.
    pub fn new(lower: (Value, bool), upper: (Value, bool)) -> Range {
        let bound = |(value, is_inclusive): (Value, bool), is_lower| Bound {
            is_inclusive: is_inclusive && !value.is_null(),
            value,
            is_lower,
        };
        Range(Some([bound(lower, true), bound(upper, false)]))
    }

    pub fn held(text: &str, bound: &PgType) -> Result<Range> {
        Range::read(text, |part| held_value(part, bound))
    }

    /// Those of a multirange.
    pub fn all_held(text: &str, bound: &PgType) -> Result<Vec<Range>> {
        let (mut ranges, mut rest) = (Vec::new(), text);
        while let Some(start) = rest.find(['[', '(']) {
            let whole = &rest[start..];
            rest = &whole[1..];
            take_part(&mut rest, &[')', ']']);
            rest = rest.get(1..).unwrap_or_default();
            ranges.push(Range::held(&whole[..whole.len() - rest.len()], bound)?);
        }
        Ok(ranges)
    }

    pub(super) fn parse(text: &str, bound: &PgType, zone: &Zone) -> Result<Range> {
        Range::read(text, |part| parse(part, bound, zone))
    }

    fn read(text: &str, value: impl Fn(&str) -> Result<Value>) -> Result<Range> {
        let whole = trimmed(text);
        if whole.eq_ignore_ascii_case("empty") {
            return Ok(Range(None));
        }
        let parts = || {
            let mut rest = whole.strip_prefix(['[', '('])?;
            let lower = take_part(&mut rest, &[',', ')', ']'])?;
            rest = rest.strip_prefix(',')?;
            let upper = take_part(&mut rest, &[',', ')', ']'])?;
            matches!(rest, "]" | ")").then_some([lower, upper])
        };
        let malformed =
            || SqlState::INVALID_TEXT.error(format!("malformed range literal: \"{text}\""));
        let [lower, upper] = parts()
            .ok_or_else(malformed)?
            .map(|part| part.map_or(Ok(Value::Null), |it| value(&it)));
        Ok(Range::new((lower?, whole.starts_with('[')), (upper?, whole.ends_with(']'))))
    }

    /// Checks one of PostgreSQL's own ranges, and gives it the form in which it is stored.
    pub fn canonical(self, ty: &PgType) -> Result<Range> {
        let Some([mut lower, mut upper]) = self.0 else { return Ok(self) };
        let is_bounded = !lower.value.is_null() && !upper.value.is_null();
        let at = |bound: &Bound| Bound::at(bound.value.clone());
        if is_bounded && at(&lower).compare(&at(&upper)).is_gt() {
            let message = "range lower bound must be less than or equal to range upper bound";
            return Err(SqlState::DATA_EXCEPTION.error(message));
        }
        if lower.compare(&upper).is_le() {
            lower.make_canonical(ty)?;
            upper.make_canonical(ty)?;
        }
        Ok(Range(lower.compare(&upper).is_le().then_some([lower, upper])))
    }

    pub fn print(&self, ty: &PgType, zone: &Zone) -> Result<String> {
        let Some([lower, upper]) = &self.0 else { return Ok("empty".to_owned()) };
        let mut out = String::from(if lower.is_inclusive { '[' } else { '(' });
        for (bound, after) in [(lower, ','), (upper, if upper.is_inclusive { ']' } else { ')' })] {
            if !bound.value.is_null() {
                print_quoted(&to_string(&bound.value, ty, zone)?, Quoting::Bound, &mut out);
            }
            out.push(after);
        }
        Ok(out)
    }
}
