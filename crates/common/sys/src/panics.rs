//! A panic stops the whole process at once, unless it comes from work that was declared safe to abandon.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};

#[cfg(not(panic = "unwind"))]
compile_error!("`contain` needs panics to unwind");

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Every `main` that starts threads calls this first. Otherwise a panic would end only its own thread or task.
pub fn make_fatal() {
    make_fatal_after(panic::take_hook());
}

/// Like [`make_fatal`], with another way to report the panic.
pub fn make_fatal_after(report: impl Fn(&PanicHookInfo) + Send + Sync + 'static) {
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Gives `None` if the work panics. The caller must then throw away whatever the work could change.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_panic_in_any_thread_aborts_the_process_unless_it_is_contained() {
        if std::env::var_os("IS_TO_PANIC").is_some() {
            make_fatal();
            println!("contained: {:?}", contain::<()>(|| panic!("first")));
            _ = std::thread::spawn(|| (contain(|| ()), assert_eq!(1, 2))).join();
            return;
        }
        let mut itself = Command::new("sh");
        itself.args(["-c", r#"ulimit -c 0; IS_TO_PANIC=1 exec "$0" --nocapture a_panic_in_any_thread"#]);
        let output = itself.arg(std::env::current_exe().unwrap()).output().unwrap();
        assert_eq!(output.status.signal(), Some(libc::SIGABRT));
        assert!(String::from_utf8_lossy(&output.stdout).contains("contained: None"));
    }
}
