//! A self-contained HTML report: inline SVG charts and tables, with no script and no external asset.
//!
//! Invariant: all text from a scenario or a replica is escaped.

use super::{
    Figures, Report,
    text::{Table, create_tables, create_verdict_lines},
};
use crate::measurements::RunKind;

/// The class and the width of each rendering of a chart. The screen's width selects one, so that no text shrinks much.
const LAYOUTS: [(&str, f64); 3] = [("narrow", 360.0), ("medium", 640.0), ("wide", 1040.0)];
const HEIGHT: f64 = 240.0;
const LEFT: f64 = 64.0;
const RIGHT_MARGIN: f64 = 16.0;
const MIN_TIME_TICK_SPACING: f64 = 45.0;
const TOP: f64 = 40.0;
const BOTTOM: f64 = HEIGHT - 26.0;
/// Marks that start closer than this get their numbers on different rows.
const MARK_SPACING: f64 = 16.0;
const MARK_ROW_COUNT: usize = 3;
const MARK_COLOR: &str = "light-dark(#9a4a00,#ffb15c)";
/// A table that is wider than the screen scrolls, instead of shrinking its text.
const STYLE: &str = ":root{color-scheme:light dark;--line:light-dark(#e3e7ec,#333b46)}\
body{font:14px system-ui,sans-serif;color:light-dark(#1c2430,#e4e8ee);background:light-dark(#fff,#11151a);\
max-width:1040px;margin:24px auto;padding:0 16px}h1,p{overflow-wrap:anywhere}.scroller{overflow-x:auto}\
h2{font-size:16px;margin:26px 0 4px}h2 small{font-weight:400;color:light-dark(#5b6675,#9aa5b3)}\
svg{width:100%;font-size:12px;fill:currentColor}@media(width>=600px){.narrow{display:none}}\
@media(width<600px),(width>=960px){.medium{display:none}}@media(width<960px){.wide{display:none}}\
table{border-collapse:collapse;width:100%}td,th{padding:3px 10px 3px 0;border-bottom:1px solid var(--line);text-align:left}\
.number{text-align:right;font-variant-numeric:tabular-nums}\
.verdict{padding:8px 14px;border-radius:6px;background:light-dark(#e3f4e6,#14301d)}\
.verdict.failed{background:light-dark(#fde7e5,#3d1a1a)}.verdict p{margin:4px 0}.verdict p:last-child{font-weight:600}";

struct Chart {
    title: &'static str,
    note: &'static str,
    is_logarithmic: bool,
    get_value: fn(&Figures) -> f64,
    get_dashed_value: Option<fn(&Figures) -> f64>,
    /// Whether each run's overall value is drawn too, as the table states it.
    shows_overall_value: bool,
}

const CHARTS: [Chart; 4] = [
    Chart {
        title: "Latency, ms",
        note: "p99, and p50 dashed, by scheduled time; the top edge means never saved",
        is_logarithmic: true,
        get_value: |figures| figures.p99_ms,
        get_dashed_value: Some(|figures| figures.p50_ms),
        shows_overall_value: false,
    },
    Chart {
        title: "Throughput, messages/s",
        note: "saved, and offered dashed",
        is_logarithmic: false,
        get_value: |figures| figures.saved_per_s,
        get_dashed_value: Some(|figures| figures.offered_per_s),
        shows_overall_value: false,
    },
    Chart {
        title: "Memory, MiB",
        note: "resident set of the largest honest replica; dotted, its peak since the start, which the table states",
        is_logarithmic: false,
        get_value: |figures| figures.peak_rss_bytes as f64 / f64::from(1 << 20),
        get_dashed_value: None,
        shows_overall_value: true,
    },
    Chart {
        title: "CPU, cores",
        note: "mean per honest replica",
        is_logarithmic: false,
        get_value: |figures| figures.cpu_cores_per_replica,
        get_dashed_value: None,
        shows_overall_value: false,
    },
];

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

fn get_color(kind: RunKind) -> &'static str {
    match kind {
        RunKind::Baseline => "light-dark(#1f6feb,#6cb0ff)",
        RunKind::Attack => "light-dark(#d1242f,#ff8585)",
        RunKind::Control => "light-dark(#8a6d00,#e0c040)",
    }
}

/// Returns the numbers 1, 2 and 5 times a power of ten, in ascending order.
fn iter_round_values() -> impl DoubleEndedIterator<Item = f64> {
    (-3..13).flat_map(|exponent| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(exponent)))
}

