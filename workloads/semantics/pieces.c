// What depends on where one piece of memory ends and the next begins: detaching segments, the growth of stacks, and holes.
#include "check.h"

#include <sys/shm.h>

enum { ONTO = MREMAP_MAYMOVE | MREMAP_FIXED, STACK = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN };

// The kernel puts nothing here.
#define HOLE ((char *)0x200000000000)

static bool is_mapped(char *page) { return msync(page, PAGE, MS_ASYNC) == 0; }

static long attachments(int segment) {
    struct shmid_ds status;
    return shmctl(segment, IPC_STAT, &status) == 0 ? (long)status.shm_nattch : -1;
}

// An attachment elsewhere keeps it until the process ends.
static int new_segment(long bytes) {
    int segment = shmget(IPC_PRIVATE, bytes, 0600);
    CHECK(shmat(segment, NULL, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, NULL) == 0);
    return segment;
}

PROMISE(detaching_takes_the_pieces_of_one_attachment_and_no_others) {
    int segment = new_segment(4 * MIB);
    char *a = shmat(segment, HOLE, 0), *b = shmat(segment, HOLE + 8 * MIB, 0);
    fill(a, 4 * MIB, 1);
    CHECK(mremap(b + MIB, MIB, MIB, ONTO, a + MIB) == a + MIB && shmdt(a) == 0);
    CHECK(!is_mapped(a) && !is_mapped(a + 2 * MIB) && holds_at(a + MIB, MIB, 1, MIB));
    CHECK(shmdt(b) == 0 && !is_mapped(b + 2 * MIB) && is_mapped(a + MIB) && attachments(segment) == 2);
    CHECK(shmdt(a) == 0 && !is_mapped(a + MIB) && attachments(segment) == 1);
    FAILS(shmdt(a), EINVAL);
}

PROMISE(a_segment_is_attached_as_long_as_any_piece_is_mapped) {
    int segment = new_segment(MIB);
    char *a = shmat(segment, HOLE, 0);
    CHECK(munmap(a, PAGE) == 0 && attachments(segment) == 2);
    CHECK(madvise(a + PAGE, MIB - PAGE, MADV_DONTFORK) == 0);
    CHECK(status_of(IN_CHILD(map(PAGE, 0); CHECK(attachments(segment) == 3))) == 0);
    CHECK(mmap(a, MIB, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == a && attachments(segment) == 1);
}

static void *keep_loading(void *word) {
    for (;;) *(volatile char *)word;
}

PROMISE(a_stack_grows_into_a_segment_the_moment_that_it_is_detached) {
    int segment = new_segment(64 * PAGE);
    char *top = mmap(HOLE + 64 * PAGE, PAGE, READ_WRITE, STACK, -1, 0);
    start_thread(keep_loading, top - PAGE);
    for (int round = 0; round < 200; round++) {
        CHECK(shmat(segment, HOLE, SHM_REMAP) == HOLE);
        CHECK(round % 2 || munmap(HOLE + 8 * PAGE, PAGE) == 0);
        CHECK(shmdt(HOLE) == 0);
    }
}

static bool can_grow_to(char *address) { return status_of(IN_CHILD(*(volatile char *)address = 1)) == 0; }

// The limit applies to each mapping, so it matters which have merged.
PROMISE(a_stack_shares_its_limit_with_the_same_neighbours_as_on_linux) {
    CHECK(setrlimit(RLIMIT_STACK, &(struct rlimit){8 * MIB, 8 * MIB}) == 0);
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    CHECK(mmap(HOLE, 7 * MIB, READ_WRITE, STACK, -1, 0) == HOLE);
    CHECK(mmap(HOLE - PAGE, PAGE, READ_WRITE, STACK | MAP_NORESERVE, -1, 0) == HOLE - PAGE);
    CHECK(can_grow_to(HOLE - 2 * MIB) && munmap(HOLE - PAGE, PAGE) == 0);
    *HOLE = 1;
    start_thread(keep_loading, HOLE + MIB);
    for (int round = 0; round < 100; round++) {
        CHECK(mmap(HOLE + MIB, PAGE, READ_WRITE, STACK, -1, 0) == HOLE + MIB);
        CHECK(round % 10 || !can_grow_to(HOLE - 2 * MIB));
    }
}

static int punched_file;

static void *keep_storing_and_writing_back(void *pages) {
    for (long count = 0;; count++) {
        ((volatile long *)pages)[count % 2 * PAGE / 8] = count;
        sync_file_range(punched_file, 0, 0, SYNC_FILE_RANGE_WRITE);
    }
}

// The kernel tells a FUSE file system of the hole before it drops its own pages. This one has half of a page too.
PROMISE(a_hole_stays_empty_though_its_old_pages_are_written_back_meanwhile) {
    int files[] = {memfd_create("", 0), filled_file(PAGE, 1),
                   on_rack() ? open("/rack/punched", O_RDWR | O_CREAT, 0600) : filled_file(PAGE, 1)};
    for (int i = 0; i < 3; i++)
        CHECK(status_of(IN_CHILD({
                  CHECK(ftruncate(punched_file = files[i], 2 * PAGE) == 0);
                  volatile char *a = mmap(NULL, 2 * PAGE, READ_WRITE, MAP_SHARED, punched_file, 0);
                  start_thread(keep_storing_and_writing_back, (void *)a);
                  for (int round = 1; round < 60; round++) {
                      a[8] = round, a[PAGE - 1] = a[2 * PAGE - 1] = 1;
                      CHECK(fallocate(punched_file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE / 2, 3 * PAGE / 2) == 0);
                      CHECK(a[8] == (char)round && a[PAGE - 1] == 0 && a[2 * PAGE - 1] == 0);
                  }
              })) == 0);
}
