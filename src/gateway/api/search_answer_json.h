// The JSON form of the answer to a search.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <string>

#include "search/search_types.h"

namespace driftless {

// The members of a hit that a reply has.
class HitFields {
 public:
  enum Field : uint8_t {
    kId,
    kDistance,
    kScore,
    kRerankScore,
    kVersion,
    kCopyCount,
    kGroupIndex,
    kText,
    kPage,
    kClause,
    kMetadata,
  };

  // Parses the request's member "fields". Without it, a hit has all.
  [[nodiscard]] static Result<HitFields> parse(const boost::json::value& names);

  bool has_field(Field field) const { return (mask_ >> field & 1) != 0; }

 private:
  uint16_t mask_ = UINT16_MAX;
};

struct AnswerFormat {
  HitFields fields;
  bool shows_versions = true;
  Duration elapsed{};
  std::span<const std::string> highlights;  // Empty, or a JSON member for each hit.
};

// Fails if memory cannot grow by the size of the result.
[[nodiscard]] Result<std::string> format_search_answer(const SearchAnswer& answer, const AnswerFormat& format,
                                                       MemoryReservation& memory);

}  // namespace driftless
