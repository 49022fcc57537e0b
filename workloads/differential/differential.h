// A seeded program that makes random memory calls, many of which fail, and prints each result and what memory then
// holds. It has no model of what is right: it must print the same in a job as on plain Linux.
//
// It leaves out what docs/differences.md lists, and what Linux itself leaves to chance. Each such place says so.
#pragma once
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define PAGE 4096L
#define WORDS (PAGE / 8)
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define COUNT(array) ((long)(sizeof(array) / sizeof *(array)))
#define ONE_OF(...) ({ long all_[] = {__VA_ARGS__}; all_[below(COUNT(all_))]; })
#define MUST(condition) ((condition) ? (void)0 : err(2, "%s:%d: %s", __FILE__, __LINE__, #condition))

// All mappings end up here, far from where the kernel would put any. So addresses are the same in every run.
#define ARENA ((char *)0x200000000000)
enum { ARENA_PAGES = 8192, LONGEST = 1400 };

struct span { long first, pages; };

// What a load or a store gives instead of a value.
enum { SEGMENTATION_FAULT = 1, BUS_ERROR = 2 };
// Other threads store here while a call may destroy the page, so this word is never compared.
enum { UNCOMPARED_WORD = 1 };

// What differs from round to round.
extern struct mood {
    // WIPEONFORK is refused for a mapping that grows down, so a round has one or the other.
    bool has_stacks;
    // The process has as many mappings as it may. Other calls fail than on Linux, so it only has to survive.
    bool is_crowded;
    bool is_child;
} mood;

// main.c
uint64_t mix(uint64_t value);
long below(long bound);
void trace(const char *format, ...) __attribute__((format(printf, 1, 2)));
// "ok", or the name of errno.
const char *outcome(long result);
void take_steps(long count);

// arena.c
char *start_of(struct span);
long bytes_of(struct span);
long random_pages(void);
struct span random_span(long pages);
// A random part of one of the kernel's mappings, or of a hole.
struct span random_piece(void);
// The first piece of `span`.
struct span piece_of(struct span);
bool is_mapped(long page);
void note_cut(struct span);
void note_mapped(struct span);
void note_unmapped(struct span);
void catch_faults(void);
uint64_t load_word(long page, long word);
uint64_t store_word(long page, long word, uint64_t value);
uint64_t hash_of(const void *page);
uint64_t hash_page(long page);
void trace_samples(struct span);
void trace_everything(void);

// racers.c
void start_racers(bool churns);
// Until `end_race`, another thread may use some pages of these. It must see each as it was before or is afterwards.
void race_over(struct span, struct span);
// The same for a call that keeps contents and takes no access away. The other thread's stores must all arrive.
void race_to_store(struct span);
void end_race(void);

// files.c
enum { FILE_PAGES = 1100 };
// Nothing changes these. What a private mapping shows of a later change is left open.
extern int constant_files[2];
extern int changing_files[3];
void make_files(bool prefers_rack);
int reopen(int file, int flags);

// The operations, in mappings.c, segments.c, advice.c, accesses.c and files.c.
typedef void operation(void);
operation map_anonymous, map_private_file, map_shared, map_wrongly, unmap, protect;
operation resize, move, move_several, duplicate, remap_wrongly;
operation attach, detach;
operation discard, free_lazily, advise_on_forks, hint, advise_wrongly, lock, unlock;
operation load, store, load_by_call, store_by_call, fork_and_wait;
operation write_file, read_file, resize_file, punch_file;
void make_segments(void);
// Brings a mapping from where the kernel has put it into the arena.
void move_into_arena(char *from, struct span to);
