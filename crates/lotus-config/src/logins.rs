//! The logins file, whose rows have either a member's secret or only its hash.

use crate::files::check_permissions;
use crate::reference::{format_table, read_unique_rows};
use crate::table::update::{remove_rows, update_table};
use crate::{ClusterConfig, ConfigError, Firm};
use lotus_types::{FirmId, LoginRoles, Permissions, RiskGroupId, Secret, SessionId};
use std::collections::HashSet;
use std::path::{Path, PathBuf};

pub(crate) const COLUMNS: [&str; 6] =
    ["session", "firm", "secret", "secret_hash", "roles", "risk_group"];

/// The credentials of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Login {
    /// The session.
    pub session: SessionId,
    /// The firm that the session trades for.
    pub firm: FirmId,
    /// Proves the session's identity.
    pub secret: Secret,
    /// What the session may do.
    pub permissions: Permissions,
}

/// What a logins file has of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Credential {
    /// The secret, with which a client can log in.
    Secret(Secret),
    /// The hashes with which a node verifies it.
    Hashes([u8; 64]),
}

impl Credential {
    /// Stands for empty cells, and is written as such. No secret has these hashes.
    pub const ABSENT: Self = Self::Hashes([0; 64]);
}

/// One row of a logins file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoginRow {
    /// The session.
    pub session: SessionId,
    /// The firm that the session trades for.
    pub firm: FirmId,
    /// The column `secret` or, if that is empty, `secret_hash`.
    pub credential: Credential,
    /// The columns `roles` and `risk_group`.
    pub permissions: Permissions,
}

impl From<Login> for LoginRow {
    fn from(Login { session, firm, secret, permissions }: Login) -> Self {
        Self { session, firm, credential: Credential::Secret(secret), permissions }
    }
}

impl LoginRow {
    /// Returns `None` if the row has only a hash.
    pub fn get_login(&self) -> Option<Login> {
        let Credential::Secret(secret) = self.credential else { return None };
        Some(Login {
            session: self.session,
            firm: self.firm,
            secret,
            permissions: self.permissions,
        })
    }
}

/// Reads a CSV file with the columns `session` and `firm`, and optionally `roles`, `risk_group`, `secret` and
/// `secret_hash`. A row with neither of the last two takes the value of `get_default`, and is an error if that
/// returns `None`. If `firms` is given, it must have each row's firm.
pub fn read_login_rows(
    path: &Path,
    firms: Option<&[Firm]>,
    get_default: impl Fn(SessionId) -> Option<Credential>,
) -> Result<Vec<LoginRow>, ConfigError> {
    let firm_ids: Option<HashSet<_>> = firms.map(|all| all.iter().map(|firm| firm.id).collect());
    read_unique_rows(path, &COLUMNS, 2, |row| {
        let (session, firm) = (SessionId(row.parse_integer(0)?), FirmId(row.parse_integer(1)?));
        if firm_ids.as_ref().is_some_and(|ids| !ids.contains(&firm)) {
            return Err(row.create_error(format!("firm {firm} is not in the firms file")));
        }
        let credential = if row.is_empty(2) && !row.is_empty(3) {
            let create_error = |_| row.create_error("secret_hash must be 128 hexadecimal digits");
            Credential::Hashes(hex::FromHex::from_hex(row.get_text(3)?).map_err(create_error)?)
        } else {
            let default = row.is_empty(2).then(|| get_default(session)).flatten();
            default.map_or_else(|| row.parse_text(2).map(Credential::Secret), Ok)?
        };
        let permissions = Permissions {
            roles: if row.is_empty(4) { LoginRoles::ALL } else { row.parse_text(4)? },
            risk_group: RiskGroupId(if row.is_empty(5) { 0 } else { row.parse_integer(5)? }),
        };
        Ok((session, LoginRow { session, firm, credential, permissions }))
    })
}

