// Finds the stored document of each file.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/loading/load_state.h"
#include "cli/passages/input_files.h"
#include "cli/passages/stored_files.h"

namespace driftless {

// The names under which earlier loads may have stored a file.
struct FileNames {
  const InputFile* input = nullptr;
  bool is_skipped = false;
  std::vector<std::string> ids;  // The declared one, or the result of list_document_ids().
  std::string source;
  // What release 0.3.0 stored for a symbolic link or a declared ID, if that differs.
  std::string former_source;
};

// Reads the file system. input must outlive the result. Thread-safe.
FileNames list_file_names(const InputFile& input, bool is_skipped);

// Returns the queries that find the documents which the file may own.
std::vector<FileQuery> list_file_queries(const FileNames& names);

// Returns one element for each of names, without its digests and metadata. Gives each stored file to at most
// one, and sets has_unlisted_file for those that only a skipped entry accounts for.
std::vector<SourceFile> match_files(std::span<const FileNames> names, StoredFiles& stored_files);

}  // namespace driftless
