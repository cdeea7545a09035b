//! Time zones, from the system's database: the one that PostgreSQL's packages use too.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::*;
use crate::text::Style;
use crate::{Error, Result, SqlState, Version};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Zone {
    name: String,
    rules: Rules,
    /// A session's zone goes wherever values are printed or read, so it carries the rest of the
    /// settings that bear on that. None can then be forgotten.
    pub style: Style,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Rules {
    Fixed { seconds_east: i32, abbreviation: String },
    Changing(TimeZone),
}

/// The common abbreviations, in minutes east. In input they win over zones of the same name.
const ABBREVIATIONS: [(&str, i32); 34] = [
    ("z", 0),
    ("zulu", 0),
    ("ut", 0),
    ("utc", 0),
    ("uct", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 60),
    ("cet", 60),
    ("met", 60),
    ("cest", 120),
    ("eet", 120),
    ("eest", 180),
    ("ist", 120),
    ("hkt", 480),
    ("jst", 540),
    ("kst", 540),
    ("aest", 600),
    ("aedt", 660),
    ("nzst", 720),
    ("nzdt", 780),
    ("adt", -180),
    ("ast", -240),
    ("edt", -240),
    ("est", -300),
    ("cdt", -300),
    ("cst", -360),
    ("mdt", -360),
    ("mst", -420),
    ("pdt", -420),
    ("pst", -480),
    ("akdt", -480),
    ("akst", -540),
    ("hst", -600),
];

impl Default for Zone {
    fn default() -> Zone {
        Zone::utc()
    }
}

impl Zone {
    pub fn utc() -> Zone {
        Zone::with_offset("UTC", "UTC", 0)
    }

    pub fn fixed(seconds_east: i32) -> Zone {
        let [east, west] = [seconds_east, -seconds_east].map(|seconds| {
            let mut text = String::new();
            Zone::print_offset(seconds, &mut text);
            text
        });
        Zone::with_offset(&format!("<{east}>{west}"), &east, seconds_east)
    }

    fn with_offset(name: &str, abbreviation: &str, seconds_east: i32) -> Zone {
        let rules = Rules::Fixed { seconds_east, abbreviation: abbreviation.to_owned() };
        Zone { name: name.to_owned(), rules, style: Style::default() }
    }

    /// The zone that `SET TimeZone` means by this text.
    pub fn from_setting(text: &str) -> Result<Zone> {
        let hours = text.parse::<f64>().ok().filter(|hours| hours.abs() < 168.0);
        let zone = hours.map(|hours| Zone::fixed((hours * 3600.0) as i32));
        zone.or_else(|| Zone::named(text)).ok_or_else(|| {
            SqlState::INVALID_PARAMETER_VALUE
                .error(format!("invalid value for parameter \"TimeZone\": \"{text}\""))
        })
    }

    /// The zone that `AT TIME ZONE` or a literal means by this text.
    pub fn from_input(text: &str) -> Result<Zone> {
        if let Some(zone) = Zone::abbreviated(text).or_else(|| Zone::named(text)) {
            return Ok(zone);
        }
        // With a digit it may be one of POSIX's rules, which allow almost any name.
        if text.len() <= 6 || text.contains(|c: char| c.is_ascii_digit()) {
            return Err(Error::unsupported(format!("time zone abbreviation \"{text}\"")));
        }
        Err(SqlState::INVALID_PARAMETER_VALUE.error(format!("time zone \"{text}\" not recognized")))
    }

    /// Of a session's zone. In 18, what that has ever meant by an abbreviation wins over the common meaning.
    pub fn check_abbreviation(&self, text: &str) -> Result<()> {
        /// By then, each zone has had all its abbreviations.
        const SETTLED_UNIX_SECONDS: i64 = 1 << 31;
        let common = ABBREVIATIONS.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
        let Some((_, minutes)) = common.filter(|_| self.style.version >= Version::V18) else {
            return Ok(());
        };
        let differs = |name: &str, seconds_east| {
            name.eq_ignore_ascii_case(text) && seconds_east != minutes * 60
        };
        let is_ambiguous = match &self.rules {
            Rules::Fixed { seconds_east, abbreviation } => differs(abbreviation, *seconds_east),
            // No place has given the names of Greenwich's time another meaning.
            Rules::Changing(_) if *minutes == 0 => false,
            Rules::Changing(rules) => (rules.following(Timestamp::MIN))
                .take_while(|change| change.timestamp().as_second() < SETTLED_UNIX_SECONDS)
                .any(|change| differs(change.abbreviation(), change.offset().seconds())),
        };
        match is_ambiguous {
            true => Err(Error::unsupported(format!(
                "the abbreviation \"{text}\", to which the time zone {} gives a meaning of its own,",
                self.name
            ))),
            false => Ok(()),
        }
    }

    pub(crate) fn abbreviated(text: &str) -> Option<Zone> {
        let (_, minutes) =
            ABBREVIATIONS.iter().find(|(name, _)| name.eq_ignore_ascii_case(text))?;
        Some(Zone::with_offset(text, &text.to_ascii_uppercase(), minutes * 60))
    }

    fn named(text: &str) -> Option<Zone> {
        if let Some(name) = ["UTC", "Etc/UTC"].iter().find(|name| name.eq_ignore_ascii_case(text)) {
            return Some(Zone::with_offset(name, "UTC", 0));
        }
        // The library holds a lock, which unwinding would poison for every session.
        match quota::foreign(0, || TimeZone::get(text)).ok().filter(|rules| !rules.is_unknown()) {
            Some(rules) => {
                let name = rules.iana_name()?.to_owned();
                Some(Zone { name, rules: Rules::Changing(rules), style: Style::default() })
            }
            None => Zone::posix(&text.to_ascii_uppercase()),
        }
    }

    /// A name and an offset to the west, such as `UTC+3` or `<-03>+03`.
    fn posix(text: &str) -> Option<Zone> {
        let (abbreviation, offset) = match text.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?,
            None => text.split_at(text.find(|c: char| !c.is_ascii_alphabetic())?),
        };
        let mut parts = offset.strip_prefix(['+', '-']).unwrap_or(offset).split(':');
        let mut seconds = 0;
        for ((unit, limit), part) in [(3600, 167), (60, 59), (1, 60)].into_iter().zip(&mut parts) {
            let count =
                part.parse::<u8>().ok().filter(|n| *n <= limit && !part.starts_with('+'))?;
            seconds += i32::from(count) * unit;
        }
        let seconds_east = if offset.starts_with('-') { seconds } else { -seconds };
        parts.next().is_none().then(|| Zone::with_offset(text, abbreviation, seconds_east))
    }

    /// What `SHOW TimeZone` prints.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its offset in seconds east, if that never changes.
    #[inline]
    pub fn fixed_offset(&self) -> Option<i32> {
        match self.rules {
            Rules::Fixed { seconds_east, .. } => Some(seconds_east),
            Rules::Changing(_) => None,
        }
    }

    /// Seconds east of Greenwich at an instant.
    #[inline]
    pub fn offset_at(&self, instant: i64) -> i32 {
        match &self.rules {
            Rules::Fixed { seconds_east, .. } => *seconds_east,
            Rules::Changing(rules) => rules.to_offset(within_rules(instant)).seconds(),
        }
    }

    /// The least and the greatest offset in force within three days of an instant, in seconds east.
    pub fn offsets_around(&self, instant: i64) -> (i32, i32) {
        const REACH_SECONDS: i64 = 3 * 86_400;
        let rules = match &self.rules {
            Rules::Fixed { seconds_east, .. } => return (*seconds_east, *seconds_east),
            Rules::Changing(rules) => rules,
        };
        let start = within_rules(instant.saturating_sub(REACH_SECONDS * MICROS_PER_SECOND));
        let first = rules.to_offset(start).seconds();
        (rules.following(start))
            .take_while(|it| it.timestamp().as_second() <= start.as_second() + 2 * REACH_SECONDS)
            .map(|change| change.offset().seconds())
            .fold((first, first), |(least, most), offset| (least.min(offset), most.max(offset)))
    }

    pub fn abbreviation_at(&self, instant: i64) -> String {
        match &self.rules {
            Rules::Fixed { abbreviation, .. } => abbreviation.clone(),
            Rules::Changing(rules) => {
                rules.to_offset_info(within_rules(instant)).abbreviation().to_owned()
            }
        }
    }

    /// Seconds east of Greenwich when the clocks show `local`. A time that they skip takes the
    /// offset from before the change, and one that they show twice takes the offset from after.
    #[inline]
    pub fn offset_of_local(&self, local: i64) -> i32 {
        let rules = match &self.rules {
            Rules::Fixed { seconds_east, .. } => return *seconds_east,
            Rules::Changing(rules) => rules,
        };
        match rules.to_ambiguous_timestamp(Offset::UTC.to_datetime(within_rules(local))).offset() {
            AmbiguousOffset::Unambiguous { offset }
            | AmbiguousOffset::Gap { before: offset, .. }
            | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
        }
    }

    /// What the clocks show at a finite instant. It may lie just outside `timestamp`'s range.
    #[inline]
    pub fn to_local(&self, instant: i64) -> i64 {
        instant.saturating_add(i64::from(self.offset_at(instant)) * MICROS_PER_SECOND)
    }

    /// The instant at which the clocks show a finite time.
    #[inline]
    pub fn to_instant(&self, local: i64) -> Result<i64> {
        let offset = i64::from(self.offset_of_local(local)) * MICROS_PER_SECOND;
        checked_timestamp(i128::from(local) - i128::from(offset))
    }

    /// Prints `+05`, `+05:30` or `+05:53:28`.
    pub fn print_offset(seconds_east: i32, out: &mut String) {
        let seconds = seconds_east.unsigned_abs();
        out.push(if seconds_east < 0 { '-' } else { '+' });
        out.push_str(&match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
            (hours, 0, 0) => format!("{hours:02}"),
            (hours, minutes, 0) => format!("{hours:02}:{minutes:02}"),
            (hours, minutes, seconds) => format!("{hours:02}:{minutes:02}:{seconds:02}"),
        });
    }
}

/// An instant with the same offset that the library can hold. It stops at the year 9999, but
/// the calendar, and so every rule, repeats after 400 years.
fn within_rules(micros: i64) -> Timestamp {
    const CYCLE_SECONDS: i64 = DAYS_PER_400_YEARS * 86_400;
    let mut seconds = micros.div_euclid(MICROS_PER_SECOND);
    if seconds >= 2 * CYCLE_SECONDS {
        seconds = seconds % CYCLE_SECONDS + CYCLE_SECONDS;
    }
    let unix_seconds = seconds + UNIX_EPOCH_MICROS / MICROS_PER_SECOND;
    Timestamp::from_second(unix_seconds).unwrap_or(Timestamp::MIN)
}
