//! Member library of Lotus Exchange.
