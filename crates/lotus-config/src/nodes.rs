//! Changes of a cluster directory's node list, and the files that a joining machine needs.

use crate::files::{WriteMode, open_text, read_text, write_file};
use crate::{CLUSTER_FILE_NAME, ClusterConfig, ConfigError, NodeConfig, get_node_file};
use std::collections::BTreeMap;
use std::path::{Component, Path};
use toml_edit::DocumentMut;

/// The contents of text files, by their paths relative to a cluster directory.
pub type ClusterFiles = BTreeMap<String, String>;

pub(crate) fn read_document(path: &Path) -> Result<DocumentMut, ConfigError> {
    let document = read_text(path)?.parse();
    document.map_err(|error: toml_edit::TomlError| ConfigError::new(path, error.message()))
}

pub(crate) fn format_node_file(id: u16) -> Vec<u8> {
    format!("cluster_file = \"../{CLUSTER_FILE_NAME}\"\nnode = {id}\n").into_bytes()
}

fn read_whole_text(path: &Path) -> Result<String, ConfigError> {
    std::io::read_to_string(open_text(path)?).map_err(|error| ConfigError::new(path, error))
}

impl ClusterConfig {
    /// Fails if [`store_nodes`](Self::store_nodes) would make the cluster file invalid.
    pub fn check_nodes(&self, nodes: &[NodeConfig]) -> Result<(), ConfigError> {
        Self::parse(&self.path, &self.format_with_nodes(nodes)?).map(drop)
    }

    /// Appends those of `nodes` that the cluster file lacks, marks the removed ones, and returns
    /// the new configuration. `nodes` is indexed by id.
    pub fn store_nodes(&self, nodes: &[NodeConfig]) -> Result<Self, ConfigError> {
        let text = self.format_with_nodes(nodes)?;
        let config = Self::parse(&self.path, &text)?;
        write_file(&self.path, text.as_bytes(), WriteMode::Replace)?;
        Ok(config)
    }

    /// Writes the node file of a joined node, which makes it one that runs from this directory.
    pub fn write_node_file(&self, id: u16) -> Result<(), ConfigError> {
        let path = get_node_file(&self.path.with_file_name(""), id);
        write_file(&path, &format_node_file(id), WriteMode::Replace)
    }

    fn format_with_nodes(&self, nodes: &[NodeConfig]) -> Result<String, ConfigError> {
        let mut document = read_document(&self.path)?;
        let tables = document.get_mut("nodes").and_then(|item| item.as_array_of_tables_mut());
        let tables =
            tables.ok_or_else(|| ConfigError::new(&self.path, "expected [[nodes]] tables"))?;
        for table in tables.iter_mut() {
            let id = table.get("id").and_then(|id| id.as_integer());
            if nodes.iter().any(|node| Some(node.id.into()) == id && node.removed) {
                table["removed"] = toml_edit::value(true);
            }
        }
        let (listed_count, mut text) = (tables.len(), document.to_string());
        for node in nodes.iter().skip(listed_count) {
            let table =
                toml::to_string(node).map_err(|error| ConfigError::new(&self.path, error))?;
            text += &format!("\n[[nodes]]\n{table}");
        }
        Ok(text)
    }

    /// Returns the cluster file, its two secrets and the CA file. A node that joins gets the
    /// instruments, firms and logins from the control group.
    pub fn collect_files(&self) -> Result<ClusterFiles, ConfigError> {
        let (mut document, mut files) = (read_document(&self.path)?, ClusterFiles::new());
        for (key, item) in document.iter_mut().filter(|(key, _)| key.ends_with("_file")) {
            let path = self.path.with_file_name(item.as_str().unwrap_or_default());
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            *item = toml_edit::value(&name);
            if key.ends_with("_secret_file") {
                files.insert(name, read_whole_text(&path)?);
            }
        }
        files.insert(CLUSTER_FILE_NAME.to_owned(), document.to_string());
        let ca_file = self.get_tls_options().ca_file;
        files.extend(ca_file.map(|path| self.read_own_file(&path)).transpose()?);
        Ok(files)
    }

    /// Returns the certificate and key of `node`, after issuing them if they are missing.
    pub fn collect_certificate(&self, node: &NodeConfig) -> Result<ClusterFiles, ConfigError> {
        self.issue_missing_certificate(node)?;
        let path = self.get_certificate_file(node.id);
        [path.with_extension("key"), path].iter().map(|path| self.read_own_file(path)).collect()
    }

    fn read_own_file(&self, path: &Path) -> Result<(String, String), ConfigError> {
        let name = path.strip_prefix(self.path.with_file_name("")).unwrap_or(path);
        Ok((name.to_string_lossy().into_owned(), read_whole_text(path)?))
    }
}

/// Writes `files` into `directory`, the cluster file last.
pub fn write_cluster_files(directory: &Path, files: &ClusterFiles) -> Result<(), ConfigError> {
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|(name, _)| *name == CLUSTER_FILE_NAME);
    files.into_iter().try_for_each(|(name, text)| {
        if !Path::new(name).components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(ConfigError::new(directory, format!("{name:?} is outside the directory")));
        }
        write_file(&directory.join(name), text.as_bytes(), WriteMode::Replace)
    })
}
