#include "cli/loading/load_plan.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "common/hash.h"
#include "common/json.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

// A sync needs a confirmation to delete more documents than both of these.
constexpr size_t kMaxUnconfirmedDeleteCount = 20;
constexpr size_t kMaxUnconfirmedDeletePercent = 10;
// Each link adds 34 bytes to the metadata.
constexpr size_t kMaxLinkedOriginCount = 8;

constexpr std::string_view kTemporaryIdPrefix = "moving-";

bool is_temporary(const StoredFile& stored) {
  return stored.id.starts_with(kTemporaryIdPrefix) && !stored.get_first_document().record.links.empty();
}

const std::string& get_stored_bytes(const StoredFile& stored) {
  return stored.get_first_document().record.bytes_digest;
}

std::string compute_file_key(std::string_view id, std::string_view bytes_digest, uint32_t generation) {
  return fmt::format("{:016x}", hash_bytes(id, hash_bytes(bytes_digest, generation)));
}

std::string compute_file_key(const StoredFile& stored) {
  return compute_file_key(stored.id, get_stored_bytes(stored), stored.get_first_document().record.generation);
}

MoveLink make_move_link(const StoredFile& origin, const ListedDocument& document) {
  return {compute_file_key(origin),
          fmt::format("{:016x}", hash_bytes(document.metadata_hash + document.text_hash))};
}

bool was_copied_from(const StoredFile& copy, const StoredFile& origin) {
  return std::ranges::count(copy.get_first_document().record.links, compute_file_key(origin),
                            &MoveLink::origin_key) != 0;
}

bool are_from_one_move(const StoredFile& left, const StoredFile& right) {
  const std::vector<MoveLink>& links = right.get_first_document().record.links;
  return was_copied_from(left, right) || was_copied_from(right, left) ||
         std::ranges::any_of(left.get_first_document().record.links, [&](const MoveLink& link) {
           return std::ranges::count(links, link.origin_key, &MoveLink::origin_key) != 0;
         });
}

// Whether copy was copied from document, which belongs to origin and has not changed since.
bool is_current_copy(const ListedDocument* copy, const StoredFile& origin, const ListedDocument& document) {
  return copy != nullptr && std::ranges::count(copy->record.links, make_move_link(origin, document)) != 0;
}

bool is_amended(const ListedDocument& document) {
  return document.text_hash != document.record.text_hash;
}

bool have_equal_user_fields(const ListedDocument& left, const ListedDocument& right) {
  json::object left_fields = parse_metadata(left.metadata);
  json::object right_fields = parse_metadata(right.metadata);
  const auto is_subset = [](const json::object& fields, json::object& others) {
    return std::ranges::all_of(fields, [&](const auto& member) {
      return !is_user_field(member.key()) || others[member.key()] == member.value();
    });
  };
  return is_subset(left_fields, right_fields) && is_subset(right_fields, left_fields);
}

// Whether replacing discarded by kept, two documents of one move, loses a text other than copied_text_hash,
// or a value.
bool loses_changes(const ListedDocument& kept, const ListedDocument& discarded,
                   std::string_view copied_text_hash) {
  const json::object kept_fields = parse_metadata(kept.metadata);
  return (is_amended(discarded) && discarded.text_hash != copied_text_hash &&
          discarded.text_hash != kept.text_hash) ||
         std::ranges::any_of(parse_metadata(discarded.metadata), [&](const auto& member) {
           const json::value* value = kept_fields.if_contains(member.key());
           return is_user_field(member.key()) && value != nullptr && *value != member.value();
         });
}

// Whether copy has changed since a move wrote it, and origin lacks that change.
bool is_ahead_of_origin(const ListedDocument& copy, const ListedDocument& origin, const SourceFile& file) {
  const bool has_changed =
      copy.text_hash != copy.record.copied_text_hash ||
      hash_undeclared_fields(parse_metadata(copy.metadata), file) != copy.record.copied_fields_hash;
  return has_changed && loses_changes(origin, copy, copy.record.copied_text_hash);
}

// Whether other has each amendment and update of document, which file has declared.
bool has_all_changes(const ListedDocument* other, const ListedDocument& document, const SourceFile& file) {
  if (other == nullptr || document.has_mixed_metadata || document.has_wall_on_id ||
      (is_amended(document) && document.text_hash != other->text_hash)) {
    return false;
  }
  json::object declared = parse_metadata(file.converted_metadata);
  json::object other_fields = parse_metadata(other->metadata);
  return std::ranges::all_of(parse_metadata(document.metadata), [&](const auto& member) {
    return !is_user_field(member.key()) || declared[member.key()] == member.value() ||
           other_fields[member.key()] == member.value();
  });
}

