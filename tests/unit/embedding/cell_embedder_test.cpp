// The cell and term stages of model format 3.
#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "embedding/cells/packed_matrix.h"
#include "embedding/cells/term_model.h"
#include "embedding/embedder.h"
#include "embedding/model/cell_section.h"
#include "embedding/vector_encoder.h"
#include "scoring/distance_matrix.h"
#include "unit/embedding/test_texts.h"

namespace driftless {
namespace {

using testing::HasSubstr;

// "may" and "not" are stop words here, but too rare to be left out of pairs as "the" is.
ModelBundlePointer fit_clause_model() {
  constexpr std::array<std::string_view, 5> kClauses = {
      "The tenant may not assign the lease.", "The landlord may assign the lease.",
      "The tenant waives the counterclaim.", "The deed has counterparts.",
      "The non-compete binds the seller."};
  SplitMix generator(1);
  std::vector<std::string> texts(500);
  for (size_t index = 0; index < texts.size(); ++index) {
    texts[index].assign(fmt::format("{} {}", kClauses[index % kClauses.size()],
                                    generate_topic_text(index % 7, 6, generator)));
  }
  return fit_model(std::vector<std::string_view>(texts.begin(), texts.end()), {.axis_count = 24});
}

const std::array<ModelBundlePointer, 2>& get_models() {
  static const std::array models{fit_clause_model(), create_seeded_model(0, 3)};
  return models;
}

CellPassage embed_passage(const ModelBundlePointer& model, std::string_view text) {
  CellPassage passage;
  EXPECT_TRUE(decode_cell_passage(Embedder(model).embed_passages({&text, 1})[0],
                                  *model->get_scorer()->find_cell_axes(), passage));
  return passage;
}

CellQuery embed_query(const ModelBundlePointer& model, std::string_view text) {
  return decode_cell_query(Embedder(model).embed_verified({&text, 1}, TextRole::kQuery).value()[0]).value();
}

// The summed weights of the query's terms that the passage has.
int32_t compute_term_score(const ModelBundlePointer& model, std::string_view query, std::string_view text) {
  return kZeroScoreDistance - static_cast<int32_t>(compute_cell_distance(embed_query(model, query), {},
                                                                         embed_passage(model, text)));
}

int32_t multiply_codes(const Code& left, const Code& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0);
}

TEST(CellEmbedder, every_kernel_and_path_gives_the_same_vectors) {
  for (const ModelBundlePointer& model : get_models()) {
    const auto texts = model->get_anchor_texts();
    const auto expected_queries = Embedder(model).embed_verified(texts, TextRole::kQuery).value();
    for (const EmbeddingKernel kernel : list_embedding_kernels()) {
      const Embedder embedder(model, kernel);
      for (const auto& vectors :
           {embedder.embed_passages(texts), embedder.embed_passages(texts, Precision::kExact),
            embedder.embed_verified(texts, TextRole::kPassage).value()}) {
        EXPECT_TRUE(std::ranges::equal(compute_vector_digests(vectors), model->get_anchor_digests()));
      }
      EXPECT_TRUE(embedder.embed_verified(texts, TextRole::kQuery).value() == expected_queries);
    }
  }
}

TEST(CellEmbedder, computes_the_distances_of_the_vectors_on_every_kernel_and_format) {
  for (const ModelBundlePointer& model : {get_models()[0], get_models()[1], create_seeded_model(0, 2)}) {
    std::vector texts(get_training_texts().begin(), get_training_texts().begin() + 100);
    texts.insert(texts.end(), {"may not assign", "The tenant may not assign.", "The landlord may assign.", "",
                               "non-compete", "non compete compete", "counterparty counterparty"});
    texts.insert(texts.end(), model->get_anchor_texts().begin(), model->get_anchor_texts().begin() + 20);
    const std::vector<EncodedVector> vectors = Embedder(model).embed_passages(texts);
    const auto queries = Embedder(model).embed_verified(texts, TextRole::kQuery).value();
    for (const EmbeddingKernel kernel : list_embedding_kernels()) {
      const Embedder embedder(model, kernel);
      for (const EncodedVector& query : queries) {
        QueryScorer scorer = QueryScorer::create(model->get_scorer(), query).value();
        std::vector<uint32_t> expected;
        std::ranges::transform(vectors, std::back_inserter(expected),
                               [&](std::string_view vector) { return scorer.compute_distance(vector); });
        ASSERT_EQ(embedder.compute_distances(texts, scorer.get_query()), expected);
      }
    }
  }
}

TEST(CellModel, scores_extreme_codes_in_cells_with_any_number_of_nonzero_axes) {
  SplitMix generator(3);
  const auto draw_code = [&] {
    Code code;
    std::ranges::generate(code, [&] { return static_cast<int8_t>(generator.draw_bits()); });
    return code;
  };
  std::vector<Code> centers(kMaxAxisCount + 1);
  std::ranges::generate(centers, draw_code);
  CellAxes axes{kMaxAxisCount + 1, kMaxAxisCount, std::vector<Code>(centers.size() * kMaxAxisCount)};
  for (size_t cell = 0; cell < centers.size(); ++cell) {
    std::generate_n(&axes.axes[cell * kMaxAxisCount], cell, draw_code);
  }
  const CellModel cells(centers, axes);
  const CellChecksums checksums = cells.compute_checksums();
  const CellQuery query{draw_code()};
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    std::vector<CellPosition> positions(centers.size());
    ASSERT_TRUE(cells.locate_codes(centers, positions, kernel, 1, &checksums));
    const std::vector<int32_t> scores = cells.score_codes(centers, query.code, kernel, 1);
    for (size_t cell = 0; cell < centers.size(); ++cell) {
      ASSERT_EQ(positions[cell].cell, cell);
      EXPECT_EQ(kZeroScoreDistance - scores[cell],
                compute_cell_distance(query, project_query(axes, query.code, cell),
                                      {positions[cell].cell, positions[cell].coordinates}));
    }
  }
}

