//! What the texts of an index's functions show, and no trial under other settings could.

use serde::Deserialize;

#[derive(Clone, Deserialize)]
pub struct Reading {
    /// Of the users' and extensions' functions and operators that the texts may mean.
    pub names: Vec<String>,
    pub is_opaque: bool,
    /// One of them makes words without naming a text search configuration. If this misses one, the copy's trial refuses the index.
    pub takes_configuration: bool,
}

/// For `FROM`, in sight of `pg_index` and `users_functions`: the [`Reading`] of the index.
///
/// No catalog says what a function calls, so every function counts whose name it has. An index is opaque if one of them reads a setting
/// by name that none sets, since any value may matter, or makes up a statement. It is also opaque if one catches errors and names something that only a path finds.
pub const READING: &str = r#"(
    WITH RECURSIVE reached (oid) AS (
        SELECT called[1]::oid FROM regexp_matches(concat(indexprs, indpred), ':(?:op)?funcid (\d+)', 'g') called
        WHERE called[1]::oid IN (TABLE users_functions)
        UNION SELECT p.oid FROM reached, lower(pg_get_functiondef(reached.oid)) text, pg_proc p
        WHERE p.oid IN (TABLE users_functions) AND p.oid NOT IN (SELECT aggfnoid FROM pg_aggregate) AND CASE
            WHEN strpos(text, lower(proname)) > 0 THEN text ~ ('\W' || regexp_replace(lower(proname), '\W', '.', 'g') || '"?\s*\(') END),
    functions AS (
        SELECT prosrc, CASE prosrc WHEN '' THEN pg_get_functiondef(oid) ELSE prosrc END AS text,
               (SELECT lanname FROM pg_language WHERE oid = prolang) AS language,
               array(SELECT lower(split_part(entry, '=', 1)) FROM unnest(proconfig) entry) AS sets
        FROM pg_proc WHERE oid IN (TABLE reached))
    SELECT array(SELECT proname FROM pg_proc p, functions WHERE p.oid >= 16384 AND strpos(lower(text), lower(proname)) > 0
                 UNION SELECT oprname FROM pg_operator WHERE oid >= 16384) AS names, EXISTS (
        SELECT FROM functions WHERE 'default_text_search_config' <> ALL (sets)
        AND text ~* '(to_ts(vector|query)"?\s*\((?!\s*''[\w.]+''\s*(::\s*regconfig\s*)?,)|get_current_ts_config)'
    ) AS takes_configuration, EXISTS (
        SELECT FROM functions WHERE language <> 'sql' AND text ~* CASE language
            WHEN 'plpgsql' THEN '([;\r\n]|\*/|\m(begin|then|else|loop|in|query|for))\s*execute\M' ELSE '\mexecute\M' END
    ) OR EXISTS (
        SELECT FROM functions, regexp_matches(lower(text), '\m(?:current_setting[\s"('']*([\w.]*)|pg_settings\M)', 'g') found
        WHERE concat(found[1]) NOT IN (SELECT unnest(sets || '{server_version,server_version_num,server_encoding}') FROM functions)
    ) OR EXISTS (
        SELECT FROM functions, regexp_matches(lower(prosrc), '(?:::\s*|\m(?:' || CASE WHEN prosrc ~* '\mcast\M' THEN 'as|' ELSE '' END
            || 'from|join)\s+)"?(\w+)\M(?!"?\.)|[^."\w]"?(\w+)(?="?\s*\()', 'g') found
        WHERE prosrc ~* '\mexception\s+when\M' AND 'search_path' <> ALL (sets) AND concat(found[1], found[2]) IN (
            SELECT name FROM (SELECT lower(proname), pronamespace FROM pg_proc UNION SELECT lower(typname), typnamespace FROM pg_type) known (name, schema)
            GROUP BY name HAVING bool_and(schema <> 'pg_catalog'::regnamespace))
    ) AS is_opaque) reading"#;
