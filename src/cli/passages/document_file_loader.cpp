#include "cli/passages/document_file_loader.h"

#include <filesystem>
#include <future>

#include "cli/passages/document_adoption.h"
#include "cli/passages/document_ids.h"
#include "cli/passages/file_digest.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

// The stored documents of the next group are looked up while the files of one are read.
constexpr size_t kFilesPerGroup = 500;
// Lets the other cores continue beside a slow file, and bounds the memory of converted files.
constexpr size_t kPendingFilesPerCore = 16;
constexpr std::string_view kPossibleMoveReason = "not loaded, because a file that may have moved was refused";

std::vector<std::string> list_possible_ids(const InputFile& file) {
  return file.id.empty() ? list_path_spellings(file.path) : std::vector{file.id};
}

// Lets each file without a document amend that of its other form.
Status find_other_form_documents(GatewayClient& client, std::span<FileTask> tasks) {
  std::vector<FileTask*> new_tasks;
  std::vector<FileQuery> queries;
  for (FileTask& task : tasks) {
    if (const std::string path = find_other_form(task.file->path);
        !path.empty() && !task.stored_file && !task.adopt) {
      new_tasks.push_back(&task);
      queries.push_back({compute_file_source(path), list_path_spellings(path)});
    }
  }
  Result<std::vector<std::optional<StoredFile>>> stored_files = find_stored_files(client, queries);
  DRIFTLESS_RETURN_IF_ERROR(stored_files);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (std::optional<StoredFile>& stored = (*stored_files)[index]; stored && stored->has_source) {
      new_tasks[index]->stored_file = std::move(stored);
      new_tasks[index]->source = std::move(queries[index].source);
    }
  }
  return {};
}

// Whether the file from which document was loaded still exists. Its ID is a path from the current directory,
// or from one above source_path.
bool has_existing_file(const StoredFile& document, const std::string& source_path) {
  namespace fs = std::filesystem;
  const auto has_file = [&](const fs::path& directory) {
    std::error_code error;
    fs::path path = directory / document.id;
    // The ID of an attachment continues the path of its e-mail.
    while (!fs::exists(path, error) && path.has_relative_path()) {
      path = path.parent_path();
    }
    return compute_file_source(path) == document.source;
  };
  std::error_code error;
  for (fs::path directory = fs::absolute(source_path, error); directory.has_relative_path();) {
    directory = directory.parent_path();
    if (has_file(directory)) {
      return true;
    }
  }
  return has_file(".");
}

}  // namespace

Status DocumentFileLoader::begin_load(const InputFiles& inputs, bool is_sync,
                                      const DocumentDigests& repeated_moves) {
  if (!is_sync && may_remove_walls_) {
    return {};
  }
  std::map<std::string, const InputFile*> first_files;  // By load ID.
  for (const InputFile& file : inputs.files) {
    first_files.try_emplace(file.load_id, &file);
  }
  const LaterWalls later_walls = may_remove_walls_ ? LaterWalls::kIgnore
                                 : is_sync         ? LaterWalls::kCheck
                                                   : LaterWalls::kOnly;
  LostFileCheck check(is_sync);
  for (const auto& [load_id, first_file] : first_files) {
    Result<LoadedDocuments> documents =
        load_id.empty() ? LoadedDocuments() : list_loaded_documents(client_, load_id, later_walls);
    DRIFTLESS_RETURN_IF_ERROR(documents);
    for (const auto& [id, bytes_digest] : repeated_moves) {
      if (const auto found = documents->digests.find(id);
          found != documents->digests.end() && get_bytes_digest(found->second) == bytes_digest) {
        documents->digests.erase(found);
      }
    }
    for (const StoredFile& document : documents->later_wall_documents) {
      if (!may_remove_walls_ && documents->digests.contains(document.id)) {
        if (!document.has_wall_on_id) {
          later_wall_ids_.insert(document.id);
        }
        // Only a sync has to name all files of its source. A declared ID does not say where its file is.
        const bool has_declared_id = document.digest.find(kDeclaredIdMark) != std::string::npos;
        check.add_document(document,
                           !is_sync && (has_declared_id || has_existing_file(document, first_file->path)));
      }
    }
    if (is_sync) {
      origins_.add_documents(documents->digests);
      for (const auto& [id, digest] : documents->digests) {
        absent_documents_[id] = {first_file->load_id, std::move(documents->metadata_hashes[id])};
      }
      documents_by_load_id_[load_id] = std::move(documents->digests);
    }
  }
  for (const InputFile& file : is_sync ? inputs.skipped_files : std::span<const InputFile>()) {
    const std::vector<std::string> ids = list_possible_ids(file);
    keep_documents(ids, /*keeps_descendants=*/true);
    std::ranges::for_each(ids, std::bind_front(&FileOrigins::remove_document, &origins_));
    std::ranges::for_each(ids, std::bind_front(&LostFileCheck::add_skipped_file, &check));
  }
  if (!check.has_documents()) {
    return {};
  }
  if (is_sync) {
    changed_files_.emplace();
  }
  return survey_files(inputs.files, check).and_then([&] { return check.check_documents(); });
}

