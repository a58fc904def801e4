#include "cli/backup/passage_writer.h"

#include <zlib.h>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

// A 32 KiB window, plus the flag that selects the gzip container.
constexpr int kGzipWindowBits = 15 + 16;

// Returns one gzip member. Concatenated members form a gzip file.
std::string compress_page(std::string lines) {
  z_stream stream{};
  DRIFTLESS_CHECK(deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, kGzipWindowBits, MAX_MEM_LEVEL,
                               Z_DEFAULT_STRATEGY) == Z_OK);
  std::string output(deflateBound(&stream, lines.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(lines.data());
  stream.avail_in = lines.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  DRIFTLESS_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

}  // namespace

PassageFileWriter::PassageFileWriter(std::filesystem::path directory, size_t file_size_bytes)
    : directory_(std::move(directory)), file_size_bytes_(file_size_bytes) {}

Status PassageFileWriter::add_page(std::string lines) {
  if (!lines.empty()) {
    compressed_pages_.push_back(std::async(std::launch::async, compress_page, std::move(lines)));
  }
  return compressed_pages_.size() > get_core_count() ? append_oldest_page() : Status();
}

Status PassageFileWriter::append_oldest_page() {
  open_file_content_ += compressed_pages_.front().get();
  compressed_pages_.pop_front();
  return open_file_content_.size() >= file_size_bytes_ ? write_open_file() : Status();
}

Status PassageFileWriter::write_open_file() {
  Result<BackupFile> file = write_backup_file(
      directory_, fmt::format("passages-{:06}.jsonl.gz", files_.size()), open_file_content_);
  DRIFTLESS_RETURN_IF_ERROR(file);
  files_.push_back(std::move(*file));
  open_file_content_.clear();
  return {};
}

Result<std::vector<BackupFile>> PassageFileWriter::finish() {
  while (!compressed_pages_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(append_oldest_page());
  }
  if (!open_file_content_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_open_file());
  }
  return files_;
}

}  // namespace driftless
