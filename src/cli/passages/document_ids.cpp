#include "cli/passages/document_ids.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>

#include "common/hash.h"
#include "common/passages/document_source.h"
#include "common/passages/passage.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// A new document's relative ID is one of these, followed by a suffix of the file's absolute path.
constexpr std::array kRelativePrefixes{"", "./", "../", "../../", "../../../"};

// Returns the valid IDs that lead to one of absolute_paths from some directory, longer suffixes first.
std::vector<std::string> list_path_spellings(const std::vector<fs::path>& absolute_paths) {
  std::vector<std::string> suffixes;
  for (const fs::path& path : absolute_paths) {
    const std::string& text = path.native();
    suffixes.push_back(text);
    for (size_t index = text.find('/'); index != std::string::npos; index = text.find('/', index + 1)) {
      suffixes.push_back(text.substr(index + 1));
    }
  }
  std::ranges::sort(suffixes, std::greater(), [](const std::string& suffix) {
    return std::pair(std::ranges::count(suffix, '/'), std::string_view(suffix));
  });
  suffixes.erase(std::unique(suffixes.begin(), suffixes.end()), suffixes.end());
  std::vector<std::string> spellings;
  for (const std::string& suffix : suffixes) {
    for (const char* prefix :
         std::span(kRelativePrefixes).first(suffix.starts_with('/') ? 1 : kRelativePrefixes.size())) {
      if (std::string spelling = prefix + suffix; validate_id(spelling)) {
        spellings.push_back(std::move(spelling));
      }
    }
  }
  return spellings;
}

// Like lexically_normal(), but the result names the same file: `link/..` is the parent of the link's target.
fs::path normalize_path(const fs::path& path) {
  fs::path result;
  for (const fs::path& component : path) {
    std::error_code error;
    if (component == "..") {
      result = (fs::is_symlink(result, error) ? fs::weakly_canonical(result) : result).parent_path();
    } else if (component != ".") {
      result /= component;
    }
  }
  return result;
}

// The file may have been compressed or decompressed since its last load, or converted again: from another
// format, or under a name with or without the original's extension.
std::vector<std::string> list_former_names(const std::string& name) {
  std::string stem = name.ends_with(".gz") ? name.substr(0, name.rfind('.')) : name;
  std::vector names{stem, stem + ".gz"};
  for (const absl::string_view suffix : {".pdf.txt", ".docx.txt", ".txt"}) {
    if (absl::EndsWithIgnoreCase(stem, suffix)) {
      stem.resize(stem.size() - suffix.size());
      for (const char* extension : {".txt", ".pdf.txt", ".docx.txt", ".PDF.txt", ".DOCX.txt", ".txt.gz"}) {
        names.push_back(stem + extension);
      }
      break;
    }
  }
  return names;
}

// Appends the former names of both lists, as far as the gateway's limit allows.
void add_former_names(DocumentIds& ids) {
  std::vector<std::string>& duplicates = ids.possible_duplicates;
  absl::flat_hash_set<std::string> listed_names(duplicates.begin(), duplicates.end());
  std::vector<std::string> spellings = ids.same_file_ids;
  spellings.insert(spellings.end(), duplicates.begin(), duplicates.end());
  for (const std::string& spelling : spellings) {
    for (std::string& name : list_former_names(spelling)) {
      if (duplicates.size() < kMaxPossibleDuplicateCount && validate_id(name) &&
          listed_names.insert(name).second) {
        duplicates.push_back(std::move(name));
      }
    }
  }
}

}  // namespace

DocumentIds list_document_ids(const std::string& path) {
  std::error_code error;
  const fs::path directory = fs::current_path(error);
  const std::string absolute = normalize_path(directory / path);
  const std::string relative = fs::path(absolute).lexically_proximate(directory);
  const std::string canonical = fs::canonical(path, error);
  // Unlike current_path(), this keeps the symbolic links in $PWD.
  const std::unique_ptr<char, decltype(&std::free)> logical_directory(get_current_dir_name(), std::free);
  const fs::path logical = normalize_path(fs::path(logical_directory ? logical_directory.get() : "") / path);

  DocumentIds ids{.same_file_ids = {path, relative, "./" + relative, absolute}};
  std::vector<fs::path> absolute_paths{absolute, canonical, logical};
  std::erase_if(absolute_paths, [](const fs::path& candidate) { return !candidate.is_absolute(); });
  ids.possible_duplicates = list_path_spellings(absolute_paths);

  // A later load must find the new ID, both from this directory and from any other.
  const auto is_findable = [&](const std::string& id) {
    return std::ranges::count(ids.possible_duplicates, id) != 0;
  };
  std::string new_id = absolute;
  if (fs::path(path).is_relative()) {
    if (path == "./" + relative && is_findable(path)) {
      new_id = path;
    } else if (is_findable(relative)) {
      new_id = relative;
    }
  }
  std::erase_if(ids.same_file_ids, [&](const std::string& id) { return id != path && !validate_id(id); });
  add_former_names(ids);
  ids.same_file_ids.push_back(std::move(new_id));
  return ids;
}

Result<std::string> compute_file_source(const std::string& path) {
  constexpr size_t kDigestBytes = 16;
  std::error_code error;
  const std::string canonical = fs::canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot resolve the path {}: {}", path, error.message());
  }
  utsname system{};
  DRIFTLESS_CHECK(uname(&system) == 0);
  // With the prefix, no filter reads the digest as a number.
  return "file-" + encode_hex(compute_sha256(system.nodename + canonical).substr(0, kDigestBytes));
}

}  // namespace driftless
