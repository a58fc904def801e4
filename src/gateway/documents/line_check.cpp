#include "gateway/documents/line_check.h"

#include <array>
#include <boost/json/value_from.hpp>

#include "gateway/documents/file_identity.h"

namespace driftless {
namespace {

// False if the digests are unknown, as for a line that does not come from a file.
bool keeps_all_texts(const DocumentLine& line, const DocumentChange& document) {
  absl::flat_hash_set<ValueDigest> removed_digests = document.passage_digests;
  for (const SplitDigests& split : line.splits) {
    for (const ValueDigest digest : split.digests) {
      removed_digests.erase(digest);
    }
  }
  return removed_digests.empty() && !document.passage_digests.empty();
}

std::vector<std::string> list_copied_ids(const DocumentLine& line, size_t index,
                                         std::span<const std::string> ids,
                                         std::span<const DocumentChange> changes, const CopyTable& copy_table,
                                         const DocumentRules& rules) {
  std::vector<StoredCopy> copies = list_compared_copies(line, ids, changes, copy_table);
  if (check_document_visible(changes[index].metadata, rules.mandatory_filter)) {
    // If the stored passages differ in a field, no field counts as kept.
    const std::string metadata =
        build_final_metadata(std::array{&line}, ids[index], changes[index].metadata).value_or(line.metadata);
    const std::vector<std::string> conflicting_ids =
        list_conflicting_copies(line, index, metadata, ids, changes, copy_table, rules);
    std::erase_if(copies,
                  [&](const StoredCopy& copy) { return std::ranges::count(conflicting_ids, copy.id) == 0; });
  } else {
    // The reply must not depend on the text or the fields of a hidden target. Without those, only a whole
    // copy can be told from a similar contract.
    std::erase_if(copies, [](const StoredCopy& copy) { return !copy.is_whole; });
  }
  std::vector<std::string> copied_ids;
  for (const StoredCopy& copy : copies) {
    const DocumentChange& document = changes[std::ranges::lower_bound(ids, copy.id) - ids.begin()];
    if (!copy.shares_only_template() && check_document_visible(document.metadata, rules.mandatory_filter)) {
      copied_ids.push_back(copy.id);
    }
  }
  return copied_ids;
}

}  // namespace

LineCheck check_line(const DocumentLine& line, std::span<const std::string> ids,
                     std::span<const DocumentChange> changes, const CopyTable& copy_table,
                     const DocumentRules& rules) {
  const size_t index = find_target_index(line, ids, changes);
  const Result<std::string> metadata = validate_document_line(line, index, ids, changes, copy_table, rules);
  if (metadata) {
    return changes[index].metadata.empty()
               ? LineCheck()
               : LineCheck{.amended_id = ids[index], .removes_text = !keeps_all_texts(line, changes[index])};
  }
  return {.status = tl::unexpected(metadata.error()),
          .copied_ids = list_copied_ids(line, index, ids, changes, copy_table, rules)};
}

boost::json::object format_line_check(uint64_t line_number, const LineCheck& check) {
  return {{"line", line_number},
          {"amended_id", check.amended_id ? boost::json::value(*check.amended_id) : boost::json::value()},
          {"removes_text", check.removes_text},
          {"copied_ids", boost::json::value_from(check.copied_ids)}};
}

}  // namespace driftless
