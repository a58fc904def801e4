#include "cli/passages/document_ids.h"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>

#include "common/hash.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNamedLoadPrefix = "named-";
constexpr char kDeclaredIdSeparator = '_';

// A new document's relative ID is one of these, followed by a suffix of the file's absolute path.
constexpr std::array kRelativePrefixes{"", "./", "../", "../../", "../../../"};

// Returns the valid IDs that lead to one of absolute_paths from some directory, longer suffixes first.
std::vector<std::string> list_suffix_spellings(const std::vector<fs::path>& absolute_paths) {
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

std::string compute_digest(std::string_view text) {
  constexpr size_t kDigestBytes = 16;
  return encode_hex(compute_sha256(text).substr(0, kDigestBytes));
}

// A path stays absolute if its links cannot be resolved, as below a directory that the user may not search.
fs::path resolve_links(const fs::path& path) {
  std::error_code error;
  const fs::path absolute = fs::absolute(path, error);
  const fs::path canonical = fs::weakly_canonical(absolute, error);
  return error ? normalize_path(absolute) : canonical;
}

std::string compute_path_digest(const fs::path& resolved_path) {
  utsname system{};
  DRIFTLESS_CHECK(uname(&system) == 0);
  return compute_digest(system.nodename + resolved_path.native());
}

}  // namespace

std::vector<std::string> list_path_spellings(const std::string& path) {
  std::error_code error;
  // Unlike current_path(), this keeps the symbolic links in $PWD.
  const std::unique_ptr<char, decltype(&std::free)> logical_directory(get_current_dir_name(), std::free);
  std::vector absolute_paths{
      normalize_path(fs::current_path(error) / path),
      normalize_path(fs::path(logical_directory ? logical_directory.get() : "") / path)};
  std::erase_if(absolute_paths, [](const fs::path& candidate) { return !candidate.is_absolute(); });
  return list_suffix_spellings(absolute_paths);
}

std::vector<std::string> list_document_ids(const std::string& path) {
  std::error_code error;
  const fs::path directory = fs::current_path(error);
  const std::string absolute = normalize_path(directory / path);
  const std::string relative = fs::path(absolute).lexically_proximate(directory);

  // A later load must find the new ID, both from this directory and from any other.
  const std::vector<std::string> spellings = list_path_spellings(path);
  const auto is_findable = [&](const std::string& id) { return std::ranges::count(spellings, id) != 0; };
  std::string new_id = absolute;
  if (fs::path(path).is_relative()) {
    if (path == "./" + relative && is_findable(path)) {
      new_id = path;
    } else if (is_findable(relative)) {
      new_id = relative;
    }
  }
  std::vector ids{path, relative, "./" + relative, absolute};
  std::erase_if(ids, [&](const std::string& id) { return id != path && !validate_id(id); });
  ids.push_back(std::move(new_id));
  return ids;
}

std::string get_absolute_path(const std::string& path) {
  std::error_code error;
  return normalize_path(fs::absolute(path, error));
}

fs::path locate_entry(const fs::path& path) {
  std::error_code error;
  return resolve_links(fs::absolute(path, error).parent_path()) / path.filename();
}

// With the prefixes, no filter reads a digest as a number.
std::string compute_file_source(const std::string& path) {
  return std::string(kFileSourcePrefix) + compute_path_digest(locate_entry(path));
}

std::string compute_target_source(const std::string& path) {
  return std::string(kFileSourcePrefix) + compute_path_digest(resolve_links(path));
}

std::string add_declared_id(const std::string& source, const std::string& id) {
  return fmt::format("{}{}{:016x}", source, kDeclaredIdSeparator, hash_bytes(id));
}

std::string get_path_source(const std::string& source) {
  return source.substr(0, source.find(kDeclaredIdSeparator));
}

std::string compute_load_id(const std::string& path) {
  return "load-" + compute_path_digest(resolve_links(path));
}

std::string compute_manifest_load_id(const std::string& path) {
  return "load-" + compute_path_digest(locate_entry(path));
}

std::string compute_named_load_id(const std::string& name) {
  return std::string(kNamedLoadPrefix) + compute_digest(name);
}

bool is_named_load_id(std::string_view load_id) {
  return load_id.starts_with(kNamedLoadPrefix);
}

}  // namespace driftless
