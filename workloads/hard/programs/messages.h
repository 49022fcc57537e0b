// What the generated message types of the `build` job are made of.
#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#define FIELDS(...) auto fields() const { return std::tie(__VA_ARGS__); }

template <class Message> struct Table {
    std::vector<Message> rows;
    std::map<std::string, Message> named;

    void add(const std::string &name, const Message &row) {
        rows.push_back(row);
        named[name] = row;
    }

    void sort() {
        std::sort(rows.begin(), rows.end(), [](auto &a, auto &b) { return a.fields() < b.fields(); });
    }
};
