// Holds the bytes that a stream has delivered and a parser has not yet consumed.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>

namespace driftless {

// Grows with the bytes that arrive, never with a size that the peer announces.
class ReceiveBuffer {
 public:
  std::string_view get_data() const { return {storage_.get() + begin_, end_ - begin_}; }
  void consume(size_t byte_count) { begin_ += byte_count; }

  // Returns free space after the data, for the next read. Invalidates views from get_data().
  std::span<char> prepare_read() {
    const size_t data_bytes = end_ - begin_;
    if (data_bytes == 0 || capacity_ - end_ < read_bytes_ / 4) {
      const size_t needed_bytes = std::max(2 * data_bytes, read_bytes_);
      if (capacity_ < needed_bytes || capacity_ > std::max(needed_bytes, kMaxIdleBytes)) {
        auto storage = std::make_unique_for_overwrite<char[]>(needed_bytes);
        std::copy_n(storage_.get() + begin_, data_bytes, storage.get());
        storage_ = std::move(storage);
        capacity_ = needed_bytes;
      } else {
        std::memmove(storage_.get(), storage_.get() + begin_, data_bytes);
      }
      begin_ = 0;
      end_ = data_bytes;
    }
    return {storage_.get() + end_, capacity_ - end_};
  }

  void commit_read(size_t byte_count) {
    end_ += byte_count;
    if (end_ == capacity_) {
      read_bytes_ = std::clamp(2 * read_bytes_, kLargeReadBytes, kMaxReadBytes);
    }
  }

 private:
  static constexpr size_t kSmallReadBytes = size_t{4} << 10;
  static constexpr size_t kLargeReadBytes = size_t{64} << 10;
  // One read has to keep up with what a peer with hundreds of shards sends in one iteration of its loop.
  static constexpr size_t kMaxReadBytes = size_t{256} << 10;
  static constexpr size_t kMaxIdleBytes = size_t{4} << 20;

  std::unique_ptr<char[]> storage_;
  size_t read_bytes_ = kSmallReadBytes;  // Grows whenever a read fills the buffer.
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace driftless
