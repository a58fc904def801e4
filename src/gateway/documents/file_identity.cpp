#include "gateway/documents/file_identity.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/document_source.h"
#include "gateway/documents/copy_conflicts.h"
#include "gateway/documents/text_digests.h"

namespace driftless {
namespace {

namespace json = boost::json;

size_t find_id_index(std::span<const std::string> ids, const std::string& id) {
  return std::ranges::lower_bound(ids, id) - ids.begin();
}

std::string_view get_file_name(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

bool has_source(const DocumentChange& document, const std::string& source) {
  return std::ranges::count(document.metadata, source, find_document_source) != 0;
}

// Unlike a CopyTable, it knows whether the document has a standard text.
bool has_half_of_texts(const DocumentChange& document, const DocumentLine& line) {
  return std::ranges::any_of(line.splits, [&](const SplitDigests& split) {
    const size_t shared_count = std::ranges::count_if(
        split.digests, [&](ValueDigest digest) { return document.passage_digests.contains(digest); });
    return shared_count != 0 && 2 * shared_count >= split.digests.size();
  });
}

// Returns the fields that a user has set, by their encoded names, except for the keys of skipped_fields.
std::map<std::string, json::value> parse_user_fields(std::string_view metadata,
                                                     const json::object& skipped_fields = {}) {
  std::map<std::string, json::value> fields;
  for (const auto& [field, value] : parse_metadata(metadata)) {
    if (field != kDocumentField && field != kSourceField && !skipped_fields.contains(field)) {
      fields.emplace(encode_field(field), value);
    }
  }
  return fields;
}

// Compares one line with stored documents.
struct IdentityCheck {
  IdentityCheck(const DocumentLine& line, const std::string& target_id, std::string_view new_metadata,
                const DocumentRules& request_rules)
      : id(target_id),
        source(get_line_source(line)),
        rules(request_rules),
        line_metadata(parse_metadata(line.metadata)),
        named_fields(parse_user_fields(line.metadata)),
        new_fields(parse_user_fields(new_metadata)),
        conflicts(target_id) {}

  // Fails if the duplicate is hidden. Otherwise it adds to conflicts, as the compare functions do.
  Status check_possible_duplicate(std::string_view duplicate_id, std::string_view metadata) {
    if (!check_metadata_visible(metadata, rules.mandatory_filter)) {
      return make_error(
          ErrorCode::kForbidden,
          "\"{}\" may be the same file as the document \"{}\", which the API key may not change", id,
          duplicate_id);
    }
    for (const auto& [field, value] : parse_user_fields(metadata, line_metadata)) {
      if (!value.is_null() && !named_fields.contains(field) &&
          (!new_fields.contains(field) || new_fields.at(field) != value)) {
        conflicts.add_missing_field("the same file as", duplicate_id, field);
      }
    }
    const std::string stored_source = find_document_source(metadata);
    // A file that was compressed or converted again has another source too, but also another name.
    const bool is_other_file =
        !stored_source.empty() && stored_source != source && get_file_name(duplicate_id) == get_file_name(id);
    if (!is_other_file) {
      conflicts.add_wall_status(check_id_walls(duplicate_id));
    }
    return {};
  }

  // Returns the IDs of the copies that have added to conflicts.
  std::vector<std::string> compare_copies(const DocumentLine& line, std::span<const StoredCopy> copies,
                                          std::span<const std::string> ids,
                                          std::span<const DocumentChange> changes,
                                          const CopyTable& copy_table) {
    const DocumentChange& target = changes[find_id_index(ids, id)];
    const bool resembles_target = !target.metadata.empty() && has_half_of_texts(target, line);
    // No other document can resemble it more, although the counts of two splits may say so.
    if (resembles_target && copy_table.has_all_rare_texts(line, id)) {
      return {};
    }
    const auto stored_version = std::ranges::find(copies, id, &StoredCopy::id);
    const size_t kept_text_count = stored_version == copies.end() ? 0 : stored_version->rare_text_count;
    std::vector<std::string> conflicting_ids;
    for (const StoredCopy& copy : copies) {
      // An amendment is compared only with the documents that it resembles more than its own.
      if (copy.id == id || (resembles_target && copy.rare_text_count <= kept_text_count)) {
        continue;
      }
      // Two similar contracts may get the same new clauses, and each keeps those that tell it from the other.
      const bool is_other_contract =
          copy.shares_only_template() ||
          (resembles_target && !copy.is_whole && copy_table.has_distinguishing_text(line, id, copy.id));
      const size_t previous_count = conflicts.get_count();
      for (const std::string& metadata : changes[find_id_index(ids, copy.id)].metadata) {
        compare_copy(copy.id, metadata, copy.shares_only_template());
        if (!is_other_contract) {
          compare_kept_fields(copy.id, metadata);
        }
      }
      if (conflicts.get_count() != previous_count) {
        conflicting_ids.push_back(copy.id);
      }
    }
    return conflicting_ids;
  }

  // A line that shares only standard texts with a document is another contract from the same template. It may
  // lack a field, unless a wall uses that field, or the line has none of the stored fields.
  void compare_copy(std::string_view copy_id, std::string_view metadata, bool shares_only_template) {
    // A refusal would tell the caller what a hidden document says.
    if (!check_metadata_visible(metadata, rules.mandatory_filter)) {
      return;
    }
    const std::map<std::string, json::value> stored_fields = parse_user_fields(metadata);
    const bool may_lack_fields =
        shares_only_template && std::ranges::any_of(stored_fields, [&](const auto& member) {
          return new_fields.contains(member.first);
        });
    for (const auto& [field, value] : stored_fields) {
      if (!value.is_null() && !new_fields.contains(field) && !may_lack_fields) {
        conflicts.add_missing_field("a copy of", copy_id, field);
      }
    }
    conflicts.add_wall_status(check_id_walls(copy_id));
  }

  // For an amendment that may be the contract copy_id under another document's ID. The fields that it keeps
  // describe the replaced contract. Even one that copy_id lacks matters, since it may satisfy an allow
  // filter.
  void compare_kept_fields(std::string_view copy_id, std::string_view metadata) {
    if (!check_metadata_visible(metadata, rules.mandatory_filter)) {
      return;
    }
    std::map<std::string, json::value> stored_fields = parse_user_fields(metadata);
    bool advises_delete = false;
    for (const auto& [field, value] : new_fields) {
      if (!named_fields.contains(field) && stored_fields[field] != value) {
        conflicts.add_kept_field(copy_id, field, stored_fields[field].is_null());
        advises_delete |= stored_fields[field].is_null();
      }
    }
    // After that delete, the file keeps no field, so it also needs those that are equal now.
    for (const auto& [field, value] : stored_fields) {
      if (advises_delete && !value.is_null() && !named_fields.contains(field)) {
        conflicts.add_missing_field("a copy of", copy_id, field);
      }
    }
  }

  // No field can put a copy behind a wall that names the stored document's ID.
  Status check_id_walls(std::string_view stored_id) const {
    if (rules.are_walls_unknown) {
      return make_error(
          ErrorCode::kConflict,
          "\"{}\" may be a copy of the document \"{}\", and the gateway cannot verify that it "
          "knows every wall: load it again once the gateway is ready, or pass --allow-wall-removal",
          id, stored_id);
    }
    return {};
  }

  Status check_same_file(const DocumentLine& line, const DocumentChange& target) const {
    if (source.empty() || rules.allows_source_change || has_source(target, source)) {
      return {};
    }
    for (const std::string& metadata : target.metadata) {
      if (!find_document_source(metadata).empty()) {
        return make_other_file_error("was loaded from another file");
      }
    }
    if (!needs_text_digest(line, id, target, rules)) {
      return {};
    }
    for (const std::string& metadata : target.metadata) {
      std::map<std::string, json::value> stored_fields = parse_user_fields(metadata);
      for (const auto& [field, value] : named_fields) {
        if (stored_fields[field] != value) {
          return make_other_file_error(
              fmt::format("does not record its file, and this one would change its metadata.{}",
                          abbreviate_text(get_field_name(field), 80)));
        }
      }
    }
    if (compute_text_digest(line.texts) !=
        (target.line == nullptr ? target.text_digest : compute_text_digest(target.line->texts))) {
      return make_other_file_error("does not record its file, and this one would change its text");
    }
    return {};
  }

  // Even --amend lets no file replace a document while another one is that file's own.
  Status check_source_is_unused(std::span<const StoredCopy> copies, std::span<const std::string> ids,
                                std::span<const DocumentChange> changes) const {
    for (const StoredCopy& copy : copies) {
      if (std::ranges::any_of(changes[find_id_index(ids, copy.id)].metadata,
                              [&](const std::string& metadata) {
                                return find_document_source(metadata) == source &&
                                       check_metadata_visible(metadata, rules.mandatory_filter).has_value();
                              })) {
        return make_error(
            ErrorCode::kConflict,
            "this file is stored as the document \"{1}\", and would replace the document \"{0}\": "
            "load it from the directory in which its path is \"{1}\", or delete \"{0}\" first if "
            "that is the same contract",
            id, copy.id);
      }
    }
    return {};
  }

  Status make_other_file_error(std::string_view reason) const {
    return make_error(
        ErrorCode::kConflict,
        "the document \"{}\" {}: if this is another contract, load it from another directory, such "
        "as its parent directory; if it is the same contract, pass --amend",
        id, reason);
  }

  const std::string& id;
  const std::string source;
  const DocumentRules& rules;
  const json::object line_metadata;
  const std::map<std::string, json::value> named_fields;
  const std::map<std::string, json::value> new_fields;  // Including those that an amendment keeps.
  CopyConflicts conflicts;
};

}  // namespace

std::string get_line_source(const DocumentLine& line) {
  return line.possible_duplicates.empty() ? "" : find_document_source(line.metadata);
}

bool needs_text_digest(const DocumentLine& line, std::string_view id, const DocumentChange& target,
                       const DocumentRules& rules) {
  const std::string source = get_line_source(line);
  // An absolute ID identifies the file.
  return !source.empty() && !rules.allows_source_change && !id.starts_with('/') && has_source(target, "") &&
         !has_source(target, source);
}

size_t find_target_index(const DocumentLine& line, std::span<const std::string> ids,
                         std::span<const DocumentChange> changes) {
  const std::string source = get_line_source(line);
  std::optional<size_t> first_stored_index;
  for (const std::string& id : line.ids) {
    const size_t index = find_id_index(ids, id);
    if (!source.empty() && has_source(changes[index], source)) {
      return index;
    }
    if (!first_stored_index && !changes[index].metadata.empty()) {
      first_stored_index = index;
    }
  }
  return first_stored_index.value_or(find_id_index(ids, line.ids.back()));
}

std::vector<StoredCopy> list_compared_copies(const DocumentLine& line, std::span<const std::string> ids,
                                             std::span<const DocumentChange> changes,
                                             const CopyTable& copy_table) {
  return copy_table.list_copies(line, get_line_source(line), [&](const std::string& copy_id) {
    return std::ranges::binary_search(ids, copy_id) && !changes[find_id_index(ids, copy_id)].metadata.empty();
  });
}

Status check_file_identity(const DocumentLine& line, size_t target_index, std::string_view new_metadata,
                           std::span<const std::string> ids, std::span<const DocumentChange> changes,
                           const CopyTable& copy_table, const DocumentRules& rules) {
  if (line.possible_duplicates.empty()) {
    return {};
  }
  const std::string& id = ids[target_index];
  const bool is_amendment = !changes[target_index].metadata.empty();
  IdentityCheck check(line, id, new_metadata, rules);
  for (const std::string& duplicate_id : line.possible_duplicates) {
    // The remaining documents are less likely to be the line's than the one that it amends or conflicts with.
    if ((duplicate_id == id && is_amendment) || check.conflicts.get_count() != 0) {
      break;
    }
    for (const std::string& metadata : changes[find_id_index(ids, duplicate_id)].metadata) {
      DRIFTLESS_RETURN_IF_ERROR(check.check_possible_duplicate(duplicate_id, metadata));
    }
  }
  const std::vector<StoredCopy> copies = list_compared_copies(line, ids, changes, copy_table);
  if (check.conflicts.get_count() == 0) {
    const Status same_file_status = check.check_same_file(line, changes[target_index]);
    if (!same_file_status ||
        (rules.allows_source_change && is_amendment && !has_source(changes[target_index], check.source))) {
      DRIFTLESS_RETURN_IF_ERROR(check.check_source_is_unused(copies, ids, changes));
    }
    DRIFTLESS_RETURN_IF_ERROR(same_file_status);
  }
  check.compare_copies(line, copies, ids, changes, copy_table);
  return check.conflicts.get_status();
}

std::vector<std::string> list_conflicting_copies(const DocumentLine& line, size_t target_index,
                                                 std::string_view new_metadata,
                                                 std::span<const std::string> ids,
                                                 std::span<const DocumentChange> changes,
                                                 const CopyTable& copy_table, const DocumentRules& rules) {
  return IdentityCheck(line, ids[target_index], new_metadata, rules)
      .compare_copies(line, list_compared_copies(line, ids, changes, copy_table), ids, changes, copy_table);
}

}  // namespace driftless
