//! `docs/commands.md`, from clap's definitions.

use std::collections::BTreeSet;

use clap::{Arg, Command};

use crate::{check_page, format_summary};

/// The commands that no server needs. The page leaves their options to `--help`.
const TOOL_NAMES: [&str; 8] = [
    "demo", "cluster", "forward", "load", "bench", "chaos", "simulate", "check",
];

#[test]
fn commands_page_is_current() {
    let root = quic_handoff_cli::build_command_line();
    let commands = root.get_subcommands().filter(|it| !it.is_hide_set());
    let (tools, commands): (Vec<_>, Vec<_>) =
        commands.partition(|it| TOOL_NAMES.contains(&it.get_name()));
    let mut page = Page::default();
    for command in commands {
        page.add_command(command.get_name(), command);
    }
    page.text += "\n## Tools\n\n";
    for tool in tools {
        page.text += &format!("- `{}`: {}\n", tool.get_name(), format_about(tool));
    }
    check_page("commands.md", &page.text);
}

#[derive(Default)]
struct Page {
    text: String,
    /// The lines of the arguments that the page has described so far.
    argument_lines: BTreeSet<String>,
}

impl Page {
    fn add_command(&mut self, name: &str, command: &Command) {
        if command.has_subcommands() {
            for subcommand in command.get_subcommands() {
                self.add_command(&format!("{name} {}", subcommand.get_name()), subcommand);
            }
            return;
        }
        let (mut synopsis, mut lines) = (name.to_owned(), String::new());
        for argument in command.get_arguments().filter(|it| !it.is_hide_set()) {
            let line = format_argument(argument);
            match argument.get_long() {
                Some("config") => {}
                Some(long_name) if long_name == "json" || self.argument_lines.contains(&line) => {
                    synopsis += &format!(" [--{long_name}]")
                }
                None if self.argument_lines.contains(&line) => {
                    synopsis += &format!(" {}", argument.get_value_names().unwrap().join(" "))
                }
                _ => {
                    lines += &line;
                    self.argument_lines.insert(line);
                }
            }
        }
        self.text += &format!("\n## `{synopsis}`\n\n{}\n", format_about(command));
        if !lines.is_empty() {
            self.text += &format!("\n{lines}");
        }
    }
}

fn format_about(command: &Command) -> String {
    format_summary(&command.get_about().unwrap().to_string())
}

fn format_argument(argument: &Arg) -> String {
    let mut usage = Vec::from_iter(argument.get_long().map(|name| format!("--{name}")));
    let mut notes = Vec::from_iter(argument.is_required_set().then(|| "required".to_owned()));
    if argument.get_action().takes_values() {
        let values = argument.get_possible_values();
        let values: Vec<_> = values.iter().map(|value| value.get_name()).collect();
        usage.push(match values.is_empty() {
            true => argument.get_value_names().unwrap().join(" "),
            false => values.join("|"),
        });
        let defaults = (argument.get_default_values().iter()).filter(|it| !it.is_empty());
        notes.extend(defaults.map(|value| format!("`{}`", value.display())));
    }
    notes.extend((argument.get_env()).map(|name| format!("`${}`", name.display())));
    let notes = match notes.is_empty() {
        true => String::new(),
        false => format!(" ({})", notes.join(", ")),
    };
    let help = format_summary(&argument.get_help().unwrap().to_string());
    format!("- `{}`{notes}: {help}\n", usage.join(" "))
}
