//! The settings that a database has stored, and those that it takes from its server.
//!
//! The cluster's own settings serve other databases too. So what the source's database takes from its server is
//! treated as if the database had stored it, by the first copy and by the cutover alike.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::Name;
use crate::draft::require_empty;
use crate::server::{Server, literal, literals, quoted};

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
    FROM (SELECT name, setting AS value, source, boot_val AS built_in, context FROM pg_catalog.pg_settings) it";

const STORED: &str = "
    SELECT name, substr(entry, length(name) + 2) AS value, CASE setdatabase WHEN 0 THEN 'global' ELSE 'database' END AS source
    FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// What the command line names, or a file that has yet to be loaded, has no value here. The last entry counts.
const IN_FILES: &str = r"
    (SELECT name, CASE WHEN (pg_stat_file(sourcefile)).modification <= pg_conf_load_time() THEN setting END AS value, 'file' AS source
     FROM pg_file_settings WHERE error IS NULL ORDER BY seqno)
    UNION ALL SELECT replace(found[1], '-', '_'), NULL, 'file'
    FROM regexp_matches(pg_read_file('postmaster.opts'), '(?:\x22-c *|\x22--|\x22)([\w.-]+)=', 'g') found";

/// The names of an application's own settings that the database's definitions have as constants. No catalog lists such settings.
///
/// A stored tree has a constant as its bytes. Printing the tree would wait for its table's lock.
pub const NAMED: &str = r"
    SELECT lower(found[1]) AS name FROM pg_proc, regexp_matches(CASE prosrc WHEN '' THEN pg_get_functiondef(oid) ELSE prosrc END,
        '(?:''|\mshow\s+)([a-z_]\w*(?:\.[a-z_]\w*)+)', 'gi') found WHERE oid >= 16384
    UNION SELECT lower(name) FROM (
        SELECT ev_action::text FROM pg_rewrite WHERE oid >= 16384 UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy
        UNION ALL SELECT adbin::text FROM pg_attrdef UNION ALL SELECT conbin::text FROM pg_constraint
        UNION ALL SELECT tgqual::text FROM pg_trigger) trees (tree),
        regexp_matches(tree, ':constvalue \d\d? \[ (?:-?\d+ ){4}((?:[1-9]\d+ )+)\]', 'g') found,
        LATERAL (SELECT string_agg(chr(least(byte, 127)), '') FROM unnest(string_to_array(rtrim(found[1]), ' ')::int[]) byte) its (name)
    WHERE name ~* '^[a-z_]\w*(\.[a-z_]\w*)+$'";

const OF_READER: &str = "
    SELECT lower(split_part(entry, '=', 1)) AS name FROM pg_db_role_setting, unnest(setconfig) entry
    WHERE pg_get_userbyid(setrole) = session_user AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";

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
    context: Option<String>,
}

/// The entries of a server's configuration, if its user may read them.
pub async fn in_files(server: &Server) -> Result<Option<Vec<Setting>>> {
    match &*server.text("SELECT current_setting('is_superuser') AS name").await? {
        "on" => server.query(IN_FILES).await.map(Some),
        _ => Ok(None),
    }
}

/// Those of these settings that are set. One that the user has set itself has no value here.
async fn by_name(server: &Server, names: &[String]) -> Result<Vec<Setting>> {
    // Some libraries' settings are only for superusers to see, so each is asked for by itself.
    let ask = |name: &String| {
        format!(
            "SELECT json_build_object('name', {0}, 'value', value, 'source', 'file') FROM current_setting({0}, true) value WHERE value IS NOT NULL;\n",
            literal(name)
        )
    };
    let script = String::from_iter(names.iter().map(ask));
    let answers = server.execute(&format!("\\set ON_ERROR_STOP 0\n{script}")).await?;
    let (own, options) = (server.query::<Name>(OF_READER).await?, server.options().to_lowercase());
    let mut settings = Vec::new();
    for setting in serde_json::Deserializer::from_slice(&answers).into_iter::<Setting>() {
        let setting = setting?;
        let is_own = own.iter().any(|it| it.name == setting.name)
            || options.replace('-', "_").contains(&format!("{}=", setting.name));
        if !is_own || may_be_servers(server, &setting.name).await {
            settings.push(Setting { value: setting.value.filter(|_| !is_own), ..setting });
        }
    }
    Ok(settings)
}

