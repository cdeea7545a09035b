//! Generates the manual's reference of commands and of built-in settings, and fails if the pages differ.

use std::collections::BTreeMap;
use std::fmt::Write;

use clap::{Arg, Command, CommandFactory};
use testkit::manual::assert_section;

fn is_own(argument: &&Arg) -> bool {
    !argument.is_hide_set() && !["dir", "help"].contains(&argument.get_id().as_str())
}

/// An argument is described once. `firsts` has the command under which each description stands.
fn describe(
    parent: &Command,
    path: &str,
    firsts: &mut BTreeMap<String, String>,
    page: &mut String,
) {
    let is_shown = |it: &&Command| !it.is_hide_set() && it.get_name() != "help";
    for command in parent.get_subcommands().filter(is_shown) {
        let path = format!("{path}{} ", command.get_name());
        let operands: Vec<_> = command.get_positionals().map(Arg::to_string).collect();
        let usage = format!("{path}{}", operands.join(" "));
        let about = command.get_about().expect("every command says what it does");
        writeln!(page, "### `{}`\n\n{about}.\n", usage.trim_end()).unwrap();
        for argument in command.get_arguments().filter(is_own) {
            let Some(help) = argument.get_help() else { continue };
            let default = match argument.get_default_values() {
                [value] if argument.get_action().takes_values() => {
                    format!(" [default: {}]", value.display())
                }
                _ => String::new(),
            };
            let line = format!("- `{argument}`: {help}{default}");
            match firsts.entry(line.clone()).or_insert_with(|| path.clone()) {
                first if *first == path => writeln!(page, "{line}").unwrap(),
                first => writeln!(page, "- `{argument}`: See `{}`", first.trim_end()).unwrap(),
            }
        }
        if !page.ends_with("\n\n") {
            page.push('\n');
        }
        describe(command, &path, firsts, page);
    }
}

#[test]
fn the_manual_has_every_command() {
    let (mut command, mut page) = (crate::Arguments::command(), String::new());
    command.build();
    describe(&command, "", &mut BTreeMap::new(), &mut page);
    assert_section("commands.md", "Each command", &page);
}

#[test]
fn the_manual_has_the_changed_defaults_and_the_fixed_settings() {
    let rows = postmaster::settings::DEFAULTS
        .iter()
        .map(|(name, value)| format!("| `{name}` | `{value}` |\n"));
    let table = "| Setting | Default |\n|---|---|\n".to_owned() + &String::from_iter(rows);
    assert_section("settings.md", "Other defaults than PostgreSQL's", &table);
    let fixed = postmaster::settings::fixed().map(|name| format!("`{name}`\n"));
    assert_section("settings.md", "Fixed", &String::from_iter(fixed));
}
