//! Looks up a GIN index of words whose function goes by the writer's text search configuration.

use anyhow::Result;

use super::Index;
use super::surroundings::{SIMPLE, set_configuration};
use crate::server::literal;
use crate::snapshot::{Snapshot, Table};

/// The configurations that can make more of a text than of each of its words, and that the table's owner can name.
const OF_PHRASES: &str = "
    SELECT to_json(array(
        SELECT format('%I.%I', nspname, cfgname) FROM pg_ts_config c JOIN pg_namespace n ON n.oid = cfgnamespace
        WHERE has_schema_privilege(n.oid, 'USAGE') AND nspname !~ '^pg_temp' AND (cfgparser >= 16384 OR EXISTS (
            SELECT FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict JOIN pg_ts_template t ON t.oid = dicttemplate
            WHERE mapcfg = c.oid AND tmplname = 'thesaurus'))))::text";

impl Index {
    /// Whether the source's index has just the `words` that the `settings` give. Fails if that cannot be told.
    ///
    /// Another configuration makes other words of a text, or keeps some that this one drops. So those are looked up too.
    /// A user's configuration can make several of any word, or of a phrase.
    pub(super) async fn has_same_words(
        &self,
        words: &str,
        source: &Snapshot,
        table: &Table,
        settings: &str,
    ) -> Result<bool> {
        let decide = async |settings: &str, query: &str| {
            source.decide_keeping(&self.thirds_schemas, table, settings, query).await
        };
        let (name, predicate) = (&table.name, self.predicate.as_deref().unwrap_or("true"));
        let entries = format!(
            "(SELECT ctid AS place, unnest(tsvector_to_array({words})) AS word FROM ONLY {name} WHERE coalesce({predicate}, false)) entries"
        );
        let own =
            decide(settings, "SELECT get_current_ts_config()::oid::text").await?.parse::<u32>()?;
        let dropped = format!(
            "SELECT array(SELECT DISTINCT unnest(tsvector_to_array(to_tsvector(other.oid, word)))
                          FROM (SELECT word, length(to_tsvector({own}::oid, word)) = 0 AS is_dropped
                                FROM (SELECT DISTINCT word FROM {entries} OFFSET 0) seen OFFSET 0) judged, pg_ts_config other
                          WHERE is_dropped OR other.oid >= 16384)::text"
        );
        let unstemmed = format!("{settings}; {}", set_configuration(SIMPLE));
        let mut others = format!("{}::text[]", literal(&decide(&unstemmed, &dropped).await?));
        let all = format!("SELECT array(SELECT DISTINCT word FROM {entries})::text");
        for other in serde_json::from_str::<Vec<String>>(&decide(settings, OF_PHRASES).await?)? {
            let settings = format!("{settings}; {}", set_configuration(&other));
            others += &format!(" || {}::text[]", literal(&decide(&settings, &all).await?));
        }
        let comparison = format!(
            r"SELECT CASE WHEN differing > 0 THEN false WHEN pg_stat_get_xact_numscans({}) >= lookups THEN true END::text FROM (
                  SELECT count(*) AS lookups, count(*) FILTER (WHERE digest IS DISTINCT FROM (
                      SELECT sum(hashtext(ctid::text)) FROM ONLY {name} WHERE ({predicate}) AND {words} @@
                          ('''' || regexp_replace(tidemark_keys.word, '[''\\]', '\&\&', 'g') || '''')::tsquery)) AS differing
                  FROM (SELECT word, sum(hashtext(place::text)) AS digest
                        FROM (SELECT * FROM {entries} UNION ALL SELECT NULL, unnest({others})) sought GROUP BY word) tidemark_keys) totals",
            self.oid
        );
        // Every lookup would read all pending entries. This files them, as autovacuum would.
        let file_pending = format!(
            "SELECT gin_clean_pending_list(oid)::text FROM pg_class WHERE oid = {} AND pg_has_role(relowner, 'USAGE') AND NOT pg_is_in_recovery()",
            self.oid
        );
        decide(settings, &file_pending).await?;
        // A bitmap that has run out of room holds only pages, whose rows' words are then computed anew.
        let by_bitmap = format!(
            "{settings}; SET enable_bitmapscan = on; SET gin_fuzzy_search_limit = 0; SET work_mem = '256MB';"
        );
        Ok(decide(&by_bitmap, &comparison).await?.parse()?)
    }
}
