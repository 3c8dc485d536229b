//! Fixed seeds and scripted scenarios.

mod administration;
mod allowances;
mod control_log;
mod data_loss;
mod disconnect;
mod feed_thread;
mod fix;
mod gateway_moves;
mod generations;
mod handover;
mod live_market;
mod logins;
mod market_data;
mod protection;
mod rare_faults;
mod readiness;
mod reference;
mod regressions;
mod retention;
mod scale;
mod scenarios;
mod seeds;
mod stale_feed;
mod stalls;
mod storage;
mod trading_day;
