//! The values that a column must have for conditions to hold, however those wrap it.
//!
//! Spans may be too wide, since the conditions stay. They are never too narrow, and what is not
//! understood gives none.

mod fields;
mod moments;

use types::{PgType, Value};

use super::{Column, Comparison, Op, Scalar};
use crate::Session;
use fields::Field;

/// With more, the nearest are joined.
const SPANS_MAX: usize = 32;
/// Of a longer list or `OR`, working out each item would take longer than a scan of some files.
const ALTERNATIVES_MAX: usize = 400;

/// Both its ends are in it.
type Span = (i64, i64);
const EVERYTHING: Span = (i64::MIN, i64::MAX);

/// In order, and apart from each other.
#[derive(Clone, Debug, PartialEq)]
pub struct Spans(Vec<Span>);

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Spans {
        let mut all = Vec::from_iter(spans.into_iter().filter(|(low, high)| low <= high));
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            kept.1 = if touches { kept.1.max(next.1) } else { kept.1 };
            touches
        });
        while all.len() > SPANS_MAX
            && let Some(at) = (1..all.len()).min_by_key(|at| all[*at].0.abs_diff(all[at - 1].1))
        {
            all[at - 1].1 = all.remove(at).1;
        }
        Spans(all)
    }
}

impl Spans {
    /// Where all the conditions hold, or one that is used here fails. The column is then not null.
    pub fn of(conditions: &[Scalar], column: &Column, session: &Session) -> Option<Spans> {
        let (mut found, mut fields) = (vec![], vec![]);
        for condition in conditions {
            match Field::tested_by(condition) {
                Some(field) => fields.push(field),
                None => found.extend(Spans::of_one(condition, column, session)),
            }
        }
        found.extend(fields::spans(fields, column, session));
        found.into_iter().reduce(Spans::intersection)
    }

    fn of_one(condition: &Scalar, column: &Column, session: &Session) -> Option<Spans> {
        match condition.op {
            Op::And => return Spans::of(&condition.args, column, session),
            Op::Or if condition.args.len() <= ALTERNATIVES_MAX => {
                let of_branch = |it| Spans::of(std::slice::from_ref(it), column, session);
                let branches = condition.args.iter().map(of_branch).collect::<Option<Vec<_>>>()?;
                return Some(branches.into_iter().flat_map(|it| it.0).collect());
            }
            _ => {}
        }
        let Test { subject, comparison, constants } = Test::of(condition)?;
        let is_bare = subject.op == Op::Column(column.id);
        let accepted = constants.iter().map(|constant| {
            let at = match (integer(constant)?, &constant.ty) {
                (day, PgType::Date) if !is_bare => moments::midnight(day),
                (number, _) => number,
            };
            Some(match comparison {
                Comparison::Less => (i64::MIN, at.saturating_sub(1)),
                Comparison::LessOrEqual => (i64::MIN, at),
                Comparison::Greater => (at.saturating_add(1), i64::MAX),
                Comparison::GreaterOrEqual => (at, i64::MAX),
                _ => (at, at),
            })
        });
        let accepted = accepted.collect::<Option<Spans>>()?;
        match is_bare {
            true => Some(accepted),
            false => moments::in_column(subject, accepted, subject.may_fail(), column, session),
        }
    }

    fn intersection(self, other: Spans) -> Spans {
        let shared = |a: Span| other.0.iter().map(move |b| (a.0.max(b.0), a.1.min(b.1)));
        self.0.into_iter().flat_map(shared).collect()
    }

    /// One span that has them all. If there are none, its ends are the wrong way round.
    pub fn hull(&self) -> Span {
        self.0.first().zip(self.0.last()).map_or((1, 0), |(first, last)| (first.0, last.1))
    }

