//! A batch script, and the options in its `#SBATCH` lines.

use std::ffi::OsString;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use sk_protocol::size::MIB;

/// The manager takes no more.
const SCRIPT_BYTES_MAX: u64 = MIB;
const BYTE_ORDER_MARKS: [&[u8]; 3] = [b"\xef\xbb\xbf", b"\xff\xfe", b"\xfe\xff"];
/// The second is an older spelling, which Slurm still reads.
const DIRECTIVES: [&[u8]; 2] = [b"#SBATCH", b"#SLURM"];
/// Slurm translates these from the languages of PBS and LSF.
const FOREIGN_DIRECTIVES: [&[u8]; 2] = [b"#PBS", b"#BSUB"];

pub struct Script(pub Bytes);

impl Script {
    pub fn load(path: &Path) -> Result<Self> {
        let context = || format!("cannot take {} as a script", path.display());
        Self::read(std::fs::File::open(path).with_context(context)?).with_context(context)
    }

    pub fn read(source: impl Read) -> Result<Self> {
        let mut text = Vec::new();
        source.take(SCRIPT_BYTES_MAX + 1).read_to_end(&mut text)?;
        ensure!(!text.trim_ascii().is_empty(), "it is empty");
        ensure!(!text.starts_with(b"\x7fELF"), "it is a program");
        ensure!(text.len() as u64 <= SCRIPT_BYTES_MAX, "it is over 1M long");
        ensure!(
            !BYTE_ORDER_MARKS.iter().any(|mark| text.starts_with(mark)),
            "it begins with a byte order mark; save it as UTF-8 without one"
        );
        let script = Self(text.into());
        let has_carriage_return = |line: &[u8]| line.contains(&b'\r');
        ensure!(
            !script.lines().take(1).chain(script.header()).any(has_carriage_return),
            "it has DOS line breaks; convert it with dos2unix"
        );
        Ok(script)
    }

    /// The words of the `#SBATCH` lines before the first command. As under Slurm, later ones are only comments.
    pub fn directives(&self) -> Result<Vec<OsString>> {
        let mut words = Vec::new();
        for line in self.header() {
            let Some(options) = options_in(line, &DIRECTIVES) else { continue };
            let complaint = || format!("a quote is left open in `{}`", String::from_utf8_lossy(line));
            words.extend(split_into_words(options).with_context(complaint)?);
        }
        Ok(words)
    }

    /// The first line that looks like a directive and is none, because it is indented or follows a command.
    pub fn stray_directive(&self) -> Option<String> {
        let indented = self.header().filter(|line| !line.starts_with(b"#"));
        let mut candidates = indented.chain(self.lines().skip(self.header().count()));
        let stray = candidates.find(|line| options_in(line.trim_ascii_start(), &DIRECTIVES).is_some());
        stray.map(|line| String::from_utf8_lossy(line).into())
    }

    /// The first directive for another batch system.
    pub fn foreign_directive(&self) -> Option<String> {
        let foreign = self.header().find(|line| options_in(line, &FOREIGN_DIRECTIVES).is_some());
        foreign.map(|line| String::from_utf8_lossy(line).into())
    }

    /// The blank lines and comments before the first command.
    fn header(&self) -> impl Iterator<Item = &[u8]> {
        self.lines().take_while(|line| line.trim_ascii_start().first().is_none_or(|&first| first == b'#'))
    }

    fn lines(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split(|&byte| byte == b'\n')
    }
}

/// What follows one of `markers`. An unusual space after the marker is passed on, so that it is refused and not ignored.
fn options_in<'a>(line: &'a [u8], markers: &[&[u8]]) -> Option<&'a [u8]> {
    let rest = markers.iter().find_map(|marker| line.strip_prefix(*marker))?;
    rest.first().is_some_and(|&next| b" \t-".contains(&next) || !next.is_ascii()).then_some(rest)
}

/// Splits as `sbatch` does, which is not as a shell does: a `#` starts a comment even within a word, and a backslash
/// escapes within either kind of quotes. Gives `None` if a quote is left open.
fn split_into_words(text: &[u8]) -> Option<Vec<OsString>> {
    let (mut words, mut word, mut open_quote) = (Vec::new(), None::<Vec<u8>>, None);
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        match (byte, open_quote) {
            (b'\\', _) => word.get_or_insert_default().extend(bytes.next()),
            (_, Some(quote)) if byte == quote => open_quote = None,
            (b'"' | b'\'', None) => (open_quote, _) = (Some(byte), word.get_or_insert_default()),
            (b'#', None) => break,
            (_, None) if byte.is_ascii_whitespace() => words.extend(word.take()),
            _ => word.get_or_insert_default().push(byte),
        }
    }
    open_quote.is_none().then(|| words.into_iter().chain(word).map(OsString::from_vec).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script(text: &str) -> Script {
        Script::read(text.as_bytes()).unwrap()
    }

    #[test]
    fn directives_end_at_the_first_command() {
        let script = script(
            "#!/bin/sh\n\n#SBATCH -J 'a b' -c 2 # it's a note\n##SBATCH -n 3\n#SBATCH --mem=1G\nls\n#SBATCH -t 1\n",
        );
        assert_eq!(script.directives().unwrap(), ["-J", "a b", "-c", "2", "--mem=1G"]);
        assert_eq!(script.stray_directive().unwrap(), "#SBATCH -t 1");
    }

    #[test]
    fn directives_are_split_as_under_slurm() {
        let script = script("#SBATCH -o out#note\n#SLURM -J \"a#b\" -e 'c\\'d' -i e\\ f\n #SBATCH -n 2\n");
        assert_eq!(script.directives().unwrap(), ["-o", "out", "-J", "a#b", "-e", "c'd", "-i", "e f"]);
        assert_eq!(script.stray_directive().unwrap(), " #SBATCH -n 2");
    }

    #[test]
    fn a_script_that_was_saved_in_a_way_that_hides_its_directives_is_refused() {
        let saved: [&[u8]; 3] = [
            b"\xef\xbb\xbf#!/bin/sh\n#SBATCH -n 2\n",
            b"#!/bin/sh\r#SBATCH -n 2\r",
            b"#!/bin/sh\n#SBATCH -n 2\r\n",
        ];
        assert!(saved.into_iter().all(|text| Script::read(text).is_err()));
    }
}
