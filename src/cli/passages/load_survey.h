// Lists the files of a load and their stored documents, once for each plan.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "cli/loading/load_plan.h"
#include "cli/passages/file_matching.h"
#include "cli/passages/load_files.h"
#include "ingest/document_file.h"

namespace driftless {

// Reads files. Keeps the bytes of a pipe, which can be read only once. Thread-safe.
class SourceFileReader {
 public:
  // Returns an empty string if the file cannot be read.
  std::string compute_digest(const std::string& path);
  // Fails with kPreconditionFailed if the bytes no longer have the file's digest.
  [[nodiscard]] Result<FileContents> read_contents(const SourceFile& file);
  // Returns none where read_contents() would fail.
  BySuffix<std::string> compute_attachment_digests(const SourceFile& file);

 private:
  Result<std::string> read_bytes(const std::string& path);
  Result<std::string> read_surveyed_bytes(const SourceFile& file);

  std::mutex mutex_;
  std::map<std::string, std::string> pipe_bytes_;  // By path.
};

// The arguments of plan_load().
struct LoadSurvey {
  std::vector<FileNames> names;     // They point into the inputs.
  std::vector<SourceFile> files;    // One for each of names.
  std::set<size_t> hidden_indexes;  // Of the files whose documents a wall hides from the caller.
  StoredFiles stored_files;
  LoadRules rules;

  size_t get_index(const SourceFile& file) const { return &file - files.data(); }
};

// Omits JSON Lines files, and all but one mention of a path. Also lists the documents with extra_ids.
[[nodiscard]] Result<LoadSurvey> survey_load(GatewayClient& client, const HttpHeaders& headers,
                                             const FileLoadOptions& options, const InputFiles& inputs,
                                             const std::set<std::string>& extra_ids,
                                             SourceFileReader& reader);

// Returns the IDs of the stored files that plan deletes although current_inputs has their files, which have
// been added or have returned since the survey.
std::set<std::string> find_returned_files(const LoadSurvey& survey, const LoadPlan& plan,
                                          const InputFiles& current_inputs, SourceFileReader& reader);

}  // namespace driftless
