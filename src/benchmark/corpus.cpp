#include "benchmark/corpus.h"

#include <algorithm>
#include <charconv>

#include "common/json.h"
#include "common/line_reader.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr uint64_t kDocumentsPerHeldOut = 10;
constexpr size_t kMaxWordBytes = 40;
constexpr size_t kMinPassageBytes = 120;
constexpr size_t kMaxPassageBytes = 8192;
constexpr std::string_view kIdPrefix = "passage-";

std::string get_document_name(const Passage& passage) {
  const auto metadata = parse_json(passage.metadata);
  const boost::json::value* contract = metadata ? metadata->as_object().if_contains("contract") : nullptr;
  if (contract == nullptr || contract->is_null()) {
    return passage.id;
  }
  return contract->is_string() ? std::string(contract->get_string()) : format_json(*contract);
}

// Returns the first word boundary from position on, or the first character boundary if no word ends soon.
size_t find_boundary(std::string_view text, size_t position) {
  if (position == 0 || position >= text.size()) {
    return std::min(position, text.size());
  }
  if (const size_t offset = text.substr(position, kMaxWordBytes).find(' ');
      offset != std::string_view::npos) {
    return position + offset;
  }
  if (text.size() - position <= kMaxWordBytes) {
    return text.size();
  }
  while ((text[position] & 0xC0) == 0x80) {
    ++position;
  }
  return position;
}

}  // namespace

std::string_view draw_excerpt(std::string_view text, size_t size_bytes, RandomStream& random) {
  const size_t begin =
      find_boundary(text, random.draw_integer(0, text.size() - std::min(size_bytes, text.size())));
  const std::string_view excerpt = text.substr(begin, find_boundary(text, begin + size_bytes) - begin);
  if (is_blank(excerpt)) {
    return text;
  }
  return excerpt.substr(excerpt.find_first_not_of(' '));
}

Result<Corpus> Corpus::create(const std::vector<std::vector<Passage>>& groups, const CorpusOptions& options) {
  std::vector<std::pair<uint64_t, std::string>> documents;
  for (const std::vector<Passage>& group : groups) {
    for (const Passage& passage : group) {
      std::string name = get_document_name(passage);
      documents.emplace_back(hash_bytes(name, options.seed), std::move(name));
    }
  }
  std::ranges::sort(documents);
  documents.erase(std::unique(documents.begin(), documents.end()), documents.end());
  if (documents.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the passage files hold {} documents (values of metadata.contract); the minimum is 2",
                      documents.size());
  }
  const uint64_t max_held_out_hash = documents[(documents.size() - 1) / kDocumentsPerHeldOut].first;

  Corpus corpus;
  corpus.options_ = options;
  for (const std::vector<Passage>& group : groups) {
    const size_t group_begin = corpus.sources_.size();
    for (const Passage& passage : group) {
      if (hash_bytes(get_document_name(passage), options.seed) <= max_held_out_hash) {
        corpus.held_out_texts_.push_back(passage.text);
      } else {
        corpus.sources_.push_back({passage.text, group_begin});
      }
    }
    for (Source& source : std::span(corpus.sources_).subspan(group_begin)) {
      source.group_end = corpus.sources_.size();
    }
  }
  return corpus;
}

Result<Corpus> Corpus::load(std::span<const std::filesystem::path> paths, const CorpusOptions& options) {
  std::vector<std::vector<Passage>> groups(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(visit_passages(paths.subspan(index, 1), [&](Passage passage) {
      groups[index].push_back(std::move(passage));
      return Status();
    }));
  }
  return create(groups, options);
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
std::string Corpus::generate_text(uint64_t index, uint64_t revision) const {
  const uint64_t text_index = index < options_.identical_count && revision == 0 ? 0 : index;
  RandomStream random(options_.seed, RandomPurpose::kPassageText, text_index + (revision << 48));
  const Source& base = random.draw_element(sources_);
  const size_t size_bytes = std::clamp(base.text.size(), kMinPassageBytes, kMaxPassageBytes);
  const size_t base_bytes = random.draw_integer(size_bytes / 3, size_bytes * 2 / 3);
  const size_t other_count = random.draw_integer(1, 2);
  std::string text;
  text.reserve(size_bytes + 3 * kMaxWordBytes);
  text += draw_excerpt(base.text, base_bytes, random);
  for (size_t other = 0; other < other_count; ++other) {
    const Source& source = sources_[random.draw_integer(base.group_begin, base.group_end - 1)];
    text += ' ';
    text += draw_excerpt(source.text, (size_bytes - base_bytes) / other_count, random);
  }
  return text;
}

PassageLabels Corpus::generate_labels(uint64_t index) const {
  const uint64_t bits = RandomStream(options_.seed, RandomPurpose::kPassageMetadata, index).draw_bits();
  return {bits % kMatterCount, bits / kMatterCount % kOfficeCount};
}

Passage Corpus::generate_passage(uint64_t index, uint64_t revision) const {
  const PassageLabels labels = generate_labels(index);
  return {format_id(index), generate_text(index, revision),
          fmt::format(R"({{"matter":"matter-{}","office":"office-{}"}})", labels.matter, labels.office)};
}

}  // namespace driftless
