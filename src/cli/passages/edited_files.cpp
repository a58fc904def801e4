#include "cli/passages/edited_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cli/loading/text_similarity.h"
#include "common/concurrency/parallel.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr double kMinSuccessorSimilarity = 0.5;

struct EditedDocument {
  const ListedDocument* document = nullptr;
  const SourceFile* file = nullptr;
  WordTrigrams trigrams;
  double min_similarity = 0;  // Another file must exceed it.
  bool is_rewritten = false;  // Its file lacks most of its text.
};

// A file with new bytes.
struct ChangedFile {
  const SourceFile* file = nullptr;
  const ListedDocument* predecessor = nullptr;
  std::string_view metadata;  // What it amends.
};

bool lacks_most_text(const WordTrigrams& file, const WordTrigrams& document) {
  return compute_containment(document, file) < kMinSuccessorSimilarity;
}

WordTrigrams hash_file_trigrams(const SourceFile& file, SourceFileReader& reader) {
  const Result<FileContents> contents = reader.read_contents(file);
  return contents ? hash_word_trigrams(*contents->documents.front().passages) : WordTrigrams();
}

const ListedDocument* find_predecessor(const FileWrite& write) {
  const auto found = write.predecessors.find("");
  return found == write.predecessors.end() ? nullptr : found->second.document;
}

Result<bool> has_predecessor_text(GatewayClient& client, const ChangedFile& changed,
                                  SourceFileReader& reader) {
  if (changed.predecessor == nullptr) {
    return false;
  }
  return read_stored_texts(client, *changed.predecessor).map([&](const std::vector<std::string>& texts) {
    return !lacks_most_text(hash_file_trigrams(*changed.file, reader), hash_word_trigrams(texts));
  });
}

Status make_rename_error(const EditedDocument& origin, const SourceFile& file) {
  return make_error(
      ErrorCode::kConflict,
      "nothing was loaded or deleted, because a renamed file would leave its wall: the file of {0} may now "
      "be "
      "{1}{3}. If so, load {1} by itself with the wall's value, and run delete --filter document={0}. If "
      "not, "
      "load {2} by itself with the wall's value",
      origin.document->id, file.path, origin.file->path,
      origin.is_rewritten
          ? fmt::format(", since {} lacks most of its text", origin.file->path)
          : fmt::format(", whose text is closer to that document than the text of {}", origin.file->path));
}

}  // namespace

Status compare_edited_files(GatewayClient& client, LoadSurvey& survey, SourceFileReader& reader) {
  if (!survey.rules.is_sync) {
    return {};
  }
  absl::flat_hash_set<std::string_view> file_digests;
  for (const SourceFile& file : survey.files) {
    file_digests.insert(file.bytes_digest);
  }
  absl::flat_hash_map<std::string_view, size_t> stored_counts;  // By the digest of their bytes.
  for (const auto& [id, stored] : survey.stored_files) {
    ++stored_counts[stored.get_first_document().record.bytes_digest];
  }
  for (SourceFile& file : survey.files) {
    if (file.ownership != Ownership::kOwner || file.bytes_digest.empty()) {
      continue;
    }
    const ListedDocument& document = survey.stored_files.at(file.id).get_first_document();
    const std::string& digest = document.record.bytes_digest;
    if (digest.empty() || digest == file.bytes_digest) {
      continue;
    }
    // A file with stored bytes has moved.
    const bool may_be_edit_beside_copy = !stored_counts.contains(file.bytes_digest) &&
                                         (file_digests.contains(digest) || stored_counts.at(digest) != 1);
    if (!may_be_edit_beside_copy && !file.redeclares_updated_document(document)) {
      continue;
    }
    const Result<std::vector<std::string>> texts = read_stored_texts(client, document);
    // The conditional writes and deletes detect a document that has changed since it was listed.
    if (!texts && texts.error().code != ErrorCode::kPreconditionFailed) {
      return tl::unexpected(texts.error());
    }
    file.resembles_stored_text =
        !texts || !lacks_most_text(hash_file_trigrams(file, reader), hash_word_trigrams(*texts));
  }
  return {};
}

Status check_edited_files(GatewayClient& client, const LoadPlan& plan, const LoadRules& rules,
                          SourceFileReader& reader) {
  std::vector<ChangedFile> changed_files;
  std::vector<EditedDocument> edited_documents;
  for (const FileWrite& write : plan.writes) {
    const ListedDocument* document = find_predecessor(write);
    if (!write.file->bytes_digest.empty() &&
        (document == nullptr || document->record.bytes_digest != write.file->bytes_digest)) {
      const bool has_later_wall = document != nullptr && document->has_later_wall;
      changed_files.push_back(
          {write.file, document, has_later_wall ? document->metadata : write.file->converted_metadata});
      if (has_later_wall) {
        edited_documents.push_back({document, write.file});
      }
    }
  }
  for (const SourceFile* file : plan.deferred_files) {
    if (!plan.moved_files.contains(file)) {
      changed_files.push_back({file, nullptr, file->converted_metadata});
    }
  }
  if (edited_documents.empty() || changed_files.size() == 1) {
    return {};
  }
  for (EditedDocument& edited : edited_documents) {
    const Result<std::vector<std::string>> texts = read_stored_texts(client, *edited.document);
    DRIFTLESS_RETURN_IF_ERROR(texts);
    edited.trigrams = hash_word_trigrams(*texts);
    const WordTrigrams trigrams = hash_file_trigrams(*edited.file, reader);
    edited.min_similarity = std::max(kMinSuccessorSimilarity, compute_similarity(edited.trigrams, trigrams));
    edited.is_rewritten = !trigrams.empty() && lacks_most_text(trigrams, edited.trigrams);
  }
  // By changed file: the document whose text it has, or else a rewritten one whose wall it lacks.
  std::vector<const EditedDocument*> origins(changed_files.size());
  std::vector<const EditedDocument*> rewritten_origins(changed_files.size());
  run_in_parallel(changed_files.size(), 1, [&](size_t index, size_t /*count*/) {
    const ChangedFile& changed = changed_files[index];
    const WordTrigrams trigrams = hash_file_trigrams(*changed.file, reader);
    const bool can_be_stored = !trigrams.empty() && validate_id(changed.file->id);
    for (const EditedDocument& edited : edited_documents) {
      if (changed.file->bytes_digest == edited.file->bytes_digest ||
          repeats_later_wall(changed.metadata, *edited.document, rules.wall_fields)) {
        continue;
      }
      if (compute_similarity(edited.trigrams, trigrams) > edited.min_similarity) {
        origins[index] = &edited;
      } else if (edited.is_rewritten && can_be_stored) {
        rewritten_origins[index] = &edited;
      }
    }
  });
  for (size_t index = 0; index < changed_files.size(); ++index) {
    if (origins[index] != nullptr) {
      return make_rename_error(*origins[index], *changed_files[index].file);
    }
  }
  for (size_t index = 0; index < changed_files.size(); ++index) {
    if (rewritten_origins[index] != nullptr) {
      const Result<bool> is_edit = has_predecessor_text(client, changed_files[index], reader);
      DRIFTLESS_RETURN_IF_ERROR(is_edit);
      if (!*is_edit) {
        return make_rename_error(*rewritten_origins[index], *changed_files[index].file);
      }
    }
  }
  return {};
}

}  // namespace driftless
