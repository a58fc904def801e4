#include "access/wall_guard.h"

#include <gmock/gmock.h>

#include "access/wall_index.h"

namespace driftless {
namespace {

using testing::HasSubstr;

constexpr std::string_view kDenyAcme = R"({"client":{"none_of_folded":["acme","globex"]}})";
constexpr std::string_view kDenyInitech = R"({"client":{"none_of_folded":["initech"]}})";
constexpr std::string_view kAllowParis = R"({"office":"paris"})";

AllWalls make_walls(std::initializer_list<const Wall*> walls) {
  return {std::make_shared<WallSet>(walls), std::make_shared<WallIndex>()};
}

class WallGuardTest : public testing::Test {
 protected:
  bool is_accepted(WallRemoval removal, std::string_view stored, std::string_view written) {
    return WallGuard(walls_, removal).check_replacement("", stored, written).has_value();
  }

  const Wall deny_acme_ = parse_wall(kDenyAcme);
  const Wall allow_paris_ = parse_wall(kAllowParis);
  const AllWalls walls_ = make_walls({&deny_acme_, &allow_paris_});
};

TEST_F(WallGuardTest, refuses_the_omission_of_a_denied_value) {
  for (const WallRemoval removal : {WallRemoval::kStrict, WallRemoval::kRefuse}) {
    EXPECT_FALSE(is_accepted(removal, R"({"client":"ACME"})", ""));
    EXPECT_FALSE(is_accepted(removal, R"({"Client":"acme"})", R"({"client":"other"})"));
    EXPECT_TRUE(is_accepted(removal, R"({"Client":"acme"})", R"({"client":"acme"})"));
    EXPECT_TRUE(is_accepted(removal, R"({"client":"other"})", ""));
  }
  EXPECT_TRUE(is_accepted(WallRemoval::kAllow, R"({"client":"acme"})", ""));
}

TEST_F(WallGuardTest, refuses_a_named_value_that_lifts_a_wall) {
  for (const auto& [stored, written] :
       {std::pair(R"({"client":"acme"})", R"({"client":"other"})"),
        std::pair(R"({"client":"acme"})", R"({"client":null})"),
        std::pair(R"({"client":["acme","other"]})", R"({"client":["other"]})"),
        std::pair(R"({"office":"rome"})", R"({"office":"paris"})"), std::pair("", R"({"office":"paris"})")}) {
    EXPECT_FALSE(is_accepted(WallRemoval::kStrict, stored, written)) << stored << " to " << written;
    EXPECT_FALSE(is_accepted(WallRemoval::kRefuse, stored, written)) << stored << " to " << written;
  }
}

TEST_F(WallGuardTest, accepts_changes_that_lift_no_wall) {
  EXPECT_TRUE(is_accepted(WallRemoval::kStrict, R"({"client":"acme"})", R"({"client":"globex"})"));
  EXPECT_TRUE(is_accepted(WallRemoval::kStrict, R"({"client":"other"})", R"({"client":"acme"})"));
  EXPECT_TRUE(is_accepted(WallRemoval::kStrict, R"({"office":"paris"})", R"({"office":"rome"})"));
  EXPECT_TRUE(is_accepted(WallRemoval::kStrict, R"({"client":"acme","a":1})", R"({"client":"acme"})"));
}

TEST_F(WallGuardTest, a_file_names_every_wall_field) {
  const WallGuard guard(walls_, WallRemoval::kAllow);
  EXPECT_THAT(guard.check_file_fields("").error().message, HasSubstr("lacks client, office"));
  EXPECT_THAT(guard.check_file_fields(R"({"client":1,"Office":1})").error().message,
              HasSubstr("lacks office"));
  EXPECT_TRUE(guard.check_file_fields(R"({"Client":null,"office":null})"));
}

TEST_F(WallGuardTest, the_id_of_a_file_names_the_field_document) {
  const Wall wall = parse_wall(R"({"document":{"none_of_folded":["merger.txt"]}})");
  EXPECT_TRUE(WallGuard(make_walls({&wall}), WallRemoval::kStrict).check_file_fields(""));
}

TEST_F(WallGuardTest, a_new_wall_stops_only_the_requests_that_it_concerns) {
  const Wall deny_initech = parse_wall(kDenyInitech);
  const Wall deny_matter = parse_wall(R"({"matter":{"none_of_folded":[7]}})");
  const auto current_walls = make_walls({&deny_acme_, &deny_initech});
  WallGuard guard(walls_, WallRemoval::kStrict);
  ASSERT_TRUE(guard.check_replacement("", R"({"client":"hooli"})", R"({"client":"other"})"));
  EXPECT_TRUE(guard.check_current_walls(current_walls, true));
  EXPECT_FALSE(guard.check_current_walls(make_walls({&deny_acme_, &deny_matter}), true));
  ASSERT_TRUE(guard.check_replacement("", R"({"client":"initech"})", R"({"client":"other"})"));
  EXPECT_FALSE(guard.check_current_walls(current_walls, true));
}

TEST(WallGuardWithoutWallsTest, accepts_only_what_is_safe_under_any_wall) {
  WallGuard guard({}, WallRemoval::kRefuse);
  EXPECT_FALSE(guard.check_replacement("", R"({"a":1,"b":2})", R"({"a":1})"));
  EXPECT_TRUE(guard.check_replacement("", R"({"a":1,"b":2})", R"({"b":2,"a":1})"));
  EXPECT_FALSE(guard.check_file_fields(R"({"a":1})"));
  EXPECT_FALSE(WallGuard({}, WallRemoval::kStrict).check_replacement("", R"({"a":1})", R"({"a":2})"));
}

}  // namespace
}  // namespace driftless
