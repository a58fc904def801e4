#include "ingest/email/charsets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmime/gmime.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

using GlibText = std::unique_ptr<char, decltype(&g_free)>;

// Returns the lowercase name that iconv has for the charset with its extensions.
std::string get_extended_charset(const std::string& label) {
  static constexpr auto kExtensions =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"iso-8859-1", "windows-1252"},
                                                                    {"latin1", "windows-1252"},
                                                                    {"iso-8859-9", "windows-1254"},
                                                                    {"latin5", "windows-1254"},
                                                                    {"iso-8859-11", "cp874"},
                                                                    {"tis-620", "cp874"},
                                                                    {"iso-8859-8-i", "iso-8859-8"},
                                                                    {"shift-jis", "cp932"},
                                                                    {"x-sjis", "cp932"},
                                                                    {"sjis", "cp932"},
                                                                    {"euc-jp", "euc-jp-ms"},
                                                                    {"euc-kr", "cp949"},
                                                                    {"ks-c-5601-1987", "cp949"},
                                                                    {"gb2312", "gb18030"},
                                                                    {"gbk", "gb18030"},
                                                                    {"utf-8", "utf-8"}});
  for (const std::string& name : {label, std::string(g_mime_charset_canon_name(label.c_str()))}) {
    const std::string key = absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_", "-"}});
    for (const auto& [narrow_name, extended_name] : kExtensions) {
      if (key == narrow_name) {
        return std::string(extended_name);
      }
    }
  }
  return absl::AsciiStrToLower(g_mime_charset_iconv_name(label.c_str()));
}

std::optional<std::string> convert_to_utf8(std::string_view bytes, const char* charset) {
  gsize size = 0;
  const GlibText text(g_convert(bytes.data(), std::ssize(bytes), "UTF-8", charset, nullptr, &size, nullptr),
                      g_free);
  return text ? std::optional(std::string(text.get(), size)) : std::nullopt;
}

// "=?label?encoding?payload?=" of RFC 2047.
struct EncodedWord {
  std::string label;  // In lowercase, without a language.
  bool is_base64 = false;
  std::string payload;
};

// Leaves text unchanged unless it starts with an encoded word.
std::optional<EncodedWord> consume_encoded_word(std::string_view& text) {
  constexpr size_t kMaxLabelBytes = 40;
  const size_t label_end =
      text.starts_with("=?") ? text.substr(0, kMaxLabelBytes + 2).find('?', 2) : std::string_view::npos;
  if (label_end == std::string_view::npos || label_end == 2 ||
      !starts_with_any(text.substr(label_end), {"?B?", "?b?", "?Q?", "?q?"})) {
    return std::nullopt;
  }
  const size_t payload_begin = label_end + 3;
  const size_t payload_end = text.find('?', payload_begin);
  if (payload_end == std::string_view::npos || !text.substr(payload_end).starts_with("?=")) {
    return std::nullopt;
  }
  const std::string_view label = text.substr(2, label_end - 2);
  EncodedWord word{absl::AsciiStrToLower(std::string(label.substr(0, label.find('*')))),
                   absl::ascii_tolower(text[label_end + 1]) == 'b',
                   std::string(text.substr(payload_begin, payload_end - payload_begin))};
  text.remove_prefix(payload_end + 2);
  return word;
}

// Joins the adjacent words of one label and encoding, because a character may span two of them.
std::optional<EncodedWord> consume_adjacent_words(std::string_view& text) {
  std::optional<EncodedWord> word = consume_encoded_word(text);
  while (word) {
    std::string_view rest = text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
    const std::optional<EncodedWord> next = consume_encoded_word(rest);
    if (!next || next->label != word->label || next->is_base64 != word->is_base64) {
      break;
    }
    word->payload += next->payload;
    text = rest;
  }
  return word;
}