TEST(PackedMatrix, multiplies_exactly_on_both_sides_of_the_limits_of_16_bits) {
  const auto fill_code = [](size_t count, int value) {
    Code code{};
    std::fill_n(code.begin(), count, value);
    return code;
  };
  for (const EmbeddingKernel kernel : list_embedding_kernels()) {
    for (const size_t count : {1, 2, 4, 8, 127, 128}) {
      for (int entry = INT8_MIN; entry <= INT8_MAX; ++entry) {
        const Code row = fill_code(count, entry);
        const PackedMatrix<16> matrix({&row, 1});
        for (int component = INT8_MIN; component <= INT8_MAX; ++component) {
          const Code code = fill_code(count, component);
          std::array<int32_t, 16> products{};
          run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
            matrix.multiply<Bytes>(code, 0, 1, products.data());
          });
          ASSERT_EQ(products[0], multiply_codes(row, code)) << count << " " << entry << " " << component;
        }
      }
    }
  }
}

TEST(CellModel, locates_extreme_codes_as_the_scalar_definition_does) {
  SplitMix generator(2);
  const auto draw_codes = [&](size_t count) {
    std::vector<Code> codes(count);
    for (Code& code : codes) {
      const uint32_t negative_count = generator.draw_index(kDimensionCount + 1);
      std::ranges::generate(
          code, [&] { return generator.draw_index(kDimensionCount) < negative_count ? INT8_MIN : INT8_MAX; });
    }
    return codes;
  };
  const std::vector<Code> codes = draw_codes(300);
  for (const auto& [cell_count, axis_count] : {std::pair{1U, 16U}, {33U, 24U}, {256U, 32U}}) {
    const CellModel cells(draw_codes(cell_count),
                          {cell_count, axis_count, draw_codes(size_t{cell_count} * axis_count)});
    const CellChecksums checksums = cells.compute_checksums();
    for (const EmbeddingKernel kernel : list_embedding_kernels()) {
      std::vector<CellPosition> positions(codes.size());
      ASSERT_TRUE(cells.locate_codes(codes, positions, kernel, 1, &checksums));
      for (size_t index = 0; index < codes.size(); ++index) {
        const auto multiply = std::bind_front(multiply_codes, codes[index]);
        const size_t cell =
            std::ranges::max_element(cells.get_centers(), {}, multiply) - cells.get_centers().begin();
        ASSERT_EQ(positions[index].cell, cell);
        std::array<double, kMaxAxisCount> products{};
        std::ranges::transform(std::span(cells.get_axes().axes).subspan(cell * axis_count, axis_count),
                               products.begin(), multiply);
        const double factor =
            127 / std::sqrt(std::inner_product(products.begin(), products.end(), products.begin(), 0.0));
        for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
          ASSERT_EQ(positions[index].coordinates[axis], std::nearbyint(products[axis] * factor));
        }
      }
    }
  }
}

