//! A session's settings. One that would change an answer is either honoured or refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pgformat::Version;
use rows::catalog::Role;
use types::definitions::Provider;
use types::text::{Encoding, IntervalStyle, Style};
use types::{Collation, Error, Result, SqlState, Zone};

use super::Stored;
use crate::choice::Choice;

pub const READ_AT: &str = "tidemark.read_at";
pub const LAST_POSITION: &str = "tidemark.last_position";
pub const LAST_WAIT: &str = "tidemark.last_wait";
pub const ISOLATION: &str = "transaction_isolation";
const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
pub const MESSAGE_LEVEL: &str = "client_min_messages";
pub const ROLE: &str = "role";
pub const NO_ROLE: &str = "none";
const IS_SUPERUSER: &str = "is_superuser";
const FALLBACK: &str = "tidemark.fallback";
const FALLBACK_TIMEOUT: &str = "tidemark.fallback_timeout";
const KEEP_TOTALS: &str = "tidemark.keep_totals";
const SCATTER: &str = "tidemark.scatter";
const MAX_WAIT: &str = "tidemark.max_wait";
const STATEMENT_TIMEOUT: &str = "statement_timeout";
const IDLE_TIMEOUT: &str = "idle_in_transaction_session_timeout";
const IDLE_SESSION_TIMEOUT: &str = "idle_session_timeout";
const TRANSACTION_TIMEOUT: &str = "transaction_timeout";
pub const READ_ONLY: &str = "transaction_read_only";
pub const SEARCH_PATH: &str = "search_path";
const TIME_ZONE: &str = "timezone";

pub const IDENTIFIER_BYTES_MAX: usize = 63;
const SETTINGS_MAX: usize = 1000;

const READ_COMMITTED: &str = "read committed";
const ONE_POSITION_LEVELS: [&str; 2] = ["repeatable read", "serializable"];

enum Kind {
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
    Count,
    Names,
    Time,
    Zone,
    /// It is part of the style that values are printed in.
    Style,
    Position,
}

const TRUTHS: [&[&str]; 2] = [&["on", "true", "yes", "1"], &["off", "false", "no", "0"]];
const ON: Kind = Kind::Only(TRUTHS[0]);
const OFF: Kind = Kind::Only(TRUTHS[1]);
const C_LOCALE: Kind = Kind::Only(&["c", "c.utf-8", "c.utf8", "posix"]);

