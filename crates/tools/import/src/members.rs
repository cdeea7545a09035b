//! Finds what was added to an extension, or changed in one. A dump has only `CREATE EXTENSION`, which makes neither.
//!
//! The copy must have every member that the source has, and all that hangs on one. Where both have the same version of the
//! extension and of PostgreSQL, the definitions must be equal too. Otherwise the copy may lack what the extension's own updates take away,
//! and a function may have another body, which must be in the extension's scripts if those can make the source's version.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;

use crate::server::{Server, literal};

/// Of an object that `pg_identify_object` has `named`. It loses its quotes and `pg_catalog`, since a later PostgreSQL has more keywords, such as `json`.
pub const NAME: &str =
    "concat('the ', named.type, ' ', replace(replace(identity, chr(34), ''), 'pg_catalog.', ''))";

/// Of the function `p`.
pub const BODY: &str = r"CASE prosrc WHEN '' THEN substring(pg_get_functiondef(p.oid) FROM '\n((?:RETURN|BEGIN ATOMIC).*)') ELSE prosrc END";

/// Of the `object`, if it hangs on a table or a domain. A domain's check is [suspended](crate::precautions), so only its expression can be printed.
const OF_PART: &str = "
    (SELECT pg_get_expr(adbin, adrelid, true) FROM pg_attrdef WHERE (tableoid, oid) = (class, object)),
    (SELECT coalesce(pg_get_expr(conbin, conrelid, true), pg_get_constraintdef(oid, true)) FROM pg_constraint WHERE (tableoid, oid) = (class, object)),
    (SELECT pg_get_triggerdef(oid, true) FROM pg_trigger WHERE (tableoid, oid) = (class, object)),
    (SELECT pg_get_ruledef(oid, true) FROM pg_rewrite WHERE (tableoid, oid) = (class, object)),
    (SELECT concat(typnotnull, pg_get_expr(typdefaultbin, 0, true)) FROM pg_type WHERE (tableoid, oid) = (class, object)),
    (SELECT concat(attnotnull, attidentity) FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, part)),
    (SELECT (seqincrement, seqmin, seqmax, seqcycle) FROM pg_sequence WHERE seqrelid = c.oid),
    CASE WHEN relkind = 'i' THEN pg_get_indexdef(c.oid, 0, true) END";

/// What no other version excuses: a policy, and a trigger or rule that was turned off.
const OF_GUARD: &str = "
    (SELECT concat(polcmd, polpermissive, pg_get_expr(polqual, polrelid, true), ';', pg_get_expr(polwithcheck, polrelid, true), 0::oid = ANY (polroles),
                   array(SELECT rolname FROM pg_roles r WHERE r.oid = ANY (polroles) AND NOT rolsuper ORDER BY rolname::text COLLATE \"C\"))
     FROM pg_policy WHERE (tableoid, oid) = (class, object)),
    (SELECT nullif(tgenabled, 'O') FROM pg_trigger WHERE (tableoid, oid) = (class, object)),
    (SELECT nullif(ev_enabled, 'O') FROM pg_rewrite WHERE (tableoid, oid) = (class, object))";

/// `pg_upgrade` prints each expression and reads it again, which moves these casts.
const MOVED_CAST: &str = r"'::text(\[\])?'";

/// A column that a role has added is in no dump either. A table's place in a publication is not copied at all.
pub fn listing() -> String {
    format!(
        "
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
           {NAME} AS name, extversion AS version,
           regexp_replace({BODY}, '[^ -~]', '', 'g') AS body, coalesce(prosrc = '', false) AS is_parsed,
           lower(coalesce((SELECT proname::text FROM pg_proc WHERE oid = oprcode), object_names[cardinality(object_names)])) AS word,
           class IN ('pg_amop'::regclass, 'pg_amproc'::regclass) AS is_entry, coalesce(p.oid, oprcode, 0) IN (TABLE compiled) AS is_compiled,
           concat(CASE WHEN relrowsecurity AND part = 0 THEN concat('row security ', relforcerowsecurity) END,
                  CASE WHEN relkind = 'v' THEN reloptions END, proconfig,
                  CASE WHEN prosecdef THEN (SELECT concat('as ', CASE WHEN NOT rolsuper THEN rolname END) FROM pg_roles WHERE oid = proowner) END,
                  regexp_replace(concat({OF_GUARD}), {MOVED_CAST}, '', 'g')) AS surroundings,
           part > 0 OR (class, object) NOT IN (SELECT classid, objid FROM members) AS is_part, class = 'pg_policy'::regclass AS is_policy,
           md5(concat(CASE WHEN p.oid NOT IN (SELECT aggfnoid FROM pg_aggregate) THEN pg_get_functiondef(p.oid) END,
                      CASE WHEN relkind = 'v' THEN pg_get_viewdef(c.oid) END, regexp_replace(concat({OF_PART}), {MOVED_CAST}, '', 'g'),
                      (SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, part)),
                      array(SELECT enumlabel FROM pg_enum WHERE (class, enumtypid) = ('pg_type'::regclass, object) ORDER BY enumsortorder))) AS definition
    FROM objects JOIN pg_extension e ON e.oid = extension
    LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, object) LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (class, object)
    LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (class, object),
    pg_identify_object(class, object, part) named, pg_identify_object_as_address(class, object, part) address"
    )
}

