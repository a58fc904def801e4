#include "ingest/pdf/stream_checksums.h"

#define ZLIB_CONST
#include <absl/cleanup/cleanup.h>
#include <zlib.h>

#include <algorithm>
#include <string>
#include <vector>

#include "ingest/file_limits.h"

namespace driftless {
namespace {

constexpr size_t kMaxDictionaryBytes = 1024;
constexpr size_t kMaxObjectStreamBytes = size_t{16} << 20;
constexpr std::string_view kPdfWhiteSpace = " \t\r\n";

bool has_text(std::string_view bytes, std::string_view text) {
  return bytes.find(text) != std::string_view::npos;
}

// before is what precedes the keyword `stream`.
bool is_checked_stream(std::string_view before) {
  std::string_view dictionary = before.substr(before.size() - std::min(before.size(), kMaxDictionaryBytes));
  const size_t object_offset = dictionary.rfind("obj");
  dictionary = dictionary.substr(0, dictionary.find_last_not_of(kPdfWhiteSpace) + 1);
  if (object_offset == std::string_view::npos || !dictionary.ends_with(">>")) {
    return false;
  }
  dictionary.remove_prefix(object_offset);
  // With several filters, the stored bytes are the input of the first.
  const size_t filter_offset = dictionary.find("/Filter");
  return filter_offset != std::string_view::npos && !has_text(dictionary, "/Image") &&
         dictionary.find("/FlateDecode") == dictionary.find('/', filter_offset + 1) &&
         has_text(dictionary, "/FlateDecode");
}

}  // namespace

Status check_stream_checksums(std::string_view pdf_bytes,
                              absl::FunctionRef<void(std::string_view)> visit_objects) {
  if (has_text(pdf_bytes, "/Encrypt")) {
    return {};
  }
  z_stream stream{};
  DRIFTLESS_CHECK(inflateInit(&stream) == Z_OK);
  const absl::Cleanup end_stream = [&] { inflateEnd(&stream); };
  std::vector<Bytef> output(size_t{64} << 10);
  size_t unpacked_bytes = 0;
  constexpr std::string_view kKeyword = "stream";
  for (size_t offset = pdf_bytes.find(kKeyword); offset != std::string_view::npos;
       offset = pdf_bytes.find(kKeyword, offset + 1)) {
    if (!is_checked_stream(pdf_bytes.substr(0, offset))) {
      continue;
    }
    std::string_view data = pdf_bytes.substr(offset + kKeyword.size());
    data = data.substr(0, data.find("endstream"));
    data.remove_prefix(std::min(data.find_first_not_of(kPdfWhiteSpace), data.size()));
    inflateReset(&stream);
    stream.next_in = reinterpret_cast<const Bytef*>(data.data());
    stream.avail_in = data.size();
    const size_t dictionary_size = std::min(offset, kMaxDictionaryBytes);
    const std::string_view dictionary = pdf_bytes.substr(offset - dictionary_size, dictionary_size);
    const bool has_objects = has_text(dictionary.substr(dictionary.rfind("obj")), "/ObjStm");
    std::string objects;
    int result = Z_OK;
    while (result == Z_OK && unpacked_bytes <= kMaxConverterMemoryBytes) {
      stream.next_out = output.data();
      stream.avail_out = output.size();
      result = inflate(&stream, Z_NO_FLUSH);
      unpacked_bytes += output.size() - stream.avail_out;
      if (has_objects && objects.size() < kMaxObjectStreamBytes) {
        objects.append(output.begin(), output.end() - stream.avail_out);
      }
    }
    visit_objects(objects);
    // Z_BUF_ERROR is no proof of damage, since some writers omit the checksum.
    if (result == Z_DATA_ERROR) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the file is damaged: zlib reports \"{}\" for the stream at byte {}", stream.msg,
                        offset);
    }
    offset = data.data() + data.size() - pdf_bytes.data();
  }
  return {};
}

}  // namespace driftless
