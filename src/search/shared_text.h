// A range of a string that several owners share, so that the texts of one reply need one allocation.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace driftless {

class SharedText {
 public:
  SharedText() = default;
  explicit SharedText(std::string text)
      : buffer_(std::make_shared<const std::string>(std::move(text))), size_(buffer_->size()) {}
  // The range must lie within buffer, which may grow afterwards.
  SharedText(std::shared_ptr<const std::string> buffer, size_t offset, size_t size)
      : buffer_(std::move(buffer)), offset_(offset), size_(size) {}

  std::string_view view() const { return {empty() ? "" : buffer_->data() + offset_, size_}; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::shared_ptr<const std::string> buffer_;
  uint32_t offset_ = 0;
  uint32_t size_ = 0;
};

}  // namespace driftless
