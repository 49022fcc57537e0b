//! Interpreters explore this very process, whose compiled functions serve as their programs.

use std::collections::BTreeSet;
use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Interpreter, Mode, PAGE_BYTES, Program, SliceRunner};

/// Nothing is mapped here, so to an interpreter it is all absent.
const TABLE: u64 = 0x1000_0000_0000;
const TABLE_PAGES: u64 = 1 << 20;
const RSP: usize = 4;
const RSI: usize = 6;
const RDI: usize = 7;

struct ThisProcess {
    memory: File,
    table_pages: Vec<u64>,
    reads: u32,
}

impl Program for ThisProcess {
    fn touch(&mut self, page: u64) {
        self.table_pages.extend(page.checked_sub(TABLE / PAGE_BYTES).filter(|&page| page < TABLE_PAGES));
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        assert!(address % PAGE_BYTES + into.len() as u64 <= PAGE_BYTES);
        self.reads += 1;
        self.memory.read_exact_at(into, address).is_ok()
    }
}

/// Runs the code at `entry` with these first arguments. Returns what it saw, and how many steps it took.
fn episode(interpreter: &mut Interpreter, entry: u64, arguments: [u64; 2], mode: Mode) -> (ThisProcess, u32) {
    let stack = vec![0u64; 4096];
    let mut registers = [0; 16];
    (registers[RSP], registers[RDI], registers[RSI]) =
        (&raw const stack[4001] as u64, arguments[0], arguments[1]);
    let mut process =
        ThisProcess { memory: File::open("/proc/self/mem").unwrap(), table_pages: Vec::new(), reads: 0 };
    interpreter.begin(&mut process, entry, &registers, mode);
    let steps = (0..100_000).map_while(|_| interpreter.advance(&mut process, 16)).sum();
    black_box(stack);
    (process, steps)
}

fn random_words(count: usize, below: u64) -> Vec<u64> {
    let mut random = StdRng::seed_from_u64(1);
    (0..count).map(|_| random.random_range(0..below)).collect()
}

/// Uses every kind of integer operation, at several widths.
#[inline(never)]
extern "C" fn mixed(key: u64, salt: u64) -> u64 {
    let (half, byte) = (key as u32, black_box(key >> 40) as i8);
    let wide =
        u128::from(key).wrapping_mul(salt.into()).wrapping_add(u128::from(salt) << 60 | u128::from(key));
    let parts = [
        (wide >> 64) as u64 ^ wide as u64,
        key.rotate_left(half) ^ u64::from(half.rotate_right(7).swap_bytes()),
        (key as i64 >> (salt & 63)) as u64 ^ key << (half & 31) ^ i64::from(byte) as u64,
        (key % (salt | 1)) ^ u64::from(half / (salt as u32 >> 9 | 1)),
        u64::from(key.leading_zeros() + (key << 3).trailing_zeros() + half.count_ones()),
        if byte < 0 { key.wrapping_neg() } else { !salt },
        u64::from((half as i32) < salt as i32)
            + u64::from(key > salt)
            + u64::from((key as u16).wrapping_sub(salt as u16)),
    ];
    black_box(parts).iter().fold(0, |hash: u64, part| (hash ^ part).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 3)
        % TABLE_PAGES
}

/// Never called. It loads from the table's page number `rdi`, and returns.
const LOAD_PAGE: [u8; 19] = [
    0x48, 0xb8, 0, 0, 0, 0, 0, 0x10, 0, 0, // mov rax, TABLE
    0x48, 0xc1, 0xe7, 12, // shl rdi, 12
    0x48, 0x8b, 0x04, 0x38, // mov rax, [rax + rdi]
    0xc3,
];

/// Machine code that calls `function`, and then loads from the page of the table that it returns.
fn load_page_of(function: u64) -> Vec<u8> {
    let (call_rax, rax_to_rdi) = ([0xff, 0xd0], [0x48, 0x89, 0xc7]);
    [&[0x48, 0xb8][..], &function.to_le_bytes(), &call_rax, &rax_to_rdi, &LOAD_PAGE, &[0xcc; 16]].concat()
}

#[test]
fn a_interpreter_computes_what_the_processor_does() {
    let (code, mut interpreter) = (load_page_of(mixed as *const () as u64), Interpreter::default());
    for pair in random_words(2000, u64::MAX).chunks(2) {
        let (seen, _) = episode(&mut interpreter, code.as_ptr() as u64, [pair[0], pair[1]], Mode::Full);
        assert_eq!(seen.table_pages, [mixed(pair[0], pair[1])], "for {pair:x?}");
    }
}

