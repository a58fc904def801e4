// Finds the files that the arguments and the manifest of a load name.
#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "common/result.h"
#include "ingest/manifest.h"

namespace driftless {

struct InputFile {
  std::string path;
  bool is_json_lines = false;  // It then has none of the other fields.
  std::string id;              // Empty unless a manifest declares it.
  std::string metadata;        // As in Passage::metadata.
  std::string load_id;         // See kLoadField. Empty for a file that an argument names.
  std::string former_load_id;  // What release 0.3.0 stored for a link to a manifest, if that differs.
  // Whether the load may cover only a part of the source, so that metadata is not the source's declaration.
  bool is_partial_load = false;
  // For a declared ID, which does not say where its file was: the hash_directory_name() of each directory
  // between InputFiles::row_directory and the file.
  std::string directory_hashes;
};

struct InputFiles {
  std::vector<InputFile> files;
  // What exists and is not loaded. A sync keeps its documents.
  std::vector<InputFile> skipped_files;
  std::vector<std::string> directories;  // The arguments, or else the one of the manifest.
  std::string row_directory;  // The resolved one to which the manifest's paths are relative, or empty.
};

struct InputOptions {
  boost::json::object metadata;  // Of every file.
  std::string manifest_path;
  ManifestSyntax manifest_syntax;
  std::string source_name;  // If set, it gives the load ID of all files.
  bool is_sync = false;
  bool prints_warnings = true;  // Of each skipped file.
};

// All results have the same size.
std::string hash_directory_name(std::string_view name);

// X.pdf and X.pdf.txt are two forms of one contract, and so are X.docx and X.docx.txt. Returns the path of
// the other form, or an empty string.
std::string find_other_form(const std::string& path);

// Without a manifest, replaces each directory by the document files below it, in sorted order. With one,
// returns its rows, or those within the arguments if there are any.
[[nodiscard]] Result<InputFiles> list_input_files(const std::vector<std::string>& arguments,
                                                  const InputOptions& options);

}  // namespace driftless
