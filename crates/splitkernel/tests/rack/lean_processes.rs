//! A small process stops seldom, and gets the traps that it was spared before they matter.

use sk_testkit::{Rack, wait_until};

use crate::batch::submit;
use crate::pager_limits::{install, succeeds};
use crate::suspending::log;

/// Prints the mean number of stops in a process's life. Each is a voluntary context switch.
const SHORT_PROCESSES: &str = r#"
    long usage[18] = {0};
    for (int round = 0; round < 200; round++) {
        if ((round % 2 ? fork() : vfork()) == 0) execl("/bin/true", "true", NULL), _exit(1);
        int status;
        if (wait(&status) < 0 || status) return 1;
    }
    syscall(98, -1, usage);
    dprintf(1, "%ld\n", usage[16] / 200);"#;

#[test]
fn a_short_process_stops_at_most_nine_times() {
    let rack = Rack::up("");
    let stops = rack.run("-D /", &[&install(&rack, SHORT_PROCESSES)]).succeeded();
    assert!(stops.trim().parse::<u32>().unwrap() <= 9, "{stops}");
}

/// Only its loader's two opens stop it more, twice each. A thread and a large buffer then bring it the other traps.
#[test]
fn a_short_process_stays_lean_after_checkpoints_and_can_still_grow() {
    const GROWING: &str = r#"python3 -c 'import threading
threading.Thread(target=lambda: print(sum(bytearray(b"\1") * (100 << 20)) >> 20)).start()'"#;
    let rack = Rack::up("");
    let program = install(&rack, SHORT_PROCESSES);
    let script = format!("echo ready; until [ -e /rack/go ]; do sleep 0.05; done; {program}; {GROWING}");
    let id = submit(&rack, "--requeue -D /", &format!("unset LD_LIBRARY_PATH; {script}"));
    wait_until("it has begun", || !log(&rack, &id).is_empty());
    (0..2).for_each(|_| _ = rack.cli(&format!("checkpoint {id}")).succeeded());
    std::fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
    let numbers: Vec<u32> = log(&rack, &id).lines().skip(1).map(|line| line.parse().unwrap()).collect();
    assert!(matches!(numbers[..], [..=13, 100]), "{numbers:?}");
}

#[test]
fn a_parent_whose_vfork_child_has_made_it_paged_is_followed_from_its_next_call() {
    const MAIN: &str = r#"
        static char *volatile large, *volatile end;
        if (vfork() == 0) {
            large = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            end = sbrk(0);
            sbrk(4096), end += 4096;
            _exit(0);
        }
        if ((int)syscall(12, 0) != (int)(long)end) return 1;
        memset(large, 1, 64 << 20);
        for (long page = 0; page < 16384; page += 64) munmap(large + page * 4096, 4096);
        for (long page = 0; page < 16384; page++) if (page % 64 && large[page * 4096] != 1) return 2;"#;
    succeeds(&Rack::up(""), "--cache 16M", MAIN);
}

#[test]
fn a_first_thread_starts_from_a_stack_with_no_room_and_changes_none_of_it() {
    const MAIN: &str = r#"
        static volatile int has_run;
        char *pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long room = 16; room < 4096; room += 3072) {
            int status;
            if (fork()) { if (wait(&status) < 0 || status) return 1; continue; }
            memset(pages, 7, 8192), mprotect(pages, 4096, PROT_NONE);
            long flags = 0x100 | 0x800 | 0x10000, result = 56;
            asm volatile("xchg %%rsp, %%rbx; syscall; test %%eax, %%eax; jnz 1f; movl $1, (%%rdx); mov $60, %%eax; syscall; 1: xchg %%rsp, %%rbx"
                : "+a"(result) : "b"(pages + 4096 + room), "D"(flags), "S"(0), "d"(&has_run) : "rcx", "r11", "memory");
            while (result > 0 && !has_run) {}
            for (int at = 4096; at < 8192; at++) if (pages[at] != 7) _exit(2);
            _exit(result <= 0);
        }"#;
    succeeds(&Rack::up(""), "", MAIN);
}

#[test]
fn a_mapping_keeps_the_register_with_its_flags() {
    const MAIN: &str = r#"
        register long flags asm("r10") = MAP_PRIVATE | MAP_ANONYMOUS, file asm("r8") = -1, offset asm("r9") = 0;
        long result = 9;
        asm volatile("syscall" : "+a"(result), "+r"(flags) : "D"(0), "S"(4096), "d"(3), "r"(file), "r"(offset) : "rcx", "r11");
        return result < 0 || flags != (MAP_PRIVATE | MAP_ANONYMOUS);"#;
    succeeds(&Rack::up(""), "", MAIN);
}
