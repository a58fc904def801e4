#include "access/deleted_wall_values.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>

#include "common/hash.h"
#include "common/json.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr uint64_t kNameHashMask = 0xffff'ffff'0000'0000;

// Returns the entry of each wall field, by its masked hash of the name.
std::map<uint64_t, uint64_t> hash_wall_values(const WallFields& fields, std::string_view routing_key,
                                              std::string_view metadata) {
  std::map<uint64_t, uint64_t> value_hashes;
  const auto get_value_hash = [&](std::string_view folded_name) -> uint64_t& {
    return value_hashes[hash_bytes(folded_name) & kNameHashMask];
  };
  if (fields) {
    std::ranges::for_each(*fields, get_value_hash);
  }
  for (const auto& [name, value] : parse_metadata(metadata)) {
    if (const std::string folded_name = fold_field_name(name);
        !value.is_null() && (!fields || fields->contains(folded_name))) {
      get_value_hash(folded_name) +=
          hash_bytes(format_json(value), hash_bytes(name, hash_bytes(routing_key)));
    }
  }
  for (auto& [name_hash, value_hash] : value_hashes) {
    value_hash = name_hash | (value_hash & ~kNameHashMask);
  }
  return value_hashes;
}

// Returns nothing unless the passage was loaded from a file.
std::optional<uint64_t> hash_file_bytes(std::string_view routing_key, std::string_view metadata) {
  const std::string digest = find_document_digest(metadata);
  return digest.empty()
             ? std::nullopt
             : std::optional(hash_bytes(get_bytes_digest(digest), hash_bytes(routing_key)) & ~kNameHashMask);
}

std::set<uint64_t> decode_wall_entries(std::string_view record) {
  std::set<uint64_t> entries;
  for (; record.size() >= sizeof(uint64_t); record.remove_prefix(sizeof(uint64_t))) {
    entries.insert(boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(record.data())));
  }
  return entries;
}

std::string encode_wall_entries(const std::set<uint64_t>& entries) {
  std::string record;
  for (const uint64_t entry : entries) {
    const uint64_t big_endian_entry = boost::endian::native_to_big(entry);
    record.append(reinterpret_cast<const char*>(&big_endian_entry), sizeof(big_endian_entry));
  }
  return record;
}

}  // namespace

std::string hash_deleted_wall_values(const WallFields& fields, std::string_view routing_key,
                                     std::string_view metadata) {
  if (has_delete_mark(metadata)) {
    return "";
  }
  std::set<uint64_t> entries;
  if (const std::optional<uint64_t> file_entry = hash_file_bytes(routing_key, metadata)) {
    entries.insert(*file_entry);
  }
  for (const auto& [name_hash, entry] : hash_wall_values(fields, routing_key, metadata)) {
    entries.insert(entry);
  }
  return encode_wall_entries(entries);
}

std::string merge_deleted_wall_values(std::string_view record, std::string_view other_record) {
  std::set<uint64_t> entries = decode_wall_entries(record);
  for (const uint64_t entry : decode_wall_entries(other_record)) {
    // No write can repeat two values of one field, so a third would add nothing.
    if (const uint64_t name_hash = entry & kNameHashMask;
        name_hash == 0 ||
        std::distance(entries.lower_bound(name_hash), entries.upper_bound(name_hash | ~kNameHashMask)) < 2) {
      entries.insert(entry);
    }
  }
  return encode_wall_entries(entries);
}

bool has_all_wall_fields(std::string_view record, const WallFields& fields) {
  const std::set<uint64_t> entries = decode_wall_entries(record);
  return !record.empty() && (!fields || std::ranges::all_of(*fields, [&](std::string_view folded_name) {
    const uint64_t name_hash = hash_bytes(folded_name) & kNameHashMask;
    return entries.lower_bound(name_hash) != entries.upper_bound(name_hash | ~kNameHashMask);
  }));
}

bool repeats_deleted_wall_values(std::string_view record, const WallFields& fields,
                                 std::string_view routing_key, std::string_view metadata) {
  if (record.empty()) {
    return true;
  }
  std::set<uint64_t> entries = decode_wall_entries(record);
  const auto first_field = entries.upper_bound(~kNameHashMask);
  if (const std::optional<uint64_t> file_entry = hash_file_bytes(routing_key, metadata);
      file_entry && first_field != entries.begin() && !entries.contains(*file_entry)) {
    return true;
  }
  entries.erase(entries.begin(), first_field);
  const std::map<uint64_t, uint64_t> written = hash_wall_values(fields, routing_key, metadata);
  return std::ranges::all_of(entries, [&](uint64_t entry) {
    const auto found = written.find(entry & kNameHashMask);
    return found != written.end() ? found->second == entry : fields || (entry & ~kNameHashMask) == 0;
  });
}

}  // namespace driftless
