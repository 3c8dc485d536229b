//! Member wire formats of Lotus Exchange.
