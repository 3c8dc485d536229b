//! The system calls of the commands that write files which must survive a power loss.

use crate::common::LOTUS;
use crate::venue::*;
use lotus_testing::run_tool;
use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// Returns what a power loss could lose after the calls in `trace`, the output of `strace -y`.
fn find_unsynced_paths<'a>(trace: &'a str, root: &Path) -> BTreeSet<&'a Path> {
    let (mut unsynced_paths, mut torn_paths) = (BTreeSet::new(), BTreeSet::new());
    for (call, arguments) in trace.lines().filter_map(|line| line.split_once('(')) {
        let descriptor_path = arguments.split(['<', '>']).nth(1).map(Path::new);
        let paths = Vec::from_iter(arguments.split('"').skip(1).step_by(2).map(Path::new));
        if call.contains("write") {
            unsynced_paths.extend(descriptor_path);
        } else if call.contains("sync") {
            unsynced_paths.remove(descriptor_path.unwrap());
        } else if let (Some(source), Some(target)) = (paths.first(), paths.last()) {
            torn_paths.extend(unsynced_paths.remove(source).then_some(*target));
            unsynced_paths.extend(target.parent());
        }
    }
    unsynced_paths.into_iter().chain(torn_paths).filter(|path| path.starts_with(root)).collect()
}

#[test]
fn trace_check_detects_each_missing_sync() {
    let calls = [
        r#"mkdir("/a/b", 0777)"#,
        "fsync(3</a>)",
        r#"write(3</a/b/temporary>, ""..., 5)"#,
        "fdatasync(3</a/b/temporary>)",
        r#"rename("/a/b/temporary", "/a/b/c")"#,
        "fsync(3</a/b>)",
    ];
    for (omitted_index, expected) in [(1, "/a"), (3, "/a/b/c"), (5, "/a/b")] {
        let trace = [&calls[..omitted_index], &calls[omitted_index + 1..]].concat().join("\n");
        assert_eq!(find_unsynced_paths(&trace, Path::new("/")), [Path::new(expected)].into());
    }
}

#[test]
fn commands_sync_every_file_and_directory_that_they_create() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let root = output_directory.path().canonicalize().unwrap();
    let (cluster, output) = (venue.directory.path().display(), root.display());
    let trace_file = root.join("trace");
    for arguments in [
        format!("init --dir {output}/new/cluster --host 127.0.0.1,127.0.0.2,127.0.0.3"),
        format!("admin add-login 9 --firm 0 --secret-file {output}/secrets/9 --dir {cluster}"),
        format!("admin trade-file {output}/trades.csv --dir {cluster}"),
        format!("backup --to {output}/backups/first --dir {cluster}"),
        format!(
            "restore --from {output}/backups/first --unconfirmed-logins keep --dir {output}/restored"
        ),
    ] {
        let mut command = Command::new("strace");
        command.args(["-f", "-y", "-z", "-s0", "-e", "trace=/write|sync|mkdir|rename|^link", "-o"]);
        run_tool(command.arg(&trace_file).arg(LOTUS).args(arguments.split(' ')));

        let trace = std::fs::read_to_string(&trace_file).unwrap();
        assert!(trace.contains(&format!("<{output}/")), "{arguments} wrote nothing: {trace}");
        assert_eq!(find_unsynced_paths(&trace, &root), [].into(), "{arguments}");
    }
}
