#include "benchmark/query_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr double kPopularShare = 0.1;
constexpr double kPopularQueryCount = 1000;
constexpr double kIdenticalShare = 0.1;
constexpr size_t kKeywordWindowBytes = 120;
constexpr size_t kMinKeywordBytes = 5;

constexpr std::string_view kOffTopicWords =
    "apple avalanche bagel bicycle biscuit blizzard butterfly cactus camera canoe carrot castle cello cheese "
    "cherry chess chicken cinnamon climbing cloud comet dancing desert dinosaur dolphin dragon drums eagle "
    "eclipse elephant fireworks flute football forest galaxy garden garlic giraffe glacier guitar hammock "
    "hiking honey horse island jazz jungle kayak kitchen kitten ladder lemon lighthouse lizard mango "
    "marathon "
    "meadow moon mountain mushroom noodles ocean octopus onion opera orchid painting pancake parrot penguin "
    "pepper piano picnic pirate pizza planet poem potato pumpkin puppy rabbit rainbow recipe river robot "
    "rocket sailing salad sandwich skating snow soup spider squirrel sunset surfing sweater telescope tennis "
    "thunder tiger tomato tulip turtle umbrella vanilla violin volcano walrus waterfall whale wizard yoga "
    "zebra best cheap easy homemade how near quick tonight weekend why";

std::vector<std::string_view> split_words(std::string_view text) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(text, ' ')) {
    words.emplace_back(word.begin(), word.end());
  }
  return words;
}

// Two to five of the longer words of a short excerpt, in their order.
std::string generate_keywords(std::string_view passage, RandomStream& random) {
  const std::string_view excerpt = draw_excerpt(passage, kKeywordWindowBytes, random);
  std::vector<std::string_view> words = split_words(excerpt);
  std::erase_if(words,
                [](std::string_view word) { return word.size() < kMinKeywordBytes || is_blank(word); });
  for (const size_t word_count = random.draw_integer(2, 5); words.size() > word_count;) {
    words.erase(words.begin() + static_cast<ptrdiff_t>(random.draw_integer(0, words.size() - 1)));
  }
  return words.empty() ? std::string(excerpt) : fmt::format("{}", fmt::join(words, " "));
}

std::string generate_clause(std::string_view passage, RandomStream& random) {
  return std::string(draw_excerpt(passage, random.draw_integer(passage.size() / 2, passage.size()), random));
}

std::string generate_off_topic(RandomStream& random) {
  static const std::vector<std::string_view> kWords = split_words(kOffTopicWords);
  std::vector<std::string_view> words(random.draw_integer(3, 7));
  std::ranges::generate(words, [&] { return random.draw_element(kWords); });
  return fmt::format("{}", fmt::join(words, " "));
}

std::string generate_text(const Corpus& corpus, const QueryOptions& options, RandomStream& random) {
  const auto [keyword_weight, clause_weight, off_topic_weight] = options.mix;
  const double kind = random.draw_fraction() * (keyword_weight + clause_weight + off_topic_weight);
  const std::string& passage = random.draw_element(corpus.get_held_out_texts());
  if (kind < keyword_weight) {
    return generate_keywords(passage, random);
  }
  if (kind >= keyword_weight + clause_weight) {
    return generate_off_topic(random);
  }
  if (corpus.get_options().identical_count > 0 && random.draw_fraction() < kIdenticalShare) {
    return generate_clause(corpus.generate_text(0), random);
  }
  return generate_clause(passage, random);
}

}  // namespace

bool BenchmarkQuery::accepts(const PassageLabels& labels) const {
  return filter_field == FilterField::kNone ||
         filter_value == (filter_field == FilterField::kMatter ? labels.matter : labels.office);
}

std::string BenchmarkQuery::format_request_body(uint64_t timeout_ms) const {
  std::string body = fmt::format(R"({{"k":{},"timeout_ms":{},"query":)", k, timeout_ms);
  append_json_string(body, text);
  if (filter_field != FilterField::kNone) {
    body += fmt::format(R"(,"filter":{{"{0}":"{0}-{1}"}})",
                        filter_field == FilterField::kMatter ? "matter" : "office", filter_value);
  }
  return body + '}';
}

BenchmarkQuery generate_query(const Corpus& corpus, const QueryOptions& options, uint64_t query_index) {
  RandomStream random(options.seed, RandomPurpose::kQuery, query_index);
  if (random.draw_fraction() < kPopularShare) {
    const auto rank = static_cast<uint64_t>(std::pow(kPopularQueryCount + 1, random.draw_fraction()));
    random = RandomStream(options.seed, RandomPurpose::kPopularQuery, rank);
  }
  const uint64_t value_count = options.filter_field == FilterField::kMatter ? kMatterCount : kOfficeCount;
  return {generate_text(corpus, options, random), options.k, options.filter_field,
          random.draw_integer(0, value_count - 1)};
}

}  // namespace driftless
