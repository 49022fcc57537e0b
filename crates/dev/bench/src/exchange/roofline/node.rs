//! A memory node. It has a copy of all the job's memory, and threads that never sleep.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Release;

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::SendFlags;
use sk_test_sys::pages::{HUGE_PAGE_PAGES, Page, private};
use zerocopy::{FromZeros, IntoBytes};

use super::board::{self, Board, REMOTE, Stage};
use super::links::{Port, WriteHeader, send, try_receive};
use super::plan::{CHUNK_PAGES, Role};

/// In a chase, a write is taken this many pages at a time, so that a lone read never waits long.
const SIP_PAGES: usize = 2;

pub fn run(board: &'static Board, node: usize) -> Result<()> {
    let (plan, copy) = (&board.plan, private::<Page>(board.plan.pages(), true)?);
    let threads = plan.servers / 2;
    let start = |thread| {
        let number = node * threads + thread;
        let part = (thread * copy.len() / threads) as u32..((thread + 1) * copy.len() / threads) as u32;
        plan.spawn(Role::Server, number, move || {
            part.clone().for_each(|page| board::fill(&copy[page as usize], page));
            Server { board, copy, port: Port::new(plan)?, asked: [0; _] }.serve(number)?;
            board.check(copy, part, REMOTE)
        })
    };
    for thread in (0..threads).map(start).collect::<Result<Vec<_>>>()? {
        thread.join().expect("a panic ends the process");
    }
    Ok(())
}

struct Server {
    board: &'static Board,
    copy: &'static [Page],
    port: Port,
    /// The latest read: a count, and so many page numbers.
    asked: [u32; 1 + HUGE_PAGE_PAGES],
}

/// One lane's writes, as they reach the head or the tail.
struct Writes {
    from: &'static OwnedFd,
    to: &'static OwnedFd,
    is_head: bool,
    header: WriteHeader,
    /// Of the header's pages.
    received: usize,
}

impl Server {
    /// Serves one lane's reads, and is the head for a second and the tail for a third, where there are such lanes.
    fn serve(&mut self, number: usize) -> Result<()> {
        let (board, plan) = (self.board, &self.board.plan);
        let lane = |offset| board.links.get((number + offset) % plan.servers);
        let reads = lane(0).map(|links| &links.read.server);
        let tail = lane(plan.servers / 2 - 1).map(|it| (&it.forward.server, &it.acknowledge.client, false));
        let head = lane(plan.servers - 1).map(|it| (&it.write.server, &it.forward.client, true));
        let mut writes = Vec::from_iter(tail.into_iter().chain(head).map(|(from, to, is_head)| Writes {
            from,
            to,
            is_head,
            header: WriteHeader::new_zeroed(),
            received: 0,
        }));
        let (datagrams, stream) = if plan.is_chase { (reads, None) } else { (None, reads) };
        // In order of urgency.
        let watched = stream.into_iter().chain(writes.iter().map(|it| it.from));
        let mut watched = Vec::from_iter(watched.map(|socket| PollFd::new(socket, PollFlags::IN)));
        board.ready.fetch_add(1, Release);
        while !board.has_reached(Stage::Checking) {
            if let Some(socket) = datagrams
                && try_receive(socket, self.asked.as_mut_bytes())? > 0
            {
                self.port.send_datagram(socket, one(self.copy, self.asked[1]))?;
                continue;
            }
            if !watched.is_empty() {
                poll(&mut watched, Some(&Timespec::default()))?;
            }
            match (watched.iter().position(|it| !it.revents().is_empty()), stream) {
                (None, _) => plan.relax(),
                (Some(0), Some(socket)) => self.read(socket)?,
                (Some(place), _) => self.write(&mut writes[place - usize::from(stream.is_some())])?,
            }
        }
        Ok(())
    }

    fn read(&mut self, socket: &OwnedFd) -> Result<()> {
        let (count, pages) = self.asked.split_first_mut().expect("it is not empty");
        self.port.receive_bytes(socket, count.as_mut_bytes())?;
        let pages = &mut pages[..*count as usize];
        self.port.receive_bytes(socket, pages.as_mut_bytes())?;
        pages
            .chunks(CHUNK_PAGES)
            .try_for_each(|chunk| self.port.lend(socket, chunk.iter().map(|&page| one(self.copy, page))))
    }

    fn write(&mut self, writes: &mut Writes) -> Result<()> {
        let (Writes { from, to, is_head, header, received }, copy) = (writes, self.copy);
        if *received == header.count {
            self.port.receive_bytes(from, header.as_mut_bytes())?;
            *received = 0;
        }
        let most = if self.board.plan.is_chase { SIP_PAGES } else { CHUNK_PAGES };
        let next = *received..header.count.min(*received + most);
        *received = next.end;
        self.port.receive(from, header.pages[next.clone()].iter().map(|&page| one(copy, page)))?;
        for (&page, &digest) in header.pages[next.clone()].iter().zip(&header.digests[next]) {
            ensure!(
                self.board.key.digest(&copy[page as usize], page) == digest,
                "WRONG DATA written to page {page}"
            );
        }
        if *received < header.count {
            Ok(())
        } else if *is_head {
            send(to, header.as_bytes(), SendFlags::MORE)?;
            self.port.lend(to, header.pages[..header.count].iter().map(|&page| one(copy, page)))
        } else {
            send(to, &[0], SendFlags::empty())
        }
    }
}

fn one(copy: &'static [Page], page: u32) -> &'static [Page] {
    std::slice::from_ref(&copy[page as usize])
}
