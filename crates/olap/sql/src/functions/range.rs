//! The constructors, operators and functions of PostgreSQL's own range types.

use datafusion::arrow::array::ArrayRef;
use types::named::{self, Bound, Kind, Range};
use types::{Error, PgType, Result, SqlState, Value, Zone};

use super::{Call, Declared, Function, Kernel, Table, kernel};

type Bounds = [Bound; 2];

/// A kernel of ranges, which its body sees as their bounds, or as `None` if they are empty.
macro_rules! of_ranges {
    (|$call:ident, $($range:ident),+| $body:expr) => {
        kernel!(|$call| ($($range: Range),+) $body)
    };
}

pub fn register(table: &mut Table) {
    for named in named::BUILTINS.iter() {
        let Kind::Range(bound) = &named.kind else { continue };
        let (range, bound) = (&Declared::Named(named.oid), &Declared::Exact(bound.clone()));
        let (truth, text) = (&Declared::Exact(PgType::Bool), &Declared::Exact(PgType::Text));
        let function = |parameters: &[&Declared], result: &Declared, kernel: Kernel| {
            Function::new(parameters.iter().copied().cloned().collect(), result.clone(), kernel)
        };
        table.add(&[&named.name], function(&[bound, bound], range, construct));
        table.add(&[&named.name], function(&[bound, bound, text], range, construct));

        let mut add = |name, parameters: &[&Declared], result, kernel| {
            table.add(&[name], function(parameters, result, kernel).strict().alike())
        };
        add("lower", &[range], bound, of_ranges!(|call, a| a.map(|[lower, _]| lower.value)));
        add("upper", &[range], bound, of_ranges!(|call, a| a.map(|[_, upper]| upper.value)));
        let properties: [(_, Kernel); 5] = [
            ("isempty", of_ranges!(|call, a| a.is_none())),
            ("lower_inc", of_ranges!(|call, a| a.is_some_and(|a| a[0].is_inclusive))),
            ("upper_inc", of_ranges!(|call, a| a.is_some_and(|a| a[1].is_inclusive))),
            ("lower_inf", of_ranges!(|call, a| a.is_some_and(|a| a[0].value.is_null()))),
            ("upper_inf", of_ranges!(|call, a| a.is_some_and(|a| a[1].value.is_null()))),
        ];
        properties.into_iter().for_each(|(name, kernel)| add(name, &[range], truth, kernel));
        let relations: [(_, Kernel); 8] = [
            ("@>", of_ranges!(|call, a, b| contains(a, b))),
            ("<@", of_ranges!(|call, a, b| contains(b, a))),
            ("&&", of_ranges!(|call, a, b| both(a, b, overlap))),
            ("<<", of_ranges!(|call, a, b| both(a, b, precedes))),
            (">>", of_ranges!(|call, a, b| both(b, a, precedes))),
            ("&<", of_ranges!(|call, a, b| both(a, b, |a, b| a[1].compare(&b[1]).is_le()))),
            ("&>", of_ranges!(|call, a, b| both(a, b, |a, b| a[0].compare(&b[0]).is_ge()))),
            ("-|-", of_ranges!(|call, a, b| both(a, b, adjoin))),
        ];
        relations.into_iter().for_each(|(name, kernel)| add(name, &[range, range], truth, kernel));
        add("@>", &[range, bound], truth, kernel!(|call| (a: Range, b: Any) contains(a, only(b))));
        add("<@", &[bound, range], truth, kernel!(|call| (a: Any, b: Range) contains(b, only(a))));
        let combinations: [(_, Kernel); 3] = [
            ("*", of_ranges!(|call, a, b| held(call, a.zip(b).and_then(|(a, b)| common(a, b)))?)),
            ("range_merge", of_ranges!(|call, a, b| held(call, merge(a, b))?)),
            ("+", of_ranges!(|call, a, b| held(call, union(a, b)?)?)),
        ];
        combinations
            .into_iter()
            .for_each(|(name, kernel)| add(name, &[range, range], range, kernel));
    }
}

