//! Reading and writing of text files and secrets.

use crate::ConfigError;
use encoding_rs_io::DecodeReaderBytesBuilder;
use lotus_types::Secret;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// Limit for TOML and secret files. A node takes about 200 bytes.
const MAX_TEXT_LENGTH: u64 = 4 << 20;
/// Keeps the name of a temporary file under the file system's limit of 255 bytes.
const MAX_TEMPORARY_STEM_LENGTH: usize = 200;

/// Returns a new secret from the operating system's random number generator.
pub fn generate_secret() -> Secret {
    Secret(generate_bytes())
}

pub fn generate_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system's random number generator failed");
    bytes
}

/// Opens a file as UTF-8, or as UTF-16 if its byte-order mark says so.
pub fn open_text(path: &Path) -> Result<impl Read + Send + use<>, ConfigError> {
    let file = File::open(path).map_err(|error| ConfigError::new(path, error))?;
    Ok(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file))
}

pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let text = io::read_to_string(open_text(path)?.take(MAX_TEXT_LENGTH + 1))
        .map_err(|error| ConfigError::new(path, error))?;
    if text.len() as u64 > MAX_TEXT_LENGTH {
        return Err(ConfigError::new(path, format!("the file exceeds {MAX_TEXT_LENGTH} bytes")));
    }
    Ok(text)
}

/// Parses `text`. The error omits the library's source excerpt, which could show a secret.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    toml::from_str(text).map_err(|error| {
        let config_error = ConfigError::new(path, error.message());
        match error.span() {
            Some(span) => config_error.with_offset(text, span.start),
            None => config_error,
        }
    })
}

/// Fails if anybody but the owner has access to the file.
pub fn check_permissions(path: &Path) -> Result<(), ConfigError> {
    let metadata = fs::metadata(path).map_err(|error| ConfigError::new(path, error))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        let cause = format!("the file holds secrets but has mode {mode:04o}; run chmod 600 on it");
        return Err(ConfigError::new(path, cause));
    }
    Ok(())
}

/// Creates a file for [`read_secret`]. Fails if it exists.
pub fn write_secret(path: &Path, secret: &Secret) -> Result<(), ConfigError> {
    write_file(path, &format_secret(secret), WriteMode::Create)
}

/// Returns the contents of a file for [`read_secret`].
pub(crate) fn format_secret(secret: &Secret) -> Vec<u8> {
    format!("{}\n", secret.expose_hex()).into_bytes()
}

/// Reads a file that holds one secret and that only its owner can access.
pub fn read_secret(path: &Path) -> Result<Secret, ConfigError> {
    // The error for a missing file would print its name.
    if path.to_string_lossy().trim().parse::<Secret>().is_ok() {
        return Err(ConfigError::new(Path::new("<hidden>"), "expected a path, not the secret"));
    }
    check_permissions(path)?;
    read_text(path)?.trim().parse().map_err(|error| ConfigError::new(path, error).with_line(1))
}

/// What happens to an existing file.
pub enum WriteMode {
    /// It causes an error, so of two concurrent creations only one succeeds.
    Create,
    /// It is replaced.
    Replace,
}

/// Durably creates `directory` and its missing ancestors.
pub fn create_directories(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Syncs `file` and durably moves it to `path`, which must be in the same directory.
pub fn publish_file(file: NamedTempFile, path: &Path, mode: WriteMode) -> io::Result<()> {
    let directory = file.path().with_file_name(".");
    file.as_file().sync_all()?;
    match mode {
        WriteMode::Create => file.persist_noclobber(path)?,
        WriteMode::Replace => file.persist(path)?,
    };
    sync_directory(&directory)
}

/// Writes the file atomically and durably, with mode 0600. Creates missing directories.
///
/// A replacement is written to the target of a symbolic link. It and its new directories get the
/// owner of the old file, or else of the closest directory, so that a command which root runs leaves
/// a service user's files readable.
pub fn write_file(path: &Path, contents: &[u8], mode: WriteMode) -> Result<(), ConfigError> {
    write_owned_file(path, contents, mode, None)
}

/// Like [`write_file`]. With `owner_path`, the file gets the owner of that file in either mode.
pub(crate) fn write_owned_file(
    path: &Path,
    contents: &[u8],
    mode: WriteMode,
    owner_path: Option<&Path>,
) -> Result<(), ConfigError> {
    let write_atomically = || {
        let path = resolve_target(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut ancestors = path.ancestors().enumerate();
        let existing = ancestors.find_map(|(depth, path)| Some((depth, path.metadata().ok()?)));
        create_directories(directory)?;
        let prefix = format_temporary_prefix(&path);
        let mut file = tempfile::Builder::new().prefix(&prefix).tempfile_in(directory)?;
        if let Some(owner_path) = owner_path {
            copy_owner(file.as_file(), &owner_path.metadata()?)?;
        } else if let (WriteMode::Replace, Some((missing_count, metadata))) = (&mode, existing) {
            copy_owner(file.as_file(), &metadata)?;
            for new_directory in path.ancestors().take(missing_count).skip(1) {
                copy_owner(&File::open(new_directory)?, &metadata)?;
            }
        }
        file.write_all(contents)?;
        publish_file(file, &path, mode)
    };
    write_atomically().map_err(|error| ConfigError::new(path, error))
}

fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    fs::canonicalize(path).or_else(|_| std::path::absolute(path))
}

/// Returns how the names start under which [`write_file`] prepares `target`.
fn format_temporary_prefix(target: &Path) -> String {
    let name = target.file_name().unwrap_or_default().to_string_lossy();
    format!(".{}.tmp", &name[..name.floor_char_boundary(MAX_TEMPORARY_STEM_LENGTH)])
}

/// Returns the files that a killed [`write_file`] has left for `path`.
pub(crate) fn list_temporary_files(path: &Path) -> Vec<PathBuf> {
    let Ok(target) = resolve_target(path) else { return Vec::new() };
    let prefix = format_temporary_prefix(&target);
    let entries = target.parent().into_iter().flat_map(Path::read_dir).flatten().flatten();
    (entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix)))
        .map(|entry| entry.path())
        .collect()
}

/// Only root may give a file away, so any other caller keeps it.
fn copy_owner(file: &File, source: &fs::Metadata) -> io::Result<()> {
    match fchown(file, Some(source.uid()), Some(source.gid())) {
        // A user namespace reports an owner that it does not map as invalid.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput
            ) =>
        {
            Ok(())
        }
        result => result,
    }
}
