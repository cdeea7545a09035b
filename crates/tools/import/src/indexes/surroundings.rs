//! The settings under which the copy builds its indexes, and others under which the source's may have been written.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;

use crate::server::{Server, literal, literals};
use crate::settings::{self, CONVENTIONS, NAMED, plain};

/// A function that gives the same under this many values of a setting is taken not to read it.
const VALUES_MAX: usize = 8;

/// An expression for the name of the schema that [`make_stand_ins`] makes. Checks run side by side.
const STAND_INS: &str = "('tidemark_' || pg_current_xact_id())";

/// The text search configuration that keeps every word as it is.
pub const SIMPLE: &str = "pg_catalog.simple";

/// The database's own configuration is not in force while the copy lacks it, but will be when indexes are built.
const AWAITED: &str = r"
    SELECT substr(entry, length(name) + 2) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) entry
    WHERE setrole = 0 AND datname = current_database() AND entry ~ '^default_text_search_config=.*\.'
      AND name = 'default_text_search_config' AND source IN ('default', 'configuration file', 'global')";

/// A twin's columns after its owner.
const OF_FUNCTION: &str = "prolang, procost, prorows, provariadic, prosupport, CASE WHEN is_trusted THEN prokind ELSE 'p' END,
    prosecdef, proleakproof, proisstrict, proretset, provolatile, proparallel, pronargs, pronargdefaults, prorettype, proargtypes,
    proallargtypes, proargmodes, proargnames, proargdefaults, protrftypes, prosrc, probin, prosqlbody, proconfig, proacl";
const OF_OPERATOR: &str = "oprkind, false, false, oprleft, oprright, oprresult, 0, 0,
    CASE WHEN is_trusted THEN oprcode ELSE 0 END, oprrest, oprjoin";

#[derive(Deserialize)]
struct Setting {
    name: String,
    value: String,
}

/// Each is a script for a session.
pub struct Surroundings {
    pub of_restore: String,
    /// What the source's roles and files set otherwise. These scripts follow the first.
    pub stored: Vec<String>,
    other_configuration: &'static str,
}

impl Surroundings {
    pub async fn of(source: &Server, target: &Server) -> Result<Surroundings> {
        let conventions = format!(
            "SELECT name, coalesce(({AWAITED}), reset_val) AS value FROM pg_settings WHERE name ~* '^({CONVENTIONS})$'"
        );
        let conventions = target.query::<Setting>(&conventions).await?;
        let mut of_restore =
            BTreeMap::from_iter(conventions.into_iter().map(|it| (it.name, it.value)));
        let mut others = BTreeMap::<_, BTreeSet<_>>::new();
        for Setting { name, value } in source.query(&stored(source).await?).await? {
            // The copy is built without an application's own settings. A session cannot be rid of one, but it can empty it.
            if plain(of_restore.entry(name.clone()).or_default()) != plain(&value) {
                others.entry(name).or_default().insert(value);
            }
        }
        let nth = |place| {
            String::from_iter(
                others
                    .iter()
                    .filter_map(|(name, values)| Some(set((name, values.iter().nth(place)?)))),
            )
        };
        let own = of_restore.get("default_text_search_config").map(String::as_str);
        Ok(Surroundings {
            other_configuration: if own == Some(SIMPLE) { "pg_catalog.english" } else { SIMPLE },
            of_restore: String::from_iter(of_restore.iter().map(set)) + "SET search_path = '';",
            stored: (0..VALUES_MAX).map(nth).filter(|it| !it.is_empty()).collect(),
        })
    }

    /// What a client may have set for its session alone. Each script is one more reading of the `table`, so they are few.
    ///
    /// Real configurations agree on a language that none of them knows, so one trial has that of [`make_stand_ins`].
    pub fn of_clients(&self, table: &str, varies_words: bool) -> Vec<String> {
        let configurations = [set_configuration(self.other_configuration), set_wordless()];
        let configurations = configurations.map(|it| if varies_words { it } else { String::new() });
        // These run as the superuser, so the path comes last.
        let trials =
            extremes_of_libraries().into_iter().zip(configurations).zip(other_conventions(table));
        trials.map(|((libraries, words), conventions)| libraries + &words + &conventions).collect()
    }

    /// Turns the three parts of a trial into those of one whose text search configuration does not exist.
    ///
    /// Its answer is `unused` and the `query`'s if nothing has asked for that, by whatever way. A function may catch the error,
    /// so lookups of names are counted too, once all that exist are cached.
    pub fn without_configuration(
        &self,
        enter: &str,
        settings: &str,
        query: &str,
    ) -> (String, String, String) {
        let lookups = "pg_catalog.pg_stat_get_xact_numscans('pg_catalog.pg_ts_config_cfgname_index'::pg_catalog.regclass)::pg_catalog.text";
        (
            format!(
                "{enter} {} {} DELETE FROM pg_ts_config WHERE cfgnamespace = {STAND_INS}::regnamespace",
                self.of_restore,
                set_wordless()
            ),
            format!(
                "{settings} SELECT FROM pg_ts_config WHERE oid::regconfig::text::regconfig IS NULL;
                 SELECT WHERE set_config('import.lookups', {lookups}, false) IS NULL;"
            ),
            format!(
                "SELECT CASE {lookups} WHEN pg_catalog.current_setting('import.lookups') THEN pg_catalog.concat('unused', answer) END
                 FROM ({query}) trial (answer)"
            ),
        )
    }
}

fn set_wordless() -> String {
    format!(
        "SELECT WHERE set_config('default_text_search_config', {STAND_INS} || '.wordless', false) IS NULL;"
    )
}

pub fn set_configuration(name: &str) -> String {
    format!("SET default_text_search_config = {};", literal(name))
}

