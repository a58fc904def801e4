// The gateway's check of the winners' distances.
#include <gtest/gtest.h>

#include "unit/gateway/fake_cluster.h"

namespace driftless {
namespace {

// Equal texts are embedded once, but each copy has a vector of its own, which can be damaged alone.
TEST(VerificationTest, finds_one_wrong_distance_among_equal_texts) {
  for (const auto& [damaged_id, distance_error] :
       {std::pair("a", 1), std::pair("c", -1), std::pair("d", 1)}) {
    SCOPED_TRACE(damaged_id);
    FakeCluster cluster(1, 3);
    const JsonResponse loaded = cluster.send("POST", "/v1/bulk", R"({"id":"a","text":"notice of breach"}
        {"id":"b","text":"notice of breach"}
        {"id":"c","text":"notice of breach"}
        {"id":"d","text":"royalty payment"})");
    ASSERT_EQ(loaded.body.at("acknowledged"), 4);
    ASSERT_EQ(list_hits(cluster.search({{"query", "notice"}, {"timeout_ms", 20'000}})),
              cluster.scan_exhaustively("notice", 10));

    const std::map<std::string, int> distance_errors{{damaged_id, distance_error}};
    cluster.update([&](ClusterState& state) { state.distance_errors = distance_errors; });
    const JsonResponse response = cluster.search({{"query", "notice"}, {"allow_partial", false}});
    EXPECT_EQ(response.status, 503) << response.body;
  }
}

}  // namespace
}  // namespace driftless
