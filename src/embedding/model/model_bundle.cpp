#include "embedding/model/model_bundle.h"

#include "common/files/file.h"
#include "common/hash.h"
#include "embedding/cells/term_model.h"
#include "embedding/model/byte_view.h"
#include "embedding/model/model_checksums.h"
#include "embedding/model/model_contents.h"

namespace driftless {
namespace {

uint64_t compute_vocabulary_checksum(const ModelContents& contents) {
  return contents.parameters.tokenizer.vocabulary->compute_table_checksum(0);
}

uint64_t compute_weights_checksum(const ModelContents& contents) {
  const TermStatistics& statistics = contents.statistics;
  uint64_t checksum =
      hash_bytes(view_array_bytes(statistics.inverse_frequencies),
                 uint64_t{statistics.unknown_inverse_frequency} << 32 | statistics.mean_token_count);
  if (contents.parameters.terms) {
    const TermTables& tables = contents.parameters.terms->get_tables();
    checksum =
        hash_bytes(view_array_bytes(tables.word_weights), tables.pairs->compute_table_checksum(checksum));
    checksum = hash_bytes(view_array_bytes(tables.pair_weights), checksum);
  }
  return checksum;
}

}  // namespace

ModelBundle::ModelBundle(std::string bytes, ModelContents contents)
    : bytes_(std::move(bytes)),
      digest_(compute_sha256(bytes_)),
      contents_(std::make_unique<ModelContents>(std::move(contents))),
      checksums_(std::make_unique<ModelChecksums>(contents_->parameters)),
      anchor_texts_(contents_->anchor_texts.begin(), contents_->anchor_texts.end()),
      anchor_tree_(contents_->anchor_digests),
      space_(compute_space_id(digest_, anchor_tree_.get_root())),
      scorer_(contents_->parameters.cells
                  ? std::make_shared<SpaceScorer>(contents_->parameters.cells->get_axes())
                  : std::make_shared<SpaceScorer>()),
      vocabulary_checksum_(compute_vocabulary_checksum(*contents_)),
      weights_checksum_(compute_weights_checksum(*contents_)) {}

ModelBundle::~ModelBundle() = default;

Result<ModelBundlePointer> ModelBundle::parse(std::string bytes) {
  Result<ModelContents> contents = parse_model_contents(bytes);
  DRIFTLESS_RETURN_IF_ERROR(contents);
  return ModelBundlePointer(new ModelBundle(std::move(bytes), std::move(*contents)));
}

Result<ModelBundlePointer> ModelBundle::load(const std::filesystem::path& path) {
  Result<std::string> bytes = read_file(path);
  DRIFTLESS_RETURN_IF_ERROR(bytes);
  Result<ModelBundlePointer> bundle = parse(std::move(*bytes));
  if (!bundle) {
    return make_error(bundle.error().code, "{}: {}", path.string(), bundle.error().message);
  }
  return bundle;
}

bool ModelBundle::is_tokenizer_intact() const {
  return contents_->parameters.tokenizer.characters->is_intact() &&
         compute_vocabulary_checksum(*contents_) == vocabulary_checksum_;
}

bool ModelBundle::are_tables_intact() const {
  return is_tokenizer_intact() && compute_weights_checksum(*contents_) == weights_checksum_;
}

bool ModelBundle::has_readable_words() const {
  return contents_->format_version <= 2 && contents_->fitted_passage_count > 0;
}

std::span<const Code> ModelBundle::get_anchor_codes() const {
  return contents_->anchor_codes;
}

}  // namespace driftless
