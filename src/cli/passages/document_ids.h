// The document IDs under which a text file may be stored.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

struct DocumentIds {
  // The spellings of the path from the current directory, and last the ID that the file gets if it is new.
  std::vector<std::string> same_file_ids;
  // The IDs that a load from any directory may have given the file, those with the most path components
  // first. A relative one may also belong to another file, because an ID does not record its working
  // directory.
  std::vector<std::string> possible_duplicates;
};

DocumentIds list_document_ids(const std::string& path);

// Returns a digest of the host name and the file's canonical path, which identifies the file without showing
// its location to the document's readers.
[[nodiscard]] Result<std::string> compute_file_source(const std::string& path);

}  // namespace driftless
