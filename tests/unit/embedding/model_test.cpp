#include <gmock/gmock.h>

#include <sched.h>

#include <thread>

#include "embedding/embedder.h"
#include "embedding/model/model_contents.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

using testing::HasSubstr;

std::string get_parse_error(std::string bytes) {
  const Result<ModelBundlePointer> bundle = ModelBundle::parse(std::move(bytes));
  return bundle ? "" : bundle.error().message;
}

size_t find_nearest_text(const Embedder& embedder, std::span<const std::string_view> texts,
                         std::string_view query) {
  std::vector<Code> codes(texts.size());
  embedder.embed_batch(texts, codes);
  const Code query_code = embedder.embed_text(query);
  const auto get_distance = [&](const Code& code) { return compute_distance(code, query_code); };
  return std::ranges::min_element(codes, {}, get_distance) - codes.begin();
}

TEST(ModelBundle, round_trips_through_its_bytes) {
  const ModelBundle& model = *get_fitted_model();
  const Result<ModelBundlePointer> parsed = ModelBundle::parse(std::string(model.get_bytes()));
  ASSERT_TRUE(parsed);
  EXPECT_EQ((*parsed)->get_space(), model.get_space());
  EXPECT_TRUE(serialize_model_contents((*parsed)->get_contents()) == model.get_bytes());
}

TEST(ModelBundle, depends_only_on_its_seed_and_texts) {
  EXPECT_EQ(create_seeded_model(0)->get_space(), get_default_model()->get_space());
  EXPECT_NE(create_seeded_model(1)->get_space(), get_default_model()->get_space());
  const SpaceId expected = get_fitted_model()->get_space();
  const std::jthread single_core_thread([&] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_EQ(fit_model(get_training_texts(), {.seed = 1})->get_space(), expected);
  });
}

TEST(ModelBundle, rejects_damaged_files) {
  const std::string bytes(get_default_model()->get_bytes());
  EXPECT_THAT(get_parse_error(""), HasSubstr("not a model bundle"));
  EXPECT_THAT(get_parse_error(bytes.substr(0, 5000)), HasSubstr("size mismatch"));
  const auto flip_bit = [&](size_t offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 4;
    return get_parse_error(damaged);
  };
  EXPECT_THAT(flip_bit(8), HasSubstr("version: expected=1 to 3, actual=7"));
  for (const size_t offset : {size_t{12}, size_t{16}, size_t{60}, size_t{100000}, bytes.size() - 1}) {
    EXPECT_THAT(flip_bit(offset), HasSubstr("checksum mismatch")) << "offset=" << offset;
  }
}

TEST(ModelBundle, rejects_fields_out_of_range_despite_a_valid_checksum) {
  const auto change_parameters = [](const auto& change) {
    ModelContents contents = get_default_model()->get_contents();
    change(contents.parameters);
    return get_parse_error(serialize_model_contents(contents));
  };
  EXPECT_THAT(
      change_parameters([](ModelParameters& parameters) { parameters.tokenizer.max_word_length = 9; }),
      HasSubstr("max_word_length=9"));
  EXPECT_THAT(change_parameters([](ModelParameters& parameters) { parameters.frequency_weights[3] = 33; }),
              HasSubstr("frequency_weight=33"));
  EXPECT_THAT(change_parameters([](ModelParameters& parameters) {
                parameters.tokenizer.characters = std::make_shared<CharacterTable>(
                    parameters.tokenizer.characters->get_entries(), std::vector<uint32_t>());
              }),
              HasSubstr("replacement of U+0002"));
}

TEST(ModelFitting, relates_words_that_occur_together) {
  const Embedder embedder(get_fitted_model());
  std::vector<std::string> texts(kTopicCount);
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    for (int word = 0; word < 20; ++word) {
      texts[topic] += fmt::format("topic{}word{} ", topic, word);
    }
  }
  const std::vector<std::string_view> views(texts.begin(), texts.end());
  for (size_t topic = 0; topic < kTopicCount; ++topic) {
    const std::string query = fmt::format("topic{0}word30 topic{0}word31", topic);  // In none of the texts.
    EXPECT_EQ(find_nearest_text(embedder, views, query), topic);
  }
}

TEST(ModelFitting, accepts_degenerate_corpora) {
  const std::string long_words = fmt::format("{0} {0} {0} {0} {0} {0} {0} {0} {0}", std::string(100, 'x'));
  const std::vector<std::string_view> texts = {"lease of the premises", "transfer of the shares"};
  for (const std::string_view text :
       {"?!", "a", "one two three four five six seven eight nine", long_words.c_str()}) {
    const Embedder embedder(fit_model(std::vector(130, text), {.seed = 1}));
    EXPECT_EQ(find_nearest_text(embedder, texts, "shares"), 1) << text;
  }
}

TEST(DefaultModel, ranks_by_whole_words_and_by_stems) {
  // Each holds a query, the farther text and the nearer text.
  const std::vector<std::array<std::string_view, 3>> cases = {
      {"guarantor", "The Guarantee pays.", "The Guarantor pays."},
      {"sublicensee", "The Sublicensor reports sales.", "The Sublicensee reports sales."},
      {"terminate", "Renewal of the lease.", "Termination of the lease."},
      {"sub-contractor", "A sub-tenant is liable.", "A subcontractor is liable."},
      {"non-exclusive license", "An exclusive license.", "A nonexclusive license."},
      {"forecasts", "5.1 Orders", "5.1Forecasts"},
      {"third party", "No other claims.", "No third-party claims."},
      {"arbitration", "Disputes go to court.", "Disputes go to arbi-\ntration."},
      {"royalties", "All taxes are due.", "All royalties4 are due."},
      {"3/4/2021", "Signed on 4/3/2021.", "Signed on 3/4/2021."}};
  for (const auto& texts : cases) {
    EXPECT_EQ(find_nearest_text(Embedder(get_default_model()), std::span(texts).last(2), texts[0]), 1)
        << texts[0];
  }
}

TEST(ModelFitting, finds_unseen_words_and_chinese_by_part_of_the_text) {
  std::vector<std::string_view> texts = {
      "Zorblax Quuxington vexillary frobnicate glimmerick", "Wombatine Plughworth snarfblat kerfuffle xyzzic",
      "任何一方均可提前三十日书面通知解除本合同", "承租人应当按照约定的期限支付租金"};
  texts.insert(texts.end(), get_training_texts().begin(), get_training_texts().end());
  const std::vector<std::string_view> one_text = {"a corpus of one passage"};
  for (const ModelBundlePointer& model :
       {get_fitted_model(), get_default_model(), fit_model(one_text, {.seed = 1})}) {
    const Embedder embedder(model);
    EXPECT_EQ(find_nearest_text(embedder, texts, "quuxington frobnicate"), 0);
    EXPECT_EQ(find_nearest_text(embedder, texts, "snarfblat wombatine"), 1);
    EXPECT_EQ(find_nearest_text(embedder, texts, "书面通知解除"), 2);
    EXPECT_EQ(find_nearest_text(embedder, texts, "支付租金"), 3);
  }
}

}  // namespace
}  // namespace driftless
