//! The generated sections of the manual.

use std::fs;
use std::path::Path;

/// Fails unless the section `heading` of `docs/PAGE` is `text`. Under `make reference`, writes it instead.
pub fn assert_section(page: &str, heading: &str, text: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../docs").join(page);
    let (old, heading) = (fs::read_to_string(&path).unwrap(), format!("\n## {heading}\n"));
    let (before, rest) = old.split_once(&heading).expect("the page has that heading");
    let after = rest.find("\n## ").map_or("", |at| &rest[at..]);
    let new = format!("{before}{heading}\n{}\n{after}", text.trim_end());
    if std::env::var_os("TIDEMARK_WRITE_REFERENCE").is_some() {
        fs::write(path, new).unwrap();
    } else {
        assert!(old == new, "docs/{page} is out of date: run `make reference`");
    }
}
