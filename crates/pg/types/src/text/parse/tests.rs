use super::parse;
use crate::text::to_string;
use crate::{PgType, Zone};

/// Each line has a type, an input, and what PostgreSQL 15 prints for it in New York's zone or the
/// code of its error. A code of 0A000 is ours.
const CASES: &str = include_str!("cases.tsv");

#[test]
fn inputs_are_read_as_postgresql_reads_them() {
    let zone = Zone::from_setting("America/New_York").unwrap();
    let mut wrong = Vec::new();
    for case in CASES.lines() {
        let [name, input, expected] = case.split('\t').collect::<Vec<_>>()[..] else {
            panic!("{case}")
        };
        let ty = match name.strip_suffix("[]") {
            Some(element) => PgType::builtin_named(element).and_then(|ty| ty.array()),
            None => PgType::builtin_named(name),
        };
        let ty = ty.unwrap();
        let printed = parse(input, &ty, &zone).and_then(|value| to_string(&value, &ty, &zone));
        let found = printed.unwrap_or_else(|error| format!("!{}", error.code.as_str()));
        if found != expected {
            wrong.push(format!("{case}\t{found}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
