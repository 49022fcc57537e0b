//! Adds evicted memory to the kernel's texts about a process. The formats are from proc_pid_statm(5) and its kin.
//!
//! A process's name and paths may be any bytes, so the texts are not strings.

use std::ops::Range;

use sk_manifest::{COUNTED_FIELDS, Counters};

use super::meter::Uncounted;
use crate::addresses::PAGE;

const PAGE_KIB: u64 = PAGE >> 10;
/// Places among the fields that follow the process's name in `stat`.
const STAT_STATE: usize = 0;
const STAT_RESIDENT: usize = 21;
/// The kernel no longer keeps `cnswap`, and always gives zero.
const STAT_UNUSED: usize = 34;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Statm,
    Stat,
    Status,
    SmapsRollup,
    Smaps,
    Pagemap,
    Io,
    Schedstat,
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Statm, Self::Stat, Self::Status, Self::SmapsRollup, Self::Smaps, Self::Pagemap];
    /// Those that programs also read for single threads.
    pub const OF_THREADS: [Self; 3] = [Self::Statm, Self::Stat, Self::Status];
    /// Those that have both sizes and counts, and so are covered for every rebuilt task, paged or not.
    pub const OF_THE_REBUILT: [Self; 2] = [Self::Stat, Self::Status];
    /// Those that have only counts, and are covered only for a rebuilt process.
    pub const TALLIES: [Self; 2] = [Self::Io, Self::Schedstat];

    pub fn name(self) -> &'static str {
        ["statm", "stat", "status", "smaps_rollup", "smaps", "pagemap", "io", "schedstat"][self as usize]
    }

    /// How much longer than at first its text is likely to get, if that is bounded.
    pub fn slack_bytes(self) -> Option<usize> {
        [Some(16), Some(40), Some(64), Some(16), None, None, Some(64), Some(16)][self as usize]
    }
}

fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits.trim_ascii()).ok()?.parse().ok()
}

/// Changes one field of `statm`, or one of those that follow the name in `stat`.
fn edit_field(text: &[u8], index: usize, edit: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let (name, rest) = text.split_at(text.iter().rposition(|&byte| byte == b')').map_or(0, |end| end + 2));
    let mut fields: Vec<_> = rest.split(|&byte| byte == b' ').map(<[u8]>::to_vec).collect();
    if let Some(field) = fields.get_mut(index) {
        *field = edit(field);
    }
    [name, &fields.join(&b' ')].concat()
}

