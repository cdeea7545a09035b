//! A session's settings. One that would change an answer is either honoured or refused.

mod known;
mod syntax;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pgformat::Version;
use rows::catalog::Role;
use types::definitions::Provider;
use types::text::{Encoding, IntervalStyle, Style};
use types::{Collation, Error, Result, SqlState, Zone};

use super::{Oversight, Stored};
use crate::choice::Choice;
use known::*;
pub use known::{is_made_up, is_on, only_tunes};
pub use syntax::parse_milliseconds;
use syntax::*;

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
const SCRAM_ITERATIONS: &str = "scram_iterations";
const TIME_ZONE: &str = "timezone";

pub const IDENTIFIER_BYTES_MAX: usize = 63;
const SETTINGS_MAX: usize = 1000;

const READ_COMMITTED: &str = "read committed";
const ONE_POSITION_LEVELS: [&str; 2] = ["repeatable read", "serializable"];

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
        let values = values.filter(|(name, _)| !is_absent(name, major_version));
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
        if is_absent(&key, self.zone.style.version) {
            return Err(unrecognized(name));
        }
        if Oversight::governs(&key) {
            return Err(SqlState::INSUFFICIENT_PRIVILEGE.error(format!(
                "permission denied to set parameter \"{key}\": a superuser stores it on the transaction endpoint, \
                 with ALTER SYSTEM, ALTER DATABASE or ALTER ROLE"
            )));
        }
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
        let (is_set, is_on) = (value.is_some(), value.is_some_and(is_on));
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
        reported(self.zone.style.version).filter_map(|name| Some((name, self.get(name).ok()?)))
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
