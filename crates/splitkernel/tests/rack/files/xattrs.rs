//! Extended attributes, ACLs and `O_TMPFILE`.

use sk_testkit::Rack;

use super::Puppet;
use super::kernel_cache::cache_names;
use super::permissions::puppet_of;

const USER: u32 = 61011;
/// `acl(bits)` is a list that gives the user those bits, the owner all and nobody else any.
const ACL: &str = "A, D = 'system.posix_acl_access', 'system.posix_acl_default'; \
    acl = lambda bits: struct.pack('<I' + 'HHi' * 5, 2, 1, 7, -1, 2, bits, 61011, 4, 0, -1, 16, 7, -1, 32, 0, -1)";

#[test]
fn extended_attributes_acls_and_unnamed_files_behave_as_on_a_local_disk() {
    let steps = [
        "Path('f').touch(); listxattr('f')",
        "getxattr('f', 'user.a')",
        "setxattr('f', 'user.a', b'1', XATTR_REPLACE)",
        "setxattr('f', 'user.a', b''); setxattr('f', 'user.b', b'x' * 2000); sorted(listxattr('f'))",
        "setxattr('f', 'user.a', b'1', XATTR_CREATE)",
        "rename('f', 'g'); getxattr('g', 'user.a'), len(getxattr('g', 'user.b'))",
        "removexattr('g', 'user.b'); listxattr('g')",
        "removexattr('g', 'user.b')",
        "setxattr('g', 'other.a', b'1')",
        "setxattr('g', A, acl(4)); stat('g').st_mode, getxattr('g', A)",
        "chmod('g', 0o604); getxattr('g', A)",
        "removexattr('g', A); stat('g').st_mode, listxattr('g')",
        "mkdir('d'); setxattr('d', D, acl(6)); umask(0o77); mkdir('d/e'); Path('d/e/f').touch(); symlink('f', 'd/l')",
        "[(lstat(p).st_mode, {n: getxattr(p, n) for n in sorted(listxattr(p, follow_symlinks=False))}) for p in ['d/e', 'd/e/f', 'd/l']]",
        "t = open('d', O_TMPFILE | O_RDWR, 0o660); write(t, b'kept'); fsync(t); fstat(t)[:4:3], sorted(listdir('d'))",
        "link(f'/proc/self/fd/{t}', 'g', src_dir_fd=0)",
        "link(f'/proc/self/fd/{t}', 'named', src_dir_fd=0); close(t); stat('named').st_nlink, Path('named').read_text()",
    ];
    let (rack, local) = (Rack::up(""), tempfile::tempdir().unwrap());
    let outcomes = |mut puppet: Puppet, folder: &std::path::Path| {
        puppet.run(&format!("mkdir({folder:?}); chdir({folder:?}); umask(0o22); {ACL}"));
        steps.map(|step| (step, puppet.ask(step)))
    };
    let native = outcomes(Puppet::on_login_machine(), &local.path().join("native"));
    assert_eq!(native.last().unwrap().1, "(1, 'kept')");
    for folder in ["/rack/job", "/tmp/job"] {
        outcomes(Puppet::on(&rack, "compute-0"), folder.as_ref())
            .iter()
            .zip(&native)
            .for_each(|(got, expected)| assert_eq!(got, expected, "{folder}"));
    }
    assert_eq!(outcomes(Puppet::on_login_machine(), &rack.files().join("login")), native);

    assert!(rack.cli("down").status.success());
    assert!(rack.cli("up").status.success());
    let mut later = Puppet::on(&rack, "compute-0");
    assert_eq!(later.ask("listxattr('job/g'), Path('job/named').read_text()"), "(['user.a'], 'kept')");
}

#[test]
fn an_acl_that_another_node_sets_holds_at_once() {
    let rack = Rack::up("--compute 2");
    let (mut owner, mut user) = (Puppet::on(&rack, "compute-0"), puppet_of(&rack.account(USER), "compute-1"));
    owner.run(&format!("{ACL}; mkdir('d'); Path('d/f').write_text('text'); setxattr('d', A, acl(5))"));
    let uses = [
        "len(Path('d/f').read_text())",
        "Path('d/f').write_text('more')",
        "setxattr('d/f', 'user.a', b'')",
        "mkdir('d/e'); rmdir('d/e')",
    ];
    let cases = [
        (0, ["EACCES"; 4]),
        (4, ["4", "EACCES", "EACCES", "EACCES"]),
        (6, ["4", "4", "None", "None"]),
        (0, ["EACCES"; 4]),
    ];
    for (bits, expected) in cases {
        cache_names(&mut user, "['d/f']");
        owner.run(&format!("setxattr('d/f', A, acl({bits})); setxattr('d', A, acl({bits} | 1))"));
        assert_eq!(uses.map(|line| user.ask(line)), expected, "{bits}");
    }
    assert_eq!(user.ask(&format!("{ACL}; setxattr('d/f', A, acl(7))")), "EPERM");
}

#[test]
fn a_folders_first_attribute_is_seen_by_a_path_that_needs_no_lookup() {
    let (_rack, mut setter, mut reader) = Puppet::pair();
    for number in 0..5 {
        setter.run(&format!("mkdir('{number}')"));
        assert_eq!(reader.ask(&format!("folder = open('{number}', O_RDONLY); listxattr(folder)")), "[]");
        setter.run(&format!("setxattr('{number}', 'user.a', b'')"));
        assert_eq!(reader.ask("listxattr(f'/proc/self/fd/{folder}')"), "['user.a']");
    }
}
