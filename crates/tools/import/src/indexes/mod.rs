//! Finds the indexes that would get other entries in the copy than they have in the source.
//!
//! A function is immutable only by its author's word. If it goes by a role's time zone or by the path, an
//! index that is built anew files its rows elsewhere, and queries miss them. So each such index's keys are
//! computed at the source, under the settings that the copy is built with, and looked up in the source's index.
//! Where no lookup can tell, the copy's keys must come out the same under the other settings that a writer may have had.

mod surroundings;
mod texts;
mod words;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::Name;
use crate::server::{Server, literal};
use crate::snapshot::{Snapshot, Table, decide_as};
use surroundings::Surroundings;
use texts::{READING, Reading};

/// The lookup has a branch for each way in which the keys can be null.
const NULLABLE_KEYS_MAX: usize = 6;

/// The indexes that call a function which is neither built in nor an extension's compiled one.
///
/// Rows are grouped as the type that their operator class takes. `IS NULL` cannot look a composite up.
pub fn listing() -> String {
    format!(
        r"
    WITH users_functions AS (
        SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE p.oid >= 16384 AND NOT (lanname IN ('c', 'internal') AND EXISTS (
            SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'))),
    users_classes AS (
        SELECT class.oid FROM pg_opclass class JOIN pg_amproc ON amprocfamily = opcfamily
        WHERE amproc::oid IN (TABLE users_functions))
    SELECT indexrelid::bigint AS oid, indrelid::bigint AS table, indexrelid::regclass::text AS name,
           pg_get_expr(indpred, indrelid) AS predicate, pg_get_expr(indexprs, indrelid) AS expressions,
           indrelid::regclass::text AS table_name, quote_ident(pg_get_userbyid(relowner)) AS owner,
           (SELECT jsonb_agg(key ORDER BY place) FROM (
                SELECT place, format('(%s)', pg_get_indexdef(indexrelid, place + 1, false)) ||
                       CASE WHEN typtype = 'p' THEN '' ELSE '::' || format_type(opcintype, -1) END || coalesce((
                           SELECT format(' COLLATE %I.%I', nspname, collname)
                           FROM pg_collation k JOIN pg_namespace n ON n.oid = collnamespace
                           WHERE k.oid = indcollation[place]), '') AS expression,
                       format('OPERATOR(%I.%s)', nspname, oprname) AS equals,
                       NOT EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attnum) = (indrelid, indkey[place])
                                   AND attnotnull) AS is_nullable
                FROM generate_subscripts(indclass, 1) place JOIN pg_opclass class ON class.oid = indclass[place]
                     AND class.oid NOT IN (TABLE users_classes) AND opcintype <> 'record'::regtype
                JOIN pg_type input ON input.oid = opcintype
                JOIN pg_am method ON method.oid = opcmethod AND amname = 'btree'
                JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                JOIN pg_operator o ON o.oid = amopopr JOIN pg_namespace n ON n.oid = oprnamespace) key
            HAVING count(*) = array_length(indclass, 1)) AS keys,
           array(
               SELECT DISTINCT n.oid::bigint FROM pg_depend, pg_identify_object(refclassid, refobjid, 0) named
               JOIN pg_namespace n ON quote_ident(nspname) = named.schema
               JOIN pg_roles keeper ON keeper.oid = CASE WHEN pg_get_userbyid(nspowner) <> 'pg_database_owner' THEN nspowner
                   ELSE (SELECT datdba FROM pg_database WHERE datname = current_database()) END
               WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                 AND NOT rolsuper AND keeper.oid <> relowner AND rolname <> session_user) AS thirds_schemas,
           (SELECT array_agg(format('(%s)', pg_get_indexdef(indexrelid, place + 1, false)))
            FROM generate_subscripts(indclass, 1) place JOIN pg_opclass class ON class.oid = indclass[place]
            JOIN pg_am method ON method.oid = opcmethod WHERE indkey[place] = 0 OR indnatts = 1
            HAVING bool_and(class.oid < 16384 AND (amname, opcname) = ('gin', 'tsvector_ops'))) AS words,
           (SELECT to_jsonb(reading) FROM {READING}) AS reading
    FROM pg_index JOIN pg_class c ON c.oid = indrelid
    WHERE indisvalid AND (indclass::oid[] && array(TABLE users_classes) OR EXISTS (
        SELECT FROM regexp_matches(concat(indexprs, indpred), ':(?:op)?funcid (\d+)', 'g') called
        WHERE called[1]::oid IN (TABLE users_functions)))
    ORDER BY name"
    )
}

/// Scans of the table are then left to what no index can answer, and those of the index are counted here.
const BY_INDEX: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
    SELECT FROM pg_settings WHERE CASE WHEN name IN ('jit', 'max_parallel_workers_per_gather')
                                       THEN set_config(name, '0', false) = '' END";

/// The keys are then computed, and not read from an index.
const IN_ORDER: &str =
    "SET enable_indexscan = off; SET enable_indexonlyscan = off; SET enable_bitmapscan = off;
    SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0;";

const CONFIGURATIONS: &str = "
    SELECT format('%I.%I', nspname, cfgname) AS name FROM pg_ts_config JOIN pg_namespace n ON n.oid = cfgnamespace
    WHERE nspname !~ '^pg_temp'";

const USE_CONFIGURATION: &str = "SELECT pg_catalog.to_tsvector('word')::pg_catalog.text";

#[derive(Clone, Deserialize)]
pub struct Index {
    oid: u32,
    table: u32,
    table_name: String,
    owner: String,
    name: String,
    predicate: Option<String>,
    /// The keys that are computed, separated by commas.
    expressions: Option<String>,
    /// Only of a B-tree whose keys can all be looked up.
    keys: Option<Vec<Key>>,
    /// Those whose owner, a third role, could put something of its own under a name that the comparison uses.
    thirds_schemas: Vec<u32>,
    /// The computed keys of a GIN index, if each is a `tsvector`.
    words: Option<Vec<String>>,
    reading: Reading,
    /// It has the words that the copy's text search configuration gives.
    #[serde(skip)]
    has_right_words: bool,
}

#[derive(Clone, Deserialize)]
struct Key {
    expression: String,
    equals: String,
    is_nullable: bool,
}

/// The indexes whose keys could not be looked up at the source.
pub struct Unproven(Option<(Vec<Index>, Surroundings)>);

/// Fails if a lookup shows that an index would differ in `target`.
pub async fn compare(
    source: &Snapshot,
    target: &Server,
    jobs: usize,
    tell: &dyn Fn(&str),
) -> Result<Unproven> {
    let table_of = |index: &Index| source.tables.iter().find(|table| table.oid == index.table);
    let indexes = Vec::from_iter(source.indexes.iter().filter_map(|it| Some((it, table_of(it)?))));
    if indexes.is_empty() {
        return Ok(Unproven(None));
    }
    tell(&format!("Comparing the {} indexes that call users' functions.", indexes.len()));
    let surroundings = Surroundings::of(&source.server, target).await?;
    let settings = format!("{} {BY_INDEX}", surroundings.of_restore);
    let lookups =
        stream::iter(&indexes).map(|(index, table)| index.is_same(source, table, &settings));
    let outcomes: Vec<_> = lookups.buffered(jobs).map(Result::ok).collect().await;
    let with = |wanted| {
        indexes.iter().zip(&outcomes).filter(move |(_, it)| **it == wanted).map(|(it, _)| it.0)
    };
    require_none_differs(with(Some(false)))?;
    // Its words can depend on other settings too.
    let of_words = with(Some(true)).filter(|it| it.words.is_some());
    let of_words = of_words.map(|it| Index { has_right_words: true, ..it.clone() });
    // No lookup seeks the rows that only the source's index has, so a predicate is tried by itself.
    let partial = with(Some(true)).filter(|it| it.words.is_some() && it.predicate.is_some());
    let predicates = partial.map(|it| Index { expressions: None, ..it.clone() });
    let unproven = Vec::from_iter(with(None).cloned().chain(of_words).chain(predicates));
    Ok(Unproven(Some((unproven, surroundings))))
}

fn require_none_differs<'a>(differing: impl Iterator<Item = &'a Index>) -> Result<()> {
    let differing = Vec::from_iter(differing.map(|it| &*it.name));
    ensure!(
        differing.is_empty(),
        "the copy could have other entries than the source in these indexes: {}; each calls a function \
         that is declared IMMUTABLE and is not, as when it depends on a role's setting or on the search \
         path; give that function its settings with ALTER FUNCTION ... SET, and REINDEX at the source",
        differing.join(", ")
    );
    Ok(())
}

