//! Builds of other releases, made from this one.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use sk_protocol::version::{MARK, Version, Versions};
use tempfile::TempDir;

use crate::{binary, finish};

/// A copy of the binary that speaks other protocol versions, and is the same in all else.
pub struct OtherBuild {
    folder: TempDir,
}

impl OtherBuild {
    /// The next release, which still speaks all of this one's versions.
    pub fn next() -> Self {
        let ours = Versions::of_this_build();
        Self::speaking(Versions { newest: Version(ours.newest.0 + 1), ..ours })
    }

    pub fn speaking(versions: Versions) -> Self {
        let build = Self { folder: TempDir::with_prefix("sk-build-").unwrap() };
        finish(Command::new("strip").arg("-o").arg(build.path()).arg(binary())).succeeded();
        let marked = |Versions { oldest, newest }| {
            [&MARK[..], &oldest.0.to_le_bytes(), &newest.0.to_le_bytes()].concat()
        };
        let (ours, mut bytes) = (marked(Versions::of_this_build()), fs::read(build.path()).unwrap());
        let at = memchr::memmem::find(&bytes, &ours).expect("the binary holds its versions");
        bytes[at..][..ours.len()].copy_from_slice(&marked(versions));
        fs::write(build.path(), bytes).unwrap();
        build
    }

    pub fn path(&self) -> PathBuf {
        self.folder.path().join("splitkernel")
    }
}
