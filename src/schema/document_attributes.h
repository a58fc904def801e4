// Gives the field `document` one meaning in every request: for a passage ID#N, it is the ID, whatever a put
// has stored in that field. A wall tests the stored value, and also the ID where that hides more.
//
// Where the two values differ, the passage has the attributes of both, each behind a prefix for its origin.
// An attachment also has the IDs of its e-mails behind kStoredDocumentPrefix, so that only walls test them.
#pragma once

#include "schema/attribute.h"

namespace driftless {

// Both sort below every AttributeType.
inline constexpr char kDocumentIdPrefix = '0';
inline constexpr char kStoredDocumentPrefix = '1';

// extract_attributes for a stored passage.
std::vector<FieldAttributes> extract_passage_attributes(std::string_view passage_id,
                                                        std::string_view metadata);

// Whether two passages with equal metadata have equal attributes.
bool have_same_document(std::string_view first_id, std::string_view second_id);

// Which of the two values a condition tests where they differ.
enum class DocumentValues { kId, kStored, kBoth };

// Returns the intervals that a condition on `fields` has to test for the values in `intervals`.
std::vector<AttributeInterval> add_document_intervals(const AttributeInterval& fields,
                                                      std::vector<AttributeInterval> intervals,
                                                      DocumentValues values);

}  // namespace driftless
