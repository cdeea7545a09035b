//! Finds what `pg_dump` leaves out without a word, by asking the source and the copy the same questions.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::builtins::{self, Builtin};
use crate::members::{self, Member};
use crate::server::Server;

const NAMED_MAX: usize = 20;

/// The members of extensions have [a list of their own](members::listing). The collations that PostgreSQL takes from the machine are no user's.
/// Names are not quoted, since a later PostgreSQL has more keywords.
pub const LISTING: &str = r"
    WITH members AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
    schemas AS (SELECT oid, nspname, nspname IN ('pg_catalog', 'information_schema') AS is_system FROM pg_namespace WHERE nspname !~ '^pg_(temp|toast)'),
    relations AS (SELECT c.oid, relkind, is_system, format('%s.%s', nspname, relname) AS name FROM pg_class c JOIN schemas n ON n.oid = relnamespace
                  WHERE c.oid >= 16384)
    SELECT format('the relation %s', name) AS name, '' AS value FROM relations
    WHERE relkind IN ('r', 'p', 'm') OR relkind IN ('v', 'S', 'f', 'c') AND is_system AND ('pg_class'::regclass, oid) NOT IN (TABLE members)
    UNION ALL SELECT format('the %s %s.%s', kind, nspname, name), value FROM (
        SELECT tableoid, oid, 'function', pronamespace, proname, oidvectortypes(proargtypes) FROM pg_proc
        UNION ALL SELECT tableoid, oid, 'operator', oprnamespace, oprname, concat(oprleft::regtype, oprright::regtype) FROM pg_operator
        UNION ALL SELECT tableoid, oid, 'type', typnamespace, typname, '' FROM pg_type WHERE typelem = 0 AND typrelid = 0
        UNION ALL SELECT tableoid, oid, 'collation', collnamespace, collname, '' FROM pg_collation
        WHERE collname !~ '-x-icu$' AND collname NOT IN (concat(collcollate), regexp_replace(concat(collcollate), '\.[^@]*', ''))
        UNION ALL SELECT tableoid, oid, 'conversion', connamespace, conname, '' FROM pg_conversion
        UNION ALL SELECT tableoid, oid, 'operator class', opcnamespace, opcname, '' FROM pg_opclass
        UNION ALL SELECT tableoid, oid, 'operator family', opfnamespace, opfname, '' FROM pg_opfamily
        UNION ALL SELECT tableoid, oid, 'statistics object', stxnamespace, stxname, '' FROM pg_statistic_ext
        UNION ALL SELECT tableoid, oid, 'text search parser', prsnamespace, prsname, '' FROM pg_ts_parser
        UNION ALL SELECT tableoid, oid, 'text search template', tmplnamespace, tmplname, '' FROM pg_ts_template
    ) objects (class, object, kind, schema, name, value) JOIN schemas n ON n.oid = schema
    WHERE is_system AND object >= 16384 AND (class, object) NOT IN (TABLE members)
    UNION ALL SELECT format('the text search dictionary %s.%s', nspname, dictname), concat(dictinitoption)
    FROM pg_ts_dict JOIN schemas n ON n.oid = dictnamespace
    UNION ALL SELECT format('the text search configuration %s.%s', nspname, cfgname), array(
        SELECT concat(maptokentype, dictname) FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict
        WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)::text
    FROM pg_ts_config c JOIN schemas n ON n.oid = cfgnamespace
    UNION ALL SELECT format('the default of the domain %s.%s', nspname, typname), (typdefaultbin IS NULL)::text
    FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype = 'd' AND t.oid >= 16384 AND (t.tableoid, t.oid) NOT IN (TABLE members)
    UNION ALL SELECT format('the half-detached partition %s', name), '' FROM pg_inherits i JOIN relations ON oid = inhrelid
    WHERE to_jsonb(i) ->> 'inhdetachpending' = 'true'
    UNION ALL SELECT format('the invalid unique index %s', name), '' FROM pg_index JOIN relations ON oid = indexrelid
    WHERE relkind = 'i' AND indisready AND NOT indisvalid AND indisunique
    UNION ALL SELECT format('the altered triggers of the constraint %s on %s', conname, name), tgenabled::text
    FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint JOIN relations r ON r.oid = tgrelid
    WHERE tgisinternal AND contype <> 't' AND tgenabled <> 'O'";

#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trait {
    name: String,
    value: String,
}

pub async fn require_none(
    source: &[Trait],
    members: &[Member],
    builtins: &[Builtin],
    copy: &Server,
) -> Result<()> {
    let kept = BTreeSet::from_iter(copy.query::<Trait>(LISTING).await?);
    let mut omitted = BTreeSet::from_iter(
        source.iter().filter(|it| !kept.contains(it)).map(|it| it.name.clone()),
    );
    omitted.extend(members::omitted(members, copy).await?);
    omitted.extend(builtins::changed(builtins, copy).await?);
    ensure!(
        omitted.is_empty(),
        "no dump has these as the source has them: {}. Finish or undo what is half done there. Give what is built in, \
         or an extension's, its first definition again. Keep your own objects in a schema of your own, and take them out of \
         an extension with ALTER EXTENSION ... DROP. An extension's SECURITY DEFINER function needs a superuser as its owner",
        Vec::from_iter(omitted.into_iter().take(NAMED_MAX)).join(", ")
    );
    Ok(())
}
