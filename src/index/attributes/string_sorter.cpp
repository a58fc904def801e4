#include "index/attributes/string_sorter.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "index/attributes/attribute_dictionary.h"

namespace driftless {

std::span<const StringSorter::Entry> StringSorter::sort_strings(std::span<const uint32_t> ids) {
  entries_.resize(ids.size());
  std::ranges::transform(ids, entries_.begin(), [](uint32_t id) { return Entry{.id = id}; });
  if (ids.size() > 1) {
    groups_.push_back({entries_, 0});
  }
  while (!groups_.empty()) {
    const Group group = groups_.back();
    groups_.pop_back();
    sort_group(group);
  }
  return entries_;
}

void StringSorter::sort_group(Group group) {
  const std::span<Entry> entries = group.entries;
  const auto get_suffix = [&](const Entry& entry) { return strings_[entry.id].substr(group.prefix_length); };
  std::string_view common_bytes = get_suffix(entries.front());
  size_t max_size = 0;
  for (const Entry& entry : entries) {
    const std::string_view suffix = get_suffix(entry);
    max_size = std::max(max_size, suffix.size());
    if (!suffix.starts_with(common_bytes)) {
      common_bytes = common_bytes.substr(0, count_common_bytes(common_bytes, suffix));
    }
  }
  if (common_bytes.size() == max_size) {
    for (Entry& entry : entries.subspan(1)) {
      entry.is_duplicate = true;
    }
    return;
  }
  group.prefix_length += common_bytes.size();
  uint64_t varying_bits = 0;
  for (Entry& entry : entries) {
    entry.sort_key = compute_sort_key(get_suffix(entry));
    varying_bits |= entry.sort_key ^ entries.front().sort_key;
  }
  // A key cannot tell the end of a string from zero bytes.
  if (varying_bits == 0) {
    sort_by_comparison(entries);
    return;
  }
  sort_by_key(entries, varying_bits);
  for (size_t begin = 0, end = 1; begin < entries.size(); ++end) {
    if (end == entries.size() || entries[end].sort_key != entries[begin].sort_key) {
      if (end - begin > 1) {
        groups_.push_back({entries.subspan(begin, end - begin), group.prefix_length});
      }
      begin = end;
    }
  }
}

void StringSorter::sort_by_key(std::span<Entry> entries, uint64_t varying_bits) {
  constexpr size_t kMinRadixSortedCount = 48;
  if (entries.size() < kMinRadixSortedCount) {
    std::ranges::sort(entries, {}, &Entry::sort_key);
    return;
  }
  buffer_.resize(std::max(buffer_.size(), entries.size()));
  std::span<Entry> source = entries;
  std::span<Entry> target = std::span(buffer_).first(entries.size());
  for (int shift = 0; shift < 64; shift += 8) {
    if ((varying_bits >> shift & 0xFF) == 0) {
      continue;
    }
    std::array<uint32_t, 256> offsets{};
    for (const Entry& entry : source) {
      ++offsets[entry.sort_key >> shift & 0xFF];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), uint32_t{0});
    for (const Entry& entry : source) {
      target[offsets[entry.sort_key >> shift & 0xFF]++] = entry;
    }
    std::swap(source, target);
  }
  if (source.data() != entries.data()) {
    std::ranges::copy(source, entries.begin());
  }
}

void StringSorter::sort_by_comparison(std::span<Entry> entries) const {
  std::ranges::sort(entries, {}, [this](const Entry& entry) { return strings_[entry.id]; });
  for (size_t index = 1; index < entries.size(); ++index) {
    entries[index].is_duplicate = strings_[entries[index].id] == strings_[entries[index - 1].id];
  }
}

}  // namespace driftless
