//! The secrets that no node needs: those of the members, and the key of the certificate authority.
//!
//! Operators copy a cluster directory to every node, and some tools follow symbolic links. So the
//! directory has only a text file with the path of these secrets. On another machine that path does
//! not exist, and the files count as missing.

use crate::files::read_text;
use crate::{ClusterConfig, ConfigError, Transaction, WriteMode, write_file};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Holds the path of the secrets directory, absolute or relative to the cluster directory.
const SECRETS_PATH_FILE_NAME: &str = "secrets.path";
/// Lists the absolute paths that may hold the authority's key, one per line, for another cluster that
/// gets a copy of `tls`.
const CA_KEY_PATH_FILE_NAME: &str = "tls/ca-key.path";

/// Returns the secrets directory of `cluster_file`, if it has one. The directory may not exist.
pub(crate) fn read_secrets_directory(cluster_file: &Path) -> Result<Option<PathBuf>, ConfigError> {
    let file = cluster_file.with_file_name(SECRETS_PATH_FILE_NAME);
    let text = file.exists().then(|| read_text(&file)).transpose()?;
    Ok(text.map(|text| file.with_file_name(text.trim_end_matches(['\r', '\n']))))
}

/// Returns `path` if it exists or there is no `secrets_directory`, and else its file name there.
pub(crate) fn resolve_secret_file(path: PathBuf, secrets_directory: Option<&Path>) -> PathBuf {
    match secrets_directory.zip(path.file_name()) {
        Some((directory, name)) if path.symlink_metadata().is_err() => directory.join(name),
        _ => path,
    }
}

impl ClusterConfig {
    /// Moves the operator's secrets of the new cluster directory `DIR` into `DIR.secrets/CLUSTER_ID`
    /// or, if the caller cannot create that, `~/.lotus-secrets/CLUSTER_ID`. Returns that path, or
    /// `None` if it can create neither.
    pub fn move_operator_secrets(
        &self,
        transaction: &mut Transaction,
    ) -> Result<Option<PathBuf>, ConfigError> {
        let directory = self.path.with_file_name("");
        let directory =
            directory.canonicalize().map_err(|error| ConfigError::new(&directory, error))?;
        let home_root = std::env::home_dir().map(|home| home.join(".lotus-secrets"));
        for root in [directory.with_added_extension("secrets")].into_iter().chain(home_root) {
            let secrets_directory = root.join(hex::encode(self.cluster_id));
            transaction.track_new_paths([&secrets_directory])?;
            if !root.starts_with(&directory)
                && crate::create_directories(&secrets_directory).is_ok()
            {
                let names = [SECRETS_PATH_FILE_NAME, CA_KEY_PATH_FILE_NAME];
                transaction.track_new_paths(names.map(|name| directory.join(name)))?;
                self.move_files(&directory, &secrets_directory)?;
                self.write_ca_key_path(&secrets_directory)?;
                return Ok(Some(secrets_directory));
            }
        }
        Ok(None)
    }

    /// Fails if the logins file is kept elsewhere and is missing, so that commands use only the hashes.
    pub fn check_logins_link(&self) -> Result<(), ConfigError> {
        let external_file = self.secrets_directory.as_ref().map(|_| self.logins_file.clone());
        let target = self.logins_file.read_link().ok().or(external_file);
        let Some(target) = target.filter(|_| !self.logins_file.exists()) else {
            return Ok(());
        };
        let cause = format!(
            "the logins file {} is missing, which is right only on a node's machine",
            target.display()
        );
        Err(ConfigError::new(&self.path, cause))
    }

    /// Adds the path of the authority's key to the recorded ones, if it is in `secrets_directory`.
    pub(crate) fn write_ca_key_path(&self, secrets_directory: &Path) -> Result<(), ConfigError> {
        let Ok(key_file) = secrets_directory.join("ca.key").canonicalize() else { return Ok(()) };
        let recorded_paths = self.list_ca_key_paths()?;
        if recorded_paths.contains(&key_file) {
            return Ok(());
        }
        let paths = std::iter::once(&key_file).chain(&recorded_paths);
        let lines = Vec::from_iter(paths.flat_map(|path| [path.as_os_str().as_bytes(), b"\n"]));
        let file = self.path.with_file_name(CA_KEY_PATH_FILE_NAME);
        write_file(&file, &lines.concat(), WriteMode::Replace)
    }

    /// Returns the key files of the clusters that have used the directory `tls`, the latest first.
    pub(crate) fn list_ca_key_paths(&self) -> Result<Vec<PathBuf>, ConfigError> {
        let file = self.path.with_file_name(CA_KEY_PATH_FILE_NAME);
        let text = file.exists().then(|| read_text(&file)).transpose()?.unwrap_or_default();
        Ok(text.lines().map(PathBuf::from).collect())
    }

    fn move_files(&self, directory: &Path, secrets_directory: &Path) -> Result<(), ConfigError> {
        fs::set_permissions(secrets_directory, fs::Permissions::from_mode(0o700))
            .map_err(|error| ConfigError::new(secrets_directory, error))?;
        // A relative path survives a move of both directories.
        let stored_path = match secrets_directory.strip_prefix(directory.with_file_name("")) {
            Ok(suffix) => Path::new("..").join(suffix),
            Err(_) => secrets_directory.to_owned(),
        };
        let line = [stored_path.as_os_str().as_bytes(), b"\n"].concat();
        write_file(&directory.join(SECRETS_PATH_FILE_NAME), &line, WriteMode::Create)?;
        // A cluster in plain text on loopback is for development, and has no other machine.
        let keeps_link = self.is_local() && !self.settings.force_tls;
        for path in [&self.logins_file, &self.get_ca_key_file()] {
            if let Some(name) = path.file_name().filter(|_| path.exists()) {
                let convert_error = |error| ConfigError::new(path, error);
                let contents = fs::read(path).map_err(convert_error)?;
                write_file(&secrets_directory.join(name), &contents, WriteMode::Create)?;
                let link =
                    (keeps_link && *path == self.logins_file).then(|| stored_path.join(name));
                remove_or_link_file(path, link.as_deref()).map_err(convert_error)?;
            }
        }
        Ok(())
    }
}

/// Durably removes `path`, and replaces it with a symbolic link if there is a `target`.
fn remove_or_link_file(path: &Path, target: Option<&Path>) -> io::Result<()> {
    fs::remove_file(path)?;
    target.map_or(Ok(()), |target| symlink(target, path))?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
