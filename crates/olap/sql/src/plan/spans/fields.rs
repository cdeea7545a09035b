//! Spans from tests of a number or a text that is read off a moment, such as its year.
//!
//! Such a field only rises or only falls with time, so the test is simply tried, by bisection.

use types::time::MICROS_PER_DAY;
use types::{PgType, Value, Zone};

use super::moments::{self, SAFE, is_moment, text};
use super::{Span, Spans, Test, first_passing};
use crate::Session;
use crate::functions::cast::WIDEN;
use crate::functions::datetime::{Unit, truncate};
use crate::plan::{Column, Comparison, Op, Scalar, fold::fold};

/// In years of four digits, what they print sorts by its bytes as the days do.
const ORDERED_TEMPLATES: [&str; 6] =
    ["YYYY", "YYYY-MM", "YYYY-MM-DD", "YYYYMM", "YYYYMMDD", "YYYY/MM/DD"];
/// For each field. Each costs some tens of evaluations.
const BISECTIONS_MAX: usize = 32;

pub struct Field<'a> {
    test: Test<'a>,
    /// What the field is read off.
    moment: &'a Scalar,
    course: Course,
}

/// The finer come later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Course {
    /// It follows the moment itself, whatever the zone.
    Elapsed,
    /// It follows the date on the session's clocks, as the others do.
    Endless,
    /// It starts again each year.
    Yearly,
    Monthly,
}

