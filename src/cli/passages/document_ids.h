// The document IDs under which a file may be stored, and the digests that identify files and loads.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// Returns the spellings of path from the current directory, and last the ID that the file gets if it is new.
std::vector<std::string> list_document_ids(const std::string& path);

// Returns the valid IDs that a load from any directory may have given the file, those with the most path
// components first. A relative one may also belong to another file, because an ID does not record its working
// directory.
std::vector<std::string> list_path_spellings(const std::string& path);

// Resolves no link, unless ".." follows it.
std::string get_absolute_path(const std::string& path);

// Resolves the links among the directories, but not the file's own name.
std::filesystem::path locate_entry(const std::filesystem::path& path);

// The values of kSourceField and kLoadField are digests of the host name and of a path, which do not show the
// location to the document's readers. This one has the result of locate_entry().
std::string compute_file_source(const std::string& path);
// The source of the file that a link leads to.
std::string compute_target_source(const std::string& path);
// A manifest may give one path several IDs, at once or in turn, whose documents must not share a source.
std::string add_declared_id(const std::string& source, const std::string& id);
// The inverse.
std::string get_path_source(const std::string& source);

// Resolves all links.
std::string compute_load_id(const std::string& path);
// A link to each night's manifest is one source.
std::string compute_manifest_load_id(const std::string& path);
// For a name that the user has chosen.
std::string compute_named_load_id(const std::string& name);
bool is_named_load_id(std::string_view load_id);

}  // namespace driftless
