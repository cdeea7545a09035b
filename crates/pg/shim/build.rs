//! Compiles the C library against PostgreSQL's own headers, so that the crate can embed it.

use std::path::PathBuf;
use std::{env, fs};

#[path = "src/layout.rs"]
#[allow(dead_code)]
mod layout;

fn main() {
    println!("cargo::rerun-if-changed=c");
    let headers =
        installed::of(pgformat::Version::DEFAULT).unwrap_or_else(|why| panic!("{why}")).headers;

    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(out.join("layout.h"), layout::c_header()).expect("cannot write layout.h");
    let sources = fs::read_dir("c")
        .expect("cannot list c/")
        .map(|entry| entry.expect("cannot list c/").path());

    let mut compiler = cc::Build::new().opt_level(2).pic(true).get_compiler().to_command();
    compiler
        .args([
            "-std=gnu11",
            "-shared",
            "-Wall",
            "-Wextra",
            "-Werror=implicit-function-declaration",
        ])
        // PostgreSQL's headers are written for these.
        .args(["-D_GNU_SOURCE", "-fno-strict-aliasing", "-fwrapv"])
        // Fortified headers define the very functions that the library replaces.
        .arg("-U_FORTIFY_SOURCE")
        .args(["-isystem", headers, "-I"])
        .arg(&out)
        .args(sources.filter(|path| path.extension().is_some_and(|extension| extension == "c")))
        .args(["-ldl", "-o"])
        .arg(out.join("tidemark.so"));
    let output = compiler.output().expect("cannot run the C compiler");
    let messages = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "the shim does not compile:\n{messages}");
    for line in messages.lines() {
        println!("cargo::warning={line}");
    }
}
