// Property: after any history of writes and maintenance steps, a snapshot gives the hits of the reference,
// whatever its metadata. Each value of --gtest_random_seed gives other histories.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

#include "index/scan_engine.h"
#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

template <typename Element>
Element draw_element(std::mt19937_64& random, std::initializer_list<Element> elements) {
  return elements.begin()[random() % elements.size()];
}

class MetadataGenerator {
 public:
  explicit MetadataGenerator(uint64_t seed) : random_(seed) { change_distributions(); }

  void change_distributions() {
    for (Distribution& distribution : distributions_) {
      distribution = {.presence_percent = draw_element(random_, {0U, 2U, 50U, 70U, 97U, 100U}),
                      .max_list_size = draw_element(random_, {1U, 1U, 1U, 1U, 2U, 2U, 4U, 90U}),
                      .value_count = draw_element(random_, {1U, 3U, 40U, 2000U, 1'000'000U}),
                      .first_format = static_cast<uint32_t>(random_() % kFormatCount),
                      .format_count = draw_element(random_, {1U, 1U, 2U, kFormatCount})};
    }
  }

  std::string generate_metadata() {
    std::vector<std::string> members;
    for (size_t field = 0; field < kFields.size(); ++field) {
      if (const Distribution& values = distributions_[field]; random_() % 100 < values.presence_percent) {
        members.push_back(fmt::format(R"("{}":{})", kFields[field],
                                      generate_list(values, 1 + random_() % values.max_list_size)));
      }
    }
    return members.empty() ? "" : fmt::format("{{{}}}", fmt::join(members, ","));
  }

  // Returns null for a few, such as ranges of texts.
  std::shared_ptr<const Filter> generate_filter() {
    std::vector<std::string> conditions(draw_element(random_, {1, 1, 1, 2, 2, 3, 11}));
    std::ranges::generate(conditions, [&] { return generate_condition(conditions.size() > 3); });
    Result<Filter> filter = parse_filter_text(fmt::format("[{}]", fmt::join(conditions, ",")));
    return filter ? std::make_shared<const Filter>(std::move(*filter)) : nullptr;
  }

  std::string generate_field() { return encode_field(kFields[random_() % kFields.size()]); }

 private:
  // The first three are spellings of one name.
  static constexpr std::array<std::string_view, 6> kFields = {"client", "Client", "CLI_ENT", "a", "b", "z"};
  static constexpr uint32_t kFormatCount = 10;

  struct Distribution {
    uint32_t presence_percent;
    uint32_t max_list_size;
    uint32_t value_count;
    uint32_t first_format;
    uint32_t format_count;
  };

  std::string generate_value(const Distribution& values) {
    const uint64_t number = random_() % (1 + (values.value_count - 1) / (1 << random_() % 8));
    switch ((values.first_format + random_() % values.format_count) % kFormatCount) {
      case 0:
        return std::to_string(number);
      case 1:
        return fmt::format(R"("{}")", number);
      case 2:
        return fmt::format("-{}.5e{}", number, number % 40);
      case 3:
        return fmt::format(R"("{}-0{}-1{}")", 2000 + number / 90 % 99, 1 + number / 10 % 9, number % 10);
      case 4:
        return std::to_string(20'240'301 + number % 40);
      case 5:
        return fmt::format(R"("Matter-{} Ltd.")", number);
      case 6:
        return fmt::format(R"("matter {} ltd")", number);
      case 7:
        return fmt::format(R"("{:x>300}{:y>{}}")", number, "", number % 200);
      case 8:  // Each is a prefix of others, and ends with zero bytes.
        return fmt::format(R"("{:a>{}}{}")", "", number % 30,
                           fmt::join(std::vector<std::string>(number / 30 % 12, R"(\u0000)"), ""));
      default:
        return number % 2 == 0 ? "true" : "false";
    }
  }

  std::string generate_list(const Distribution& values, size_t size) {
    std::vector<std::string> elements(size);
    std::ranges::generate(elements, [&] { return generate_value(values); });
    return fmt::format("[{}]", fmt::join(elements, ","));
  }

  std::string generate_condition(bool is_exclusion) {
    const size_t field = random_() % kFields.size();
    const Distribution& values = distributions_[field];
    const auto format_condition = [&](std::string_view name, std::string_view operand) {
      return fmt::format(R"({{"{}":{{"{}":{},"{}":true}}}})", kFields[field], name, operand, kSkipOperator);
    };
    const uint64_t kind = is_exclusion ? 0 : random_() % 8;
    if (kind < 3) {
      return format_condition(draw_element<std::string_view>(random_, {"none_of", kDenyOperator}),
                              generate_list(values, 1 << random_() % (is_exclusion ? 3 : 12)));
    }
    if (kind < 5) {
      return format_condition(draw_element<std::string_view>(random_, {"any_of", kAnySpellingOperator}),
                              generate_list(values, 1 << random_() % 12));
    }
    if (kind < 7) {
      return format_condition(draw_element(random_, {"gt", "gte", "lt", "lte"}), generate_value(values));
    }
    return format_condition("exists", draw_element(random_, {"true", "false"}));
  }

  std::mt19937_64 random_;
  std::array<Distribution, kFields.size()> distributions_{};
};

class RandomHistoryTest : public testing::TestWithParam<int> {
 protected:
  RandomHistoryTest() { rows_.index.set_scorer(corpus_.get_scorer()); }

  std::string generate_id() { return std::to_string(random_() % id_count_); }

