#include "gateway/documents/copy_conflicts.h"

#include "common/passages/attribute.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kMaxNamedFieldCount = 32;

std::string format_field(const std::string& field) {
  return abbreviate_text(get_field_name(field), 80);
}

}  // namespace

void CopyConflicts::add_missing_field(std::string_view relation, std::string_view stored_id,
                                      const std::string& field) {
  if (add_field(stored_id, field)) {
    field_message_ = fmt::format(
        "\"{0}\" may be {1} the document \"{2}\", and would not have its metadata.{3}, which a "
        "wall may depend on: to amend that document, load the file as \"{2}\"; to store a "
        "second document, pass --metadata {3}=VALUE",
        id_, relation, stored_id, format_field(field));
  }
}

void CopyConflicts::add_kept_field(std::string_view stored_id, const std::string& field,
                                   bool is_absent_from_stored) {
  if (add_field(stored_id, field)) {
    field_message_ = fmt::format(
        "\"{0}\" may be a copy of the document \"{1}\", but would keep its own metadata.{2}, "
        "which differs, and which a wall may depend on: load this file with --metadata {2}=VALUE",
        id_, stored_id, format_field(field));
  }
  // Removing the field with an update instead would expose the text that is still stored.
  if (is_absent_from_stored && delete_advice_.empty()) {
    delete_advice_ = fmt::format(
        "; to store it without metadata.{}, first delete the document \"{}\", and then load this file "
        "with all its fields",
        format_field(field), id_);
  }
}

void CopyConflicts::add_wall_status(const Status& status) {
  if (!status) {
    ++count_;
    if (wall_status_) {
      wall_status_ = status;
    }
  }
}

Status CopyConflicts::get_status() const {
  if (fields_.empty()) {
    return wall_status_;
  }
  std::string message = field_message_;
  if (fields_.size() > kMaxNamedFieldCount) {
    message += fmt::format(", and {} more fields", fields_.size() - kMaxNamedFieldCount);
  }
  return make_error(ErrorCode::kConflict, "{}{}{}", message, delete_advice_,
                    wall_status_ ? "" : "; also, " + wall_status_.error().message);
}

bool CopyConflicts::add_field(std::string_view stored_id, const std::string& field) {
  ++count_;
  const bool is_first = fields_.empty();
  if (fields_.insert(field).second && !is_first && fields_.size() <= kMaxNamedFieldCount) {
    field_message_ += fmt::format(", and --metadata {}=VALUE (see \"{}\")", format_field(field), stored_id);
  }
  return is_first;
}

}  // namespace driftless
