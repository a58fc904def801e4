#include "controller/placement.h"

#include <algorithm>
#include <numeric>

#include "common/result.h"

namespace driftless {

std::vector<std::string> place_shard(uint32_t shard, uint32_t replica_count,
                                     std::span<const std::string> nodes) {
  DRIFTLESS_CHECK(replica_count >= 1 && replica_count <= nodes.size());
  std::vector<std::string> chosen;
  for (size_t replica = 0; replica < replica_count; ++replica) {
    chosen.push_back(nodes[(size_t{shard} * replica_count + replica) % nodes.size()]);
  }
  const size_t distinct_set_count = nodes.size() / std::gcd(nodes.size(), size_t{replica_count});
  const size_t repetition = shard / distinct_set_count;
  std::ranges::rotate(chosen, chosen.begin() + static_cast<ptrdiff_t>(repetition % replica_count));
  if (repetition / replica_count % 2 == 1) {
    std::reverse(chosen.begin() + 1, chosen.end());
  }
  return chosen;
}

}  // namespace driftless
