// Reads a manifest: a CSV file with one row for each file to load.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

struct ManifestSyntax {
  // Column names are compared in any case.
  std::string path_column = "path";
  std::string id_column;  // If empty, it is "id", and optional.
  std::vector<std::string> ignored_columns;
  std::string encoding = "UTF-8";  // As iconv names it.
};

struct ManifestRow {
  size_t number = 0;  // As a spreadsheet shows it.
  std::string path;   // With "/" for each backslash.
  std::string id;     // Empty if there is no such column.
  // A string for each other column, or null for an empty cell. Columns with one name give a list.
  boost::json::object metadata;
};

// The header is the first row that has the path column, and the delimiter is the comma, semicolon or tab with
// which it has that column. Fails at the first invalid row, or if there is no row.
[[nodiscard]] Result<std::vector<ManifestRow>> read_manifest(const std::filesystem::path& path,
                                                             const ManifestSyntax& syntax);

}  // namespace driftless
