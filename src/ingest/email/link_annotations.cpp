#include "ingest/email/link_annotations.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

bool starts_with_url(std::string_view text) {
  return starts_with_any(text, {"http://", "https://", "ftp://", "file:", "mailto:", "tel:", "sms:", "cid:"});
}

// Returns the size of what a mail program writes for a link or an image at the start of text, or else 0:
// "<https://example.com>", "( mailto:a@example.com )", "[image: Logo]" or "[1]".
size_t measure_link_annotation(std::string_view text) {
  constexpr size_t kMaxAnnotationBytes = 2048;
  const size_t bracket_index = std::string_view("<([").find(text.front());
  if (bracket_index == std::string_view::npos) {
    return 0;
  }
  std::string_view content = text.substr(1);
  consume_any_of(content, " \n");
  const bool has_prefix = starts_with_url(content) || starts_with_any(content, {"www.", "image:"});
  const bool is_reference =
      text.front() == '[' && !consume_digits(content, 3).empty() && content.starts_with(']');
  const size_t end = has_prefix || is_reference
                         ? text.substr(0, kMaxAnnotationBytes).find(">)]"[bracket_index])
                         : std::string_view::npos;
  return end == std::string_view::npos ? 0 : end + 1;
}

size_t measure_link(std::string_view text, bool accepts_bare_url) {
  return accepts_bare_url && starts_with_url(text) ? std::min(text.find_first_of(" \t\n"), text.size())
                                                   : measure_link_annotation(text);
}

// Returns link without its brackets, and without the punctuation of its sentence.
std::string_view get_link_content(std::string_view link) {
  link.remove_prefix(std::min(link.find_first_not_of("<([ \n"), link.size()));
  link = link.substr(0, link.find(kPhraseBarrier));
  return link.substr(0, link.find_last_not_of(">)] \n.,;:!?\"'") + 1);
}

// Returns the links of text as views of it. A bare URL ends before the punctuation of its sentence.
std::vector<std::string_view> list_links(std::string_view text, bool accepts_bare_urls) {
  std::vector<std::string_view> links;
  for (size_t offset = 0; offset < text.size();) {
    const bool follows_word = offset != 0 && absl::ascii_isalnum(text[offset - 1]);
    const std::string_view rest = text.substr(offset);
    const std::string_view link = rest.substr(0, measure_link(rest, accepts_bare_urls && !follows_word));
    const std::string_view content = get_link_content(link);
    const bool is_bare = content.data() == link.data();
    // Brackets may also enclose a sentence that starts with a URL.
    if (content.empty() || link.find("\n\n") != std::string_view::npos ||
        (content.find(' ') != std::string_view::npos && !content.starts_with("image:"))) {
      ++offset;
      continue;
    }
    // "tel:" alone labels a number.
    if (!is_bare || content.find(':') != std::string_view::npos) {
      links.push_back(is_bare ? content : link);
    }
    offset += link.size();
  }
  return links;
}

// Whether range has text on both sides in its paragraph, and starts no sentence.
bool interrupts_sentence(std::string_view text, const MarginRange& range) {
  constexpr size_t kContextBytes = 32;
  const size_t previous_end = text.substr(0, range.begin).find_last_not_of(" \n") + 1;
  size_t context_begin = previous_end - std::min(previous_end, kContextBytes);
  while (context_begin != 0 && (text[context_begin] & 0xC0) == 0x80) {
    --context_begin;
  }
  return previous_end != 0 && range.end < text.size() &&
         text.substr(previous_end, range.end - previous_end).find("\n\n") == std::string_view::npos &&
         classify_ending(text.substr(context_begin, previous_end - context_begin)) != Ending::kSentence;
}

}  // namespace

std::string remove_links(std::string_view text, bool removes_bare_urls) {
  std::string result;
  while (!text.empty()) {
    const size_t size = measure_link(text, removes_bare_urls);
    result += size == 0 ? text.front() : ' ';
    text.remove_prefix(std::max<size_t>(size, 1));
  }
  return result;
}

std::vector<MarginRange> find_skippable_links(std::string_view body,
                                              std::span<const std::string> alternatives) {
  absl::flat_hash_set<std::string_view> shown_contents;
  for (const std::string& alternative : alternatives) {
    for (const std::string_view link : list_links(alternative, /*accepts_bare_urls=*/true)) {
      shown_contents.insert(get_link_content(link));
    }
  }
  std::vector<MarginRange> ranges;
  for (const std::string_view link : list_links(body, /*accepts_bare_urls=*/!alternatives.empty())) {
    const std::string_view content = get_link_content(link);
    if (shown_contents.contains(content) || (alternatives.empty() && absl::ascii_isdigit(content.front()))) {
      continue;
    }
    const auto begin = static_cast<uint32_t>(link.data() - body.data());
    // Successive links share a range, because the offsets of a passage's margins must differ.
    if (ranges.empty() || ranges.back().end != begin) {
      ranges.push_back({begin, begin});
    }
    ranges.back().end = std::min(body.find_first_not_of(" \n", begin + link.size()), body.size());
  }
  std::erase_if(ranges, [&](const MarginRange& range) { return !interrupts_sentence(body, range); });
  return ranges;
}

}  // namespace driftless