std::string decode_payload(const EncodedWord& word) {
  if (word.is_base64) {
    std::string bytes = word.payload + "==";  // The payload may lack its padding.
    gsize size = 0;
    g_base64_decode_inplace(bytes.data(), &size);
    return bytes.substr(0, size);
  }
  std::string bytes;
  const std::string& payload = word.payload;
  for (size_t index = 0; index < payload.size(); ++index) {
    if (payload[index] == '=' && index + 2 < payload.size() && absl::ascii_isxdigit(payload[index + 1]) &&
        absl::ascii_isxdigit(payload[index + 2])) {
      bytes += static_cast<char>(16 * g_ascii_xdigit_value(payload[index + 1]) +
                                 g_ascii_xdigit_value(payload[index + 2]));
      index += 2;
    } else {
      bytes += payload[index] == '_' ? ' ' : payload[index];
    }
  }
  return bytes;
}

// Returns word in UTF-8 if convert_charset() decodes it, and otherwise leaves the invalid bytes to GMime.
// The result has the Q encoding, because GMime stops at the first padding of adjacent base64 words.
std::string transcode_word(const EncodedWord& word) {
  const std::string bytes = decode_payload(word);
  const std::optional<std::string> text = convert_charset(bytes, word.label.c_str());
  const bool is_converted = text && *text != bytes;
  std::string result = "=?" + (is_converted ? "utf-8" : get_extended_charset(word.label)) + "?Q?";
  for (const char byte : is_converted ? *text : bytes) {
    result += fmt::format("={:02X}", static_cast<uint8_t>(byte));
  }
  return result + "?=";
}

}  // namespace

void initialize_gmime() {
  static std::once_flag initialization;
  std::call_once(initialization, g_mime_init);
}

std::optional<std::string> convert_charset(std::string bytes, const char* label) {
  initialize_gmime();
  const std::string name = get_extended_charset(label);
  if (name == "us-ascii" || name.find("unknown") != std::string::npos) {
    return bytes;
  }
  std::optional<std::string> text = convert_to_utf8(bytes, name.c_str());
  const std::string narrow_name = absl::AsciiStrToLower(g_mime_charset_iconv_name(label));
  if (text && name == "cp932" && narrow_name != name) {
    absl::StrReplaceAll({{"\\", "¥"}}, &*text);  // Shift JIS has the yen sign at this code.
  }
  // An extension may lack a character, as GB 18030 lacks the euro sign of GBK.
  if (!text && narrow_name != name) {
    text = convert_to_utf8(bytes, narrow_name.c_str());
  }
  if (!text && name == "iso-2022-jp") {
    // JIS X 0213 has the characters that Windows adds to JIS X 0208, at the same codes.
    text = convert_to_utf8(absl::StrReplaceAll(bytes, {{"\x1B$B", "\x1B$(Q"}}), "ISO-2022-JP-3");
  }
  return text;
}

std::string convert_html_charset(std::string bytes) {
  constexpr size_t kMaxHeadBytes = 8192;
  std::string label;
  if (starts_with_any(bytes, {"\xFF\xFE", "\xFE\xFF"})) {
    label = "utf-16";
  } else if (!is_valid_utf8(bytes) || bytes.find("\x1B$") != std::string::npos) {
    const std::string head = absl::AsciiStrToLower(bytes.substr(0, kMaxHeadBytes));
    constexpr std::string_view kAttribute = "charset=";
    if (const size_t offset = head.find(kAttribute, head.find("<meta")); offset != std::string::npos) {
      std::string_view value = std::string_view(head).substr(offset + kAttribute.size());
      consume_any_of(value, "\"'");
      label = value.substr(0, value.find_first_of("\"'>/; \r\n"));
    }
  }
  return label.empty() ? bytes : convert_charset(bytes, label.c_str()).value_or(bytes);
}

std::string decode_header_value(std::string_view raw_value) {
  const GlibText unfolded(g_mime_utils_header_unfold(std::string(raw_value).c_str()), g_free);
  std::string value;
  std::string_view rest = unfolded.get();
  for (size_t offset = rest.find("=?"); offset != std::string_view::npos; offset = rest.find("=?")) {
    value += rest.substr(0, offset);
    rest.remove_prefix(offset);
    if (const std::optional<EncodedWord> word = consume_adjacent_words(rest)) {
      value += transcode_word(*word);
    } else {
      value += "=?";
      rest.remove_prefix(2);
    }
  }
  value += rest;
  return GlibText(g_mime_utils_header_decode_text(nullptr, value.c_str()), g_free).get();
}

}  // namespace driftless
