#include "benchmark/corpus_writer.h"

#include <algorithm>

namespace driftless {

Result<CorpusSummary> write_corpus(const Corpus& corpus, uint64_t begin, uint64_t end, std::ostream& output) {
  constexpr size_t kBufferBytes = size_t{1} << 20;
  CorpusSummary summary;
  std::vector<uint64_t> text_hashes;
  std::string buffer;
  for (uint64_t index = begin; index < end; ++index) {
    const Passage passage = corpus.generate_passage(index);
    text_hashes.push_back(hash_bytes(passage.text));
    summary.text_bytes += passage.text.size();
    buffer += format_passage_line(passage);
    buffer += '\n';
    if (buffer.size() >= kBufferBytes || index + 1 == end) {
      if (!(output << buffer << std::flush)) {
        return make_error(ErrorCode::kIoError, "cannot write the output, near passage {}", index);
      }
      buffer.clear();
    }
  }
  std::ranges::sort(text_hashes);
  summary.passage_count = text_hashes.size();
  summary.duplicate_count = std::ranges::unique(text_hashes).size();
  return summary;
}

}  // namespace driftless
