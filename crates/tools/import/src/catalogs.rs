//! What each catalog says of an object, in a form that goes by no OID, and as far as can be by no version of PostgreSQL.
//!
//! Owners, grants and what only the planner goes by, such as a cost, are no part of it.

/// Of an object that `pg_identify_object` has `named`. It loses its quotes and `pg_catalog`, since a later PostgreSQL has more keywords, such as `json`.
pub const NAME: &str =
    "concat('the ', named.type, ' ', replace(replace(identity, chr(34), ''), 'pg_catalog.', ''))";

/// `pg_upgrade` prints each expression and reads it again, which moves these casts.
pub const MOVED_CAST: &str = r"'::text(\[\])?'";

/// For `FROM`. An aggregate or a range has two rows. Text search has [a comparison of its own](crate::omissions::LISTING).
///
/// A user's operator enters itself in the row of its commutator and negator, and does so again in the copy.
/// A domain's check is [suspended](crate::precautions) in the copy, so only its expression can be printed.
pub const ROWS: &str = r"(
    SELECT tableoid, oid, xmin, ROW((SELECT lanname FROM pg_language WHERE oid = prolang), probin,
        CASE prosrc WHEN '' THEN substring(pg_get_functiondef(oid) FROM '\n((?:RETURN|BEGIN ATOMIC).*)') ELSE prosrc END,
        prosecdef, proconfig, proisstrict, provolatile, proretset, prorettype::regtype, provariadic::regtype, proargnames,
        proallargtypes::regtype[], pg_get_expr(proargdefaults, 0))::text FROM pg_proc
    UNION ALL SELECT 'pg_proc'::regclass::oid, aggfnoid::oid, xmin, ROW(aggkind, aggnumdirectargs, aggtransfn::regprocedure, aggfinalfn::regprocedure,
        aggcombinefn::regprocedure, aggserialfn::regprocedure, aggdeserialfn::regprocedure, aggmtransfn::regprocedure,
        aggminvtransfn::regprocedure, aggmfinalfn::regprocedure, aggfinalextra, aggmfinalextra, aggsortop::regoperator,
        aggtranstype::regtype, aggmtranstype::regtype, agginitval, aggminitval)::text FROM pg_aggregate
    UNION ALL SELECT tableoid, oid, xmin, ROW(castfunc::regprocedure, castcontext, castmethod)::text FROM pg_cast
    UNION ALL SELECT tableoid, oid, xmin, ROW(oprcode::regprocedure, oprresult::regtype, oprcanmerge, oprcanhash,
        array(SELECT CASE WHEN partner < 16384 OR ('pg_operator'::regclass::oid, partner) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
                          THEN partner ELSE 0::oid END::regoperator FROM unnest(ARRAY[oprcom, oprnegate]) partner))::text FROM pg_operator
    UNION ALL SELECT tableoid, oid, xmin, ROW(typtype, typlen, typcategory, typispreferred, typdelim, typelem::regtype, typinput, typoutput,
        typreceive, typsend, typmodin, typmodout, typnotnull, format_type(typbasetype, typtypmod), pg_get_expr(typdefaultbin, 0, true),
        (SELECT collname FROM pg_collation WHERE oid = typcollation),
        array(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
        array(SELECT (attname, format_type(atttypid, atttypmod))::text FROM pg_attribute
              WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped AND t.oid >= 16384 ORDER BY attnum))::text FROM pg_type t
    UNION ALL SELECT 'pg_type'::regclass::oid, rngtypid, xmin, ROW(rngsubtype::regtype, rngcanonical)::text FROM pg_range
    UNION ALL SELECT tableoid, oid, xmin, ROW(relkind, relrowsecurity, relforcerowsecurity, CASE relkind WHEN 'v' THEN reloptions END)::text
        FROM pg_class WHERE relkind NOT IN ('i', 't')
    UNION ALL SELECT tableoid, oid, xmin, ROW(ev_enabled, pg_get_ruledef(oid, true))::text FROM pg_rewrite
    UNION ALL SELECT tableoid, oid, xmin, ROW(tgenabled, pg_get_triggerdef(oid, true))::text FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT tableoid, oid, xmin, ROW(polcmd, polpermissive, 0::oid = ANY (polroles), pg_get_expr(polqual, polrelid, true),
        pg_get_expr(polwithcheck, polrelid, true))::text FROM pg_policy
    UNION ALL SELECT tableoid, oid, xmin, pg_get_expr(adbin, adrelid, true) FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, xmin, coalesce(pg_get_expr(conbin, conrelid, true), pg_get_constraintdef(oid, true)) FROM pg_constraint
    UNION ALL SELECT tableoid, oid, xmin, ROW(amopopr::regoperator, amoppurpose)::text FROM pg_amop
    UNION ALL SELECT tableoid, oid, xmin, amproc::regprocedure::text FROM pg_amproc
    UNION ALL SELECT tableoid, oid, xmin, ROW(opcintype::regtype, opckeytype::regtype, opcdefault,
        (SELECT opfname FROM pg_opfamily WHERE oid = opcfamily))::text FROM pg_opclass
    UNION ALL SELECT tableoid, oid, xmin, ROW(amhandler, amtype)::text FROM pg_am
    UNION ALL SELECT tableoid, oid, xmin, ROW(conforencoding, contoencoding, conproc, condefault)::text FROM pg_conversion
    UNION ALL SELECT tableoid, oid, xmin, ROW(lanpltrusted, lanplcallfoid::regprocedure, laninline::regprocedure, lanvalidator::regprocedure)::text FROM pg_language
    UNION ALL SELECT tableoid, oid, xmin, ROW(trffromsql, trftosql)::text FROM pg_transform
    UNION ALL SELECT tableoid, oid, xmin, ROW(prsstart, prstoken, prsend, prsheadline, prslextype)::text FROM pg_ts_parser
    UNION ALL SELECT tableoid, oid, xmin, ROW(tmplinit, tmpllexize)::text FROM pg_ts_template
    UNION ALL SELECT tableoid, oid, xmin, ROW(fdwhandler::regprocedure, fdwvalidator::regprocedure, fdwoptions)::text FROM pg_foreign_data_wrapper
    UNION ALL SELECT tableoid, oid, xmin, ROW(srvtype, srvversion, srvoptions)::text FROM pg_foreign_server
    UNION ALL SELECT tableoid, oid, xmin, ROW(evtevent, evtfoid::regprocedure, evtenabled, evttags)::text FROM pg_event_trigger
    UNION ALL SELECT tableoid, oid, xmin, ROW(collprovider, collcollate, collctype,
        array(SELECT value FROM jsonb_each_text(to_jsonb(k)) WHERE key ~ 'locale|rules|deterministic' AND value <> '' ORDER BY key ~ 'locale', key))::text FROM pg_collation k
) rows (catalog, id, written, content)";

/// The `text` of a definition, without what versions of PostgreSQL print otherwise: quotes, spaces and what qualifies a name.
pub fn portable(text: &str) -> String {
    format!(
        r#"regexp_replace(replace({text}, '"', ''), '\m[a-z_]\w*\.|\s|' || {MOVED_CAST}, '', 'g')"#
    )
}
