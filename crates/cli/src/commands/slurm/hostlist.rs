//! Slurm's lists of host names, such as `n[08-11],rack[1-2]-gpu[1,3]`. Scripts also spell out lists that name no node of ours.

use anyhow::{Context, Result, ensure};

const NAMES_MAX: usize = 1 << 20;

/// In the list's order, with any repeats.
pub fn expand(list: &str) -> Result<Vec<String>> {
    let (mut names, mut is_in_brackets) = (Vec::new(), false);
    let separates = |letter: char| {
        is_in_brackets = letter == '[' || (is_in_brackets && letter != ']');
        !is_in_brackets && (letter == ',' || letter.is_whitespace())
    };
    for pattern in list.split(separates).filter(|pattern| !pattern.is_empty()) {
        names.extend(expand_one(pattern, NAMES_MAX - names.len()).with_context(|| format!("`{pattern}`"))?);
    }
    Ok(names)
}

/// The inverse of [`expand`]. Only neighbours are joined.
pub fn compress(names: &[String], is_sorted: bool) -> String {
    let mut split: Vec<_> = names.iter().map(|name| split_number(name)).collect();
    if is_sorted {
        split.sort_by_key(|&(stem, digits)| (stem, digits.len(), digits));
    }
    let follows = |(_, last): &(_, &str), (_, next): &(_, &str)| {
        last.parse::<u64>().is_ok_and(|number| format!("{:0width$}", number + 1, width = last.len()) == *next)
    };
    let range = |run: &[(&str, &str)]| match run {
        [first, .., last] => format!("{}-{}", first.1, last.1),
        _ => run[0].1.into(),
    };
    let groups =
        split.chunk_by(|a, b| a.0 == b.0 && !a.1.is_empty() && !b.1.is_empty()).map(|group| match group {
            [(stem, digits)] => format!("{stem}{digits}"),
            _ => format!("{}[{}]", group[0].0, Vec::from_iter(group.chunk_by(follows).map(range)).join(",")),
        });
    Vec::from_iter(groups).join(",")
}

/// A number that is too long to count with stays in the stem.
fn split_number(name: &str) -> (&str, &str) {
    let stem = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
    if name.len() - stem.len() > 18 { (name, "") } else { name.split_at(stem.len()) }
}

fn expand_one(pattern: &str, room: usize) -> Result<Vec<String>> {
    ensure!(room > 0, "the list has too many names");
    let (mut names, mut rest) = (vec![String::new()], pattern);
    while let Some((text, after)) = rest.split_once('[') {
        let ranges;
        (ranges, rest) = after.split_once(']').context("a ] is missing")?;
        let numbers = numbers_in(ranges, room / names.len())?;
        names =
            names.iter().flat_map(|name| numbers.iter().map(move |it| format!("{name}{text}{it}"))).collect();
    }
    Ok(names.into_iter().map(|name| name + rest).collect())
}

/// Each is as wide as the first of its range.
fn numbers_in(ranges: &str, room: usize) -> Result<Vec<String>> {
    let mut numbers = Vec::new();
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let bounds =
            first.parse::<u64>().ok().zip(last.parse::<u64>().ok()).filter(|(low, high)| low <= high);
        let (low, high) = bounds.with_context(|| format!("`{range}` is no range of numbers"))?;
        ensure!(high - low < (room - numbers.len()) as u64, "the list has too many names");
        numbers.extend((low..=high).map(|number| format!("{number:0width$}", width = first.len().min(64))));
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compressed_list_spells_out_the_same_names() {
        for (list, short, sorted) in [
            ("tux2,tux1,tux2", "tux[2,1-2]", "tux[1-2,2]"),
            ("n09,n10,n9,n10,n,n,a1", "n[09-10,9-10],n,n,a1", "a1,n,n,n[9,09-10,10]"),
        ] {
            let names = expand(list).unwrap();
            assert_eq!([compress(&names, false), compress(&names, true)], [short, sorted]);
            assert_eq!(expand(short).unwrap(), names);
        }
    }

    #[test]
    fn lists_of_any_names_are_spelled_out_as_under_slurm() {
        let spelled = |list| expand(list).map(|names| names.join(" ")).ok();
        assert_eq!(spelled("n[08-10,3],login").unwrap(), "n08 n09 n10 n3 login");
        assert_eq!(spelled("r[1-2]g[1,3].lab a a").unwrap(), "r1g1.lab r1g3.lab r2g1.lab r2g3.lab a a");
        assert!(
            ["n[1", "n[2-1]", "n[]", "n[1-2000]m[1-2000]"].into_iter().all(|list| spelled(list).is_none())
        );
    }
}
