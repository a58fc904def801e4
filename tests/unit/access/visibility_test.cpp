#include "access/visibility.h"

#include <gtest/gtest.h>

#include <random>

#include "access/stored_wall_values.h"
#include "access/wall_definition.h"
#include "access/wall_expansion.h"
#include "access/wall_guard.h"
#include "access/wall_reference.h"
#include "access/wall_table.h"
#include "common/json.h"

namespace driftless {
namespace {

NamedWallPointer make_wall(std::string_view definition) {
  static uint64_t revision = 0;
  proto::WallRecord record = parse_exported_wall(parse_json(definition).value()).value();
  record.set_revision(++revision);
  return std::make_shared<const NamedWall>(std::move(record));
}

WallIndexPointer add_walls(const WallIndex& base, std::initializer_list<std::string_view> definitions) {
  const auto index = std::make_shared<WallIndex>(base);
  for (const std::string_view definition : definitions) {
    index->store_wall(make_wall(definition));
  }
  return index;
}

std::shared_ptr<const Viewer> make_viewer(std::vector<std::string> principals) {
  return std::make_shared<const Viewer>(Viewer{std::move(principals)});
}

std::string generate_filter(std::mt19937& random) {
  const auto value = random() % 12;
  const std::array conditions = {
      fmt::format(R"("matter":"M-{}")", value),
      fmt::format(R"("matter":["M-{}","M-{}"])", value, random() % 120),
      fmt::format(R"("Client":{{"any_of_folded":"acme {}"}})", value),
      fmt::format(R"("amount":{{"gte":{},"lt":{}}})", value * 100, value * 100 + random() % 300 + 1),
      fmt::format(R"("office":{{"none_of":["o{}","o1"]}})", value % 3),
      fmt::format(R"("secret":{{"exists":{}}})", value % 2 == 0)};
  const size_t first = random() % conditions.size();
  return random() % 3 == 0
             ? fmt::format("[{{{}}},{{{}}}]", conditions[first], conditions[random() % conditions.size()])
             : fmt::format("{{{}}}", conditions[first]);
}

std::string generate_metadata(std::mt19937& random) {
  const std::array members = {
      fmt::format(R"("matter":["M-{}","M-{}"],)", random() % 12, random() % 120),
      fmt::format(R"("client":"ACME, {}",)", random() % 12), fmt::format(R"("amount":{},)", random() % 1500),
      fmt::format(R"("office":"o{}",)", random() % 3), std::string(R"("secret":true,)")};
  std::string metadata = "{";
  for (const std::string& member : members) {
    metadata += random() % 4 == 0 ? "" : member;
  }
  return metadata + R"("other":1})";
}

bool is_admitted_by_effects(const Condition& condition, std::span<const FieldAttributes> fields) {
  using enum Restriction::Effect;
  const Restriction* restriction = condition.restriction.get();
  Restriction::Effect effect =
      restriction == nullptr || restriction->depends_on_every_passage() ? kDependsOnPassage : kNone;
  for (size_t index = 0; restriction != nullptr && index < restriction->get_fields().size(); ++index) {
    for (const auto& [field, attributes] : fields) {
      for (const std::string& attribute :
           std::span(attributes)
               .first(restriction->get_fields()[index]->contains(field) ? attributes.size() : 0)) {
        effect = std::max(effect, restriction->find_effect(index, attribute));
      }
    }
  }
  return effect == kDependsOnPassage ? condition.matches(fields) : effect == kNone;
}

bool is_admitted_by_effects(const Filter& filter, std::span<const FieldAttributes> fields) {
  return std::ranges::all_of(filter.conditions, [&](const Condition& condition) {
    return is_admitted_by_effects(condition, fields);
  });
}

TEST(VisibilityTest, merged_walls_of_an_expansion_cover_what_they_did_apart) {
  WallTable table;
  std::vector<NamedWallPointer> walls;
  walls.reserve(1000);
  for (int client = 0; client < 1000; ++client) {
    walls.push_back(make_wall(
        fmt::format(R"({{"name":"w{0}","filter":{{"client":["c{0}","[],{0}"]{1}}},"{2}":["group:{3}"]}})",
                    client, client % 3 == 0 ? "" : fmt::format(R"(,"office":"o{}")", client % 3),
                    client % 2 == 0 ? "allow_only" : "deny", client % 5)));
  }
  table.merge_walls(walls, {});
  for (const char* group : {"group:0", "group:1", "group:7"}) {
    const Visibility visibility(make_viewer({group}), table.get_index());
    const Filter expanded = parse_expanded_filter(expand_walls(visibility)).value();
    for (int index = 0; index < 4004; ++index) {
      const int client = index / 4;
      const bool is_covered = client < 1000 && (client % 3 == 0 || client % 3 == 1 + index % 2);
      const bool is_listed = fmt::format("group:{}", client % 5) == group;
      const std::string metadata = fmt::format(R"({{"client":"{}{}","office":"o{}"}})",
                                               index % 4 < 2 ? "c" : "[],", client, 1 + index % 2);
      ASSERT_EQ(expanded.matches(extract_attributes(metadata)), !is_covered || is_listed == (client % 2 == 0))
          << group << " " << metadata;
    }
  }
}

TEST(VisibilityTest, every_form_agrees_with_a_test_of_each_wall_while_walls_change) {
  struct ModelWall {
    Filter filter;
    bool is_allow_only = false;
    std::string principal;
  };
  std::array<size_t, 2> outcome_counts{};
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    WallTable table;
    std::map<std::string, ModelWall> model;
    for (int step = 0; step < 60; ++step) {
      const std::string name = fmt::format("w{}", random() % 8);
      const std::string filter_text = generate_filter(random);
      model[name] = {parse_filter_text(filter_text).value(), random() % 3 == 0,
                     fmt::format("group:{}", random() % 3)};
      proto::WallRecord record =
          make_wall(fmt::format(R"({{"name":"{}","filter":{},"{}":["{}"]}})", name, filter_text,
                                model[name].is_allow_only ? "allow_only" : "deny", model[name].principal))
              ->get_record();
      if (random() % 4 == 0) {
        model.erase(name);
        record.set_is_deleted(true);
      }
      table.merge_walls(std::array{std::make_shared<const NamedWall>(record)}, {});

      const auto viewer =
          make_viewer({fmt::format("group:{}", random() % 4), fmt::format("group:{}", random() % 4)});
      const std::string reference = format_wall_reference(*viewer, *table.get_index());
      const auto visibility = std::make_shared<const Visibility>(
          reference.empty() ? viewer : resolve_wall_reference(reference, table).value().viewer,
          table.get_index());
      Filter restricted;
      visibility->restrict_filter(restricted);
      const Filter expanded = parse_expanded_filter(expand_walls(*visibility)).value();
      for (int passage = 0; passage < 20; ++passage) {
        const std::string metadata = generate_metadata(random);
        SCOPED_TRACE(fmt::format("seed={} step={} metadata={}", seed, step, metadata));
        const std::vector<FieldAttributes> fields = extract_attributes(metadata);
        const bool is_visible = std::ranges::all_of(model, [&](const auto& entry) {
          const ModelWall& wall = entry.second;
          return !wall.filter.matches(fields) ||
                 (std::ranges::count(viewer->principals, wall.principal) != 0) == wall.is_allow_only;
        });
        ++outcome_counts[is_visible ? 1 : 0];
        ASSERT_TRUE(is_visible || !reference.empty());
        ASSERT_EQ(visibility->admits_metadata("", metadata), is_visible);
        ASSERT_EQ(is_admitted_by_effects(restricted, fields), is_visible);
        ASSERT_EQ(is_admitted_by_effects(expanded, fields), is_visible);
        ASSERT_EQ(expanded.matches(fields), is_visible);
      }
    }
  }
  EXPECT_GT(std::ranges::min(outcome_counts), 5000);
}

TEST(VisibilityTest, a_wall_covers_the_values_that_it_cannot_compare) {
  const auto walls =
      add_walls({}, {R"({"name":"w","filter":{"signed":{"gte":"2024-03-01"}},"deny":["key:ann"]})"});
  const Visibility visibility(make_viewer({"key:ann"}), walls);
  EXPECT_TRUE(visibility.admits_metadata("", R"({"signed":"2024-01-03"})"));
  EXPECT_FALSE(visibility.admits_metadata("", R"({"signed":"01/03/2024"})"));
}

TEST(VisibilityTest, a_change_leaves_the_earlier_index_as_it_was) {
  const auto before = add_walls({}, {R"({"name":"w","filter":{"matter":"a"},"allow_only":[]})"});
  const auto after = add_walls(*before, {R"({"name":"w","filter":{"matter":"b"},"allow_only":[]})"});
  EXPECT_FALSE(Visibility(make_viewer({}), before).admits_metadata("", R"({"matter":"a"})"));
  EXPECT_TRUE(Visibility(make_viewer({}), before).admits_metadata("", R"({"matter":"b"})"));
  EXPECT_TRUE(Visibility(make_viewer({}), after).admits_metadata("", R"({"matter":"a"})"));
}

TEST(NamedWallGuardTest, a_new_wall_stops_only_the_writes_that_it_concerns) {
  const auto key_walls = std::make_shared<const WallSet>();
  const auto walls = add_walls({}, {R"({"name":"a","filter":{"matter":"a"},"deny":["key:ann"]})"});
  WallGuard guard({key_walls, walls}, WallRemoval::kStrict, make_viewer({"key:ann"}));
  ASSERT_TRUE(guard.check_new_metadata("", R"({"matter":"written"})"));
  ASSERT_TRUE(guard.check_replacement("", R"({"matter":"stored"})", R"({"matter":"written"})"));
  const auto continues_after = [&](std::string_view definition) {
    return guard.check_current_walls({key_walls, add_walls(*walls, {definition})}, true).has_value();
  };
  EXPECT_TRUE(continues_after(R"({"name":"b","filter":{"matter":"other"},"deny":["key:ann"]})"));
  EXPECT_TRUE(continues_after(R"({"name":"b","filter":{"matter":"written"},"deny":["key:bob"]})"));
  EXPECT_FALSE(continues_after(R"({"name":"b","filter":{"matter":"written"},"deny":["key:ann"]})"));
  EXPECT_FALSE(continues_after(R"({"name":"b","filter":{"matter":"stored"},"deny":["key:bob"]})"));
  EXPECT_FALSE(continues_after(R"({"name":"b","filter":{"client":"acme"},"deny":["key:bob"]})"));
  guard.expand_caller_walls();
  EXPECT_TRUE(continues_after(R"({"name":"a","filter":{"matter":"a"},"deny":["key:ann","key:bob"]})"));
  EXPECT_FALSE(continues_after(R"({"name":"b","filter":{"matter":"other"},"deny":["key:ann"]})"));
}

TEST(ShardWallRulesTest, only_a_change_of_wall_fields_needs_a_verdict) {
  proto::WriteBatch batch;
  batch.mutable_wall_protection()->add_folded_field_names("matter");
  batch.mutable_wall_protection()->set_is_caller_restricted(true);
  const ShardWallRules rules(batch);
  proto::Mutation put;
  put.set_metadata(R"({"matter":"a","note":1})");
  EXPECT_TRUE(rules.find_outcome(put, {}));
  EXPECT_TRUE(rules.find_outcome(put, {R"({"note":2,"matter":"a"})"}));
  EXPECT_EQ(rules.find_outcome(put, {R"({"matter":"b","note":1})"}).error().replaced(), R"({"matter":"b"})");
  const std::vector<std::string> document{R"({"matter":"a"})", R"({"matter":"b"})"};
  EXPECT_EQ(rules.find_outcome(put, {document[0], document}).error().document_size(), 2);
}

}  // namespace
}  // namespace driftless
