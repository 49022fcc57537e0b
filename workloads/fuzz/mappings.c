// Operations that change the address space.
#include "fuzz.h"

enum { READ_WRITE = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static struct region *free_slot(struct actor *actor) {
    for (int slot = 0; slot < MAX_REGIONS; slot++)
        if (!actor->regions[slot].pages) return &actor->regions[slot];
    return NULL;
}

static int free_slots(struct actor *actor) {
    int count = 0;
    for (int slot = 0; slot < MAX_REGIONS; slot++) count += !actor->regions[slot].pages;
    return count;
}

static void copy_part(struct region *to, struct region *from, size_t first, size_t pages) {
    memcpy(to, from, __builtin_offsetof(struct region, model));
    memcpy(to->model, from->model + first, pages * sizeof *to->model);
    to->base += first * PAGE;
    to->file_page += first;
    to->pages = pages;
}

// Chooses part of a region, and makes it a region of its own in the model.
static struct region *carve(struct actor *actor) {
    struct span span;
    if (!pick(actor, PROT_NONE, MAX_PAGES, &span) || span.region->kind == HEAP) return NULL;
    struct region *region = span.region;
    if (free_slots(actor) < 3) return note(actor, whole(region)), region;
    size_t end = span.first + span.pages;
    if (end < region->pages) copy_part(free_slot(actor), region, end, region->pages - end);
    region->pages = span.first ? span.first : end;
    if (!span.first) return region;
    struct region *middle = free_slot(actor);
    copy_part(middle, region, span.first, span.pages);
    return middle;
}

static void map_as(struct actor *actor, struct region *region, enum kind kind, char *at, size_t pages) {
    static const int extras[] = {0, 0, 0, MAP_POPULATE, MAP_NORESERVE, MAP_STACK};
    int flags = kind == SHARED ? MAP_SHARED | MAP_ANONYMOUS : kind == FILE_COPY ? MAP_PRIVATE : PRIVATE;
    flags |= extras[below(actor, 6)] | (at ? MAP_FIXED : 0);
    region->file_page = kind == FILE_COPY ? below(actor, MAX_PAGES - pages + 1) : 0;
    region->protection = below(actor, 8) ? READ_WRITE : below(actor, 2) ? PROT_READ : PROT_NONE;
    int file = kind == FILE_COPY ? pattern_file : -1;
    region->base = mmap(at, pages * PAGE, region->protection, flags, file, region->file_page * PAGE);
    MUST(actor, region->base != MAP_FAILED);
    region->pages = pages;
    region->kind = kind;
    region->inheritance = COPY;
    note(actor, whole(region));
    reset(actor, whole(region));
    if (kind == ANONYMOUS && below(actor, 3) == 0) madvise(region->base, pages * PAGE, MADV_HUGEPAGE);
    if (region->protection == READ_WRITE && below(actor, 2)) fill(actor, whole(region));
}

static void map_new(struct actor *actor, enum kind kind) {
    if (free_slots(actor) < 4) return unmap(actor);
    size_t pages = below(actor, 4) ? random_length(actor, MAX_PAGES) : 512 * (1 + below(actor, 3));
    map_as(actor, free_slot(actor), kind, NULL, pages);
}

void map(struct actor *actor) { map_new(actor, ANONYMOUS); }
void map_shared(struct actor *actor) { map_new(actor, SHARED); }
void map_file(struct actor *actor) { map_new(actor, FILE_COPY); }

// Takes in the regions that follow, so that one call spans several of the kernel's mappings.
static size_t swallow_neighbours(struct actor *actor, struct region *region) {
    size_t pages = region->pages;
    for (struct region *next = actor->regions; next < actor->regions + MAX_REGIONS; next++)
        if (next->pages && next->base == region->base + pages * PAGE && pages + next->pages <= MAX_PAGES) {
            pages += next->pages;
            next->pages = 0;
        }
    return pages;
}

void map_over(struct actor *actor) {
    struct region *region = carve(actor);
    if (!region) return;
    map_as(actor, region, ANONYMOUS, region->base, below(actor, 3) ? region->pages : swallow_neighbours(actor, region));
}

void unmap(struct actor *actor) {
    struct region *region = carve(actor);
    if (!region) return;
    size_t pages = below(actor, 3) ? region->pages : swallow_neighbours(actor, region);
    MUST(actor, munmap(region->base, pages * PAGE) == 0);
    region->pages = 0;
}

void remap(struct actor *actor) {
    struct region *region = carve(actor);
    if (!region) return;
    size_t before = region->pages, after = before;
    if (below(actor, 3)) after = random_length(actor, region->kind == ANONYMOUS ? MAX_PAGES : before);
    int flags = below(actor, 4) ? MREMAP_MAYMOVE : 0;
    char *target = NULL;
    if (flags && below(actor, 2)) {
        // The target has been written, so that its old pages could show through.
        MUST(actor, (target = mmap(NULL, after * PAGE, READ_WRITE, PRIVATE, -1, 0)) != MAP_FAILED);
        target[0] = target[after * PAGE - 1] = 1;
        flags |= MREMAP_FIXED;
    }
    struct region *left_behind = NULL;
    if (flags && after == before && region->kind == ANONYMOUS && (left_behind = free_slot(actor))) {
        flags |= MREMAP_DONTUNMAP;
        copy_part(left_behind, region, 0, before);
        reset(actor, whole(left_behind));
    }
    char *moved = mremap(region->base, before * PAGE, after * PAGE, flags, target);
    if (moved == MAP_FAILED && errno == ENOMEM && !flags && after > before) return;
    MUST(actor, moved != MAP_FAILED);
    region->base = moved;
    region->pages = after;
    if (after > before) reset(actor, (struct span){region, before, after - before});
}

// Only the first thread moves the break, and nothing calls malloc meanwhile.
void move_break(struct actor *actor) {
    struct region *heap = &actor->heap;
    if (actor->thread) return;
    if (!heap->base) {
        heap->base = (char *)(((uintptr_t)sbrk(0) + PAGE - 1) / PAGE * PAGE);
        heap->kind = HEAP;
        heap->protection = READ_WRITE;
    }
    size_t before = heap->pages;
    heap->pages = random_length(actor, MAX_PAGES) - 1;
    note(actor, whole(heap));
    MUST(actor, brk(address_of(heap, heap->pages)) == 0);
    if (heap->pages > before) reset(actor, (struct span){heap, before, heap->pages - before});
}

void protect(struct actor *actor) {
    struct region *region = carve(actor);
    if (!region) return;
    region->protection = region->protection != READ_WRITE ? READ_WRITE : below(actor, 2) ? PROT_READ : PROT_NONE;
    MUST(actor, mprotect(region->base, region->pages * PAGE, region->protection) == 0);
    if (region->protection == PROT_NONE) MUST(actor, write(actor->pipe[1], region->base, 1) < 0 && errno == EFAULT);
}

static int advise(struct span span, int advice) {
    return madvise(address_of(span.region, span.first), span.pages * PAGE, advice);
}

void discard(struct actor *actor) {
    struct span span;
    if (!pick(actor, PROT_NONE, MAX_PAGES, &span)) return;
    // madvise(2): shared pages outlive MADV_DONTNEED, but not MADV_REMOVE.
    bool shared = span.region->kind == SHARED;
    bool remove = shared && span.region->protection == READ_WRITE && below(actor, 2);
    MUST(actor, advise(span, remove ? MADV_REMOVE : MADV_DONTNEED) == 0);
    if (!shared || remove) reset(actor, span);
}

void free_lazily(struct actor *actor) {
    struct span span;
    if (!pick(actor, READ_WRITE, MAX_PAGES, &span) || span.region->kind != ANONYMOUS) return;
    MUST(actor, advise(span, MADV_FREE) == 0);
    for (size_t page = span.first; page < span.first + span.pages; page++) span.region->model[page].may_be_freed = true;
}

// Advice that must not change any contents.
void hint(struct actor *actor) {
    static const int hints[] = {MADV_WILLNEED, MADV_COLD, MADV_PAGEOUT, MADV_POPULATE_READ, MADV_POPULATE_WRITE};
    struct span span;
    if (pick(actor, READ_WRITE, MAX_PAGES, &span)) MUST(actor, advise(span, hints[below(actor, 5)]) == 0);
}

void set_inheritance(struct actor *actor) {
    struct region *region = carve(actor);
    if (!region) return;
    if (region->inheritance != COPY) {
        MUST(actor, advise(whole(region), region->inheritance == WIPE ? MADV_KEEPONFORK : MADV_DOFORK) == 0);
        region->inheritance = COPY;
    } else {
        region->inheritance = region->kind == ANONYMOUS && below(actor, 2) ? WIPE : OMIT;
        MUST(actor, advise(whole(region), region->inheritance == WIPE ? MADV_WIPEONFORK : MADV_DONTFORK) == 0);
    }
}
