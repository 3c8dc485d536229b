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
    /// The version of the snapshot that is being decoded. Derived deserializers take no context.
    static DECODED_VERSION: Cell<u16> = const { Cell::new(SNAPSHOT_VERSION) };
}

/// Decodes a value in the layout of snapshot `version`, and returns it with the remaining bytes.
pub(crate) fn take_value<T: DeserializeOwned>(
    version: u16,
    bytes: &[u8],
) -> postcard::Result<(T, &[u8])> {
    DECODED_VERSION.set(version);
    let result = postcard::take_from_bytes(bytes);
    DECODED_VERSION.set(SNAPSHOT_VERSION);
    result
}

/// With `#[serde(deserialize_with = "AddedIn::<4>::deserialize")]`, a field has its default value in
/// snapshots before version 4. It must keep that value until the rules version is 4.
pub(crate) struct AddedIn<const VERSION: u16>;

impl<const VERSION: u16> AddedIn<VERSION> {
    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match DECODED_VERSION.get() < VERSION {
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
        match DECODED_VERSION.get() < VERSION {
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
        if DECODED_VERSION.get() < VERSION {
            Old::deserialize(deserializer)?;
        }
        Ok(Self::default())
    }
}
