//! Fixed seeds and scripted scenarios.

mod planted_bugs;
mod scenarios;
mod seeds;
