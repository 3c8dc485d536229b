//! Keeps an archive at its path while `rejoin` replaces the directory around it. The other site links
//! to that path, and the archive has the only copy of the expired days.

use lotus_config::{Settings, create_directories};
use std::fs;
use std::path::{Component, Path, PathBuf};

/// Returns the path of the archive relative to `directory`, if it is inside that.
fn find_inner_path(settings: &Settings, directory: &Path) -> Option<PathBuf> {
    let mut path = PathBuf::new();
    for component in directory.join(settings.archive_directory.as_ref()?).components() {
        match component {
            Component::ParentDir => _ = path.pop(),
            _ => path.push(component),
        }
        // An absolute setting may reach `directory` through a link.
        if !path.starts_with(directory) {
            path = path.canonicalize().unwrap_or(path);
        }
    }
    path.strip_prefix(directory).ok().map(Path::to_owned)
}

/// Moves the archive from `old_directory`, which has been renamed, back under `directory`. A repetition
/// continues an interrupted call.
pub(super) fn move_archive(
    settings: &Settings,
    old_directory: &Path,
    directory: &Path,
) -> anyhow::Result<()> {
    create_directories(directory)?;
    let Some(path) = find_inner_path(settings, directory) else { return Ok(()) };
    // The target of a link is elsewhere, and stays there.
    let link = path.ancestors().filter(|path| old_directory.join(path).is_symlink()).last();
    let mut paths = vec![link.unwrap_or(&path).to_owned()];
    if path.as_os_str().is_empty() {
        let names = fs::read_dir(old_directory)?.map(|entry| Ok(entry?.file_name().into()));
        paths = names.collect::<std::io::Result<_>>()?;
        paths.retain(|name| is_cluster_id(name));
    }
    for path in paths {
        let (source, target) = (old_directory.join(&path), directory.join(&path));
        if source.symlink_metadata().is_ok() {
            create_directories(target.parent().unwrap_or(directory))?;
            fs::rename(source, target)?;
        }
    }
    Ok(())
}

/// An archive has one directory for each cluster, with such a name.
fn is_cluster_id(name: &Path) -> bool {
    name.to_str()
        .is_some_and(|it| it.len() == 32 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: &str = "0123456789abcdef0123456789abcdef";

    #[test]
    fn keeps_the_path_of_each_kind_of_archive() {
        for setting in
            ["archive", "a/b", ".", "../east/archive", "../outside", "link/days", "/east/days"]
        {
            let root = tempfile::tempdir().unwrap();
            let root = root.path().canonicalize().unwrap();
            let (directory, old_directory) = (root.join("east"), root.join("east.rejoining"));
            let path = setting.strip_prefix('/').map_or(setting.into(), |path| root.join(path));
            [&directory, &root.join("disk")].iter().for_each(|it| fs::create_dir(it).unwrap());
            std::os::unix::fs::symlink(root.join("disk"), directory.join("link")).unwrap();
            let cluster_directory = directory.join(&path).join(CLUSTER_ID);
            fs::create_dir_all(&cluster_directory).unwrap();
            let linked_path = cluster_directory.canonicalize().unwrap();
            let settings = Settings { archive_directory: Some(path), ..Settings::default() };
            fs::rename(&directory, &old_directory).unwrap();

            (0..2).for_each(|_| move_archive(&settings, &old_directory, &directory).unwrap());

            fs::remove_dir_all(&old_directory).unwrap();
            assert!(cluster_directory.is_dir() && linked_path.is_dir(), "{setting}");
        }
    }
}
