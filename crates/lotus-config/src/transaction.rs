//! All-or-nothing changes of a directory, for `init`, `join`, `backup` and `restore`.
//!
//! An operation records each path in an undo log before it writes there, and commits by removing
//! the log. A failed operation applies the log at once. After a killed one, the next operation on
//! the directory does, and until then nothing loads the directory.
//!
//! The directory is copied to other machines, so its log holds no contents of files outside it. The
//! record of such a file is stored beside that, and the log only refers to it.

use crate::ConfigError;
use crate::files::{
    WriteMode, create_directories, generate_bytes, list_temporary_files, parse_toml, write_file,
};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

const UNDO_LOG_NAME: &str = "unfinished.toml";

#[derive(Default, Serialize, Deserialize)]
struct UndoLog {
    #[serde(default)]
    external_files: Vec<ExternalFile>,
    records: Vec<UndoRecord>,
}

/// A file outside the directory. A rollback changes it only while its own record exists, so a log
/// that was copied or edited cannot affect it.
#[derive(Clone, Serialize, Deserialize)]
struct ExternalFile {
    path: PathBuf,
    #[serde(with = "hex")]
    record_id: [u8; 8],
}

impl ExternalFile {
    fn get_record_path(&self, directory: &Path) -> PathBuf {
        let extension = format!("{}.{UNDO_LOG_NAME}", hex::encode(self.record_id));
        directory.join(&self.path).with_added_extension(extension)
    }
}

fn read_undo_log(path: &Path) -> Result<UndoLog, ConfigError> {
    match fs::read_to_string(path) {
        Ok(text) => parse_toml(path, &text),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(UndoLog::default()),
        Err(error) => Err(ConfigError::new(path, error)),
    }
}

fn write_undo_log(path: &Path, log: &UndoLog) -> Result<(), ConfigError> {
    let text = toml::to_string(log).map_err(|error| ConfigError::new(path, error))?;
    write_file(path, text.as_bytes(), WriteMode::Replace)
}

#[derive(Clone, Serialize, Deserialize)]
struct UndoRecord {
    /// Relative to the directory, if it is inside.
    path: PathBuf,
    /// The earlier contents in hexadecimal, or `None` if the path did not exist.
    contents: Option<String>,
}

impl UndoRecord {
    /// Only such records are stored, because a copy of the directory must not affect other paths.
    fn is_inside(&self) -> bool {
        self.path.file_name().is_some()
            && self.path.components().all(|part| matches!(part, Component::Normal(_)))
    }
}

/// An exclusive change of one directory.
pub struct Transaction {
    directory: PathBuf,
    records: Vec<UndoRecord>,
    external_files: Vec<ExternalFile>,
}

