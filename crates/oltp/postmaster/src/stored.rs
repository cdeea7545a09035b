//! The lines that ALTER SYSTEM has stored, and which of them a server goes without.

use bytes::Bytes;
use node::ClusterConfig;

/// In the cluster's configuration: the operator's way in, whatever is stored. Off, since it leaves out
/// all that `ALTER SYSTEM` has set. Turn it on only to reset a setting that keeps everybody out. It has no
/// gain to measure. See journal/bugs/C9.
const IGNORE_ALL: &str = "tidemark.ignore_stored_settings";

/// PostgreSQL's own settings that bear on what a query answers. Any of an extension's may too.
const CHANGING_ANSWERS: [&str; 22] = [
    "array_nulls",
    "backslash_quote",
    "bytea_output",
    "client_encoding",
    "datestyle",
    "default_text_search_config",
    "extra_float_digits",
    "gin_fuzzy_search_limit",
    "intervalstyle",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "quote_all_identifiers",
    "restrict_nonsystem_relation_kind",
    "row_security",
    "search_path",
    "standard_conforming_strings",
    "timezone",
    "timezone_abbreviations",
    "transform_null_equals",
    "xmlbinary",
    "xmloption",
];

/// One for each setting, with its line's end. They need not be UTF-8.
pub fn lines(file: &Bytes) -> Vec<Bytes> {
    let lines = file.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| !matches!(line[0], b'#' | b'\n')).map(|line| file.slice_ref(line)).collect()
}

pub fn are_all_ignored(cluster: &ClusterConfig) -> bool {
    let value = cluster.postgres.settings.get(IGNORE_ALL);
    value.is_some_and(|value| matches!(&*value.to_lowercase(), "on" | "true" | "yes" | "1"))
}

/// The lines that a row store at an old position leaves out. It must answer as the primary does, but
/// the others would size it, load it or have it call somebody as if it were the primary.
pub fn not_for_answers(cluster: &ClusterConfig, file: &Bytes) -> Vec<Bytes> {
    let changes_answers = |line: &Bytes| {
        let line = String::from_utf8_lossy(line).to_lowercase();
        let name = line.split(' ').next().unwrap_or_default();
        CHANGING_ANSWERS.contains(&name) || name.contains('.') && !name.starts_with("tidemark.")
    };
    let is_left_out = |line: &Bytes| are_all_ignored(cluster) || !changes_answers(line);
    lines(file).into_iter().filter(is_left_out).collect()
}

/// For the status.
pub fn complaint(cluster: &ClusterConfig, left_out: &[Bytes]) -> Option<String> {
    let name = |line: &Bytes| String::from_utf8_lossy(line).split(' ').take(1).collect::<String>();
    let names = left_out.iter().map(name).collect::<Vec<_>>().join(", ");
    let why = match are_all_ignored(cluster) {
        true => format!("{IGNORE_ALL} is on"),
        false => "it does not work with them; change or reset them".to_owned(),
    };
    (!left_out.is_empty()).then(|| {
        format!("PostgreSQL runs without these settings from ALTER SYSTEM: {names}, because {why}")
    })
}
