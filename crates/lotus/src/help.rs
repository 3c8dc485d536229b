//! Adds examples, exit statuses and `--json` to the commands.

use clap::{Arg, ArgAction, ArgMatches, Command};

/// One command line per line, optionally with a comment. Each appears in its command's help.
const EXAMPLES: &str = include_str!("examples.txt");

/// The commands that print no result, or whose output has one fixed format.
const COMMANDS_WITHOUT_JSON: [&str; 7] =
    ["bench-worker", "completions", "console", "demo", "export", "fault", "node"];

const OVERVIEW: &str = "\
Examples:
  lotus demo
  lotus up --dir cluster --detach
  lotus order new buy AAPL 100 187.50 --dir cluster
  lotus help admin halt

Exit status:
  0  success
  1  failure, or a violation in a checked history
  2  usage error
  3  the request was rejected
  4  the request was refused, and is safe to retry
  5  the request was sent, and its outcome is unknown
  6  `lotus doctor` found a problem";

/// How many examples a command with subcommands shows.
const MAX_EXAMPLE_COUNT: usize = 5;

pub fn extend_parser(parser: Command) -> Command {
    parser.after_help(OVERVIEW).mut_subcommands(|command| extend_command(command, "lotus", false))
}

fn extend_command(mut command: Command, parent_path: &str, inherits_json: bool) -> Command {
    let path = format!("{parent_path} {}", command.get_name());
    let has_json = inherits_json || command.get_arguments().any(|flag| flag.get_id() == "json");
    if !(has_json
        || command.has_subcommands()
        || COMMANDS_WITHOUT_JSON.contains(&command.get_name()))
    {
        let flag = Arg::new("json").long("json").action(ArgAction::SetTrue).help_heading(None);
        command = command.arg(flag.help("Print each result as one line of JSON"));
    }
    let mut text = "Examples:".to_owned();
    text.extend(find_examples(&path).take(MAX_EXAMPLE_COUNT).map(|line| format!("\n  {line}")));
    text.extend(command.get_after_help().map(|existing| format!("\n\n{existing}")));
    command.after_help(text).mut_subcommands(|child| extend_command(child, &path, has_json))
}

fn find_examples(path: &str) -> impl Iterator<Item = &'static str> {
    let prefix = format!("{path} ");
    EXAMPLES.lines().filter(move |line| line.starts_with(&prefix))
}

/// Returns whether the innermost command has `--json`.
pub fn has_json_flag(matches: &ArgMatches) -> bool {
    match matches.subcommand() {
        Some((_, child)) => has_json_flag(child),
        None => matches!(matches.try_get_one("json"), Ok(Some(true))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_examples_exist(parent: &Command, parent_path: &str) {
        for command in parent.get_subcommands().filter(|command| !command.is_hide_set()) {
            let path = format!("{parent_path} {}", command.get_name());
            assert!(find_examples(&path).next().is_some(), "add `{path}` to examples.txt");
            assert_examples_exist(command, &path);
        }
    }

    #[test]
    fn has_an_example_of_every_command() {
        assert_examples_exist(&crate::create_parser(), "lotus");
    }

    #[test]
    fn parses_every_example() {
        for line in EXAMPLES.lines() {
            let words = line.split_whitespace().take_while(|word| !["#", ">", "|"].contains(word));
            if let Err(error) = crate::create_parser().try_get_matches_from(words) {
                panic!("{line}\n{error}");
            }
        }
    }
}
