// A small corpus, and a reference search over it.
#pragma once

#include <algorithm>
#include <map>

#include "benchmark/records.h"
#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"

namespace driftless {

// Every word names its document, as in "document7word12".
inline Corpus create_sample_corpus(const CorpusOptions& options) {
  std::vector<Passage> passages;
  for (int index = 0; index < 200; ++index) {
    Passage& passage = passages.emplace_back(
        Passage{std::to_string(index), "", fmt::format(R"({{"contract":"c{}"}})", index % 20)});
    for (int word = 0; word < 40; ++word) {
      passage.text += fmt::format("{}{}w{}document{}", word == 0 ? "" : " ", index, word, index % 20);
    }
  }
  return {SourceSet::create({passages}, options.seed).value(), options};
}

// The state of a cluster, searched by sorting.
class ReferenceCluster {
 public:
  explicit ReferenceCluster(const Corpus& corpus) {
    for (uint64_t index = 0; index < corpus.get_options().passage_count; ++index) {
      put(corpus.generate_passage(index));
    }
  }

  void put(const Passage& passage) {
    const std::string_view text = passage.text;
    rows[passage.id] = {passage.text, embedder.embed_passages({&text, 1}).front()};
  }

  std::vector<AnswerHit> search(std::string_view text, size_t k) const {
    QueryScorer scorer =
        QueryScorer::create(embedder.get_bundle()->get_scorer(),
                            embedder.embed_verified({&text, 1}, TextRole::kQuery).value().front())
            .value();
    std::vector<AnswerHit> hits;
    hits.reserve(rows.size());
    for (const auto& [id, row] : rows) {
      hits.push_back({id, scorer.compute_distance(row.second), hash_bytes(row.first)});
    }
    std::ranges::stable_sort(hits, {}, &AnswerHit::distance);
    hits.resize(std::min(k, hits.size()));
    return hits;
  }

  Embedder embedder{get_default_model()};
  std::map<std::string, std::pair<std::string, EncodedVector>> rows;
};

}  // namespace driftless
