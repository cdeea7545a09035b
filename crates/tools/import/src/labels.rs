//! Gives enums' labels the OIDs that they have at the source.
//!
//! An enum is hashed by that OID, so with another, the rows of a table that is partitioned by its hash would belong in
//! other partitions. Each label is changed as it is made, before anything can hold it. It need only differ from other labels.

use anyhow::Result;

use crate::server::{Server, literal};

/// Only a source with such a table needs it. The operator class of an enum, and of all that can hold one, takes a pseudo-type.
const LABELS: &str = "
    SELECT coalesce(jsonb_object_agg(ROW(nspname, typname, enumlabel)::text, e.oid), '{}')::text AS name
    FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid JOIN pg_namespace n ON n.oid = typnamespace
    WHERE EXISTS (SELECT FROM pg_partitioned_table JOIN pg_opclass o ON o.oid = ANY (partclass::oid[])
                  JOIN pg_type input ON input.oid = opcintype WHERE partstrat = 'h' AND input.typtype = 'p')";

/// A label that has one of those OIDs by chance first moves to the far end of their range.
/// Even OIDs also give the order, so an extension's type that has other labels than at the source is left alone.
const RENUMBER: &str = "
    CREATE FUNCTION pg_temp.renumber_labels() RETURNS event_trigger SECURITY DEFINER SET search_path = pg_catalog LANGUAGE plpgsql AS $$
    DECLARE wanted jsonb; BEGIN
        SELECT obj_description(evtfoid, 'pg_proc') INTO STRICT wanted FROM pg_event_trigger WHERE evtname = current_database() || '_labels';
        FOR is_last IN 0..1 LOOP
            UPDATE pg_enum e SET oid = CASE is_last WHEN 0 THEN 4294967295 - its.oid::bigint ELSE its.oid::bigint END
            FROM (SELECT label.oid, sources::oid, every(sources IS NOT NULL) OVER (PARTITION BY enumtypid)
                  FROM pg_enum label JOIN pg_type t ON t.oid = enumtypid JOIN pg_namespace n ON n.oid = typnamespace,
                       jsonb_extract_path_text(wanted, ROW(nspname, typname, enumlabel)::text) sources) its (label, oid, is_type_known)
            WHERE e.oid = its.label AND e.oid <> its.oid AND is_type_known;
        END LOOP;
    END $$;";

/// A script for the empty `draft`, which holds for as long as its session's temporary functions.
pub async fn keeping_oids(source: &Server, draft: &str) -> Result<String> {
    let has_partitions = "SELECT (to_regclass('pg_partitioned_table') IS NOT NULL)::text AS name";
    let labels = if source.text(has_partitions).await?.parse()? {
        source.text(LABELS).await?
    } else {
        "{}".to_owned()
    };
    if labels == "{}" {
        return Ok(String::new());
    }
    Ok(format!(
        "{RENUMBER} COMMENT ON FUNCTION pg_temp.renumber_labels IS {};
         CREATE EVENT TRIGGER {draft}_labels ON ddl_command_end WHEN TAG IN ('CREATE TYPE', 'ALTER TYPE')
             EXECUTE FUNCTION pg_temp.renumber_labels();
         ALTER EVENT TRIGGER {draft}_labels ENABLE ALWAYS;",
        literal(&labels)
    ))
}
