// Sorts the attributes of one field, which often repeat and share long prefixes.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace driftless {

// A radix sort on eight bytes at a time, which compares strings only to confirm that they are equal.
class StringSorter {
 public:
  struct Entry {
    uint64_t sort_key;
    uint32_t id;        // An index into the strings.
    bool is_duplicate;  // Of the previous entry.
  };

  // strings must outlive it.
  explicit StringSorter(std::span<const std::string_view> strings) : strings_(strings) {}

  // The result is valid until the next call.
  std::span<const Entry> sort_strings(std::span<const uint32_t> ids);

 private:
  // Entries whose strings share their first prefix_length bytes.
  struct Group {
    std::span<Entry> entries;
    size_t prefix_length;
  };

  // Adds its ties to groups_.
  void sort_group(Group group);
  void sort_by_key(std::span<Entry> entries, uint64_t varying_bits);
  void sort_by_comparison(std::span<Entry> entries) const;

  const std::span<const std::string_view> strings_;
  std::vector<Entry> entries_;
  std::vector<Entry> buffer_;
  std::vector<Group> groups_;
};

}  // namespace driftless
