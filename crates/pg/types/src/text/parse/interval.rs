//! Intervals: quantities with units, `1-2 3 4:05:06`, or ISO 8601's `P1Y2M3DT4H5M6S`.

use super::{Clock, Scanner, invalid_datetime, unknown_spelling};
use crate::text::{IntervalStyle, Style};
use crate::time::{MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};
use crate::{Error, Interval, PgType, Result, SqlState, is_space};

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Year,
    Decade,
    Century,
    Millennium,
}

const UNITS: [(Unit, &str); 12] = [
    (Unit::Microsecond, "us usec usecs usecond useconds microsecon microsecond microseconds"),
    (Unit::Millisecond, "ms msec msecs msecond mseconds millisecon millisecond milliseconds"),
    (Unit::Second, "s sec secs second seconds"),
    (Unit::Minute, "m min mins minute minutes"),
    (Unit::Hour, "h hr hrs hour hours"),
    (Unit::Day, "d day days"),
    (Unit::Week, "w week weeks"),
    (Unit::Month, "mon mons month months"),
    (Unit::Year, "y yr yrs year years"),
    (Unit::Decade, "dec decs decade decades"),
    (Unit::Century, "c cent century centuries"),
    (Unit::Millennium, "mil mils millennia millennium millenniums"),
];

enum Item {
    /// Both parts have the number's sign.
    Quantity {
        whole: i128,
        fraction: f64,
        unit: Option<Unit>,
    },
    Clock {
        sign: i64,
        clock: Clock,
    },
    YearsAndMonths {
        sign: i64,
        years: i64,
        months: i64,
    },
}

pub fn parse(text: &str, modifier: Option<i32>, style: &Style) -> Result<Interval> {
    let is_infinity = |word: &[u8]| word.eq_ignore_ascii_case(b"infinity");
    if style.version.formats().has_infinite_intervals && text.as_bytes().windows(8).any(is_infinity)
    {
        let signed = text.trim_matches(is_space);
        return match is_infinity(signed.strip_prefix(['+', '-']).unwrap_or(signed).as_bytes()) {
            true => Ok(Interval::infinite(signed.starts_with('-'))),
            false => Err(Error::unsupported(format!("the spelling \"{text}\" for type interval"))),
        };
    }
    // In the standard, a leading minus is the sign of all fields, unless another has its own.
    let is_sign = |pair: &[u8]| pair[1] == b'+' || pair[1] == b'-' && !pair[0].is_ascii_digit();
    if style.intervals == IntervalStyle::SqlStandard
        && let Some(rest) =
            text.trim_start_matches(|it| it == '@' || is_space(it)).strip_prefix('-')
        && !rest.starts_with(['+', '-', 'P'])
        && !rest.as_bytes().windows(2).any(is_sign)
    {
        let Interval { months, days, micros } = parse_fields(rest, modifier)?;
        return Ok(Interval {
            months: months.saturating_neg(),
            days: days.saturating_neg(),
            micros: micros.saturating_neg(),
        });
    }
    parse_fields(text, modifier)
}

