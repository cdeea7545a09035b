//! Looks up a GIN index of words whose function goes by the writer's text search configuration.

use std::collections::BTreeSet;

use anyhow::Result;

use super::surroundings::{CONFIGURATIONS, set_configuration};
use super::{IN_ORDER, Index};
use crate::server::literal;
use crate::snapshot::{Snapshot, Table};

/// If these show no difference and later ones do, the copy's trial of all rows refuses the index.
const SAMPLE_ROWS: u32 = 1000;

impl Index {
    pub(super) async fn goes_by_configuration(
        &self,
        words: &str,
        source: &Snapshot,
        table: &Table,
        settings: &str,
    ) -> Result<bool> {
        let (name, predicate) = (&table.name, self.predicate.as_deref().unwrap_or("true"));
        let query = format!(
            "SELECT concat(sum(hashtext(entry::text))) FROM (
                 SELECT {words} FROM ONLY {name} WHERE ({predicate}) AND length({words}) > 0 LIMIT {SAMPLE_ROWS}) entries (entry)"
        );
        let mut digests = BTreeSet::new();
        for other in CONFIGURATIONS.map(set_configuration).into_iter().chain([String::new()]) {
            let settings = format!("{settings}; {IN_ORDER} SET enable_seqscan = on; {other}");
            digests.insert(source.decide(table, &settings, &query).await?);
        }
        Ok(digests.len() > 1)
    }

    /// Whether the source's index has just the `words` that the `settings` give. Fails if that cannot be told.
    ///
    /// Another configuration makes other words of a text, or keeps some that this one drops. So those are looked up too.
    pub(super) async fn has_same_words(
        &self,
        words: &str,
        source: &Snapshot,
        table: &Table,
        settings: &str,
    ) -> Result<bool> {
        let (name, predicate) = (&table.name, self.predicate.as_deref().unwrap_or("true"));
        let entries = format!(
            "(SELECT ctid AS place, unnest(tsvector_to_array({words})) AS word FROM ONLY {name} WHERE coalesce({predicate}, false)) entries"
        );
        let own = source
            .decide(table, settings, "SELECT get_current_ts_config()::oid::text")
            .await?
            .parse::<u32>()?;
        let dropped = format!(
            "SELECT array(SELECT DISTINCT unnest(tsvector_to_array(to_tsvector(other.oid, word)))
                          FROM (SELECT word FROM (SELECT DISTINCT word FROM {entries} OFFSET 0) seen
                                WHERE length(to_tsvector({own}::oid, word)) = 0 OFFSET 0) dropped, pg_ts_config other)::text"
        );
        let unstemmed = format!("{settings}; {}", set_configuration(CONFIGURATIONS[0]));
        let dropped = literal(&source.decide(table, &unstemmed, &dropped).await?);
        let comparison = format!(
            r"SELECT CASE WHEN differing > 0 THEN false WHEN pg_stat_get_xact_numscans({}) >= lookups THEN true END::text FROM (
                  SELECT count(*) AS lookups, count(*) FILTER (WHERE digest IS DISTINCT FROM (
                      SELECT sum(hashtext(ctid::text)) FROM ONLY {name} WHERE ({predicate}) AND {words} @@
                          ('''' || regexp_replace(tidemark_keys.word, '[''\\]', '\&\&', 'g') || '''')::tsquery)) AS differing
                  FROM (SELECT word, sum(hashtext(place::text)) AS digest
                        FROM (SELECT * FROM {entries} UNION ALL SELECT NULL, unnest({dropped}::text[])) sought GROUP BY word) tidemark_keys) totals",
            self.oid
        );
        // Every lookup would read all pending entries. This files them, as autovacuum would.
        let file_pending = format!(
            "SELECT gin_clean_pending_list(oid)::text FROM pg_class WHERE oid = {} AND pg_has_role(relowner, 'USAGE') AND NOT pg_is_in_recovery()",
            self.oid
        );
        source.decide(table, settings, &file_pending).await?;
        // A bitmap that has run out of room holds only pages, whose rows' words are then computed anew.
        let by_bitmap = format!("{settings}; SET enable_bitmapscan = on; SET work_mem = '256MB';");
        Ok(source.decide(table, &by_bitmap, &comparison).await?.parse()?)
    }
}
