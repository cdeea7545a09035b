//! The settings that there are, and the values that each takes.

use super::*;

pub(super) enum Kind {
    Fixed,
    /// It can be set, but only to one of these spellings of its default.
    Only(&'static [&'static str]),
    /// It can be set to anything, and stays what it is: every transaction here is that strict.
    Exceeded,
    Isolation,
    Switch,
    /// Or this word.
    SwitchOr(&'static str),
    Text,
    /// At least this.
    Count(i32),
    Names,
    Time,
    Zone,
    /// It is part of the style that values are printed in.
    Style,
    Position,
}

pub(super) const TRUTHS: [&[&str]; 2] = [&["on", "true", "yes", "1"], &["off", "false", "no", "0"]];
pub(super) const ON: Kind = Kind::Only(TRUTHS[0]);
pub(super) const OFF: Kind = Kind::Only(TRUTHS[1]);
pub(super) const C_LOCALE: Kind = Kind::Only(&["c", "c.utf-8", "c.utf8", "posix"]);

/// Name, default and kind. Every setting of PostgreSQL's that changes what a query answers must be
/// here, since a stored one that is not is taken to be for the primary alone.
pub(super) static KNOWN: &[(&str, &str, Kind)] = &[
    (READ_AT, "latest", Kind::Position),
    (MAX_WAIT, "5s", Kind::Time),
    (KEEP_TOTALS, "on", Kind::Switch),
    (SCATTER, "on", Kind::SwitchOr("always")),
    (FALLBACK, "on", Kind::Switch),
    (FALLBACK_TIMEOUT, "10min", Kind::Time),
    (LAST_POSITION, "", Kind::Fixed),
    (LAST_WAIT, "", Kind::Fixed),
    (STATEMENT_TIMEOUT, "0", Kind::Time),
    (IDLE_TIMEOUT, "0", Kind::Time),
    (IDLE_SESSION_TIMEOUT, "0", Kind::Time),
    (TRANSACTION_TIMEOUT, "0", Kind::Time),
    (SEARCH_PATH, "\"$user\", public", Kind::Names),
    ("TimeZone", "UTC", Kind::Zone),
    ("application_name", "", Kind::Text),
    ("array_nulls", "on", ON),
    ("backslash_quote", "safe_encoding", Kind::Only(&["safe_encoding"])),
    ("bytea_output", "hex", Kind::Style),
    ("client_encoding", "UTF8", Kind::Style),
    (MESSAGE_LEVEL, "notice", Kind::Text),
    ("DateStyle", "ISO, MDY", Kind::Style),
    ("default_text_search_config", "pg_catalog.english", Kind::Text),
    ("default_transaction_deferrable", "off", Kind::Switch),
    (DEFAULT_ISOLATION, READ_COMMITTED, Kind::Isolation),
    ("default_transaction_read_only", "on", Kind::Exceeded),
    ("extra_float_digits", "1", Kind::Style),
    ("gin_fuzzy_search_limit", "0", Kind::Count(0)),
    ("in_hot_standby", "on", Kind::Fixed),
    ("integer_datetimes", "on", Kind::Fixed),
    ("IntervalStyle", "postgres", Kind::Style),
    (IS_SUPERUSER, "off", Kind::Fixed),
    ("jit", "off", Kind::Text),
    ("lc_collate", "", Kind::Fixed),
    ("lc_ctype", "", Kind::Fixed),
    ("lc_messages", "C.UTF-8", Kind::Text),
    ("lc_monetary", "C.UTF-8", Kind::Text),
    ("lc_numeric", "C.UTF-8", C_LOCALE),
    ("lc_time", "C.UTF-8", C_LOCALE),
    ("max_identifier_length", "63", Kind::Fixed),
    ("max_index_keys", "32", Kind::Fixed),
    ("quote_all_identifiers", "off", OFF),
    ("restrict_nonsystem_relation_kind", "", Kind::Only(&[""])),
    (ROLE, NO_ROLE, Kind::Text),
    ("row_security", "on", Kind::Switch),
    (SCRAM_ITERATIONS, "4096", Kind::Count(1)),
    ("server_encoding", "UTF8", Kind::Fixed),
    ("server_version", "", Kind::Fixed),
    ("server_version_num", "", Kind::Fixed),
    ("session_authorization", "", Kind::Only(&[])),
    ("standard_conforming_strings", "on", ON),
    ("timezone_abbreviations", "Default", Kind::Only(&[])),
    ("transaction_deferrable", "off", Kind::Switch),
    (ISOLATION, READ_COMMITTED, Kind::Isolation),
    (READ_ONLY, "on", Kind::Exceeded),
    ("transform_null_equals", "off", OFF),
    ("xmlbinary", "base64", Kind::Text),
    ("xmloption", "content", Kind::Text),
];

/// Whether that version of PostgreSQL lacks one of those.
pub(super) fn is_absent(name: &str, version: Version) -> bool {
    match version >= Version::V18 {
        true => ["lc_collate", "lc_ctype"].contains(&name),
        false => name == SCRAM_ITERATIONS,
    }
}

/// Those that a client is told of whenever they change. A pooler keeps its clients' settings apart by these reports.
pub(super) fn reported(version: Version) -> impl Iterator<Item = &'static str> {
    let newer = [SCRAM_ITERATIONS, SEARCH_PATH].into_iter();
    ALWAYS_REPORTED.into_iter().chain(newer.filter(move |_| version >= Version::V18))
}

const ALWAYS_REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

