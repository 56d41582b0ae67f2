//! The resource limits of a manifest, as directives of `systemd.resource-control` and `systemd.exec`.
//!
//! Invariant: only values that systemd applies are accepted, because it starts a unit without a limit that it cannot parse.

use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};

#[derive(Clone, Copy)]
enum Syntax {
    Cores,
    Count,
    CountOrShare,
    Nice,
    Quota,
    Size,
    Weight,
}

const DIRECTIVES: [(&str, Syntax); 12] = [
    ("AllowedCPUs", Syntax::Cores),
    ("CPUQuota", Syntax::Quota),
    ("CPUWeight", Syntax::Weight),
    ("IOWeight", Syntax::Weight),
    ("LimitNOFILE", Syntax::Count),
    ("MemoryHigh", Syntax::Size),
    ("MemoryLow", Syntax::Size),
    ("MemoryMax", Syntax::Size),
    ("MemoryMin", Syntax::Size),
    ("MemorySwapMax", Syntax::Size),
    ("Nice", Syntax::Nice),
    ("TasksMax", Syntax::CountOrShare),
];

/// systemd reads a number with a leading zero as octal.
fn is_integer_in(text: &str, range: RangeInclusive<i64>) -> bool {
    text.parse().is_ok_and(|number: i64| range.contains(&number) && number.to_string() == text)
}

fn is_percentage(text: &str, max_percent: i64) -> bool {
    text.strip_suffix('%').is_some_and(|number| is_integer_in(number, 1..=max_percent))
}

impl Syntax {
    /// Returns whether `text` has this syntax, and a description of the syntax.
    fn match_value(self, text: &str) -> (bool, &'static str) {
        let is_count = is_integer_in(text, 1..=u32::MAX.into()) || text == "infinity";
        match self {
            Self::Cores => {
                let is_range = |range: &str| {
                    let (first, last) = range.split_once('-').unwrap_or((range, range));
                    is_integer_in(first, 0..=8191)
                        && first.parse().is_ok_and(|first| is_integer_in(last, first..=8191))
                };
                (text.split([',', ' ']).all(is_range), "a list of cores such as \"0-3,6\"")
            }
            Self::Count => (is_count, "a positive integer or \"infinity\""),
            Self::CountOrShare => {
                (is_count || is_percentage(text, 100), "a positive integer, a percentage or \"infinity\"")
            }
            Self::Nice => (is_integer_in(text, -20..=19), "an integer from -20 to 19"),
            Self::Quota => {
                (is_percentage(text, 1_000_000), "a whole percentage of one core, such as \"150%\"")
            }
            Self::Size => {
                let is_size = match text.strip_suffix(['K', 'M', 'G', 'T']) {
                    Some(number) => is_integer_in(number, 1..=9_999_999),
                    None => is_integer_in(text, 0..=i64::MAX),
                };
                (
                    is_size || is_percentage(text, 100) || text == "infinity",
                    "a whole number of bytes with an optional K, M, G or T, a percentage or \"infinity\"",
                )
            }
            Self::Weight => (is_integer_in(text, 1..=10_000), "an integer from 1 to 10000"),
        }
    }
}

/// Returns one line per limit.
pub fn format_limits(limits: &toml::Table) -> anyhow::Result<String> {
    let format_limit = |(name, value): (&String, &toml::Value)| {
        let (_, syntax) = (DIRECTIVES.iter().find(|directive| directive.0 == name)).with_context(|| {
            format!("{name:?} is not one of {}", DIRECTIVES.map(|directive| directive.0).join(", "))
        })?;
        let text = match value {
            toml::Value::Integer(number) => number.to_string(),
            toml::Value::String(text) => text.clone(),
            _ => bail!("{name} = {value} is neither an integer nor a string"),
        };
        let (is_valid, description) = syntax.match_value(&text);
        ensure!(is_valid, "{name} = {text:?} is not {description}");
        ensure!(text != "0" || !["MemoryHigh", "MemoryMax"].contains(&&**name), "{name} must not be 0");
        Ok(format!("{name}={text}\n"))
    };
    limits.iter().map(format_limit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_values_that_systemd_would_ignore() {
        let format_line = |line: &str| format_limits(&line.parse().unwrap());
        for line in [
            "AllowedCPUs='0-3,6'",
            "CPUQuota='150%'",
            "MemoryMax='2G'",
            "MemorySwapMax=0",
            "Nice=-5",
            "TasksMax='9%'",
        ] {
            assert_eq!(format_line(line).unwrap(), line.replace('\'', "") + "\n");
        }
        for line in [
            "AllowedCPUs = '3-0'",
            "CPUQuota = 50",
            "CPUWeight = '010'",
            "MemoryMax = '2GB'",
            "MemoryMax = '2g'",
            "MemoryMax = 0",
            "MemoryMax = 1.5",
            "MemoryMax = \"1G\\nUser=root\"",
            "Nice = 99",
            "User = 'root'",
        ] {
            assert!(format_line(line).is_err(), "{line}");
        }
    }
}