/// Like [`read_login_rows`], for a file in which no row has only a hash.
pub fn read_logins(
    path: &Path,
    firms: &[Firm],
    create_secret: impl Fn() -> Option<Secret>,
) -> Result<Vec<Login>, ConfigError> {
    let convert_row = |row: &LoginRow| {
        let describe = || format!("session {} has a secret_hash but no secret", row.session);
        row.get_login().ok_or_else(|| ConfigError::new(path, describe()))
    };
    let get_default = |_| create_secret().map(Credential::Secret);
    read_login_rows(path, Some(firms), get_default)?.iter().map(convert_row).collect()
}

/// Returns the contents of a logins file. It has the columns after `secret` only if a row needs them.
pub fn format_login_rows(rows: &[LoginRow]) -> Vec<u8> {
    fn format_columns<const COUNT: usize>(rows: &[LoginRow], indexes: [usize; COUNT]) -> Vec<u8> {
        format_table(indexes.map(|index| COLUMNS[index]), rows, |row| {
            let mut values = format_row(row);
            indexes.map(|index| std::mem::take(&mut values[index]))
        })
    }
    let has_hashes = rows.iter().any(|row| row.get_login().is_none());
    match (has_hashes, rows.iter().any(|row| row.permissions != Permissions::default())) {
        (false, false) => format_columns(rows, [0, 1, 2]),
        (true, false) => format_columns(rows, [0, 1, 2, 3]),
        (false, true) => format_columns(rows, [0, 1, 2, 4, 5]),
        (true, true) => format_table(COLUMNS, rows, format_row),
    }
}

/// Writes `rows`, which start with those of the file, into the file and keeps its layout.
pub fn update_login_rows(path: &Path, rows: &[LoginRow]) -> Result<(), ConfigError> {
    update_table(path, COLUMNS, 2, rows, |row, _| format_row(row))
}

/// Removes each row of a logins file for which `is_removed` is true, and keeps its layout.
pub fn remove_login_rows(path: &Path, is_removed: &[bool]) -> Result<(), ConfigError> {
    remove_rows(path, &COLUMNS[..2], is_removed)
}

fn format_row(LoginRow { session, firm, credential, permissions }: &LoginRow) -> [String; 6] {
    let (secret, hashes) = match credential {
        Credential::Secret(secret) => (secret.expose_hex(), String::new()),
        &Credential::ABSENT => Default::default(),
        Credential::Hashes(hashes) => (String::new(), hex::encode(hashes)),
    };
    let Permissions { roles, risk_group } = *permissions;
    let roles = if roles == LoginRoles::ALL { String::new() } else { roles.to_string() };
    let risk_group =
        if risk_group == RiskGroupId::NONE { String::new() } else { risk_group.to_string() };
    [session.to_string(), firm.to_string(), secret, hashes, roles, risk_group]
}

impl ClusterConfig {
    /// Returns the path of the copy of the logins file that has only hashes, for nodes' machines.
    pub fn get_login_hashes_file(&self) -> PathBuf {
        self.login_hashes_file.clone()
    }

    /// Returns the logins file or, on a machine that has only that, its copy with hashes.
    pub fn select_logins_file(&self) -> PathBuf {
        let hashes_file = self.get_login_hashes_file();
        let has_only_hashes = !self.logins_file.exists() && hashes_file.exists();
        if has_only_hashes { hashes_file } else { self.logins_file.clone() }
    }

    /// Calls [`read_login_rows`] on the selected file, which must be private if it has secrets.
    pub fn load_login_rows(
        &self,
        firms: Option<&[Firm]>,
        get_default: impl Fn(SessionId) -> Option<Credential>,
    ) -> Result<Vec<LoginRow>, ConfigError> {
        let path = self.select_logins_file();
        let rows = read_login_rows(&path, firms, get_default)?;
        if rows.iter().any(|row| row.get_login().is_some()) {
            check_permissions(&path)?;
        }
        Ok(rows)
    }
}
