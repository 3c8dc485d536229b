//! Line charts over the time of the load, as SVG.

use anyhow::Result;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

const SIZE: (u32, u32) = (1000, 280);
const GRID_COLOR: RGBColor = RGBColor(228, 231, 235);
const AXIS_COLOR: RGBColor = RGBColor(90, 98, 110);
/// From the Okabe-Ito palette, which stays distinct under color blindness.
pub const SERIES_COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(204, 121, 167), RGBColor(0, 158, 115)];

pub struct Chart {
    pub title: &'static str,
    pub note: &'static str,
    pub is_logarithmic: bool,
    pub series: Vec<Series>,
}

pub struct Series {
    pub name: &'static str,
    /// Seconds and a value. `None` is a gap in the line.
    pub points: Vec<(f64, Option<f64>)>,
}

impl Chart {
    /// Marks and numbers each of `fault_seconds` with a vertical line.
    pub fn render_svg(&self, end_seconds: f64, fault_seconds: &[f64]) -> Result<String> {
        let points = self.series.iter().flat_map(|series| &series.points);
        let values = points.filter_map(|point| point.1).filter(|value| *value > 0.0);
        let (min, max) =
            values.fold((1_f64, 1_f64), |(min, max), value| (min.min(value), max.max(value)));
        if self.is_logarithmic {
            let [bottom, top] =
                [min.log10().floor(), max.log10().floor() + 1.0].map(|power| 10_f64.powf(power));
            self.draw_lines((bottom..top).log_scale(), end_seconds, fault_seconds)
        } else {
            self.draw_lines(0.0..max * 1.1, end_seconds, fault_seconds)
        }
    }

    fn draw_lines(
        &self,
        y_axis: impl AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
        end_seconds: f64,
        fault_seconds: &[f64],
    ) -> Result<String> {
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
            let mut chart = ChartBuilder::on(&area)
                .margin(12)
                .margin_right(24)
                .x_label_area_size(24)
                .y_label_area_size(64)
                .build_cartesian_2d(0.0..end_seconds, y_axis)?;
            let font = ("sans-serif", 16).into_font().color(&AXIS_COLOR);
            let format_label = |value: &f64| ((value * 1e3).round() / 1e3).to_string();
            chart
                .configure_mesh()
                .x_max_light_lines(0)
                .y_max_light_lines(if self.is_logarithmic { 10 } else { 0 })
                .light_line_style(GRID_COLOR.mix(0.6))
                .bold_line_style(GRID_COLOR)
                .axis_style(AXIS_COLOR)
                .label_style(font.clone())
                .y_labels(6)
                .x_label_formatter(&|seconds| format_label(seconds) + " s")
                .y_label_formatter(&format_label)
                .draw()?;
            let y_range = chart.y_range();
            for (&seconds, number) in fault_seconds.iter().zip(1..) {
                let ends = [(seconds, y_range.start), (seconds, y_range.end)];
                chart.draw_series(DashedLineSeries::new(ends, 4, 4, AXIS_COLOR.into()))?;
                let label = Text::new(format!("fault {number}"), (4, -10), font.clone());
                chart.draw_series([EmptyElement::at(ends[1]) + label])?;
            }
            for (series, color) in self.series.iter().zip(SERIES_COLORS) {
                for segment in series.points.split(|point| point.1.is_none()) {
                    let points = segment.iter().filter_map(|&(x, y)| Some((x, y?)));
                    let line = LineSeries::new(points, color.filled().stroke_width(2));
                    chart.draw_series(line.point_size(if segment.len() == 1 { 2 } else { 0 }))?;
                }
            }
            area.present()?;
        }
        Ok(svg)
    }
}
