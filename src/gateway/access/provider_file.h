// The file in which a gateway keeps the signing keys of its OpenID Connect provider.
#pragma once

#include <filesystem>

#include "security/identity_provider.h"

namespace driftless {

class ProviderFile final : public ProviderDocumentStore {
 public:
  explicit ProviderFile(std::filesystem::path path) : path_(std::move(path)) {}

  void save_documents(const ProviderDocuments& documents) override;
  std::optional<ProviderDocuments> load_documents() override;

 private:
  const std::filesystem::path path_;
  ProviderDocuments saved_documents_;
  TimePoint save_time_;
};

}  // namespace driftless
