//! Shows that the checker passes correct histories and that each rule fails on a planted fault.

mod history;
mod journal;
mod protection;
mod reference_book;
mod session;
mod subscriber;
mod trade_break;
mod trading_day;
