//! Finds one installation of each version of PostgreSQL, by asking its `pg_config`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use pgformat::Version;

/// Names a `pg_config`, whose installation is then taken for its version.
const GIVEN_VARIABLE: &str = "PG_CONFIG";

fn main() {
    // `scripts/install-dependencies` touches this file when it has installed a PostgreSQL.
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-env-changed={GIVEN_VARIABLE}");
    let given = env::var(GIVEN_VARIABLE).ok().filter(|path| !path.is_empty()).map(|path| {
        describe(&path).unwrap_or_else(|why| panic!("cannot use {GIVEN_VARIABLE}={path}: {why}"))
    });
    let usual = Version::ALL.into_iter().flat_map(|version| {
        [
            format!("/usr/lib/postgresql/{version}/bin/pg_config"),
            format!("/opt/tidemark/postgresql-{version}/bin/pg_config"),
        ]
    });
    let found = Vec::from_iter(given.into_iter().chain(usual.flat_map(|path| describe(&path))));
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(out.join("found.rs"), format!("&[{}]", found.join(", ")))
        .expect("cannot write found.rs");
}

/// An `Installation`, as Rust.
fn describe(pg_config: &str) -> Result<String, Box<dyn std::error::Error>> {
    let output = Command::new(pg_config)
        .args(["--version", "--bindir", "--includedir-server", "--includedir"])
        .args(["--libdir", "--pkglibdir"])
        .output()?;
    let output = String::from_utf8(output.stdout)?;
    let lines = Vec::from_iter(output.lines());
    let [name, programs, headers, other_headers, libraries, modules] = lines[..] else {
        return Err("it does not answer as pg_config does".into());
    };
    let major = name.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty());
    let version: Version = major.unwrap_or(name).parse()?;
    for file in [Path::new(programs).join("postgres"), Path::new(headers).join("fmgr.h")] {
        if !file.is_file() {
            return Err(format!("{} is missing", file.display()).into());
        }
    }
    println!("cargo::rerun-if-changed={pg_config}");
    let archives = [modules, libraries].map(|it| Path::new(it).join("libpgcommon_shlib.a"));
    let common_code = archives.iter().find(|it| it.is_file());
    Ok(format!(
        "Installation {{ version: Version::{version:?}, programs: {programs:?}, headers: {headers:?}, \
         other_headers: {other_headers:?}, common_code: {common_code:?} }}"
    ))
}
