#include "benchmark/source_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/json.h"
#include "common/text.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

constexpr uint64_t kDocumentsPerHeldOut = 10;
constexpr size_t kMaxWordBytes = 40;
constexpr size_t kMaxPartyNameWordCount = 4;
constexpr double kMaxRareTopicShare = 0.05;
constexpr size_t kRareTopicsPerUnfitted = 3;
constexpr std::string_view kEnglish = "en";

Source create_source(const Passage& passage, size_t group) {
  const boost::json::value metadata = parse_json(passage.metadata).value_or(boost::json::object());
  const auto get_field = [&](std::string_view name, std::string_view default_value) {
    const boost::json::value* value = metadata.as_object().if_contains(name);
    return std::string(value != nullptr && value->is_string() ? std::string_view(value->as_string())
                                                              : default_value);
  };
  return {passage.text, get_field("contract", passage.id), get_field("contract_type", "other"),
          get_field("language", kEnglish), group};
}

void assign_ranges(std::vector<Source>& sources, SourceRange Source::*range, const auto& get_key) {
  for (size_t begin = 0, end = 0; begin < sources.size(); begin = end) {
    while (end < sources.size() && get_key(sources[end]) == get_key(sources[begin])) {
      ++end;
    }
    for (size_t index = begin; index < end; ++index) {
      sources[index].*range = {begin, end};
    }
  }
}

void assign_topics(std::vector<Source>& sources) {
  std::map<std::string, double> contract_type_shares;
  std::map<std::pair<std::string, std::string>, double> topic_shares;
  for (const Source& source : sources) {
    contract_type_shares[source.contract_type] += 1.0 / sources.size();
    topic_shares[{source.contract_type, source.language}] += 1.0 / sources.size();
  }
  size_t rare_topic_count = 0;
  std::erase_if(topic_shares, [&](const auto& topic) {
    return topic.second < kMaxRareTopicShare && ++rare_topic_count % kRareTopicsPerUnfitted == 0;
  });
  for (Source& source : sources) {
    source.contract_type_share = contract_type_shares[source.contract_type];
    source.is_fitted = topic_shares.contains({source.contract_type, source.language});
  }
}

// Adds each run of capitalized words that ends with a company suffix.
void collect_party_names(const std::string& text, std::set<std::string>& names) {
  static const std::set<absl::string_view> kSuffixes = {"Inc.", "Corp.", "Corporation",
                                                        "LLC",  "Ltd.",  "GmbH"};
  std::vector<std::string_view> words;
  for (const absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" ,"), absl::SkipEmpty())) {
    if (!absl::ascii_isupper(word.front())) {
      words.clear();
      continue;
    }
    words.emplace_back(word.data(), word.size());
    if (words.size() > 1 && words.size() <= kMaxPartyNameWordCount && kSuffixes.contains(word)) {
      names.insert(fmt::format("{}", fmt::join(words, " ")));
    }
  }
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

Result<SourceSet> SourceSet::create(const std::vector<std::vector<Passage>>& groups, uint64_t seed) {
  std::vector<Source> candidates;
  std::set<uint64_t> document_hashes;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const Passage& passage : groups[group]) {
      document_hashes.insert(
          hash_bytes(candidates.emplace_back(create_source(passage, group)).document, seed));
    }
  }
  if (document_hashes.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the passage files hold {} documents (values of metadata.contract); the minimum is 2",
                      document_hashes.size());
  }
  const uint64_t max_held_out_hash =
      *std::next(document_hashes.begin(), (document_hashes.size() - 1) / kDocumentsPerHeldOut);

  SourceSet set;
  std::set<std::string> party_names;
  for (Source& source : candidates) {
    if (hash_bytes(source.document, seed) > max_held_out_hash) {
      collect_party_names(source.text, party_names);
      set.sources.push_back(std::move(source));
      continue;
    }
    set.held_out_texts.push_back(source.text);
    if (source.language != kEnglish) {
      set.foreign_texts.push_back(source.text);
    }
  }
  set.party_names.assign(party_names.begin(), party_names.end());
  assign_ranges(set.sources, &Source::group_range, [](const Source& source) { return source.group; });
  assign_ranges(set.sources, &Source::language_range,
                [](const Source& source) { return std::tie(source.group, source.language); });
  assign_ranges(set.sources, &Source::document_range,
                [](const Source& source) { return std::tie(source.document); });
  assign_topics(set.sources);
  for (const Source& source : set.sources) {
    if (!source.is_fitted && source.language != kEnglish) {
      set.foreign_texts.push_back(source.text);
    }
  }
  return set;
}

Result<SourceSet> SourceSet::load(std::span<const std::filesystem::path> paths, uint64_t seed) {
  std::vector<std::vector<Passage>> groups(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(visit_passages(paths.subspan(index, 1), [&](Passage passage) {
      groups[index].push_back(std::move(passage));
      return Status();
    }));
  }
  return create(groups, seed);
}

}  // namespace driftless