/// Goes through `rsi` addresses at `rdi`, and branches on what each points to.
fn probing_loop() -> Vec<u8> {
    let start = [
        0x48, 0x8b, 0x07, // mov rax, [rdi]
        0x48, 0x83, 0x38, 0x05, // cmp qword [rax], 5
        0x74, 0x03, // je over the next
        0x48, 0xff, 0xc1, // inc rcx
    ];
    let busy_work = [0x48, 0x01, 0xca].repeat(30); // add rdx, rcx
    let end = [
        0x48,
        0x83,
        0xc7,
        0x08, // add rdi, 8
        0x48,
        0xff,
        0xce, // dec rsi
        0x75,
        -111i8 as u8, // jnz start
    ];
    [&start[..], &busy_work, &end, &[0xcc; 16]].concat()
}

#[test]
fn a_slice_finds_the_pages_that_a_walk_does_in_far_fewer_steps() {
    let pages = random_words(4000, TABLE_PAGES);
    let addresses: Vec<u64> = pages.iter().map(|page| TABLE + page * PAGE_BYTES).collect();
    let (code, mut interpreter) = (probing_loop(), Interpreter::default());
    let [(walk, walk_steps), (slice, slice_steps)] = [Mode::Full, Mode::Slice]
        .map(|mode| episode(&mut interpreter, code.as_ptr() as u64, [addresses.as_ptr() as u64, 2000], mode));
    let wanted = BTreeSet::from_iter(&pages[..2000]);
    assert!(BTreeSet::from_iter(&walk.table_pages) == wanted);
    assert!(BTreeSet::from_iter(&slice.table_pages) == wanted, "it stops where the loop does");
    assert!(slice_steps < walk_steps / 4, "{slice_steps} against {walk_steps}");
    assert!(walk.reads < 100, "what only decides a branch is not read: {}", walk.reads);
}

/// Goes through `rsi` pointers at `rdi`, and loads from the address that each points to.
const TWO_LEVEL_LOOP: &[&[u8]] = &[
    &[0x48, 0x8b, 0x07],       // mov rax, [rdi]
    &[0x48, 0x8b, 0x00],       // mov rax, [rax]
    &[0x48, 0x8b, 0x00],       // mov rax, [rax]
    &[0x48, 0x83, 0xc7, 0x08], // add rdi, 8
    &[0x48, 0xff, 0xce],       // dec rsi
    &[0x75, -18i8 as u8],      // jnz start
    &[0xcc; 16],
];

/// Far more than an interpreter's own memory could hold.
const LONG_LOOP: usize = 40_000;

/// Gives `check` a runner near the start of a long loop, and the pages that the loop wants, in order.
fn with_runner(check: impl FnOnce(SliceRunner, ThisProcess, Vec<u64>)) {
    let (pages, places) = (random_words(1 << 20, TABLE_PAGES), random_words(LONG_LOOP, 1 << 20));
    let addresses: Vec<u64> = pages.iter().map(|page| TABLE + page * PAGE_BYTES).collect();
    let pointers: Vec<u64> =
        places.iter().map(|&place| &raw const addresses[place as usize] as u64).collect();
    let (code, mut interpreter) = (TWO_LEVEL_LOOP.concat(), Interpreter::default());
    let (mut process, _) =
        episode(&mut interpreter, code.as_ptr() as u64, [pointers.as_ptr() as u64, 100], Mode::Full);
    assert!(interpreter.runner().is_none());

    let mut registers = [0; 16];
    (registers[RDI], registers[RSI]) = (pointers.as_ptr() as u64, LONG_LOOP as u64);
    interpreter.begin(&mut process, code.as_ptr() as u64, &registers, Mode::Slice);
    while interpreter.runner().is_none() {
        interpreter.advance(&mut process, 16).unwrap();
    }
    (process.table_pages, process.reads) = Default::default();
    let wanted = places[100..].iter().map(|&place| pages[place as usize]);
    check(interpreter.runner().unwrap(), process, wanted.collect());
}

