#include "cli/model_documents.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cli/passages/input_files.h"
#include "cli/standard_streams.h"
#include "common/concurrency/parallel.h"
#include "common/passages/stored_text.h"
#include "ingest/document_file.h"
#include "ingest/splitting/document_splitter.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

// Bounds the memory of the files that are read at once.
constexpr size_t kBatchFileCount = 64;

using TextVisitor = absl::FunctionRef<Status(const std::vector<std::string>& stored_texts)>;

Status visit_document_lines(const std::string& path, TextVisitor visit_texts) {
  return visit_file_lines(path, [&](const InputLine& line) -> Status {
    const Result<PassageLine> parsed = parse_passage_line(
        line.text,
        {.ignores_all_extra_fields = true, .max_text_bytes = kMaxDocumentBytes, .allows_id_list = true});
    if (!parsed) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, line.number, parsed.error().message);
    }
    return visit_texts(parsed->split_texts.empty() ? split_document_for_storage(parsed->passage.text)
                                                   : parsed->split_texts);
  });
}

Status visit_contents(const FileContents& contents, TextVisitor visit_texts) {
  for (const FileDocument& document : contents.documents) {
    if (document.passages) {
      DRIFTLESS_RETURN_IF_ERROR(visit_texts(*document.passages));
    } else {
      print_diagnostic("warning: skipped {}\n", document.passages.error().message);
    }
  }
  return {};
}

}  // namespace

Status visit_document_passages(std::span<const std::filesystem::path> paths,
                               Callback<Status(Passage)> visitor) {
  const auto visit_texts = [&](const std::vector<std::string>& stored_texts) -> Status {
    for (const std::string& stored_text : stored_texts) {
      DRIFTLESS_RETURN_IF_ERROR(visitor({.text = std::string(remove_margins(stored_text))}));
    }
    return {};
  };
  const absl::flat_hash_set<std::string> arguments(paths.begin(), paths.end());
  const Result<std::vector<InputFile>> files =
      list_input_files({paths.begin(), paths.end()}, {}).map([](InputFiles inputs) {
        return std::move(inputs.files);
      });
  DRIFTLESS_RETURN_IF_ERROR(files);
  for (size_t first_index = 0; first_index < files->size(); first_index += kBatchFileCount) {
    const auto batch =
        std::span(*files).subspan(first_index, std::min(kBatchFileCount, files->size() - first_index));
    std::vector<Result<FileContents>> contents(batch.size());
    run_in_parallel(batch.size(), 1, [&](size_t index, size_t /*count*/) {
      contents[index] =
          is_document_file(batch[index].path) ? read_document_file(batch[index].path) : FileContents();
    });
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!contents[index] && !arguments.contains(batch[index].path)) {
        print_diagnostic("warning: skipped {}\n", contents[index].error().message);
        continue;
      }
      DRIFTLESS_RETURN_IF_ERROR(contents[index]);
      DRIFTLESS_RETURN_IF_ERROR(is_document_file(batch[index].path)
                                    ? visit_contents(*contents[index], visit_texts)
                                    : visit_document_lines(batch[index].path, visit_texts));
    }
  }
  return {};
}

}  // namespace driftless