fn add_to_field(text: &[u8], index: usize, amount: u64) -> Vec<u8> {
    edit_field(text, index, |field| number(field).unwrap_or(0).wrapping_add(amount).to_string().into())
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// Splits a line such as `Rss:     12 kB`.
fn parse_size(line: &[u8]) -> Option<(&[u8], u64)> {
    let (label, rest) = line.split_at(line.iter().position(|&byte| byte == b':')? + 1);
    Some((label, number(rest.strip_suffix(b" kB\n")?)?))
}

/// Appends the line with its size changed. The number stays aligned to the right, as far as it fits.
fn push_resized(out: &mut Vec<u8>, line: &[u8], resize: impl FnOnce(&[u8], u64) -> u64) {
    let Some((label, kib)) = parse_size(line) else { return out.extend(line) };
    let (start, width) = (label.len() + 1, line.len().saturating_sub(label.len() + 1 + " kB\n".len()));
    out.extend(&line[..start]);
    out.extend(format!("{:>width$} kB\n", resize(label, kib)).bytes());
}

pub fn statm(text: &[u8], whole: Uncounted) -> Vec<u8> {
    add_to_field(&add_to_field(text, 1, whole.pages()), 2, whole.shared.evicted)
}

pub fn stat(text: &[u8], whole: Uncounted) -> Vec<u8> {
    add_to_field(text, STAT_RESIDENT, whole.pages())
}

/// See [`super::counters`]. The state is the third field of `stat`.
pub fn add_offsets(kind: Kind, text: Vec<u8>, offsets: Counters) -> Vec<u8> {
    let add_to_lines = |is_counted: fn(&[u8]) -> bool| {
        let mut offsets = offsets.into_iter();
        let mut edit = |line: &[u8]| {
            let start = line
                .trim_ascii_end()
                .iter()
                .rposition(u8::is_ascii_whitespace)
                .filter(|_| is_counted(line))?
                + 1;
            let sum = number(&line[start..])?.wrapping_add(offsets.next()?);
            Some([&line[..start], format!("{sum}\n").as_bytes()].concat())
        };
        lines(&text).flat_map(|line| edit(line).unwrap_or_else(|| line.into())).collect()
    };
    match kind {
        _ if offsets == Counters::default() => text,
        Kind::Stat => (COUNTED_FIELDS.into_iter().zip(offsets).filter(|&(_, offset)| offset != 0))
            .fold(text, |text, (field, offset)| add_to_field(&text, STAT_STATE + field - 3, offset)),
        Kind::Status => {
            add_to_lines(|line| line.strip_prefix(b"non").unwrap_or(line).starts_with(b"voluntary"))
        }
        Kind::Io => add_to_lines(|_| true),
        Kind::Schedstat => {
            let sums =
                numbers(&text).zip(offsets).map(|(count, offset)| count.wrapping_add(offset).to_string());
            (Vec::from_iter(sums).join(" ") + "\n").into()
        }
        _ => text,
    }
}

pub fn numbers(text: &[u8]) -> impl Iterator<Item = u64> {
    text.split(u8::is_ascii_whitespace).filter_map(number)
}

/// `peak_of` is given the bytes that the kernel counts as resident.
pub fn status(text: &[u8], whole: Uncounted, peak_of: impl FnOnce(u64) -> u64) -> Vec<u8> {
    let resident = lines(text).filter_map(parse_size).find(|(label, _)| *label == b"VmRSS:");
    let peak_kib = resident.map_or(0, |(_, kib)| peak_of(kib << 10) >> 10);
    let mut out = Vec::new();
    for line in lines(text) {
        push_resized(&mut out, line, |label, kib| match label {
            b"VmRSS:" => kib + whole.pages() * PAGE_KIB,
            b"RssAnon:" => kib + whole.private.evicted * PAGE_KIB,
            b"RssShmem:" => kib + whole.shared.evicted * PAGE_KIB,
            b"VmHWM:" => kib.max(peak_kib),
            _ => kib,
        });
    }
    out
}

/// Also for `smaps_rollup`, which looks like one mapping of all addresses.
pub fn smaps(text: &[u8], footprint_of: impl Fn(&Range<u64>) -> Uncounted) -> Vec<u8> {
    let (mut out, mut mapping) = (Vec::with_capacity(text.len()), Uncounted::default());
    for line in lines(text) {
        if let Some(addresses) = parse_addresses(line) {
            mapping = footprint_of(&addresses);
        }
        let Uncounted { private, shared } = mapping;
        push_resized(&mut out, line, |label, kib| {
            kib + PAGE_KIB
                * match label {
                    b"Rss:" | b"Referenced:" => mapping.pages(),
                    b"Anonymous:" => private.evicted,
                    b"Pss:" | b"Pss_Dirty:" => private.proportional + shared.proportional,
                    b"Pss_Anon:" => private.proportional,
                    b"Pss_Shmem:" => shared.proportional,
                    b"Shared_Dirty:" => private.shared + shared.shared,
                    b"Private_Dirty:" => mapping.pages() - private.shared - shared.shared,
                    _ => 0,
                }
        });
    }
    out
}

fn parse_addresses(line: &[u8]) -> Option<Range<u64>> {
    let (start, end) = str::from_utf8(line.split(|&byte| byte == b' ').next()?).ok()?.split_once('-')?;
    Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
}

/// A thread that reads its own state is running, though the kernel sees it wait for us.
pub fn show_running(kind: Kind, text: Vec<u8>) -> Vec<u8> {
    match kind {
        Kind::Stat => edit_field(&text, STAT_STATE, |_| b"R".into()),
        Kind::Status => {
            let show = |line: &'_ [u8]| line.starts_with(b"State:").then_some(&b"State:\tR (running)\n"[..]);
            lines(&text).flat_map(|line| show(line).unwrap_or(line)).copied().collect()
        }
        _ => text,
    }
}

/// Makes the text `bytes` longer, where no parser minds: with zeros before a zero, or with spaces beside a number.
pub fn pad(kind: Kind, mut text: Vec<u8>, bytes: usize) -> Vec<u8> {
    let zeros = |field: &[u8]| [&vec![b'0'; bytes], field].concat();
    match kind {
        Kind::Statm => edit_field(&text, 6, zeros),
        Kind::Stat => edit_field(&text, STAT_UNUSED, zeros),
        Kind::Io | Kind::Schedstat => [text.trim_ascii_end(), &vec![b' '; bytes], b"\n"].concat(),
        _ => {
            // The last size is one that programs seldom look for.
            let last = text.windows(4).rposition(|end| end == b" kB\n");
            let digits = last.and_then(|end| text[..end].iter().rposition(u8::is_ascii_whitespace));
            digits.into_iter().for_each(|at| drop(text.splice(at + 1..at + 1, vec![b' '; bytes])));
            text
        }
    }
}

#[cfg(test)]
mod tests {
    use sk_pager::Footprint;

    use super::*;

    const FOOTPRINT: Uncounted = Uncounted {
        private: Footprint { cached: 1, evicted: 1000, shared: 400, proportional: 800 },
        shared: Footprint { cached: 0, evicted: 0, shared: 0, proportional: 0 },
    };

    #[test]
    fn evicted_pages_are_added_whatever_a_process_is_called() {
        let fields =
            |resident, unused| format!("S{} {resident}{} {unused} 17\n", " 1".repeat(20), " 2".repeat(12));
        let text = |resident, unused| [&b"7 (a) \xff 1) "[..], fields(resident, unused).as_bytes()].concat();
        assert_eq!(pad(Kind::Stat, stat(&text(5, "0"), FOOTPRINT), 2), text(1005, "000"));
        assert_eq!(pad(Kind::Statm, statm(b"9 5 1 1 0 3 0\n", FOOTPRINT), 1), b"9 1005 1 1 0 3 00\n");
        let text = b"Name:\t12 kB\nVmHWM:\t      40 kB\nVmRSS:\t      20 kB\nThreads:\t1\n";
        assert_eq!(
            pad(Kind::Status, status(text, FOOTPRINT, |resident| resident * 300), 2),
            b"Name:\t12 kB\nVmHWM:\t    6000 kB\nVmRSS:\t      4020 kB\nThreads:\t1\n"
        );
    }

    #[test]
    fn each_mapping_gets_its_own_evicted_pages() {
        let text = |rss, pss, private| {
            format!(
                "1000-2000 r--p 0 0:0 0 /a: 1 kB\nRss:      4 kB\n\
                 5000-9000 rw-p 0 0:0 0\nRss: {rss:>6} kB\nPss: {pss:>6} kB\nPrivate_Dirty: {private:>6} kB\n"
            )
        };
        let footprint_of =
            |at: &Range<u64>| if *at == (0x5000..0x9000) { FOOTPRINT } else { Uncounted::default() };
        assert_eq!(smaps(text(8, 8, 8).as_bytes(), footprint_of), text(4008, 3208, 2408).as_bytes());
    }
}
