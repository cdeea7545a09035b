//! Carries spans from a date or timestamp that is computed back to the column that it is computed from.
//!
//! Spans are in microseconds here, and a date is its midnight. Only rows of the [`USUAL`] years are reasoned about.
//! No step moves a moment by more than about ten years, so all that is computed from those lies in the [`SAFE`]
//! years, where nothing is infinite, overflows or is before Christ.

use types::time::{MICROS_PER_DAY, MICROS_PER_SECOND};
use types::{Interval, PgType, Value, Zone};

use super::{EVERYTHING, Span, Spans, first_passing, integer};
use crate::Session;
use crate::functions::cast::WIDEN;
use crate::functions::datetime::{Unit, micros_in, truncate};
use crate::plan::{Column, Op, Scalar};

const MICROS_PER_YEAR: i64 = 31_556_952 * MICROS_PER_SECOND;
/// About the years 1500 to 9000.
const USUAL: Span = (-500 * MICROS_PER_YEAR, 7000 * MICROS_PER_YEAR);
/// About the years 1100 to 9400.
pub const SAFE: Span = (-900 * MICROS_PER_YEAR, 7400 * MICROS_PER_YEAR);
const SHIFT_MICROS_MAX: i64 = 10 * MICROS_PER_YEAR;
const STEPS_MAX: usize = 24;

enum Step {
    /// From an instant to what the clocks show then.
    ToLocal(Zone),
    ToInstant(Zone),
    /// Adds at least the first, and at most the second.
    Shift(i64, i64),
    /// Of what clocks show.
    Truncate(Unit),
}

impl Step {
    /// Has every argument whose result is in the span.
    ///
    /// Clocks jump, but no offset that changes is over 26 hours. So a moment that is further than
    /// that from an end is on the same side of it under any offset, and nearer ones have one of those around it.
    fn before(&self, (low, high): Span) -> Option<Span> {
        let micros = |seconds: i32| i64::from(seconds) * MICROS_PER_SECOND;
        let least = |zone: &Zone, at| micros(zone.offsets_around(at).0);
        let most = |zone: &Zone, at| micros(zone.offsets_around(at).1);
        Some(match self {
            Step::ToLocal(zone) => (low - most(zone, low), high - least(zone, high)),
            Step::ToInstant(zone) => (low + least(zone, low), high + most(zone, high)),
            Step::Shift(least, most) => (low - most, high - least),
            Step::Truncate(unit) => {
                let reaching = |end: i64| {
                    let reaches = |at| Some(truncate(*unit, at, None).ok()? >= end);
                    first_passing((end, end + 2 * MICROS_PER_YEAR), reaches)
                };
                (reaching(low)?, reaching(high + 1)? - 1)
            }
        })
    }
}

pub fn is_moment(ty: &PgType) -> bool {
    matches!(ty, PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_))
}

/// That of a date which is too far for a timestamp is infinite.
pub fn midnight(day: i64) -> i64 {
    day.saturating_mul(MICROS_PER_DAY)
}

/// The instants at which the session's clocks may be in these spans, which lie in the safe years.
pub fn instants(local: &Spans, session: &Session) -> Option<Spans> {
    let step = Step::ToLocal(session.zone.clone());
    local.0.iter().map(|span| step.before(*span)).collect()
}

/// The column's values, in its own units, for which `moment` may be in the spans.
///
/// With `keeps_unusual`, all rows of other years are among them, so those that would fail still do. Without it, the
/// steps must be mere conversions, which keep any value within days of where it was.
pub fn in_column(
    mut moment: &Scalar,
    spans: Spans,
    keeps_unusual: bool,
    column: &Column,
    session: &Session,
) -> Option<Spans> {
    let mut steps = vec![];
    while moment.op != Op::Column(column.id) {
        let (argument, own) = last_call(moment, session).filter(|_| steps.len() < STEPS_MAX)?;
        steps.extend(own.into_iter().rev());
        moment = argument;
    }
    let safe = |(low, high): Span| (low.clamp(SAFE.0, USUAL.1), high.clamp(USUAL.0, SAFE.1));
    let mut spans = Spans::from_iter(spans.0.into_iter().map(safe));
    for step in steps {
        spans = spans.0.into_iter().map(|span| step.before(span)).collect::<Option<_>>()?;
    }
    let unusual = [(EVERYTHING.0, USUAL.0), (USUAL.1, EVERYTHING.1)];
    let unit = if column.ty == PgType::Date { MICROS_PER_DAY } else { 1 };
    let in_units = |(low, high): Span| {
        let low = if low <= USUAL.0 { EVERYTHING.0 } else { -(-low).div_euclid(unit) };
        (low, if high >= USUAL.1 { EVERYTHING.1 } else { high.div_euclid(unit) })
    };
    let all = spans.0.into_iter().chain(unusual.into_iter().filter(|_| keeps_unusual));
    is_moment(&column.ty).then(|| all.map(in_units).collect())
}

