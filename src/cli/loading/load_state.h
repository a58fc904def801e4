// The two lists from which a load is planned: its files, and the stored documents. Has no I/O.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <string>

#include "access/wall_fields.h"
#include "cli/loading/load_record.h"

namespace driftless {

// An element of a reply of /v1/files/list or /v1/files/find with details.
struct ListedDocument {
  std::string id;
  std::string metadata;  // Of one passage, in the form of Passage::metadata.
  bool has_mixed_metadata = false;
  std::string metadata_hash;
  std::string text_hash;
  std::string source;
  std::string load_id;
  LoadRecord record;
  bool has_later_wall = false;
  bool has_joint_wall = false;  // Its later wall also tests a declared field.
  bool has_delete_mark = false;
  bool has_wall_on_id = false;  // Storing the document under another ID would lift a wall.
};

// By what their IDs have after that of their file: "", or "/" and the name of an attachment.
template <typename Value>
using BySuffix = std::map<std::string, Value>;

// The documents of one file. Any of them may be missing, but not all.
struct StoredFile {
  std::string id;
  BySuffix<ListedDocument> documents;
  bool is_in_source = false;
  // Its file exists although the load does not list it.
  bool has_unlisted_file = false;
  // If its file was in a directory that exists and has no file of the load, the path of that directory.
  std::string empty_directory;

  const ListedDocument& get_first_document() const { return documents.begin()->second; }
  const ListedDocument* find_document(const std::string& suffix) const;
  bool has_later_wall() const;
};
using StoredFiles = std::map<std::string, StoredFile>;  // By ID.

// Adds an element of a reply, unless its document is among stored_files already. Returns its file.
StoredFile& add_listed_document(const boost::json::object& element, bool may_remove_walls,
                                StoredFiles& stored_files);

// How a file relates to the StoredFile with its ID.
enum class Ownership {
  kNone,       // There is none, or a skipped file has no claim to it.
  kOwner,      // An earlier load has stored this file there.
  kUnproven,   // It is another file's or the API's, unless the gateway accepts the line.
  kContested,  // Another file of this load owns it.
};

struct SourceFile {
  std::string path;
  std::string id;
  Ownership ownership = Ownership::kNone;
  bool is_skipped = false;   // It only keeps its documents.
  std::string bytes_digest;  // Empty if the file cannot be read.
  // Set only if some of its documents may be new or changed, in a cluster with walls.
  BySuffix<std::string> attachment_digests;
  // It has other bytes than the StoredFile that it owns, and most of its text. Set only if another file or
  // document has the stored bytes, or if redeclares_updated_document().
  bool resembles_stored_text = false;
  std::string source;  // For kSourceField.
  std::string load_id;
  bool has_declared_id = false;
  std::string directory_hashes;  // See InputFile.
  // Its document has a later wall, and belongs to another source that may still have this file.
  bool is_in_other_source = false;
  bool is_partial = false;  // See InputFile::is_partial_load.
  // Both have the form of Passage::metadata. The second is the first after the conversion of dates.
  std::string metadata;
  std::string converted_metadata;
  std::string declarations_digest;
  std::string declared_fields;

  // Converts and hashes declared_metadata.
  void declare_metadata(const std::string& declared_metadata, std::string_view date_order);
  // Whether the last load of document has declared the same metadata.
  bool has_declarations_of(const ListedDocument& document) const;
  // Whether it has not, and document has a field that an amendment by this file would keep.
  bool redeclares_updated_document(const ListedDocument& document) const;
};

struct LoadRules {
  bool is_sync = false;
  bool may_remove_walls = false;
  bool confirms_deletes = false;
  uint32_t reader_version = 1;
  // Random. A delayed run may write an outdated copy under an ID that another run has used and left. The
  // links to that run's document must not match it.
  uint32_t move_generation = 0;
  WallFields wall_fields{std::in_place};

  bool keeps_walls() const { return !may_remove_walls && (!wall_fields || !wall_fields->empty()); }
};

// Returns the values of the wall fields that document has otherwise than its last load declared. A removed
// field is null, and is found only if other_fields has its name. A joint wall needs all wall fields.
boost::json::object select_later_wall_values(const ListedDocument& document,
                                             const boost::json::object& other_fields,
                                             const WallFields& wall_fields);

// Whether metadata puts any document behind the later wall of document, if that has one.
bool repeats_later_wall(std::string_view metadata, const ListedDocument& document,
                        const WallFields& wall_fields);

// Returns a hash of the user's fields in metadata that file does not declare with that value.
std::string hash_undeclared_fields(const boost::json::object& metadata, const SourceFile& file);

// Whether the field is neither kDocumentField nor one that `load` adds.
bool is_user_field(std::string_view field);

}  // namespace driftless
