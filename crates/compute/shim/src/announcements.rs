//! How a job's pid 1 has the supervisor pause the job's threads while it sends them a signal.
//!
//! Pid 1 writes the signal's number, and waits for a byte in return. When it has sent the signal, it writes a zero.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use sk_supervisor::Supervisor;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A supervisor that waits for a memory node must not keep a job from being signalled, nor pid 1 from its other work.
const TIMEOUT: Duration = Duration::from_millis(500);
const SENT: u8 = 0;

/// Pid 1's end.
pub struct Announcer(UnixStream);

/// The shim's end.
pub struct Announcements(UnixStream);

pub fn pair() -> io::Result<(Announcer, Announcements)> {
    UnixStream::pair().map(|(init, shim)| (Announcer(init), Announcements(shim)))
}

impl Announcer {
    /// Runs `send`, which sends `signal` to some of the job's processes. If the shim is gone, so is the job.
    pub fn announce(&self, signal: i32, send: impl FnOnce()) {
        // The kernel acts on these two for all threads at once, traced or not.
        let number =
            u8::try_from(signal).ok().filter(|_| ![0, libc::SIGKILL, libc::SIGCONT].contains(&signal));
        let Some(number) = number else { return send() };
        _ = (&self.0).write_all(&[number]).and_then(|()| (&self.0).read_exact(&mut [0]));
        send();
        _ = (&self.0).write_all(&[SENT]);
    }
}

impl Announcements {
    /// The future ends with pid 1.
    pub fn serve(
        &self,
        supervisor: Arc<Supervisor>,
    ) -> io::Result<impl Future<Output = io::Result<()>> + use<>> {
        self.0.set_nonblocking(true)?;
        let mut init = tokio::net::UnixStream::from_std(self.0.try_clone()?)?;
        Ok(async move {
            loop {
                let (signal, supervisor) = (init.read_u8().await?, supervisor.clone());
                let _hold =
                    tokio::task::spawn_blocking(move || supervisor.expect_signal(signal.into(), TIMEOUT))
                        .await?;
                init.write_u8(0).await?;
                init.read_u8().await?;
            }
        })
    }
}
