//! The list of the files of an archived copy, which is the trailer of its manifest. Each file has its
//! own checksums, so the list adds only what those cannot show: that a whole file is missing, truncated or added.

use std::collections::BTreeMap;
use std::path::Path;

use super::Archive;
use crate::directory::Directory;
use crate::format::{
    BodySummary, FileKind, FileLabel, decode_value, encode_summary_header, encode_value,
    new_body_damage,
};
use crate::log::manifest::MANIFEST_NAME;
use crate::state_file::AMENDMENTS_FILE_NAME;
use crate::store::{LOG_DIRECTORY, get_group_directory};
use crate::{Error, GroupId, OpenMode, Result};

/// The length of each file, by name.
type FileLengths = BTreeMap<String, u64>;

fn get_label(root: &Directory) -> FileLabel {
    FileLabel::new(FileKind::Manifest, root.identity)
}

fn measure_files(root: &Directory, group: GroupId) -> Result<FileLengths> {
    let (directory, mut lengths) = (get_group_directory(root, group), FileLengths::new());
    for name in directory.list_names()? {
        if ["entries-", "snapshot-", "start-"].iter().any(|prefix| name.starts_with(prefix))
            && !name.contains('.')
        {
            let length = directory.open_file(&name, OpenMode::Read)?.get_length()?;
            lengths.insert(name, length);
        }
    }
    Ok(lengths)
}

fn has_file(root: &Directory, name: &str) -> Result<bool> {
    Ok(root.list_names()?.iter().any(|other| other == name))
}

/// Fails with damage if the files of `root` contradict its manifest, whose checksum the caller has
/// verified. Data directories and the copies of earlier formats have no list.
pub(crate) fn verify_file_list(root: &Directory) -> Result<()> {
    let log = root.get_child(LOG_DIRECTORY);
    if !has_file(&log, MANIFEST_NAME)? {
        return Ok(());
    }
    let handle = log.open_file(MANIFEST_NAME, OpenMode::Read)?;
    let trailer = handle.read_trailer(handle.read_header(get_label(root))?)?;
    if trailer.is_empty() {
        return Ok(());
    }
    let (group, expected, has_amendments): (GroupId, FileLengths, bool) =
        decode_value(&mut &trailer[..]).map_err(|_| new_body_damage(&handle.path))?;
    if has_amendments && !has_file(root, AMENDMENTS_FILE_NAME)? {
        return Err(Error::new_damage(
            &root.path.join(AMENDMENTS_FILE_NAME),
            "the file is missing",
        ));
    }
    let actual = measure_files(root, group)?;
    for name in expected.keys().chain(actual.keys()) {
        let detail = match (expected.get(name), actual.get(name)) {
            (Some(expected), Some(actual)) if expected == actual => continue,
            (Some(expected), Some(actual)) => {
                format!("the file has {actual} bytes, but was archived with {expected}")
            }
            (Some(_), None) => "the file is missing".to_owned(),
            (None, _) => "the file is not part of this copy".to_owned(),
        };
        return Err(Error::new_damage(&get_group_directory(root, group).path.join(name), detail));
    }
    Ok(())
}

impl Archive {
    /// Durably lists the files of the finished copy in `path`.
    pub(super) fn write_file_list(&self, path: &Path) -> Result<()> {
        let (root, group, mut trailer) =
            (self.0.directory.with_path(path), self.0.group, Vec::new());
        encode_value(
            &(group, measure_files(&root, group)?, has_file(&root, AMENDMENTS_FILE_NAME)?),
            &mut trailer,
        );
        let (log, label) = (root.get_child(LOG_DIRECTORY), get_label(&root));
        let manifest =
            match log.open_file(MANIFEST_NAME, OpenMode::Read).and_then(|it| it.read_body(label)) {
                // The next inspection of the copy sets it aside.
                Err(error) if error.is_damage() => return Ok(()),
                result => result?,
            };
        let header = encode_summary_header(label, BodySummary::compute(&manifest, &trailer));
        log.write_file(MANIFEST_NAME, [&header[..], &manifest, &trailer])
    }
}
