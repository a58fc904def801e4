#include "ingest/document_file.h"

#include <absl/strings/ascii.h>

#include "common/files/input_file.h"
#include "common/limits.h"
#include "ingest/splitting/document_splitter.h"

namespace driftless {

bool is_document_file(const std::filesystem::path& path) {
  const std::filesystem::path name = absl::AsciiStrToLower(path.native());
  const std::filesystem::path extension = (name.extension() == ".gz" ? name.stem() : name).extension();
  return extension == ".txt" || extension == ".md";
}

Result<FileContents> read_document_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path, kMaxDocumentBytes);
  DRIFTLESS_RETURN_IF_ERROR(text);
  std::vector<std::string> passages = split_document_for_storage(*text);
  if (passages.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the file has no text", path.native());
  }
  return FileContents{.documents = {{.passages = std::move(passages)}}};
}

}  // namespace driftless
