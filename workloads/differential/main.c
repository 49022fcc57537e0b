// differential SEED FIRST_ROUND ROUNDS [OPERATION TO LEAVE OUT]...
//
// Each round is a new process that makes 1,000 operations, so a difference can be replayed by its round alone.
#include "differential.h"

#include <linux/capability.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { STEPS = 1000, CROWDED_STEPS = 100 };

#define OFTEN(name, weight) {#name, name, weight}
static struct { const char *name; operation *run; int weight; } operations[] = {
    OFTEN(load, 100),         OFTEN(store, 200),          OFTEN(load_by_call, 20),  OFTEN(store_by_call, 20),
    OFTEN(map_anonymous, 80), OFTEN(map_private_file, 40), OFTEN(map_shared, 25),   OFTEN(map_wrongly, 15),
    OFTEN(unmap, 30),         OFTEN(protect, 50),         OFTEN(resize, 50),        OFTEN(move, 50),
    OFTEN(move_several, 15),  OFTEN(duplicate, 15),       OFTEN(remap_wrongly, 15), OFTEN(attach, 15),
    OFTEN(detach, 8),         OFTEN(discard, 50),         OFTEN(free_lazily, 15),   OFTEN(advise_on_forks, 40),
    OFTEN(hint, 40),          OFTEN(advise_wrongly, 8),   OFTEN(lock, 40),          OFTEN(unlock, 15),
    OFTEN(write_file, 8),     OFTEN(read_file, 8),        OFTEN(resize_file, 4),    OFTEN(punch_file, 4),
    OFTEN(fork_and_wait, 6),
};

struct mood mood;
static uint64_t random_state;
static long this_round, steps, total_weight;

uint64_t mix(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

long below(long bound) { return mix(random_state += 0x9e3779b97f4a7c15) % bound; }

void trace(const char *format, ...) {
    char line[256];
    va_list arguments;
    va_start(arguments, format);
    int length = sprintf(line, "%ld.%ld%s ", this_round, steps, mood.is_child ? " child" : "");
    length += vsprintf(line + length, format, arguments);
    va_end(arguments);
    line[length++] = '\n';
    MUST(write(mood.is_crowded ? -1 : STDOUT_FILENO, line, length) == length || mood.is_crowded);
}

const char *outcome(long result) { return result == -1 ? strerrorname_np(errno) : "ok"; }

void take_steps(long count) {
    while (count-- > 0) {
        int kind = 0;
        for (long lot = below(total_weight); lot >= operations[kind].weight; kind++) lot -= operations[kind].weight;
        steps++;
        operations[kind].run();
    }
}

// Leaves room for a few more mappings, so that calls go on meeting the limit at every stage of their work.
static void use_up_mappings(void) {
    enum { MOST = 1 << 17 };
    char *pages = mmap(NULL, MOST * PAGE, PROT_READ, MAP_PRIVATE, constant_files[0], 0);
    long page = 1;
    while (page < MOST && mprotect(pages + page * PAGE, PAGE, PROT_NONE) == 0) page += 2;
    MUST(munmap(pages, 2 * below(4) * PAGE + PAGE) == 0);
    mood.is_crowded = true;
}

static void play_round(uint64_t seed) {
    random_state = mix(mix(seed) + this_round);
    // Without some kinds of operation, the others reach states that they would not among all.
    for (int kind = 0; kind < COUNT(operations); kind++) {
        if (below(5) == 0 && operations[kind].run != store) operations[kind].weight = 0;
        total_weight += operations[kind].weight;
    }
    mood.has_stacks = below(4) == 0;
    catch_faults();
    make_segments();
    make_files(this_round % 2);
    start_racers(below(3) == 0);
    take_steps(STEPS);
    trace_everything();
    if (this_round % 16 == 15) use_up_mappings(), take_steps(CROWDED_STEPS);
}

static void leave_out(const char *name) {
    for (int kind = 0; kind < COUNT(operations); kind++)
        if (!strcmp(operations[kind].name, name)) return (void)(operations[kind].weight = 0);
    errx(2, "no operation is called %s", name);
}

// A job has none, and with them MADV_HWPOISON would harm the machine.
static void drop_capabilities(void) {
    struct __user_cap_data_struct none[2] = {0};
    MUST(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, none) == 0);
}

int main(int count, char **arguments) {
    if (count < 4) errx(2, "usage: differential SEED FIRST_ROUND ROUNDS [OPERATION TO LEAVE OUT]...");
    for (int n = 4; n < count; n++) leave_out(arguments[n]);
    drop_capabilities();
    MUST(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){512 * PAGE, 512 * PAGE}) == 0);
    MUST(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    long first = atol(arguments[2]), end = first + atol(arguments[3]);
    for (this_round = first; this_round < end; this_round++) {
        int status;
        if (fork() == 0) play_round(strtoull(arguments[1], NULL, 10)), _exit(0);
        MUST(wait(&status) > 0);
        if (status != 0) errx(1, "round %ld ended with status %#x", this_round, status);
    }
}
