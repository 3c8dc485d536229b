//! The files of a secret that is being replaced.
//!
//! A node sends the secret in `NAME`, and also accepts those in `NAME.next` and `NAME.previous`. So two
//! nodes understand each other while they are at most one step of a rotation apart.

use crate::files::{format_secret, write_owned_file};
use crate::{ConfigError, WriteMode, generate_secret, read_secret};
use lotus_types::Secret;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::PathBuf;

/// The peer secret or the admin secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RotatingSecret {
    /// The file of `current`.
    pub path: PathBuf,
    /// The secret that is sent.
    pub current: Secret,
    /// Its successor, before the switch.
    pub next: Option<Secret>,
    /// Its predecessor, until that is retired.
    pub previous: Option<Secret>,
}

/// Identifies the secrets of a [`RotatingSecret`], without revealing them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretFingerprints {
    current: String,
    accepted: std::collections::BTreeSet<String>,
}

fn compute_fingerprint(secret: Secret) -> String {
    secret.derive_secret("Lotus Exchange secret fingerprint").expose_hex()[..16].to_owned()
}

impl SecretFingerprints {
    /// Returns whether the holder of these secrets accepts what the holder of `other` sends.
    pub fn accepts_sender(&self, other: &Self) -> bool {
        self.accepted.contains(&other.current)
    }
}

impl RotatingSecret {
    /// Reads the file at `path`, and those of a rotation.
    pub fn load(path: PathBuf) -> Result<Self, ConfigError> {
        let read_optional = |extension| {
            let path = path.with_added_extension(extension);
            path.exists().then(|| read_secret(&path)).transpose()
        };
        let (next, previous) = (read_optional("next")?, read_optional("previous")?);
        Ok(Self { current: read_secret(&path)?, next, previous, path })
    }

    /// Iterates over the secrets that are accepted, starting with the current one.
    pub fn iterate_accepted(&self) -> impl Iterator<Item = Secret> + use<> {
        [Some(self.current), self.next, self.previous].into_iter().flatten()
    }

    /// Returns whether a rotation has started, and its old secret is not retired.
    pub fn is_rotating(&self) -> bool {
        self.next.or(self.previous).is_some()
    }

    /// Returns whether these files neither lack the secret that a node with `active` sends, nor bring
    /// back one that it has retired.
    pub fn may_replace(&self, active: &SecretFingerprints) -> bool {
        let mut old_secrets = [self.current].into_iter().chain(self.previous);
        self.compute_fingerprints().accepts_sender(active)
            && old_secrets.all(|secret| active.accepted.contains(&compute_fingerprint(secret)))
    }

    /// Returns the fingerprints of the secrets.
    pub fn compute_fingerprints(&self) -> SecretFingerprints {
        let accepted = self.iterate_accepted().map(compute_fingerprint).collect();
        SecretFingerprints { current: compute_fingerprint(self.current), accepted }
    }

    /// The first step: writes `next`, or else a random secret, unless a rotation has started.
    pub fn add_next(&self, next: Option<Secret>) -> Result<(), ConfigError> {
        if self.is_rotating() {
            return Ok(());
        }
        self.write_sibling("next", &next.unwrap_or_else(generate_secret), WriteMode::Create)
    }

    /// The second step: makes the next secret the current one. It can be repeated after an interruption.
    pub fn switch_to_next(&self) -> Result<(), ConfigError> {
        if self.next.is_none() {
            return Ok(());
        }
        self.write_sibling("previous", &self.current, WriteMode::Replace)?;
        self.sync_change(fs::rename(self.path.with_added_extension("next"), &self.path))
    }

    /// The last step: removes the previous secret.
    pub fn retire_previous(&self) -> Result<(), ConfigError> {
        if self.previous.is_none() {
            return Ok(());
        }
        self.sync_change(fs::remove_file(self.path.with_added_extension("previous")))
    }

    /// A node does not start unless it can read the file, so it gets the owner of the current one.
    fn write_sibling(
        &self,
        extension: &str,
        secret: &Secret,
        mode: WriteMode,
    ) -> Result<(), ConfigError> {
        let path = self.path.with_added_extension(extension);
        write_owned_file(&path, &format_secret(secret), mode, Some(&self.path))
    }

    fn sync_change(&self, result: std::io::Result<()>) -> Result<(), ConfigError> {
        let result =
            result.and_then(|()| fs::File::open(self.path.with_file_name("."))?.sync_all());
        result.map_err(|error| ConfigError::new(&self.path, error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_secret;
    use std::os::unix::fs::{MetadataExt, chown};

    #[test]
    fn gives_the_files_of_a_rotation_the_owner_of_the_current_secret() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peer.secret");
        write_secret(&path, &generate_secret()).unwrap();
        // Only root can give the file to another user.
        _ = chown(&path, Some(65534), None);
        let expected = path.metadata().unwrap().uid();

        RotatingSecret::load(path.clone()).unwrap().add_next(None).unwrap();
        RotatingSecret::load(path.clone()).unwrap().switch_to_next().unwrap();

        let paths = [path.with_added_extension("previous"), path];
        assert_eq!(paths.map(|path| path.metadata().unwrap().uid()), [expected; 2]);
    }

    #[test]
    fn accepts_the_adjacent_steps_of_a_rotation_and_no_others() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peer.secret");
        write_secret(&path, &generate_secret()).unwrap();
        let load = || RotatingSecret::load(path.clone()).unwrap();
        let mut states = vec![load().compute_fingerprints()];

        for step in [
            |secret: &RotatingSecret| secret.add_next(None),
            RotatingSecret::switch_to_next,
            RotatingSecret::retire_previous,
        ] {
            (0..2).for_each(|_| step(&load()).unwrap());
            states.push(load().compute_fingerprints());
        }

        for (first, second) in (0..4).flat_map(|first| (0..4).map(move |second| (first, second))) {
            let [left, right] = [&states[first], &states[second]];
            let is_compatible = left.accepts_sender(right) && right.accepts_sender(left);
            assert_eq!(is_compatible, first.abs_diff(second) <= 1, "steps {first} and {second}");
        }
        assert!(!load().is_rotating());
    }
}
