//! The TLS policy of a cluster, and the certificates in the directory `tls` beside its file.

use crate::files::{WriteMode, check_permissions, read_text, write_file};
use crate::operator_secrets::resolve_secret_file;
use crate::{ClusterConfig, ConfigError, NodeConfig};
use lotus_tls::{Authority, IssuedCertificate, TlsOptions, TlsScope, TlsServer};
use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

impl ClusterConfig {
    /// Returns the PEM file of the authorities that nodes and clients trust.
    pub fn get_ca_file(&self) -> PathBuf {
        self.path.with_file_name("tls/ca.pem")
    }

    /// Returns the key file of the generated authority: `tls/ca.key` if that exists or this machine
    /// has no secrets directory, and else `ca.key` in the secrets directory.
    pub(crate) fn get_ca_key_file(&self) -> PathBuf {
        let secrets_directory = self.secrets_directory.as_deref().filter(|path| path.is_dir());
        resolve_secret_file(get_key_file(&self.get_ca_file()), secrets_directory)
    }

    /// Returns the certificate file of a node. Its key has the extension `key`.
    pub fn get_certificate_file(&self, node_id: u16) -> PathBuf {
        self.path.with_file_name(format!("tls/node-{node_id}.pem"))
    }

    /// Returns how to connect to any listener of this cluster.
    pub fn get_tls_options(&self) -> TlsOptions {
        let has_tls = self.nodes.iter().any(|node| !self.list_tls_hosts(node).is_empty());
        TlsOptions { scope: self.get_tls_scope(), ca_file: has_tls.then(|| self.get_ca_file()) }
    }

    fn get_tls_scope(&self) -> TlsScope {
        match (self.settings.force_tls, self.settings.private_network) {
            (true, _) => TlsScope::Everywhere,
            (false, true) => TlsScope::Nowhere,
            (false, false) => TlsScope::BeyondLoopback,
        }
    }

    fn list_tls_hosts(&self, node: &NodeConfig) -> BTreeSet<IpAddr> {
        let addresses = node.list_addresses().into_iter().map(|(_, address)| address);
        let scope = self.get_tls_scope();
        addresses.filter(|&address| scope.contains(address)).map(|address| address.ip()).collect()
    }

    /// Loads the certificate of `node` and checks that clients accept it at `time` for each of its
    /// TLS listeners. Returns `None` if it has no such listener.
    pub fn load_tls_server(
        &self,
        node: &NodeConfig,
        time: SystemTime,
    ) -> io::Result<Option<TlsServer>> {
        let hosts = self.list_tls_hosts(node);
        let load_server = || self.verify_files(&self.get_certificate_file(node.id), &hosts, time);
        (!hosts.is_empty()).then(load_server).transpose()
    }

    fn verify_files(
        &self,
        certificate_file: &Path,
        hosts: &BTreeSet<IpAddr>,
        time: SystemTime,
    ) -> io::Result<TlsServer> {
        let key_file = get_key_file(certificate_file);
        check_permissions(&key_file).map_err(io::Error::other)?;
        let server = TlsServer::load(certificate_file, &key_file)?;
        hosts
            .iter()
            .try_for_each(|&ip| server.verify_certificate(&self.get_ca_file(), ip, time))?;
        Ok(server)
    }

    /// Returns whether any listener of `node` uses TLS.
    pub fn needs_certificate(&self, node: &NodeConfig) -> bool {
        !self.list_tls_hosts(node).is_empty()
    }

    /// Returns whether this directory has the certificate of a node or can issue it.
    pub fn can_provide_certificate(&self, node_id: u16) -> bool {
        self.get_certificate_file(node_id).exists()
            || self.get_ca_key_file().exists()
            || !self.get_ca_file().exists()
    }

    /// Issues a certificate if `node` needs one and has none. It need not be in the cluster file.
    pub fn issue_missing_certificate(&self, node: &NodeConfig) -> Result<(), ConfigError> {
        if !self.needs_certificate(node) || self.get_certificate_file(node.id).exists() {
            return Ok(());
        }
        let hosts = node.list_addresses().into_iter().map(|(_, address)| address.ip());
        self.issue_certificate(node.id, &hosts.collect(), &[])
    }

    /// Writes a new key and certificate for a node, signed with `ca.key`. Creates that
    /// authority if there is no CA file. The hosts of a certificate that it replaces stay.
    pub fn issue_certificate(
        &self,
        node_id: u16,
        hosts: &BTreeSet<IpAddr>,
        dns_names: &[String],
    ) -> Result<(), ConfigError> {
        let path = self.get_certificate_file(node_id);
        // A missing or damaged certificate has no host that a client relies on.
        let old_names = lotus_tls::read_certificate_hosts(&path).unwrap_or_default();
        let names = hosts.iter().map(IpAddr::to_string).chain(dns_names.to_vec()).chain(old_names);
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        let issued = self.open_authority()?.issue_certificate(&format!("node-{node_id}"), &names);
        let issued = issued.map_err(|error| ConfigError::new(&path, error))?;

        // A working certificate must not be replaced by one that nobody trusts.
        let trial_directory = tempfile::tempdir_in(path.with_file_name(""));
        let trial_directory = trial_directory.map_err(|error| ConfigError::new(&path, error))?;
        let trial_file = trial_directory.path().join("node.pem");
        write_certificate(&trial_file, &issued)?;
        self.verify_files(&trial_file, hosts, SystemTime::now())
            .map_err(|_| self.create_authority_error())?;
        write_certificate(&path, &issued)
    }