    /// Plain conditions that say the same, of a date or a timestamp.
    fn conditions(&self, column: &Column) -> Vec<Scalar> {
        let end = |comparison, at: i64| {
            let value = match column.ty {
                _ if at == i64::MIN || at == i64::MAX => return None,
                PgType::Date => Value::Int4(at.try_into().ok()?),
                _ => Value::Int8(at),
            };
            Some(column.scalar().compare(comparison, Scalar::constant(value, column.ty.clone())))
        };
        let ends = |(low, high): Span| {
            let ends = [end(Comparison::GreaterOrEqual, low), end(Comparison::LessOrEqual, high)];
            Vec::from_iter(ends.into_iter().flatten())
        };
        match self.0.len() {
            0 | 1 => ends(self.hull()),
            _ => vec![Scalar::or(self.0.iter().map(|it| Scalar::and(ends(*it))).collect())],
        }
    }
}

/// Conditions on bare dates and timestamps that follow from these, by which a scan can skip files.
pub fn hints(conditions: &[Scalar], session: &Session) -> Vec<Scalar> {
    let mut columns = Vec::from_iter(conditions.iter().flat_map(Scalar::columns));
    columns.retain(|column| moments::is_moment(&column.ty));
    columns.sort_by_key(|column| column.id);
    columns.dedup_by_key(|column| column.id);
    let of_column = |it: &Column| Some(Spans::of(conditions, it, session)?.conditions(it));
    columns.iter().filter_map(of_column).flatten().collect()
}

/// Whether [`hints`] may say much the same as this condition, so that it drops few rows more.
pub fn is_hinted(condition: &Scalar, hints: &[Scalar]) -> bool {
    let is_of_moment = match Field::tested_by(condition) {
        Some(_) => true,
        None => Test::of(condition).is_some_and(|it| moments::is_moment(&it.subject.ty)),
    };
    is_of_moment && hints.iter().any(|hint| hint.reads_only(&condition.columns()))
}

/// It holds if the subject compares so with any of the constants, none of which is null.
struct Test<'a> {
    subject: &'a Scalar,
    comparison: Comparison,
    constants: &'a [Scalar],
}

impl Test<'_> {
    fn of(condition: &Scalar) -> Option<Test<'_>> {
        use Comparison::*;
        let args = &condition.args;
        let (subject, comparison, constants) = match condition.op {
            Op::In if args.len() <= ALTERNATIVES_MAX => (&args[0], Equal, &args[1..]),
            Op::Compare(NotEqual | NotDistinct) => return None,
            Op::Compare(comparison) if args[1].value().is_some() => {
                (&args[0], comparison, &args[1..])
            }
            Op::Compare(Less) => (&args[1], Greater, &args[..1]),
            Op::Compare(LessOrEqual) => (&args[1], GreaterOrEqual, &args[..1]),
            Op::Compare(Greater) => (&args[1], Less, &args[..1]),
            Op::Compare(GreaterOrEqual) => (&args[1], LessOrEqual, &args[..1]),
            Op::Compare(Equal) => (&args[1], Equal, &args[..1]),
            _ => return None,
        };
        let is_known = |it: &Scalar| it.value().is_some_and(|value| !value.is_null());
        constants.iter().all(is_known).then_some(Test { subject, comparison, constants })
    }
}

fn integer(constant: &Scalar) -> Option<i64> {
    match constant.value()? {
        Value::Int2(it) => Some((*it).into()),
        Value::Int4(it) => Some((*it).into()),
        Value::Int8(it) => Some(*it),
        _ => None,
    }
}

/// The least number of the span that passes a test which all after it pass too, or else the one after the span.
fn first_passing((low, high): Span, test: impl Fn(i64) -> Option<bool>) -> Option<i64> {
    if test(low)? {
        return Some(low);
    }
    let (mut failing, mut passing) = (low, high + 1);
    while failing + 1 < passing {
        let middle = failing.midpoint(passing);
        *(if test(middle)? { &mut passing } else { &mut failing }) = middle;
    }
    Some(passing)
}