/// Whether the server may have a value of an application's setting, behind the user's own.
///
/// Such a setting keeps the spelling of whoever set it first: the server, then a login's options, then its role.
/// So if two logins that spell it differently each get their own spelling back, the server has none.
async fn may_be_servers(server: &Server, name: &str) -> bool {
    let keeps = async |spelling: &str| {
        let login =
            server.with_parameter("options", &format!("-c {spelling}= {}", server.options()));
        let shown = login.execute(&format!("\\pset tuples_only off\nSHOW {};", quoted(name))).await;
        shown.is_ok_and(|it| it.starts_with(format!("{spelling}\n").as_bytes()))
    };
    let (lower, upper) = (name.to_ascii_lowercase(), name.to_ascii_uppercase());
    !(lower != upper && keeps(&lower).await && keeps(&upper).await)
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
        if name == "DateStyle" && self.stored("global", name).is_some_and(|it| !it.contains(',')) {
            return None;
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
    /// The server's order of day and month, if the cluster has another.
    date_order: Option<&'static str>,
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
        let orders = tokio::try_join!(date_order(source), date_order(cluster))?;
        let date_order = Some(orders.0).filter(|it| *it != orders.1);
        let mut inherited = Inherited { date_order, ..Inherited::default() };
        for Setting { name, value, .. } in &theirs.stored {
            // The others, and those that the cluster pins, are about running the server.
            let is_users = ours
                .in_force
                .iter()
                .filter(|it| it.name == *name)
                .all(|it| it.context.as_deref() == Some("user") && it.source != "override");
            if is_users && !is_carried(name) && theirs.stored("database", name).is_none() {
                inherited.add(name, value.as_deref());
            }
        }
        // An application's own, which neither server knows.
        let known = || theirs.in_force.iter().chain(&theirs.stored).chain(&ours.in_force);
        let in_files = theirs.in_files.as_deref().unwrap_or_default();
        let filed =
            BTreeMap::from_iter(in_files.iter().map(|it| (it.name.to_lowercase(), &it.value)));
        let mut names = Vec::from_iter(filed.keys().cloned());
        if theirs.in_files.is_none() {
            names.extend(source.query::<Name>(NAMED).await?.into_iter().map(|it| it.name));
        }
        names.retain(|name| {
            name.contains('.') && !known().any(|it| it.name.eq_ignore_ascii_case(name))
        });
        for Setting { name, value, .. } in by_name(source, &names).await? {
            inherited.add(&name, value.as_deref().or_else(|| filed.get(&name)?.as_deref()));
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

    /// A login that gives only a style, as JDBC's does, takes the order from the server and never from the database.
    /// So the cluster itself needs the source's, and is given it if it has nothing yet that could mind.
    pub async fn share_date_order(&self, cluster: &Server, tell: &dyn Fn(&str)) -> Result<()> {
        let Some(order) = self.date_order else { return Ok(()) };
        let alter = format!("ALTER SYSTEM SET DateStyle = 'ISO, {order}'; SELECT pg_reload_conf()");
        for Name { name } in cluster.query("SELECT datname AS name FROM pg_database WHERE datallowconn AND datconnlimit NOT IN (0, -2)").await? {
            ensure!(
                require_empty(cluster, &name).await.is_ok(),
                "the source's server has the DateStyle {order}, and clients that give only a style would read dates otherwise in the \
                 cluster. If that order suits its database {name} and the others too, run there: {alter}"
            );
        }
        tell(&format!(
            "The source's server reads dates as {order}, so the whole cluster now does."
        ));
        cluster.execute(&alter).await.map(drop)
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

/// That of a login which gives only a style. No stored setting hides it.
async fn date_order(server: &Server) -> Result<&'static str> {
    let ask = "SELECT reset_val AS name FROM pg_settings WHERE name = 'DateStyle'";
    let options = format!("{} -c DateStyle=ISO", without_date_order(&server.options()));
    let style = server.with_parameter("options", &options).text(ask).await?;
    Ok(["YMD", "DMY"].into_iter().find(|it| style.ends_with(it)).unwrap_or("MDY"))
}

/// A login's other options stay, since a proxy may route by them. A backslash keeps a space within a word, and `-e` means DMY.
fn without_date_order(options: &str) -> String {
    let mut is_escaped = false;
    let words = options.split(|it: char| {
        let ends = !is_escaped && it.is_ascii_whitespace();
        is_escaped = !is_escaped && it == '\\';
        ends
    });
    let kept = words.filter(|it| *it != "-e").map(|word| {
        match word.to_ascii_lowercase().find("datestyle=") {
            Some(at) => format!("{}DateStyle=ISO", &word[..at]),
            None => word.to_owned(),
        }
    });
    Vec::from_iter(kept).join(" ")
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
