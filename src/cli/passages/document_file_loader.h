// Plans the load of document files, and applies the plan. It reads and converts the files on all cores.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cli/loading/document_lines.h"
#include "cli/passages/load_report.h"
#include "cli/passages/load_survey.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {

// A load has several rounds of one plan each if a file has to wait for an ID, or if a file or a document has
// changed since the plan. Its errors are the reasons for which it has stopped, and the report gets those of
// single files. The arguments of the constructor must outlive it. Not thread-safe.
class DocumentFileLoader {
 public:
  DocumentFileLoader(GatewayClient& client, const FileLoadOptions& options, BulkSender& sender,
                     LoadReport& report)
      : client_(client), options_(options), sender_(sender), report_(report) {}

  // Fails if a load of these inputs may not write anything.
  [[nodiscard]] Status check_files(const InputFiles& inputs);
  [[nodiscard]] Status load_files(const InputFiles& inputs);
  // inputs is the first result of list_inputs.
  [[nodiscard]] Status sync_files(const InputFiles& inputs, const InputLister& list_inputs);

  // The sender must call it for each rejected line of a file.
  void report_rejection(const BulkSender::LineLocation& location, std::string_view message);

  uint64_t get_unchanged_count() const { return unchanged_count_; }
  uint64_t get_deleted_count() const { return deleted_count_; }
  // The rejections whose files a later round has planned again.
  uint64_t get_repeated_count() const { return repeated_count_; }

 private:
  using FileKey = std::pair<std::string, std::string>;  // The path and the declared ID.

  struct SentLine {
    const SourceFile* file = nullptr;
    std::string id;
    std::string context;
  };

  struct AddedAttachment {
    const SourceFile* file = nullptr;
    std::string mail_id;
    std::string suffix;
  };

  // What has happened since the last plan.
  struct Round {
    LoadSurvey survey;
    LoadPlan plan;
    std::map<const char*, SentLine> lines;  // By the name that the sender has.
    std::deque<std::string> line_names;
    std::vector<std::pair<const SourceFile*, PlannedLine>> attachment_lines;  // They wait for their e-mails.
    size_t attachment_bytes = 0;
    std::vector<AddedAttachment> added_attachments;
    std::vector<ListedDocument> exposed_attachments;  // To be deleted.
    std::map<const SourceFile*, std::vector<const ListedDocument*>> obsolete_documents;
    std::set<const SourceFile*> rejected_files;    // By the gateway.
    std::set<const SourceFile*> incomplete_files;  // No delete may rely on them.
    std::set<const SourceFile*> outdated_files;
    bool has_changed_file = false;
    uint64_t outdated_line_count = 0;
    uint64_t outdated_delete_count = 0;
    uint64_t rejected_delete_count = 0;
  };

  Status run_rounds(const InputFiles& first_inputs, const InputLister& list_inputs);
  Status plan_round(const InputFiles& inputs);
  FileKey get_file_key(const SourceFile& file) const;
  // Thread-safe.
  Result<FileLines> build_lines(const FileWrite& write);
  void apply_writes(bool is_first_round);
  void send_lines(const FileWrite& write, Result<FileLines> result, bool is_first_round);
  void send_line(const SourceFile& file, PlannedLine line);
  void send_attachments();
  Status find_exposed_attachments();
  void report_error(const SourceFile& file, std::string_view message, bool is_outdated = false);
  void record_failure(const SourceFile& file, bool is_outdated);
  Status apply_deletes(const InputLister& list_inputs);

  GatewayClient& client_;
  const FileLoadOptions& options_;
  BulkSender& sender_;
  LoadReport& report_;
  SourceFileReader file_reader_;
  Round round_;
  std::set<FileKey> finished_files_;    // No later round writes them.
  std::set<std::string> outdated_ids_;  // The next survey looks them up.
  uint64_t unchanged_count_ = 0;
  uint64_t deleted_count_ = 0;
  uint64_t repeated_count_ = 0;
  ThreadPool readers_{"file-reader", get_core_count()};
};

}  // namespace driftless
