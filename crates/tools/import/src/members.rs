//! Finds what was added to an extension, or changed in one. A dump has only `CREATE EXTENSION`, which makes neither.
//!
//! Each extension is compared with a [twin](crate::twin) of the same version, in the same major version of PostgreSQL.
//! Where none can be had, a weaker comparison has to do.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;

use crate::catalogs::{MOVED_CAST, NAME, ROWS, portable};
use crate::server::{Server, literal};

/// Of the relation `c` or its column, beyond [`ROWS`].
const OF_RELATION: &str = "
    (SELECT concat(format_type(atttypid, atttypmod), attnotnull, attidentity, (SELECT collname FROM pg_collation WHERE oid = attcollation))
     FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, part)),
    (SELECT (seqincrement, seqmin, seqmax, seqcycle) FROM pg_sequence WHERE seqrelid = c.oid),
    CASE relkind WHEN 'i' THEN pg_get_indexdef(c.oid, 0, true) WHEN 'v' THEN pg_get_viewdef(c.oid) WHEN 'm' THEN pg_get_viewdef(c.oid) END";

/// What no other version excuses: a policy, and a trigger or rule that was turned off.
const OF_GUARD: &str = "
    (SELECT concat(polcmd, polpermissive, pg_get_expr(polqual, polrelid, true), ';', pg_get_expr(polwithcheck, polrelid, true), 0::oid = ANY (polroles),
                   array(SELECT rolname FROM pg_roles r WHERE r.oid = ANY (polroles) AND NOT rolsuper ORDER BY rolname::text COLLATE \"C\"))
     FROM pg_policy WHERE (tableoid, oid) = (class, object)),
    (SELECT nullif(tgenabled, 'O') FROM pg_trigger WHERE (tableoid, oid) = (class, object)),
    (SELECT nullif(ev_enabled, 'O') FROM pg_rewrite WHERE (tableoid, oid) = (class, object))";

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
           (SELECT rolname FROM pg_shdepend s JOIN pg_roles r ON r.oid = refobjid JOIN pg_database d ON d.oid = dbid
            WHERE (s.classid, s.objid, s.deptype, 0) = (class, object, 'o', part) AND datname = current_database() AND NOT rolsuper) AS owner,
           lower(coalesce((SELECT proname::text FROM pg_proc WHERE oid = oprcode), object_names[cardinality(object_names)])) AS word,
           class IN ('pg_amop'::regclass, 'pg_amproc'::regclass) AS is_entry, coalesce(p.oid, oprcode, 0) IN (TABLE compiled) AS is_compiled,
           concat(CASE WHEN relrowsecurity AND part = 0 THEN concat('row security ', relforcerowsecurity) END,
                  CASE WHEN relkind = 'v' THEN reloptions END, proconfig,
                  CASE WHEN prosecdef THEN (SELECT concat('as ', CASE WHEN NOT rolsuper THEN rolname END) FROM pg_roles WHERE oid = proowner) END,
                  regexp_replace(concat({OF_GUARD}), {MOVED_CAST}, '', 'g')) AS surroundings,
           class::regclass::text ~ 'policy|trigger|rewrite' AND identity !~ '^(tidemark_import|.RI_Con)'
               OR EXISTS (SELECT FROM pg_constraint WHERE (tableoid, oid) = (class, object) AND conbin IS NOT NULL) AS is_guard,
           md5(concat(CASE WHEN p.oid NOT IN (SELECT aggfnoid FROM pg_aggregate) THEN pg_get_functiondef(p.oid) END,
                      regexp_replace(whole, {MOVED_CAST}, '', 'g'))) AS definition,
           md5(regexp_replace(whole, {MOVED_CAST}, '', 'g')) AS meaning, md5({}) AS portable
    FROM objects JOIN pg_extension e ON e.oid = extension
    LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, object) LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (class, object)
    LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (class, object),
    concat((SELECT string_agg(content, '' ORDER BY content COLLATE \"C\") FROM {ROWS} WHERE (catalog, id, 0) = (class, object, part)), {OF_RELATION}) whole,
    pg_identify_object(class, object, part) named, pg_identify_object_as_address(class, object, part) address",
        portable("whole")
    )
}

#[derive(Deserialize, Hash)]
pub struct Member {
    extension: String,
    /// The versions of the extension and of PostgreSQL.
    release: String,
    name: String,
    version: String,
    /// Unless it is a superuser.
    owner: Option<String>,
    /// The last part of its name, or of an operator's function's.
    word: Option<String>,
    /// Of an operator family, whose entries have no names.
    is_entry: bool,
    /// A policy, trigger, rule or check.
    is_guard: bool,
    /// A function in C, or its operator. Updates also change those by writing to the catalogs.
    is_compiled: bool,
    /// The settings and the rights that a function runs with, if they are not its caller's, a table's row security, a view's options, or [`OF_GUARD`].
    surroundings: String,
    definition: String,
    /// Without what only the planner goes by.
    meaning: String,
    portable: String,
}

/// One database's members of one extension, by name.
pub struct Extension<'a>(BTreeMap<&'a str, &'a Member>);

pub fn by_extension(members: &[Member]) -> BTreeMap<&str, Extension<'_>> {
    let mut extensions = BTreeMap::new();
    for member in members {
        let extension = extensions.entry(&*member.extension).or_insert(Extension(BTreeMap::new()));
        extension.0.insert(&*member.name, member);
    }
    extensions
}

impl Extension<'_> {
    fn any(&self) -> &Member {
        self.0.values().next().expect("a member has made it")
    }

    pub fn version(&self) -> &str {
        &self.any().version
    }

    /// The names of those of its members that meet the `condition`, which also gets the `other`'s of that name.
    fn select(
        &self,
        other: Option<&Extension>,
        condition: impl Fn(&Member, Option<&Member>) -> bool,
    ) -> BTreeSet<String> {
        let others = |name| other.and_then(|it| it.0.get(name)).copied();
        let chosen = self.0.iter().filter(|(name, it)| condition(it, others(**name)));
        chosen.map(|(name, _)| name.to_string()).collect()
    }

    /// What was added, changed or dropped. None if the `twin` is of another version of the extension or of PostgreSQL.
    pub fn changed(&self, twin: &Extension) -> Option<BTreeSet<String>> {
        let mut changed = self.select(Some(twin), |it, made| {
            made.is_none_or(|made| made.definition != it.definition)
        });
        changed.extend(twin.select(Some(self), |made, it| it.is_none() && made.would_come_back()));
        (self.any().release == twin.any().release).then_some(changed)
    }

    /// What only one of the two has, or the `copy` defines otherwise.
    pub fn unlike(&self, copy: Option<&Extension>) -> BTreeSet<String> {
        let mut unlike = self.select(copy, |it, kept| {
            !it.is_entry && kept.is_none_or(|kept| kept.meaning != it.meaning)
        });
        let lacking = |copy: &Extension| {
            copy.select(Some(self), |kept, it| it.is_none() && kept.would_come_back())
        };
        unlike.extend(copy.into_iter().flat_map(lacking));
        unlike
    }

    /// What the `copy` must have as the source has it, whatever a twin shows.
    pub fn unguarded(&self, copy: Option<&Extension>) -> BTreeSet<String> {
        let is_same_release = copy.is_some_and(|it| it.any().release == self.any().release);
        self.select(copy, |it, kept| match kept {
            Some(kept) if is_same_release || !it.surroundings.is_empty() => {
                kept.surroundings != it.surroundings
            }
            kept => kept.is_none() && is_same_release,
        })
    }

    /// For want of a twin: what differs from the extension as the `cluster` has `made` it, in a way that no version explains.
    /// That may lack what the extension's own updates take away. Only in the same version must it define the rest alike.
    pub async fn unexplained(
        &self,
        made: Option<&Extension<'_>>,
        cluster: &Server,
    ) -> Result<BTreeSet<String>> {
        let alike = made.filter(|it| it.version() == self.version());
        let words = words_of_scripts(&self.any().extension, cluster).await?;
        let mut unexplained = self.select(made, |it, made| match made {
            Some(made) => alike.is_some() && made.portable != it.portable,
            None => {
                let is_retired = it.word.as_ref().and_then(|word| words.get(word));
                !it.is_entry && !is_retired.is_some_and(|is_retired| *is_retired || it.is_compiled)
            }
        });
        let dropped =
            |made: &Extension| made.select(Some(self), |made, it| it.is_none() && made.is_guard);
        unexplained.extend(alike.into_iter().flat_map(dropped));
        Ok(unexplained)
    }

    /// The members of each ordinary role that belong to another in the `copy`.
    pub fn disowned(&self, copy: &Extension) -> BTreeMap<&str, BTreeSet<String>> {
        let owners = BTreeSet::from_iter(self.0.values().filter_map(|it| it.owner.as_deref()));
        let of = |owner| {
            self.select(Some(copy), |it, kept| {
                it.owner.as_deref() == Some(owner)
                    && kept.is_some_and(|kept| kept.owner != it.owner)
            })
        };
        owners.into_iter().map(|it| (it, of(it))).filter(|it| !it.1.is_empty()).collect()
    }
}

impl Member {
    /// If the source has dropped it. The trigger of that name keeps writers out of a copy that follows its source.
    fn would_come_back(&self) -> bool {
        !self.is_entry && !self.name.starts_with("the trigger tidemark_import on ")
    }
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