/// Name, default and kind. Every setting of PostgreSQL's that changes what a query answers must be
/// here, since a stored one that is not is taken to be for the primary alone.
static KNOWN: &[(&str, &str, Kind)] = &[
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
    ("gin_fuzzy_search_limit", "0", Kind::Count),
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

/// Those that a client is told of whenever they change.
const REPORTED: [&str; 13] = [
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
const IDLE_PREFIXES: [&str; 15] = [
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

/// In milliseconds, from the largest.
const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

type Values = BTreeMap<String, String>;

/// Whether a statement may use the other query nodes.
pub enum Scattering {
    Off,
    On,
    /// Even for a table of a few pages. That only costs time, so it is for tests. See journal/197.
    Always,
}

impl Scattering {
    pub fn of(settings: &Values) -> Scattering {
        match settings.get(SCATTER).map(String::as_str) {
            Some("on") => Scattering::On,
            Some("always") => Scattering::Always,
            _ => Scattering::Off,
        }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Settings {
    /// By lower-case name. Each has been checked, and is spelled as `SHOW` gives it.
    values: Arc<Values>,
    /// What `RESET` goes back to.
    at_login: Arc<Values>,
    zone: Zone,
    /// Stored settings that would change answers and cannot be honoured, each with its value.
    unhonoured: Arc<Values>,
    unhonoured_at_login: Arc<Values>,
    /// Made-up settings that are empty only because they were reset. An extension may have a default for them.
    pub defaulted: Arc<BTreeSet<String>>,
    /// Made-up settings as they were stored at the login. Some may take a superuser to set.
    pub stored: Arc<Values>,
    /// The server's layer, as the session has last seen it.
    server: Arc<Values>,
    /// The names that the login has taken from elsewhere, and those that the session has set since.
    of_login: Arc<BTreeSet<String>>,
    of_session: Arc<BTreeSet<String>>,
    /// The transaction has asked to be, and so cannot make, drop or empty a temporary table.
    pub is_read_only: bool,
}

impl Settings {
    /// `asked` are in the client's first packet.
    pub fn at_login(
        role: &Role,
        collation: &Collation,
        (major_version, minor_version): (Version, u32),
        stored: &Stored,
        mut asked: BTreeMap<String, String>,
    ) -> Result<Settings> {
        let defaults = KNOWN.iter().map(|(name, default, _)| (*name, *default));
        let version = format!("{major_version}.{minor_version} (Tidemark)");
        let (collate, ctype) = match &collation.provider {
            Provider::Libc { collate, ctype } => (collate, ctype),
            Provider::Icu { locale } | Provider::BuiltIn { locale } => (locale, locale),
        };
        let version_number = format!("{major_version}{minor_version:04}");
        let values = defaults.chain([
            ("session_authorization", &*role.name),
            ("server_version", &version),
            ("lc_collate", collate),
            ("lc_ctype", ctype),
            ("server_version_num", &version_number),
        ]);
        let is_gone =
            |name| major_version >= Version::V18 && ["lc_collate", "lc_ctype"].contains(&name);
        let values = values.filter(|(name, _)| !is_gone(*name));
        let values = Arc::new(
            values.map(|(name, value)| (name.to_ascii_lowercase(), value.into())).collect(),
        );
        let made_up = stored.server.iter().chain(&stored.session).filter(|it| is_made_up(it.0));
        let mut settings = Settings {
            values,
            at_login: Arc::default(),
            zone: Zone::utc(),
            unhonoured: Arc::default(),
            unhonoured_at_login: Arc::default(),
            defaulted: Arc::default(),
            stored: Arc::new(made_up.map(|(name, value)| (name.clone(), value.clone())).collect()),
            server: stored.server.clone().into(),
            of_login: Arc::default(),
            of_session: Arc::default(),
            is_read_only: false,
        };
        settings.zone.style.version = major_version;
        settings.note_current_role(Some(role));
        let options = parse_options(&asked.remove("options").unwrap_or_default())?;
        let asked = Vec::from_iter(options.into_iter().chain(asked));
        let is_asked = |name: &str| asked.iter().any(|(own, _)| own.eq_ignore_ascii_case(name));
        let of_session = stored.session.iter().filter(|(name, _)| !is_asked(name));
        let all = stored.server.iter().chain(of_session).map(|(name, value)| (name, value, true));
        let mut all = Vec::from_iter(all.chain(asked.iter().map(|it| (&it.0, &it.1, false))));
        // It may be a time, which is read in the zone and the style that the login ends up with.
        all.sort_by_key(|(name, ..)| name.eq_ignore_ascii_case(READ_AT));
        for (name, value, is_stored) in all {
            match settings.set(name, Some(value)) {
                Err(error) if !is_stored => return Err(error),
                Err(_) if bears_on_answers(name) => {
                    Arc::make_mut(&mut settings.unhonoured).insert(name.clone(), value.clone());
                }
                _ => {}
            }
        }
        let (at_login, unhonoured_at_login) =
            (settings.values.clone(), settings.unhonoured.clone());
        let names = stored.session.keys().chain(asked.iter().map(|it| &it.0));
        let of_login = Arc::new(names.map(|it| it.to_ascii_lowercase()).collect());
        Ok(Settings {
            at_login,
            unhonoured_at_login,
            of_login,
            of_session: Arc::default(),
            ..settings
        })
    }

    /// Takes a new layer of the server's wherever nothing overrides it.
    pub fn follow_server(&mut self, server: Values) {
        let before = std::mem::replace(&mut self.server, server.clone().into());
        for name in BTreeSet::from_iter(before.keys().chain(server.keys())) {
            let is_own =
                self.of_login.contains(name) || [ROLE, "client_encoding"].contains(&&**name);
            if is_own || before.get(name) == server.get(name) {
                continue;
            }
            let value = server.get(name).map_or(known(name).map_or("", |it| it.1), String::as_str);
            let mut new = self.clone();
            match new.set(name, None).and_then(|()| new.set(name, Some(value))) {
                Ok(()) => {
                    Arc::make_mut(&mut self.at_login)
                        .insert(name.clone(), new.values[name].clone());
                    Arc::make_mut(&mut self.unhonoured_at_login).remove(name);
                }
                Err(_) if bears_on_answers(name) => {
                    Arc::make_mut(&mut self.unhonoured_at_login)
                        .insert(name.clone(), value.to_owned());
                }
                Err(_) => continue,
            }
            if is_made_up(name) {
                Arc::make_mut(&mut self.stored).insert(name.clone(), value.to_owned());
            }
            if !self.of_session.contains(name) {
                self.set(name, None).ok();
            }
        }
    }

    /// From [all](Settings::all) that a session has there.
    pub fn of_another_node(values: Values, version: Version) -> Result<Settings> {
        let mut zone = Zone::from_setting(&values[TIME_ZONE])?;
        zone.style.version = version;
        for (name, value) in &values {
            restyle(&mut zone.style, name, value.clone())?;
        }
        let (at_login, unhonoured, unhonoured_at_login, defaulted) = Default::default();
        Ok(Settings {
            values: values.into(),
            at_login,
            zone,
            unhonoured,
            unhonoured_at_login,
            defaulted,
            stored: Arc::default(),
            server: Arc::default(),
            of_login: Arc::default(),
            of_session: Arc::default(),
            is_read_only: false,
        })
    }

    /// Of a login whose settings name a role.
    pub fn log_in_as(&mut self, role: &Role) {
        self.note_current_role(Some(role));
        self.at_login = self.values.clone();
    }

    pub fn note_current_role(&mut self, role: Option<&Role>) {
        let is_superuser = if role.is_some_and(|it| it.is_superuser) { "on" } else { "off" };
        Arc::make_mut(&mut self.values).insert(IS_SUPERUSER.to_owned(), is_superuser.to_owned());
    }

    /// The one that `SET ROLE` has named.
    pub fn role(&self) -> Option<&str> {
        Some(&*self.values[ROLE]).filter(|name| *name != NO_ROLE)
    }

    /// `None` resets it.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let key = name.to_ascii_lowercase();
        let is_never_reset = self.zone.style.version >= Version::V18
            && [ISOLATION, READ_ONLY, "transaction_deferrable"].contains(&&*key);
        if value.is_none() && is_never_reset {
            let message = format!("parameter \"{key}\" cannot be reset");
            return Err(SqlState::FEATURE_NOT_SUPPORTED.error(message));
        }
        if key == ROLE && value.is_none() {
            let at_login = self.at_login[IS_SUPERUSER].clone();
            Arc::make_mut(&mut self.values).insert(IS_SUPERUSER.to_owned(), at_login);
        }
        let returning = self.unhonoured_at_login.get(&key).filter(|_| value.is_none()).cloned();
        let is_defaulted = value.is_none() && !self.at_login.contains_key(&key);
        let (is_set, is_on) =
            (value.is_some(), value.is_some_and(|it| TRUTHS[0].contains(&&*it.to_lowercase())));
        let value = match value {
            Some(value) => checked(&key, value, self.values.get(&key), &self.zone)?,
            None => self.at_login.get(&key).cloned().unwrap_or_default(),
        };
        if self.values.len() >= SETTINGS_MAX && !self.values.contains_key(&key) {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error("the session has too many settings"));
        }
        if key == TIME_ZONE {
            let style = std::mem::replace(&mut self.zone, Zone::from_setting(&value)?).style;
            self.zone.style = style;
        }
        let value = restyle(&mut self.zone.style, &key, value)?;
        if let Some(stored) = returning {
            Arc::make_mut(&mut self.unhonoured).insert(key.clone(), stored);
        } else if self.unhonoured.contains_key(&key) {
            Arc::make_mut(&mut self.unhonoured).remove(&key);
        }
        if is_defaulted {
            Arc::make_mut(&mut self.defaulted).insert(key.clone());
        } else if self.defaulted.contains(&key) {
            Arc::make_mut(&mut self.defaulted).remove(&key);
        }
        if key == READ_ONLY {
            self.is_read_only = is_on;
        }
        match is_set {
            true => Arc::make_mut(&mut self.of_session).insert(key.clone()),
            false => Arc::make_mut(&mut self.of_session).remove(&key),
        };
        Arc::make_mut(&mut self.values).insert(key, value);
        Ok(())
    }

    /// A value with the parts that it leaves out, as they are now.
    pub fn completed(&self, name: &str, value: &str) -> String {
        let dates = name.eq_ignore_ascii_case("datestyle").then_some(self.zone.style.dates);
        dates.and_then(|it| it.changed(value)).map_or(value.to_owned(), |it| it.to_string())
    }

    /// Fails while the transaction endpoint would read or print a value in another way.
    pub fn require_honoured(&self) -> Result<()> {
        self.unhonoured.first_key_value().map_or(Ok(()), |(name, value)| {
            Err(Error::unsupported(format!(
                "the stored setting {name} = '{value}', unless the session sets its own,"
            )))
        })
    }

    /// Takes the values that a transaction leaves. A user's own setting stays, empty, once it is named.
    pub fn restore(&mut self, mut kept: Settings) {
        for name in self.values.keys().filter(|name| name.contains('.')) {
            if !kept.values.contains_key(name) {
                Arc::make_mut(&mut kept.values).insert(name.clone(), String::new());
                Arc::make_mut(&mut kept.defaulted).insert(name.clone());
            }
        }
        *self = kept;
    }

    pub fn reset_all(&mut self) -> Result<()> {
        let level = self.isolation().to_owned();
        let mut values = Values::clone(&self.at_login);
        values
            .extend([ROLE, IS_SUPERUSER].map(|kept| (kept.to_owned(), self.values[kept].clone())));
        self.restore(Settings { values: values.into(), ..self.clone() });
        self.set(ISOLATION, Some(&level))?;
        let printing = KNOWN.iter().filter(|(_, _, kind)| matches!(kind, Kind::Zone | Kind::Style));
        printing.into_iter().try_for_each(|(name, _, _)| self.set(name, None))?;
        (self.unhonoured, self.of_session) = (self.unhonoured_at_login.clone(), Arc::default());
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        self.values
            .get(&name.to_ascii_lowercase())
            .map(String::as_str)
            .ok_or_else(|| unrecognized(name))
    }

    /// The name with PostgreSQL's capitals.
    pub fn spelling(name: &str) -> &str {
        known(name).map_or(name, |(name, _, _)| name)
    }

    pub fn all(&self) -> &Values {
        &self.values
    }

    /// Each with the value that is stored for it.
    pub fn unhonoured(&self) -> &Values {
        &self.unhonoured
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        REPORTED.into_iter().filter_map(|name| Some((name, self.get(name).ok()?)))
    }

    pub fn zone(&self) -> &Zone {
        &self.zone
    }

    pub fn read_at(&self) -> Choice {
        Choice::parse(&self.values[READ_AT], &self.zone).expect("it was checked")
    }

    /// Each transaction starts from the default level, whatever the last one had.
    pub fn start_transaction(&mut self) {
        self.is_read_only = false;
        if self.values[ISOLATION] != self.values[DEFAULT_ISOLATION] {
            let level = self.values[DEFAULT_ISOLATION].clone();
            Arc::make_mut(&mut self.values).insert(ISOLATION.to_owned(), level);
        }
    }

    pub fn isolation(&self) -> &str {
        &self.values[ISOLATION]
    }

    pub fn is_repeatable(&self) -> bool {
        ONE_POSITION_LEVELS.contains(&self.isolation())
    }

    pub fn is_serializable(&self) -> bool {
        self.isolation() == "serializable"
    }

    pub fn keeps_totals(&self) -> bool {
        self.values[KEEP_TOTALS] == "on"
    }

    pub fn applies_policies(&self) -> bool {
        self.values["row_security"] == "on"
    }

    pub fn falls_back(&self) -> bool {
        self.values[FALLBACK] == "on"
    }

    pub fn fallback_timeout(&self) -> Duration {
        self.time(FALLBACK_TIMEOUT).unwrap_or(Duration::MAX)
    }

    pub fn max_wait(&self) -> Duration {
        self.time(MAX_WAIT).unwrap_or_default()
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        self.time(STATEMENT_TIMEOUT)
    }

    pub fn idle_in_transaction_timeout(&self) -> Option<Duration> {
        self.time(IDLE_TIMEOUT)
    }

    pub fn idle_session_timeout(&self) -> Option<Duration> {
        self.time(IDLE_SESSION_TIMEOUT)
    }

    pub fn transaction_timeout(&self) -> Option<Duration> {
        self.time(TRANSACTION_TIMEOUT)
    }

    pub fn schemas_in(search_path: &str, user: &str) -> Vec<String> {
        let schemas = parse_names(search_path).into_iter().flatten();
        let mut seen = BTreeSet::new();
        let schemas =
            schemas.map(|schema| if schema == "$user" { user.to_owned() } else { schema });
        schemas.filter(|schema| seen.insert(schema.clone())).collect()
    }

    /// `None` for zero.
    fn time(&self, name: &str) -> Option<Duration> {
        parse_milliseconds(&self.values[name]).filter(|ms| *ms > 0).map(Duration::from_millis)
    }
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
fn bears_on_answers(name: &str) -> bool {
    matches!(known(name), Some((_, _, Kind::Only(_) | Kind::Style | Kind::Zone)))
}

fn known(name: &str) -> Option<&'static (&'static str, &'static str, Kind)> {
    KNOWN.iter().find(|(known, _, _)| known.eq_ignore_ascii_case(name))
}

/// The value as `SHOW` will give it.
fn checked(name: &str, value: &str, current: Option<&String>, zone: &Zone) -> Result<String> {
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
        Kind::Count => {
            let count = value.trim().parse().ok().filter(|it: &i32| *it >= 0);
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
fn restyle(style: &mut Style, name: &str, value: String) -> Result<String> {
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

fn invalid(name: &str, value: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE
        .error(format!("invalid value for parameter \"{name}\": \"{value}\""))
}

fn unrecognized(name: &str) -> Error {
    SqlState::UNDEFINED_OBJECT.error(format!("unrecognized configuration parameter \"{name}\""))
}

fn parse_milliseconds(text: &str) -> Option<u64> {
    let number = text.trim().trim_end_matches(char::is_alphabetic);
    let unit = match &text.trim()[number.len()..] {
        "" => 1,
        unit => TIME_UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let milliseconds = (number.trim().parse::<f64>().ok()? * unit as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then_some(milliseconds as u64)
}

fn print_milliseconds(milliseconds: u64) -> String {
    match TIME_UNITS.iter().find(|(_, size)| milliseconds.is_multiple_of(*size)) {
        Some((unit, size)) if milliseconds > 0 => format!("{}{unit}", milliseconds / size),
        _ => milliseconds.to_string(),
    }
}

/// Identifiers with commas between them. `None` if it is not such a list.
fn parse_names(list: &str) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), list.trim_matches(types::is_space));
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start_matches(types::is_space);
        }
        let mut parts = Vec::new();
        while let Some(quoted) = rest.strip_prefix('"') {
            let (part, after) = quoted.split_once('"')?;
            parts.push(part);
            rest = after;
        }
        names.push(if parts.is_empty() {
            let end = rest.find(|it| it == ',' || types::is_space(it)).unwrap_or(rest.len());
            let name = rest.split_at(end);
            rest = name.1;
            Some(name.0.to_ascii_lowercase()).filter(|name| !name.is_empty())?
        } else {
            parts.join("\"")
        });
        rest = rest.trim_start_matches(types::is_space);
    }
    names.iter_mut().for_each(|name| name.truncate(name.floor_char_boundary(IDENTIFIER_BYTES_MAX)));
    Some(names.into_iter().filter(|name| !name.is_empty()).collect())
}

/// libpq's `options`: `-c name=value` or `--name=value`, with a backslash before a value's spaces.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut word, mut characters) = (Vec::new(), String::new(), options.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if types::is_space(character) => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    let words = words.into_iter().chain([word]).filter(|word| !word.is_empty() && word != "-c");
    let setting = |word: String| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(&word);
        let invalid =
            || SqlState::SYNTAX_ERROR.error(format!("invalid option for the server: {word}"));
        let (name, value) = setting.split_once('=').ok_or_else(invalid)?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    words.map(setting).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_and_shown_as_postgresql_does() {
        let shown = |text| parse_milliseconds(text).map(print_milliseconds);
        for (text, expected) in [("0", "0"), ("5000", "5s"), ("1.5 s", "1500ms"), ("120s", "2min")]
        {
            assert_eq!(shown(text).as_deref(), Some(expected));
        }
        assert!(
            ["", "-1", "soon", "5 weeks", "30d", "NaN"].iter().all(|text| shown(text).is_none())
        );
    }

    #[test]
    fn lists_and_options_are_taken_apart() {
        assert_eq!(
            parse_names(r#" "$user", Public,"A, ""b""","" "#).unwrap(),
            ["$user", "public", r#"A, "b""#]
        );
        assert!([r#""a"#, "a,", ",a", "a b"].iter().all(|list| parse_names(list).is_none()));
        let options = parse_options(r"-c a=1 -cb=x\ y  --c-d=2").unwrap();
        let options: Vec<_> =
            options.iter().map(|(name, value)| format!("{name}:{value}")).collect();
        assert_eq!(options, ["a:1", "b:x y", "c_d:2"]);
    }
}
