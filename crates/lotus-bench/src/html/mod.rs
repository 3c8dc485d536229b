//! The report as one HTML page without scripts or external assets.

mod chart;

use crate::report::{BenchReport, format_number};
use crate::statistics::{Counts, IntervalReport, Summary};
use anyhow::Result;
use chart::{Chart, SERIES_COLORS, Series};
use maud::{DOCTYPE, Markup, PreEscaped, html};

impl BenchReport {
    /// Returns a self-contained page with plots, which shows `command_line` as its origin.
    pub fn render_html(&self, command_line: &str) -> Result<String> {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "Lotus Exchange benchmark" }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    h1 { "Lotus Exchange benchmark" }
                    pre { (command_line) }
                    (self.render_verdict())
                    (self.render_requests())
                    (self.render_faults())
                    @for chart in self.create_charts() { (self.render_chart(&chart)?) }
                    (self.render_details())
                }
            }
        };
        Ok(page.into_string())
    }

    fn render_verdict(&self) -> Markup {
        html! {
            @if !self.violations.is_empty() {
                p.verdict.failed { "The history has " (self.violations.len()) " violations." }
                pre { (self.violations.join("\n")) }
            } @else if let Some(count) = self.journaled_requests {
                p.verdict.passed { "No violations in " (count) " journaled requests." }
            } @else {
                p.verdict { "The history is recorded but not checked; run lotus journal check." }
            }
        }
    }

    fn render_requests(&self) -> Markup {
        let render_row = |name: &str, summary: &Summary| {
            let Counts { offered, accepted, rejected, refused, unanswered, missed } =
                summary.counts;
            html! {
                tr {
                    td { (name) }
                    @for count in [offered, accepted, rejected, refused, unanswered, missed] {
                        td { (count) }
                    }
                    @for latency in [summary.p50_ms, summary.p99_ms, summary.p999_ms] {
                        td { (format_number(latency)) }
                    }
                }
            }
        };
        html! {
            h2 { "Requests" }
            p { "Refused and unanswered requests are infinitely slow. Such a percentile shows as -." }
            table {
                tr {
                    th {} th { "Offered" } th { "Accepted" } th { "Rejected" } th { "Refused" }
                    th { "Unanswered" } th { "Missed" }
                    th { "p50, ms" } th { "p99, ms" } th { "p99.9, ms" }
                }
                (render_row("All", &self.requests.all))
                @for (subset, summary) in &self.requests.subsets {
                    (render_row(&format!("{subset:?}"), summary))
                }
            }
        }
    }

    fn render_faults(&self) -> Markup {
        html! {
            @if !self.faults.is_empty() {
                h2 { "Faults" }
                table {
                    tr { th {} th { "Nodes" } th { "Start, s" } th { "Outage, ms" } }
                    @for (index, fault) in self.faults.iter().enumerate() {
                        tr {
                            td { "Fault " (index + 1) ": " code { (fault.spec) } }
                            td { (format!("{:?}", fault.nodes)) }
                            td { (fault.start_seconds) }
                            td { (format_number(fault.outage_ms)) }
                        }
                    }
                }
            }
        }
    }

    fn create_charts(&self) -> [Chart; 3] {
        let create_series = |name, get_value: &dyn Fn(&IntervalReport) -> Option<f64>| {
            let create_point = |row: &IntervalReport| (row.start_seconds, get_value(row));
            Series { name, points: self.timeline.iter().map(create_point).collect() }
        };
        let interval_seconds = self.get_end_seconds() / self.timeline.len() as f64;
        let compute_rate = |count: u64| Some(count as f64 / interval_seconds);
        let memory = self.seconds.iter().zip(0..).map(|(row, x)| (f64::from(x), row.max_rss_mb));
        [
            Chart {
                title: "Acknowledgement latency, ms",
                note: "By scheduled time. A gap is an infinite percentile, or no requests.",
                is_logarithmic: true,
                series: vec![
                    create_series("p50", &|row| row.requests.p50_ms),
                    create_series("p99 of answered requests", &|row| row.answered_p99_ms),
                    create_series("p99", &|row| row.requests.p99_ms),
                ],
            },
            Chart {
                title: "Requests per second",
                note: "By scheduled time and outcome.",
                is_logarithmic: false,
                series: vec![
                    create_series("accepted", &|row| compute_rate(row.requests.counts.accepted)),
                    create_series("rejected", &|row| compute_rate(row.requests.counts.rejected)),
                    create_series("refused", &|row| compute_rate(row.requests.counts.refused)),
                    create_series("unanswered", &|row| {
                        compute_rate(row.requests.counts.unanswered)
                    }),
                ],
            },
            Chart {
                title: "Resident memory, MB",
                note: "Sampled each second, for nodes on the benchmark's machine.",
                is_logarithmic: false,
                series: vec![Series { name: "largest node", points: memory.collect() }],
            },
        ]
    }

    /// Returns the end of the timeline's last interval, which is positive even for an empty load.
    fn get_end_seconds(&self) -> f64 {
        let last_start = self.timeline.last().map_or(0.0, |row| row.start_seconds);
        let interval_count = self.timeline.len() as f64;
        (last_start * interval_count / (interval_count - 1.0)).max(1e-3)
    }

    fn render_chart(&self, chart: &Chart) -> Result<Markup> {
        let fault_seconds: Vec<_> = self.faults.iter().map(|fault| fault.start_seconds).collect();
        Ok(html! {
            h2 { (chart.title) }
            p { (chart.note) }
            p.legend {
                @for (series, color) in chart.series.iter().zip(SERIES_COLORS) {
                    span style={ "border-color: rgb" (format!("{:?}", (color.0, color.1, color.2))) } {
                        (series.name)
                    }
                }
            }
            (PreEscaped(chart.render_svg(self.get_end_seconds(), &fault_seconds)?))
        })
    }

    fn render_details(&self) -> Markup {
        let requests = &self.requests;
        let figures = [
            ("Cancel p99, ms", requests.cancel_p99_ms),
            ("Feed p99, ms", requests.feed_p99_ms),
            ("Accepted order p99, ms", requests.accepted_p99_ms),
            ("First response p99, ms", requests.response_p99_ms),
            ("Generator lag p99, ms", requests.generator_lag_p99_ms),
            ("Catch-up, s", self.catch_up_seconds),
        ];
        html! {
            h2 { "Details" }
            table {
                @for (name, value) in figures { tr { td { (name) } td { (format_number(value)) } } }
                tr { td { "Leader changes" } td { (self.leader_changes) } }
                @for (reason, count) in &requests.refusals {
                    tr { td { (format!("Refused: {reason:?}")) } td { (count) } }
                }
            }
        }
    }
}