    /// Returns the DNS name in the certificate of a node, if it has one.
    pub fn find_host_name(&self, node_id: u16) -> Option<String> {
        let hosts = lotus_tls::read_certificate_hosts(&self.get_certificate_file(node_id)).ok()?;
        hosts.into_iter().find(|host| host.parse::<IpAddr>().is_err())
    }

    /// Gives this new cluster the admin secret and the authority of `other`, and certificates with
    /// `host_names`, which is indexed by node id. Returns a notice if it cannot issue them.
    pub fn adopt_credentials(
        &self,
        other: &Self,
        host_names: &[Option<String>],
    ) -> Result<Option<String>, ConfigError> {
        let secret = format!("{}\n", other.admin_secret.current.expose_hex());
        write_file(
            &self.path.with_file_name("admin.secret"),
            secret.as_bytes(),
            WriteMode::Replace,
        )?;
        match [self, other].map(|config| config.get_tls_options().ca_file.is_some()) {
            [false, false] => return Ok(None),
            [true, true] => {}
            _ => return Err(ConfigError::new(&self.path, "both sites must use TLS, or neither")),
        }
        let authorities = read_text(&other.get_ca_file())?;
        write_file(&self.get_ca_file(), authorities.as_bytes(), WriteMode::Replace)?;
        let mut key_files =
            std::iter::once(other.get_ca_key_file()).chain(other.list_ca_key_paths()?);
        let Some(key_file) =
            key_files.find(|path| matches!(other.load_authority(path), Ok(Some(_))))
        else {
            let key_file = self.get_ca_key_file();
            std::fs::remove_file(&key_file).map_err(|error| ConfigError::new(&key_file, error))?;
            return Ok(Some(
                "the key of the primary site's authority is not on this machine; \
                            replace each tls/node-N.* with a certificate of that authority"
                    .to_owned(),
            ));
        };
        write_file(&self.get_ca_key_file(), read_text(&key_file)?.as_bytes(), WriteMode::Replace)?;
        for node in self.nodes.iter().filter(|node| self.needs_certificate(node)) {
            let name = host_names.get(usize::from(node.id)).map_or(&[][..], Option::as_slice);
            self.issue_certificate(node.id, &self.list_tls_hosts(node), name)?;
        }
        Ok(None)
    }

    fn open_authority(&self) -> Result<Authority, ConfigError> {
        let name = format!("Lotus Exchange CA {}", hex::encode(self.cluster_id));
        let (ca_file, key_file) = (self.get_ca_file(), self.get_ca_key_file());
        let convert_error = |error| ConfigError::new(&key_file, error);
        if !key_file.exists() {
            if ca_file.exists() {
                let cause =
                    "the authority's key is missing; issue the certificate where it is kept";
                return Err(ConfigError::new(&key_file, cause));
            }
            let issued = Authority::generate(&name).map_err(convert_error)?;
            write_file(&key_file, issued.key.as_bytes(), WriteMode::Replace)?;
            write_file(&ca_file, issued.certificate.as_bytes(), WriteMode::Replace)?;
        }
        // A restored cluster can get the right key later, and then pass `tls` on in its turn.
        self.secrets_directory.iter().try_for_each(|path| self.write_ca_key_path(path))?;
        if let Some(authority) = self.load_authority(&key_file)? {
            return Ok(authority);
        }
        // After a restore, `tls` may be a copy of the old cluster's, whose key is not inside it.
        let mut key_files = self.list_ca_key_paths()?.into_iter().filter(|path| path.exists());
        let authority = key_files.find_map(|path| self.load_authority(&path).transpose());
        authority.unwrap_or_else(|| Err(self.create_authority_error()))
    }

    /// Returns `None` if no certificate of the CA file belongs to `key_file`.
    fn load_authority(&self, key_file: &Path) -> Result<Option<Authority>, ConfigError> {
        check_permissions(key_file)?;
        Authority::load(&read_text(&self.get_ca_file())?, &read_text(key_file)?)
            .map_err(|error| ConfigError::new(key_file, error))
    }

    fn create_authority_error(&self) -> ConfigError {
        // In the cause, the cluster id in the key's path would be hidden like a secret.
        let ca_file = self.get_ca_file();
        let cause = format!("no valid authority in {} belongs to this key", ca_file.display());
        ConfigError::new(&self.get_ca_key_file(), cause)
    }
}

fn get_key_file(certificate_file: &Path) -> PathBuf {
    certificate_file.with_extension("key")
}

fn write_certificate(path: &Path, issued: &IssuedCertificate) -> Result<(), ConfigError> {
    write_file(&get_key_file(path), issued.key.as_bytes(), WriteMode::Replace)?;
    write_file(path, issued.certificate.as_bytes(), WriteMode::Replace)
}