  // As a replica does: with a table of the batch's attributes, which the rows of a document share.
  void put_batch(size_t row_count, size_t mean_run_length) {
    std::vector<std::pair<std::string, ReferenceRow>> batch(row_count);
    std::vector<RowAttributesPointer> attributes;
    std::vector<PreparedRow> prepared;
    for (auto& [id, row] : batch) {
      attributes.push_back(
          attributes.empty() || random_() % mean_run_length == 0
              ? std::make_shared<const RowAttributes>(extract_attributes(metadata_.generate_metadata()))
              : attributes.back());
      id = generate_id();
      row.vector = corpus_.generate_passage();
      row.values = {++rows_.last_version, hash_bytes(row.vector, random_() % 2)};
      row.attributes = *attributes.back();
      prepared.push_back({id, row.values, row.vector, attributes.back()});
      rows_.reference[id] = row;
    }
    const std::optional<AttributeBatch> table = AttributeBatch::build_if_suitable(attributes);
    rows_.index.put_rows(prepared, table ? &*table : nullptr);
  }

  void change_rows() {
    if (random_() % 4 == 0) {
      metadata_.change_distributions();
    }
    rows_.index.set_missing_row_count(draw_element(random_, {0, 0, 0, 0, 0, 5000}));
    for (uint64_t count = 1 + random_() % 4; count > 0; --count) {
      put_batch(draw_element(random_, {1, 20, 64, 256, 512, 1500}), draw_element(random_, {1, 3, 100}));
    }
    for (size_t count = draw_element<size_t>(random_, {0, 0, 5, 300, id_count_}); count > 0; --count) {
      rows_.erase(generate_id());
    }
  }

  void run_maintenance() {
    for (int count = draw_element(random_, {0, 2, 15, 80, 100'000, 100'000});
         count > 0 && rows_.index.run_maintenance_step(); --count) {
    }
  }

  IndexQuery generate_query(const ReferenceIndex& reference) {
    IndexQuery query{.vector = corpus_.generate_query(),
                     .k = draw_element(random_, {1U, 10U, 10U, 200U, 100'000U}),
                     .filter = metadata_.generate_filter(),
                     .collapse = random_() % 5 == 0,
                     .group_field = random_() % 6 == 0 ? metadata_.generate_field() : ""};
    if (const IndexHits hits = search_reference(reference, query, corpus_.get_scorer()); !hits.empty()) {
      const IndexHit& hit = hits[random_() % hits.size()];
      if (random_() % 4 == 0) {
        query.after = ResultPosition{hit.distance, hit.id};
      } else if (random_() % 3 == 0) {
        query.max_distance = hit.distance;
      }
    }
    return query;
  }

  // Half of the limits that allow it arrive during the search.
  void check_query(const IndexSnapshotPointer& snapshot, const ReferenceIndex& reference) {
    IndexQuery query = generate_query(reference);
    const IndexHits expected = search_reference(reference, query, corpus_.get_scorer());
    const uint32_t max_distance = query.max_distance;
    std::jthread writer;
    if (!query.collapse && query.group_field.empty() && random_() % 2 == 0) {
      const auto limit = std::make_shared<std::atomic<uint32_t>>(query.max_distance = UINT32_MAX);
      query.late_max_distance = limit;
      writer = std::jthread([=, delay = std::chrono::microseconds(random_() % 300)] {
        std::this_thread::sleep_for(delay);
        *limit = max_distance;
      });
    }
    IndexHits hits = engine_.search({snapshot}, {query}).value()[0];
    std::erase_if(hits,
                  [&](const IndexHit& hit) { return writer.joinable() && hit.distance > max_distance; });
    ASSERT_EQ(hits, expected) << fmt::format(
        "index={}, hit_count={}, expected_count={}, k={}, collapse={}, is_grouped={}, has_cursor={}",
        std::ranges::mismatch(hits, expected).in1 - hits.begin(), hits.size(), expected.size(), query.k,
        query.collapse, !query.group_field.empty(), query.after.has_value());
  }

  std::mt19937_64 random_{uint64_t{1000} * GTEST_FLAG_GET(random_seed) + GetParam()};
  const size_t id_count_ = draw_element(random_, {700, 5000, 30'000});
  MetadataGenerator metadata_{random_()};
  CellCorpus corpus_{static_cast<CellDistribution>(GetParam() % to_underlying(CellDistribution::kCount)),
                     draw_element(random_, {16U, 24U}), random_(), draw_element(random_, {3U, 7U, 256U})};
  MirroredIndex rows_{{.segment_capacity = draw_element<size_t>(random_, {512, 2048, 65'536}),
                       .max_layout_row_count = draw_element<size_t>(random_, {3000, 7'000'000}),
                       .defers_layouts_during_load = false,
                       .cells = {.flush_row_count = draw_element<size_t>(random_, {20, 512}),
                                 .min_warmed_row_count = 100,
                                 .partition_tile_count = draw_element<size_t>(random_, {20, 70, 1024})}}};
  ScanEngine engine_{{.thread_count = 2,
                      .instruction_set = get_supported_instruction_sets().at(
                          random_() % get_supported_instruction_sets().size())}};
};

TEST_P(RandomHistoryTest, new_and_old_snapshots_give_the_hits_of_the_reference) {
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    const IndexSnapshotPointer old_snapshot = rows_.index.get_snapshot();
    const ReferenceIndex old_reference = rows_.reference;
    change_rows();
    rows_.index.publish();
    run_maintenance();
    for (int count = 0; count < 16; ++count) {
      check_query(rows_.index.get_snapshot(), rows_.reference);
    }
    for (int count = 0; count < 3; ++count) {
      check_query(old_snapshot, old_reference);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllDistributions, RandomHistoryTest,
                         testing::Range(0, int{to_underlying(CellDistribution::kCount)}));

}  // namespace
}  // namespace driftless