#[test]
fn chunks_that_are_split_off_a_long_loop_find_all_its_pages_and_stop_at_its_end() {
    with_runner(|mut runner, mut process, wanted| {
        let mut run_chunk = || {
            let (chunk, mut word) = (runner.split_chunk(&mut process), [0; 8]);
            let reads = process.reads;
            let words = chunk
                .loads
                .iter()
                .map(|&at| process.read(at, &mut word).then(|| u64::from_le_bytes(word)))
                .collect();
            process.reads = reads;
            chunk.run(&mut process, words)
        };
        while run_chunk().is_some() {}
        assert!(process.reads < LONG_LOOP as u32 / 8, "{} reads", process.reads);
        assert!(BTreeSet::from_iter(process.table_pages).is_superset(&wanted.into_iter().collect()));
    });
}

/// A panic would end the job.
#[test]
fn no_code_and_no_registers_can_make_an_interpreter_panic() {
    struct Noise(StdRng);
    impl Program for Noise {
        fn touch(&mut self, _: u64) {}

        fn read(&mut self, _: u64, into: &mut [u8]) -> bool {
            // Prefixes are common, so that wide and vector instructions are too.
            let prefixes = [0x48, 0x0f, 0x66, 0xc4, 0xc5, 0x62, 0xf3, 0x00, 0xff];
            into.fill_with(|| {
                prefixes.get(self.0.random_range(0..24)).copied().unwrap_or_else(|| self.0.random())
            });
            self.0.random_ratio(15, 16)
        }
    }
    let (mut noise, mut interpreter) = (Noise(StdRng::seed_from_u64(2)), Interpreter::default());
    for round in 0..200_000 {
        let mut word = || {
            [noise.0.random(), noise.0.random_range(0..300), !noise.0.random_range(0..300u64)]
                [noise.0.random_range(0..3)]
        };
        let (registers, instruction) = (std::array::from_fn(|_| word()), word());
        interpreter.begin(&mut noise, instruction, &registers, [Mode::Full, Mode::Slice][round % 2]);
        (0..8).all(|_| interpreter.advance(&mut noise, 128).is_some());
        interpreter.runner().and_then(|mut runner| {
            runner.split_chunk(&mut noise).run(&mut noise, vec![Some(round as u64); 4])
        });
    }
}

/// Hashes `rdi` as Go does and `rsi` with CRC-32C, and searches 16 tags for one as a Swiss table does.
const HASH_AND_SEARCH: &[&[u8]] = &[
    &[0x66, 0x48, 0x0f, 0x6e, 0xc7],             // movq xmm0, rdi
    &[0x66, 0x48, 0x0f, 0x3a, 0x22, 0xc6, 0x01], // pinsrq xmm0, rsi, 1
    &[0x66, 0x0f, 0x6f, 0xd0],                   // movdqa xmm2, xmm0
    &[0x66, 0x0f, 0x38, 0xdc, 0xc2],             // aesenc xmm0, xmm2
    &[0x66, 0x48, 0x0f, 0x3a, 0x16, 0xc1, 0x01], // pextrq rcx, xmm0, 1
    &[0xf2, 0x48, 0x0f, 0x38, 0xf1, 0xce],       // crc32 rcx, rsi
    &[0x66, 0x0f, 0x6e, 0xcf],                   // movd xmm1, edi
    &[0x66, 0x0f, 0x60, 0xc9],                   // punpcklbw xmm1, xmm1
    &[0xf2, 0x0f, 0x70, 0xc9, 0x00],             // pshuflw xmm1, xmm1, 0
    &[0x66, 0x0f, 0x70, 0xc9, 0x44],             // pshufd xmm1, xmm1, 0x44
    &[0x66, 0x0f, 0x74, 0xca],                   // pcmpeqb xmm1, xmm2
    &[0x66, 0x0f, 0xd7, 0xf9],                   // pmovmskb edi, xmm1
    &[0x0f, 0xb6, 0xcd],                         // movzx ecx, ch
    &[0xc1, 0xe7, 0x04],                         // shl edi, 4
    &[0x31, 0xcf],                               // xor edi, ecx
    &LOAD_PAGE,
    &[0xcc; 16],
];

#[test]
fn a_interpreter_follows_the_vector_instructions_of_hash_tables() {
    let (code, keys) = (HASH_AND_SEARCH.concat(), [0x0107_0203_0704_0507, 0x0708_090a_0b0c_070d]);
    let (seen, _) = episode(&mut Interpreter::default(), code.as_ptr() as u64, keys, Mode::Full);
    // What a processor gives.
    assert_eq!(seen.table_pages, [0x824a5]);
}
