#include "access/declared_fields.h"

#include <algorithm>

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr char kPartPrefix = '~';
// A collision of two names only makes the other field count as a wall field.
constexpr size_t kNameDigitCount = 4;
constexpr size_t kEntryDigitCount = kNameDigitCount + 8;

std::string hash_name(std::string_view folded_name) {
  return fmt::format("{:04x}", hash_bytes(folded_name) & 0xffff);
}

std::string format_entry(std::string_view name, const boost::json::value& value) {
  return fmt::format("{}{:08x}", hash_name(fold_field_name(name)),
                     hash_bytes(format_json(value), hash_bytes(name)) & 0xffff'ffff);
}

std::set<std::string> list_entries(std::string_view metadata) {
  std::set<std::string> entries;
  for (const auto& [name, value] : parse_metadata(metadata)) {
    if (!value.is_null() && !is_load_field(name) && name != kDocumentField) {
      entries.insert(format_entry(name, value));
    }
  }
  return entries;
}

// Whether an entry of part, a result of find_declared_fields(), starts with prefix.
bool has_entry(std::string_view part, std::string_view prefix) {
  for (size_t offset = 1; offset < part.size(); offset += kEntryDigitCount) {
    if (part.substr(offset).starts_with(prefix)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::string format_declared_fields(std::string_view metadata) {
  std::string part(1, kPartPrefix);
  for (const std::string& entry : list_entries(metadata)) {
    part += entry;
  }
  return part;
}

std::string_view find_declared_fields(std::string_view digest) {
  digest.remove_prefix(std::min(digest.find(kPartPrefix), digest.size()));
  return digest.substr(0, digest.find('/'));
}

bool has_changed_wall_field(std::string_view digest, std::string_view metadata,
                            const WallFields& wall_fields) {
  const std::string_view part = find_declared_fields(digest).substr(1);
  std::set<std::string> differing_entries = list_entries(metadata);
  for (size_t offset = 0; offset < part.size(); offset += kEntryDigitCount) {
    if (const auto [entry, is_added] = differing_entries.emplace(part.substr(offset, kEntryDigitCount));
        !is_added) {
      differing_entries.erase(entry);
    }
  }
  return std::ranges::any_of(differing_entries, [&](const std::string& entry) {
    return !wall_fields || std::ranges::any_of(*wall_fields, [&](const std::string& folded_name) {
      return entry.starts_with(hash_name(folded_name));
    });
  });
}

std::string remove_recorded_wall_fields(std::string_view digest, std::string_view metadata,
                                        const WallFields& wall_fields) {
  const std::string_view part = find_declared_fields(digest);
  boost::json::object other_fields;
  for (const auto& [name, value] : parse_metadata(metadata)) {
    const std::string folded_name = fold_field_name(name);
    const bool is_recorded = value.is_null() ? !has_entry(part, hash_name(folded_name))
                                             : has_entry(part, format_entry(name, value));
    if (part.empty() || !is_recorded || !wall_fields || !wall_fields->contains(folded_name)) {
      other_fields[name] = value;
    }
  }
  return format_json(other_fields);
}

}  // namespace driftless