fn parse_fields(text: &str, modifier: Option<i32>) -> Result<Interval> {
    let ty = &PgType::INTERVAL;
    let read = match text.strip_prefix('P') {
        Some(rest) => read_iso(Scanner(rest)).map(|items| (items, false)),
        None => read(Scanner(text), modifier),
    };
    let (items, is_ago) = read
        .filter(|it| !it.0.is_empty() || text == "PT")
        .ok_or_else(|| unknown_spelling(text, ty))?;
    let overflow = || {
        let message = format!("interval field value out of range: \"{text}\"");
        SqlState::INTERVAL_FIELD_OVERFLOW.error(message)
    };

    // From the right, because a bare number takes its unit from what follows it.
    let (mut sum, mut used) = (Sum::default(), 0u16);
    let mut implied = Some(finest_unit(modifier));
    let seconds = Unit::Microsecond.bit() | Unit::Millisecond.bit() | Unit::Second.bit();
    for item in items.iter().rev() {
        let units = match *item {
            Item::Quantity { whole, fraction, unit } => {
                let unit = unit.or(implied).ok_or_else(|| invalid_datetime(text, ty))?;
                sum.add(whole, fraction, unit);
                implied = (unit == Unit::Hour).then_some(Unit::Day);
                if unit == Unit::Second && fraction != 0.0 { seconds } else { unit.bit() }
            }
            Item::Clock { sign, clock } => {
                sum.micros = i128::from(sign) * clock.total_micros().ok_or_else(overflow)?;
                implied = Some(Unit::Day);
                seconds | Unit::Minute.bit() | Unit::Hour.bit()
            }
            Item::YearsAndMonths { sign, years, months } => {
                (months < 12).then_some(()).ok_or_else(overflow)?;
                sum.months += i128::from(sign) * (i128::from(years) * 12 + i128::from(months));
                implied = None;
                Unit::Month.bit()
            }
        };
        if used & units != 0 && !text.starts_with('P') {
            return Err(invalid_datetime(text, ty));
        }
        used |= units;
        sum.parts(1).ok_or_else(overflow)?;
    }
    let (years, months, days, micros) =
        sum.parts(if is_ago { -1 } else { 1 }).ok_or_else(overflow)?;
    Interval::checked(i64::from(years) * 12 + i64::from(months), days.into(), micros.into())
}

fn finest_unit(modifier: Option<i32>) -> Unit {
    match Interval::finest_field(modifier) {
        Interval::YEAR => Unit::Year,
        Interval::MONTH => Unit::Month,
        Interval::DAY => Unit::Day,
        Interval::HOUR => Unit::Hour,
        Interval::MINUTE => Unit::Minute,
        _ => Unit::Second,
    }
}

impl Unit {
    fn bit(self) -> u16 {
        1 << self as u16
    }

    fn named(word: &str) -> Option<Unit> {
        let is_named = |names: &str| names.split(' ').any(|name| name.eq_ignore_ascii_case(word));
        UNITS.iter().find(|(_, names)| is_named(names)).map(|(unit, _)| *unit)
    }
}

/// The items, and whether they end in `ago`.
fn read(mut scanner: Scanner, modifier: Option<i32>) -> Option<(Vec<Item>, bool)> {
    let is_minute_to_second =
        modifier.is_some_and(|it| it >> 16 == Interval::MINUTE | Interval::SECOND);
    let mut items = Vec::new();
    scanner.skip_spaces();
    scanner.eat('@');
    loop {
        scanner.take_while(|it| it == ',' || is_space(it));
        let rest = scanner.0.trim_end_matches(is_space);
        if rest.is_empty() || rest.eq_ignore_ascii_case("ago") {
            return Some((items, !rest.is_empty()));
        }
        let sign = scanner.sign();
        let clock = |scanner: &mut Scanner| {
            Some(Item::Clock { sign, clock: Clock::read(scanner, is_minute_to_second)? })
        };
        let years_and_months = |scanner: &mut Scanner| {
            let years = scanner.number()?;
            Some(Item::YearsAndMonths {
                sign,
                years,
                months: scanner.eat('-').then(|| scanner.number())??,
            })
        };
        let item = scanner.attempt(clock).or_else(|| scanner.attempt(years_and_months));
        let (item, word) = match item {
            Some(item) => (item, ""),
            None => {
                let (whole, fraction) = read_number(&mut scanner, sign)?;
                let unit = scanner.attempt(|scanner| {
                    scanner.skip_spaces();
                    let word = scanner.letters();
                    Some((Unit::named(word)?, word))
                });
                let (unit, word) = unit.unzip();
                (Item::Quantity { whole, fraction, unit }, word.unwrap_or(""))
            }
        };
        items.push(item);
        // PostgreSQL lets a number follow at once only on units that are words in dates too.
        let may_touch = matches!(word, "y" | "mon" | "d" | "h" | "m" | "s");
        let is_end =
            |next: char| next == ',' || is_space(next) || (may_touch && next.is_ascii_digit());
        scanner.peek().is_none_or(is_end).then_some(())?;
    }
}