TEST(CellEmbedder, witness_detects_a_one_unit_change_of_a_center_an_axis_or_a_term_weight) {
  const ModelBundlePointer& model = get_models()[0];
  const ModelParameters& pristine = model->get_contents().parameters;
  const std::string_view text = "The tenant may not assign the lease.";
  const Code code = Embedder(model).embed_text(text);
  const size_t dimension = std::ranges::max_element(code) - code.begin();
  const auto is_verified = [&](const auto& change) {
    std::vector<Code> centers = pristine.cells->get_centers();
    CellAxes axes = pristine.cells->get_axes();
    TermTables tables = pristine.terms->get_tables();
    change(centers, axes, tables);
    ModelParameters parameters = pristine;
    parameters.cells = std::make_shared<CellModel>(centers, axes);
    parameters.terms = std::make_shared<TermModel>(pristine.terms->get_settings(), tables);
    return Embedder(model, parameters, get_fastest_embedding_kernel())
        .embed_verified({&text, 1}, TextRole::kPassage)
        .has_value();
  };
  const size_t last_axis = (embed_passage(model, text).cell + 1) * pristine.cells->get_axes().axis_count - 1;
  EXPECT_TRUE(is_verified([](auto&, auto&, auto&) {}));
  EXPECT_FALSE(is_verified([&](auto& centers, auto&, auto&) { centers.back()[dimension] ^= 1; }));
  EXPECT_FALSE(is_verified([&](auto&, auto& axes, auto&) { axes.axes[last_axis][dimension] ^= 1; }));
  EXPECT_FALSE(is_verified([](auto&, auto&, auto& tables) { tables.pair_weights.back() ^= 1; }));
}

TEST(Terms, a_whole_word_outranks_a_shared_prefix) {
  for (const ModelBundlePointer& model : get_models()) {
    for (const auto& [word, other] : {std::pair{"counterclaim", "counterparts"},
                                      {"tenant", "tenantable"},
                                      {"liquidated", "liquid"},
                                      {"vandelay", "vandelinde"}}) {
      EXPECT_GT(compute_term_score(model, word, word), compute_term_score(model, word, other)) << word;
    }
    EXPECT_GT(compute_term_score(model, "indemnify", "indemnified"), 0);
  }
}

TEST(Terms, ordered_pairs_tell_a_negation_and_the_order_of_words) {
  const ModelBundlePointer& model = get_models()[0];
  const auto is_preferred = [&](std::string_view text, std::string_view other) {
    return compute_term_score(model, text, text) > compute_term_score(model, text, other);
  };
  EXPECT_TRUE(is_preferred("may not assign", "may assign"));
  EXPECT_TRUE(is_preferred("may assign", "may not assign"));
  EXPECT_TRUE(is_preferred("tenant waives", "waives tenant"));
  EXPECT_TRUE(is_preferred("tenant waives", "tenant, waives"));
  EXPECT_FALSE(is_preferred("assign lease", "assign the lease"));
}

TEST(Terms, a_passage_has_the_terms_of_each_word_and_part_at_any_length) {
  for (const ModelBundlePointer& model : get_models()) {
    std::string text = "The non-compete of Vandelay-Kramerica";
    for (size_t word_count = 0; word_count < 700; ++word_count) {
      text += fmt::format(" w{}", word_count % 650);
      if (word_count % 37 == 0) {
        const std::vector<TermKey> terms = embed_passage(model, text).terms;
        for (const std::string& word :
             {std::string("compete"), std::string("kramerica"), fmt::format("w{}", word_count % 650)}) {
          const std::vector<TermKey> word_terms = embed_passage(model, word).terms;
          ASSERT_TRUE(!word_terms.empty() && std::ranges::includes(terms, word_terms))
              << word << " in " << text;
        }
      }
    }
  }
}