/// Returns at most `max_step_count` round steps from 0 to at least `maximum`.
fn create_linear_ticks(maximum: f64, max_step_count: f64) -> Vec<f64> {
    let step = iter_round_values().find(|step| step * max_step_count >= maximum).unwrap_or(maximum);
    (0..=(maximum / step).ceil().max(1.0) as u32).map(|index| f64::from(index) * step).collect()
}

/// Returns each fault, overload, strategy and sanction as its label, start and end, in the order of the starts.
fn list_marks(report: &Report) -> Vec<(String, f64, f64)> {
    let disturbances = report.runs.values().take(1).flat_map(|run| &run.groups[run.worst_group].disturbances);
    let strategies =
        report.scenario.get_strategies().iter().filter(|_| report.runs.contains_key(&RunKind::Attack));
    let duration_s = report.scenario.duration_s;
    let sanctions = report.runs.iter().flat_map(|(kind, run)| {
        let group = &run.groups[run.worst_group];
        group.sanction_seconds.iter().filter_map(move |(replica, &second)| {
            let state = format!("{:?}", group.sanctions.get(replica)?).to_lowercase();
            Some((
                format!("{kind}: replica {replica} sanctioned, finally {state}"),
                second as f64,
                second as f64,
            ))
        })
    });
    let mut marks: Vec<_> = (disturbances
        .map(|disturbance| (disturbance.description.clone(), disturbance.start_s, disturbance.end_s)))
    .chain(strategies.map(|strategy| {
        (format!("attack: {}", strategy.name), strategy.start_s, strategy.end_s.unwrap_or(duration_s))
    }))
    .chain(sanctions)
    .collect();
    marks.sort_by(|left, right| left.1.total_cmp(&right.1));
    marks
}

/// A number that fits on no row is omitted; its mark keeps its tooltip.
fn render_marks(report: &Report, get_x: impl Fn(f64) -> f64) -> String {
    let (mut svg, mut row_ends) = (String::new(), [f64::MIN; MARK_ROW_COUNT]);
    for ((label, start_s, end_s), number) in list_marks(report).into_iter().zip(1..) {
        let (x, width) = (get_x(start_s), (get_x(end_s) - get_x(start_s)).max(1.5));
        svg += &format!(
            "<rect x='{x:.1}' y='{TOP}' width='{width:.1}' height='{}' fill='#f0883e' opacity='.25'><title>{}</title></rect>",
            BOTTOM - TOP,
            escape_text(&label),
        );
        if let Some(row) = row_ends.iter().position(|&end| end <= x) {
            row_ends[row] = x + MARK_SPACING;
            let y = TOP - 4.0 - 12.0 * row as f64;
            svg += &format!("<text x='{x:.1}' y='{y}' style='fill:{MARK_COLOR}'>{number}</text>");
        }
    }
    svg
}