// Whether an edit of file may keep a value of stored that a new document of file would lack.
bool has_values_to_keep(const StoredFile& stored, const SourceFile& file, const WallFields& wall_fields) {
  const json::object declared = parse_metadata(file.converted_metadata);
  return std::ranges::any_of(stored.documents, [&](const auto& entry) {
    return std::ranges::any_of(parse_metadata(entry.second.metadata), [&](const auto& member) {
      const json::value* value = declared.if_contains(member.key());
      return is_user_field(member.key()) &&
             (value == nullptr || (*value != member.value() &&
                                   (!wall_fields || wall_fields->contains(fold_field_name(member.key())))));
    });
  });
}

// Whether stored has changed since its last load, which declared the same metadata as file.
bool has_changed_since_load(const StoredFile& stored, const SourceFile& file) {
  return has_values_to_keep(stored, file, std::nullopt) ||
         std::ranges::any_of(stored.documents, [](const auto& entry) {
           return is_amended(entry.second) || entry.second.has_mixed_metadata;
         });
}

// What the plan concludes about one StoredFile.
struct StoredState {
  const StoredFile* stored = nullptr;
  const SourceFile* owner = nullptr;
  bool is_in_source = false;
  bool is_vacated = false;     // Its file is gone, or has other bytes.
  bool is_superseded = false;  // An earlier run has copied it to its new ID, and it has not changed since.
  std::vector<const SourceFile*> successors;  // The files that have moved from it.
  bool must_leave = false;                    // Another contract needs its ID.
  bool must_stay = false;

  bool has_moved() const { return is_superseded || !successors.empty(); }
};

struct FileState {
  const SourceFile* file = nullptr;
  StoredState* occupant = nullptr;  // What has its ID.
  bool has_stayed = false;          // The occupant is its own, and has its bytes.
  std::vector<StoredState*> origins;
  BySuffix<Predecessor> predecessors;
  std::string refusal;
  bool is_deferred = false;
};

class LoadPlanner {
 public:
  LoadPlanner(std::span<const SourceFile> files, const StoredFiles& stored_files, const LoadRules& rules)
      : rules_(rules) {
    for (const auto& [id, stored] : stored_files) {
      states_[id] = {.stored = &stored, .is_in_source = stored.is_in_source};
      if (stored.has_later_wall() && !get_stored_bytes(stored).empty()) {
        walled_files_[get_stored_bytes(stored)].push_back({&stored});
      }
      for (const auto& [suffix, document] : stored.documents) {
        if (document.has_later_wall && !document.record.attachment_digest.empty()) {
          walled_files_[document.record.attachment_digest].push_back({&stored, suffix});
        }
      }
      for (const MoveLink& link : stored.get_first_document().record.links) {
        copies_[link.origin_key].push_back(&stored);
      }
    }
    for (const SourceFile& file : files) {
      add_file(file);
    }
  }

  Result<LoadPlan> plan_steps() && {
    find_vacated_files();
    for (FileState& state : files_) {
      state.has_stayed ? find_unfinished_move(state) : find_origins(state);
    }
    DRIFTLESS_RETURN_IF_ERROR(ambiguous_edit_status_);
    std::ranges::for_each(files_, std::bind_front(&LoadPlanner::check_occupant, this));
    DRIFTLESS_RETURN_IF_ERROR(check_later_walls());
    std::ranges::for_each(files_, std::bind_front(&LoadPlanner::add_edited_walled_file, this));
    plan_.may_delete = rules_.is_sync && unidentified_file_ == nullptr;
    std::ranges::for_each(files_, std::bind_front(&LoadPlanner::plan_file, this));
    if (rules_.is_sync) {
      plan_deletes();
    }
    return std::move(plan_);
  }

 private:
  void add_file(const SourceFile& file) {
    const auto found = states_.find(file.id);
    StoredState* occupant = found == states_.end() ? nullptr : &found->second;
    const bool is_owner = occupant != nullptr && file.ownership == Ownership::kOwner;
    if (is_owner) {
      occupant->owner = &file;
      occupant->is_in_source |= rules_.is_sync && !file.is_skipped && !file.load_id.empty();
    }
    if (file.is_skipped) {
      return;
    }
    files_.push_back({.file = &file,
                      .occupant = occupant,
                      .has_stayed = is_owner && !file.bytes_digest.empty() &&
                                    file.bytes_digest == get_stored_bytes(*occupant->stored)});
    if (rules_.is_sync && file.bytes_digest.empty() && !is_owner && unidentified_file_ == nullptr) {
      unidentified_file_ = &file;
    }
    declared_metadata_.insert(file.converted_metadata);
    files_by_bytes_[file.bytes_digest].push_back(&file);
  }

