#include "words/index/word_segment.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <ranges>

#include "common/hash.h"
#include "words/text/characters.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

constexpr uint64_t kFormatVersion = 3;
// A lookup reads and scans one block. A longer list has a block of its own.
constexpr size_t kBlockBytes = 2048;
constexpr int kSuffixSizeBits = 4;
constexpr int kListSizeBits = 5;
constexpr size_t kNumberBytes = sizeof(uint64_t);

void append_number(std::string& output, uint64_t number) {
  output.append(reinterpret_cast<const char*>(&number), kNumberBytes);
}

// Removes the last number from bytes, which has at least kNumberBytes.
uint64_t remove_number(std::string_view& bytes) {
  uint64_t number = 0;
  std::memcpy(&number, bytes.data() + bytes.size() - kNumberBytes, kNumberBytes);
  bytes.remove_suffix(kNumberBytes);
  return number;
}

void append_varint(std::string& output, uint32_t value) {
  std::array<uint8_t, 5> bytes;
  output.append(bytes.data(),
                google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(value, bytes.data()));
}

// Two numbers share one byte, of which the second takes low_bit_count bits. A field with all bits set stands
// for a number that follows as a varint.
void append_number_pair(std::string& output, std::array<size_t, 2> numbers, int low_bit_count) {
  const std::array<size_t, 2> limits{size_t{0xFF} >> low_bit_count, (size_t{1} << low_bit_count) - 1};
  output.push_back(
      static_cast<char>(std::min(numbers[0], limits[0]) << low_bit_count | std::min(numbers[1], limits[1])));
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (numbers[index] >= limits[index]) {
      append_varint(output, numbers[index] - limits[index]);
    }
  }
}

bool read_number_pair(google::protobuf::io::CodedInputStream& input, int low_bit_count, uint32_t& first,
                      uint32_t& second) {
  const void* byte = nullptr;
  int size_bytes = 0;
  input.GetDirectBufferPointerInline(&byte, &size_bytes);
  const auto read_field = [&](uint32_t field, uint32_t limit, uint32_t& number) {
    number = 0;
    const bool is_valid = field < limit || input.ReadVarint32(&number);
    number += field;
    return is_valid;
  };
  const uint32_t fields = size_bytes > 0 ? *static_cast<const uint8_t*>(byte) : 0;
  const uint32_t low_limit = (1U << low_bit_count) - 1;
  return input.Skip(1) && read_field(fields >> low_bit_count, 0xFF >> low_bit_count, first) &&
         read_field(fields & low_limit, low_limit, second);
}

// Removes the checksum from block, and returns whether it is right.
bool remove_checksum(std::string_view& block, uint64_t seed) {
  if (block.size() < kNumberBytes) {
    return false;
  }
  const uint64_t checksum = remove_number(block);
  return checksum == hash_bytes(block, seed);
}

uint64_t compute_block_seed(const proto::WordSegmentHeader& header, std::string_view lower_fence,
                            std::string_view upper_fence) {
  const std::array<uint64_t, 5> fields{header.begin_version(), header.end_version(), header.passage_count(),
                                       header.min_pair_passage_count(), header.content_digest()};
  const uint64_t seed = hash_bytes({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
  return hash_bytes(upper_fence, hash_bytes(lower_fence, seed));
}

// Returns false if the block is malformed.
bool visit_block(std::string_view block, std::string_view term, bool is_prefix, size_t max_posting_count,
                 absl::FunctionRef<void(const Postings&)> visitor) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(block.data()),
                                               static_cast<int>(block.size()));
  size_t common_size = 0;  // Of term and the entry before.
  while (!input.ExpectAtEnd()) {
    uint32_t shared_size = 0;
    uint32_t suffix_size = 0;
    uint32_t posting_count = 0;
    uint32_t list_size = 0;
    if (!read_number_pair(input, kSuffixSizeBits, shared_size, suffix_size) ||
        !read_number_pair(input, kListSizeBits, posting_count, list_size) ||
        posting_count > max_posting_count) {
      return false;
    }
    const std::string_view rest = block.substr(input.CurrentPosition());
    if (size_t{suffix_size} + list_size > rest.size() ||
        !input.Skip(static_cast<int>(suffix_size + list_size))) {
      return false;
    }
    if (shared_size < common_size) {
      return true;  // The entry sorts after term, and does not start with it.
    }
    if (shared_size == common_size) {
      const std::string_view term_rest = term.substr(common_size);
      common_size += std::ranges::mismatch(term_rest, rest.substr(0, suffix_size)).in1 - term_rest.begin();
    }
    if (common_size == term.size() && (is_prefix || shared_size + suffix_size == term.size())) {
      visitor({posting_count, rest.substr(suffix_size, list_size)});
    }
  }
  return true;
}

}  // namespace

uint64_t compute_word_index_fingerprint() {
  return hash_bytes(fmt::format("{} {}", kFormatVersion, kTokenizerVersion),
                    get_word_characters().get_checksum());
}

WordSegmentWriter::WordSegmentWriter(proto::WordSegmentHeader header) {
  *directory_.mutable_header() = std::move(header);
  directory_.mutable_header()->set_fingerprint(compute_word_index_fingerprint());
}

