// The document IDs under which a file may be stored, and the digests that identify files and loads.
#pragma once

#include <string>
#include <vector>

namespace driftless {

// Returns the spellings of path from the current directory, and last the ID that the file gets if it is new.
std::vector<std::string> list_document_ids(const std::string& path);

// Returns the valid IDs that a load from any directory may have given the file, those with the most path
// components first. A relative one may also belong to another file, because an ID does not record its working
// directory.
std::vector<std::string> list_path_spellings(const std::string& path);

// These return a digest of the host name and the canonical path, which does not show the location to the
// document's readers. They are values of kSourceField and kLoadField.
std::string compute_file_source(const std::string& path);
std::string compute_load_id(const std::string& path);
// The same for a name that the user has chosen.
std::string compute_named_load_id(const std::string& name);

}  // namespace driftless
