#include <gtest/gtest.h>

#include <thread>

#include "common/limits.h"
#include "index/scan_engine.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

std::vector<std::string> get_ids(const IndexHits& hits) {
  std::vector<std::string> ids;
  for (const IndexHit& hit : hits) {
    ids.push_back(hit.id);
  }
  return ids;
}

TEST(ShardIndexTest, orders_ties_by_id_as_unsigned_bytes) {
  MirroredIndex mirrored;
  for (const char* id : {"\xC3\xA9", "b", "ab", "a", "B"}) {
    mirrored.put(id, kZeroVector);
  }
  mirrored.index.publish();
  const ScanResult result = ScanEngine({}).search({mirrored.index.get_snapshot()}, {{.k = 4}});
  EXPECT_EQ(get_ids(result.value()[0]), (std::vector<std::string>{"B", "a", "ab", "b"}));
}

TEST(ShardIndexTest, ends_the_hits_with_the_first_hit_of_the_last_document) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    MirroredIndex mirrored;
    for (int row = 0; row < 40; ++row) {
      const std::string id =
          fmt::format("{}{}{}", random() % 8, random() % 5 == 0 ? '-' : '#', random() % 20);
      mirrored.put(id, encode_code(Code{static_cast<Code::value_type>(random() % 12)}));
    }
    mirrored.index.publish();
    const IndexQuery query{.k = static_cast<uint32_t>(1 + random() % 12)};
    IndexQuery limited = query;
    limited.max_document_count = 1 + random() % 5;
    const auto results = ScanEngine({}).search({mirrored.index.get_snapshot()}, {query, limited}).value();
    std::vector<std::string> expected_ids;
    std::set<std::string> documents;
    for (const IndexHit& hit : results[0]) {
      if (documents.size() < limited.max_document_count) {
        documents.insert(hit.id.substr(0, hit.id.find('#')));
        expected_ids.push_back(hit.id);
      }
    }
    EXPECT_EQ(get_ids(results[1]), expected_ids);
  }
}

TEST(ShardIndexTest, keeps_long_ids_and_versions_of_any_size) {
  ShardIndex index(SpaceId{1});
  const auto make_id = [](size_t number) {
    return fmt::format("{:>{}}", number, number < 130 ? kMaxIdBytes : 1);
  };
  const auto make_version = [](size_t number) { return (Version{1} << number % 64) + number; };
  for (size_t number = 0; number < 200; ++number) {
    index.put({make_id(number), {.version = make_version(number)}, kZeroVector});
  }
  for (size_t number = 0; number < 200; ++number) {
    EXPECT_EQ(index.find(make_id(number)).value().version, make_version(number));
  }
}

TEST(ShardIndexTest, hides_changes_until_published_even_across_maintenance) {
  MirroredIndex mirrored({.segment_capacity = 4});
  for (const char* id : {"a", "b", "c", "d"}) {
    mirrored.put(id, kZeroVector);
  }
  mirrored.index.publish();
  mirrored.index.erase("a");
  mirrored.index.erase("b");
  while (mirrored.index.run_maintenance_step()) {
  }
  EXPECT_EQ(mirrored.index.get_snapshot()->get_row_count(), 4);
  EXPECT_EQ(mirrored.index.get_row_count(), 2);
  mirrored.index.publish();
  EXPECT_EQ(mirrored.index.get_snapshot()->get_row_count(), 2);
}

TEST(ShardIndexTest, compaction_releases_edited_rows) {
  MirroredIndex mirrored({.segment_capacity = 128});
  for (int edit = 0; edit < 5000; ++edit) {
    mirrored.put(std::to_string(edit % 100), kZeroVector);
  }
  mirrored.finish_maintenance();
  size_t stored_row_count = 0;
  for (const SegmentView& view : mirrored.index.get_snapshot()->get_segments()) {
    stored_row_count += view.row_count;
  }
  EXPECT_LE(stored_row_count, 125);
  EXPECT_EQ(mirrored.index.get_snapshot()->get_row_count(), 100);
}

std::string generate_metadata(std::mt19937_64& random) {
  if (random() % 8 == 0) {
    return "";
  }
  return fmt::format(R"({{"half":{},"matter":"m{}","tags":["t{}","t{}"]}})", random() % 2, random() % 200,
                     random() % 4, random() % 4);
}

IndexQuery generate_query(std::mt19937_64& random) {
  const std::vector<std::shared_ptr<const Filter>> filters = {
      nullptr,
      make_filter(R"({"half":["1"]})"),
      make_filter(R"({"matter":["m1", "m7"]})"),
      make_filter(R"({"half":0,"tags":{"none_of":"t2"}})"),
      make_filter(R"({"half":{"gte":0.5,"lte":2}})"),
      make_filter(R"({"absent":["x"]})")};
  IndexQuery query{generate_uniform_vector(random, 1), static_cast<uint32_t>(1 + random() % 40),
                   filters[random() % filters.size()]};
  if (random() % 4 == 0) {
    query.max_distance = 150;
  }
  if (random() % 3 == 0) {
    query.group_field = encode_field(std::array{"half", "matter", "tags", "absent"}[random() % 4]);
  }
  return query;
}