  // A delayed run may store a temporary copy after another run has finished that move.
  bool is_outdated_temporary_copy(const StoredFile& stored) const {
    const auto files = files_by_bytes_.find(get_stored_bytes(stored));
    if (!is_temporary(stored) || files == files_by_bytes_.end() || files->second.size() != 1) {
      return false;
    }
    const auto replaces_copy = [&](const StoredFile* other) {
      return !is_temporary(*other) && !was_copied_from(stored, *other) &&
             std::ranges::all_of(stored.documents, [&](const auto& entry) {
               return has_all_changes(other->find_document(entry.first), entry.second,
                                      *files->second.front());
             });
    };
    return std::ranges::any_of(stored.get_first_document().record.links, [&](const MoveLink& link) {
      return std::ranges::any_of(list_copies(link.origin_key), replaces_copy);
    });
  }

  void find_vacated_files() {
    for (auto& [id, state] : states_) {
      const StoredFile& stored = *state.stored;
      const std::string& bytes_digest = get_stored_bytes(stored);
      state.is_vacated =
          state.is_in_source &&
          (state.owner == nullptr ? !stored.has_unlisted_file
                                  : !state.owner->bytes_digest.empty() && !bytes_digest.empty() &&
                                        state.owner->bytes_digest != bytes_digest);
      if (!state.is_vacated || bytes_digest.empty()) {
        continue;
      }
      const auto has_all_documents = [&](const StoredFile* copy) {
        return std::ranges::all_of(stored.documents, [&](const auto& entry) {
          return is_current_copy(copy->find_document(entry.first), stored, entry.second);
        });
      };
      const std::string& key = *vacated_keys_.insert(compute_file_key(stored)).first;
      state.is_superseded = rules_.is_sync && (std::ranges::any_of(list_copies(key), has_all_documents) ||
                                               is_outdated_temporary_copy(stored));
      if (!state.is_superseded) {
        vacated_files_[bytes_digest].push_back(&state);
      }
    }
  }

  std::span<const StoredFile* const> list_copies(const std::string& origin_key) const {
    const auto found = copies_.find(origin_key);
    return found == copies_.end() ? std::span<const StoredFile* const>() : found->second;
  }

  // Adds the document's links to the origins that are still stored, unless links has a newer one.
  void add_remaining_links(const ListedDocument& document, std::vector<MoveLink>& links) const {
    for (const MoveLink& link : document.record.links) {
      if (vacated_keys_.contains(link.origin_key) &&
          std::ranges::count(links, link.origin_key, &MoveLink::origin_key) == 0) {
        links.push_back(link);
      }
    }
  }

  std::vector<MoveLink> list_move_links(const StoredFile& origin, const ListedDocument& document) const {
    std::vector links{make_move_link(origin, document)};
    add_remaining_links(document, links);
    // See is_outdated_temporary_copy().
    if (is_temporary(origin) && !document.record.links.empty() &&
        !vacated_keys_.contains(document.record.links.front().origin_key)) {
      links.push_back(document.record.links.front());
    }
    return links;
  }

  std::vector<StoredState*> list_vacated_files(const SourceFile& file) const {
    const auto found = vacated_files_.find(file.bytes_digest);
    return found == vacated_files_.end() ? std::vector<StoredState*>() : found->second;
  }

  // The file has stayed. An earlier run may have copied its documents from an ID that it has not deleted, or
  // to one from which the file has returned.
  void find_unfinished_move(FileState& state) {
    const StoredFile& own = *state.occupant->stored;
    for (StoredState* other :
         rules_.is_sync ? list_vacated_files(*state.file) : std::vector<StoredState*>()) {
      if (was_copied_from(own, *other->stored) || was_copied_from(*other->stored, own)) {
        state.origins.push_back(other);
        other->successors.push_back(state.file);
      }
    }
    bool is_ambiguous = false;
    for (const StoredState* origin : state.origins) {
      const StoredFile& linked = *origin->stored;
      for (const auto& [suffix, document] : linked.documents) {
        const ListedDocument* own_document = own.find_document(suffix);
        Predecessor& chosen = state.predecessors.try_emplace(suffix, Predecessor{own_document}).first->second;
        std::ranges::copy(list_move_links(linked, document), std::back_inserter(chosen.links));
        if (own_document != nullptr) {
          chosen.versions.push_back(own_document);
        }
        if (!is_current_copy(own_document, linked, document)) {
          chosen.versions.push_back(&document);
        }
        // The copy of an unchanged document is at least as new as that document.
        const bool is_own_newer =
            own_document != nullptr &&
            (was_copied_from(own, linked)
                 ? is_current_copy(own_document, linked, document)
                 : !is_current_copy(&document, own, *own_document) &&
                       repeats_later_wall(own_document->metadata, document, rules_.wall_fields));
        if (is_own_newer) {
          continue;
        }
        if (own_document != nullptr && was_copied_from(own, linked) &&
            is_ahead_of_origin(*own_document, document, *state.file)) {
          if (loses_changes(*own_document, document, own_document->record.copied_text_hash) ||
              !repeats_later_wall(own_document->metadata, document, rules_.wall_fields)) {
            state.refusal = fmt::format(
                "the file has moved from {0} to {1}, and both documents have changed since then: make them "
                "equal, or run delete --filter document=ID for the outdated one",
                document.id, own_document->id);
          }
          continue;
        }
        if (chosen.document == own_document ||
            !repeats_later_wall(chosen.document->metadata, document, rules_.wall_fields)) {
          is_ambiguous |= chosen.document != own_document &&
                          !repeats_later_wall(document.metadata, *chosen.document, rules_.wall_fields);
          chosen.document = &document;
        }
      }
    }
    for (auto& [suffix, chosen] : state.predecessors) {
      if (const ListedDocument* own_document = own.find_document(suffix)) {
        add_remaining_links(*own_document, chosen.links);
      }
    }
    if (is_ambiguous) {
      refuse_ambiguous_move(state);
    }
  }

