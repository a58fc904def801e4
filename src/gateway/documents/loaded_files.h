// Finds the documents that loads of files have written. The context must have a topology.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/gateway_context.h"

namespace driftless {

struct Caller;
struct DocumentStates;

struct LoadedFile {
  std::string id;
  std::string source;  // See document_source.h.
  std::string digest;
  std::string metadata_hash;
  uint64_t text_hash = 0;
  std::string metadata;  // Of a passage that has the source, if there is one.
  bool has_mixed_metadata = false;
  bool is_visible = true;
  bool has_wall_on_id = false;  // Storing the document under another ID would lift a wall.
  // Its ID is its file's path, and the metadata that its load declared may not keep its walls under another.
  bool has_later_wall = false;
  bool has_joint_wall = false;  // That wall also tests a field which the load has declared.
};

// Returns the stored documents of states, in no order.
std::vector<LoadedFile> describe_loaded_files(const DocumentStates& states, const Caller& caller);

// Returns the stored ones among the documents with these IDs, in no order.
Task<Result<std::vector<LoadedFile>>> read_loaded_files(const GatewayContext& context,
                                                        std::span<const std::string> ids,
                                                        const Caller& caller);

// The documents of a bucket of the shard map are listed by ID, and the buckets in order. No split changes
// that.
struct LoadCursor {
  uint32_t bucket = 0;
  std::string after_id;
};

struct DocumentIdPage {
  std::vector<std::string> ids;
  std::optional<LoadCursor> next_cursor;
};

// Returns the next documents that have a passage which matches filter.
Task<Result<DocumentIdPage>> list_document_id_page(const GatewayContext& context, const std::string& filter,
                                                   LoadCursor cursor);

}  // namespace driftless
