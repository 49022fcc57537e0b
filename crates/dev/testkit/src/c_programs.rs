//! C programs that many tests run, and only the first compiles.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::finish;

/// Runs `cc ARGUMENTS` in the folder `sources`, and gives the program's path in the folder `cache`. It is compiled
/// again only if the arguments or a file in `sources` have changed.
#[track_caller]
pub fn compile_once(sources: &Path, arguments: &[&str], cache: &Path) -> PathBuf {
    let mut files: Vec<_> = fs::read_dir(sources).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    let mut hasher = DefaultHasher::new();
    arguments.hash(&mut hasher);
    files.iter().for_each(|file| (file, fs::read(file).unwrap()).hash(&mut hasher));
    let program = cache.join(format!("c-program-{:016x}", hasher.finish()));
    if !program.exists() {
        // Another test may be compiling it too, and none may see half a program.
        let folder = tempfile::tempdir_in(cache).unwrap();
        let new = folder.path().join("program");
        finish(Command::new("cc").current_dir(sources).args(arguments).arg("-o").arg(&new)).succeeded();
        fs::rename(new, &program).unwrap();
    }
    program
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_program_is_compiled_again_only_when_a_header_or_an_option_has_changed() {
        let [sources, cache] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let write = |name, text| fs::write(sources.path().join(name), text).unwrap();
        let compile = |option| compile_once(sources.path(), &["main.c", option], cache.path());
        let code_of = |program| finish(&mut Command::new(program)).status.code().unwrap();
        write("main.c", "#include \"base.h\"\nint main(void) { return BASE + MORE; }");
        write("base.h", "#define BASE 10");
        let [first, second] = [(); 2].map(|()| compile("-DMORE=1").metadata().unwrap().ino());
        assert_eq!(first, second);
        assert_eq!([code_of(compile("-DMORE=1")), code_of(compile("-DMORE=2"))], [11, 12]);
        write("base.h", "#define BASE 20");
        assert_eq!(code_of(compile("-DMORE=1")), 21);
    }
}