  // The file is new at its ID, or has other bytes than its document.
  void find_origins(FileState& state) {
    const SourceFile& file = *state.file;
    std::vector<StoredState*> origins = list_vacated_files(file);
    const auto has_other_declarations = [&](const StoredState* origin) {
      const auto is_declared_alike = [&](const StoredFile* stored) {
        return file.has_declarations_of(stored->get_first_document());
      };
      return !is_declared_alike(origin->stored) &&
             std::ranges::none_of(list_copies(compute_file_key(*origin->stored)), is_declared_alike);
    };
    // The text and the declarations suggest that the origin's own file was edited, and that this is a copy.
    const auto appears_edited = [&](const StoredState* origin) {
      return origin->owner != nullptr && origin->owner->resembles_stored_text &&
             origin->owner->has_declarations_of(origin->stored->get_first_document()) &&
             !origin->stored->has_later_wall() && has_other_declarations(origin);
    };
    // A renumbering looks the same if a column follows the row, so no update or amendment may depend on it.
    if (std::ranges::all_of(origins, has_other_declarations)) {
      for (const StoredState* origin : origins) {
        if (appears_edited(origin) && has_changed_since_load(*origin->stored, *origin->owner)) {
          refuse_ambiguous_edit(*origin, file);
        }
      }
    }
    std::erase_if(origins, appears_edited);
    if (origins.empty() || file.ownership == Ownership::kContested) {
      return;
    }
    if (!std::ranges::all_of(origins, has_other_declarations)) {
      origins.erase(std::remove_if(origins.begin(), origins.end(), has_other_declarations), origins.end());
    }
    // Equal files are linked to different origins.
    std::ranges::rotate(origins, origins.begin() + origins.front()->successors.size() % origins.size());
    for (StoredState* origin : origins) {
      origin->successors.push_back(&file);
    }
    if (!rules_.is_sync) {
      return;
    }
    state.origins = std::move(origins);
    plan_.moved_files.insert(&file);
    if (!merge_origins(state)) {
      state.predecessors.clear();
      if (!rules_.may_remove_walls) {
        refuse_ambiguous_move(state);
      }
    }
  }

  void refuse_ambiguous_edit(const StoredState& origin, const SourceFile& file) {
    ambiguous_edit_status_ = make_error(
        ErrorCode::kConflict,
        "nothing was loaded or deleted, because the updates or amendments of the document \"{0}\" may belong "
        "to {1}, which has most of its text, or to {2}, which has its bytes. If {1} is its new version, sync "
        "once without {2}. If it has moved to {2}, sync once without {1}",
        origin.stored->id, origin.owner->path, file.path);
  }

