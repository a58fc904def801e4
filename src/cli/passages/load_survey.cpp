#include "cli/passages/load_survey.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <future>

#include "access/declared_fields.h"
#include "cli/passages/document_ids.h"
#include "common/concurrency/parallel.h"
#include "common/random_id.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFilesPerSurveyTask = 8;
constexpr size_t kFilesPerLookup = 500;
constexpr size_t kMaxConcurrentLookupCount = 4;
constexpr uint32_t kMoveGenerationCount = 100'000'000;

std::vector<FileNames> list_input_names(const InputFiles& inputs) {
  std::vector<FileNames> all_names(inputs.files.size() + inputs.skipped_files.size());
  run_in_parallel(all_names.size(), kFilesPerSurveyTask, [&](size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index) {
      const bool is_skipped = index >= inputs.files.size();
      const InputFile& input =
          is_skipped ? inputs.skipped_files[index - inputs.files.size()] : inputs.files[index];
      if (!input.is_json_lines) {
        all_names[index] = list_file_names(input, is_skipped);
      }
    }
  });
  std::vector<FileNames> names;
  absl::flat_hash_map<std::string, size_t> indexes;  // By the declared ID or the absolute path.
  for (FileNames& file : all_names) {
    if (file.input == nullptr) {
      continue;
    }
    const std::string key = file.input->id.empty() ? get_absolute_path(file.input->path) : file.input->id;
    if (const auto [entry, is_new] = indexes.emplace(key, names.size()); is_new) {
      names.push_back(std::move(file));
    } else if (!file.is_skipped && !file.input->load_id.empty()) {  // The last source takes the document.
      names[entry->second].input = file.input;
    }
  }
  return names;
}

// Returns the path of the file from which stored was loaded, or else the one that its ID has from the current
// directory. An ID is a path from some directory, which is likely to be that or one above source_path.
fs::path locate_stored_file(const StoredFile& stored, const std::string& source_path) {
  std::error_code error;
  for (fs::path directory = fs::absolute(source_path, error); directory.has_relative_path();) {
    directory = directory.parent_path();
    if (compute_file_source(directory / stored.id) == stored.get_first_document().source) {
      return locate_entry(directory / stored.id);
    }
  }
  return locate_entry(stored.id);
}

// Finds the directories of InputFile::directory_hashes.
class DirectoryFinder {
 public:
  // Returns the resolved path of the deepest one that exists below root.
  fs::path find_directory(fs::path root, std::string_view hashes) {
    const size_t hash_size = hash_directory_name("").size();
    for (; hashes.size() >= hash_size; hashes.remove_prefix(hash_size)) {
      const std::map<std::string, fs::path>& children = list_children(root);
      const auto child = children.find(std::string(hashes.substr(0, hash_size)));
      if (child == children.end()) {
        break;
      }
      root = child->second;
    }
    return locate_entry(root / ".").parent_path();
  }

 private:
  const std::map<std::string, fs::path>& list_children(const fs::path& directory) {
    const auto [children, is_new] = children_.try_emplace(directory);
    std::error_code error;
    for (auto entry = is_new ? fs::directory_iterator(directory, error) : fs::directory_iterator();
         !error && entry != end(entry); entry.increment(error)) {
      if (std::error_code status_error; entry->is_directory(status_error)) {
        children->second[hash_directory_name(entry->path().filename().native())] = entry->path();
      }
    }
    return children->second;
  }

  std::map<fs::path, std::map<std::string, fs::path>> children_;  // By parent, and by hash.
};

// Whether the resolved path is below one of inputs.directories.
bool is_below_input_directory(const fs::path& path, const InputFiles& inputs) {
  return std::ranges::any_of(inputs.directories, [&](const std::string& root) {
    return path.native().starts_with(locate_entry(fs::path(root) / "").native());
  });
}