pub fn bound_type(range: &PgType) -> Result<&PgType> {
    match range.kind() {
        Kind::Range(bound) => Ok(bound),
        _ => Err(Error::internal(format!("{range} is not a range"))),
    }
}

fn held(call: &Call, bounds: Option<Bounds>) -> Result<String> {
    let bound = bound_type(call.result)?;
    Range(bounds).canonical(bound)?.print(bound, &Zone::utc())
}

fn construct(call: &Call) -> Result<ArrayRef> {
    call.each_row(|mut arguments| {
        let (lower, upper) = (arguments.remove(0), arguments.remove(0));
        let brackets = match arguments.first() {
            None => "[)",
            Some(Value::Text(it)) if ["[)", "[]", "()", "(]"].contains(&it.as_str()) => it,
            Some(Value::Null) => {
                let message = "range constructor flags argument must not be null";
                return Err(SqlState::DATA_EXCEPTION.error(message));
            }
            _ => return Err(SqlState::SYNTAX_ERROR.error("invalid range bound flags")),
        };
        let range =
            Range::new((lower, brackets.starts_with('[')), (upper, brackets.ends_with(']')));
        held(call, range.0).map(Value::Text)
    })
}

fn only(value: Value) -> Option<Bounds> {
    Range::new((value.clone(), true), (value, true)).0
}

fn both(a: Option<Bounds>, b: Option<Bounds>, test: fn(&Bounds, &Bounds) -> bool) -> bool {
    a.zip(b).is_some_and(|(a, b)| test(&a, &b))
}

fn contains(whole: Option<Bounds>, part: Option<Bounds>) -> bool {
    part.is_none()
        || both(whole, part, |a, b| a[0].compare(&b[0]).is_le() && a[1].compare(&b[1]).is_ge())
}

fn precedes(a: &Bounds, b: &Bounds) -> bool {
    a[1].compare(&b[0]).is_lt()
}

fn overlap(a: &Bounds, b: &Bounds) -> bool {
    !precedes(a, b) && !precedes(b, a)
}

/// Discrete ranges are canonical, so those that adjoin have a bound's value in common too.
fn adjoin(a: &Bounds, b: &Bounds) -> bool {
    let meets = |upper: &Bound, lower: &Bound| {
        let turned = Bound { is_inclusive: !upper.is_inclusive, is_lower: true, ..upper.clone() };
        !upper.value.is_null() && !lower.value.is_null() && turned.compare(lower).is_eq()
    };
    meets(&a[1], &b[0]) || meets(&b[1], &a[0])
}

/// Of equal bounds, which may print differently, these take the one that PostgreSQL does.
fn common(a: Bounds, b: Bounds) -> Option<Bounds> {
    let (is_shared, [a_lower, a_upper], [b_lower, b_upper]) = (overlap(&a, &b), a, b);
    is_shared.then(|| {
        let lower = if a_lower.compare(&b_lower).is_ge() { a_lower } else { b_lower };
        [lower, if a_upper.compare(&b_upper).is_le() { a_upper } else { b_upper }]
    })
}

fn merge(a: Option<Bounds>, b: Option<Bounds>) -> Option<Bounds> {
    match (a, b) {
        (Some([a_lower, a_upper]), Some([b_lower, b_upper])) => Some([
            if a_lower.compare(&b_lower).is_lt() { a_lower } else { b_lower },
            if a_upper.compare(&b_upper).is_gt() { a_upper } else { b_upper },
        ]),
        (a, b) => a.or(b),
    }
}

fn union(a: Option<Bounds>, b: Option<Bounds>) -> Result<Option<Bounds>> {
    match (&a, &b) {
        (Some(a), Some(b)) if !overlap(a, b) && !adjoin(a, b) => {
            Err(SqlState::DATA_EXCEPTION.error("result of range union would not be contiguous"))
        }
        _ => Ok(merge(a, b)),
    }
}