  // Sets the predecessors. Returns false if the origins differ in their metadata or their amendments.
  bool merge_origins(FileState& state) const {
    BySuffix<const StoredFile*> chosen_files;
    for (const StoredState* origin : state.origins) {
      for (const auto& [suffix, document] : origin->stored->documents) {
        const StoredFile*& chosen = chosen_files.try_emplace(suffix, origin->stored).first->second;
        const ListedDocument& chosen_document = *chosen->find_document(suffix);
        // A document that has changed since it was copied is newer than its copy, unless that has changed
        // too.
        if ((was_copied_from(*chosen, *origin->stored) &&
             is_ahead_of_origin(chosen_document, document, *state.file)) ||
            (was_copied_from(*origin->stored, *chosen) &&
             is_ahead_of_origin(document, chosen_document, *state.file))) {
          return false;
        }
        if (was_copied_from(*chosen, *origin->stored) &&
            repeats_later_wall(document.metadata, chosen_document, rules_.wall_fields)) {
          chosen = origin->stored;
        } else if (chosen != origin->stored &&
                   !(was_copied_from(*origin->stored, *chosen) &&
                     repeats_later_wall(chosen_document.metadata, document, rules_.wall_fields))) {
          if (!have_equal_user_fields(chosen_document, document) ||
              (chosen_document.has_wall_on_id && document.has_wall_on_id)) {
            return false;
          }
          if (chosen_document.text_hash != document.text_hash &&
              (is_amended(chosen_document) || is_amended(document)) &&
              !are_from_one_move(*chosen, *origin->stored)) {
            return false;
          }
          const bool is_only_amended =
              is_amended(document) && !is_amended(chosen_document) && !chosen_document.has_wall_on_id;
          chosen = document.has_wall_on_id || is_only_amended ? origin->stored : chosen;
        }
        if (document.has_mixed_metadata) {
          return false;
        }
      }
    }
    // A link supersedes its origin, which another file with these bytes may still need.
    const bool links_all_origins = files_by_bytes_.at(state.file->bytes_digest).size() == 1 &&
                                   state.origins.size() <= kMaxLinkedOriginCount;
    for (const auto& [suffix, stored] : chosen_files) {
      const ListedDocument* document = stored->find_document(suffix);
      Predecessor& predecessor = state.predecessors[suffix] = {document, list_move_links(*stored, *document)};
      for (const StoredState* origin : state.origins) {
        const ListedDocument* other = origin->stored->find_document(suffix);
        if (origin->stored != stored && other != nullptr &&
            (links_all_origins || are_from_one_move(*origin->stored, *stored))) {
          predecessor.links.push_back(make_move_link(*origin->stored, *other));
          predecessor.versions.push_back(other);
        }
      }
    }
    return true;
  }

  static void refuse_ambiguous_move(FileState& state) {
    constexpr size_t kMaxNamedIdCount = 3;
    std::set<std::string_view> ids;
    for (const StoredState* origin :
         std::span(state.origins).first(std::min(state.origins.size(), kMaxNamedIdCount))) {
      ids.insert(origin->stored->id);
    }
    state.refusal = fmt::format(
        "the file has moved from {}, whose passages differ in their metadata or in an amendment: make them "
        "equal, delete all but one, or pass --allow-wall-removal to store only the file and its declared "
        "metadata",
        fmt::join(ids, " or "));
  }

  // Decides whether the file amends what has its ID, waits until that has left, or is refused.
  void check_occupant(FileState& state) {
    StoredState* occupant = state.occupant;
    if (state.file->ownership == Ownership::kContested) {
      state.refusal = fmt::format(
          "the document \"{}\" belongs to another file of this load: give this one another ID, such as its "
          "path "
          "from the parent directory",
          state.file->id);
    }
    if (state.file->is_in_other_source) {
      state.refusal = fmt::format(
          "the document \"{}\" has a later wall and belongs to another source, whose sync would lose track "
          "of "
          "that wall: sync that source instead, or pass --amend once if this source replaces it",
          state.file->id);
    }
    if (occupant == nullptr || !occupant->is_vacated || !rules_.is_sync ||
        state.file->ownership == Ownership::kContested) {
      return;
    }
    const bool is_edit = occupant->owner == state.file && state.origins.empty();
    const bool has_later_wall = occupant->stored->has_later_wall();
    if (is_edit && !occupant->has_moved() && (unidentified_file_ == nullptr || !has_later_wall)) {
      if (!state.file->resembles_stored_text &&
          state.file->redeclares_updated_document(occupant->stored->get_first_document())) {
        state.refusal = fmt::format(
            "the file has another text and other metadata than the document \"{0}\", whose updates it would "
            "get. If it is that contract's new version, load it by itself without --sync. If it is another "
            "contract, run delete --filter document={0}",
            state.file->id);
      }
      return;
    }
    if (is_edit && occupant->has_moved() && has_later_wall) {
      state.refusal = fmt::format(
          "the document \"{0}\" has a later wall, and its bytes are now in another file. If this file is its "
          "new "
          "version, load it by itself with the wall's value. If it is another contract, run delete --filter "
          "document={0} once the other file is stored",
          state.file->id);
    } else if (is_edit && occupant->has_moved() && state.file->resembles_stored_text &&
               !rules_.may_remove_walls &&
               has_values_to_keep(*occupant->stored, *state.file, rules_.wall_fields)) {
      state.refusal = fmt::format(
          "the document \"{0}\" has metadata that this file does not declare, and its bytes are now in "
          "another "
          "file. If this file is its new version, load it by itself. If it is another contract, run delete "
          "--filter document={0} once the other file is stored",
          state.file->id);
    } else if (unidentified_file_ != nullptr) {
      state.refusal =
          fmt::format("not loaded, because its document may have moved to {}, which cannot be read",
                      unidentified_file_->path);
    }
    state.is_deferred = state.refusal.empty();
    occupant->must_leave |= state.is_deferred;
    occupant->must_stay |= !state.is_deferred;
    if (state.is_deferred) {
      deferred_files_.insert(state.file);
    }
  }

