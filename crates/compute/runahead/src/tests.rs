//! Interpreters explore this very process, whose compiled functions serve as their programs.

use std::collections::BTreeSet;
use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Interpreter, Mode, PAGE_BYTES, Program, Prospect, Scratch, SliceRunner};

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

    /// It counts as one read.
    fn gather(&mut self, addresses: &[u64]) -> Vec<Option<u64>> {
        let reads = self.reads;
        let words = addresses.iter().map(|&address| self.read_word(address)).collect();
        self.reads = reads + 1;
        words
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
    assert!(interpreter.runners(&mut process).is_empty());

    let mut registers = [0; 16];
    (registers[RDI], registers[RSI]) = (pointers.as_ptr() as u64, LONG_LOOP as u64);
    interpreter.begin(&mut process, code.as_ptr() as u64, &registers, Mode::Slice);
    let [runner] = runners(&mut interpreter, &mut process);
    (process.table_pages, process.reads) = Default::default();
    let wanted = places[100..].iter().map(|&place| pages[place as usize]);
    check(runner, process, wanted.collect());
}

/// Goes on until there is a slice, which must have so many strands.
fn runners<const STRANDS: usize>(
    interpreter: &mut Interpreter,
    process: &mut ThisProcess,
) -> [SliceRunner; STRANDS] {
    loop {
        interpreter.advance(process, 16).unwrap();
        let runners = interpreter.runners(process);
        if !runners.is_empty() {
            return runners.try_into().unwrap_or_else(|all: Vec<_>| panic!("{} strands", all.len()));
        }
    }
}

/// Runs one chunk.
fn goes_on(runner: &mut SliceRunner, program: &mut impl Program) -> bool {
    runner.run_chunk(program, &mut Scratch::default()).1 == Prospect::GoesOn
}

/// Begins a sliced episode of `code`, with these first two arguments.
fn sliced(code: &[u8], arguments: [u64; 2]) -> (Interpreter, ThisProcess) {
    let (mut interpreter, mut registers) = (Interpreter::default(), [0; 16]);
    let (mut process, _) = episode(&mut interpreter, 0, [0; 2], Mode::Full);
    [registers[RDI], registers[RSI]] = arguments;
    interpreter.begin(&mut process, code.as_ptr() as u64, &registers, Mode::Slice);
    (interpreter, process)
}

#[test]
fn the_chunks_of_a_long_loop_find_all_its_pages_and_stop_at_its_end() {
    with_runner(|mut runner, mut process, wanted| {
        assert!(runner.is_compiled());
        while goes_on(&mut runner, &mut process) {}
        assert!(process.reads < LONG_LOOP as u32 / 8, "{} reads", process.reads);
        assert_eq!(process.table_pages.last(), wanted.last());
        assert!(BTreeSet::from_iter(process.table_pages).is_superset(&wanted.into_iter().collect()));
    });
}

/// Goes up through the addresses at `rdi` and down through those at `rsi`, for ever. It uses each a lap after loading it.
const TWO_SIDED_LOOP: &[&[u8]] = &[
    &[0x48, 0x8b, 0x10],       // mov rdx, [rax]
    &[0x48, 0x8b, 0x11],       // mov rdx, [rcx]
    &[0x48, 0x8b, 0x07],       // mov rax, [rdi]
    &[0x48, 0x8b, 0x0e],       // mov rcx, [rsi]
    &[0x48, 0x83, 0xc7, 0x08], // add rdi, 8
    &[0x48, 0x83, 0xee, 0x08], // sub rsi, 8
    &[0xeb, -22i8 as u8],      // jmp start
    &[0xcc; 16],
];

#[test]
fn each_side_of_a_loop_over_two_arrays_can_be_followed_by_itself() {
    let pages: Vec<u64> = (0..20_000).map(|index| index * 7919 % TABLE_PAGES).collect();
    let addresses: Vec<u64> = pages.iter().map(|page| TABLE + page * PAGE_BYTES).collect();
    let code = TWO_SIDED_LOOP.concat();
    let (mut interpreter, mut process) = sliced(&code, [0, 19_999].map(|at| &raw const addresses[at] as u64));
    let sides = [pages.clone(), pages.iter().rev().copied().collect()];
    for (mut runner, side) in runners::<2>(&mut interpreter, &mut process).into_iter().zip(sides) {
        process.table_pages.clear();
        assert!(goes_on(&mut runner, &mut process));
        let found = &process.table_pages;
        assert!(found.len() > 500 && side.windows(found.len()).take(50).any(|it| it == found), "{found:?}");
    }
}

/// Loads from pages of the table at `rsi` that a random generator in `rdi` picks.
const RANDOM_LOOP: &[&[u8]] = &[
    &[0x48, 0x8b, 0x14, 0x06],                   // mov rdx, [rsi + rax]
    &[0x48, 0x69, 0xff, 0x6d, 0x4e, 0xc6, 0x41], // imul rdi, rdi, 0x41c64e6d
    &[0x89, 0xf8],                               // mov eax, edi
    &[0xeb, -15i8 as u8],                        // jmp start
    &[0xcc; 16],
];

