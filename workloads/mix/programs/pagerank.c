// PageRank by power iteration: pagerank EDGES VERTICES OUTPUT. EDGES holds pairs of 32-bit vertex numbers.
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { ITERATIONS = 20 };
static const double DAMPING = 0.85;

struct edge { uint32_t from, to; };

static void *zeroed(size_t count, size_t size) {
    void *array = calloc(count, size);
    if (!array) err(1, "calloc");
    return array;
}

int main(int argc, char **argv) {
    if (argc != 4) errx(2, "usage: pagerank EDGES VERTICES OUTPUT");
    size_t vertices = atol(argv[2]);
    FILE *input = fopen(argv[1], "rb");
    if (!input || fseek(input, 0, SEEK_END)) err(1, "%s", argv[1]);
    size_t edge_count = ftell(input) / sizeof(struct edge);
    rewind(input);
    struct edge *edges = zeroed(edge_count, sizeof *edges);
    if (fread(edges, sizeof *edges, edge_count, input) != edge_count) err(1, "%s", argv[1]);
    fclose(input);

    // The links into vertex v come from sources[first[v]] up to sources[first[v + 1]].
    uint32_t *out_degree = zeroed(vertices, sizeof *out_degree);
    uint32_t *first = zeroed(vertices + 1, sizeof *first);
    uint32_t *sources = zeroed(edge_count, sizeof *sources);
    for (size_t e = 0; e < edge_count; e++) {
        out_degree[edges[e].from]++;
        first[edges[e].to]++;
    }
    for (size_t v = 1; v <= vertices; v++) first[v] += first[v - 1];
    for (size_t e = 0; e < edge_count; e++) sources[--first[edges[e].to]] = edges[e].from;
    free(edges);

    double *rank = zeroed(vertices, sizeof *rank), *share = zeroed(vertices, sizeof *share);
    for (size_t v = 0; v < vertices; v++) rank[v] = 1.0 / vertices;
    for (int iteration = 0; iteration < ITERATIONS; iteration++) {
#pragma omp parallel for
        for (size_t v = 0; v < vertices; v++) share[v] = out_degree[v] ? rank[v] / out_degree[v] : 0;
#pragma omp parallel for schedule(dynamic, 16384)
        for (size_t v = 0; v < vertices; v++) {
            double sum = 0;
            for (uint32_t link = first[v]; link < first[v + 1]; link++) sum += share[sources[link]];
            rank[v] = (1 - DAMPING) / vertices + DAMPING * sum;
        }
    }

    FILE *output = fopen(argv[3], "wb");
    if (!output || fwrite(rank, sizeof *rank, vertices, output) != vertices || fclose(output))
        err(1, "%s", argv[3]);
}
