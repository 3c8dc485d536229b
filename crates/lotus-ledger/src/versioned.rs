//! Fields that only some snapshot versions have.
//!
//! Each type of the ledger's state describes its layout in every snapshot version from 2 on, with
//! [`AddedIn`], [`ChangedIn`] and [`RemovedIn`]. A decoded snapshot must equal the state that replaying
//! its log gives, or replicas that start from different snapshots would diverge.
//!
//! A log entry states no version, so a type that a logged command contains cannot use these.

use lotus_book::SNAPSHOT_VERSION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;
use std::marker::PhantomData;

thread_local! {
    /// The version of the snapshot that is being encoded or decoded. Derived implementations take no context.
    static LAYOUT_VERSION: Cell<u16> = const { Cell::new(SNAPSHOT_VERSION) };
}

/// Decodes a value in the layout of snapshot `version`, and returns it with the remaining bytes.
pub(crate) fn take_value<T: DeserializeOwned>(
    version: u16,
    bytes: &[u8],
) -> postcard::Result<(T, &[u8])> {
    LAYOUT_VERSION.set(version);
    let result = postcard::take_from_bytes(bytes);
    LAYOUT_VERSION.set(SNAPSHOT_VERSION);
    result
}

/// Appends `value` in the layout of snapshot `version`.
pub(crate) fn append_value(version: u16, output: &mut Vec<u8>, value: &impl Serialize) {
    LAYOUT_VERSION.set(version);
    crate::encoding::append_encoded(output, value);
    LAYOUT_VERSION.set(SNAPSHOT_VERSION);
}

/// With `#[serde(deserialize_with = "AddedIn::<4>::deserialize")]`, a field has its default value in
/// snapshots before version 4. It must keep that value until the rules version is 4. From version 5 on,
/// it also needs `skip_serializing_if = "AddedIn::<5>::is_absent"`.
pub(crate) struct AddedIn<const VERSION: u16>;

impl<const VERSION: u16> AddedIn<VERSION> {
    pub(crate) fn is_absent<T>(_: &T) -> bool {
        LAYOUT_VERSION.get() < VERSION
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match Self::is_absent(&()) {
            true => Ok(T::default()),
            false => T::deserialize(deserializer),
        }
    }
}

/// With `#[serde(deserialize_with = "ChangedIn::<4, Old>::deserialize")]`, a field is converted from
/// the type `Old` that it has in snapshots before version 4.
pub(crate) struct ChangedIn<const VERSION: u16, Old>(PhantomData<Old>);

impl<const VERSION: u16, Old: DeserializeOwned> ChangedIn<VERSION, Old> {
    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + From<Old>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match LAYOUT_VERSION.get() < VERSION {
            true => Old::deserialize(deserializer).map(T::from),
            false => T::deserialize(deserializer),
        }
    }
}

/// An empty field that skips the value of type `Old` which snapshots before `VERSION` have there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(bound = "")]
pub(crate) struct RemovedIn<const VERSION: u16, Old>(PhantomData<Old>);

impl<const VERSION: u16, Old> Default for RemovedIn<VERSION, Old> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<'de, const VERSION: u16, Old: Deserialize<'de>> Deserialize<'de> for RemovedIn<VERSION, Old> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if LAYOUT_VERSION.get() < VERSION {
            Old::deserialize(deserializer)?;
        }
        Ok(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct State {
        #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
        #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
        added: u8,
        original: u8,
    }

    #[test]
    fn writes_an_added_field_only_from_its_version_on() {
        for (version, added, expected) in [(4, 0, &[7][..]), (5, 0, &[0, 7]), (5, 9, &[9, 7])] {
            let (state, mut bytes) = (State { added, original: 7 }, Vec::new());

            append_value(version, &mut bytes, &state);

            assert_eq!(bytes, expected);
            assert_eq!(take_value(version, &bytes), Ok((state, &[][..])));
        }
    }
}