// Looks in the file system for the files of the source's documents that no listed file owns.
void inspect_unowned_files(const InputFiles& inputs, LoadSurvey& survey) {
  absl::flat_hash_set<std::string> owned_ids;
  for (const SourceFile& file : survey.files) {
    if (file.ownership == Ownership::kOwner) {
      owned_ids.insert(file.id);
    }
  }
  // The directories that have a file of the load below them, or are outside the source.
  absl::flat_hash_set<std::string> used_directories;
  const auto is_empty_directory = [&](const fs::path& directory) {
    if (used_directories.empty()) {
      absl::flat_hash_set<std::string> parents;
      for (const InputFile& file : inputs.files) {
        const fs::path parent = fs::path(file.path).parent_path();
        for (fs::path path = parents.insert(parent).second ? locate_entry(file.path) : "";
             path.has_relative_path() && used_directories.insert(path = path.parent_path()).second;) {
        }
      }
    }
    return !used_directories.contains(directory.native()) && is_below_input_directory(directory, inputs);
  };
  DirectoryFinder finder;
  for (auto& [id, stored] : survey.stored_files) {
    if (!stored.is_in_source || owned_ids.contains(id)) {
      continue;
    }
    // Only a sync has to name all files of its source.
    if (const LoadRecord& record = stored.get_first_document().record; record.has_declared_id) {
      stored.has_unlisted_file |= !survey.rules.is_sync;
      if (survey.rules.is_sync && !inputs.row_directory.empty()) {
        const fs::path path = finder.find_directory(inputs.row_directory, record.directory_hashes);
        stored.empty_directory = is_empty_directory(path) ? path.native() : "";
      }
      continue;
    }
    std::error_code error;
    fs::path path = locate_stored_file(stored, survey.files.front().path);
    if (!survey.rules.is_sync) {
      stored.has_unlisted_file |= fs::exists(path, error);
      continue;
    }
    do {
      path = path.parent_path();
    } while (!fs::is_directory(path, error) && path.has_relative_path());
    stored.empty_directory = is_empty_directory(path) ? path.native() : "";
  }
}

// Whether inputs replace the source with load_id, which has loaded the file at path: a directory replaces its
// subdirectories, and a manifest any source but a directory.
bool replaces_source(const InputFiles& inputs, const std::string& path, const std::string& load_id) {
  for (fs::path directory = locate_entry(path); directory.has_relative_path();) {
    directory = directory.parent_path();
    if (compute_load_id(directory) == load_id) {
      return inputs.row_directory.empty() && is_below_input_directory(directory / "", inputs);
    }
  }
  return !inputs.row_directory.empty();
}

// A load may cover a part of a larger source, which has to find the document once its file is renamed. So a
// document that has or gets a later wall stays in its source. A load without --sync then declares nothing for
// it, as if its file were an argument, and a sync refuses the file.
void keep_sources_of_walled_files(const InputFiles& inputs, bool allows_source_change, LoadSurvey& survey) {
  for (SourceFile& file : survey.files) {
    if (file.ownership != Ownership::kOwner) {
      continue;
    }
    const StoredFile& stored = survey.stored_files.at(file.id);
    const std::string& load_id = stored.get_first_document().load_id;
    if (stored.is_in_source || load_id.empty() || load_id == file.load_id) {
      continue;
    }
    const auto sets_later_wall = [&] {
      const std::string& declared_fields = stored.get_first_document().record.declared_fields;
      return !survey.rules.is_sync && survey.rules.keeps_walls() && !declared_fields.empty() &&
             has_changed_wall_field(declared_fields, file.converted_metadata, survey.rules.wall_fields) &&
             !replaces_source(inputs, file.path, load_id);
    };
    if (!stored.has_later_wall() && !sets_later_wall()) {
      continue;
    }
    file.is_in_other_source = survey.rules.is_sync && !file.load_id.empty() && !allows_source_change &&
                              !replaces_source(inputs, file.path, load_id);
    if (file.is_in_other_source || (!survey.rules.is_sync && !file.has_declared_id)) {
      file.is_partial = true;
      file.load_id.clear();
    }
  }
}

Status list_sources(StoredFileReader& stored, std::span<const FileNames> names,
                    const FileLoadOptions& options) {
  std::set<std::string> load_ids;
  for (const FileNames& file : names) {
    load_ids.insert(file.input->load_id);
    load_ids.insert(file.input->former_load_id);
  }
  load_ids.erase("");
  for (const std::string& load_id : load_ids) {
    if (options.is_sync || !options.may_remove_walls) {
      DRIFTLESS_RETURN_IF_ERROR(stored.list_source(load_id, /*lists_only_later_walls=*/!options.is_sync));
    }
  }
  return {};
}

// Looks up the files that the listings have not matched, and matches all again.
Status find_unmatched_files(StoredFileReader& stored, LoadSurvey& survey) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < survey.files.size(); ++index) {
    const SourceFile& file = survey.files[index];
    if (!file.is_skipped && (file.ownership != Ownership::kOwner || !survey.rules.is_sync ||
                             !stored.get_files().at(file.id).documents.contains(""))) {
      indexes.push_back(index);
    }
  }
  std::mutex mutex;
  Status status;
  const StoredFileReader empty_reader = stored.copy_settings();
  ThreadPool helpers("file-lookup", kMaxConcurrentLookupCount - 1);
  run_in_parallel(helpers, kMaxConcurrentLookupCount - 1, indexes.size(), kFilesPerLookup,
                  [&](size_t first_index, size_t count) {
                    if (const std::lock_guard lock(mutex); !status) {
                      return;
                    }
                    std::vector<FileQuery> queries;
                    std::vector<size_t> file_indexes;  // By query.
                    for (const size_t index : std::span(indexes).subspan(first_index, count)) {
                      std::ranges::move(list_file_queries(survey.names[index]), std::back_inserter(queries));
                      file_indexes.resize(queries.size(), index);
                    }
                    StoredFileReader reader = empty_reader;
                    const Result<std::vector<bool>> are_hidden = reader.find_documents(queries);
                    const std::lock_guard lock(mutex);
                    if (!are_hidden) {
                      status = tl::unexpected(are_hidden.error());
                      return;
                    }
                    stored.add_results(std::move(reader));
                    for (size_t index = 0; index < queries.size(); ++index) {
                      if ((*are_hidden)[index]) {
                        survey.hidden_indexes.insert(file_indexes[index]);
                      }
                    }
                  });
  DRIFTLESS_RETURN_IF_ERROR(status);
  if (!indexes.empty()) {
    survey.files = match_files(survey.names, stored.get_files());
  }
  std::erase_if(survey.hidden_indexes,
                [&](size_t index) { return survey.files[index].ownership == Ownership::kOwner; });
  return {};
}

