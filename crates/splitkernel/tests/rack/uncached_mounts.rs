//! FUSE mounts of a compute node's own, which jobs see.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::{
    FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEntry, ReplyOpen, Request,
};
use sk_fuse::{Mount, MountSettings, fresh_attributes, part_of};
use sk_testkit::Rack;

const SETTINGS: MountSettings = MountSettings {
    name: "inputs",
    threads: 1,
    read_ahead_bytes: 4096,
    dirty_bytes: None,
    block_device: None,
};
const CONTENTS: &[u8] = b"input\n";
const DIRECT: INodeNo = INodeNo(2);
const CACHED: INodeNo = INodeNo(3);

struct Inputs;

fn attributes(inode: INodeNo) -> FileAttr {
    let kind = if inode == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile };
    FileAttr { size: CONTENTS.len() as u64, ..fresh_attributes(inode, kind, 0o755) }
}

#[rustfmt::skip]
impl Filesystem for Inputs {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &attributes(if name == "direct" { DIRECT } else { CACHED }), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &attributes(inode));
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), if inode == DIRECT { FopenFlags::FOPEN_DIRECT_IO } else { FopenFlags::empty() });
    }

    fn read(&self, _: &Request, _: INodeNo, _: FileHandle, offset: u64, size: u32, _: OpenFlags, _: Option<LockOwner>,
        reply: ReplyData) {
        reply.data(part_of(CONTENTS, offset, size));
    }
}

#[test]
fn a_file_whose_reads_would_bypass_the_page_tables_cannot_be_opened() {
    // So that no other test's rack sees the mount.
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    sk_testkit::finish(std::process::Command::new("mount").args(["--make-rprivate", "/"])).succeeded();
    let _mount = Mount::unwatched(Inputs, "/mnt".as_ref(), &SETTINGS).unwrap();
    let output = Rack::up("").shell("", "cat /mnt/cached; ! cat /mnt/direct 2>&1");
    assert_eq!(output, "input\ncat: /mnt/direct: Operation not supported\n");
}
