#include "cli/passages/lost_file_check.h"

#include <fmt/ranges.h>

#include "cli/passages/file_digest.h"
#include "schema/document_source.h"

namespace driftless {

void LostFileCheck::add_document(const StoredFile& document, bool has_file) {
  has_moved_by_digest_.try_emplace(std::string(get_bytes_digest(document.digest)));
  documents_[document.id] = {.stored = document, .has_file = has_file};
}

template <typename Visitor>
void LostFileCheck::visit_documents(const std::string& id, Visitor visit) {
  if (const auto found = documents_.find(id); found != documents_.end()) {
    visit(found->second);
  }
  const std::string prefix = id + '/';
  for (auto entry = documents_.lower_bound(prefix);
       entry != documents_.end() && entry->first.starts_with(prefix); ++entry) {
    visit(entry->second);
  }
}

void LostFileCheck::add_file(const FileSurvey& file) {
  const std::string_view bytes_digest = get_bytes_digest(file.content_digest);
  bool has_stored_bytes = file.has_stored_bytes;
  visit_documents(file.id, [&](Document& document) {
    const bool is_attachment = document.stored.id != file.id;
    if (is_attachment && document.stored.digest.ends_with(format_stored_digest("", 1))) {
      return;  // The only document of another file, whose declared ID starts with this one.
    }
    document.has_same_bytes |=
        !bytes_digest.empty() && get_bytes_digest(document.stored.digest) == bytes_digest;
    // An e-mail with other bytes may lack the attachment, or have it under another name.
    document.has_file =
        document.has_same_bytes || (!file.has_other_origin && (!is_attachment || bytes_digest.empty()));
    has_stored_bytes |= document.has_same_bytes;
  });
  if (const auto entry = has_moved_by_digest_.find(bytes_digest);
      entry != has_moved_by_digest_.end() && !has_stored_bytes && !bytes_digest.empty()) {
    entry->second = true;
  }
}

void LostFileCheck::add_skipped_file(const std::string& id) {
  visit_documents(id, [](Document& document) { document.has_file = document.has_same_bytes = true; });
}

bool LostFileCheck::has_stayed(const std::string& id) {
  bool has_document = false;
  bool has_moved = false;
  visit_documents(id, [&](const Document& document) {
    has_document = true;
    has_moved |= !document.has_same_bytes &&
                 has_moved_by_digest_.find(get_bytes_digest(document.stored.digest))->second;
  });
  return has_document && !has_moved;
}

Status LostFileCheck::check_documents() const {
  constexpr size_t kMaxNamedIdCount = 10;
  std::vector<std::string> lost_ids;
  for (const auto& [id, document] : documents_) {
    const bool has_moved = has_moved_by_digest_.find(get_bytes_digest(document.stored.digest))->second;
    const bool can_follow_file = is_sync_ && !document.stored.has_wall_on_id;
    if (!document.has_same_bytes && !(has_moved ? can_follow_file : document.has_file)) {
      lost_ids.push_back(document.stored.has_wall_on_id ? id + " (a wall names this ID)" : id);
    }
  }
  if (lost_ids.empty()) {
    return {};
  }
  const size_t named_count = std::min(lost_ids.size(), kMaxNamedIdCount);
  return make_error(ErrorCode::kConflict,
                    "nothing was loaded or deleted, because a renamed file would leave its wall: the file of "
                    "{}{} is gone, and no "
                    "load has declared that wall. Restore the file{}. If it is gone for good, or its new "
                    "name is behind the "
                    "wall too, run delete --filter document=ID first, or pass --allow-wall-removal",
                    fmt::join(std::span(lost_ids).first(named_count), ", "),
                    lost_ids.size() == named_count
                        ? ""
                        : fmt::format(" and {} more documents", lost_ids.size() - named_count),
                    is_sync_ ? "" : ", or pass --sync if it has only moved");
}

}  // namespace driftless
