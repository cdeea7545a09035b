//! Finds PostgreSQL's own objects that were changed at the source. No dump has them.
//!
//! A minor update leaves them as they were, so only those that were written after `initdb` can be held to a newer twin's.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::catalogs::{NAME, ROWS};

/// `initdb` makes its last type after all else. Freezing keeps a row's `xmin`. Release notes have had administrators
/// replace the views that are left out, and make `information_schema` anew.
/// An entry of a built-in operator family comes over only with a user's operator class, or with an extension.
pub fn listing() -> String {
    format!(
        "WITH last AS (SELECT xmin::text::bigint FROM pg_type WHERE oid < 16384 ORDER BY oid DESC LIMIT 1),
         relations AS (SELECT oid FROM pg_class WHERE relnamespace IN (to_regnamespace('pg_catalog'), to_regnamespace('information_schema'))
                       AND (oid < 16384 OR relkind = 'v') AND (tableoid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')),
         added AS (SELECT oid FROM pg_rewrite WHERE ev_class IN (TABLE relations) UNION SELECT oid FROM pg_trigger WHERE tgrelid IN (TABLE relations)
                   UNION SELECT oid FROM pg_policy WHERE polrelid IN (TABLE relations) UNION SELECT oid FROM pg_attrdef WHERE adrelid IN (TABLE relations)
                   UNION SELECT oid FROM pg_constraint WHERE contypid BETWEEN 1 AND 16383
                   UNION SELECT oid FROM (SELECT tableoid AS class, oid, amopfamily AS family FROM pg_amop
                                          UNION ALL SELECT tableoid, oid, amprocfamily FROM pg_amproc) entries
                   WHERE family < 16384 AND oid >= 16384 AND NOT EXISTS (
                       SELECT FROM pg_depend d WHERE (classid, objid) = (class, entries.oid) AND (refclassid = 'pg_opclass'::regclass
                           OR (refclassid, refobjid) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'))))
         SELECT replace({NAME}, 'rule _RETURN on', 'query of the view') AS name, current_setting('server_version_num')::int / 10000 AS major,
                md5(string_agg(content, '' ORDER BY content COLLATE \"C\")) AS definition,
                bool_or(written::text::bigint > (TABLE last)) AS is_renewed,
                bool_and(catalog = 'pg_collation'::regclass OR id >= 16384) AS is_optional
         FROM {ROWS}, pg_identify_object(catalog, id, 0) named
         WHERE (id < 16384 OR id = ANY (array(TABLE added)) AND catalog::regclass::text ~ 'rewrite|trigger|policy|attrdef|constraint|amop|amproc')
           AND (catalog, id) NOT IN (SELECT tableoid, unnest(ARRAY[oid, typarray]) FROM pg_type WHERE typrelid <> 0)
           AND identity !~ 'pg_catalog._?pg_(stats_ext|stats_ext_exprs|user_mappings)\\M|plpgsql'
         GROUP BY 1"
    )
}

#[derive(Deserialize, Hash)]
pub struct Builtin {
    name: String,
    pub major: u32,
    definition: String,
    is_renewed: bool,
    /// Machines differ in their collations.
    is_optional: bool,
}

/// The names of those that the source has otherwise than the `twin`, or lacks. None if that is of another major version.
pub fn changed(source: &[Builtin], twin: &[Builtin]) -> Option<BTreeSet<String>> {
    let names = BTreeSet::from_iter(source.iter().map(|it| &it.name));
    let dropped = twin.iter().filter(|it| !it.is_optional && !names.contains(&it.name));
    let made = BTreeMap::from_iter(twin.iter().map(|it| (&it.name, &it.definition)));
    let differs = |it: &&Builtin| it.is_renewed && made.get(&it.name) != Some(&&it.definition);
    let changed = source.iter().filter(differs).chain(dropped);
    (source.first()?.major == twin.first()?.major)
        .then(|| changed.map(|it| it.name.clone()).collect())
}
