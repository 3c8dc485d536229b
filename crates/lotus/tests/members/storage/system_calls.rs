//! The system calls of the commands that write files which must survive a power loss.

use crate::common::{LOTUS, capture_output, create_command, run_lotus};
use crate::venue::*;
use lotus_testing::run_tool;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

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

        let trace = fs::read_to_string(&trace_file).unwrap();
        assert!(trace.contains(&format!("<{output}/")), "{arguments} wrote nothing: {trace}");
        assert_eq!(find_unsynced_paths(&trace, &root), [].into(), "{arguments}");
    }
}

/// Runs `lotus` with `arguments` under `strace` with `options`. Returns the trace, and whether the
/// command has succeeded.
fn trace_command(options: &str, arguments: &str, output: impl Into<Stdio>) -> (String, bool) {
    let trace_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new("strace");
    command.args(options.split(' ')).arg("-o").arg(trace_file.path());
    let status = command.arg(LOTUS).args(arguments.split(' ')).stdout(output).status().unwrap();
    (fs::read_to_string(trace_file).unwrap(), status.success())
}

#[test]
fn stream_syncs_whole_lines_before_the_cursor_passes_them() {
    let venue = Venue::start();
    venue.run_command(&format!("order new sell AAPL 1 99 {RETRIES}"), 0);
    let output_directory = tempfile::tempdir().unwrap();
    let (directory, root) =
        (venue.directory.path(), output_directory.path().canonicalize().unwrap());
    let path = root.join("orders.jsonl");
    fs::write(&path, "{\"cut by a power loss").unwrap();
    let output = fs::File::options().append(true).open(&path).unwrap();
    let arguments = format!(
        "stream --kind orders --count 1 --cursor {0}/cursor --dir {0}",
        directory.display()
    );

    let (trace, is_success) =
        trace_command("-f -y -z -s0 -e trace=/write|sync|rename", &arguments, output);

    assert!(is_success && trace.contains("rename"), "{trace}");
    for (offset, _) in trace.match_indices("rename") {
        assert_eq!(find_unsynced_paths(&trace[..offset], &root), [].into());
    }
    let text = fs::read_to_string(path).unwrap();
    let line: serde_json::Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(line["type"], "accepted");
}

#[test]
fn repeats_a_backup_that_was_killed_at_any_sync() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    for sync_number in 1.. {
        let backup = output_directory.path().join(sync_number.to_string());
        let arguments =
            format!("backup --to {} --dir {}", backup.display(), venue.directory.path().display());
        let options = format!("-e trace=fsync -e inject=fsync:signal=KILL:when={sync_number}");

        trace_command(&options, &arguments, Stdio::null());

        if backup.join("backup.json").exists() && !backup.join("unfinished.toml").exists() {
            return assert!(sync_number > 10, "the backup has only {sync_number} syncs");
        }
        // Each write has two syncs. Only the first leaves a temporary file.
        let is_hidden = |path: &std::path::PathBuf| {
            path.file_name().unwrap().to_string_lossy().starts_with('.')
        };
        if lotus_testing::list_files(&backup).iter().any(is_hidden) {
            capture_output(&mut create_command(&arguments), 0);
        }
    }
}

/// A node that was paused during a run can write to the directory of its request at any later time.
#[test]
fn keeps_a_backup_intact_when_a_node_continues_the_copy_of_an_earlier_run() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let backup = output_directory.path().join("backup");
    let arguments =
        format!("backup --to {} --dir {}", backup.display(), venue.directory.path().display());
    let (trace, _) = trace_command("-f -s4096 -e trace=/write|send", &arguments, Stdio::null());
    let requests = trace.split(r#"{\"directory\":\""#).skip(1);
    let directories = Vec::from_iter(requests.map(|text| text.split('\\').next().unwrap()));
    assert_eq!(directories.len(), usize::from(PARTITION_COUNT), "{trace}");
    let mut files = lotus_testing::list_files(&backup);
    files.retain(|path| path.ends_with("log/manifest"));
    let continue_copies = || {
        for (directory, file) in
            directories.iter().flat_map(|it| files.iter().map(move |file| (it, file)))
        {
            let path = Path::new(directory).join(file.strip_prefix(&backup).unwrap());
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "from the earlier run").unwrap();
        }
    };
    fs::remove_dir_all(&backup).unwrap();

    continue_copies();
    capture_output(&mut create_command(&arguments), 0);
    continue_copies();

    run_lotus("journal verify", &backup, 0);
}
