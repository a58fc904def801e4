// Incremental decompression of gzip data with any number of members.
#pragma once

#include <memory>
#include <string>

#include "common/files/input_file.h"

struct z_stream_s;  // NOLINT(readability-identifier-naming)

namespace driftless {

inline constexpr std::string_view kGzipSignature = "\x1F\x8B";

// gzread() is of no use here: it takes anything after a member that is not gzip for the end of the file.
class GzipDecoder {
 public:
  // name starts each error message.
  explicit GzipDecoder(std::string name);
  ~GzipDecoder();

  // file_offset is that of the end of input.
  [[nodiscard]] Status decode_block(std::string_view input, uint64_t file_offset, BlockVisitor visitor);
  [[nodiscard]] Status check_end_of_file() const;

 private:
  std::string name_;
  std::unique_ptr<z_stream_s> stream_;
  std::string output_ = std::string(size_t{256} << 10, '\0');
  bool is_inside_member_ = false;
};

}  // namespace driftless
