#include "ingest/email/charsets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gmime/gmime.h>

#include <algorithm>
#include <array>
#include <memory>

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

}  // namespace

std::optional<std::string> convert_charset(std::string bytes, const char* label) {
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

std::string decode_header_value(std::string_view raw_value) {
  constexpr size_t kMaxLabelBytes = 40;
  std::string value;
  for (size_t offset = raw_value.find("=?"); offset != std::string_view::npos;
       offset = raw_value.find("=?")) {
    value += raw_value.substr(0, offset + 2);
    raw_value.remove_prefix(offset + 2);
    const size_t size = raw_value.substr(0, kMaxLabelBytes).find('?');
    // "=?" also occurs at the end of an encoded word, after base64's padding.
    if (size != std::string_view::npos && size > 1 && absl::ascii_isalpha(raw_value.front())) {
      value += get_extended_charset(std::string(raw_value.substr(0, size)));
      raw_value.remove_prefix(size);
    }
  }
  value += raw_value;
  const GlibText unfolded(g_mime_utils_header_unfold(value.c_str()), g_free);
  // GMime decodes adjacent words as one, and stops at the first padding. The readers drop a soft hyphen.
  value.clear();
  std::string_view rest = unfolded.get();
  for (size_t offset = rest.find("=?="); offset != std::string_view::npos; offset = rest.find("=?=")) {
    value += rest.substr(0, offset + 3);
    rest.remove_prefix(offset + 3);
    if (const size_t gap = std::min(rest.find_first_not_of(" \t"), rest.size());
        rest.substr(gap).starts_with("=?")) {
      value += "\u00AD";
      rest.remove_prefix(gap);
    }
  }
  value += rest;
  return GlibText(g_mime_utils_header_decode_text(nullptr, value.c_str()), g_free).get();
}

}  // namespace driftless