// Adds the attachments of the e-mails that no listing of a whole source has returned, and the documents
// behind a later wall that have the bytes of a changed file or of a new attachment.
Status list_related_documents(StoredFileReader& stored, LoadSurvey& survey, SourceFileReader& reader) {
  std::vector<std::string> mail_sources;
  std::vector<std::string> bytes_digests;
  std::vector<std::string> former_digests;
  std::vector<SourceFile*> incomplete_files;  // Some of their documents may be new.
  for (SourceFile& file : survey.files) {
    const StoredFile* own = file.ownership == Ownership::kNone ? nullptr : &stored.get_files().at(file.id);
    const ListedDocument* document = own == nullptr ? nullptr : &own->get_first_document();
    if (!file.is_skipped && document != nullptr && document->record.document_count > own->documents.size() &&
        !(survey.rules.is_sync && own->is_in_source) && !document->source.empty()) {
      mail_sources.push_back(document->source);
    }
    const auto is_stored = [&](const auto& entry) {
      const LoadRecord& record = entry.second.record;
      return record.bytes_digest == file.bytes_digest && record.document_count == own->documents.size() &&
             record.reader_version >= survey.rules.reader_version;
    };
    if (!file.bytes_digest.empty() && (own == nullptr || !std::ranges::all_of(own->documents, is_stored))) {
      incomplete_files.push_back(&file);
    }
    if (!file.bytes_digest.empty() &&
        (document == nullptr || document->record.bytes_digest != file.bytes_digest)) {
      bytes_digests.push_back(file.bytes_digest);
      former_digests.push_back(format_record_digest({.bytes_digest = file.bytes_digest,
                                                     .declarations_digest = file.declarations_digest,
                                                     .has_declared_id = file.has_declared_id,
                                                     .declared_fields = file.declared_fields,
                                                     .document_count = 1}));
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(
      stored.list_matches(kSourceField, mail_sources, /*lists_only_later_walls=*/false));
  survey.rules.wall_fields = stored.get_wall_fields();
  if (!survey.rules.keeps_walls()) {
    return {};
  }
  run_in_parallel(incomplete_files.size(), kFilesPerSurveyTask, [&](size_t first_index, size_t count) {
    for (SourceFile* file : std::span(incomplete_files).subspan(first_index, count)) {
      file->attachment_digests = reader.compute_attachment_digests(*file);
    }
  });
  for (const SourceFile* file : incomplete_files) {
    for (const auto& [suffix, digest] : file->attachment_digests) {
      bytes_digests.push_back(digest);
    }
  }
  // Release 0.3.0 stored no kContentField, so only its whole digest finds a document.
  DRIFTLESS_RETURN_IF_ERROR(
      stored.list_matches(kDigestField, former_digests, /*lists_only_later_walls=*/true));
  return stored.list_matches(kContentField, bytes_digests, /*lists_only_later_walls=*/true);
}

std::vector<std::string> compute_digests(std::span<const FileNames> names, SourceFileReader& reader) {
  std::vector<std::string> digests(names.size());
  run_in_parallel(names.size(), kFilesPerSurveyTask, [&](size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index) {
      digests[index] = names[index].is_skipped ? "" : reader.compute_digest(names[index].input->path);
    }
  });
  return digests;
}

// No document has the bytes of a file that is too large to load.
std::string compute_read_digest(const Result<std::string>& bytes) {
  return bytes ? compute_bytes_digest(*bytes) : bytes.error().code == ErrorCode::kTooLarge ? "too-large" : "";
}

}  // namespace

