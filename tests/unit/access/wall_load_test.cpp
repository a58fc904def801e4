#include "access/wall_load.h"

#include <gtest/gtest.h>

#include <random>

#include "access/visibility.h"
#include "access/wall_definition.h"
#include "access/wall_reference.h"
#include "access/wall_table.h"
#include "common/json.h"

namespace driftless {
namespace {

proto::WallRecord make_matter_record(std::string_view name, size_t matter, std::string_view key = "ann") {
  const std::string definition =
      fmt::format(R"({{"name":"{}","filter":{{"matter":"m{}"}},"deny":["key:{}"]}})", name, matter, key);
  return parse_exported_wall(parse_json(definition).value()).value();
}

void store_next_record(WallTable& table, proto::WallRecord record) {
  static uint64_t revision = 0;
  record.set_revision(++revision);
  table.merge_walls(std::array{std::make_shared<const NamedWall>(std::move(record))}, {});
}

std::set<std::string> list_wall_filters(const WallIndex& walls) {
  std::set<std::string> filters;
  for (const proto::WallRecord* record : walls.list_active_records()) {
    filters.insert(record->filter());
  }
  return filters;
}

TEST(WallLoadTest, every_state_has_all_previous_or_all_loaded_definitions) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    WallTable table;
    std::vector<proto::WallRecord> loaded_walls;
    std::set<std::string> loaded_filters;
    for (size_t index = 0; index < 4; ++index) {
      const std::string name = std::string(seed % 2 * (kMaxWallNameBytes - 1), 'w') + std::to_string(index);
      if (random() % 4 != 0) {
        store_next_record(table, make_matter_record(name, random() % 5));
      }
      loaded_filters.insert(loaded_walls.emplace_back(make_matter_record(name, random() % 5)).filter());
    }
    const std::set<std::string> previous_filters = list_wall_filters(*table.get_index());
    for (std::vector<proto::WallRecord>& stage : plan_wall_load(*table.get_index(), loaded_walls)) {
      std::ranges::shuffle(stage, random);
      for (const proto::WallRecord& record : stage) {
        EXPECT_LE(record.name().size(), kMaxWallNameBytes);
        store_next_record(table, record);
        const std::set<std::string> filters = list_wall_filters(*table.get_index());
        EXPECT_TRUE(std::ranges::includes(filters, previous_filters) ||
                    std::ranges::includes(filters, loaded_filters));
      }
    }
    EXPECT_EQ(list_wall_filters(*table.get_index()), loaded_filters);
    EXPECT_EQ(table.get_index()->list_active_records().size(), loaded_walls.size());
  }
}

TEST(WallLoadTest, retry_deletes_the_copies_of_a_failed_load) {
  for (const size_t finished_stage_count : {1, 2}) {
    WallTable table;
    store_next_record(table, make_matter_record("a", 1));
    store_next_record(table, make_matter_record("b", 2));
    const auto load_walls = [&](size_t stage_count) {
      auto stages =
          plan_wall_load(*table.get_index(), {make_matter_record("a", 2), make_matter_record("b", 1)});
      stages.resize(stage_count);
      for (const std::vector<proto::WallRecord>& stage : stages) {
        std::ranges::for_each(stage, std::bind_front(store_next_record, std::ref(table)));
      }
      return table.get_index()->list_active_records().size();
    };
    EXPECT_EQ(load_walls(finished_stage_count), 4U);
    EXPECT_EQ(load_walls(3), 2U);
  }
}

TEST(WallLoadTest, matter_stays_hidden_when_other_files_follow_interrupted_loads) {
  const std::string hiding_filter = make_matter_record("a", 0).filter();
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    WallTable table;
    for (size_t load_index = 0; load_index < 6; ++load_index) {
      std::vector<proto::WallRecord> walls;
      for (size_t index = 0, hiding_index = random() % 3; index < 3; ++index) {
        walls.push_back(
            make_matter_record(std::to_string(index), index == hiding_index ? 0 : 1 + random() % 9));
      }
      size_t record_count = load_index % 5 == 0 ? SIZE_MAX : random() % 9;
      for (std::vector<proto::WallRecord>& stage : plan_wall_load(*table.get_index(), walls)) {
        std::ranges::shuffle(stage, random);
        for (auto record = stage.begin(); record != stage.end() && record_count != 0;
             ++record, --record_count) {
          store_next_record(table, *record);
          ASSERT_TRUE(load_index == 0 || list_wall_filters(*table.get_index()).contains(hiding_filter));
        }
      }
    }
    EXPECT_EQ(table.get_index()->list_active_records().size(), 3U);
  }
}

TEST(WallStateTest, pinned_state_that_a_table_has_skipped_is_rebuilt_or_rejected) {
  for (const std::string_view last_name : {"b", "a"}) {
    WallTable sender;
    store_next_record(sender, make_matter_record("a", 1));
    const WallIndexPointer pinned_walls = sender.get_index();
    store_next_record(sender, make_matter_record(last_name, 2));
    std::vector<NamedWallPointer> walls;
    for (const proto::WallRecord* record : sender.get_index()->list_active_records()) {
      walls.push_back(std::make_shared<const NamedWall>(*record));
    }
    WallTable receiver;
    receiver.merge_walls(walls, sender.list_recent_digests());
    const Result<ResolvedReference> reference = resolve_wall_reference(
        format_wall_reference({{"key:ann"}}, *pinned_walls, WallState::kPinned), receiver);
    if (last_name == "b") {
      EXPECT_EQ(reference.value().walls->get_digest(), pinned_walls->get_digest());
    } else {
      ASSERT_FALSE(reference);
      EXPECT_EQ(reference.error().message, kSkippedWallsRejection);
    }
  }
}

TEST(WallStateTest, only_a_pinned_reference_gets_the_state_of_its_sender) {
  const Viewer viewer{{"key:ann"}};
  WallTable table;
  store_next_record(table, make_matter_record("a", 1));
  const WallIndexPointer sent_walls = table.get_index();
  store_next_record(table, make_matter_record("a", 2));
  const auto resolve_walls = [&](WallState state) {
    return resolve_wall_reference(format_wall_reference(viewer, *sent_walls, state), table).value().walls;
  };
  EXPECT_EQ(resolve_walls(WallState::kPinned), sent_walls);
  EXPECT_EQ(resolve_walls(WallState::kLatest), table.get_index());
}

TEST(WallStateTest, only_a_new_filter_or_exclusion_is_stricter) {
  const auto is_stricter = [](proto::WallRecord change) {
    WallTable table;
    store_next_record(table, make_matter_record("a", 1));
    store_next_record(table, make_matter_record("b", 2, "bob"));
    const WallIndexPointer previous = table.get_index();
    store_next_record(table, std::move(change));
    return has_stricter_wall({{"key:ann"}}, *previous, *table.get_index());
  };
  EXPECT_TRUE(is_stricter(make_matter_record("a", 3)));
  EXPECT_TRUE(is_stricter(make_matter_record("b", 2)));
  EXPECT_TRUE(is_stricter(make_matter_record("c", 3)));
  EXPECT_FALSE(is_stricter(make_matter_record("a", 1)));
  EXPECT_FALSE(is_stricter(make_matter_record("a", 3, "bob")));
  EXPECT_FALSE(is_stricter(make_matter_record("c", 3, "bob")));
  EXPECT_FALSE(is_stricter(make_wall_deletion("a")));
}

}  // namespace
}  // namespace driftless
