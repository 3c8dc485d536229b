//! The file that `lotus bench --record` writes: a signature, then the cluster id and each
//! partition's recording, encoded with `postcard`.

use anyhow::{Context, Result, ensure};
use lotus_admin::{find_other_directory, load_cluster_config};
use lotus_check::PartitionRecording;
use lotus_config::ClusterConfig;
use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

/// The last byte is the format version.
const SIGNATURE: &[u8] = b"LOTUSREC\x02";

type ClusterId = [u8; 16];

/// Writes and syncs the recordings of all partitions.
pub(crate) fn write_recordings(
    file: File,
    cluster_id: ClusterId,
    recordings: &[PartitionRecording],
) -> Result<()> {
    let mut output = BufWriter::new(file);
    output.write_all(SIGNATURE)?;
    output.write_all(&postcard::to_stdvec(&(cluster_id, recordings.len()))?)?;
    for bytes in recordings.iter().map(PartitionRecording::get_bytes) {
        output.write_all(&postcard::to_stdvec(&bytes.len())?)?;
        output.write_all(bytes)?;
    }
    Ok(output.into_inner()?.sync_all()?)
}

/// Appends the file's events to `partitions`, which has one element per partition of `config`.
pub(crate) fn append_recordings(
    path: &Path,
    config: &ClusterConfig,
    partitions: &mut [Vec<u8>],
) -> Result<()> {
    let bytes = fs::read(path)?;
    let body =
        bytes.strip_prefix(SIGNATURE).context("it is not a recording of format version 2")?;
    let (cluster_id, recordings): (ClusterId, Vec<&[u8]>) =
        postcard::from_bytes(body).context("it is truncated or malformed")?;
    // Both sites of a venue have its history.
    let other_site = find_other_directory(config).and_then(|path| load_cluster_config(&path));
    let is_other_site = other_site.is_ok_and(|other| other.cluster_id == cluster_id);
    ensure!(
        (cluster_id == config.cluster_id || is_other_site) && recordings.len() == partitions.len(),
        "its cluster id or partition count differs from that of {}",
        config.path.display()
    );
    partitions.iter_mut().zip(recordings).for_each(|(all, own)| all.extend_from_slice(own));
    Ok(())
}
