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
constexpr size_t kMaxStreamContentBytes = size_t{16} << 20;
constexpr std::string_view kPdfWhiteSpace = " \t\r\n";

bool has_text(std::string_view bytes, std::string_view text) {
  return bytes.find(text) != std::string_view::npos;
}

// before is what precedes the keyword `stream`. Returns "" if that starts no stream.
std::string_view find_stream_dictionary(std::string_view before) {
  std::string_view dictionary = before.substr(before.size() - std::min(before.size(), kMaxDictionaryBytes));
  const size_t object_offset = dictionary.rfind("obj");
  dictionary = dictionary.substr(0, dictionary.find_last_not_of(kPdfWhiteSpace) + 1);
  return object_offset == std::string_view::npos || !dictionary.ends_with(">>")
             ? ""
             : dictionary.substr(object_offset);
}

// With several filters, the stored bytes are the input of the first.
bool starts_with_flate_filter(std::string_view dictionary) {
  const size_t filter_offset = dictionary.find("/Filter");
  return filter_offset != std::string_view::npos &&
         dictionary.find("/FlateDecode") == dictionary.find('/', filter_offset + 1) &&
         has_text(dictionary, "/FlateDecode");
}

}  // namespace

Status check_stream_checksums(std::string_view pdf_bytes,
                              absl::FunctionRef<void(const PdfStream&)> visit_stream) {
  if (has_text(pdf_bytes, "/Encrypt")) {
    return {};
  }
  z_stream stream{};
  DRIFTLESS_CHECK(inflateInit(&stream) == Z_OK);
  const absl::Cleanup end_stream = [&] { inflateEnd(&stream); };
  std::vector<Bytef> output(size_t{64} << 10);
  std::string content;
  size_t unpacked_bytes = 0;
  constexpr std::string_view kKeyword = "stream";
  for (size_t offset = pdf_bytes.find(kKeyword); offset != std::string_view::npos;
       offset = pdf_bytes.find(kKeyword, offset + 1)) {
    const std::string_view dictionary = find_stream_dictionary(pdf_bytes.substr(0, offset));
    const bool is_compressed = starts_with_flate_filter(dictionary);
    if (dictionary.empty() || has_text(dictionary, "/Image") ||
        (!is_compressed && has_text(dictionary, "/Filter"))) {
      continue;
    }
    std::string_view data = pdf_bytes.substr(offset + kKeyword.size());
    data = data.substr(0, data.find("endstream"));
    data.remove_prefix(std::min(data.find_first_not_of(kPdfWhiteSpace), data.size()));
    if (!is_compressed) {
      visit_stream({dictionary, data, data});
      offset = data.data() + data.size() - pdf_bytes.data();
      continue;
    }
    inflateReset(&stream);
    stream.next_in = reinterpret_cast<const Bytef*>(data.data());
    stream.avail_in = data.size();
    content.clear();
    int result = Z_OK;
    while (result == Z_OK && unpacked_bytes <= kMaxConverterMemoryBytes) {
      stream.next_out = output.data();
      stream.avail_out = output.size();
      result = inflate(&stream, Z_NO_FLUSH);
      unpacked_bytes += output.size() - stream.avail_out;
      if (content.size() < kMaxStreamContentBytes) {
        content.append(reinterpret_cast<const char*>(output.data()), output.size() - stream.avail_out);
      }
    }
    visit_stream({dictionary, data.substr(0, stream.total_in), content, /*is_compressed=*/true,
                  /*is_complete=*/result == Z_STREAM_END && content.size() == stream.total_out});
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
