//! Compiles the library that is preloaded into every node, so that the crate can embed it.

use std::env;
use std::path::PathBuf;

const SOURCE: &str = "src/faults/hardware.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut compiler = cc::Build::new().opt_level(2).pic(true).get_compiler().to_command();
    // Fortified headers define the very functions that the library replaces.
    compiler.args(["-std=gnu11", "-shared", "-U_FORTIFY_SOURCE", SOURCE, "-ldl", "-o"]);
    let output = compiler.arg(out.join("hardware.so")).output().expect("cannot run the C compiler");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
