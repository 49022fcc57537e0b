//! Lets a monitor start afresh under its own pid, as if it had crashed and been started again.

use std::ffi::CString;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

/// Its value is the legacy.
const MARK: &str = "SPLITKERNEL_HAS_REPLACED_ITSELF";

static LEGACY: OnceLock<Box<dyn Fn() -> String + Send + Sync>> = OnceLock::new();

/// If this process replaces itself, `write` is called then, and its successor gets the text from [`legacy`].
pub fn set_legacy(write: impl Fn() -> String + Send + Sync + 'static) {
    assert!(LEGACY.set(Box::new(write)).is_ok(), "a process has one legacy");
}

pub fn legacy() -> Option<String> {
    std::env::var(MARK).ok()
}

/// Returns only if that failed.
pub fn replace_this_process() -> std::io::Error {
    let arguments: Vec<_> = std::env::args_os().flat_map(|word| CString::new(word.into_vec())).collect();
    let legacy = LEGACY.get().map(|write| write()).unwrap_or_default();
    let variables = std::env::vars_os().filter(|(key, _)| key != MARK).chain([(MARK.into(), legacy.into())]);
    let environment: Vec<_> = variables
        .flat_map(|(key, value)| CString::new([key.into_vec(), value.into_vec()].join(&b'=')))
        .collect();
    // `Command::exec` would first make `SIGPIPE` deadly, while other threads still write to closed links.
    let Err(error) = nix::unistd::execve(c"/proc/self/exe", &arguments, &environment);
    error.into()
}

pub fn has_replaced_itself() -> bool {
    legacy().is_some()
}

/// Takes back the name that [`replace_this_process`] changed.
pub fn restore_name() {
    _ = std::fs::write("/proc/self/comm", "splitkernel");
}
