//! Who may use the venue: the reference data and logins, and the member connection that the order
//! and feed ports authenticate against them.

mod addresses;
mod connection;
mod idle_timer;
mod logins;
mod reference;
mod stored_login;

pub use addresses::{AddressBook, MemberAddresses};
pub use connection::{
    Acceptor, Connection, Logout, authenticate, authenticate_with_table, check_credentials,
};
pub use idle_timer::IdleTimer;
pub use logins::{Grant, LOGIN_PAGE_COUNT, LoginRecord, LoginTable, Logins, SecretHashes};
pub use reference::{
    ACTIVATION_KEY, AffectedLogins, ChangeRequest, FirmLimits, FirmRecord, Importer, ListingRecord,
    MIRRORED_KEY_PREFIXES, MissingRow, PartitionChanges, PreparedChange, RecordKey, Reference,
    ReferenceChange, ReferenceError, ReferenceEvent, ReferenceRecord, StoredRecords,
    is_mirrored_key,
};
