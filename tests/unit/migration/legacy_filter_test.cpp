#include "migration/value_rules/legacy_filter.h"

#include <gmock/gmock.h>

#include "common/files/file.h"
#include "common/json.h"

namespace driftless::legacy {
namespace {

namespace json = boost::json;

// wall has either "allow", or a "deny" of the field "value".
std::string format_wall(const json::value& wall, ValueRules rules) {
  if (const json::value* allow = wall.as_object().if_contains("allow")) {
    return format_json(mark_wall_conditions(*allow, rules));
  }
  const json::object deny{{"value", json::object{{kDenyOperator, wall.at("deny").at("value")}}}};
  return format_json(mark_wall_conditions(deny, ValueRules::kVersion4));
}

TEST(LegacyFilterTest, has_the_outcomes_that_each_released_binary_recorded) {
  for (const auto& [release, rules] : {std::pair{"41f7d39", ValueRules::kVersion1},
                                       {"5c69bda", ValueRules::kVersion2},
                                       {"183e2a3", ValueRules::kVersion3}}) {
    const json::value outcomes =
        parse_json(read_file(fmt::format("{}/{}.json", RELEASED_WALLS_DIRECTORY, release)).value()).value();
    const json::array& metadata = outcomes.at("metadata").as_array();
    ASSERT_GT(outcomes.at("walls").as_array().size(), 50);
    for (const json::value& outcome : outcomes.at("walls").as_array()) {
      const std::string wall = format_wall(outcome.at(0), rules);
      const LegacyFilter filter = LegacyFilter::parse_logged_filter(wall, rules).value();
      for (size_t index = 0; index < metadata.size(); ++index) {
        const bool was_hidden = std::ranges::count(outcome.at(1).as_array(), json::value(index)) != 0;
        const std::string text = format_json(metadata[index]);
        EXPECT_NE(filter.matches("", text), was_hidden) << release << wall << text;
      }
    }
  }
}

TEST(LegacyFilterTest, a_wall_of_version_1_hides_the_values_that_it_rounded) {
  const auto is_visible = [](std::string_view wall, std::string_view value) {
    json::object members = parse_json(wall).value().as_object();
    const auto format_member = [&](std::string_view name) {
      return members.contains(name) ? format_json(members.at(name)) : "";
    };
    return parse_stored_wall(format_member("allow"), format_member("deny"), /*value_rules=*/0)
        .value()
        .matches(extract_attributes(fmt::format(R"({{"value":{}}})", value)));
  };
  for (const auto& [wall, hidden_value, visible_value] :
       {std::tuple{R"({"allow":{"value":{"gt":9007199254740992}}})", "9007199254740993", "9007199254740994"},
        {R"({"allow":{"value":{"lt":0}}})", "0", "-1e-300"},
        {R"({"allow":{"value":{"gt":"2024-03-01T07:00:00Z"}}})", R"("2024-03-01T07:00:00.00000001Z")",
         R"("2024-03-01T07:00:00.001Z")"},
        {R"({"deny":{"value":1.2345678901234568E22}})", "12345678901234567890123", "1.2345678901234e22"}}) {
    EXPECT_FALSE(is_visible(wall, hidden_value)) << wall;
    EXPECT_TRUE(is_visible(wall, visible_value)) << wall;
  }
}

}  // namespace
}  // namespace driftless::legacy