impl Transaction {
    /// Creates `directory` if it is missing, and runs `operation`. If that fails, the directory and
    /// the tracked paths return to their earlier state.
    pub fn run<T, E: From<ConfigError>>(
        directory: &Path,
        operation: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let convert_error = |error: io::Error| ConfigError::new(directory, error);
        let directory = std::path::absolute(directory).map_err(convert_error)?;
        let new_directories = Vec::from_iter(iterate_missing_ancestors(&directory));
        create_directories(&directory).map_err(convert_error)?;
        let lock = File::open(&directory).map_err(convert_error)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                ConfigError::new(&directory, "another command is writing it")
            }
            TryLockError::Error(error) => convert_error(error),
        })?;

        let mut transaction = Self::load(&directory)?;
        transaction.roll_back()?;
        let result = operation(&mut transaction);
        if result.is_ok() {
            remove_path(&directory.join(UNDO_LOG_NAME))?;
            transaction.remove_external_records()?;
        } else {
            // A failed rollback keeps the undo log, so the next operation repeats and reports it.
            let _ = transaction.roll_back();
        }
        // This stops at the first directory that is not empty.
        let _ = new_directories.into_iter().try_for_each(fs::remove_dir);
        // A child process that another thread is starting can share the descriptor.
        lock.unlock().map_err(convert_error)?;
        result
    }

    /// Fails if an operation on `directory` is running or was killed.
    pub fn check_finished(directory: &Path) -> Result<(), ConfigError> {
        let path = directory.join(UNDO_LOG_NAME);
        let cause = "an init, join, backup or restore of this directory has not finished; \
                     if it was interrupted, repeat it";
        if path.exists() { Err(ConfigError::new(&path, cause)) } else { Ok(()) }
    }

    /// Loads the directory's cluster file, which nothing else can do before the commit.
    pub fn load_cluster_config(&self) -> Result<crate::ClusterConfig, ConfigError> {
        let path = self.directory.join(crate::CLUSTER_FILE_NAME);
        crate::ClusterConfig::parse(&path, &crate::files::read_text(&path)?)
    }

    /// Makes a rollback remove those of `paths` and their ancestors that do not exist yet.
    pub fn track_new_paths(
        &mut self,
        paths: impl IntoIterator<Item = impl AsRef<Path>>,
    ) -> Result<(), ConfigError> {
        for path in paths {
            let path = path.as_ref();
            let path = std::path::absolute(path).map_err(|error| ConfigError::new(path, error))?;
            if let Some(path) = iterate_missing_ancestors(&path).last() {
                self.add_record(path, None);
            }
        }
        self.store_undo_log()
    }

    fn store_undo_log(&self) -> Result<(), ConfigError> {
        let records = self.records.iter().filter(|record| record.is_inside()).cloned().collect();
        let log = UndoLog { external_files: self.external_files.clone(), records };
        write_undo_log(&self.directory.join(UNDO_LOG_NAME), &log)
    }

    /// Like [`track_new_paths`](Self::track_new_paths), but a rollback also restores the contents
    /// of the files that exist, wherever they are.
    pub fn track_files(&mut self, paths: &[impl AsRef<Path>]) -> Result<(), ConfigError> {
        let first_index = self.records.len();
        for path in paths.iter().map(AsRef::as_ref).filter(|path| path.is_file()) {
            let convert_error = |error| ConfigError::new(path, error);
            let contents = hex::encode(fs::read(path).map_err(convert_error)?);
            self.add_record(&std::path::absolute(path).map_err(convert_error)?, Some(contents));
        }
        self.track_new_paths(paths)?;
        let records = self.records[first_index..].to_vec();
        for record in records.into_iter().filter(|record| !record.is_inside()) {
            let file = ExternalFile { path: record.path.clone(), record_id: generate_bytes() };
            self.external_files.push(file.clone());
            self.store_undo_log()?;
            let log = UndoLog { records: vec![record], ..UndoLog::default() };
            // An operator's file can be in a read-only directory. It cannot be replaced there either.
            let path = file.get_record_path(&self.directory);
            if rustix::fs::access(path.with_file_name("."), rustix::fs::Access::WRITE_OK).is_ok() {
                write_undo_log(&path, &log)?;
            }
        }
        Ok(())
    }

    fn add_record(&mut self, path: &Path, contents: Option<String>) {
        let path = path.strip_prefix(&self.directory).unwrap_or(path).to_owned();
        self.records.push(UndoRecord { path, contents });
    }

    fn load(directory: &Path) -> Result<Self, ConfigError> {
        let UndoLog { external_files, mut records } =
            read_undo_log(&directory.join(UNDO_LOG_NAME))?;
        records.retain(UndoRecord::is_inside);
        for file in &external_files {
            let stored = read_undo_log(&file.get_record_path(directory))?.records;
            records.extend(stored.into_iter().filter(|record| record.path == file.path));
        }
        Ok(Self { directory: directory.to_owned(), records, external_files })
    }

    fn remove_external_records(&mut self) -> Result<(), ConfigError> {
        self.external_files.drain(..).try_for_each(|file| {
            let path = file.get_record_path(&self.directory);
            remove_temporary_files(&path).and_then(|()| remove_path(&path))
        })
    }

    fn roll_back(&mut self) -> Result<(), ConfigError> {
        // Removals come first, because the operation may have filled the disk.
        for path in self.records.iter().map(|record| &*record.path).chain([UNDO_LOG_NAME.as_ref()])
        {
            remove_temporary_files(&self.directory.join(path))?;
        }
        let (removals, files): (Vec<_>, Vec<_>) =
            self.records.drain(..).partition(|record| record.contents.is_none());
        removals.iter().try_for_each(|record| remove_path(&self.directory.join(&record.path)))?;
        for UndoRecord { path, contents } in files.into_iter().rev() {
            if !removals.iter().any(|removal| path.starts_with(&removal.path)) {
                let (path, contents) = (self.directory.join(path), contents.unwrap_or_default());
                let contents =
                    hex::decode(contents).map_err(|error| ConfigError::new(&path, error))?;
                if !fs::read(&path).is_ok_and(|actual| actual == contents) {
                    write_file(&path, &contents, WriteMode::Replace)?;
                }
            }
        }
        self.remove_external_records()?;
        remove_path(&self.directory.join(UNDO_LOG_NAME))
    }
}

