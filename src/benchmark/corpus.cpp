#include "benchmark/corpus.h"

#include <algorithm>
#include <charconv>

namespace driftless {
namespace {

constexpr size_t kMinPassageBytes = 120;
constexpr size_t kMaxPassageBytes = 8192;
constexpr std::string_view kIdPrefix = "passage-";
constexpr int kIndexBitCount = 36;
constexpr uint64_t kPassagesPerContract = 50;
constexpr uint64_t kBoilerplateCount = 2000;
constexpr double kExactCopyShare = 0.05;
constexpr double kNearCopyShare = 0.05;
constexpr size_t kNearCopySuffixBytes = 30;

}  // namespace

Result<Corpus> Corpus::load(std::span<const std::filesystem::path> paths, const CorpusOptions& options) {
  return SourceSet::load(paths, options.seed).map([&](SourceSet sources) {
    return Corpus(std::move(sources), options);
  });
}

std::string Corpus::format_id(uint64_t index) {
  return fmt::format("{}{}", kIdPrefix, index);
}

std::optional<uint64_t> Corpus::parse_id(std::string_view id) {
  uint64_t index = 0;
  std::from_chars(id.data() + std::min(id.size(), kIdPrefix.size()), id.data() + id.size(), index);
  return format_id(index) == id ? std::optional(index) : std::nullopt;
}

// A passage is as long as its base passage. One to two thirds come from that, and the rest from one or two
// other passages.
std::string Corpus::splice_text(const Source& base, SourceRange others, RandomStream& random) const {
  const size_t size_bytes = std::clamp(base.text.size(), kMinPassageBytes, kMaxPassageBytes);
  const size_t base_bytes = random.draw_integer(size_bytes / 3, size_bytes * 2 / 3);
  const size_t other_count = random.draw_integer(1, 2);
  std::string text;
  text.reserve(size_bytes + kMinPassageBytes);
  text += draw_excerpt(base.text, base_bytes, random);
  for (size_t other = 0; other < other_count; ++other) {
    const Source& source = sources_.sources[others.draw_index(random)];
    text += ' ';
    text += draw_excerpt(source.text, (size_bytes - base_bytes) / other_count, random);
  }
  return text;
}

const std::string& Corpus::draw_boilerplate(RandomStream& random) const {
  return RandomStream(options_.seed, RandomPurpose::kBoilerplate, random.draw_zipf_rank(kBoilerplateCount))
      .draw_element(sources_.sources)
      .text;
}

std::string Corpus::generate_text(uint64_t index, uint64_t revision) const {
  const uint64_t text_index = index < options_.identical_count && revision == 0 ? 0 : index;
  RandomStream random(options_.seed, RandomPurpose::kPassageText, text_index + (revision << kIndexBitCount));
  if (!is_mixed()) {
    const Source& base = random.draw_element(sources_.sources);
    return splice_text(base, base.group_range, random);
  }
  const Source& base =
      sources_.sources[generate_labels(text_index).source->document_range.draw_index(random)];
  const double choice = random.draw_fraction();
  if (choice >= kExactCopyShare + kNearCopyShare) {
    return splice_text(base, base.language_range, random);
  }
  const std::string& boilerplate = draw_boilerplate(random);
  return choice < kExactCopyShare
             ? boilerplate
             : fmt::format("{} {}", boilerplate, draw_excerpt(base.text, kNearCopySuffixBytes, random));
}

PassageLabels Corpus::generate_labels(uint64_t index) const {
  if (is_mixed()) {
    return generate_contract_labels(sources_, options_.seed, index / kPassagesPerContract);
  }
  const uint64_t bits = RandomStream(options_.seed, RandomPurpose::kPassageMetadata, index).draw_bits();
  return {{bits % kMatterCount, bits / kMatterCount % kOfficeCount}};
}

Passage Corpus::generate_passage(uint64_t index, uint64_t revision) const {
  return {format_id(index), generate_text(index, revision), generate_labels(index).format_metadata()};
}

}  // namespace driftless
