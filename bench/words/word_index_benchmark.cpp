// Measures the size and the build time of one full segment of the word index, and what positions would add.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <map>

#include "schema/line_reader.h"
#include "words/index/segment_builder.h"
#include "words/index/terms.h"
#include "words/index/word_segment.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

double compute_log_factorial(double number) {
  return std::lgamma(number + 1) / std::log(2);
}

// For each word of each passage: a gamma code of its frequency, and an ideal code of its positions.
void print_position_size(const std::vector<std::string>& texts) {
  double bit_count = 0;
  double token_count = 0;
  TokenGraph graph;
  for (const std::string& text : texts) {
    graph.clear();
    graph.append_passage(text);
    std::map<std::string_view, uint32_t> frequencies;
    for (TokenNode node = 0; node < graph.get_last_node(); ++node) {
      ++frequencies[graph.get_token(node)];
    }
    const double length = graph.get_last_node();
    token_count += length;
    for (const auto& [word, frequency] : frequencies) {
      bit_count += 2 * std::bit_width(frequency) - 1 + compute_log_factorial(length) -
                   compute_log_factorial(frequency) - compute_log_factorial(length - frequency);
    }
  }
  const auto passage_count = static_cast<double>(texts.size());
  fmt::print("{} passages of {:.1f} tokens; positions would add {:.1f} bytes a passage\n", texts.size(),
             token_count / passage_count, bit_count / 8 / passage_count);
}

void measure_segment(const std::vector<std::string>& texts, size_t pair_divisor) {
  const auto passage_count = static_cast<double>(texts.size());
  const TimePoint start_time = Clock::now();
  WordSegmentBuilder builder(0, pair_divisor);
  for (Version version = 0; version < texts.size(); ++version) {
    builder.add_passage(version, texts[version]);
  }
  std::string bytes = builder.serialize_segment(texts.size()).value();
  const std::chrono::duration<double, std::micro> build_time = Clock::now() - start_time;
  fmt::print("pair divisor {:4}: {:.1f} us and {:.1f} bytes a passage; postings of", pair_divisor,
             build_time.count() / passage_count, static_cast<double>(bytes.size()) / passage_count);
  const WordSegment::Pointer segment = WordSegment::open_bytes(std::move(bytes)).value();
  for (const auto& [kind, name] : {std::pair{WordTermKind::kWord, "words"},
                                   {WordTermKind::kPair, "pairs"},
                                   {WordTermKind::kFirstWord, "first words"},
                                   {WordTermKind::kLastWord, "last words"}}) {
    size_t size_bytes = 0;
    DRIFTLESS_CHECK(
        segment->visit_postings(make_term(kind), /*is_prefix=*/true,
                                [&](const Postings& postings) { size_bytes += postings.bytes.size(); }));
    fmt::print(" {} {:.1f}", name, static_cast<double>(size_bytes) / passage_count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace driftless

int main(int argument_count, char** arguments) {
  using namespace driftless;
  CLI::App app("Measures one segment of the word index");
  std::vector<std::filesystem::path> paths;
  size_t passage_count = kMaxWordSegmentVersionCount;
  app.add_option("files", paths, "Passage files")->required();
  app.add_option("--count", passage_count, "Passages in the segment")
      ->check(CLI::Range(size_t{1}, passage_count));
  CLI11_PARSE(app, argument_count, arguments);
  std::vector<std::string> texts;
  const Status status = visit_passages(paths, [&](Passage passage) {
    if (texts.size() < passage_count) {
      texts.push_back(std::move(passage.text));
    }
    return Status();
  });
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
    return 1;
  }
  print_position_size(texts);
  for (const size_t pair_divisor : {1, 16, 32, 64, 128, 2048}) {
    measure_segment(texts, pair_divisor);
  }
  return 0;
}
