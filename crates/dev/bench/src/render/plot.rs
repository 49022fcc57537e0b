//! Slowdown against cache size as an SVG picture, with a small panel for each job.

use super::PERCENTAGES;

pub struct Line {
    pub name: &'static str,
    pub colour: &'static str,
    pub dashed: bool,
    pub points: Vec<Point>,
}

pub struct Point {
    pub job: &'static str,
    pub percent: u64,
    pub slowdown: f64,
    pub finished: bool,
}

const COLUMNS: usize = 3;
const PANEL: (f64, f64) = (300.0, 215.0);
/// The part of a panel that lies inside its axes.
const AREA: (f64, f64) = (245.0, 160.0);
const LEGEND_HEIGHT: f64 = 40.0;
const DOUBLINGS: i32 = 6;

pub fn draw(jobs: &[&str], lines: &[Line]) -> String {
    let width = PANEL.0 * COLUMNS as f64;
    let height = PANEL.1 * jobs.len().div_ceil(COLUMNS) as f64 + LEGEND_HEIGHT + 15.0;
    let mut svg = vec![
        format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="11">"#
        ),
        format!(r#"<rect width="{width}" height="{height}" fill="white"/>"#),
        text(
            width / 2.0,
            height - 8.0,
            "middle",
            "Median slowdown against cache size (% of the job's peak). A cross: killed, or stopped at the time limit.",
        ),
    ];
    for (number, line) in lines.iter().filter(|line| !line.points.is_empty()).enumerate() {
        let left = 45.0 + 140.0 * number as f64;
        svg.extend([
            stroke(line, &[(left, 18.0), (left + 28.0, 18.0)]),
            text(left + 34.0, 22.0, "start", line.name),
        ]);
    }
    for (number, job) in jobs.iter().enumerate() {
        let left = PANEL.0 * (number % COLUMNS) as f64 + 42.0;
        let top = PANEL.1 * (number / COLUMNS) as f64 + LEGEND_HEIGHT + 20.0;
        svg.push(format!(r#"<g transform="translate({left} {top})">"#));
        svg.extend(panel(job, lines));
        svg.push("</g>".into());
    }
    svg.join("\n") + "\n</svg>\n"
}

fn panel(job: &str, lines: &[Line]) -> Vec<String> {
    let x = |percent: u64| AREA.0 * percent as f64 / 130.0;
    let y = |slowdown: f64| AREA.1 * (1.0 - (slowdown.log2() / f64::from(DOUBLINGS)).clamp(-0.03, 1.0));
    let mut svg = vec![format!(r#"<text y="-8" font-size="13" font-weight="bold">{job}</text>"#)];
    for slowdown in (0..=DOUBLINGS).map(|doublings| 2f64.powi(doublings)) {
        svg.push(format!(r##"<path d="M0 {:.1}h{}" stroke="#e0e0e0"/>"##, y(slowdown), AREA.0));
        svg.push(text(-5.0, y(slowdown) + 4.0, "end", &format!("{slowdown}x")));
    }
    svg.extend(PERCENTAGES.map(|percent| text(x(percent), AREA.1 + 16.0, "middle", &percent.to_string())));
    for line in lines.iter().rev() {
        let (colour, points) = (line.colour, line.points.iter().filter(|point| point.job == job));
        let place = |point: &Point| (x(point.percent), y(point.slowdown));
        svg.push(stroke(line, &points.clone().filter(|point| point.finished).map(place).collect::<Vec<_>>()));
        svg.extend(points.map(|point| match (place(point), point.finished) {
            ((x, y), true) => format!(r#"<circle cx="{x:.1}" cy="{y:.1}" r="2.5" fill="{colour}"/>"#),
            ((x, y), false) => {
                format!(
                    r#"<path d="M{x:.1} {y:.1}m-4 -4l8 8m0 -8l-8 8" stroke="{colour}" stroke-width="1.5"/>"#
                )
            }
        }));
    }
    svg
}

fn stroke(line: &Line, places: &[(f64, f64)]) -> String {
    let points: String = places.iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
    let (colour, dashes) = (line.colour, if line.dashed { "4 3" } else { "none" });
    format!(
        r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2" stroke-dasharray="{dashes}"/>"#
    )
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{words}</text>"#)
}
