// Loads document files, which it reads and converts on all cores, and finds what a sync has to delete.
#pragma once

#include <deque>
#include <future>
#include <set>

#include "cli/passages/file_lines.h"
#include "cli/passages/load_report.h"
#include "common/concurrency/thread_pool.h"

namespace driftless {

// The arguments of all methods must outlive it. Not thread-safe.
class DocumentFileLoader {
 public:
  DocumentFileLoader(GatewayClient& client, BulkSender& sender, LoadReport& report,
                     std::string_view date_order)
      : client_(client), sender_(sender), report_(report), date_order_(date_order) {}

  // Makes the load a sync. Call it before load_files.
  [[nodiscard]] Status begin_sync(const InputFiles& inputs);

  // Sends the lines of files in their order. An error means that some of the files were not read.
  [[nodiscard]] Status load_files(std::span<const InputFile> files);

  uint64_t get_unchanged_count() const { return unchanged_count_; }
  // Returns the documents of the sync's loads that belong to none of its files. All must have been loaded.
  std::vector<std::string> list_absent_ids() const;

 private:
  Result<std::vector<FileTask>> plan_tasks(std::span<const InputFile> files) const;
  void send_oldest_file();
  void keep_documents(const std::vector<std::string>& ids, bool keeps_descendants);

  GatewayClient& client_;
  BulkSender& sender_;
  LoadReport& report_;
  const std::string_view date_order_;
  std::map<std::string, DocumentDigests> documents_by_load_id_;  // Empty without a sync.
  std::set<std::string> absent_ids_;
  uint64_t unchanged_count_ = 0;
  std::deque<std::string> line_names_;  // The sender refers to them.
  std::deque<std::pair<const InputFile*, std::future<FileLines>>> pending_files_;
  ThreadPool readers_{"file-reader", get_core_count()};
};

}  // namespace driftless
