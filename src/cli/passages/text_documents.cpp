#include "cli/passages/text_documents.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "common/files/input_file.h"
#include "common/json.h"
#include "gateway/documents/splitting/document_splitter.h"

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
      return make_error(ErrorCode::kInvalidArgument, "cannot read the directory {}: {}", path,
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

Status visit_document_passages(std::span<const fs::path> paths, Callback<Status(Passage)> visitor) {
  const auto visit_document = [&](std::string_view document) -> Status {
    for (std::string& text : split_document(document)) {
      DRIFTLESS_RETURN_IF_ERROR(visitor({.text = std::move(text)}));
    }
    return {};
  };
  const Result<std::vector<std::string>> files = expand_directories({paths.begin(), paths.end()});
  DRIFTLESS_RETURN_IF_ERROR(files);
  for (const std::string& file : *files) {
    const auto visit_line = [&](const InputLine& line) -> Status {
      const Result<PassageLine> parsed = parse_passage_line(
          line.text,
          {.ignores_all_extra_fields = true, .max_text_bytes = kMaxDocumentBytes, .allows_id_list = true});
      if (!parsed) {
        return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", file, line.number,
                          parsed.error().message);
      }
      return visit_document(parsed->passage.text);
    };
    DRIFTLESS_RETURN_IF_ERROR(is_text_document(file)
                                  ? read_text_file(file, kMaxDocumentBytes).and_then(visit_document)
                                  : visit_file_lines(file, visit_line));
  }
  return {};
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
