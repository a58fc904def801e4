// Inverts the texts of a range of versions into a WordSegment.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/types.h"

namespace driftless {

class WordSegmentBuilder {
 public:
  // Two words get a pair term if one passage in this many has both. That share bounds the texts that a phrase
  // of two words reads. journal/word-index.md has the size for other values.
  static constexpr size_t kDefaultPairDivisor = 64;

  explicit WordSegmentBuilder(Version begin, size_t pair_divisor = kDefaultPairDivisor);
  ~WordSegmentBuilder();

  // The builders of large segments leave their buffers to later ones. This frees those that were last used
  // until max_use_time, and returns for how many builders they sufficed. It is thread-safe.
  static size_t free_idle_buffers(TimePoint max_use_time);

  // Versions ascend, and are below begin + kMaxWordSegmentVersionCount. text_hash saves its hash_bytes().
  void add_passage(Version version, std::string_view stored_text, std::optional<uint64_t> text_hash = {});
  // True once the texts, or the memory that their segment takes to build, have reached their limit.
  bool is_full() const;
  // Returns the version after the last added one.
  Version get_indexed_end() const;

  // Returns the serialized segment of the versions before end. Fails if the character table was damaged.
  [[nodiscard]] Result<std::string> serialize_segment(Version end);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
