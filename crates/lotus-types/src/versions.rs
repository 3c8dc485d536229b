//! The versions that the nodes of a cluster agree on (`docs/internals/formats.md`).

/// The newest cluster version that this release supports. A new cluster starts with it.
pub const MAX_CLUSTER_VERSION: u16 = 5;
/// The oldest cluster version that this release supports. In such a cluster it sends and writes only
/// what the release of that version can read.
pub const MIN_CLUSTER_VERSION: u16 = 4;
/// The version of a cluster that was created before cluster versions existed, until it is finalized.
pub const FIRST_CLUSTER_VERSION: u16 = 4;
