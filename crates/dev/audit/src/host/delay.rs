//! A cable that is slow to cross or loses packets, since not every kernel has `netem`.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::Result;
use sk_test_sys::tunnel::open_tap;

/// More are lost, as in any switch.
const FRAMES_MAX: usize = 20_000;

/// Makes two interfaces. What enters one leaves the other after its delay, until they are deleted. The share
/// `loss` never does.
pub fn lay_cable(ends: [(&str, Duration); 2], loss: f64) -> Result<()> {
    let [one, other] = [open_tap(ends[0].0)?, open_tap(ends[1].0)?];
    carry(one.try_clone()?, other.try_clone()?, ends[0].1, loss);
    carry(other, one, ends[1].1, loss);
    Ok(())
}

fn carry(mut from: File, mut to: File, delay: Duration, loss: f64) {
    let (queue, frames) = mpsc::sync_channel(FRAMES_MAX);
    spawn(move || {
        let mut frame = [0; 2048];
        while let Ok(length) = from.read(&mut frame) {
            _ = queue.try_send((Instant::now() + delay, frame[..length].to_vec()));
        }
    });
    spawn(move || {
        for (due, frame) in frames.into_iter().filter(|_| !rand::random_bool(loss)) {
            sleep(due.saturating_duration_since(Instant::now()));
            _ = to.write(&frame);
        }
    });
}
