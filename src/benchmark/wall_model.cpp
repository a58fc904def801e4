#include "benchmark/wall_model.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr uint32_t kTeamSize = 10;
constexpr uint32_t kPracticeCount = 60;
// Of five successive clients, one has an initial wall, and another may get a closing.
constexpr uint32_t kClientStride = kClientCount / kMaxInitialWallCount;
constexpr uint32_t kInitialOffset = 4;
constexpr uint32_t kClosingOffset = 2;

struct ModelWall {
  uint64_t client = 0;
  bool is_allow_only = false;
  bool covers_one_office = false;
  // It lists these principals, and the team or practice of the first.
  std::array<uint32_t, 3> principals{};

  bool lists_principal(uint32_t principal) const {
    return std::ranges::count(principals, principal) != 0 ||
           (is_allow_only ? principal / kTeamSize == principals[0] / kTeamSize
                          : principal % kPracticeCount == principals[0] % kPracticeCount);
  }
};

ModelWall generate_wall(uint64_t client) {
  const auto draw_number = [&](std::string_view purpose, uint32_t count) {
    return static_cast<uint32_t>(hash_bytes(purpose, client) % count);
  };
  return {.client = client,
          .is_allow_only = client % kClientStride == kClosingOffset || draw_number("kind", 4) == 0,
          .covers_one_office = draw_number("office", 10) == 0,
          .principals = {draw_number("first", kPrincipalCount), draw_number("second", kPrincipalCount),
                         draw_number("third", kPrincipalCount)}};
}

std::string format_wall(const ModelWall& wall, bool is_active) {
  std::vector<std::string> principals{
      fmt::format(R"("group:{}")", list_principal_groups(wall.principals[0])[wall.is_allow_only ? 0 : 1])};
  for (const uint32_t principal : wall.principals) {
    principals.push_back(fmt::format(R"("key:{}")", format_principal_name(principal)));
  }
  principals.resize(is_active ? principals.size() : 0);
  return fmt::format(R"({{"name":"bench-{0}","filter":{{"client":"client-{0}"{1}}},"{2}":[{3}]}})"
                     "\n",
                     wall.client, wall.covers_one_office ? R"(,"office":"office-0")" : "",
                     wall.is_allow_only && is_active ? "allow_only" : "deny", fmt::join(principals, ","));
}

}  // namespace

bool WallState::hides_passage(uint32_t principal, const PassageLabels& labels) const {
  const uint64_t client = labels.values[to_underlying(LabelField::kClient)];
  const uint64_t offset = client % kClientStride;
  if (client / kClientStride >= (offset == kInitialOffset   ? initial_count
                                 : offset == kClosingOffset ? closing_count
                                                            : 0)) {
    return false;
  }
  const ModelWall wall = generate_wall(client);
  return (!wall.covers_one_office || labels.values[to_underlying(LabelField::kOffice)] == 0) &&
         wall.lists_principal(principal) != wall.is_allow_only;
}

std::string format_principal_name(uint32_t principal) {
  return fmt::format("bench-{}", principal);
}

std::vector<std::string> list_principal_groups(uint32_t principal) {
  return {fmt::format("team-{}", principal / kTeamSize),
          fmt::format("practice-{}", principal % kPracticeCount)};
}

std::string format_initial_wall(uint32_t index, bool is_active) {
  return format_wall(generate_wall(uint64_t{index} * kClientStride + kInitialOffset), is_active);
}

std::string format_closing_wall(uint32_t index, bool is_active) {
  return format_wall(generate_wall(uint64_t{index} * kClientStride + kClosingOffset), is_active);
}

}  // namespace driftless
