// Reads files as `driftless load --documents` does, without a cluster. Prints a JSON line for each document,
// with the time that its file took on one thread.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "common/json.h"
#include "common/passages/layout_json.h"
#include "ingest/document_file.h"

namespace driftless {
namespace {

void print_documents(const std::string& path) {
  const auto start_time = std::chrono::steady_clock::now();
  const Result<FileContents> contents = read_document_file(path);
  const std::chrono::duration<double, std::milli> elapsed = std::chrono::steady_clock::now() - start_time;
  const FileContents failure{
      .documents = {{.passages = tl::unexpected(contents ? Error() : contents.error())}}};
  for (const FileDocument& document : (contents ? *contents : failure).documents) {
    std::string line =
        format_json({{"path", path},
                     {"attachment", document.attachment_name},
                     {"elapsed_ms", elapsed.count()},
                     {"warnings", boost::json::value_from((contents ? *contents : failure).warnings)},
                     {"errors", boost::json::value_from((contents ? *contents : failure).errors)}});
    line.back() = ',';
    if (document.passages) {
      append_passages_member(line, *document.passages);
    } else {
      append_json_string(line += R"("error":)", document.passages.error().message);
    }
    fmt::print("{}}}\n", line);
  }
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  CLI::App app("Reads PDF, Word, e-mail and text files into passages");
  std::vector<std::string> paths;
  app.add_option("FILE", paths)->required();
  CLI11_PARSE(app, argc, argv);
  std::ranges::for_each(paths, driftless::print_documents);
}
