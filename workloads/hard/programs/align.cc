// Finds where each read comes from in a genome: looks up seeds in a sorted index, then compares by edit distance.
// An entry of the index is the 16 bases at every fourth position, two bits each, and then that position.
#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <numeric>
#include <vector>

constexpr int LENGTH = 100, SEED = 16, GOOD_ENOUGH = 8;
using Read = std::array<uint8_t, LENGTH>;

struct Match {
    int64_t position = -1;
    int distance = LENGTH;
};

template <class T> std::vector<T> load(const char *path) {
    std::vector<T> items(std::filesystem::file_size(path) / sizeof(T));
    std::ifstream file(path, std::ios::binary);
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.read(reinterpret_cast<char *>(items.data()), items.size() * sizeof(T));
    return items;
}

int edit_distance(const Read &read, const uint8_t *reference) {
    std::array<int, LENGTH + 1> row;
    std::iota(row.begin(), row.end(), 0);
    for (uint8_t base : read) {
        int diagonal = row[0]++;
        for (int column = 1; column <= LENGTH; column++) {
            int best = std::min({diagonal + (base != reference[column - 1]), row[column] + 1, row[column - 1] + 1});
            diagonal = row[column];
            row[column] = best;
        }
    }
    return row[LENGTH];
}

Match align(const Read &read, const std::vector<uint8_t> &genome, const std::vector<uint64_t> &index) {
    Match best;
    for (int offset = 0; offset + SEED <= LENGTH && best.distance > GOOD_ENOUGH; offset++) {
        uint64_t seed = 0;
        for (int base = 0; base < SEED; base++) seed = seed << 2 | read[offset + base];
        auto entry = std::lower_bound(index.begin(), index.end(), seed << 32);
        for (; entry != index.end() && *entry >> 32 == seed; entry++) {
            int64_t position = int64_t{static_cast<uint32_t>(*entry)} - offset;
            if (position < 0 || position + LENGTH > static_cast<int64_t>(genome.size())) continue;
            int distance = edit_distance(read, &genome[position]);
            if (distance < best.distance) best = {position, distance};
        }
    }
    return best;
}

int main() {
    auto genome = load<uint8_t>("genome");
    auto index = load<uint64_t>("index");
    auto reads = load<Read>("reads");
    std::vector<Match> matches(reads.size());
#pragma omp parallel for schedule(dynamic, 1024)
    for (size_t read = 0; read < reads.size(); read++) matches[read] = align(reads[read], genome, index);
    std::ios::sync_with_stdio(false);
    for (auto [position, distance] : matches) std::cout << position << ' ' << distance << '\n';
    return !std::cout.flush();
}
