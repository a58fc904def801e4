#include "cli/passages/document_file_loader.h"

#include "cli/passages/document_adoption.h"
#include "cli/passages/document_ids.h"

namespace driftless {
namespace {

// The stored documents of the next group are looked up while the files of one are read.
constexpr size_t kFilesPerGroup = 500;
// Lets the other cores continue beside a slow file, and bounds the memory of converted files.
constexpr size_t kPendingFilesPerCore = 16;

}  // namespace

Status DocumentFileLoader::begin_sync(const InputFiles& inputs) {
  for (const InputFile& file : inputs.files) {
    const auto [entry, is_new] = documents_by_load_id_.try_emplace(file.load_id);
    if (is_new && !file.load_id.empty()) {
      Result<DocumentDigests> documents = list_loaded_documents(client_, file.load_id);
      DRIFTLESS_RETURN_IF_ERROR(documents);
      entry->second = std::move(*documents);
      for (const auto& [id, digest] : entry->second) {
        absent_ids_.insert(id);
      }
    }
  }
  for (const InputFile& file : inputs.skipped_files) {
    keep_documents(file.id.empty() ? list_path_spellings(file.path) : std::vector{file.id},
                   /*keeps_descendants=*/true);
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
  }
  return tasks;
}

Status DocumentFileLoader::load_files(std::span<const InputFile> files) {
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
      if (pending_files_.size() >= kPendingFilesPerCore * get_core_count()) {
        send_oldest_file();
      }
      const InputFile* file = task.file;
      std::packaged_task<FileLines()> build_lines(std::bind_front(build_file_lines, std::move(task)));
      pending_files_.emplace_back(file, build_lines.get_future());
      readers_.submit(std::move(build_lines));
    }
  }
  while (!pending_files_.empty()) {
    send_oldest_file();
  }
  return status;
}

void DocumentFileLoader::send_oldest_file() {
  const InputFile& file = *pending_files_.front().first;
  FileLines result = pending_files_.front().second.get();
  pending_files_.pop_front();
  for (const std::string& warning : result.warnings) {
    report_.print_message("warning: " + warning);
  }
  for (const std::string& message : result.errors) {
    report_.count_submission(sender_);
    report_.report_rejection({}, message);
  }
  for (FileLine& line : result.lines) {
    report_.count_submission(sender_);
    const std::string& name =
        line.name == file.path ? file.path : line_names_.emplace_back(std::move(line.name));
    std::ignore = sender_.add_line(line.ids, line.json, {name});  // The sender keeps its error.
  }
  unchanged_count_ += result.unchanged_count;
  keep_documents(result.kept_ids, /*keeps_descendants=*/!result.errors.empty());
  report_.complete_file(sender_, file.path);
}

void DocumentFileLoader::keep_documents(const std::vector<std::string>& ids, bool keeps_descendants) {
  for (const std::string& id : ids) {
    absent_ids_.erase(id);
    if (keeps_descendants) {
      absent_ids_.erase(absent_ids_.lower_bound(id + '/'), absent_ids_.lower_bound(id + char{'/' + 1}));
    }
  }
}

std::vector<std::string> DocumentFileLoader::list_absent_ids() const {
  return {absent_ids_.begin(), absent_ids_.end()};
}

}  // namespace driftless
