//! Takes passwords out of this process's arguments, which every user of the machine can read.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};

/// `arg_start` in proc_pid_stat(5), counted from the field after the program's name.
const ARGUMENTS_FIELD: usize = 45;

/// For when the arguments have been parsed. Each that may have a password is overwritten whole.
pub fn hide_passwords() -> Result<()> {
    let mut offset = 0;
    for argument in std::env::args_os() {
        if may_have_password(&argument.to_string_lossy()) {
            let stat = fs::read_to_string("/proc/self/stat")?;
            let start =
                stat.rsplit(')').next().and_then(|it| it.split_whitespace().nth(ARGUMENTS_FIELD));
            let start: u64 = start.context("the kernel does not say where they are")?.parse()?;
            let memory = File::options().write(true).open("/proc/self/mem")?;
            memory.write_all_at(&vec![b'*'; argument.len()], start + offset)?;
        }
        offset += argument.len() as u64 + 1;
    }
    Ok(())
}

fn may_have_password(argument: &str) -> bool {
    let login = argument.split_once("://").and_then(|(_, rest)| rest.rsplit_once('@'));
    login.is_some_and(|(login, _)| login.contains(':'))
        || argument.replace(' ', "").contains("password=")
}
