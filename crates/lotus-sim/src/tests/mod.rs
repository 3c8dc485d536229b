//! Fixed seeds and scripted scenarios.

mod planted_bugs;
mod regressions;
mod scenarios;
mod seeds;