void WordSegmentWriter::append_term(std::string_view term, const Postings& postings) {
  DRIFTLESS_CHECK(previous_term_ < term);
  size_t shared_size = std::ranges::mismatch(term, previous_term_).in1 - term.begin();
  if (bytes_.size() > block_begin_ && bytes_.size() - block_begin_ + postings.bytes.size() > kBlockBytes) {
    end_block(term.substr(0, std::exchange(shared_size, 0) + 1));
    directory_.mutable_fences()->append(fence_);
    directory_.add_fence_ends(directory_.fences().size());
  }
  append_number_pair(bytes_, {shared_size, term.size() - shared_size}, kSuffixSizeBits);
  append_number_pair(bytes_, {postings.count, postings.bytes.size()}, kListSizeBits);
  bytes_.append(term.substr(shared_size)).append(postings.bytes);
  previous_term_ = term;
}

void WordSegmentWriter::end_block(std::string_view next_fence) {
  append_number(bytes_, hash_bytes(std::string_view(bytes_).substr(block_begin_),
                                   compute_block_seed(directory_.header(), fence_, next_fence)));
  block_begin_ = bytes_.size();
  directory_.add_block_ends(block_begin_);
  fence_ = next_fence;
}

std::string WordSegmentWriter::take_bytes() {
  end_block("");
  const std::string directory = directory_.SerializeAsString();
  bytes_ += directory;
  append_number(bytes_, hash_bytes(directory));
  append_number(bytes_, block_begin_);
  bytes_.shrink_to_fit();
  return std::move(bytes_);
}

Result<WordSegment::Pointer> WordSegment::open_file(const std::filesystem::path& path) {
  std::shared_ptr<WordSegment> segment(new WordSegment);
  segment->descriptor_ = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (segment->descriptor_ < 0) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path.string(), std::strerror(errno));
  }
  posix_fadvise(segment->descriptor_, 0, 0, POSIX_FADV_RANDOM);
  segment->size_bytes_ = std::max<off_t>(0, lseek(segment->descriptor_, 0, SEEK_END));
  return segment->load_directory().map([&] { return segment; });
}

Result<WordSegment::Pointer> WordSegment::open_bytes(std::string bytes) {
  std::shared_ptr<WordSegment> segment(new WordSegment);
  segment->size_bytes_ = bytes.size();
  segment->bytes_ = std::move(bytes);
  return segment->load_directory().map([&] { return segment; });
}

WordSegment::~WordSegment() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

Status WordSegment::load_directory() {
  const size_t footer_offset = size_bytes_ - std::min(size_bytes_, kNumberBytes);
  std::string_view bytes = read_bytes(footer_offset, kNumberBytes);
  const size_t offset =
      bytes.size() == kNumberBytes ? std::min(remove_number(bytes), footer_offset) : footer_offset;
  bytes = read_bytes(offset, footer_offset - offset);
  if (!remove_checksum(bytes, 0) ||
      !directory_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      directory_.block_ends_size() != directory_.fence_ends_size() + 1 || get_begin() >= get_end() ||
      get_version_count() > kMaxWordSegmentVersionCount) {
    return make_error(ErrorCode::kCorruption, "the directory of a word index segment is damaged");
  }
  if (get_header().fingerprint() != compute_word_index_fingerprint()) {
    return make_error(ErrorCode::kCorruption, "a word index segment was built by another tokenizer");
  }
  return {};
}

std::string_view WordSegment::read_bytes(size_t offset, size_t size_bytes) const {
  offset = std::min(offset, size_bytes_);
  size_bytes = std::min(size_bytes, size_bytes_ - offset);
  if (descriptor_ < 0) {
    return std::string_view(bytes_).substr(offset, size_bytes);
  }
  thread_local std::string buffer;
  buffer.resize(std::max(buffer.size(), size_bytes));
  const ssize_t read_size = pread(descriptor_, buffer.data(), size_bytes, static_cast<off_t>(offset));
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(read_size, 0))};
}

std::string_view WordSegment::get_fence(size_t index) const {
  const auto& ends = directory_.fence_ends();
  if (index == 0 || std::cmp_greater(index, ends.size())) {
    return {};
  }
  const std::string_view fences =
      std::string_view(directory_.fences()).substr(0, ends[static_cast<int>(index) - 1]);
  return fences.substr(index == 1 ? 0 : std::min<size_t>(ends[static_cast<int>(index) - 2], fences.size()));
}

Status WordSegment::visit_postings(std::string_view term, bool is_prefix,
                                   absl::FunctionRef<void(const Postings&)> visitor) const {
  const auto& block_ends = directory_.block_ends();
  // The search has compared term with both fences of its result, and the block's checksum confirms those.
  const auto indexes = std::views::iota(1, block_ends.size());
  int index = static_cast<int>(
      std::ranges::upper_bound(indexes, term, {}, [this](int fence) { return get_fence(fence); }) -
      indexes.begin());
  do {
    const size_t begin = index == 0 ? 0 : block_ends[index - 1];
    std::string_view block = read_bytes(begin, block_ends[index] - begin);
    if (!remove_checksum(block, compute_block_seed(get_header(), get_fence(index), get_fence(index + 1))) ||
        !visit_block(block, term, is_prefix, get_version_count(), visitor)) {
      return report_damage(index);
    }
  } while (is_prefix && get_fence(++index).starts_with(term));
  return {};
}

tl::unexpected<Error> WordSegment::report_damage(size_t block_index) const {
  auto error =
      make_error(ErrorCode::kCorruption, "block {} of the word index of versions {} to {} is damaged",
                 block_index, get_begin(), get_end() - 1);
  if (!is_damaged_.exchange(true)) {
    spdlog::error("{}: building it again", error.value().message);
  }
  return error;
}

}  // namespace driftless
