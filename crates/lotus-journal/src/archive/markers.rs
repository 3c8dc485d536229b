//! Storing a few numbers of the application as the name of an empty file, which a full disk allows too.

use super::{Archive, lock};
use crate::{OpenMode, Result};

/// An archive has at most one marker of each kind. Earlier releases ignore them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MarkerKind {
    /// The bit set of the nodes without which an operator has resumed.
    ExcusedNodes,
    /// The term, the index and the value of a digest that has differed from the reference.
    RejectedDigest,
}

impl MarkerKind {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::ExcusedNodes => "excused-",
            Self::RejectedDigest => "rejected-",
        }
    }

    /// Returns the kind and the fields that the file `name` states, if it is a marker.
    pub(super) fn parse_name(name: &str) -> Option<(Self, Vec<u128>)> {
        [Self::ExcusedNodes, Self::RejectedDigest].into_iter().find_map(|kind| {
            let fields = name.strip_prefix(kind.get_prefix())?.split('-');
            Some((kind, fields.map(|it| u128::from_str_radix(it, 16).ok()).collect::<Option<_>>()?))
        })
    }
}

impl Archive {
    /// Returns the fields of the marker, or none if it is absent.
    pub fn get_marker(&self, kind: MarkerKind) -> Vec<u128> {
        lock(&self.0.contents).markers.get(&kind).cloned().unwrap_or_default()
    }

    /// Replaces the marker, or without `fields` removes it. After a failure, the old one may remain.
    pub fn write_marker(&self, kind: MarkerKind, fields: &[u128]) -> Result<()> {
        self.prepare_write()?;
        let texts = Vec::from_iter(fields.iter().map(|field| format!("{field:x}")));
        let (directory, new_name) =
            (&self.0.directory, kind.get_prefix().to_owned() + &texts.join("-"));
        if !fields.is_empty() {
            directory.open_file(&new_name, OpenMode::Create)?;
            directory.sync()?;
        }
        for name in directory.list_names()? {
            if name != new_name && MarkerKind::parse_name(&name).is_some_and(|it| it.0 == kind) {
                directory.remove_file(&name)?;
            }
        }
        lock(&self.0.contents).markers.insert(kind, fields.to_vec());
        Ok(())
    }
}