#[derive(Deserialize)]
pub struct Member {
    extension: String,
    /// The versions of the extension and of PostgreSQL.
    release: String,
    name: String,
    version: String,
    /// A function's, in printable ASCII.
    body: Option<String>,
    /// The body is printed from a tree, and so is not as it was written.
    is_parsed: bool,
    /// The last part of its name, or of an operator's function's.
    word: Option<String>,
    /// Of an operator family, whose entries have no names.
    is_entry: bool,
    /// It only hangs on a member.
    is_part: bool,
    is_policy: bool,
    /// A function in C, or its operator. Updates also change those by writing to the catalogs.
    is_compiled: bool,
    /// The settings and the rights that a function runs with, if they are not its caller's, a table's row security, a view's options, or [`OF_GUARD`].
    surroundings: String,
    definition: String,
}

/// The names of those that the copy lacks, or has otherwise, and of the parts that the source has dropped.
pub async fn omitted(source: &[Member], copy: &Server) -> Result<Vec<String>> {
    let kept = copy.query::<Member>(&listing()).await?;
    let releases = BTreeSet::from_iter(kept.iter().map(|it| (&it.extension, &it.release)));
    let (mut omitted, mut words) = (dropped(source, &kept), BTreeMap::new());
    let kept = BTreeMap::from_iter(kept.iter().map(|it| (&it.name, it)));
    for member in source {
        let Member { extension, release, name, word, surroundings, .. } = member;
        let is_same_release = releases.contains(&(extension, release));
        let is_right = match kept.get(name) {
            Some(twin) if is_same_release => {
                (&twin.definition, &twin.surroundings) == (&member.definition, surroundings)
            }
            Some(twin) => {
                (surroundings.is_empty() || twin.surroundings == *surroundings)
                    && (twin.body == member.body || may_be_scripted(member, copy).await?)
            }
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
        omitted.extend((!is_right).then(|| name.clone()));
    }
    Ok(omitted)
}

fn dropped(source: &[Member], kept: &[Member]) -> Vec<String> {
    let names = BTreeSet::from_iter(source.iter().map(|it| &it.name));
    let extensions = BTreeMap::from_iter(source.iter().map(|it| (&it.extension, it)));
    let was_there = |it: &Member| {
        extensions.get(&it.extension).is_some_and(|theirs| {
            theirs.release == it.release || it.is_policy && theirs.version == it.version
        })
    };
    let parts = kept.iter().filter(|it| it.is_part && !it.is_entry && was_there(it));
    // That one keeps writers out of a copy that follows its source.
    let parts = parts.filter(|it| !it.name.starts_with("the trigger tidemark_import on "));
    parts.filter(|it| !names.contains(&it.name)).map(|it| it.name.clone()).collect()
}

#[derive(Deserialize)]
struct Word {
    word: String,
    is_retired: bool,
}

/// For `FROM`: the text of each `script` of the extension on the cluster's machine.
fn scripts(extension: &str) -> String {
    format!(
        "(SELECT lower(encode(pg_read_binary_file(folder || file), 'escape'))
          FROM pg_config, concat(setting, '/extension/') folder, pg_ls_dir(folder) file
          WHERE name = 'SHAREDIR' AND starts_with(file, {} || '--')) scripts (script)",
        literal(extension)
    )
}

/// With each word comes whether a statement that drops or renames something has it.
async fn words_of_scripts(extension: &str, copy: &Server) -> Result<BTreeMap<String, bool>> {
    let query = format!(
        r"SELECT found[1] AS word, bool_or(is_retired) AS is_retired
          FROM {}, regexp_split_to_table(regexp_replace(script, '--[^\n]*', '', 'g'), ';') statement,
               unnest(ARRAY[statement ~ 'drop|rename']) is_retired, regexp_matches(statement, '\w+', 'g') found
          GROUP BY 1",
        scripts(extension)
    );
    Ok(copy.query::<Word>(&query).await?.into_iter().map(|it| (it.word, it.is_retired)).collect())
}

/// False if the cluster's scripts can make the source's version of the extension, and none of them has that function's body.
///
/// Texts are compared without spaces and quotes, and without the schemas and roles that `CREATE EXTENSION` fills in.
/// Of a parsed body, only a function of its name that has one is sought.
async fn may_be_scripted(function: &Member, copy: &Server) -> Result<bool> {
    let Member { extension, version, body, word, is_parsed, .. } = function;
    let text = |it: &Option<String>| literal(it.as_deref().unwrap_or_default());
    let bare = |text: &str| {
        format!(
            r#"regexp_replace(regexp_replace({text}, '\\[0-7]{{3}}|@ext[\w:-]+@|[\s''"\\]', '', 'g'), filled_in, '', 'g')"#
        )
    };
    let is_there = match is_parsed {
        true => format!(
            r"EXISTS (SELECT FROM regexp_split_to_table(regexp_replace(script, '--[^\n]*', '', 'g'), '\mcreate\M') statement
                      WHERE strpos(statement, {}) > 0 AND statement ~ '\m(return|atomic)\M')",
            text(word)
        ),
        false => {
            format!("strpos({}, {}) > 0", bare("script"), bare(&format!("lower({})", text(body))))
        }
    };
    let query = format!(
        r#"SELECT (NOT EXISTS (SELECT FROM pg_available_extension_versions WHERE (name, version) = ({}, {})) OR (
               SELECT bool_or({is_there}) IS NOT FALSE FROM {}, (
                   SELECT string_agg(regexp_replace(regexp_replace(lower(name), '[^!-~]|[''"\\]', '', 'g'), '\W', '\\\&', 'g'), '|')
                   FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace, unnest(ARRAY[nspname, pg_get_userbyid(extowner)]) name
               ) names (filled_in)))::text AS name"#,
        literal(extension),
        literal(version),
        scripts(extension)
    );
    Ok(copy.text(&query).await?.parse()?)
}