  // A later wall also covers the copies of the bytes with which this load amends its document, or which it
  // refuses as a likely edit. The copies of any other refused bytes wait for the decision on those.
  void add_edited_walled_file(const FileState& state) {
    if (state.occupant == nullptr || state.occupant->owner != state.file || state.has_stayed ||
        !state.origins.empty() || state.file->bytes_digest.empty() ||
        !state.occupant->stored->has_later_wall()) {
      return;
    }
    if (!state.occupant->has_moved() || state.file->resembles_stored_text) {
      walled_files_[state.file->bytes_digest].push_back({state.occupant->stored});
      for (const auto& [suffix, digest] : state.file->attachment_digests) {
        const ListedDocument* attachment = state.occupant->stored->find_document(suffix);
        if (attachment != nullptr && attachment->has_later_wall) {
          walled_files_[digest].push_back({state.occupant->stored, suffix});
        }
      }
    } else {
      undecided_files_[state.file->bytes_digest] = state.file;
    }
  }

  // Whether a wall field has a value that only a partial load has declared.
  bool has_undeclared_wall(const ListedDocument& document) {
    if (!rules_.is_sync || !rules_.keeps_walls() || !document.record.is_partial) {
      return false;
    }
    json::object fields = parse_metadata(select_wall_values(document.metadata, rules_.wall_fields));
    return std::ranges::none_of(declared_metadata_, [&](const std::string& metadata) {
      json::object declared = parse_metadata(metadata);
      return std::ranges::all_of(fields, [&](const auto& member) {
        return !is_user_field(member.key()) || declared[member.key()] == member.value();
      });
    });
  }

  bool has_lost_file(const StoredState& state, const std::string& suffix, const ListedDocument& document) {
    if (!state.is_in_source || (state.has_moved() && rules_.is_sync)) {
      return false;
    }
    if (state.is_vacated &&
        (state.owner == nullptr || state.has_moved() || vacated_files_.contains(state.owner->bytes_digest))) {
      return document.has_later_wall || has_undeclared_wall(document);
    }
    // An e-mail with other bytes may have the attachment under another name, which gets only the e-mail's
    // wall.
    const ListedDocument* mail = state.stored->find_document("");
    return !suffix.empty() && state.owner != nullptr && !state.owner->bytes_digest.empty() &&
           state.owner->bytes_digest != document.record.bytes_digest && document.has_later_wall &&
           (mail == nullptr || !repeats_later_wall(mail->metadata, document, rules_.wall_fields));
  }

  Status check_later_walls() {
    constexpr size_t kMaxNamedIdCount = 10;
    std::vector<std::string> lost_ids;
    for (const auto& [id, state] : states_) {
      for (const auto& [suffix, document] : state.stored->documents) {
        if (has_lost_file(state, suffix, document)) {
          lost_ids.push_back(document.id + (document.has_wall_on_id ? " (a wall names this ID)" : ""));
        }
      }
    }
    if (lost_ids.empty()) {
      return {};
    }
    const size_t named_count = std::min(lost_ids.size(), kMaxNamedIdCount);
    return make_error(ErrorCode::kConflict,
                      "nothing was loaded or deleted, because a renamed file would leave its wall: the file "
                      "of {}{} is gone, and "
                      "no load has declared that wall. Restore the file{}. If it was renamed and edited, "
                      "load the new file by "
                      "itself with the wall's value. Then, or if it is gone for good, run delete --filter "
                      "document=ID, or pass "
                      "--allow-wall-removal",
                      fmt::join(std::span(lost_ids).first(named_count), ", "),
                      lost_ids.size() == named_count
                          ? ""
                          : fmt::format(" and {} more documents", lost_ids.size() - named_count),
                      rules_.is_sync ? "" : ", or pass --sync if it has only moved");
  }

  bool is_file_current(const FileState& state) const {
    if (!state.has_stayed || !state.origins.empty()) {
      return false;
    }
    const BySuffix<ListedDocument>& documents = state.occupant->stored->documents;
    return documents.contains("") && std::ranges::all_of(documents, [&](const auto& entry) {
             return is_document_current(entry.second, *state.file, documents.size(), rules_);
           });
  }