TEST(Terms, a_query_keeps_its_heaviest_terms_with_a_fixed_sum_of_weights) {
  const ModelBundlePointer& model = get_models()[0];
  const TermSettings& settings = model->get_contents().parameters.terms->get_settings();
  SplitMix generator(3);
  const std::string long_text = generate_topic_text(0, 100, generator) + "qx7";
  for (const std::string_view text : {std::string_view("lease"), std::string_view(long_text)}) {
    const CellQuery query = embed_query(model, text);
    EXPECT_EQ(query.terms.size(), text == "lease" ? 1 : settings.max_query_term_count);
    EXPECT_EQ(compute_term_score(model, text, text),
              (text == "lease" ? kMaxTermWeightSum : settings.query_weight_sum) * kTermWeightUnit);
  }
  EXPECT_GT(compute_term_score(model, long_text, "qx7"), 0);
  EXPECT_EQ(embed_query(model, "任何一方均可提前通知解除本合同").terms.size(), kMaxQueryTermCount);
  EXPECT_THAT(embed_query(model, "the").terms, testing::IsEmpty());
  EXPECT_THAT(embed_query(model, "").terms, testing::IsEmpty());
}

TEST(CellFitting, keeps_most_of_each_code_and_accepts_a_single_text) {
  const ModelBundlePointer model = fit_model(get_training_texts(), {.axis_count = 16});
  const CellAxes& axes = *model->get_scorer()->find_cell_axes();
  for (const std::string_view text : std::span(get_training_texts()).first(50)) {
    const CellPassage passage = embed_passage(model, text);
    const CellCoordinates projection = project_query(axes, embed_query(model, text).code, passage.cell);
    EXPECT_GT(model->get_scorer()->compute_score(compute_cell_distance({}, projection, passage)), 0.95)
        << text;
  }
  const ModelBundlePointer tiny = fit_model(std::span(get_training_texts()).first(1), {});
  EXPECT_EQ(tiny->get_scorer()->find_cell_axes()->cell_count, 1);
}

TEST(CellFitting, only_cells_of_scripts_without_spaces_use_all_stored_axes) {
  std::vector<std::string> texts(get_training_texts().begin(), get_training_texts().end());
  std::erase_if(texts, [](const std::string& text) { return text.ends_with(kTrainingSentences.back()); });
  SplitMix generator(4);
  for (size_t character_count = 0; character_count < 4000; ++character_count) {
    append_utf8(0x4E00 + generator.draw_index(200),
                character_count % 20 == 0 ? texts.emplace_back() : texts.back());
  }
  const ModelBundlePointer model =
      fit_model(std::vector<std::string_view>(texts.begin(), texts.end()), {.axis_count = 8});
  const auto uses_later_axes = [&](std::string_view text) {
    const CellCoordinates coordinates = embed_passage(model, text).coordinates;
    return std::any_of(coordinates.begin() + 8, coordinates.end(), std::identity());
  };
  EXPECT_FALSE(uses_later_axes(texts.front()));
  EXPECT_TRUE(uses_later_axes(texts.back()));
}

TEST(CellSection, rejects_a_wrong_size_and_each_field_out_of_range) {
  ModelContents contents = get_models()[0]->get_contents();
  const std::string bytes = serialize_cell_section(contents);
  EXPECT_TRUE(parse_cell_section(bytes, contents));
  for (const std::string& resized : {bytes.substr(0, 5), bytes.substr(0, bytes.size() - 1), bytes + ' '}) {
    EXPECT_THAT(parse_cell_section(resized, contents).error().message, HasSubstr("cell_section_bytes"));
  }
  for (size_t index = 0;
       const char* field : {"cell_count", "axis_count", "pair_count", "max_query_term_count",
                            "query_weight_sum", "skipped_word_count"}) {
    std::string damaged = bytes;
    damaged[4 * index++ + 3] = 1;
    EXPECT_THAT(parse_cell_section(damaged, contents).error().message, HasSubstr(field));
  }
}

TEST(DistanceMatrix, equals_the_scorer_in_both_kinds_of_space) {
  for (const ModelBundlePointer& model : {get_models()[0], create_seeded_model(0, 2)}) {
    const ModelParameters& parameters = model->get_contents().parameters;
    const auto passages = *encode_texts(parameters, model->get_anchor_texts().last(1500));
    const auto queries =
        *encode_texts(parameters, model->get_anchor_texts().last(20), {.role = TextRole::kQuery});
    std::vector<uint32_t> expected;
    for (const EncodedVector& query : queries) {
      QueryScorer scorer = QueryScorer::create(model->get_scorer(), query).value();
      for (const EncodedVector& passage : passages) {
        expected.push_back(scorer.compute_distance(passage));
      }
    }
    EXPECT_TRUE(compute_distance_matrix(model->get_scorer(), queries, passages) == expected);
  }
}

}  // namespace
}  // namespace driftless