/// A query for the schemas that have a function, operator or type of anyone but the `table`'s owner and superusers.
fn mixed_schemas(table: &str) -> String {
    format!(
        "SELECT schema FROM (
             SELECT pronamespace, proowner FROM pg_proc UNION SELECT oprnamespace, oprowner FROM pg_operator
             UNION SELECT typnamespace, typowner FROM pg_type) owned (schema, owner) WHERE owner NOT IN ({})",
        trusted(table)
    )
}

fn trusted(table: &str) -> String {
    format!(
        "SELECT oid FROM pg_roles WHERE rolsuper UNION SELECT relowner FROM pg_class WHERE oid = {table}"
    )
}

/// A mixed schema must not be in the path, or a third role's code would run as the `table`'s owner. These statements, which
/// are never committed, make one that can take its place. It has a twin of each function and operator of these `names`.
/// A third role's is a procedure or a shell, so a statement that would choose it fails as it is parsed.
/// It also has a text search configuration that finds no word.
pub fn make_stand_ins(table: &str, names: &[String]) -> String {
    let (mixed, trusted, names) = (mixed_schemas(table), trusted(table), literals(names));
    let twins = |catalog: &str, prefix: &str, arguments: &str, other_columns: &str| {
        format!(
            "INSERT INTO {catalog}
             SELECT pg_nextoid('{catalog}', 'oid', '{catalog}_oid_index'), {prefix}name, {STAND_INS}::regnamespace, {prefix}owner, {other_columns}
             FROM (SELECT DISTINCT ON ({prefix}name, {arguments}) *, {prefix}owner IN ({trusted}) AS is_trusted FROM {catalog}
                   WHERE {prefix}name = ANY ({names}) AND {prefix}namespace IN ({mixed})
                     AND has_schema_privilege((SELECT relowner FROM pg_class WHERE oid = {table}), {prefix}namespace, 'USAGE')
                   ORDER BY {prefix}name, {arguments}, is_trusted) originals;"
        )
    };
    format!(
        "INSERT INTO pg_namespace SELECT pg_nextoid('pg_namespace', 'oid', 'pg_namespace_oid_index'), {STAND_INS}, 10,
                                         ARRAY[makeaclitem(0, 10, 'USAGE', false)];
         INSERT INTO pg_ts_config SELECT pg_nextoid('pg_ts_config', 'oid', 'pg_ts_config_oid_index'), 'wordless', {STAND_INS}::regnamespace, 10, min(oid)
         FROM pg_ts_parser; {} {}",
        twins("pg_proc", "pro", "proargtypes", OF_FUNCTION),
        twins("pg_operator", "opr", "oprleft, oprright", OF_OPERATOR)
    )
}

/// The least and the greatest value of each setting that an extension's library has for its users, but for texts.
///
/// A library has no settings until it is loaded, which checking one of its functions does.
fn extremes_of_libraries() -> [String; 2] {
    [("min_val", "off", "1"), ("max_val", "on", "cardinality(enumvals)")].map(|(number, switch, choice)| {
        format!(
            "SELECT FROM (SELECT fmgr_c_validator(min(p.oid)) FROM pg_proc p JOIN pg_language l ON l.oid = prolang
                          JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e')
                          WHERE lanname = 'c' AND p.oid >= 16384 GROUP BY probin) loaded OFFSET 2147483647;
             SELECT FROM pg_settings WHERE CASE
                 WHEN context = 'user' AND vartype <> 'string' AND name LIKE '%.%'
                  AND split_part(name, '.', 1) IN (SELECT extname FROM pg_extension WHERE oid >= 16384 AND extname <> 'tidemark')
                 THEN set_config(name, coalesce({number}, enumvals[{choice}], '{switch}'), false) IS NULL END;"
        )
    })
}

/// Two values of every convention, and a path with all schemas.
fn other_conventions(table: &str) -> [String; 2] {
    let path = format!(
        "SELECT WHERE set_config('search_path', array_to_string(array(
             SELECT quote_ident(nspname) FROM pg_namespace
             WHERE nspname !~ '^(pg_|information_schema$)' AND oid NOT IN ({}) OR nspname = {STAND_INS} ORDER BY oid), ','), false) IS NULL;",
        mixed_schemas(table)
    );
    [
        format!(
            "SET TimeZone = 13.75; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET extra_float_digits = 1;
             SET bytea_output = hex; SET xmlbinary = base64; SET timezone_abbreviations = 'Default'; {path}"
        ),
        "SET TimeZone = -12; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = iso_8601; SET extra_float_digits = 0;
         SET bytea_output = escape; SET xmlbinary = hex; SET timezone_abbreviations = 'Australia';"
            .to_owned(),
    ]
}

fn set((name, value): (&String, &String)) -> String {
    format!("SELECT WHERE set_config({}, {}, false) IS NULL;", literal(name), literal(value))
}

/// A query for the conventions that roles have stored, and for an application's own settings.
///
/// No catalog lists the latter, and only a superuser reads the files. So the definitions are searched for names too.
async fn stored(source: &Server) -> Result<String> {
    let in_files = settings::in_files(source).await?.into_iter().flatten();
    Ok(format!(
        r"SELECT name, value FROM (
              SELECT name, substr(entry, length(name) + 2), setrole <> 0
              FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name
              WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
              UNION SELECT name, current_setting(name, true), false FROM (
                  SELECT unnest({})
                  UNION {NAMED}) named (name)
          ) settings (name, value, is_roles)
          WHERE value <> '' AND (is_roles AND name ~* '^({CONVENTIONS})$'
                                 OR name LIKE '%.%' AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings) AND name !~* '^plpgsql\.')",
        literals(&Vec::from_iter(in_files.map(|it| it.name)))
    ))
}
