//! The secrets that no node needs: those of the members, and the key of the certificate authority.
//!
//! Operators copy a cluster directory to every node, so it has only symbolic links to these files.
//! On another machine the links lead nowhere, which counts as a missing file.

use crate::{ClusterConfig, ConfigError, Transaction, WriteMode, write_file};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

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
                self.move_files(&directory, &secrets_directory)?;
                return Ok(Some(secrets_directory));
            }
        }
        Ok(None)
    }

    /// Fails if the logins file is a link without a target, so that commands use only the hashes.
    pub fn check_logins_link(&self) -> Result<(), ConfigError> {
        let Some(target) = self.logins_file.read_link().ok().filter(|_| !self.logins_file.exists())
        else {
            return Ok(());
        };
        let cause = format!(
            "the link's target {} is missing, which is right only on a node's machine",
            target.display()
        );
        Err(ConfigError::new(&self.logins_file, cause))
    }

    fn move_files(&self, directory: &Path, secrets_directory: &Path) -> Result<(), ConfigError> {
        fs::set_permissions(secrets_directory, fs::Permissions::from_mode(0o700))
            .map_err(|error| ConfigError::new(secrets_directory, error))?;
        let files =
            [(self.logins_file.clone(), ".."), (self.get_ca_file().with_extension("key"), "../..")];
        for (path, relative_parent) in files {
            if let Some(name) = path.file_name().filter(|_| path.exists()) {
                let (target, convert_error) =
                    (secrets_directory.join(name), |error| ConfigError::new(&path, error));
                write_file(&target, &fs::read(&path).map_err(convert_error)?, WriteMode::Create)?;
                // A relative link survives a move of both directories.
                let link = match target.strip_prefix(directory.with_file_name("")) {
                    Ok(suffix) => Path::new(relative_parent).join(suffix),
                    Err(_) => target,
                };
                replace_with_link(&path, &link).map_err(convert_error)?;
            }
        }
        Ok(())
    }
}

fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    symlink(target, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
