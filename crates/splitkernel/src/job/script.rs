//! A batch script, and the options in its `#SBATCH` lines.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use sk_protocol::size::MIB;

/// The manager takes no more.
const SCRIPT_BYTES_MAX: u64 = MIB;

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
        let first_line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
        ensure!(!first_line.ends_with(b"\r"), "it has DOS line breaks");
        Ok(Self(text.into()))
    }

    /// The words of the `#SBATCH` lines before the first command. As under Slurm, later ones are only comments.
    pub fn directives(&self) -> Result<Vec<String>> {
        let mut words = Vec::new();
        for line in self.lines().take_while(|line| is_blank_or_comment(line)) {
            let Some(options) = options_in(&line) else { continue };
            words.extend(shlex::split(options).with_context(|| format!("a quote is left open in `{line}`"))?);
        }
        Ok(words)
    }

    /// The first line that looks like a directive, and is none.
    pub fn stray_directive(&self) -> Option<String> {
        let mut rest = self.lines().skip_while(|line| is_blank_or_comment(line));
        rest.find(|line| options_in(line).is_some())
    }

    fn lines(&self) -> impl Iterator<Item = String> {
        self.0.split(|&byte| byte == b'\n').map(|line| String::from_utf8_lossy(line).into_owned())
    }
}

fn is_blank_or_comment(line: &str) -> bool {
    line.trim_start().chars().next().is_none_or(|first| first == '#')
}

fn options_in(line: &str) -> Option<&str> {
    line.strip_prefix("#SBATCH").filter(|rest| rest.starts_with([' ', '\t', '-']))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directives_end_at_the_first_command() {
        let text = "#!/bin/sh\n\n#SBATCH -J 'a b' -c 2 # it's a note\n##SBATCH -n 3\n#SBATCH --mem=1G\nls\n#SBATCH -t 1\n";
        let script = Script::read(text.as_bytes()).unwrap();
        assert_eq!(script.directives().unwrap(), ["-J", "a b", "-c", "2", "--mem=1G"]);
        assert_eq!(script.stray_directive().unwrap(), "#SBATCH -t 1");
    }
}
