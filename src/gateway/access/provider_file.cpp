#include "gateway/access/provider_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "common/files/file.h"
#include "membership/state_file.h"

namespace driftless {
namespace {

constexpr std::string_view kProviderFileFormat = "1";
// The provider may have withdrawn a key while the gateway was stopped.
constexpr std::chrono::seconds kMaxProviderFileAge = std::chrono::hours(24);
// Documents that have not changed are written this often, with their new time.
constexpr Duration kProviderFileRenewalInterval = std::chrono::minutes(10);

int64_t read_unix_seconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
}

}  // namespace

void ProviderFile::save_documents(const ProviderDocuments& documents) {
  if (documents == saved_documents_ && Clock::now() - save_time_ < kProviderFileRenewalInterval) {
    return;
  }
  remove_temporary_files(path_);
  // Valid JSON has no null byte.
  const Status status = write_checksummed_file(
      path_, fmt::format("{1}{0}{2}{0}{3}{0}{4}", '\0', kProviderFileFormat, read_unix_seconds(),
                         documents.configuration, documents.key_set));
  saved_documents_ = status ? documents : ProviderDocuments();
  save_time_ = Clock::now();
  if (!status) {
    spdlog::warn("cannot store the keys of the OIDC provider: {}", status.error().message);
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);  // It may have a withdrawn key.
  }
}

std::optional<ProviderDocuments> ProviderFile::load_documents() {
  const std::string content = read_checksummed_file(path_).value_or(std::nullopt).value_or("");
  const std::vector<std::string> parts = absl::StrSplit(content, absl::ByChar('\0'));
  if (int64_t fetch_time_s = 0; parts.size() != 4 || parts[0] != kProviderFileFormat ||
                                !absl::SimpleAtoi(parts[1], &fetch_time_s) ||
                                std::abs(read_unix_seconds() - fetch_time_s) > kMaxProviderFileAge.count()) {
    return std::nullopt;
  }
  return ProviderDocuments{parts[2], parts[3]};
}

}  // namespace driftless
