// Keeps the incidents that no controller has stored on disk, so that they survive a restart.
#pragma once

#include <filesystem>
#include <string>

#include "common/concurrency/thread_pool.h"
#include "drift/incident_log.h"

namespace driftless {

// Thread-safe.
class IncidentFile {
 public:
  // Restores the file's incidents to the log, which must outlive this object.
  IncidentFile(std::filesystem::path path, IncidentLog& log);
  // Writes a pending change.
  ~IncidentFile();

  // Rewrites the file in the background, if the log differs from it.
  void schedule_write();

 private:
  void write_changes();

  const std::filesystem::path path_;
  const IncidentLog& log_;
  std::string written_content_;  // Used on writer_ only.
  ThreadPool writer_{"incident-file", 1};
};

}  // namespace driftless
