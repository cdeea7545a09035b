//! Puts the bugs' scripts and the promise check in nextest's queue, as if they were this program's tests.
//! It has none unless `scripts/test` has chosen some, since they need root and a release build.

use std::os::unix::process::CommandExt;
use std::process::Command;

const RUNNER: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/regress/runner/as_tests.py");

fn main() -> std::io::Result<()> {
    if std::env::var("TIDEMARK_SCRIPTS").unwrap_or_default().is_empty() {
        return Ok(());
    }
    Err(Command::new(RUNNER).args(std::env::args_os().skip(1)).exec())
}
