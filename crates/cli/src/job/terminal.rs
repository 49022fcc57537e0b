//! The caller's terminal during `run --pty`. It is raw, so that every key reaches the job's own terminal.

use parking_lot::Mutex;
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{self, OptionalActions, Termios};
use sk_protocol::compute::WindowSize;

const USUAL_SIZE: WindowSize = WindowSize { rows: 24, columns: 80 };

/// Not in [`Raw`], since dying of a signal drops nothing.
static SAVED: Mutex<Option<Termios>> = Mutex::new(None);

/// Puts the terminal back when it is dropped.
pub struct Raw(());

impl Raw {
    /// Does nothing if the input is not a terminal.
    pub fn enter() -> Self {
        if let Ok(mut modes) = termios::tcgetattr(stdin()) {
            *SAVED.lock() = Some(modes.clone());
            modes.make_raw();
            _ = termios::tcsetattr(stdin(), OptionalActions::Drain, &modes);
        }
        Self(())
    }
}

impl Drop for Raw {
    fn drop(&mut self) {
        restore();
    }
}

fn restore() {
    if let Some(modes) = SAVED.lock().take() {
        _ = termios::tcsetattr(stdin(), OptionalActions::Now, &modes);
    }
}

pub fn die_of(signal: i32) -> ! {
    restore();
    sk_sys::launch::die_of(signal)
}

pub fn size() -> WindowSize {
    let size =
        [stdin(), stdout(), stderr()].into_iter().find_map(|stream| termios::tcgetwinsize(stream).ok());
    size.map_or(USUAL_SIZE, |size| WindowSize { rows: size.ws_row, columns: size.ws_col })
}