class ReferenceModelTest : public testing::TestWithParam<InstructionSet> {};

// Components in [-1, 1] make most distances tie.
TEST_P(ReferenceModelTest, old_and_new_snapshots_match_after_random_operations) {
  std::mt19937_64 random(7);
  ScanEngine engine({.thread_count = 3, .instruction_set = GetParam()});
  MirroredIndex mirrored({.segment_capacity = 100});
  std::vector<std::pair<IndexSnapshotPointer, ReferenceIndex>> history;
  for (int operation = 1; operation <= 6000; ++operation) {
    const std::string id = fmt::format("id-{}", random() % 700);
    const EncodedVector code = generate_uniform_vector(random, 1);
    const bool exists = mirrored.reference.contains(id);
    ASSERT_EQ(mirrored.index.find(id), exists ? std::optional(mirrored.reference[id].values) : std::nullopt);
    const uint64_t choice = random() % 20;
    if (choice < 15) {
      mirrored.put(id, code, generate_metadata(random));
    } else if (choice < 19) {
      ASSERT_EQ(mirrored.index.erase(id), mirrored.reference.erase(id) == 1);
    } else {
      mirrored.index.run_maintenance_step();
    }
    if (operation % 500 == 0) {
      mirrored.index.publish();
      history.emplace_back(mirrored.index.get_snapshot(), mirrored.reference);
    }
  }

  for (const auto& [snapshot, reference] : history) {
    std::vector<IndexQuery> queries(20);
    std::ranges::generate(queries, [&] { return generate_query(random); });
    const ScanResult result = engine.search({snapshot}, queries);
    for (size_t index = 0; index < queries.size(); ++index) {
      ASSERT_EQ(result.value()[index], search_reference(reference, queries[index]));
    }
    ReferenceIndex unvisited = reference;
    snapshot->visit_rows([&](std::string_view id, const RowValues& values) {
      EXPECT_EQ(values, unvisited.at(std::string(id)).values);
      unvisited.erase(std::string(id));
    });
    EXPECT_TRUE(unvisited.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(AllSupported, ReferenceModelTest,
                         testing::ValuesIn(get_supported_instruction_sets()));

TEST(ShardIndexTest, repeated_broad_filters_follow_appends_and_old_snapshots) {
  std::mt19937_64 random(5);
  MirroredIndex mirrored;
  ScanEngine engine({});
  const std::vector<std::shared_ptr<const Filter>> filters = {
      make_filter(R"({"office":["0"]})"), make_filter(R"({"office":{"none_of":0}})"),
      make_filter(R"({"signed":{"gte":"2020-09-14","lte":"2023-11-14"}})")};
  std::vector<std::tuple<IndexSnapshotPointer, IndexQuery, IndexHits>> cases;
  for (int row = 1; row <= 10'000; ++row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random),
                 fmt::format(R"({{"office":{},"signed":"{}-03-01"}})", row % 2, 2018 + row % 7));
    if (row % 3300 == 0) {
      mirrored.index.publish();
      for (const std::shared_ptr<const Filter>& filter : filters) {
        const IndexQuery query{generate_uniform_vector(random), 500, filter};
        cases.emplace_back(mirrored.index.get_snapshot(), query, search_reference(mirrored.reference, query));
      }
      for (const auto& [snapshot, query, expected] : cases) {
        ASSERT_EQ(expected.size(), query.k);
        ASSERT_EQ(engine.search({snapshot}, {query}).value()[0], expected);
      }
    }
  }
}

TEST(ShardIndexTest, concurrent_edits_never_hide_or_duplicate_a_row) {
  constexpr size_t kRowCount = 300;
  std::mt19937_64 random(3);
  MirroredIndex mirrored({.segment_capacity = 64});
  const auto edit_row = [&](size_t row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random, 20), R"({"kind":"clause"})");
    mirrored.index.publish();
  };
  for (size_t row = 0; row < kRowCount; ++row) {
    edit_row(row);
  }
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      edit_row(random() % kRowCount);
      mirrored.index.run_maintenance_step();
    }
  });
  const std::jthread maintainer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      mirrored.index.run_maintenance_step();
      std::this_thread::yield();
    }
  });
  ScanEngine engine({.thread_count = 2});
  const IndexQuery query{.k = 1000, .filter = make_filter(R"({"kind":["clause"]})")};
  for (int search = 0; search < 200; ++search) {
    std::vector<std::string> ids =
        get_ids(engine.search({mirrored.index.get_snapshot()}, {query}).value()[0]);
    std::ranges::sort(ids);
    ASSERT_EQ(ids.size(), kRowCount);
    ASSERT_EQ(std::ranges::adjacent_find(ids), ids.end());
  }
}

}  // namespace
}  // namespace driftless