Status DocumentFileLoader::survey_files(std::span<const InputFile> files, LostFileCheck& check) {
  std::vector<std::pair<const InputFile*, FileSurvey>> changes;
  DRIFTLESS_RETURN_IF_ERROR(read_files(
      files,
      [&](FileTask& task) {
        task.is_survey = true;
        task.possible_origins = &origins_;
      },
      [&](const InputFile& file, FileLines result) {
        check.add_file(result.survey);
        if (result.unchanged_count != 0) {
          unmoved_ids_.push_back(std::move(result.unmoved_id));
          complete_file(file, std::move(result));
        } else if (changed_files_) {
          changes.emplace_back(&file, std::move(result.survey));
        }
      }));
  for (const auto& [file, survey] : changes) {
    const bool keeps_wall = check.has_stayed(survey.id);
    if (changed_files_) {
      (keeps_wall ? walled_files_ : *changed_files_).push_back(*file);
    }
    if (keeps_wall && survey.has_stored_bytes) {
      unmoved_ids_.push_back(survey.id);
    }
  }
  return {};
}

void DocumentFileLoader::complete_file(const InputFile& file, FileLines result) {
  unchanged_count_ += result.unchanged_count;
  send_lines(std::move(result));
  report_.complete_file(sender_, file.path);
}

Status DocumentFileLoader::list_documents() {
  for (auto& [load_id, documents] : documents_by_load_id_) {
    Result<LoadedDocuments> listed =
        load_id.empty() ? LoadedDocuments() : list_loaded_documents(client_, load_id, LaterWalls::kIgnore);
    DRIFTLESS_RETURN_IF_ERROR(listed);
    documents = std::move(listed->digests);
  }
  return {};
}

