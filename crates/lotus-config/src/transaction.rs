//! All-or-nothing changes of a directory, for `init`, `join`, `backup` and `restore`.
//!
//! An operation records each path in an undo log before it writes there, and commits by removing
//! the log. A failed operation applies the log at once. After a killed one, the next operation on
//! the directory does, and until then nothing loads the directory.

use crate::ConfigError;
use crate::files::{WriteMode, create_directories, parse_toml, write_file};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

const UNDO_LOG_NAME: &str = "unfinished.toml";

#[derive(Serialize, Deserialize)]
struct UndoLog {
    records: Vec<UndoRecord>,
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
        let records = self.records.iter().filter(|record| record.is_inside()).cloned().collect();
        let path = self.directory.join(UNDO_LOG_NAME);
        let text = toml::to_string(&UndoLog { records });
        let text = text.map_err(|error| ConfigError::new(&path, error))?;
        write_file(&path, text.as_bytes(), WriteMode::Replace)
    }

    /// Like [`track_new_paths`](Self::track_new_paths), but a rollback also restores the contents
    /// of the files that exist.
    pub fn track_files(&mut self, paths: &[impl AsRef<Path>]) -> Result<(), ConfigError> {
        for path in paths.iter().map(AsRef::as_ref).filter(|path| path.is_file()) {
            let convert_error = |error| ConfigError::new(path, error);
            let contents = hex::encode(fs::read(path).map_err(convert_error)?);
            self.add_record(&std::path::absolute(path).map_err(convert_error)?, Some(contents));
        }
        self.track_new_paths(paths)
    }

    fn add_record(&mut self, path: &Path, contents: Option<String>) {
        let path = path.strip_prefix(&self.directory).unwrap_or(path).to_owned();
        self.records.push(UndoRecord { path, contents });
    }

    fn load(directory: &Path) -> Result<Self, ConfigError> {
        let path = directory.join(UNDO_LOG_NAME);
        let mut records = match fs::read_to_string(&path) {
            Ok(text) => parse_toml::<UndoLog>(&path, &text)?.records,
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => return Err(ConfigError::new(&path, error)),
        };
        records.retain(UndoRecord::is_inside);
        Ok(Self { directory: directory.to_owned(), records })
    }

    fn roll_back(&mut self) -> Result<(), ConfigError> {
        // Removals come first, because the operation may have filled the disk.
        let (removals, files): (Vec<_>, Vec<_>) =
            self.records.drain(..).partition(|record| record.contents.is_none());
        removals.iter().try_for_each(|record| remove_path(&self.directory.join(&record.path)))?;
        for UndoRecord { path, contents } in files.into_iter().rev() {
            if !removals.iter().any(|removal| path.starts_with(&removal.path)) {
                let (path, contents) = (self.directory.join(path), contents.unwrap_or_default());
                let contents =
                    hex::decode(contents).map_err(|error| ConfigError::new(&path, error))?;
                write_file(&path, &contents, WriteMode::Replace)?;
            }
        }
        remove_path(&self.directory.join(UNDO_LOG_NAME))
    }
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
    fn refuses_a_concurrent_operation() {
        let directory = tempfile::tempdir().unwrap();

        let result: Result<(), ConfigError> =
            Transaction::run(directory.path(), |_| Transaction::run(directory.path(), |_| Ok(())));

        assert!(result.unwrap_err().to_string().contains("another command"));
    }
}
