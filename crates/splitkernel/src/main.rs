//! The one binary. It only chooses what to be: any change rebuilds this crate, so code belongs in the others.

use std::process::ExitCode;

fn main() -> ExitCode {
    sk_sys::panics::make_fatal();
    match std::env::args_os().nth(1).as_ref().and_then(|command| command.to_str()) {
        Some("job-shim") => {
            sk_cli::logging::start();
            sk_shim::job_shim()
        }
        Some("job-visit") => sk_shim::job_visit(),
        Some("job-login") => sk_shim::job_login(),
        Some("job-idle") => sk_shim::job_idle(),
        _ => sk_cli::run(),
    }
}
