use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const FILE: SpaceId = SpaceId(3);
const SIZE: u64 = 150 * PAGE;

/// The contents, and what the memory nodes would hold if they did as told.
struct World {
    contents: Contents,
    remote: BTreeMap<PageNumber, Arc<Page>>,
    unacknowledged: VecDeque<Outgoing>,
}

impl World {
    fn with_fetches<T>(&mut self, operation: impl Fn(&mut Contents, &Fetched) -> Result<T, Missing>) -> T {
        operation(&mut self.contents, &Fetched::default()).unwrap_or_else(|versions| {
            let bytes: Vec<u8> = versions.iter().flat_map(|version| *self.remote[&version.number]).collect();
            for (version, page) in versions.iter().zip(bytes.chunks(PAGE_BYTES)) {
                assert_eq!(Digest::of(DigestKey([1; 16]), version.number, page), version.digest);
            }
            operation(&mut self.contents, &Fetched { versions, bytes }).expect("one fetch is enough")
        })
    }

    fn send(&mut self, pages: usize) {
        for release in self.contents.releases.drain(..) {
            let Release::Pages(_, numbers) = release else { panic!("the file was not removed") };
            self.remote.retain(|number, _| !numbers.contains(number));
        }
        if let Some(outgoing) = self.contents.take_unsent(pages) {
            self.remote
                .extend(outgoing.versions.iter().map(|version| version.number).zip(outgoing.pages.clone()));
            self.unacknowledged.push_back(outgoing);
        }
    }
}

#[test]
fn every_read_gives_the_latest_bytes_wherever_they_are() {
    for seed in 0..50 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World {
            contents: Contents::new(DigestKey([1; 16])),
            remote: BTreeMap::new(),
            unacknowledged: VecDeque::new(),
        };
        let mut model = vec![0; SIZE as usize];
        for _ in 0..1000 {
            let unit = [1, PAGE][random.random_range(0..2)];
            let start = random.random_range(0..SIZE / unit) * unit;
            let longest = [PAGE, 20 * PAGE][random.random_range(0..2)];
            let bytes = start..(start + random.random_range(0..=longest / unit) * unit).min(SIZE);
            let expected = &mut model[bytes.start as usize..bytes.end as usize];
            match random.random_range(0..6) {
                0 | 1 => {
                    expected.fill(random.random_range(0..3));
                    world.with_fetches(|contents, fetched| contents.write(FILE, start, expected, fetched));
                }
                2 => {
                    expected.fill(0);
                    world.with_fetches(|contents, fetched| contents.zero(FILE, bytes.clone(), fetched));
                }
                3 => world.send(random.random_range(1..40)),
                4 => _ = world.unacknowledged.pop_front().map(|sent| world.contents.acknowledge(&sent)),
                _ => {
                    let read =
                        world.with_fetches(|contents, fetched| contents.read(FILE, bytes.clone(), fetched));
                    assert!(read == expected, "seed {seed}: wrong bytes in {bytes:?}");
                }
            }
        }
        world.contents.remove_file(FILE);
        assert_eq!((world.contents.buffered_bytes(), world.contents.blocks.used_pages), (0, 0));
    }
}
