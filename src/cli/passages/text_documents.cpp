#include "cli/passages/text_documents.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "cli/standard_streams.h"
#include "common/files/input_file.h"
#include "common/json.h"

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
    for (fs::recursive_directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      if (entry->symlink_status().type() == fs::file_type::directory) {
        continue;
      }
      const std::string& file = entry->path().native();
      // A linked directory may be another client's, which must not get the metadata of this load.
      if (std::error_code ignored; entry->is_directory(ignored)) {
        print_diagnostic(
            "warning: skipped {}, a symbolic link to a directory: pass it as an argument to read its files\n",
            make_printable(file));
      } else if (is_text_document(file)) {
        files.push_back(file);
      } else {
        print_diagnostic("warning: skipped {}, which is not .txt or .md\n", make_printable(file));
      }
    }
    if (error || files.size() == first_index) {
      return make_error(ErrorCode::kInvalidArgument, "cannot read the directory {}: {}", path,
                        error ? error.message() : "it has no .txt or .md file");
    }
    std::sort(files.begin() + first_index, files.end());
  }
  return files;
}

std::string format_document_line(const DocumentIds& ids, std::string_view text, std::string_view metadata) {
  std::string line;
  const auto append_list = [&](std::string_view prefix, std::span<const std::string> elements) {
    for (const std::string& element : elements) {
      line += &element == elements.data() ? prefix : ",";
      append_json_string(line, element);
    }
  };
  append_list(R"({"id":[)", ids.same_file_ids);
  line += R"(],"text":)";
  append_json_string(line, text);
  return line += metadata.empty() ? "}" : fmt::format(R"(,"metadata":{}}})", metadata);
}

}  // namespace driftless