impl<'a> Field<'a> {
    pub fn tested_by(condition: &'a Scalar) -> Option<Field<'a>> {
        let test = Test::of(condition)?;
        let (moment, course) = reading(test.subject)?;
        Some(Field { test, moment, course })
    }

    /// The moments within a span that pass, if the field keeps its direction all through it.
    fn passing(&self, (low, high): Span, in_utc: &Session) -> Option<Vec<Span>> {
        use Comparison::*;
        let is_date = self.moment.ty == PgType::Date;
        let grain = if self.course == Course::Elapsed && !is_date { 1 } else { MICROS_PER_DAY };
        let (first, last) = (low.div_euclid(grain), high.div_euclid(grain));
        let where_it_is = |comparison, constant: &Scalar| {
            let holds = |at: i64| {
                let value = if is_date { Value::Int4(at as i32) } else { Value::Int8(at * grain) };
                let moment = Scalar::constant(value, self.moment.ty.clone());
                let mut test = self.test.subject.clone().compare(comparison, constant.clone());
                test.replace(&mut |part| (part == self.moment).then(|| moment.clone()));
                fold(&mut test, in_utc).ok()?;
                match test.value()? {
                    Value::Bool(holds) => Some(*holds),
                    _ => None,
                }
            };
            // A conversion that overflows at neither end does so nowhere between them.
            let at_last = holds(last)?;
            let change = first_passing((first, last), |at| Some(holds(at)? == at_last))?;
            let (from, to) = if at_last { (change, last) } else { (first, change - 1) };
            Some((from * grain, (to + 1) * grain - 1))
        };
        let of_constant = |constant| match self.test.comparison {
            Equal => {
                let a = where_it_is(GreaterOrEqual, constant)?;
                where_it_is(LessOrEqual, constant).map(|b| (a.0.max(b.0), a.1.min(b.1)))
            }
            comparison => where_it_is(comparison, constant),
        };
        self.test.constants.iter().map(of_constant).collect()
    }

    /// Spans that cover `known`, in each of which it keeps its direction. `None` if they are too many.
    fn runs(&self, known: &Spans) -> Option<Vec<Span>> {
        let most = BISECTIONS_MAX.checked_div(self.test.constants.len())?;
        let (unit, longest_days) = match self.course {
            Course::Elapsed | Course::Endless => return (most > 0).then(|| vec![SAFE]),
            Course::Yearly => (Unit::Year, 366),
            Course::Monthly => (Unit::Month, 31),
        };
        let (mut runs, start_of) = (vec![], |at| truncate(unit, at, None).ok());
        for (mut start, last) in known.0.iter().copied() {
            while start <= last {
                let next = start_of(start_of(start)? + longest_days * MICROS_PER_DAY)?;
                (runs.len() < most).then(|| runs.push((start, last.min(next - 1))))?;
                start = next;
            }
        }
        Some(runs)
    }
}

/// For tests that all hold. A month tells something once the year is known, and then a day does.
pub fn spans(mut fields: Vec<Field>, column: &Column, session: &Session) -> Vec<Spans> {
    fields.retain(|it| it.moment.reads_any(std::slice::from_ref(column)));
    if fields.is_empty() {
        return vec![];
    }
    fields.sort_by_key(|it| it.course);
    // There an instant has the fields that clocks showing it have.
    let mut in_utc = Session { zone: Zone::utc(), ..session.clone() };
    in_utc.zone.style.clone_from(&session.zone.style);

    let is_zoned =
        |it: &Field| it.course != Course::Elapsed && matches!(it.moment.ty, PgType::Timestamptz(_));
    let mut found = vec![];
    while let Some(kind) = fields.first().map(|it| (it.moment, is_zoned(it))) {
        let mut known = Spans(vec![SAFE]);
        for field in fields.extract_if(.., |it| (it.moment, is_zoned(it)) == kind) {
            let of_run = |run| field.passing(run, &in_utc);
            let passing: Option<Vec<_>> =
                field.runs(&known).and_then(|runs| runs.into_iter().map(of_run).collect());
            if let Some(passing) = passing {
                known = known.intersection(passing.into_iter().flatten().collect());
            }
        }
        let known = if kind.1 { moments::instants(&known, session) } else { Some(known) };
        found.extend(known.and_then(|it| moments::in_column(kind.0, it, true, column, session)));
    }
    found.retain(|it| it.0 != [super::EVERYTHING]);
    found
}

/// The moment that a field is read off, beneath conversions that keep or reverse its order.
fn reading(field: &Scalar) -> Option<(&Scalar, Course)> {
    use PgType::{Float8, Int2, Int4, Int8, Interval, Numeric};
    let is_number = |it: &Scalar| matches!(it.ty, Int2 | Int4 | Int8 | Numeric(_) | Float8);
    let name = match &field.op {
        Op::Call(callee) => callee.name,
        Op::Relabel if field.ty.oid() == field.args[0].ty.oid() => return reading(&field.args[0]),
        _ => return None,
    };
    let mut varying = field.args.iter().filter(|it| it.value().is_none());
    let (Some(inner), None) = (varying.next(), varying.next()) else { return None };
    let course = match (name, &field.args[..]) {
        ("cast" | "reform" | WIDEN, _) if is_number(field) && is_number(inner) => {
            return reading(inner);
        }
        ("key" | "compare", _) if is_number(inner) || matches!(inner.ty, Interval(_)) => {
            return reading(inner);
        }
        ("extract" | "date_part", [unit, _]) => match Unit::of_field(text(unit)?).ok()? {
            Unit::Epoch => Course::Elapsed,
            Unit::Year | Unit::IsoYear | Unit::Decade | Unit::Century => Course::Endless,
            Unit::Quarter | Unit::Month | Unit::DayOfYear => Course::Yearly,
            Unit::Day => Course::Monthly,
            _ => return None,
        },
        ("to_char", [_, template]) => {
            let template = text(template)?;
            let is_it = |it: &&str| *it == template || it.to_ascii_lowercase() == template;
            ORDERED_TEMPLATES.iter().any(is_it).then_some(Course::Endless)?
        }
        ("-", [a, b]) if is_moment(&a.ty) && is_moment(&b.ty) => {
            // Far from them, PostgreSQL 15's difference wraps around.
            let is_safe = |at| a.ty == PgType::Date || (SAFE.0..SAFE.1).contains(&at);
            let other = super::integer(a).or(super::integer(b))?;
            is_safe(other).then_some(Course::Elapsed)?
        }
        _ => return None,
    };
    is_moment(&inner.ty).then_some((inner, course))
}