/// The moment that this one is computed from, and the steps from that to this.
fn last_call<'a>(moment: &'a Scalar, session: &Session) -> Option<(&'a Scalar, Vec<Step>)> {
    use PgType::{Date, Timestamp, Timestamptz};
    let name = match &moment.op {
        Op::Call(callee) if is_moment(&moment.ty) => callee.name,
        Op::Relabel => "relabel",
        _ => return None,
    };
    let place = moment.args.iter().position(|it| it.value().is_none())?;
    let argument = Some(&moment.args[place]).filter(|it| is_moment(&it.ty))?;
    let is_instant = matches!(argument.ty, Timestamptz(_));
    let on_clocks = |step, zone: Zone| match is_instant {
        true => vec![Step::ToLocal(zone.clone()), step, Step::ToInstant(zone)],
        false => vec![step],
    };
    let own_zone = || session.zone.clone();
    let steps = match (name, place, &moment.args[..]) {
        ("relabel", ..) if argument.ty.oid() == moment.ty.oid() => vec![],
        ("cast" | "in_session_zone" | WIDEN, _, [_]) => match (&argument.ty, &moment.ty) {
            (Date, Timestamp(_)) => vec![],
            (Timestamp(_), Date) => vec![Step::Truncate(Unit::Day)],
            (Timestamp(_), Timestamptz(_)) => vec![Step::ToInstant(own_zone())],
            (Timestamptz(_), Timestamp(_)) => vec![Step::ToLocal(own_zone())],
            (Timestamptz(_), Date) => vec![Step::ToLocal(own_zone()), Step::Truncate(Unit::Day)],
            _ => return None,
        },
        ("timezone", 1, [zone, _]) if is_instant => vec![Step::ToLocal(zone_of(zone, session)?)],
        ("timezone", 1, [zone, _]) => vec![Step::ToInstant(zone_of(zone, session)?)],
        ("date_trunc", 1, [unit, _, zone @ ..]) => {
            use Unit::*;
            let zone = zone.first().map_or_else(|| Some(own_zone()), |it| zone_of(it, session))?;
            let unit = Unit::of_length(text(unit)?).ok()?;
            match (unit, micros_in(unit)) {
                (_, Some(length)) => vec![Step::Shift(1 - length, 0)],
                (Day | Week | Month | Quarter | Year, _) => on_clocks(Step::Truncate(unit), zone),
                _ => return None,
            }
        }
        ("date_bin", 1, [stride, _, origin]) => {
            let Some(Value::Interval(Interval { months: 0, days, micros })) = stride.value() else {
                return None;
            };
            let stride = i64::from(*days).checked_mul(MICROS_PER_DAY)?.checked_add(*micros)?;
            let is_sound = stride > 0 && (SAFE.0..SAFE.1).contains(&integer(origin)?);
            is_sound.then(|| vec![Step::Shift(1 - stride, 0)])?
        }
        ("+", _, [_, _]) | ("-", 0, [_, _]) => {
            let sign = if name == "-" { -1 } else { 1 };
            let (months, days, micros) = match (moment.args[1 - place].value()?, &moment.ty) {
                (Value::Int4(days), Date) => (0, *days, 0),
                (Value::Interval(it), _) => (it.months, it.days, it.micros),
                _ => return None,
            };
            let exactly = |micros: i64| Step::Shift(micros, micros);
            let mut steps = vec![];
            if months != 0 {
                // The 31st may become the 28th.
                let [a, b] = [28, 31].map(|days| days * sign * i64::from(months));
                let shift = Step::Shift(midnight(a.min(b) - 3), midnight(a.max(b)));
                steps.extend(on_clocks(shift, own_zone()));
            }
            if days != 0 {
                steps.extend(on_clocks(exactly(midnight(sign * i64::from(days))), own_zone()));
            }
            steps.push(exactly(micros.saturating_mul(sign)));
            steps
        }
        _ => return None,
    };
    let goes_far = |step: &Step| matches!(step, Step::Shift(a, b) if !is_near(*a) || !is_near(*b));
    (!steps.iter().any(goes_far)).then_some((argument, steps))
}

fn is_near(micros: i64) -> bool {
    (-SHIFT_MICROS_MAX..=SHIFT_MICROS_MAX).contains(&micros)
}

pub fn text(constant: &Scalar) -> Option<&str> {
    match constant.value()? {
        Value::Text(text) => Some(text),
        _ => None,
    }
}

fn zone_of(constant: &Scalar, session: &Session) -> Option<Zone> {
    if let Value::Interval(Interval { months: 0, days: 0, micros }) = constant.value()? {
        return is_near(*micros).then(|| Zone::fixed((micros / MICROS_PER_SECOND) as i32));
    }
    let name = text(constant)?;
    session.zone.check_abbreviation(name).and_then(|()| Zone::from_input(name)).ok()
}
