#include "gateway/api/entity_tags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "replication/write_condition.h"

namespace driftless {
namespace {

constexpr absl::string_view kContentTagPrefix = "content-";
constexpr absl::string_view kSeparators = ", \t";

void add_tag(absl::string_view tag, const Caller& caller, proto::PassageMatcher& matcher) {
  const bool is_content_tag = absl::ConsumePrefix(&tag, kContentTagPrefix);
  std::string digest;
  if (const size_t separator = tag.find('-'); is_content_tag && separator != absl::string_view::npos) {
    digest = absl::HexStringToBytes(tag.substr(separator + 1));
    if (digest.size() != sizeof(ValueDigest) || encode_hex(digest) != tag.substr(separator + 1)) {
      return;
    }
    tag = tag.substr(0, separator);
  }
  uint64_t number = 0;
  if (!absl::SimpleAtoi(tag, &number) || std::to_string(number) != tag) {
    return;
  }
  if (!digest.empty()) {
    proto::ContentTag& content_tag = *matcher.add_content_tags();
    content_tag.set_hash(number);
    content_tag.set_digest(std::move(digest));
  } else if (is_content_tag) {
    matcher.add_content_hashes(number);
  } else if (caller.may_see_versions()) {
    matcher.add_versions(number);
  }
}

// Removes a quoted tag, or a version without quotes, from the start of list.
std::optional<absl::string_view> consume_tag(absl::string_view& list) {
  const bool is_quoted = absl::ConsumePrefix(&list, "\"");
  const absl::string_view tag =
      list.substr(0, is_quoted ? list.find('"') : list.find_first_not_of("0123456789"));
  list.remove_prefix(tag.size());
  const bool is_complete = is_quoted ? absl::ConsumePrefix(&list, "\"") : !tag.empty();
  return is_complete && (list.empty() || absl::StrContains(kSeparators, list.front())) ? std::optional(tag)
                                                                                       : std::nullopt;
}

// Returns false if list is malformed or has no tag.
bool add_tag_list(absl::string_view list, bool matches_weak_tags, const Caller& caller,
                  proto::PassageMatcher& matcher) {
  if (list == "*") {
    matcher.set_matches_any(true);
    return true;
  }
  const auto skip_separators = [&] {
    list.remove_prefix(std::min(list.find_first_not_of(kSeparators), list.size()));
  };
  skip_separators();
  do {
    const bool is_weak = absl::ConsumePrefix(&list, "W/");
    const std::optional<absl::string_view> tag = consume_tag(list);
    if (!tag) {
      return false;
    }
    if (!is_weak || matches_weak_tags) {
      add_tag(*tag, caller, matcher);
    }
    skip_separators();
  } while (!list.empty());
  return true;
}

}  // namespace

std::string compute_content_tag(std::string_view text, std::string_view metadata) {
  return fmt::format(
      "{}{}-{}", std::string(kContentTagPrefix), compute_content_hash(hash_bytes(text), metadata),
      encode_hex(compute_content_digest(compute_value_digest(remove_margins(text)), metadata)));
}

std::string format_entity_tag(const Caller& caller, Version version, std::string_view content_tag) {
  return caller.may_see_versions() ? fmt::format("\"{}\"", version) : fmt::format("\"{}\"", content_tag);
}

Result<proto::WriteCondition> parse_write_condition(const HttpRequest& request, const Caller& caller) {
  proto::WriteCondition condition;
  for (const auto& [name, value] : request.headers) {
    const bool is_negated = absl::EqualsIgnoreCase(name, "If-None-Match");
    if ((is_negated || absl::EqualsIgnoreCase(name, "If-Match")) &&
        !add_tag_list(value, is_negated, caller,
                      is_negated ? *condition.mutable_if_none_match() : *condition.mutable_if_match())) {
      return make_error(ErrorCode::kInvalidArgument,
                        R"({} is '{}': expected * or a list of entity tags, such as "7")", name,
                        abbreviate_text(value, 80));
    }
  }
  return condition;
}

Status refuse_write_condition(const ApiRequest& request) {
  return parse_write_condition(request.http, request.caller)
      .and_then([](const proto::WriteCondition& condition) -> Status {
        if (condition.has_if_match() || condition.has_if_none_match()) {
          return make_error(ErrorCode::kInvalidArgument,
                            "If-Match and If-None-Match apply only to the put or delete of one passage");
        }
        return {};
      });
}

}  // namespace driftless
