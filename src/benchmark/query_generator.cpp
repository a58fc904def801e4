#include "benchmark/query_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr double kPopularShare = 0.1;
constexpr uint64_t kPopularQueryCount = 1000;
constexpr double kIdenticalShare = 0.1;
constexpr size_t kKeywordWindowBytes = 120;
constexpr size_t kMinKeywordBytes = 5;
constexpr size_t kMaxUnseenWordsPerQuery = 3;
constexpr double kFilteredShare = 0.3;
constexpr double kLargeKShare = 0.15;

// In the order of QueryKind.
constexpr std::array<double, kQueryKindNames.size()> kBasicMix = {45, 45, 10};
constexpr std::array<double, kQueryKindNames.size()> kMixedMix = {30, 22, 8, 10, 10, 3, 9, 8};

constexpr std::array kQuestionFormats = {
    "What does the agreement say about {}?",       "Who is responsible for {}?",
    "Is there a clause that limits {}?",           "When must a party give notice of {}?",
    "Can the other side terminate because of {}?", "How long do the obligations on {} last?",
    "Which of our contracts mention {}?",          "Do we need consent for {}?"};

// Legal terms in Finnish, Hungarian, Swahili, Greek and Vietnamese.
constexpr std::array kForeignWordLists = {
    "sopimus irtisanominen vahingonkorvaus salassapito vuokralainen takuu maksuehto välimies osapuoli vastuu",
    "szerződés felmondás kártérítés titoktartás bérlő szavatosság kötbér határidő felelősség jogvita",
    "mkataba kusitisha fidia usiri mpangaji dhamana malipo usuluhishi wajibu mahakama",
    "σύμβαση καταγγελία αποζημίωση εχεμύθεια μισθωτής εγγύηση πληρωμή διαιτησία ευθύνη προθεσμία",
    "hợp đồng chấm dứt bồi thường bảo mật thanh toán trọng tài trách nhiệm"};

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

// Two to six pages of consecutive passages.
std::string generate_long_clause(std::span<const std::string> passages, RandomStream& random) {
  const size_t size_bytes = random.draw_integer(6000, 18'000);
  std::string text;
  for (size_t index = random.draw_integer(0, passages.size() - 1); text.size() < size_bytes; ++index) {
    text += draw_excerpt(passages[index % passages.size()], size_bytes, random);
    text += '\n';
  }
  return text;
}

std::string draw_words(std::string_view word_list, RandomStream& random) {
  const std::vector<std::string_view> choices = split_words(word_list);
  std::vector<std::string_view> words(random.draw_integer(3, 7));
  std::ranges::generate(words, [&] { return random.draw_element(choices); });
  return fmt::format("{}", fmt::join(words, " "));
}

std::string generate_text(const Corpus& corpus, QueryKind kind, RandomStream& random) {
  const SourceSet& sources = corpus.get_sources();
  const std::string& passage = random.draw_element(sources.held_out_texts);
  switch (kind) {
    case QueryKind::kClause:
      if (corpus.get_options().identical_count > 0 && random.draw_fraction() < kIdenticalShare) {
        return generate_clause(corpus.generate_text(0), random);
      }
      if (corpus.is_mixed() && random.draw_fraction() < kIdenticalShare) {
        return generate_clause(corpus.draw_boilerplate(random), random);
      }
      return generate_clause(passage, random);
    case QueryKind::kOffTopic:
      return draw_words(kOffTopicWords, random);
    case QueryKind::kQuestion: {
      const std::string subject = generate_keywords(passage, random);
      return fmt::format(fmt::runtime(random.draw_element(kQuestionFormats)), subject);
    }
    case QueryKind::kPartyName:
      return sources.party_names.empty() ? generate_keywords(passage, random)
                                         : random.draw_element(sources.party_names);
    case QueryKind::kLongClause:
      return generate_long_clause(sources.held_out_texts, random);
    case QueryKind::kTwoTopics: {
      const auto generate_topic = random.draw_fraction() < 0.5 ? generate_keywords : generate_clause;
      const std::string first_topic = generate_topic(passage, random);
      return first_topic + ' ' + generate_topic(random.draw_element(sources.held_out_texts), random);
    }
    case QueryKind::kOtherLanguage:
      return sources.foreign_texts.empty() || random.draw_fraction() < 0.5
                 ? draw_words(random.draw_element(kForeignWordLists), random)
                 : generate_keywords(random.draw_element(sources.foreign_texts), random);
    default:
      return generate_keywords(passage, random);
  }
}

QueryKind draw_kind(std::span<const double> weights, RandomStream& random) {
  double remaining_weight = random.draw_fraction() * std::reduce(weights.begin(), weights.end());
  size_t kind = 0;
  while (kind + 1 < weights.size() && (remaining_weight -= weights[kind]) >= 0) {
    ++kind;
  }
  return static_cast<QueryKind>(kind);
}

void add_filter(const Corpus& corpus, const QueryOptions& options, RandomStream& random,
                BenchmarkQuery& query) {
  if (options.filter_field) {
    query.filter_kind = FilterKind::kEquality;
    query.filter.conditions = {{*options.filter_field,
                                LabelCondition::Operator::kAnyOf,
                                {compute_label_quantile(*options.filter_field, random.draw_fraction())}}};
    return;
  }
  const bool is_filtered = corpus.is_mixed() && random.draw_fraction() < kFilteredShare;
  query.filter_kind = options.filter_kind.value_or(
      static_cast<FilterKind>(is_filtered ? random.draw_integer(1, kFilterKindNames.size() - 1) : 0));
  const auto [minimum, maximum] = options.selectivity_range;
  const double selectivity = minimum * std::pow(maximum / minimum, random.draw_fraction());
  query.filter = generate_filter(corpus.get_sources(), query.filter_kind, selectivity, random);
}

}  // namespace

std::string BenchmarkQuery::format_request_body(uint64_t timeout_ms, bool is_batch) const {
  std::string body = fmt::format(R"({{"k":{},"timeout_ms":{},"query":)", k, timeout_ms);
  append_json_string(body, text);
  if (filter_kind != FilterKind::kNone) {
    body += R"(,"filter":)" + filter.format_json();
  }
  return body + (is_batch ? R"(,"priority":"batch"})" : "}");
}

BenchmarkQuery generate_query(const Corpus& corpus, const QueryOptions& options, uint64_t query_index) {
  RandomStream random(options.seed, RandomPurpose::kQuery, query_index);
  if (random.draw_fraction() < kPopularShare) {
    random =
        RandomStream(options.seed, RandomPurpose::kPopularQuery, random.draw_zipf_rank(kPopularQueryCount));
  }
  const std::span<const double> profile_mix = corpus.is_mixed() ? kMixedMix : kBasicMix;
  BenchmarkQuery query{.kind = draw_kind(options.mix.empty() ? profile_mix : options.mix, random),
                       .index = query_index};
  query.text = generate_text(corpus, query.kind, random);
  corpus.insert_unseen_words(query.text, kMaxUnseenWordsPerQuery, random);

  random = RandomStream(options.seed, RandomPurpose::kQueryOptions, query_index);
  const bool has_large_k = corpus.is_mixed() && random.draw_fraction() < kLargeKShare;
  query.k = options.k.value_or(has_large_k ? random.draw_integer(25, 100) : query.k);
  add_filter(corpus, options, random, query);
  return query;
}

}  // namespace driftless
