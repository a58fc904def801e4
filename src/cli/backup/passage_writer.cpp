#include "cli/backup/passage_writer.h"

#include <zlib.h>

#include <algorithm>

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

Status PassageFileWriter::add_page(std::string lines, uint64_t source) {
  if (!lines.empty()) {
    compressed_pages_.emplace_back(source, std::async(std::launch::async, compress_page, std::move(lines)));
  }
  return compressed_pages_.size() > get_core_count() ? append_oldest_page() : Status();
}

Status PassageFileWriter::append_oldest_page() {
  const std::string page = compressed_pages_.front().second.get();
  pages_.back().push_back({compressed_pages_.front().first, page.size()});
  open_file_content_ += page;
  compressed_pages_.pop_front();
  return open_file_content_.size() >= file_size_bytes_ ? write_open_file() : Status();
}

Status PassageFileWriter::write_open_file() {
  Result<BackupFile> file = write_backup_file(
      directory_, fmt::format("passages-{:06}.jsonl.gz", files_.size()), open_file_content_);
  DRIFTLESS_RETURN_IF_ERROR(file);
  files_.push_back(std::move(*file));
  open_file_content_.clear();
  pages_.emplace_back();
  return {};
}

Status PassageFileWriter::drop_pages(size_t file_index, const std::set<uint64_t>& dropped_sources) {
  const auto is_dropped = [&](const StoredPage& page) { return dropped_sources.contains(page.source); };
  if (std::ranges::none_of(pages_[file_index], is_dropped)) {
    return {};
  }
  BackupFile& file = files_[file_index];
  const Result<std::string> content = read_backup_file(directory_, file);
  DRIFTLESS_RETURN_IF_ERROR(content);
  std::string remaining;
  for (size_t offset = 0; const StoredPage& page : pages_[file_index]) {
    remaining.append(*content, offset, is_dropped(page) ? 0 : page.size_bytes);
    offset += page.size_bytes;
  }
  return write_backup_file(directory_, file.name, remaining.empty() ? compress_page("") : remaining)
      .map([&](BackupFile written) { file = std::move(written); });
}

Result<std::vector<BackupFile>> PassageFileWriter::finish(const std::set<uint64_t>& dropped_sources) {
  while (!compressed_pages_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(append_oldest_page());
  }
  if (!open_file_content_.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_open_file());
  }
  for (size_t file_index = 0; file_index < files_.size(); ++file_index) {
    DRIFTLESS_RETURN_IF_ERROR(drop_pages(file_index, dropped_sources));
  }
  return files_;
}

}  // namespace driftless
