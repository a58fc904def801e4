#include "cli/passages/edited_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cli/loading/text_similarity.h"
#include "common/concurrency/parallel.h"

namespace driftless {
namespace {

constexpr double kMinSuccessorSimilarity = 0.5;

struct EditedDocument {
  const ListedDocument* document = nullptr;
  const SourceFile* file = nullptr;
  WordTrigrams trigrams;
  double min_similarity = 0;  // Another file must exceed it.
};

WordTrigrams hash_file_trigrams(const SourceFile& file, SourceFileReader& reader) {
  const Result<FileContents> contents = reader.read_contents(file);
  return contents ? hash_word_trigrams(*contents->documents.front().passages) : WordTrigrams();
}

const ListedDocument* find_predecessor(const FileWrite& write) {
  const auto found = write.predecessors.find("");
  return found == write.predecessors.end() ? nullptr : found->second.document;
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
    // A file with stored bytes has stayed or moved.
    if (file.ownership != Ownership::kOwner || file.bytes_digest.empty() ||
        stored_counts.contains(file.bytes_digest)) {
      continue;
    }
    const ListedDocument& document = survey.stored_files.at(file.id).get_first_document();
    const std::string& digest = document.record.bytes_digest;
    if (digest.empty() || (!file_digests.contains(digest) && stored_counts.at(digest) == 1)) {
      continue;
    }
    const Result<std::vector<std::string>> texts = read_stored_texts(client, document);
    // The conditional writes and deletes detect a document that has changed since it was listed.
    if (!texts && texts.error().code != ErrorCode::kPreconditionFailed) {
      return tl::unexpected(texts.error());
    }
    file.resembles_stored_text =
        !texts || compute_containment(hash_word_trigrams(*texts), hash_file_trigrams(file, reader)) >
                      kMinSuccessorSimilarity;
  }
  return {};
}

Status check_edited_files(GatewayClient& client, const LoadPlan& plan, const LoadRules& rules,
                          SourceFileReader& reader) {
  // The files with new bytes, and the metadata that they amend.
  std::vector<std::pair<const SourceFile*, std::string_view>> changed_files;
  std::vector<EditedDocument> edited_documents;
  for (const FileWrite& write : plan.writes) {
    const ListedDocument* document = find_predecessor(write);
    if (!write.file->bytes_digest.empty() &&
        (document == nullptr || document->record.bytes_digest != write.file->bytes_digest)) {
      const bool has_later_wall = document != nullptr && document->has_later_wall;
      changed_files.emplace_back(write.file,
                                 has_later_wall ? document->metadata : write.file->converted_metadata);
      if (has_later_wall) {
        edited_documents.push_back({document, write.file});
      }
    }
  }
  for (const SourceFile* file : plan.deferred_files) {
    if (!plan.moved_files.contains(file)) {
      changed_files.emplace_back(file, file->converted_metadata);
    }
  }
  if (edited_documents.empty() || changed_files.size() == 1) {
    return {};
  }
  for (EditedDocument& edited : edited_documents) {
    const Result<std::vector<std::string>> texts = read_stored_texts(client, *edited.document);
    DRIFTLESS_RETURN_IF_ERROR(texts);
    edited.trigrams = hash_word_trigrams(*texts);
    edited.min_similarity =
        std::max(kMinSuccessorSimilarity,
                 compute_similarity(edited.trigrams, hash_file_trigrams(*edited.file, reader)));
  }
  std::vector<const EditedDocument*> origins(changed_files.size());
  run_in_parallel(changed_files.size(), 1, [&](size_t index, size_t /*count*/) {
    const auto& [file, metadata] = changed_files[index];
    const WordTrigrams trigrams = hash_file_trigrams(*file, reader);
    for (const EditedDocument& edited : edited_documents) {
      if (compute_similarity(edited.trigrams, trigrams) > edited.min_similarity &&
          !repeats_later_wall(metadata, *edited.document, rules.wall_fields)) {
        origins[index] = &edited;
      }
    }
  });
  const auto origin =
      std::ranges::find_if(origins, [](const EditedDocument* edited) { return edited != nullptr; });
  if (origin == origins.end()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "nothing was loaded or deleted, because a renamed file would leave its wall: the file of "
                    "{0} may now be {1}, "
                    "whose text is closer to that document than the text of {2}. If so, load {1} by itself "
                    "with the wall's value, "
                    "and run delete --filter document={0}. If not, load {2} by itself with the wall's value",
                    (*origin)->document->id, changed_files[origin - origins.begin()].first->path,
                    (*origin)->file->path);
}

}  // namespace driftless
