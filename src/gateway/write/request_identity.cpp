#include "gateway/write/request_identity.h"

#include "common/hash.h"
#include "gateway/write/content_digest.h"

namespace driftless {

// The prefix keeps the IDs apart from those of earlier releases, whose records have another format.
RequestIdentity::RequestIdentity(const WriteOrigin& origin, std::string_view subject)
    : origin_(origin),
      digest_(origin.idempotency_key.empty()
                  ? generate_random_bytes(kRequestIdBytes)
                  : compute_sha256(fmt::format("line outcomes\n{}\n{}\n{}", origin.caller.key_name,
                                               origin.idempotency_key, subject))) {}

void RequestIdentity::add_line(std::string_view text, const PassageSyntax& syntax, std::string_view id) {
  if (origin_.idempotency_key.empty()) {
    return;
  }
  const auto parse_values = [&](const DateOrderRules& date_order) {
    PassageSyntax ordered_syntax = syntax;
    ordered_syntax.date_order = date_order;
    ordered_syntax.is_for_request_id = true;
    return (id.empty() ? parse_passage_line(text, ordered_syntax).map([](PassageLine line) {
             return std::move(line.passage);
           })
                       : parse_passage_body(id, text, ordered_syntax))
        .map([](Passage passage) { return std::move(passage.metadata); });
  };
  extend_digest(digest_,
                canonicalize_json(text) + describe_date_order_effect(origin_.date_order, parse_values));
}

std::string RequestIdentity::compute_request_id(size_t part_index) const {
  return compute_sha256(digest_ + std::to_string(part_index)).substr(0, kRequestIdBytes);
}

}  // namespace driftless
