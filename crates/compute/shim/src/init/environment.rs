//! The variables that can be settled only inside a job, and as its user.

use std::ffi::OsStr;
use std::fs::DirBuilder;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use rustix::fs::Access;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::job::Program;
use sk_sandbox::program::LOGIN_VARIABLE;

/// As Slurm does, gives the program a `TMPDIR` that it can write to, and a `HOSTNAME` that is not the submitter's.
pub fn settle(program: &mut Program, is_script: bool) {
    let is_usable = |folder: &OsStr| {
        let folder = Path::new(folder);
        (folder.is_dir() || DirBuilder::new().mode(0o700).create(folder).is_ok() || folder.is_dir())
            && rustix::fs::access(folder, Access::WRITE_OK | Access::EXEC_OK).is_ok()
    };
    if !program.variable("TMPDIR").is_some_and(is_usable) {
        program.set_variable("TMPDIR", Some("/tmp"));
    }
    if is_script || program.variable("HOSTNAME").is_some() {
        let name = OsStr::from_bytes(rustix::system::uname().nodename().to_bytes()).to_owned();
        program.set_variable("HOSTNAME", Some(name));
    }
    if is_script {
        program.set_variable("ENVIRONMENT", Some("BATCH"));
    }
}

/// Has the program begin as `job-login`, if it has asked for its user's login environment. Says whether it has.
pub fn begin_with_login(program: &mut Program) -> bool {
    let has_asked = program.variable(LOGIN_VARIABLE).is_some();
    if has_asked {
        program.arguments.splice(..0, [format!("{JOB_COMMANDS_DIR}/splitkernel").into(), "job-login".into()]);
    }
    has_asked
}
