//! The settings that a database has stored, and those that it takes from its server.
//!
//! The cluster's own settings serve other databases too. So what the source's database takes from its server is
//! treated as if the database had stored it, by the first copy and by the cutover alike.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::server::{Server, literals};

/// The settings that decide how a value is converted, and lend nobody any rights.
pub const CONVENTIONS: &str = "timezone|timezone_abbreviations|datestyle|intervalstyle|\
    extra_float_digits|bytea_output|xmlbinary|default_text_search_config";

/// The others that change what a statement means.
const MEANINGS: &str = "search_path|lc_monetary|lc_numeric|lc_time|standard_conforming_strings|\
    array_nulls|transform_null_equals|xmloption|default_transaction_isolation";

const HAS_MONEY: &str = "
    SELECT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
                   WHERE ARRAY[t.oid, typbasetype] && '{money,money[]}'::regtype[]::oid[])::text AS name";

/// The path is then the user's, so this names no operator.
const IN_FORCE: &str = "RESET ALL; SELECT pg_catalog.json_agg(it)
    FROM (SELECT name, setting AS value, source, boot_val AS built_in FROM pg_catalog.pg_settings) it";

const STORED: &str = "
    SELECT name, substr(entry, length(name) + 2) AS value, CASE setdatabase WHEN 0 THEN 'global' ELSE 'database' END AS source
    FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// What the command line names has no value here. The last entry counts.
const IN_FILES: &str = r"
    (SELECT name, setting AS value, 'file' AS source FROM pg_file_settings WHERE error IS NULL ORDER BY seqno)
    UNION ALL SELECT replace(found[1], '-', '_'), NULL, 'file'
    FROM regexp_matches(pg_read_file('postmaster.opts'), '(?:\x22-c *|\x22--|\x22)([\w.-]+)=', 'g') found";

/// A query for each stored setting, as the end of an `ALTER`. A list's elements must be given one by one.
///
/// The `inherited` entries count as the current database's.
pub fn listing(inherited: &[String]) -> String {
    format!(
        r#"WITH inherited AS (
               SELECT oid AS setdatabase, 0::oid AS setrole, entry, 0::bigint AS n
               FROM pg_database, unnest({}) entry WHERE datname = current_database())
           SELECT setdatabase, setrole, n, name AS parameter, value, format('SET %I TO %s', name, CASE
               WHEN name IN ('search_path', 'temp_tablespaces') OR name LIKE '%\_preload\_libraries' THEN (
                   SELECT coalesce(string_agg(quote_literal(coalesce(
                       replace(part[1], '""', '"'),
                       CASE WHEN name LIKE '%libraries' THEN part[2] ELSE lower(part[2]) END)), ', ' ORDER BY k), '''''')
                   FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^,\s"]+)', 'g') WITH ORDINALITY parts (part, k))
               ELSE quote_literal(value) END) AS clause
           FROM (TABLE inherited UNION ALL
                 SELECT setdatabase, setrole, entry, n FROM pg_db_role_setting, unnest(setconfig) WITH ORDINALITY entries (entry, n)
                 WHERE (setdatabase, setrole, split_part(entry, '=', 1)) NOT IN (
                     SELECT setdatabase, setrole, split_part(entry, '=', 1) FROM inherited)) entries,
                split_part(entry, '=', 1) name, substr(entry, length(name) + 2) value"#,
        literals(inherited)
    )
}

#[derive(Deserialize)]
pub struct Setting {
    pub name: String,
    value: Option<String>,
    source: String,
    built_in: Option<String>,
}

/// The entries of a server's configuration, if its user may read them.
pub async fn in_files(server: &Server) -> Result<Option<Vec<Setting>>> {
    match &*server.text("SELECT current_setting('is_superuser') AS name").await? {
        "on" => server.query(IN_FILES).await.map(Some),
        _ => Ok(None),
    }
}

/// What one session can see of them.
struct Layers {
    in_force: Vec<Setting>,
    stored: Vec<Setting>,
    in_files: Option<Vec<Setting>>,
}

impl Layers {
    async fn of(server: &Server) -> Result<Layers> {
        let (in_force, stored, in_files) =
            (server.execute(IN_FORCE).await?, server.query(STORED).await?, in_files(server).await?);
        Ok(Layers { in_force: serde_json::from_slice(&in_force)?, stored, in_files })
    }

    fn stored(&self, source: &str, name: &str) -> Option<&str> {
        self.stored.iter().find(|it| it.source == source && it.name == name)?.value.as_deref()
    }

