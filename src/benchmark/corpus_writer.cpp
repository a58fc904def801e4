#include "benchmark/corpus_writer.h"

#include <algorithm>

#include "common/parallel.h"

namespace driftless {

Result<CorpusSummary> write_corpus(const Corpus& corpus, uint64_t begin, uint64_t end, std::ostream& output) {
  constexpr size_t kTaskPassageCount = 1024;
  constexpr size_t kBatchTaskCount = 32;
  std::vector<uint64_t> text_hashes(end - std::min(begin, end));
  std::atomic<uint64_t> text_bytes = 0;
  std::array<std::string, kBatchTaskCount> buffers;
  for (uint64_t batch_begin = begin; batch_begin < end; batch_begin += kTaskPassageCount * kBatchTaskCount) {
    const size_t batch_size = std::min(kTaskPassageCount * kBatchTaskCount, end - batch_begin);
    run_in_parallel(batch_size, kTaskPassageCount, [&](size_t offset, size_t count) {
      std::string& buffer = buffers[offset / kTaskPassageCount];
      for (uint64_t index = batch_begin + offset; index < batch_begin + offset + count; ++index) {
        const Passage passage = corpus.generate_passage(index);
        text_hashes[index - begin] = hash_bytes(passage.text);
        text_bytes += passage.text.size();
        buffer += format_passage_line(passage);
        buffer += '\n';
      }
    });
    for (std::string& buffer : buffers) {
      if (!(output << buffer << std::flush)) {
        return make_error(ErrorCode::kIoError, "cannot write the output, near passage {}", batch_begin);
      }
      buffer.clear();
    }
  }
  std::ranges::sort(text_hashes);
  return CorpusSummary{text_hashes.size(), std::ranges::unique(text_hashes).size(), text_bytes};
}

}  // namespace driftless