impl Unproven {
    /// For a `copy` that has its rows, and whose definitions no user can change.
    pub async fn require_steady(self, copy: &Server, jobs: usize) -> Result<()> {
        let Some((indexes, surroundings)) = &self.0 else { return Ok(()) };
        let check = async |index: &Index| {
            let outcome = match index.is_steady(copy, surroundings, "record_send").await {
                // Some types have no binary form.
                Err(_) => index.is_steady(copy, surroundings, "concat").await,
                known => known,
            };
            outcome.with_context(|| {
                format!("cannot check the entries of the index {}; drop it for now", index.name)
            })
        };
        let outcomes: Vec<_> =
            stream::iter(indexes).map(check).buffered(jobs).try_collect().await?;
        require_none_differs(indexes.iter().zip(outcomes).filter(|it| !it.1).map(|it| it.0))
    }
}

impl Index {
    /// Whether its entries are the same under all the settings. Unlike their text, their binary `form` depends on none.
    ///
    /// They are computed as the table's owner, as when it is built. Nothing is committed.
    async fn is_steady(
        &self,
        copy: &Server,
        surroundings: &Surroundings,
        form: &str,
    ) -> Result<bool> {
        if self.reading.is_opaque {
            return Ok(false);
        }
        let Surroundings { of_restore, stored, .. } = surroundings;
        let table = format!("{}::regclass", literal(&self.table_name));
        let enter = format!(
            "UPDATE pg_class SET relforcerowsecurity = false WHERE oid = {table} AND relforcerowsecurity;
             UPDATE pg_event_trigger SET evtenabled = 'D' WHERE evtenabled IN ('A', 'R') AND coalesce(evttags::text ~ 'FUNCTION', true);
             {}",
            surroundings::make_stand_ins(&table, &self.reading.names)
        );
        let query = self.digest(form);
        let of_clients = surroundings.of_clients(&table, !self.has_right_words);
        let run = async |other: &str, query: &str| {
            let settings = format!("{of_restore} {IN_ORDER} {other}");
            decide_as(Some(&self.owner), copy, &enter, &settings, query).await
        };
        let digest = async |other: &str| run(other, &query).await;
        let built = digest("").await?;
        for other in stored.iter().chain(&of_clients) {
            if digest(other).await? != built {
                return Ok(false);
            }
        }
        if self.has_right_words {
            return Ok(true);
        }
        let (enter_without, settings, query_without) =
            surroundings.without_configuration(&enter, IN_ORDER, &query);
        let without =
            decide_as(Some(&self.owner), copy, &enter_without, &settings, &query_without).await;
        if without.is_ok_and(|it| it == format!("unused{built}")) {
            return Ok(true);
        }
        // A search can be false without words and without stems alike, and true under just one language's.
        for Name { name } in copy.query(CONFIGURATIONS).await? {
            let other = surroundings::set_configuration(&name);
            match digest(&other).await {
                Ok(digest) if digest != built => return Ok(false),
                // No writer had one that cannot be used at all, as for stop words that the encoding lacks.
                Err(error) if run(&other, USE_CONFIGURATION).await.is_ok() => return Err(error),
                _ => {}
            }
        }
        Ok(true)
    }