/// How the names begin of settings that only tune PostgreSQL. Scripts set them, and they do nothing.
pub(super) const IDLE_PREFIXES: [&str; 15] = [
    "check_function_bodies",
    "cpu_",
    "cursor_tuple_fraction",
    "effective_",
    "enable_",
    "escape_string_warning",
    "from_collapse_limit",
    "jit",
    "join_collapse_limit",
    "lock_timeout",
    "max_parallel_",
    "plan_cache_mode",
    "random_page_cost",
    "synchron",
    "work_mem",
];

pub fn is_on(value: &str) -> bool {
    TRUTHS[0].contains(&&*value.to_lowercase())
}

/// By a user or an extension.
pub fn is_made_up(name: &str) -> bool {
    name.contains('.') && !name.starts_with("tidemark.")
}

/// Whether it does nothing here, and would stop no query in PostgreSQL.
pub fn only_tunes(name: &str) -> bool {
    IDLE_PREFIXES.iter().any(|prefix| name.starts_with(prefix)) && !name.ends_with("_timeout")
}

/// Of a stored setting that cannot be taken.
pub(super) fn bears_on_answers(name: &str) -> bool {
    name == READ_AT || matches!(known(name), Some((_, _, Kind::Only(_) | Kind::Style | Kind::Zone)))
}

pub(super) fn known(name: &str) -> Option<&'static (&'static str, &'static str, Kind)> {
    KNOWN.iter().find(|(known, _, _)| known.eq_ignore_ascii_case(name))
}

/// The value as `SHOW` will give it.
pub(super) fn checked(
    name: &str,
    value: &str,
    current: Option<&String>,
    zone: &Zone,
) -> Result<String> {
    let Some((name, _, kind)) = known(name) else {
        let is_idle = IDLE_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
        return if is_made_up(name) || is_idle {
            Ok(value.to_owned())
        } else {
            Err(unrecognized(name))
        };
    };
    let invalid = || invalid(name, value);
    let unsupported = || Error::unsupported(format!("setting {name} to \"{value}\""));
    let unchanged = || current.cloned().unwrap_or_default();
    match kind {
        Kind::Fixed => Err(SqlState::CANNOT_CHANGE_PARAMETER
            .error(format!("parameter \"{name}\" cannot be changed"))),
        Kind::Only(spellings) => {
            let spelling = value.to_lowercase().replace([' ', '\''], "");
            let is_same = spellings.contains(&&*spelling) || current.is_some_and(|it| it == value);
            is_same.then(unchanged).ok_or_else(unsupported)
        }
        Kind::Exceeded => Ok(unchanged()),
        Kind::Isolation => {
            let mut levels =
                [READ_COMMITTED, "read uncommitted"].iter().chain(&ONE_POSITION_LEVELS);
            let level = levels.find(|level| level.eq_ignore_ascii_case(value));
            level.map(|level| (*level).to_owned()).ok_or_else(invalid)
        }
        Kind::SwitchOr(word) if word.eq_ignore_ascii_case(value) => Ok((*word).to_owned()),
        Kind::Switch | Kind::SwitchOr(_) => {
            let truth = TRUTHS.iter().find(|spellings| spellings.contains(&&*value.to_lowercase()));
            truth.map(|spellings| spellings[0].to_owned()).ok_or_else(invalid)
        }
        Kind::Text | Kind::Style => Ok(value.to_owned()),
        Kind::Count(least) => {
            let count = value.trim().parse().ok().filter(|it: &i32| it >= least);
            count.map(|it| it.to_string()).ok_or_else(invalid)
        }
        Kind::Time => parse_milliseconds(value).map(print_milliseconds).ok_or_else(invalid),
        Kind::Names => parse_names(value).map(|_| value.to_owned()).ok_or_else(invalid),
        Kind::Zone => match Zone::from_setting(value) {
            // It may be one of POSIX's rules, which allow almost any name.
            Err(_) if value.contains(|it: char| it.is_ascii_digit()) => Err(unsupported()),
            zone => Ok(zone?.name().to_owned()),
        },
        Kind::Position => Ok(Choice::parse(value, zone).ok_or_else(invalid)?.to_string()),
    }
}

/// Changes the style if the setting is part of it. Gives the value as `SHOW` will.
pub(super) fn restyle(style: &mut Style, name: &str, value: String) -> Result<String> {
    let invalid = || invalid(Settings::spelling(name), &value);
    Ok(match name {
        "bytea_output" => {
            let value = value.to_lowercase();
            style.escapes_bytes =
                ["hex", "escape"].iter().position(|it| *it == value).ok_or_else(invalid)? == 1;
            value
        }
        "client_encoding" => {
            let unsupported = || Error::unsupported(format!("the client encoding \"{value}\""));
            style.encoding = Encoding::named(&value).ok_or_else(unsupported)?;
            style.encoding.name.to_owned()
        }
        "datestyle" if value.to_lowercase().contains("default") => {
            return Err(Error::unsupported("the word DEFAULT within a DateStyle"));
        }
        "datestyle" => {
            style.dates = style.dates.changed(&value).ok_or_else(invalid)?;
            style.dates.to_string()
        }
        "extra_float_digits" => {
            let digits = value.trim().parse().ok().filter(|it| (-15..=3).contains(it));
            let digits: i8 = digits.ok_or_else(invalid)?;
            style.extra_float_digits = (digits <= 0).then_some(digits);
            digits.to_string()
        }
        "intervalstyle" => {
            style.intervals = value.parse::<IntervalStyle>().map_err(|_| invalid())?;
            style.intervals.to_string()
        }
        _ => value,
    })
}

pub(super) fn invalid(name: &str, value: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE
        .error(format!("invalid value for parameter \"{name}\": \"{value}\""))
}

pub(super) fn unrecognized(name: &str) -> Error {
    SqlState::UNDEFINED_OBJECT.error(format!("unrecognized configuration parameter \"{name}\""))
}