    /// What a database that stores nothing goes by, if that can be seen.
    fn servers(&self, name: &str) -> Option<&str> {
        let setting = self.in_force.iter().find(|it| it.name == name)?;
        if !matches!(&*setting.source, "database" | "user" | "database user" | "client") {
            return setting.value.as_deref();
        }
        self.stored("global", name).or_else(|| {
            let entry =
                self.in_files.as_ref()?.iter().rfind(|it| it.name.eq_ignore_ascii_case(name));
            entry.map_or(&setting.built_in, |it| &it.value).as_deref()
        })
    }
}

/// What the source's database takes from its server, and would not get from the cluster.
#[derive(Default)]
pub struct Inherited {
    /// Each is `name=value`.
    pub entries: Vec<String>,
    /// The names, in lower case, whose values the user's own settings hide.
    pub hidden: Vec<String>,
}

impl Inherited {
    pub async fn of(source: &Server, cluster: &Server) -> Result<Inherited> {
        let (theirs, ours) = tokio::try_join!(Layers::of(source), Layers::of(cluster))?;
        // The cluster's machines may lack that locale.
        let has_money: bool = source.text(HAS_MONEY).await?.parse()?;
        let is_carried = |name: &str| {
            (has_money || name != "lc_monetary")
                && CONVENTIONS
                    .split('|')
                    .chain(MEANINGS.split('|'))
                    .any(|it| it.eq_ignore_ascii_case(name))
        };
        let mut inherited = Inherited::default();
        for Setting { name, value, .. } in &theirs.stored {
            if !is_carried(name) && theirs.stored("database", name).is_none() {
                inherited.add(name, value.as_deref());
            }
        }
        // An application's own, which neither server knows.
        let known = || theirs.in_force.iter().chain(&theirs.stored).chain(&ours.in_force);
        let in_files =
            theirs.in_files.iter().flatten().map(|it| (it.name.to_lowercase(), &it.value));
        for (name, value) in BTreeMap::from_iter(in_files) {
            if name.contains('.')
                && value.is_some()
                && !known().any(|it| it.name.eq_ignore_ascii_case(&name))
            {
                inherited.add(&name, value.as_deref());
            }
        }
        for Setting { name, value, source, .. } in
            theirs.in_force.iter().filter(|it| is_carried(&it.name))
        {
            let (stored, clusters) = (theirs.stored("database", name), ours.servers(name));
            let value = match stored {
                // It gives the style or the order, and the server the other.
                Some(half) if name == "DateStyle" && !half.contains(',') => {
                    value.as_deref().filter(|_| source == "database")
                }
                Some(_) => continue,
                // Before PostgreSQL 12, floats were rounded by default.
                None if name == "extra_float_digits" && source == "default" => continue,
                None => theirs.servers(name),
            };
            let is_same = value.zip(clusters).is_some_and(|(value, clusters)| match stored {
                Some(half) => {
                    let given = plain(&format!("{half} {clusters}"));
                    plain(value).split(", ").all(|part| given.contains(part))
                }
                // `initdb` sets these everywhere, and the analytic endpoint takes only C, whose names and signs are English.
                None if matches!(&**name, "lc_numeric" | "lc_time")
                    && ["en_US", "en_GB"].iter().any(|it| value.starts_with(it)) =>
                {
                    plain(clusters) == "c"
                }
                None => plain(value) == plain(clusters),
            });
            if !is_same {
                inherited.add(name, value);
            }
        }
        Ok(inherited)
    }

    fn add(&mut self, name: &str, value: Option<&str>) {
        match value {
            Some(value) => self.entries.push(format!("{name}={value}")),
            None => self.hidden.push(name.to_lowercase()),
        }
    }

    /// Fails unless the cluster's database `copy` has been given each hidden value.
    pub async fn require_known(&self, cluster: &Server, copy: &str) -> Result<()> {
        for name in &self.hidden {
            let is_stored = format!(
                "SELECT (count(*) > 0)::text AS name FROM ({}) setting JOIN pg_database d ON d.oid = setdatabase
                 WHERE setrole = 0 AND ARRAY[datname::text, lower(parameter)] = {}",
                listing(&[]),
                literals(&[copy, name])
            );
            ensure!(
                cluster.text(&is_stored).await? == "true",
                "this user's own {name} hides the one that the source's other users get. Import as a user who has none, \
                 or give the cluster's database {copy} that value with ALTER DATABASE ... SET; create it empty if need be"
            );
        }
        Ok(())
    }
}

/// One spelling for values that mean the same.
pub fn plain(value: &str) -> String {
    match &*value.to_lowercase() {
        "gmt" | "etc/gmt" | "etc/utc" => "utc",
        "posix" | "c.utf-8" | "c.utf8" => "c",
        other => other,
    }
    .to_owned()
}
