// Loads document files, which it reads and converts on all cores, and finds what a sync has to delete.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "cli/passages/file_lines.h"
#include "cli/passages/load_report.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {

// A document of the sync's loads that belongs to none of its files.
struct AbsentDocument {
  std::string_view load_id;
  std::string metadata_hash;  // From before the sync's first write. Empty if it may remove walls.
};
using AbsentDocuments = std::map<std::string, AbsentDocument>;  // By ID.

// The arguments of all methods must outlive it. Not thread-safe.
class DocumentFileLoader {
 public:
  DocumentFileLoader(GatewayClient& client, BulkSender& sender, LoadReport& report,
                     std::string_view date_order, bool may_remove_walls)
      : client_(client),
        sender_(sender),
        report_(report),
        date_order_(date_order),
        may_remove_walls_(may_remove_walls) {}

  // Call it before load_files, and in a sync call that once. Fails if the load may not write anything.
  // A sync ignores the documents of repeated_moves, a result of list_moves(), and so moves their files again.
  [[nodiscard]] Status begin_load(const InputFiles& inputs, bool is_sync,
                                  const DocumentDigests& repeated_moves);

  // Sends the lines of files in their order, but in a sync those of moved and walled files last. An error
  // means that some of the files were not read.
  [[nodiscard]] Status load_files(std::span<const InputFile> files);

  uint64_t get_unchanged_count() const { return unchanged_count_; }
  // Removes the documents of the files that only current_inputs has from the absent ones.
  void keep_documents_of_added_files(const InputFiles& inputs, const InputFiles& current_inputs);
  // All files must have been loaded.
  const AbsentDocuments& get_absent_documents() const { return absent_documents_; }
  // Returns the new IDs, with their bytes digests, of the files that have moved from these absent documents.
  DocumentDigests list_moves(std::span<const std::string> origin_ids) const;
  // Returns the path of a new file whose bytes cannot be read, or an empty string. Any absent document may
  // have moved there.
  const std::string& get_unidentified_path() const { return unidentified_path_; }

 private:
  // A file whose bytes another document of the sync has.
  struct DeferredFile {
    InputFile file;
    std::string content_digest;
    bool has_document = false;
    std::vector<std::string_view> line_names;
    bool has_error = false;
  };
  using TaskAdapter = std::function<void(FileTask&)>;
  using ResultHandler = std::function<void(const InputFile&, FileLines)>;

  Status list_documents();
  // Hashes each file, completes those that a sync finds unchanged, and divides the others.
  Status survey_files(std::span<const InputFile> files, LostFileCheck& check);
  Result<std::vector<FileTask>> plan_tasks(std::span<const InputFile> files) const;
  // Calls handle_result in the order of files.
  Status read_files(std::span<const InputFile> files, const TaskAdapter& adapt_task,
                    const ResultHandler& handle_result);
  // Stores each moved file under its new ID, with the metadata that it had.
  Status move_documents(std::span<DeferredFile> deferred_files);
  void complete_file(const InputFile& file, FileLines result);
  void refuse_file(DeferredFile& deferred, std::string_view reason);
  // Returns the names of the lines.
  std::vector<std::string_view> send_lines(FileLines result);
  void keep_documents(const std::vector<std::string>& ids, bool keeps_descendants);

  GatewayClient& client_;
  BulkSender& sender_;
  LoadReport& report_;
  const std::string_view date_order_;
  const bool may_remove_walls_;
  std::map<std::string, DocumentDigests> documents_by_load_id_;  // Empty without a sync.
  AbsentDocuments absent_documents_;
  DocumentDigests moves_;  // The bytes digest of each moved file, by each ID that its documents may have.
  std::set<std::string> later_wall_ids_;  // Without those that a wall hides by their ID.
  std::string unidentified_path_;
  FileOrigins origins_;
  std::vector<std::string> unmoved_ids_;
  std::optional<std::vector<InputFile>> changed_files_;  // Set if a sync has surveyed its files.
  std::vector<InputFile> walled_files_;  // The changed files that keep a later wall. Not in changed_files_.
  uint64_t unchanged_count_ = 0;
  std::deque<std::string> line_names_;  // The sender refers to them.
  ThreadPool readers_{"file-reader", get_core_count()};
};

}  // namespace driftless
