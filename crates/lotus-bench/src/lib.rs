//! Workloads, load generator and fault schedules.