Result<std::vector<FileTask>> DocumentFileLoader::plan_tasks(std::span<const InputFile> files) const {
  std::vector<FileTask> tasks(files.size());
  std::vector<FileQuery> queries(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    const InputFile& file = files[index];
    const auto documents = documents_by_load_id_.find(file.load_id);
    tasks[index] = {
        .file = &file,
        .source = compute_file_source(file.path),
        .loaded_documents = documents == documents_by_load_id_.end() ? nullptr : &documents->second,
        .later_wall_ids = &later_wall_ids_,
        .date_order = date_order_};
    if (file.id.empty()) {
      queries[index] = {tasks[index].source, list_path_spellings(file.path)};
    }
  }
  // A manifest declares the IDs of all its files or of none.
  if (files.front().id.empty()) {
    Result<std::vector<std::optional<StoredFile>>> stored_files = find_stored_files(client_, queries);
    DRIFTLESS_RETURN_IF_ERROR(stored_files);
    for (size_t index = 0; index < files.size(); ++index) {
      std::optional<StoredFile>& stored = (*stored_files)[index];
      if (!stored || stored->has_source) {
        tasks[index].stored_file = std::move(stored);
      } else if (std::ranges::count(list_document_ids(files[index].path), stored->id) != 0) {
        tasks[index].adopt =
            std::bind_front(adopt_document, std::ref(client_), sender_.get_headers(), stored->id);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(find_other_form_documents(client_, tasks));
  }
  return tasks;
}

Status DocumentFileLoader::read_files(std::span<const InputFile> files, const TaskAdapter& adapt_task,
                                      const ResultHandler& handle_result) {
  std::deque<std::pair<const InputFile*, std::future<FileLines>>> pending_files;
  const auto complete_oldest_file = [&] {
    handle_result(*pending_files.front().first, pending_files.front().second.get());
    pending_files.pop_front();
  };
  const auto plan_next_group = [&] {
    const std::span group = files.first(std::min(files.size(), kFilesPerGroup));
    files = files.subspan(group.size());
    return group.empty() ? std::future<Result<std::vector<FileTask>>>()
                         : std::async(std::launch::async, &DocumentFileLoader::plan_tasks, this, group);
  };
  Status status;
  for (auto next_tasks = plan_next_group(); next_tasks.valid() && !sender_.has_failed();) {
    Result<std::vector<FileTask>> tasks = next_tasks.get();
    if (!tasks) {
      status = tl::unexpected(tasks.error());
      break;
    }
    next_tasks = plan_next_group();
    for (FileTask& task : *tasks) {
      if (pending_files.size() >= kPendingFilesPerCore * get_core_count()) {
        complete_oldest_file();
      }
      adapt_task(task);
      const InputFile* file = task.file;
      std::packaged_task<FileLines()> build_lines(std::bind_front(build_file_lines, std::move(task)));
      pending_files.emplace_back(file, build_lines.get_future());
      readers_.submit(std::move(build_lines));
    }
  }
  while (!pending_files.empty()) {
    complete_oldest_file();
  }
  return status;
}

Status DocumentFileLoader::load_files(std::span<const InputFile> files) {
  std::vector<DeferredFile> deferred_files;
  // No lookup finds the document of a broken link, but its ID is among these.
  const auto has_absent_id = [&](const std::vector<std::string>& ids) {
    return std::ranges::any_of(ids, [&](const std::string& id) { return absent_documents_.contains(id); });
  };
  DRIFTLESS_RETURN_IF_ERROR(read_files(
      changed_files_ ? *changed_files_ : files, [&](FileTask& task) { task.possible_origins = &origins_; },
      [&](const InputFile& file, FileLines result) {
        unmoved_ids_.push_back(std::move(result.unmoved_id));
        if (!result.has_digest && !result.has_document && !has_absent_id(result.kept_ids) &&
            unidentified_path_.empty()) {
          unidentified_path_ = file.path;
        }
        if (result.deferred_digest.empty()) {
          complete_file(file, std::move(result));
        } else {
          deferred_files.push_back({file, std::move(result.deferred_digest), result.has_document});
        }
      }));
  std::ranges::for_each(unmoved_ids_, std::bind_front(&FileOrigins::remove_document, &origins_));

  // A move to an existing ID overwrites what may be the origin of one to a new ID, which a later sync needs
  // if that move has failed.
  const std::span replacing_files(
      std::ranges::stable_partition(deferred_files, std::logical_not(), &DeferredFile::has_document));
  const std::span new_files = std::span(deferred_files).first(deferred_files.size() - replacing_files.size());
  DRIFTLESS_RETURN_IF_ERROR(move_documents(new_files));
  if (unidentified_path_.empty() && std::ranges::none_of(new_files, &DeferredFile::has_error)) {
    DRIFTLESS_RETURN_IF_ERROR(move_documents(replacing_files));
  } else {
    for (DeferredFile& deferred : replacing_files) {
      refuse_file(deferred, kPossibleMoveReason);
    }
  }

  // The declared metadata now amends each moved document, like that of a file which has stayed.
  std::vector<InputFile> remaining_files;
  for (DeferredFile& deferred : deferred_files) {
    if (deferred.has_error) {
      const std::set<std::string>& origin_ids = origins_.get_origins(deferred.content_digest);
      keep_documents({origin_ids.begin(), origin_ids.end()}, /*keeps_descendants=*/true);
      keep_documents(list_possible_ids(deferred.file),
                     /*keeps_descendants=*/true);
    } else {
      remaining_files.push_back(std::move(deferred.file));
    }
  }
  for (InputFile& file : std::exchange(walled_files_, {})) {
    if (unidentified_path_.empty()) {
      remaining_files.push_back(std::move(file));
    } else {
      keep_documents(list_possible_ids(file), /*keeps_descendants=*/true);
      DeferredFile deferred{std::move(file)};
      refuse_file(deferred, kPossibleMoveReason);
    }
  }
  // Until now, a later wall had to protect its document from a file that has only taken its name.
  if (!remaining_files.empty() && sender_.finish()) {
    sender_.add_header(std::string(kLaterWallsHeader), "keep");
  }
  return read_files(
      remaining_files, [](FileTask&) {},
      [&](const InputFile& file, FileLines result) {
        result.unchanged_count = 0;
        complete_file(file, std::move(result));
      });
}

Status DocumentFileLoader::move_documents(std::span<DeferredFile> deferred_files) {
  // All reads precede the writes, since one file's new ID may be the old one of another.
  std::map<std::string, Result<OriginMetadata>> metadata_by_digest;  // Empty for a copy.
  for (const DeferredFile& deferred : deferred_files) {
    metadata_by_digest[deferred.content_digest];
  }
  std::vector<std::future<void>> reads;
  for (auto& entry : metadata_by_digest) {
    std::packaged_task<void()> read(
        [&] { entry.second = origins_.read_metadata(client_, entry.first, may_remove_walls_); });
    reads.push_back(read.get_future());
    readers_.submit(std::move(read));
  }
  std::ranges::for_each(reads, &std::future<void>::get);
  std::vector<InputFile> files;
  std::vector<DeferredFile*> moves;
  for (DeferredFile& deferred : deferred_files) {
    const Result<OriginMetadata>& metadata = metadata_by_digest.at(deferred.content_digest);
    if (metadata && !metadata->empty()) {
      files.push_back(deferred.file);
      moves.push_back(&deferred);
    } else if (!metadata && !(may_remove_walls_ && metadata.error().code == ErrorCode::kConflict)) {
      refuse_file(deferred, metadata.error().message);
    }
  }
  if (files.empty()) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(read_files(
      files,
      [&](FileTask& task) {
        task.origin_metadata = &*metadata_by_digest.at(moves[task.file - files.data()]->content_digest);
      },
      [&](const InputFile& file, FileLines result) {
        DeferredFile& move = *moves[&file - files.data()];
        move.has_error = !result.errors.empty();
        for (const std::string& id : result.kept_ids) {
          moves_[id] = get_bytes_digest(move.content_digest);
        }
        move.line_names = send_lines(std::move(result));
      }));
  std::ignore = sender_.finish();  // The sender keeps its error.
  for (DeferredFile* move : moves) {
    move->has_error |=
        std::ranges::any_of(move->line_names, std::bind_front(&LoadReport::is_file_rejected, &report_));
  }
  return sender_.has_failed() ? Status() : list_documents();
}

void DocumentFileLoader::refuse_file(DeferredFile& deferred, std::string_view reason) {
  deferred.has_error = true;
  send_lines({.errors = {fmt::format("{}: {}", deferred.file.path, reason)}});
}

std::vector<std::string_view> DocumentFileLoader::send_lines(FileLines result) {
  for (const std::string& warning : result.warnings) {
    report_.print_message("warning: " + warning);
  }
  for (const std::string& message : result.errors) {
    report_.count_submission(sender_);
    report_.report_rejection({}, message);
  }
  std::vector<std::string_view> names;
  for (FileLine& line : result.lines) {
    report_.count_submission(sender_);
    names.push_back(line_names_.emplace_back(std::move(line.name)));
    std::ignore = sender_.add_line(line.ids, line.json, {names.back()});  // The sender keeps its error.
  }
  keep_documents(result.kept_ids, /*keeps_descendants=*/!result.errors.empty());
  return names;
}

void DocumentFileLoader::keep_documents(const std::vector<std::string>& ids, bool keeps_descendants) {
  for (const std::string& id : ids) {
    absent_documents_.erase(id);
    if (keeps_descendants) {
      absent_documents_.erase(absent_documents_.lower_bound(id + '/'),
                              absent_documents_.lower_bound(id + char{'/' + 1}));
    }
  }
}

void DocumentFileLoader::keep_documents_of_added_files(const InputFiles& inputs,
                                                       const InputFiles& current_inputs) {
  std::set<std::pair<std::string_view, std::string_view>> paths_and_ids;
  for (const InputFile& file : inputs.files) {
    paths_and_ids.emplace(file.path, file.id);
  }
  for (const InputFile& file : current_inputs.files) {
    if (!paths_and_ids.contains({file.path, file.id})) {
      keep_documents(list_possible_ids(file), /*keeps_descendants=*/true);
    }
  }
}

DocumentDigests DocumentFileLoader::list_moves(std::span<const std::string> origin_ids) const {
  std::set<std::string_view> bytes_digests;
  for (const std::string& id : origin_ids) {
    const DocumentDigests& digests = documents_by_load_id_.at(std::string(absent_documents_.at(id).load_id));
    if (const auto found = digests.find(id); found != digests.end()) {
      bytes_digests.insert(get_bytes_digest(found->second));
    }
  }
  DocumentDigests moves = moves_;
  std::erase_if(moves, [&](const auto& move) { return !bytes_digests.contains(move.second); });
  return moves;
}

}  // namespace driftless
