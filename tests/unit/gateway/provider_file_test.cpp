#include "gateway/access/provider_file.h"

#include <gtest/gtest.h>

#include "membership/state_file.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

TEST(ProviderFileTest, returns_the_last_documents_for_a_day) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "oidc-keys";
  ProviderFile file(path);
  EXPECT_FALSE(file.load_documents());
  const ProviderDocuments documents{"{\n}", R"({"keys":[]})"};
  file.save_documents({"{}", "{}"});
  file.save_documents(documents);
  EXPECT_EQ(ProviderFile(path).load_documents(), documents);

  for (const int age_hours : {-25, 23, 25}) {
    const auto fetch_time = std::chrono::system_clock::now() - std::chrono::hours(age_hours);
    ASSERT_TRUE(write_checksummed_file(
        path, fmt::format("1{0}{1}{0}{{}}{0}{{}}", '\0', std::chrono::system_clock::to_time_t(fetch_time))));
    EXPECT_EQ(file.load_documents().has_value(), age_hours == 23) << age_hours;
  }
}

}  // namespace
}  // namespace driftless
