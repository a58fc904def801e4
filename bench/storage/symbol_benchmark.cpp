// Trains a symbol table on some documents of passage files, and measures it on the others.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>

#include "common/compression.h"
#include "common/hash.h"
#include "compression/symbol_encoder.h"
#include "compression/symbol_training.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

template <typename Function>
double measure_processor_seconds(const Function& function) {
  const std::clock_t start = std::clock();
  function();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void measure_table(std::span<const TrainingText> sample, std::span<const TrainingText> texts) {
  std::string bytes;
  const double training_seconds = measure_processor_seconds([&] { bytes = train_symbol_table(sample); });
  const std::unique_ptr<const SymbolTable> table = SymbolTable::parse_bytes(bytes);
  const SymbolEncoder encoder(*table);
  std::vector<std::string_view> views(texts.size());
  std::ranges::transform(texts, views.begin(), &TrainingText::text);
  std::vector<std::string> frames;
  const double encoding_seconds = measure_processor_seconds([&] { frames = encoder.encode_texts(views); });
  size_t text_bytes = 0;
  size_t frame_bytes = 0;
  const double decoding_seconds = measure_processor_seconds([&] {
    std::string decoded;
    for (size_t index = 0; index < texts.size(); ++index) {
      decoded.clear();
      DRIFTLESS_CHECK(table->decode_text(frames[index], decoded) && decoded == texts[index].text);
      text_bytes += decoded.size();
      frame_bytes += frames[index].size();
    }
  });
  const auto text_count = static_cast<double>(texts.size());
  fmt::print(
      "{} samples: {} symbols in {} KiB after {:.2f} s; {:.1f} of {:.1f} bytes a text, {:.1f} us to encode, "
      "{:.1f} us to decode\n",
      sample.size(), table->get_symbol_count(), compress_bytes(bytes).size() >> 10, training_seconds,
      static_cast<double>(frame_bytes) / text_count, static_cast<double>(text_bytes) / text_count,
      encoding_seconds * 1e6 / text_count, decoding_seconds * 1e6 / text_count);
}

}  // namespace
}  // namespace driftless

int main(int argument_count, char** arguments) {
  using namespace driftless;
  CLI::App app("Measures the compression of texts from documents that the table was not trained on");
  std::vector<std::filesystem::path> paths;
  app.add_option("files", paths, "Passage files, in which a document's passages have the same metadata")
      ->required();
  CLI11_PARSE(app, argument_count, arguments);
  std::vector<TrainingText> texts;
  const Status status = visit_passages(paths, [&](Passage passage) {
    texts.push_back({std::move(passage.text), hash_bytes(passage.metadata)});
    return Status();
  });
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
    return 1;
  }
  std::ranges::stable_sort(texts, {}, &TrainingText::source);
  // A fifth of the documents is held out.
  const auto held_out = std::ranges::lower_bound(texts, UINT64_MAX / 5 * 4, {}, &TrainingText::source);
  const std::span sample(texts.begin(), held_out);
  for (const size_t sample_count : {8192, 65536}) {
    measure_table(sample.first(std::min(sample_count, sample.size())), {held_out, texts.end()});
  }
  return 0;
}