  uint32_t get_initial_generation(const FileWrite& write) const {
    if (write.replaced != nullptr) {
      return write.replaced->get_first_document().record.generation;
    }
    return write.predecessors.empty() ? 0 : rules_.move_generation;
  }

  // Returns the first one with which no document is linked to the new one.
  uint32_t choose_generation(const std::string& id, const SourceFile& file, uint32_t generation) const {
    while (!list_copies(compute_file_key(id, file.bytes_digest, generation)).empty()) {
      ++generation;
    }
    return generation;
  }

  void add_walled_copies(const std::string& suffix, const std::string& digest, FileWrite& write) const {
    const auto found = walled_files_.find(digest);
    for (const WalledCopy& copy :
         found == walled_files_.end() ? std::span<const WalledCopy>() : found->second) {
      if (copy.stored != write.replaced) {
        write.walled_copies.push_back({copy.stored, copy.stored_suffix, suffix});
      }
    }
  }

  void plan_file(FileState& state) {
    const SourceFile& file = *state.file;
    if (const auto found = undecided_files_.find(file.bytes_digest);
        found != undecided_files_.end() && state.refusal.empty() && !state.is_deferred && !state.has_stayed &&
        state.origins.empty()) {
      state.refusal = fmt::format(
          "not loaded, because it is a copy of {}, which may be the new version of a document with a later "
          "wall",
          found->second->path);
    }
    if (!state.refusal.empty()) {
      plan_.refusals.push_back({&file, std::move(state.refusal)});
      return;
    }
    if (state.is_deferred) {
      plan_.deferred_files.push_back(&file);
      plan_temporary_move(state);
      return;
    }
    if (is_file_current(state)) {
      plan_.unchanged_count += state.occupant->stored->documents.size();
      return;
    }
    FileWrite write{.file = &file,
                    .id = file.id,
                    .replaced = state.occupant == nullptr ? nullptr : state.occupant->stored,
                    .predecessors = std::move(state.predecessors)};
    if (write.replaced != nullptr && (state.has_stayed || state.origins.empty())) {
      for (const auto& [suffix, document] : write.replaced->documents) {
        write.predecessors.try_emplace(suffix, Predecessor{&document, document.record.links});
      }
    }
    // The new generation of a file that has returned also outdates a delete that another run has planned.
    write.generation = get_initial_generation(write);
    if (!state.has_stayed || std::ranges::any_of(state.origins, [&](const StoredState* origin) {
          return !was_copied_from(*write.replaced, *origin->stored);
        })) {
      write.generation = choose_generation(file.id, file, write.generation);
    }
    add_write(std::move(write), /*has_new_bytes=*/!state.has_stayed && state.origins.empty());
  }

  void add_write(FileWrite write, bool has_new_bytes) {
    if (has_new_bytes) {
      add_walled_copies("", write.file->bytes_digest, write);
    }
    for (const auto& [suffix, digest] : write.file->attachment_digests) {
      if (has_new_bytes || !write.predecessors.contains(suffix)) {
        add_walled_copies(suffix, digest, write);
      }
    }
    written_files_.insert(write.file);
    plan_.writes.push_back(std::move(write));
  }

  // Files that have swapped their names, or a long chain of renumbered ones, wait for each other. Their
  // documents first move to IDs that no file has.
  void plan_temporary_move(FileState& state) {
    const auto is_deferred = [&](const SourceFile* file) { return deferred_files_.contains(file); };
    const auto has_wall_on_id = [](const auto& entry) { return entry.second.document->has_wall_on_id; };
    if (state.predecessors.empty() || std::ranges::none_of(state.origins, &StoredState::must_leave) ||
        std::ranges::none_of(state.occupant->successors, is_deferred) ||
        std::ranges::any_of(state.predecessors, has_wall_on_id)) {
      return;
    }
    // Each run chooses the same ID until the move is complete.
    const std::string id = fmt::format(
        "{}{:016x}", kTemporaryIdPrefix,
        hash_bytes(state.file->id, hash_bytes(state.predecessors.begin()->second.links.front().origin_key)));
    const auto found = states_.find(id);
    if (found != states_.end()) {
      found->second.must_stay = true;
    }
    FileWrite write{.file = state.file,
                    .id = id,
                    .is_temporary = true,
                    .replaced = found == states_.end() ? nullptr : found->second.stored,
                    .predecessors = std::move(state.predecessors)};
    write.generation = choose_generation(id, *state.file, get_initial_generation(write));
    add_write(std::move(write), /*has_new_bytes=*/false);
  }

