//! Between FUSE's types and the storage protocol's.

use std::ffi::OsStr;

use fuser::{FileAttr, FileType, INodeNo, LockType, RenameFlags, SetAttr, TimeOrNow, XattrFlags};
use sk_protocol::storage::{
    AttributeChanges, Attributes, FileKind, LockMode, Name, RenameMode, SetTime, XattrMode,
};

/// Programs that size their buffers from `st_blksize` then cross into the file system less often.
const PREFERRED_IO_BYTES: u32 = 256 << 10;

/// The C library and the kernel each make a buffer of this size, or their least, to read a directory.
const DIRECTORY_IO_BYTES: u32 = 4 << 10;

const KINDS: [(FileKind, FileType); 7] = [
    (FileKind::Regular, FileType::RegularFile),
    (FileKind::Directory, FileType::Directory),
    (FileKind::Symlink, FileType::Symlink),
    (FileKind::Fifo, FileType::NamedPipe),
    (FileKind::Socket, FileType::Socket),
    (FileKind::CharDevice, FileType::CharDevice),
    (FileKind::BlockDevice, FileType::BlockDevice),
];

pub fn file_type(kind: FileKind) -> FileType {
    KINDS.iter().find(|pair| pair.0 == kind).expect("all kinds are listed").1
}

pub fn file_kind(file_type: FileType) -> FileKind {
    KINDS.iter().find(|pair| pair.1 == file_type).expect("all types are listed").0
}

pub fn name(name: &OsStr) -> Name {
    name.as_encoded_bytes().to_vec()
}

pub fn file_attr(ino: INodeNo, attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino,
        size: attributes.size,
        // The kernel may have bytes that we have not seen. `tar` takes a file with no block for one hole, unasked.
        blocks: attributes.allocated_bytes().div_ceil(512).max((attributes.kind == FileKind::Regular).into()),
        atime: attributes.accessed.into(),
        mtime: attributes.modified.into(),
        ctime: attributes.shown_changed.unwrap_or(attributes.changed).into(),
        crtime: attributes.changed.into(),
        kind: file_type(attributes.kind),
        perm: attributes.mode,
        nlink: attributes.links,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: if attributes.kind == FileKind::Directory { DIRECTORY_IO_BYTES } else { PREFERRED_IO_BYTES },
        flags: 0,
    }
}

pub fn attribute_changes(changes: SetAttr) -> AttributeChanges {
    let time = |time| match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::To(time.into()),
    };
    // No call sets a mode together with these. That is the kernel clearing set-id bits, from a mode that may be old.
    let changes_owner = changes.uid.is_some() || changes.gid.is_some();
    let clears_set_id = changes_owner || (changes.size.is_some() && changes.mode.is_some());
    AttributeChanges {
        clears_set_id,
        mode: changes.mode.filter(|_| !clears_set_id).map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        accessed: changes.atime.map(time),
        modified: changes.mtime.map(time),
        shown_changed: changes.ctime.map(Into::into),
        if_printed_by: None,
    }
}

pub fn rename_mode(flags: RenameFlags) -> Option<RenameMode> {
    match flags {
        RenameFlags::RENAME_NOREPLACE => Some(RenameMode::NoReplace),
        RenameFlags::RENAME_EXCHANGE => Some(RenameMode::Exchange),
        _ => flags.is_empty().then_some(RenameMode::Replace),
    }
}

pub fn xattr_mode(flags: XattrFlags) -> XattrMode {
    match flags {
        XattrFlags::XATTR_CREATE => XattrMode::Create,
        XattrFlags::XATTR_REPLACE => XattrMode::Replace,
        _ => XattrMode::CreateOrReplace,
    }
}

pub fn lock_mode(lock_type: LockType) -> LockMode {
    match lock_type {
        LockType::Read => LockMode::Shared,
        LockType::Write => LockMode::Exclusive,
        LockType::Unlock => LockMode::Unlocked,
    }
}

pub fn lock_type(mode: LockMode) -> LockType {
    match mode {
        LockMode::Shared => LockType::Read,
        LockMode::Exclusive => LockType::Write,
        LockMode::Unlocked => LockType::Unlock,
    }
}
