// Stops a load in which a document with a later wall has lost its file, since any other file may then be its
// renamed version. docs/loading.md defines the terms.
#pragma once

#include <map>
#include <string>

#include "cli/passages/stored_files.h"

namespace driftless {

// What a load has found out about a file before its first write.
struct FileSurvey {
  std::string id;                 // Of its document, or the one that it would get.
  std::string content_digest;     // Empty if the file cannot be read.
  bool has_stored_bytes = false;  // Its document has those bytes. Known only in a sync.
  bool has_other_origin = false;  // Another document has them. Known only in a sync.
};

// Add the documents first. Has no I/O.
class LostFileCheck {
 public:
  explicit LostFileCheck(bool is_sync) : is_sync_(is_sync) {}

  // Set has_file if its file is known to exist, even if the load lacks it.
  void add_document(const StoredFile& document, bool has_file);
  bool has_documents() const { return !documents_.empty(); }

  void add_file(const FileSurvey& file);
  // For a file that exists and is not loaded, or such a directory.
  void add_skipped_file(const std::string& id);

  // Whether the file with this ID has one of the documents, and none of those has moved to another file. All
  // files must have been added.
  bool has_stayed(const std::string& id);

  // Fails with kConflict, and names the documents, if one has lost its file.
  [[nodiscard]] Status check_documents() const;

 private:
  struct Document {
    StoredFile stored;
    bool has_file = false;
    bool has_same_bytes = false;
  };

  // Visits the document with this ID, and those of its attachments.
  template <typename Visitor>
  void visit_documents(const std::string& id, Visitor visit);

  const bool is_sync_;
  std::map<std::string, Document> documents_;  // By ID.
  // For the bytes digest of each document, whether a file has it whose own document has not.
  std::map<std::string, bool, std::less<>> has_moved_by_digest_;
};

}  // namespace driftless
