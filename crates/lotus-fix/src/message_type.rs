//! Values of `MsgType`, under their names in the FIX 4.4 dictionary.

#![expect(missing_docs, reason = "the FIX specification defines each name")]

pub const HEARTBEAT: &str = "0";
pub const TEST_REQUEST: &str = "1";
pub const RESEND_REQUEST: &str = "2";
pub const REJECT: &str = "3";
pub const SEQUENCE_RESET: &str = "4";
pub const LOGOUT: &str = "5";
pub const EXECUTION_REPORT: &str = "8";
pub const ORDER_CANCEL_REJECT: &str = "9";
pub const LOGON: &str = "A";
pub const NEW_ORDER_SINGLE: &str = "D";
pub const ORDER_CANCEL_REQUEST: &str = "F";
pub const ORDER_CANCEL_REPLACE_REQUEST: &str = "G";
pub const ORDER_STATUS_REQUEST: &str = "H";
pub const NEWS: &str = "B";
pub const BUSINESS_MESSAGE_REJECT: &str = "j";
pub const ORDER_MASS_CANCEL_REQUEST: &str = "q";
pub const ORDER_MASS_CANCEL_REPORT: &str = "r";
pub const ORDER_MASS_STATUS_REQUEST: &str = "AF";
pub const MASS_QUOTE: &str = "i";
pub const MASS_QUOTE_ACKNOWLEDGEMENT: &str = "b";
pub const QUOTE_CANCEL: &str = "Z";
pub const QUOTE_STATUS_REQUEST: &str = "a";
pub const QUOTE_STATUS_REPORT: &str = "AI";
