//! The settings under which the copy builds its indexes, and others under which the source's may have been written.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;

use crate::server::{Server, literal, literals};
use crate::settings::{self, CONVENTIONS, plain};

/// A function that gives the same under this many values of a setting is taken not to read it.
const VALUES_MAX: usize = 8;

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
}

impl Surroundings {
    pub async fn of(source: &Server, target: &Server) -> Result<Surroundings> {
        let conventions = format!(
            "SELECT name, reset_val AS value FROM pg_settings WHERE name ~* '^({CONVENTIONS})$'"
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
        Ok(Surroundings {
            of_restore: String::from_iter(of_restore.iter().map(set)) + "SET search_path = '';",
            stored: (0..VALUES_MAX).map(nth).filter(|it| !it.is_empty()).collect(),
        })
    }
}

/// What a client may have set for its session alone: the time zones at both ends, Rails's intervals, and a path with the extensions'
/// operators. That path has no schema with a function, operator or type of anyone but the `table`'s owner and superusers.
pub fn of_clients(table: &str) -> [String; 2] {
    let path = format!(
        "SELECT WHERE set_config('search_path', array_to_string(array(
             SELECT extnamespace::regnamespace::text FROM pg_extension
             EXCEPT SELECT schema::regnamespace::text FROM (
                 SELECT pronamespace, proowner FROM pg_proc UNION SELECT oprnamespace, oprowner FROM pg_operator
                 UNION SELECT typnamespace, typowner FROM pg_type) owned (schema, owner)
             JOIN pg_roles r ON r.oid = owner JOIN pg_class c ON c.oid = {table} WHERE NOT rolsuper AND owner <> relowner
             ), ','), false) IS NULL;"
    );
    [
        format!("SET TimeZone = 13.75; {path}"),
        "SET TimeZone = -12; SET IntervalStyle = iso_8601;".to_owned(),
    ]
}

fn set((name, value): (&String, &String)) -> String {
    format!("SELECT WHERE set_config({}, {}, false) IS NULL;", literal(name), literal(value))
}

/// A query for the conventions that roles have stored, and for an application's own settings.
///
/// No catalog lists the latter, and only a superuser reads the files. So the functions' texts are searched for names too.
async fn stored(source: &Server) -> Result<String> {
    let in_files = settings::in_files(source).await?.into_iter().flatten();
    Ok(format!(
        r"SELECT name, value FROM (
              SELECT name, substr(entry, length(name) + 2), setrole <> 0
              FROM pg_db_role_setting, unnest(setconfig) entry, split_part(entry, '=', 1) name
              WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
              UNION SELECT name, current_setting(name, true), false FROM (
                  SELECT unnest({})
                  UNION SELECT found[1] FROM pg_proc, regexp_matches(CASE prosrc WHEN '' THEN pg_get_functiondef(oid) ELSE prosrc END,
                      'current_setting\W+(\w+\.[\w.]+)', 'gi') found WHERE oid >= 16384) named (name)
          ) settings (name, value, is_roles)
          WHERE value <> '' AND (is_roles AND name ~* '^({CONVENTIONS})$'
                                 OR name LIKE '%.%' AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings) AND name !~* '^plpgsql\.')",
        literals(&Vec::from_iter(in_files.map(|it| it.name)))
    ))
}
