#include "migration/walls/wall_conversion.h"

#include <gmock/gmock.h>

#include "common/files/file.h"
#include "common/json.h"
#include "migration/value_rules/legacy_filter.h"
#include "query/filter.h"
#include "security/api_key.h"

namespace driftless {
namespace {

namespace json = boost::json;

proto::ApiKey make_key(const json::value& wall, uint32_t value_rules) {
  const json::object& members = wall.as_object();
  proto::ApiKey key;
  key.set_allow_filter(members.contains("allow") ? format_json(members.at("allow")) : "");
  key.set_deny_filter(members.contains("deny") ? format_json(members.at("deny")) : "");
  key.set_value_rules(key.allow_filter().empty() ? 0 : value_rules);
  return key;
}

std::vector<proto::ApiKey> convert_keys(const std::vector<proto::ApiKey>& keys,
                                        const std::vector<std::string>& values) {
  WallConversion conversion(keys);
  conversion.check_values(values);
  return conversion.list_converted_keys();
}

// The parameter is the name of a release's recorded outcomes, and the version of its rules.
class RecordedWallsTest : public testing::TestWithParam<std::pair<const char*, uint32_t>> {};

TEST_P(RecordedWallsTest, disables_exactly_the_keys_that_would_see_a_stored_value_for_the_first_time) {
  const auto [release, rules] = GetParam();
  const json::value outcomes =
      parse_json(read_file(fmt::format("{}/{}.json", RELEASED_WALLS_DIRECTORY, release)).value()).value();
  const json::array& metadata = outcomes.at("metadata").as_array();
  size_t disabled_count = 0;
  for (const json::value& outcome : outcomes.at("walls").as_array()) {
    const proto::ApiKey key = make_key(outcome.at(0), rules);
    const Result<Filter> wall = parse_filter_text(build_mandatory_filter(key));
    const legacy::Filter legacy_wall =
        legacy::parse_stored_wall(key.allow_filter(), key.deny_filter(), rules).value();
    for (size_t index = 0; index < metadata.size(); ++index) {
      const std::string value = format_json(metadata[index]);
      SCOPED_TRACE(format_json(outcome.at(0)) + value);
      const proto::ApiKey converted =
          convert_keys({key}, value == "{}" ? std::vector<std::string>() : std::vector{value})[0];
      ASSERT_FALSE(needs_wall_conversion(converted));
      const bool is_shown = wall && wall->matches(extract_attributes(value));
      if (converted.disabled_reason().empty()) {
        ASSERT_FALSE(is_shown && std::ranges::count(outcome.at(1).as_array(), json::value(index)) != 0);
      } else {
        ++disabled_count;
        ASSERT_TRUE(!wall || (is_shown && !legacy_wall.matches(legacy::extract_attributes(value))));
      }
    }
  }
  EXPECT_LT(disabled_count, outcomes.at("walls").as_array().size() * metadata.size() / 10);
}

INSTANTIATE_TEST_SUITE_P(Releases, RecordedWallsTest,
                         testing::Values(std::pair("41f7d39", 1), std::pair("5c69bda", 2),
                                         std::pair("183e2a3", 3), std::pair("90b9b60", 4)));

TEST(WallConversionTest, names_the_value_and_disables_only_the_keys_that_it_concerns) {
  const proto::ApiKey dated =
      make_key(*parse_json(R"({"allow":[{"a":1},{"signed":{"gte":"2024-01-01"}}]})"), 2);
  const proto::ApiKey named = make_key(*parse_json(R"({"deny":{"Client":"acme"}})"), 2);
  EXPECT_THAT(WallConversion({dated, named}).get_folded_field_names(),
              testing::ElementsAre("a", "client", "signed"));
  const std::vector<proto::ApiKey> keys =
      convert_keys({dated, named, dated},
                   {R"({"signed":"2024-03-01"})", R"({"client":"ACME"})", R"({"signed":"1st March 2024"})"});
  EXPECT_THAT(keys[0].disabled_reason(), testing::HasSubstr(R"({"signed":"1st March 2024"})"));
  EXPECT_EQ(keys[1].disabled_reason(), "");
  EXPECT_EQ(keys[2].disabled_reason(), keys[0].disabled_reason());
}

}  // namespace
}  // namespace driftless