Result<std::string> SourceFileReader::read_bytes(const std::string& path) {
  std::error_code error;
  if (!fs::is_other(path, error)) {
    return read_document_bytes(path);
  }
  if (const std::lock_guard lock(mutex_); pipe_bytes_.contains(path)) {
    return pipe_bytes_.at(path);
  }
  return read_document_bytes(path).map([&](const std::string& bytes) {
    const std::lock_guard lock(mutex_);
    return pipe_bytes_[path] = bytes;
  });
}

std::string SourceFileReader::compute_digest(const std::string& path) {
  return compute_read_digest(read_bytes(path));
}

Result<std::string> SourceFileReader::read_surveyed_bytes(const SourceFile& file) {
  Result<std::string> bytes = read_bytes(file.path);
  if (compute_read_digest(bytes) != file.bytes_digest) {
    return make_error(ErrorCode::kPreconditionFailed, "{}: the file has changed during the load", file.path);
  }
  return bytes;
}

Result<FileContents> SourceFileReader::read_contents(const SourceFile& file) {
  return read_surveyed_bytes(file).and_then(
      [&](const std::string& bytes) { return convert_document_bytes(file.path, bytes); });
}

BySuffix<std::string> SourceFileReader::compute_attachment_digests(const SourceFile& file) {
  BySuffix<std::string> digests;
  if (is_email_file(file.path)) {
    for (const auto& [name, hash] :
         read_surveyed_bytes(file).and_then(hash_attachments).value_or(AttachmentHashes())) {
      digests["/" + name] = format_bytes_digest(hash);
    }
  }
  return digests;
}

Result<LoadSurvey> survey_load(GatewayClient& client, const HttpHeaders& headers,
                               const FileLoadOptions& options, const InputFiles& inputs,
                               const std::set<std::string>& extra_ids, SourceFileReader& reader) {
  LoadSurvey survey{
      .names = list_input_names(inputs),
      .rules = {.is_sync = options.is_sync,
                .may_remove_walls = options.may_remove_walls,
                .confirms_deletes = options.confirms_deletes,
                .reader_version = kReaderVersion,
                .move_generation = static_cast<uint32_t>(generate_random_id() % kMoveGenerationCount)}};
  StoredFileReader stored(client, headers, options.may_remove_walls);
  DRIFTLESS_RETURN_IF_ERROR(list_sources(stored, survey.names, options));
  // The files are read after the listing, so that no listed document is newer than the bytes of its file.
  std::future<std::vector<std::string>> pending_digests = std::async(
      std::launch::async, compute_digests, std::span<const FileNames>(survey.names), std::ref(reader));
  if (!extra_ids.empty()) {
    std::vector<FileQuery> queries;
    queries.reserve(extra_ids.size());
    for (const std::string& id : extra_ids) {
      queries.push_back({"", {id}});
    }
    DRIFTLESS_RETURN_IF_ERROR(stored.find_documents(queries));
  }
  survey.files = match_files(survey.names, stored.get_files());
  DRIFTLESS_RETURN_IF_ERROR(find_unmatched_files(stored, survey));
  std::vector<std::string> digests = pending_digests.get();
  run_in_parallel(survey.files.size(), kFilesPerSurveyTask, [&](size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index) {
      survey.files[index].bytes_digest = std::move(digests[index]);
      survey.files[index].declare_metadata(survey.names[index].input->metadata, options.date_order);
    }
  });
  DRIFTLESS_RETURN_IF_ERROR(list_related_documents(stored, survey, reader));
  survey.stored_files = std::move(stored.get_files());
  survey.rules.wall_fields = stored.get_wall_fields();
  inspect_unowned_files(inputs, survey);
  keep_sources_of_walled_files(inputs, options.allows_source_change, survey);
  return survey;
}

std::set<std::string> find_returned_files(const LoadSurvey& survey, const LoadPlan& plan,
                                          const InputFiles& current_inputs, SourceFileReader& reader) {
  StoredFiles deleted_files;
  for (const FileDelete& step : plan.deletes) {
    deleted_files.emplace(step.stored->id, *step.stored);
  }
  absl::flat_hash_map<std::pair<std::string, std::string>, const SourceFile*>
      surveyed_files;  // By path and declared ID.
  for (const SourceFile& file : survey.files) {
    surveyed_files.emplace(std::pair(file.path, survey.names[survey.get_index(file)].input->id), &file);
  }
  std::set<std::string> ids;
  const std::vector<FileNames> names = list_input_names(current_inputs);
  for (const SourceFile& file : match_files(names, deleted_files)) {
    if (file.ownership != Ownership::kOwner) {
      continue;
    }
    const auto surveyed = surveyed_files.find(std::pair(file.path, file.has_declared_id ? file.id : ""));
    if (surveyed == surveyed_files.end() ||
        (!file.is_skipped && surveyed->second->id == file.id &&
         reader.compute_digest(file.path) != surveyed->second->bytes_digest)) {
      ids.insert(file.id);
    }
  }
  return ids;
}

}  // namespace driftless
