#include "benchmark/corpus.h"

#include <algorithm>
#include <charconv>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

constexpr size_t kMinPassageBytes = 120;
constexpr size_t kMaxPassageBytes = 8192;
constexpr std::string_view kIdPrefix = "deal-";
constexpr int kIndexBitCount = 36;
constexpr uint64_t kBoilerplateCount = 2000;
constexpr double kExactCopyShare = 0.05;
constexpr double kNearCopyShare = 0.05;
constexpr size_t kNearCopySuffixBytes = 30;
constexpr double kUnseenTextShare = 1.0 / 3;
constexpr uint64_t kUnseenWordCount = 1000;
// The most frequent unseen word is then in half of the changed passages.
constexpr size_t kMaxUnseenWordsPerPassage = 14;

// Returns a pronounceable word of no language.
std::string invent_word(RandomStream random) {
  std::string word;
  for (int syllable = 0; syllable < 4; ++syllable) {
    word += random.draw_element(std::string_view("bdfgjkmnpqvwxz"));
    word += random.draw_element(std::string_view("aiouy"));
  }
  return word;
}

}  // namespace

Result<Corpus> Corpus::load(std::span<const std::filesystem::path> paths, const CorpusOptions& options) {
  return SourceSet::load(paths, options.seed).map([&](SourceSet sources) {
    return Corpus(std::move(sources), options);
  });
}

std::string Corpus::format_contract_id(uint64_t index) {
  return fmt::format("{}{}", kIdPrefix, index / kPassagesPerContract);
}

std::string Corpus::format_id(uint64_t index) {
  return format_passage_id({format_contract_id(index), index % kPassagesPerContract});
}

ShardId Corpus::compute_passage_shard(uint64_t index, uint32_t shard_count) {
  return compute_shard(format_contract_id(index), shard_count);
}

std::optional<uint64_t> Corpus::parse_id(std::string_view id) {
  uint64_t contract = 0;
  std::from_chars(id.data() + std::min(id.size(), kIdPrefix.size()), id.data() + id.size(), contract);
  const uint64_t index =
      contract * kPassagesPerContract + parse_passage_id(id).value_or(PassageLocation()).index;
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
  std::string text = generate_mixed_text(text_index, random);
  insert_unseen_words(text, kMaxUnseenWordsPerPassage, random);
  return text;
}

std::string Corpus::generate_mixed_text(uint64_t index, RandomStream& random) const {
  const Source& base = sources_.sources[generate_labels(index).source->document_range.draw_index(random)];
  const double choice = random.draw_fraction();
  if (choice >= kExactCopyShare + kNearCopyShare) {
    return splice_text(base, base.language_range, random);
  }
  const std::string& boilerplate = draw_boilerplate(random);
  return choice < kExactCopyShare
             ? boilerplate
             : fmt::format("{} {}", boilerplate, draw_excerpt(base.text, kNearCopySuffixBytes, random));
}

void Corpus::insert_unseen_words(std::string& text, size_t max_word_count, RandomStream& random) const {
  if (options_.profile != Profile::kStale || random.draw_fraction() >= kUnseenTextShare) {
    return;
  }
  for (size_t count = random.draw_integer(1, max_word_count); count > 0; --count) {
    const size_t offset = std::min(text.find(' ', random.draw_integer(0, text.size())), text.size());
    text.insert(offset, ' ' + invent_word({options_.seed, RandomPurpose::kUnseenWord,
                                           random.draw_zipf_rank(kUnseenWordCount)}));
  }
}

bool Corpus::is_fitted(const Source& source) const {
  return options_.profile == Profile::kStale ? source.group == 0 : source.is_fitted || !is_mixed();
}

PassageLabels Corpus::generate_labels(uint64_t index) const {
  if (is_mixed()) {
    return generate_contract_labels(sources_, options_.seed, index / kPassagesPerContract);
  }
  const uint64_t bits =
      RandomStream(options_.seed, RandomPurpose::kPassageMetadata, index / kPassagesPerContract).draw_bits();
  return {{bits % kMatterCount, bits / kMatterCount % kOfficeCount}};
}

Passage Corpus::generate_passage(uint64_t index, uint64_t revision) const {
  return {format_id(index), generate_text(index, revision), generate_labels(index).format_metadata()};
}

}  // namespace driftless
