// A phrase and a text, separated by a newline. The conditions must reach a node unchanged, and the terms that
// select the candidates must never rule out a text that has the phrase.
#include <boost/json/value.hpp>

#include "common/passages/unicode.h"
#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "embedding/phrases/required_terms.h"

namespace driftless {
namespace {

void check_required_terms(std::span<const std::string> phrases, std::string_view text) {
  static const Embedder embedder(create_seeded_model(0, 3), list_embedding_kernels().back());
  const ModelBundle& model = *embedder.get_bundle();
  CellPassage passage;
  DRIFTLESS_CHECK(decode_cell_passage(embedder.embed_passages({&text, 1}).front(),
                                      *model.get_scorer()->find_cell_axes(), passage));
  const auto embed_passages = [](std::span<const std::string_view> texts) {
    return embedder.embed_verified(texts, TextRole::kPassage);
  };
  const TermClauses clauses = select_required_terms(model, phrases, embed_passages).value();
  for (const std::vector<TermKey>& clause : clauses) {
    DRIFTLESS_CHECK(std::ranges::find_first_of(clause, passage.terms) != clause.end());
  }
}

void check_phrase(std::string_view phrase, std::string_view text) {
  TextConditions conditions;
  if (!parse_text_condition("contains", boost::json::value(phrase), conditions)) {
    return;
  }
  const std::string attached = attach_text_conditions(conditions, "{}");
  std::string_view filter = attached;
  DRIFTLESS_CHECK(detach_text_conditions(filter).required_phrases == conditions.required_phrases &&
                  filter == "{}");
  DRIFTLESS_CHECK(conditions.matches_text(phrase));
  if (conditions.matches_text(text)) {
    check_required_terms(conditions.required_phrases, text);
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  std::string_view filter = bytes;
  std::ignore = driftless::detach_text_conditions(filter);
  if (driftless::is_valid_utf8(bytes)) {
    const size_t separator = bytes.find('\n');
    const std::string_view text = bytes.substr(separator + 1);
    driftless::check_phrase(bytes.substr(0, separator), text);
    driftless::check_phrase(text, text);
  }
  return 0;
}
