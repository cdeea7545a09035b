//! Compiles the C library against the headers of each PostgreSQL that is installed, so that the crate can embed it.

use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::{env, fs};

use installed::Installation;
use pgformat::Version;

#[path = "src/layout.rs"]
#[allow(dead_code)]
mod layout;

/// More arguments for the compiler, as `make test-checked` gives.
const FLAGS_VARIABLE: &str = "TIDEMARK_SHIM_CFLAGS";

fn main() {
    println!("cargo::rerun-if-changed=c");
    println!("cargo::rerun-if-env-changed={FLAGS_VARIABLE}");
    installed::of(Version::default()).unwrap_or_else(|why| panic!("{why}"));
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(out.join("layout.h"), layout::c_header()).expect("cannot write layout.h");

    let start = |postgres: &Installation| {
        let library = out.join(format!("tidemark-{}.so", postgres.version));
        (postgres.version, compile(postgres, &out, &library), library)
    };
    let mut entries = String::new();
    for (version, compiler, library) in Vec::from_iter(installed::all().map(start)) {
        let output = compiler.wait_with_output().expect("cannot run the C compiler");
        let messages = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success(),
            "the shim does not compile for PostgreSQL {version}:\n{messages}"
        );
        for line in messages.lines() {
            println!("cargo::warning={line}");
        }
        entries += &format!("(Version::{version:?}, include_bytes!({library:?})),");
    }
    fs::write(out.join("libraries.rs"), format!("&[{entries}]"))
        .expect("cannot write libraries.rs");
}

fn compile(postgres: &Installation, generated: &Path, library: &Path) -> Child {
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
            "-Werror=incompatible-pointer-types",
        ])
        // Fortified headers define the very functions that the library replaces.
        .arg("-U_FORTIFY_SOURCE")
        .args(postgres.compiler_flags())
        .args(env::var(FLAGS_VARIABLE).unwrap_or_default().split_whitespace())
        .arg("-I")
        .arg(generated)
        .args(sources.filter(|path| path.extension().is_some_and(|extension| extension == "c")))
        .args(["-ldl", "-o"])
        .arg(library);
    compiler.stderr(Stdio::piped()).spawn().expect("cannot run the C compiler")
}
