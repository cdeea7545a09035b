//! Finds what was added to an extension, or changed in one. A dump has only `CREATE EXTENSION`, which makes neither.
//!
//! The copy must have every member that the source has, and all that hangs on one. Where both have the same version of the
//! extension and of PostgreSQL, the definitions must be equal too. Otherwise the copy may lack what the extension's own updates take away.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;

use crate::server::{Server, literal};

/// A column that a role has added is in no dump either. A table's place in a publication is not copied at all.
/// Names lose their quotes and `pg_catalog`, since a later PostgreSQL has more keywords, such as `json`.
pub const LISTING: &str = "
    WITH members AS (SELECT refobjid AS extension, classid, objid FROM pg_depend WHERE deptype = 'e'),
    objects (extension, class, object, part) AS (
        SELECT *, 0 FROM members
        UNION SELECT extension, d.classid, d.objid, 0 FROM members m JOIN pg_depend d ON (refclassid, refobjid) = (m.classid, m.objid)
        WHERE deptype = 'a' AND m.classid IN ('pg_class'::regclass, 'pg_type'::regclass) AND d.classid <> 'pg_publication_rel'::regclass
          AND NOT EXISTS (SELECT FROM pg_class c WHERE (c.tableoid, c.oid) = (d.classid, d.objid) AND (relpersistence = 't' OR relkind IN ('r', 'p')))
        UNION SELECT extension, classid, objid, attnum FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
        JOIN pg_attribute ON attrelid = c.oid WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
        UNION SELECT extension, class, object, 0 FROM members JOIN (
            SELECT tableoid, oid, amopfamily FROM pg_amop UNION ALL SELECT tableoid, oid, amprocfamily FROM pg_amproc
        ) entries (class, object, family) ON (classid, objid) = ('pg_opfamily'::regclass, family)),
    compiled AS (
        SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE lanname IN ('c', 'internal') AND p.oid NOT IN (SELECT aggfnoid FROM pg_aggregate))
    SELECT extname AS extension, concat(extversion, ' of ', current_setting('server_version_num')::int / 10000) AS release,
           concat('the ', named.type, ' ', replace(replace(identity, chr(34), ''), 'pg_catalog.', '')) AS name,
           lower(coalesce((SELECT proname::text FROM pg_proc WHERE oid = oprcode), object_names[cardinality(object_names)])) AS word,
           class IN ('pg_amop'::regclass, 'pg_amproc'::regclass) AS is_entry, coalesce(p.oid, oprcode, 0) IN (TABLE compiled) AS is_compiled,
           concat(CASE WHEN relrowsecurity AND part = 0 THEN concat('row security ', relforcerowsecurity) END,
                  CASE WHEN relkind = 'v' THEN reloptions END, proconfig, CASE WHEN prosecdef THEN (SELECT concat('as ', CASE WHEN NOT rolsuper THEN rolname END)
                                                     FROM pg_roles WHERE oid = proowner) END) AS surroundings,
           md5(concat(CASE WHEN p.oid NOT IN (SELECT aggfnoid FROM pg_aggregate) THEN pg_get_functiondef(p.oid) END,
                      CASE WHEN relkind = 'v' THEN pg_get_viewdef(c.oid) END,
                      (SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, part)),
                      array(SELECT enumlabel FROM pg_enum WHERE (class, enumtypid) = ('pg_type'::regclass, object) ORDER BY enumsortorder))) AS definition
    FROM objects JOIN pg_extension e ON e.oid = extension
    LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, object) LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (class, object)
    LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (class, object),
    pg_identify_object(class, object, part) named, pg_identify_object_as_address(class, object, part) address";

#[derive(Deserialize)]
pub struct Member {
    extension: String,
    /// The versions of the extension and of PostgreSQL.
    release: String,
    name: String,
    /// The last part of its name, or of an operator's function's.
    word: Option<String>,
    /// Of an operator family, whose entries have no names.
    is_entry: bool,
    /// A function in C, or its operator. Updates also change those by writing to the catalogs.
    is_compiled: bool,
    /// The settings and the rights that a function runs with, if they are not its caller's, a table's row security, or a view's options.
    surroundings: String,
    definition: String,
}

/// The names of those that the copy lacks, or has otherwise.
pub async fn omitted<'a>(source: &'a [Member], copy: &Server) -> Result<Vec<&'a str>> {
    let kept = copy.query::<Member>(LISTING).await?;
    let releases = BTreeSet::from_iter(kept.iter().map(|it| (&it.extension, &it.release)));
    let kept = BTreeMap::from_iter(kept.iter().map(|it| (&it.name, it)));
    let (mut omitted, mut words) = (Vec::new(), BTreeMap::new());
    for member in source {
        let Member { extension, release, name, word, surroundings, .. } = member;
        let is_same_release = releases.contains(&(extension, release));
        let is_right = match kept.get(name) {
            Some(twin) if is_same_release => {
                (&twin.definition, &twin.surroundings) == (&member.definition, surroundings)
            }
            Some(twin) => surroundings.is_empty() || twin.surroundings == *surroundings,
            None if is_same_release => false,
            None if member.is_entry => true,
            None => {
                if !words.contains_key(extension) {
                    words.insert(extension, words_of_scripts(extension, copy).await?);
                }
                let is_retired = word.as_ref().and_then(|it| words[extension].get(it));
                is_retired.is_some_and(|it| *it || member.is_compiled)
            }
        };
        omitted.extend((!is_right).then_some(&**name));
    }
    Ok(omitted)
}

#[derive(Deserialize)]
struct Word {
    word: String,
    is_retired: bool,
}

/// Those on the cluster's machine. With each word comes whether a statement that drops or renames something has it.
async fn words_of_scripts(extension: &str, copy: &Server) -> Result<BTreeMap<String, bool>> {
    let query = format!(
        r"SELECT found[1] AS word, bool_or(is_retired) AS is_retired
          FROM pg_config, concat(setting, '/extension/') folder, pg_ls_dir(folder) file,
               regexp_split_to_table(lower(regexp_replace(encode(pg_read_binary_file(folder || file), 'escape'), '--[^\n]*', '', 'g')), ';') statement,
               unnest(ARRAY[statement ~ 'drop|rename']) is_retired, regexp_matches(statement, '\w+', 'g') found
          WHERE name = 'SHAREDIR' AND starts_with(file, {} || '--') GROUP BY 1",
        literal(extension)
    );
    Ok(copy.query::<Word>(&query).await?.into_iter().map(|it| (it.word, it.is_retired)).collect())
}
