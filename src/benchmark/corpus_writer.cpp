#include "benchmark/corpus_writer.h"

#include <algorithm>
#include <future>

#include "common/concurrency/parallel.h"
#include "common/json.h"

namespace driftless {
namespace {

constexpr size_t kChunkPassageCount = 1024;
constexpr size_t kBatchChunkCount = 32;

struct Chunk {
  std::string lines;
  std::vector<uint64_t> text_hashes;
  uint64_t text_bytes = 0;
};

void record_text(Chunk& chunk, std::string_view text) {
  chunk.text_hashes.push_back(hash_bytes(text));
  chunk.text_bytes += text.size();
}

void append_passage_lines(Chunk& chunk, const Corpus& corpus, uint64_t begin, uint64_t end) {
  for (uint64_t index = begin; index < end; ++index) {
    const Passage passage = corpus.generate_passage(index);
    record_text(chunk, passage.text);
    chunk.lines += format_passage_line(passage);
    chunk.lines += '\n';
  }
}

void append_document_line(Chunk& chunk, const Corpus& corpus, uint64_t begin, uint64_t end) {
  chunk.lines += fmt::format(R"({{"id":"{}","metadata":{},"passages":[)", Corpus::format_contract_id(begin),
                             corpus.generate_labels(begin).format_metadata());
  for (uint64_t index = begin; index < end; ++index) {
    const std::string text = corpus.generate_text(index);
    record_text(chunk, text);
    append_json_string(chunk.lines, text);
    chunk.lines += index + 1 < end ? "," : "]}\n";
  }
}

Chunk generate_chunk(const Corpus& corpus, const PassageSelection& selection, uint64_t begin, uint64_t end) {
  const uint64_t corpus_end = std::max(selection.end, corpus.get_options().passage_count);
  Chunk chunk;
  for (uint64_t first = begin - begin % kPassagesPerContract; first < end; first += kPassagesPerContract) {
    const ShardId shard = Corpus::compute_passage_shard(first, selection.shard_count);
    if (std::ranges::count(selection.shards, to_underlying(shard)) == 0) {
      continue;
    }
    if (!selection.is_by_document) {
      append_passage_lines(chunk, corpus, std::max(first, begin),
                           std::min(first + kPassagesPerContract, end));
    } else if (first >= begin) {
      append_document_line(chunk, corpus, first, std::min(first + kPassagesPerContract, corpus_end));
    }
  }
  return chunk;
}

}  // namespace

Result<CorpusSummary> write_corpus(const Corpus& corpus, const PassageSelection& selection,
                                   std::ostream& output) {
  if (std::ranges::max(selection.shards) >= selection.shard_count) {
    return make_error(ErrorCode::kInvalidArgument, "shard {} does not exist: the shard count is {}",
                      std::ranges::max(selection.shards), selection.shard_count);
  }
  const size_t chunk_index_count =
      kChunkPassageCount * std::max<size_t>(1, selection.shard_count / selection.shards.size());
  const size_t batch_index_count = chunk_index_count * kBatchChunkCount;
  const auto generate_batch = [&](uint64_t begin) {
    std::vector<Chunk> chunks(kBatchChunkCount);
    run_in_parallel(std::min(batch_index_count, selection.end - std::min(begin, selection.end)),
                    chunk_index_count, [&](size_t offset, size_t count) {
                      chunks[offset / chunk_index_count] =
                          generate_chunk(corpus, selection, begin + offset, begin + offset + count);
                    });
    return chunks;
  };
  std::vector<uint64_t> text_hashes;
  uint64_t text_bytes = 0;
  auto next_batch = std::async(std::launch::async, generate_batch, selection.begin);
  for (uint64_t begin = selection.begin; begin < selection.end; begin += batch_index_count) {
    const std::vector<Chunk> chunks = next_batch.get();
    next_batch = std::async(std::launch::async, generate_batch, begin + batch_index_count);
    for (const Chunk& chunk : chunks) {
      if (!(output << chunk.lines << std::flush)) {
        return make_error(ErrorCode::kIoError, "cannot write the output, near passage {}", begin);
      }
      text_hashes.insert(text_hashes.end(), chunk.text_hashes.begin(), chunk.text_hashes.end());
      text_bytes += chunk.text_bytes;
    }
  }
  std::ranges::sort(text_hashes);
  return CorpusSummary{text_hashes.size(), std::ranges::unique(text_hashes).size(), text_bytes};
}

}  // namespace driftless
