// The part of a filter that a caller's walls impose. src/access implements it, and the index evaluates it.
#pragma once

#include <span>
#include <string_view>

#include "common/result.h"
#include "schema/attribute.h"

namespace driftless {

struct Filter;

// Immutable.
class Restriction {
 public:
  enum class Effect { kNone, kDependsOnPassage, kHides };

  virtual ~Restriction() = default;

  virtual bool admits_passage(std::span<const FieldAttributes> fields) const = 0;

  // The other methods let an index avoid admits_passage(). Unless depends_on_every_passage(), a passage is
  // admitted if each of its attributes in get_fields() has Effect::kNone.
  virtual bool depends_on_every_passage() const = 0;
  virtual std::span<const AttributeInterval* const> get_fields() const = 0;
  virtual Effect find_effect(size_t field_index, std::string_view attribute) const = 0;
};

// A filter's text may begin with a restriction line: this character, the source's own text, and a line feed.
inline constexpr char kRestrictionMark = '@';

// Removes that line from text, and returns it whole. Returns an empty view if there is none.
inline std::string_view detach_restriction_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.starts_with(kRestrictionMark) ? text.find('\n') + 1 : 0);
  text.remove_prefix(line.size());
  return line;
}

// Thread-safe.
class RestrictionSource {
 public:
  virtual ~RestrictionSource() = default;

  // Whether add_restriction() would return within microseconds. Otherwise it may block.
  virtual bool is_ready(std::string_view line) const = 0;
  // Adds the conditions for which line stands.
  [[nodiscard]] virtual Status add_restriction(std::string_view line, Filter& filter) const = 0;
};

}  // namespace driftless
