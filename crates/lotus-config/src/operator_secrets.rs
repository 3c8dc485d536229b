//! The secrets that no node needs: those of the members, and the key of the certificate authority.
//!
//! Operators copy a cluster directory to every node, so it has only symbolic links to these files.
//! On another machine the links lead nowhere, which counts as a missing file.

use crate::{ClusterConfig, ConfigError, Transaction, WriteMode, write_file};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

impl ClusterConfig {
    /// Moves the operator's secrets of the new cluster directory `DIR` into
    /// `DIR.secrets/CLUSTER_ID`, and returns that path.
    pub fn move_operator_secrets(
        &self,
        transaction: &mut Transaction,
    ) -> Result<PathBuf, ConfigError> {
        let directory = self.path.with_file_name("");
        let directory =
            directory.canonicalize().map_err(|error| ConfigError::new(&directory, error))?;
        let secrets_directory =
            directory.with_added_extension("secrets").join(hex::encode(self.cluster_id));
        transaction.track_new_paths([&secrets_directory])?;
        (crate::create_directories(&secrets_directory))
            .and_then(|()| {
                fs::set_permissions(&secrets_directory, fs::Permissions::from_mode(0o700))
            })
            .map_err(|error| ConfigError::new(&secrets_directory, error))?;
        for path in [self.logins_file.clone(), self.get_ca_file().with_extension("key")] {
            if let Some(name) = path.file_name().filter(|_| path.exists()) {
                let (target, convert_error) =
                    (secrets_directory.join(name), |error| ConfigError::new(&path, error));
                write_file(&target, &fs::read(&path).map_err(convert_error)?, WriteMode::Create)?;
                replace_with_link(&path, &target).map_err(convert_error)?;
            }
        }
        Ok(secrets_directory)
    }
}

fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    symlink(target, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