#[test]
fn a_loop_whose_addresses_depend_on_all_its_earlier_laps_is_interpreted() {
    let code = RANDOM_LOOP.concat();
    let (mut interpreter, mut process) = sliced(&code, [1, TABLE]);
    let [mut runner] = runners(&mut interpreter, &mut process);
    assert!(!runner.is_compiled() && goes_on(&mut runner, &mut process));
    let wanted = (1..1000).map(|lap| u64::from(0x41c6_4e6d_u32.wrapping_pow(lap)) / PAGE_BYTES);
    assert!(BTreeSet::from_iter(process.table_pages).is_superset(&wanted.collect()));
}

/// Hashes each of `rsi` keys at `rdi` to a place in the table.
const HASHING_LOOP: &[&[u8]] = &[
    &[0x8b, 0x0f],                               // mov ecx, [rdi]
    &[0x48, 0x69, 0xc1, 0x15, 0x7c, 0x4a, 0x7f], // imul rax, rcx, 0x7f4a7c15
    &[0x48, 0xd3, 0xc0],                         // rol rax, cl
    &[0x48, 0x0f, 0xbf, 0xd1],                   // movsx rdx, cx
    &[0x48, 0x01, 0xd0],                         // add rax, rdx
    &[0x48, 0x83, 0xc0, 0x03],                   // add rax, 0x3
    &[0x48, 0x83, 0xc0, 0x04],                   // add rax, 0x4
    &[0x39, 0xc8],                               // cmp eax, ecx
    &[0x48, 0x0f, 0x42, 0xc1],                   // cmovb rax, rcx
    &[0x25, 0xf8, 0xff, 0xff, 0x0f],             // and eax, 0xffffff8
    &[0x48, 0xba],                               // mov rdx, TABLE
    &TABLE.to_le_bytes(),
    &[0x48, 0x8b, 0x14, 0x10], // mov rdx, [rax + rdx]
    &[0x48, 0x83, 0xc7, 0x04], // add rdi, 0x4
    &[0x48, 0xff, 0xce],       // dec rsi
    &[0x75, 0xc3],             // jnz start
    &[0xcc; 16],
];

#[test]
fn a_compiled_slice_finds_what_an_interpreted_one_does_at_less_cost() {
    let (keys, code) = (random_words(2000, u64::MAX), HASHING_LOOP.concat());
    let [compiled, interpreted] = [false, true].map(|never_compiles| {
        let (mut interpreter, entry) = (Interpreter::default(), code.as_ptr() as u64);
        interpreter.never_compiles = never_compiles;
        // This teaches it which branch ends the loop.
        episode(&mut interpreter, entry, [keys.as_ptr() as u64, 100], Mode::Full);
        let (process, steps) = episode(&mut interpreter, entry, [keys.as_ptr() as u64, 4000], Mode::Slice);
        (BTreeSet::from_iter(process.table_pages), steps)
    });
    assert_eq!(compiled.0.symmetric_difference(&interpreted.0).count(), 0);
    assert!((3500..=4000).contains(&compiled.0.len()), "{} pages", compiled.0.len());
    assert!(compiled.1 < interpreted.1 / 2, "{} against {}", compiled.1, interpreted.1);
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
        interpreter.runners(&mut noise).iter_mut().for_each(|runner| _ = goes_on(runner, &mut noise));
    }
}

/// Random code seldom loops, so here it is put into a loop.
#[test]
fn no_loop_can_make_the_compiler_or_its_graph_panic() {
    const CODE: u64 = 1 << 20;
    struct Looping(Vec<u8>, u64);
    impl Program for Looping {
        fn touch(&mut self, _: u64) {}

        fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
            for (offset, byte) in (0..).zip(into) {
                let at = address.wrapping_add(offset);
                *byte = self
                    .0
                    .get(at.wrapping_sub(CODE) as usize)
                    .map_or((at.wrapping_mul(self.1) >> 56) as u8, |it| *it);
            }
            !address.is_multiple_of(17)
        }
    }
    let (mut random, mut interpreter, mut compiled) = (StdRng::seed_from_u64(3), Interpreter::default(), 0);
    for _ in 0..10_000 {
        let mut code = TWO_SIDED_LOOP[..6].concat();
        while code.len() < 40 {
            let prefix: &[u8] = [&[][..], &[0x48], &[0x48, 0x0f], &[0x66], &[0xf3, 0x0f], &[0xc4, 0xe2]]
                [random.random_range(0..6)];
            let bytes = [prefix, &random.random::<[u8; 15]>()].concat();
            let instruction = iced_x86::Decoder::new(64, &bytes, 0).decode();
            if instruction.flow_control() == iced_x86::FlowControl::Next {
                code.extend(&bytes[..instruction.len()]);
            }
        }
        code.extend([[0xeb, 0x75][random.random_range(0..2)], (-2 - code.len() as i8) as u8]);
        let registers =
            std::array::from_fn(|_| (random.random::<i64>() >> random.random_range(0..64)) as u64);
        let mut program = Looping(code, random.random());
        interpreter.forget_code();
        interpreter.begin(&mut program, CODE, &registers, Mode::Slice);
        (0..4).all(|_| interpreter.advance(&mut program, 128).is_some());
        for mut runner in interpreter.runners(&mut program) {
            compiled += u32::from(runner.is_compiled());
            goes_on(&mut runner, &mut program);
        }
    }
    assert!(compiled > 100, "only {compiled} were compiled");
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
