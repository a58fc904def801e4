// Documents in memory, which a gateway's decisions change and whose listing has a gateway's form.
#pragma once

#include <array>
#include <map>

#include "access/declared_fields.h"
#include "access/wall.h"
#include "access/wall_guard.h"
#include "access/wall_index.h"
#include "cli/loading/load_state.h"
#include "common/json.h"
#include "common/passages/document_hash.h"
#include "gateway/documents/document_plan.h"
#include "gateway/documents/metadata_hash.h"
#include "schema/document_source.h"

namespace driftless {

// One wall hides access=restricted, and another client=c0.
class SimulatedStore {
 public:
  struct Document {
    std::string text;
    boost::json::object metadata;
  };

  std::map<std::string, Document>& get_documents() { return documents_; }
  const WallFields& get_wall_fields() const { return guard_.get_wall_fields(); }

  StoredFiles list_files() {
    StoredFiles files;
    for (const auto& [id, document] : documents_) {
      const std::string metadata = format_json(document.metadata);
      const std::string digest = find_document_digest(metadata);
      boost::json::object element{{"id", id},
                                  {"digest", digest},
                                  {"metadata", document.metadata},
                                  {"has_mixed_metadata", false},
                                  {"metadata_hash", compute_metadata_hash({&metadata, 1}, &guard_)},
                                  {"text_hash", format_text_hash(hash_document_texts({&document.text, 1}))}};
      if (has_changed_wall_field(digest, metadata, get_wall_fields())) {
        element["has_later_wall"] = true;
      }
      add_listed_document(element, /*may_remove_walls=*/false, files).is_in_source = true;
    }
    return files;
  }

  // Applies a line of a sync, which has one ID and one passage.
  Status apply_line(std::string_view text) {
    Result<DocumentLine> line = parse_document_line(text, 0, {});
    DRIFTLESS_RETURN_IF_ERROR(line);
    const std::string id = line->ids.front();
    proto::DocumentState state;
    if (const auto found = documents_.find(id); found != documents_.end()) {
      state.add_metadata(format_json(found->second.metadata));
      state.set_text_hash(hash_document_texts({&found->second.text, 1}));
    }
    const DocumentRules rules{.wall_guard = &guard_, .keeps_later_walls = true};
    DocumentDecider decider(rules);
    decider.add_stored_document(id, std::move(state));
    DRIFTLESS_RETURN_IF_ERROR(decider.decide_line(std::move(*line)).status);
    if (const proto::DocumentMutation mutation = decider.take_mutations().front();
        mutation.has_replacement()) {
      documents_[id] = {mutation.replacement().passages(0).text(),
                        parse_metadata(mutation.replacement().metadata())};
    } else {
      documents_.erase(id);
    }
    return {};
  }

 private:
  const Wall access_wall_ = parse_wall(R"({"access":{"none_of":["restricted"]}})");
  const Wall client_wall_ = parse_wall(R"({"client":{"none_of":["c0"]}})");
  WallGuard guard_{
      {std::make_shared<WallSet>(std::array{&access_wall_, &client_wall_}), std::make_shared<WallIndex>()},
      WallRemoval::kStrict};
  std::map<std::string, Document> documents_;
};

}  // namespace driftless