fn render_chart(report: &Report, chart: &Chart, (class, width): (&str, f64)) -> String {
    let right = width - RIGHT_MARGIN;
    let accessors = [(Some(chart.get_value), "none"), (chart.get_dashed_value, "4 3")];
    let accessors = || accessors.into_iter().filter_map(|(accessor, dashes)| Some((accessor?, dashes)));
    let points = report.runs.values().flat_map(|run| &run.timeline);
    let values = points.flat_map(|point| accessors().map(|(get_value, _)| get_value(&point.figures)));
    let overall_values = (report.runs.iter().filter(|_| chart.shows_overall_value))
        .map(|(&kind, run)| (kind, (chart.get_value)(&run.figures)));
    let values = values.chain(overall_values.clone().map(|(_, value)| value));
    let (minimum, maximum) = (values.filter(|value| value.is_finite() && *value > 0.0))
        .fold((f64::MAX, 0.001f64), |(minimum, maximum), value| (minimum.min(value), maximum.max(value)));
    let ticks = if chart.is_logarithmic {
        let lowest = iter_round_values().rfind(|&value| value < minimum.min(maximum)).unwrap_or(0.0005);
        let highest = iter_round_values().find(|&value| value > maximum).unwrap_or(maximum);
        [lowest]
            .into_iter()
            .chain(iter_round_values().filter(|&value| value > lowest && value <= highest))
            .collect()
    } else {
        create_linear_ticks(maximum, 5.0)
    };
    let transform = |value: f64| if chart.is_logarithmic { value.ln() } else { value };
    let (low, high) = (transform(ticks[0]), transform(ticks[ticks.len() - 1]));
    let get_y =
        |value: f64| BOTTOM - (BOTTOM - TOP) * ((transform(value) - low) / (high - low)).clamp(0.0, 1.0);
    let duration_s = report.scenario.duration_s;
    let get_x = |time_s: f64| LEFT + (right - LEFT) * (time_s / duration_s).min(1.0);

    let mut svg = render_marks(report, get_x);
    for &tick in &ticks {
        let (y, label) = (get_y(tick), (tick * 1000.0).round() / 1000.0);
        svg += &format!(
            "<path d='M{LEFT} {y:.1}H{right}' style='stroke:var(--line)'/><text x='{}' y='{:.1}' text-anchor='end'>{label}</text>",
            LEFT - 6.0,
            y + 4.0
        );
    }
    let max_step_count = ((right - LEFT) / MIN_TIME_TICK_SPACING).min(12.0);
    for tick_s in
        create_linear_ticks(duration_s, max_step_count).into_iter().filter(|&tick_s| tick_s <= duration_s)
    {
        svg += &format!(
            "<text x='{:.1}' y='{}' text-anchor='middle'>{tick_s} s</text>",
            get_x(tick_s),
            BOTTOM + 16.0
        );
    }
    for ((&kind, run), (get_value, dashes)) in
        report.runs.iter().flat_map(|run| accessors().map(move |accessor| (run, accessor)))
    {
        let points = run.timeline.iter().map(|point| {
            let time_s = (point.interval.start_s + point.interval.end_s) as f64 / 2.0;
            format!("{:.1},{:.1} ", get_x(time_s), get_y(get_value(&point.figures)))
        });
        svg += &format!(
            "<polyline points='{}' fill='none' style='stroke:{}' stroke-width='1.5' stroke-dasharray='{dashes}'/>",
            points.collect::<String>(),
            get_color(kind)
        );
    }
    for (kind, value) in overall_values {
        let (y, color) = (get_y(value), get_color(kind));
        svg += &format!("<path d='M{LEFT} {y:.1}H{right}' style='stroke:{color}' stroke-dasharray='1 3'/>");
    }
    format!("<svg class='{class}' viewBox='0 0 {width} {HEIGHT}' role='img'>{svg}</svg>")
}

fn render_table(table: &Table) -> String {
    let render_row = |tag: &str, cells: &mut dyn Iterator<Item = &str>| {
        let cells = cells.enumerate().map(|(column, cell)| {
            let class = if column < table.text_column_count { "" } else { " class='number'" };
            format!("<{tag}{class}>{}</{tag}>", escape_text(cell))
        });
        format!("<tr>{}</tr>", cells.collect::<String>())
    };
    let rows: String =
        table.rows.iter().map(|row| render_row("td", &mut row.iter().map(String::as_str))).collect();
    format!(
        "<h2>{} <small>{}</small></h2><div class='scroller'><table>{}{rows}</table></div>",
        table.title,
        table.note,
        render_row("th", &mut table.headers.iter().copied())
    )
}

pub fn render_html(report: &Report) -> String {
    let (name, description) = (escape_text(&report.scenario.name), escape_text(&report.scenario.description));
    let class = if report.violations.is_empty() && report.is_valid() { "verdict" } else { "verdict failed" };
    let verdict: String =
        create_verdict_lines(report).iter().map(|line| format!("<p>{}</p>", escape_text(line))).collect();
    let runs = report
        .runs
        .keys()
        .map(|&kind| format!("<b style='color:{}'>&#9473; {kind}</b> &nbsp; ", get_color(kind)));
    let marks = (list_marks(report).into_iter().enumerate()).map(|(index, (label, ..))| {
        format!("<b style='color:{MARK_COLOR}'>{}</b>&nbsp;{} &nbsp; ", index + 1, escape_text(&label))
    });
    let legend: String = runs.chain(marks).collect();
    let render_section = |chart: &Chart| {
        let images = LAYOUTS.map(|layout| render_chart(report, chart, layout)).concat();
        format!("<h2>{} <small>{}</small></h2>{images}", chart.title, chart.note)
    };
    let charts: String = CHARTS.iter().map(render_section).collect();
    let tables: String = create_tables(report).iter().map(render_table).collect();
    format!(
        "<!doctype html><html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'>\
         <title>{name}: Stockade testbed</title><style>{STYLE}</style><h1>{name}</h1><p>{description}</p>\
         <div class='{class}'>{verdict}</div><p>{legend}</p>{charts}{tables}</html>\n"
    )
}
