// Turns one file into lines of POST /v1/documents.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cli/passages/file_origins.h"
#include "cli/passages/input_files.h"
#include "cli/passages/lost_file_check.h"
#include "cli/passages/stored_files.h"

namespace driftless {

// A file, and what the cluster has of it.
struct FileTask {
  const InputFile* file = nullptr;
  std::string source;
  std::optional<StoredFile> stored_file;
  // For a sync, the documents of the file's load. Null if every document is written.
  const DocumentDigests* loaded_documents = nullptr;
  const std::set<std::string>* later_wall_ids = nullptr;  // The documents with a later wall on a field.
  std::string_view date_order;  // It changes the stored metadata, and so the digest.
  bool is_survey = false;       // The file is only hashed, and gets no lines.
  // If it has another document with the file's bytes, the file may have moved, and gets no lines yet.
  const FileOrigins* possible_origins = nullptr;
  // Set if the file has moved. Its lines then have this metadata instead of the declared.
  const OriginMetadata* origin_metadata = nullptr;
  // Set instead of stored_file if one of the file's IDs has a document without a source. See
  // adopt_document().
  std::function<void(std::span<const std::string> stored_texts, const boost::json::object& metadata)> adopt;
};

struct FileLine {
  std::string name;  // Of the file or its attachment, for messages.
  std::vector<std::string> ids;
  std::string json;
};

struct FileLines {
  std::vector<FileLine> lines;
  uint64_t unchanged_count = 0;     // The documents that need no line.
  std::vector<std::string> errors;  // One for each document that cannot be read.
  std::vector<std::string> warnings;
  // The documents that a sync must not delete. After an error, it keeps every attachment of these too.
  std::vector<std::string> kept_ids;
  bool has_document = false;    // Known only in a sync.
  bool has_digest = false;      // False if the file's bytes cannot be read.
  std::string unmoved_id;       // The file's document, if that has its bytes.
  std::string deferred_digest;  // The file's content digest, if it may have moved.
  FileSurvey survey;
};

// Returns the IDs of which the file's line changes one.
std::vector<std::string> list_file_ids(const InputFile& file, const std::optional<StoredFile>& stored_file);

// Reads and converts the file, unless it is unchanged or has JSON Lines. Blocks. Thread-safe.
FileLines build_file_lines(const FileTask& task);

}  // namespace driftless
