//! Writes to a core file on a thread of its own.
//!
//! A write takes the file's lock, which the job may hold in a page fault that waits for the tracer.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

pub enum Order {
    /// Each run of bytes at its offset.
    Write(Vec<(u64, Vec<u8>)>),
    /// Gives the file this length, and closes it, which publishes it.
    Finish(u64),
}

/// Takes one order at a time.
pub struct Writer {
    orders: Sender<Order>,
    outcomes: Receiver<io::Result<()>>,
    is_busy: bool,
}

impl Writer {
    pub fn start(file: File) -> io::Result<Self> {
        let ((orders, received), (tell, outcomes)) = (mpsc::channel(), mpsc::channel());
        let work = move || {
            let outcome = obey(file, received, || _ = tell.send(Ok(())));
            _ = tell.send(outcome);
        };
        sk_colocation::unpin();
        std::thread::Builder::new().name("core-writer".into()).spawn(work)?;
        Ok(Self { orders, outcomes, is_busy: false })
    }

    pub fn give(&mut self, order: Order) {
        _ = self.orders.send(order);
        self.is_busy = true;
    }

    /// Waits for the last order, and says whether that has been carried out.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<bool> {
        if self.is_busy {
            match self.outcomes.recv_timeout(timeout) {
                Err(RecvTimeoutError::Timeout) => return Ok(false),
                outcome => outcome.map_err(io::Error::other)??,
            }
        }
        self.is_busy = false;
        Ok(true)
    }
}

fn obey(file: File, orders: Receiver<Order>, report: impl Fn()) -> io::Result<()> {
    for order in orders {
        match order {
            Order::Write(runs) => runs.iter().try_for_each(|(at, bytes)| file.write_all_at(bytes, *at))?,
            Order::Finish(length) => return file.set_len(length),
        }
        report();
    }
    Ok(())
}
