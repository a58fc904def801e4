#include "backup/store/authorized_store.h"

namespace driftless {
namespace {

class AuthorizedStore final : public ObjectStore {
 public:
  AuthorizedStore(std::unique_ptr<ObjectStore> store, std::function<Status()> check_access)
      : store_(std::move(store)), check_access_(std::move(check_access)) {}

  Status create_object(const std::string& name, std::string_view content) override {
    return check_access_().and_then([&] { return store_->create_object(name, content); });
  }

  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    return check_access_().and_then([&] { return store_->read_object(name, offset); });
  }

  Result<uint64_t> read_stamp(const std::string& name) override {
    return check_access_().and_then([&] { return store_->read_stamp(name); });
  }

  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    return check_access_().and_then([&] { return store_->list_objects(prefix); });
  }

  Status delete_object(const std::string& name) override {
    return check_access_().and_then([&] { return store_->delete_object(name); });
  }

  size_t get_concurrency() const override { return store_->get_concurrency(); }

 private:
  const std::unique_ptr<ObjectStore> store_;
  const std::function<Status()> check_access_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_authorized_store(std::unique_ptr<ObjectStore> store,
                                                     std::function<Status()> check_access) {
  return std::make_unique<AuthorizedStore>(std::move(store), std::move(check_access));
}

}  // namespace driftless
