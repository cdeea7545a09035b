//! Finds PostgreSQL's own objects that were changed at the source. No dump has them.
//!
//! A minor update leaves them as they were, so only those that were written after `initdb` can be held to a newer twin's.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::catalogs::{NAME, ROWS, portable};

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
                md5(string_agg({}, '' ORDER BY content COLLATE \"C\")) AS portable,
                bool_or(written::text::bigint > (TABLE last)) AS is_renewed,
                bool_and(catalog = 'pg_collation'::regclass OR id >= 16384) AS is_optional,
                bool_and(written::text::bigint <= (TABLE last) OR catalog = 'pg_class'::regclass AND content !~ ',t,' OR EXISTS (
                    SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
                    WHERE (p.tableoid, p.oid) = (catalog, id)
                      AND NOT EXISTS (SELECT FROM pg_aggregate a WHERE aggfnoid = p.oid AND a.xmin::text::bigint > (TABLE last))
                      AND NOT prosecdef AND proconfig IS NULL AND lanname IN ('internal', 'c', 'sql')
                      AND (proacl IS NOT NULL OR proleakproof OR procost NOT IN (1, 100)))) AS may_be_as_made
         FROM {ROWS}, pg_identify_object(catalog, id, 0) named
         WHERE (id < 16384 OR id = ANY (array(TABLE added)) AND catalog::regclass::text ~ 'rewrite|trigger|policy|attrdef|constraint|amop|amproc')
           AND (catalog, id) NOT IN (SELECT tableoid, unnest(ARRAY[oid, typarray]) FROM pg_type WHERE typrelid <> 0)
           AND identity !~ 'pg_catalog._?pg_(stats_ext|stats_ext_exprs|user_mappings)\\M|plpgsql'
         GROUP BY 1",
        portable("content")
    )
}

#[derive(Deserialize, Hash)]
pub struct Builtin {
    name: String,
    pub major: u32,
    definition: String,
    portable: String,
    is_renewed: bool,
    /// Machines differ in their collations.
    is_optional: bool,
    /// A grant, a cost or `LEAKPROOF` may be all that has renewed it.
    may_be_as_made: bool,
}

/// The names of those that the source has otherwise than the `twin`, or lacks. None if that is of another major version.
pub fn changed(source: &[Builtin], twin: &[Builtin]) -> Option<BTreeSet<String>> {
    let names = BTreeSet::from_iter(source.iter().map(|it| &it.name));
    let dropped = twin.iter().filter(|it| !it.is_optional && !names.contains(&it.name));
    let changed = renewed(source, twin, |it| &it.definition).chain(dropped);
    (source.first()?.major == twin.first()?.major)
        .then(|| changed.map(|it| it.name.clone()).collect())
}

/// For a `copy` of another major version: those that were changed, and those of which that cannot be told.
pub fn doubtful(source: &[Builtin], copy: &[Builtin]) -> [BTreeSet<String>; 2] {
    [false, true].map(|may_be_as_made| {
        let differing = renewed(source, copy, |it| &it.portable);
        differing
            .filter(|it| it.may_be_as_made == may_be_as_made)
            .map(|it| it.name.clone())
            .collect()
    })
}

fn renewed<'a>(
    source: &'a [Builtin],
    other: &'a [Builtin],
    form: fn(&Builtin) -> &String,
) -> impl Iterator<Item = &'a Builtin> {
    let other = BTreeMap::from_iter(other.iter().map(|it| (&it.name, form(it))));
    source.iter().filter(move |it| it.is_renewed && other.get(&it.name) != Some(&form(it)))
}