    /// A query for a digest of its entries, as they would be computed now.
    fn digest(&self, form: &str) -> String {
        format!(
            "SELECT pg_catalog.concat(pg_catalog.sum(pg_catalog.hashtext(pg_catalog.md5(pg_catalog.{form}(ROW(ctid, {}))))))
             FROM ONLY {} WHERE {}",
            self.expressions.as_deref().unwrap_or("true"),
            self.table_name,
            self.predicate.as_deref().unwrap_or("true"),
        )
    }

    async fn is_same(&self, source: &Snapshot, table: &Table, settings: &str) -> Result<bool> {
        // A materialized view is not locked, so a schema's owner could drop the index with its function.
        let keeps_names = self.thirds_schemas.is_empty() || self.words.is_some() && !table.is_view;
        ensure!(
            table.is_safe_to_plan && keeps_names,
            "that could run one role's code with another's rights"
        );
        if let Some(keys) = &self.words {
            ensure!(self.reading.takes_configuration, "it needs no lookup");
            for words in keys {
                if !self.has_same_words(words, source, table, settings).await? {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let Some(keys) = &self.keys else {
            anyhow::bail!("it is not a B-tree, or has a composite or a user's operator class")
        };
        let nullable = Vec::from_iter((0..keys.len()).filter(|&place| keys[place].is_nullable));
        ensure!(nullable.len() <= NULLABLE_KEYS_MAX, "too many of its keys can be null");
        let query = self.comparison(table, keys, &nullable);
        let verdict = source.decide(table, settings, &query).await?;
        verdict.parse().map_err(|_| anyhow::anyhow!("the source's planner does not use it"))
    }

    /// Gives whether the index has just the rows that it should under each key, or null if it was not read.
    ///
    /// `coalesce` and `OFFSET` keep the index out of the scan that computes the keys.
    fn comparison(&self, table: &Table, keys: &[Key], nullable: &[usize]) -> String {
        let (table, predicate) = (&table.name, self.predicate.as_deref().unwrap_or("true"));
        let list = |separator, each: &dyn Fn(usize, &Key) -> String| {
            Vec::from_iter(keys.iter().enumerate().map(|(place, key)| each(place, key)))
                .join(separator)
        };
        let lookup = |nulls: usize| {
            let is_null = |place| {
                nullable.iter().zip(0..).any(|(&it, bit)| it == place && nulls >> bit & 1 == 1)
            };
            let matches = list(" AND ", &|place, Key { expression, equals, .. }| {
                let key = format!("tidemark_keys.key{place}");
                match is_null(place) {
                    true => format!("num_nulls({key}) = 1 AND {expression} IS NULL"),
                    false => format!("num_nulls({key}) = 0 AND {expression} {equals} {key}"),
                }
            });
            format!("SELECT ctid FROM ONLY {table} WHERE ({predicate}) AND {matches}")
        };
        let lookups = Vec::from_iter((0..1 << nullable.len()).map(lookup)).join(" UNION ALL ");
        let computed = list(", ", &|place, key| format!("{} AS key{place}", key.expression));
        let names = list(", ", &|place, _| format!("key{place}"));
        let digest = "count(*) AS rows, sum(hashtext(ctid::text)) AS digest";
        let listed = match self.predicate {
            Some(_) => format!("(SELECT count(ctid) FROM ONLY {table} WHERE {predicate})"),
            None => "rows".to_owned(),
        };
        format!(
            "SELECT CASE WHEN differing > 0 OR rows <> {listed} THEN false
                         WHEN pg_stat_get_xact_numscans({oid}) >= lookups THEN true END::text
             FROM (SELECT count(*) AS lookups, coalesce(sum(tidemark_keys.rows), 0) AS rows, count(*) FILTER (
                       WHERE (found.rows, found.digest) IS DISTINCT FROM (tidemark_keys.rows, tidemark_keys.digest)) AS differing
                   FROM (SELECT {names}, {digest} FROM (
                             SELECT ctid, {computed} FROM ONLY {table} WHERE coalesce({predicate}, false) OFFSET 0) computed
                         GROUP BY {names}) tidemark_keys,
                   LATERAL (SELECT {digest} FROM ({lookups}) entries) found) totals",
            oid = self.oid
        )
    }
}