fn remove_temporary_files(path: &Path) -> Result<(), ConfigError> {
    list_temporary_files(path).iter().try_for_each(|path| remove_path(path))
}

/// Iterates from the absolute `path` towards the root while nothing has that name.
fn iterate_missing_ancestors(path: &Path) -> impl Iterator<Item = &Path> {
    path.ancestors().take_while(|path| {
        path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
    })
}

/// Durably removes a file or a directory tree, if it exists.
fn remove_path(path: &Path) -> Result<(), ConfigError> {
    let result = match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        _ => fs::remove_file(path),
    };
    (result.and_then(|()| File::open(path.with_file_name("."))?.sync_all()))
        .map_err(|error| ConfigError::new(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undoes_a_killed_operation_before_the_next_one() {
        let directory = tempfile::tempdir().unwrap();
        let [old, new, other] =
            ["old", "new/file", "other"].map(|name| directory.path().join(name));
        fs::write(&old, "before").unwrap();
        let operation = |transaction: &mut Transaction| -> Result<(), ConfigError> {
            transaction.track_files(&[&old, &new])?;
            for path in [&old, &new, &other] {
                write_file(path, b"after", WriteMode::Replace)?;
            }
            transaction.track_files(&[&old, &new])?;
            std::panic::resume_unwind(Box::new("killed"))
        };
        std::panic::catch_unwind(|| Transaction::run(directory.path(), operation)).unwrap_err();
        assert!(Transaction::check_finished(directory.path()).is_err());

        Transaction::run(directory.path(), |_| Transaction::check_finished(directory.path()))
            .unwrap();

        assert_eq!(fs::read(&old).unwrap(), b"before");
        assert!(other.exists() && !new.parent().unwrap().exists());
    }

    #[test]
    fn undoes_a_killed_change_outside_the_directory_but_no_later_one_from_a_copied_log() {
        let [directory, copy, secrets] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = ["old", "new"].map(|name| secrets.path().join(name));
        fs::write(&old, "secret").unwrap();
        let write_files = |transaction: &mut Transaction| {
            transaction.track_files(&[&old, &new])?;
            [&old, &new].iter().try_for_each(|path| write_file(path, b"after", WriteMode::Replace))
        };
        let operation = |transaction: &mut Transaction| -> Result<(), ConfigError> {
            write_files(transaction)?;
            std::panic::resume_unwind(Box::new("killed"))
        };
        std::panic::catch_unwind(|| Transaction::run(directory.path(), operation)).unwrap_err();
        let log = fs::read_to_string(directory.path().join(UNDO_LOG_NAME)).unwrap();
        assert!(!log.contains(&hex::encode("secret")), "{log}");
        let recover = |path| Transaction::run(path, |_| Transaction::check_finished(path)).unwrap();

        recover(directory.path());

        assert_eq!((fs::read(&old).unwrap(), new.exists()), (b"secret".to_vec(), false));
        Transaction::run(directory.path(), write_files).unwrap();
        fs::write(copy.path().join(UNDO_LOG_NAME), log).unwrap();
        recover(copy.path());
        assert_eq!([&old, &new].map(|path| fs::read(path).unwrap()), [b"after"; 2]);
        assert_eq!(fs::read_dir(secrets.path()).unwrap().count(), 2);
    }

    #[test]
    fn refuses_a_concurrent_operation() {
        let directory = tempfile::tempdir().unwrap();

        let result: Result<(), ConfigError> =
            Transaction::run(directory.path(), |_| Transaction::run(directory.path(), |_| Ok(())));

        assert!(result.unwrap_err().to_string().contains("another command"));
    }
}
