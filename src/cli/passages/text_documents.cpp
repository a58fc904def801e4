#include "cli/passages/text_documents.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "common/json.h"
#include "common/passages/passage.h"

namespace driftless {

namespace fs = std::filesystem;

bool is_text_document(const std::string& path) {
  const fs::path name = absl::AsciiStrToLower(path);
  const fs::path extension = (name.extension() == ".gz" ? name.stem() : name).extension();
  return extension == ".txt" || extension == ".md";
}

Result<std::vector<std::string>> expand_directories(const std::vector<std::string>& paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    std::error_code error;
    if (!fs::is_directory(path, error)) {
      files.push_back(path);
      continue;
    }
    const size_t first_index = files.size();
    std::vector<std::string> skipped_files;
    for (fs::recursive_directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      if (!fs::is_directory(entry->symlink_status(error))) {
        (is_text_document(entry->path()) ? files : skipped_files).push_back(entry->path());
      }
    }
    if (error || files.size() == first_index) {
      return make_error(ErrorCode::kInvalidArgument, "cannot load the directory {}: {}", path,
                        error ? error.message() : "it has no .txt or .md file");
    }
    std::sort(files.begin() + first_index, files.end());
    if (!skipped_files.empty()) {
      fmt::print(stderr, "warning: skipped {} files that are not .txt or .md, such as {}\n",
                 skipped_files.size(), make_printable(skipped_files.front()));
    }
  }
  return files;
}

std::vector<std::string> list_document_ids(const std::string& path) {
  std::error_code error;
  const fs::path directory = fs::current_path(error);
  const std::string absolute = (directory / path).lexically_normal();
  const std::string relative = fs::path(absolute).lexically_proximate(directory);
  std::vector<std::string> ids{path, relative, "./" + relative, absolute};
  const bool is_common_spelling = std::ranges::count(ids, path) > 1;
  const std::string new_id = is_common_spelling ? path : (fs::path(path).is_absolute() ? absolute : relative);
  std::erase_if(ids, [&](const std::string& id) { return id != path && !validate_id(id); });
  ids.push_back(new_id);
  return ids;
}

std::string format_document_line(std::span<const std::string> ids, std::string_view text,
                                 std::string_view metadata) {
  std::string line = R"({"id":)";
  for (const std::string& id : ids) {
    line += &id == ids.data() ? '[' : ',';
    append_json_string(line, id);
  }
  line += R"(],"text":)";
  append_json_string(line, text);
  return line += metadata.empty() ? "}" : fmt::format(R"(,"metadata":{}}})", metadata);
}

}  // namespace driftless
