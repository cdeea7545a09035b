//! Links the tables of PostgreSQL's built-in provider, if a version that has it is installed.

use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(has_built_in_provider)");
    let installation = installed::of(pgformat::Version::V18).ok();
    let Some(archive) = installation.and_then(|it| it.common_code) else { return };
    // The other members have symbols that the SQL parser defines too.
    let members = ["unicode_case_shlib.o", "unicode_category_shlib.o"];
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    for step in [["x", archive], ["rcs", "libpgunicode.a"]] {
        let status = Command::new("ar").args(step).args(members).current_dir(&out).status();
        assert!(status.is_ok_and(|it| it.success()), "cannot take {members:?} from {archive}");
    }
    println!("cargo::rerun-if-changed={archive}");
    println!("cargo::rustc-link-search=native={}", out.display());
    println!("cargo::rustc-link-lib=static=pgunicode");
    println!("cargo::rustc-cfg=has_built_in_provider");
}
