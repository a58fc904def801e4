#include "index/store/row_id.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace driftless {
namespace {

// What follows the stem of an ID.
class IdSuffix {
 public:
  explicit IdSuffix(const RowId& id)
      : size_(id.has_index()
                  ? std::to_chars(&bytes_[1], bytes_.data() + bytes_.size(), id.index).ptr - bytes_.data()
                  : 0) {}

  std::string_view view_text() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 11> bytes_{'#'};
  size_t size_;
};

}  // namespace

RowId RowId::parse(std::string_view id) {
  const std::optional<PassageLocation> location = parse_passage_id(id);
  return location ? RowId{location->document_id, static_cast<uint32_t>(location->index)} : RowId{id};
}

std::string RowId::format() const {
  return std::string(stem).append(IdSuffix(*this).view_text());
}

std::strong_ordering RowId::operator<=>(const RowId& other) const {
  const size_t common_size = std::min(stem.size(), other.stem.size());
  if (const auto order = stem.substr(0, common_size) <=> other.stem.substr(0, common_size);
      std::is_neq(order)) {
    return order;
  }
  // One stem is a prefix of the other. Its suffix is compared with all that follows in the other ID.
  const bool is_longer = stem.size() > other.stem.size();
  const IdSuffix short_suffix(is_longer ? other : *this);
  const std::string_view suffix = short_suffix.view_text();
  const std::string_view rest = (is_longer ? stem : other.stem).substr(common_size);
  std::strong_ordering order = suffix.substr(0, rest.size()) <=> rest;
  if (std::is_eq(order)) {
    order = suffix.substr(rest.size()) <=> IdSuffix(is_longer ? *this : other).view_text();
  }
  return is_longer ? 0 <=> order : order;
}

}  // namespace driftless