fn read_number(scanner: &mut Scanner, sign: i64) -> Option<(i128, f64)> {
    let start = scanner.0;
    let whole = scanner.digits().map(|digits| digits.parse().unwrap_or(i128::from(u64::MAX)));
    let fraction = scanner.fraction();
    let has_digit = whole.is_some() || (sign > 0 && start.len() - scanner.0.len() > 1);
    let whole = whole.unwrap_or(0).min(i128::from(u64::MAX));
    has_digit.then(|| (i128::from(sign) * whole, sign as f64 * fraction.unwrap_or(0.0)))
}

fn read_iso(mut scanner: Scanner) -> Option<Vec<Item>> {
    let (mut items, mut is_time) = (Vec::new(), false);
    while !scanner.0.is_empty() {
        if scanner.eat('T') {
            is_time = true;
            continue;
        }
        // The whole number goes through a float here.
        let number: f64 =
            scanner.take_while(|it| matches!(it, '0'..='9' | '-' | '.')).parse().ok()?;
        (number.abs() <= 1e15).then_some(())?;
        let unit = match (scanner.next()?, is_time) {
            ('Y', false) => Unit::Year,
            ('M', false) => Unit::Month,
            ('W', false) => Unit::Week,
            ('D', false) => Unit::Day,
            ('H', true) => Unit::Hour,
            ('M', true) => Unit::Minute,
            ('S', true) => Unit::Second,
            _ => return None,
        };
        items.push(Item::Quantity {
            whole: number as i128,
            fraction: number.fract(),
            unit: Some(unit),
        });
    }
    Some(items)
}

#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
}

impl Sum {
    /// A fraction of a year becomes whole months, and one of a month or week days and then time.
    fn add(&mut self, whole: i128, fraction: f64, unit: Unit) {
        match unit {
            Unit::Microsecond => self.add_time(whole, fraction, 1),
            Unit::Millisecond => self.add_time(whole, fraction, 1000),
            Unit::Second => self.add_time(whole, fraction, MICROS_PER_SECOND),
            Unit::Minute => self.add_time(whole, fraction, MICROS_PER_MINUTE),
            Unit::Hour => self.add_time(whole, fraction, MICROS_PER_HOUR),
            Unit::Day => {
                self.days += whole;
                self.add_time(0, fraction, MICROS_PER_DAY);
            }
            Unit::Week => self.add_days(whole * 7, fraction * 7.0),
            Unit::Month => {
                self.months += whole;
                self.add_days(0, fraction * 30.0);
            }
            Unit::Year => self.add_years(whole, fraction, 1),
            Unit::Decade => self.add_years(whole, fraction, 10),
            Unit::Century => self.add_years(whole, fraction, 100),
            Unit::Millennium => self.add_years(whole, fraction, 1000),
        }
    }

    /// Half a microsecond is dropped.
    fn add_time(&mut self, whole: i128, fraction: f64, unit_micros: i64) {
        let micros = fraction * unit_micros as f64;
        let rounded = if micros.fract().abs() > 0.5 { micros.round() } else { micros.trunc() };
        self.micros += whole * i128::from(unit_micros) + rounded as i128;
    }

    fn add_days(&mut self, whole: i128, more: f64) {
        self.days += whole + more as i128;
        self.add_time(0, more.fract(), MICROS_PER_DAY);
    }

    fn add_years(&mut self, whole: i128, fraction: f64, unit_years: i32) {
        self.years += whole * i128::from(unit_years);
        self.months += (fraction * f64::from(unit_years) * 12.0).round_ties_even() as i128;
    }

    fn parts(&self, sign: i128) -> Option<(i32, i32, i32, i64)> {
        let narrow = |part: i128| i32::try_from(sign * part).ok();
        let micros = i64::try_from(sign * self.micros).ok()?;
        Some((narrow(self.years)?, narrow(self.months)?, narrow(self.days)?, micros))
    }
}