  void plan_deletes() {
    struct Source {
      size_t document_count = 0;
      size_t absent_count = 0;
      std::vector<const StoredFile*> absent_files;
    };
    std::map<std::string, Source> sources;  // By load ID.
    std::set<std::string> moved_directories;
    size_t absent_count = 0;
    size_t moved_count = 0;
    const auto is_written = [&](const SourceFile* file) { return written_files_.contains(file); };
    for (const auto& [id, state] : states_) {
      const size_t document_count = state.stored->documents.size();
      Source& source = sources[state.stored->get_first_document().load_id];
      source.document_count += state.is_in_source ? document_count : 0;
      if (!state.is_vacated || state.must_stay || (state.owner != nullptr && !state.must_leave)) {
        continue;
      }
      if (!state.has_moved() && !state.must_leave) {
        source.absent_files.push_back(state.stored);
        source.absent_count += document_count;
        absent_count += document_count;
        continue;
      }
      moved_directories.insert(state.stored->empty_directory);
      moved_count += document_count;
      if (plan_.may_delete && std::ranges::all_of(state.successors, is_written)) {
        plan_.deletes.push_back({state.stored, state.successors});
      }
    }
    if (!plan_.may_delete) {
      if (absent_count + moved_count != 0) {
        plan_.withheld_delete_reasons.push_back(fmt::format(
            "{} documents were not deleted, because one may have moved to {}: make that file readable, or "
            "remove it from the source",
            absent_count + moved_count, unidentified_file_->path));
      }
      return;
    }
    std::map<std::string, std::vector<const StoredFile*>> absent_files;  // By their empty directory, or "".
    for (const auto& [load_id, source] : sources) {
      if (!rules_.confirms_deletes && source.absent_count > kMaxUnconfirmedDeleteCount &&
          source.absent_count * 100 > source.document_count * kMaxUnconfirmedDeletePercent) {
        plan_.withheld_delete_reasons.push_back(
            fmt::format("{} of the source's {} documents have no file, such as {}, and were not deleted: if "
                        "the source is "
                        "complete, pass --confirm",
                        source.absent_count, source.document_count, source.absent_files.front()->id));
        continue;
      }
      for (const StoredFile* stored : source.absent_files) {
        absent_files[stored->empty_directory].push_back(stored);
      }
    }
    for (const auto& [directory, stored_files] : absent_files) {
      if (rules_.confirms_deletes || directory.empty() || moved_directories.contains(directory)) {
        for (const StoredFile* stored : stored_files) {
          plan_.deletes.push_back({stored});
        }
      } else {
        plan_.withheld_delete_reasons.push_back(
            fmt::format("the directory {} exists but has no file of the source, so the documents of its {} "
                        "files were not "
                        "deleted: if they are gone for good, remove the directory or pass --confirm",
                        directory, stored_files.size()));
      }
    }
  }

  const LoadRules& rules_;
  std::map<std::string, StoredState> states_;  // By ID.
  std::vector<FileState> files_;               // Without the skipped ones.
  // Both by the digest of their bytes. The first omits the superseded ones.
  absl::flat_hash_map<std::string, std::vector<StoredState*>> vacated_files_;
  absl::flat_hash_map<std::string, std::vector<WalledCopy>> walled_files_;
  absl::flat_hash_map<std::string, std::vector<const StoredFile*>> copies_;  // By MoveLink::origin_key.
  absl::flat_hash_map<std::string, std::vector<const SourceFile*>> files_by_bytes_;  // By their digest.
  absl::flat_hash_map<std::string, const SourceFile*> undecided_files_;              // Likewise.
  absl::flat_hash_set<std::string> vacated_keys_;
  absl::flat_hash_set<std::string> declared_metadata_;
  absl::flat_hash_set<const SourceFile*> deferred_files_;
  absl::flat_hash_set<const SourceFile*> written_files_;
  // A new file that cannot be read. Any vacated document may have moved there.
  const SourceFile* unidentified_file_ = nullptr;
  Status ambiguous_edit_status_;
  LoadPlan plan_;
};

}  // namespace

Result<LoadPlan> plan_load(std::span<const SourceFile> files, const StoredFiles& stored_files,
                           const LoadRules& rules) {
  return LoadPlanner(files, stored_files, rules).plan_steps();
}

bool is_document_current(const ListedDocument& document, const SourceFile& file, size_t document_count,
                         const LoadRules& rules) {
  const LoadRecord& record = document.record;
  // The gateway keeps no metadata in which the passages differ, so a new reader cannot replace them.
  return rules.is_sync && record.bytes_digest == file.bytes_digest && file.has_declarations_of(document) &&
         record.document_count == document_count &&
         (file.load_id.empty() || document.load_id == file.load_id) &&
         ((record.reader_version >= rules.reader_version &&
           record.directory_hashes == file.directory_hashes &&
           (!document.has_delete_mark || file.load_id.empty())) ||
          document.has_mixed_metadata);
}

}  // namespace driftless
