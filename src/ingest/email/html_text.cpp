#include "ingest/email/html_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <libxml/HTMLparser.h>
#include <libxml/parserInternals.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <mutex>

#include "common/text.h"
#include "ingest/code_points.h"
#include "ingest/docx/number_format.h"
#include "ingest/email/css_cascade.h"
#include "ingest/email/html_entities.h"
#include "ingest/email/media_queries.h"
#include "ingest/file_limits.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

bool is_any_of(std::string_view name, Words names) {
  return std::ranges::count(names, name) != 0;
}

bool is_block(std::string_view name) {
  return is_any_of(
      name, {"address", "article", "aside",  "blockquote", "body",   "caption",   "center",   "dd",
             "details", "dialog",  "dir",    "div",        "dl",     "dt",        "fieldset", "figcaption",
             "figure",  "footer",  "form",   "h1",         "h2",     "h3",        "h4",       "h5",
             "h6",      "header",  "hgroup", "hr",         "legend", "li",        "listing",  "main",
             "menu",    "nav",     "ol",     "option",     "p",      "plaintext", "pre",      "search",
             "section", "summary", "table",  "textarea",   "ul",     "xmp"});
}

// attributes has names and values in turn, and ends with null.
std::string_view find_attribute(const xmlChar** attributes, std::string_view name) {
  for (; attributes != nullptr && attributes[0] != nullptr; attributes += 2) {
    if (name == reinterpret_cast<const char*>(attributes[0]) && attributes[1] != nullptr) {
      return reinterpret_cast<const char*>(attributes[1]);
    }
  }
  return "";
}

// Returns the size of the start tag with which html begins, and of a script or style sheet that it opens.
size_t measure_start_tag(std::string_view html) {
  size_t offset = html.find_first_of("=>");
  while (offset != std::string_view::npos && html[offset] == '=') {
    offset = html.find_first_not_of(" \t\r\n", offset + 1);
    if (offset != std::string_view::npos && (html[offset] == '"' || html[offset] == '\'')) {
      offset = html.find(html[offset], offset + 1);
    }
    offset = html.find_first_of("=>", offset);
  }
  const absl::string_view tag(html.data(), html.size());
  if (absl::StartsWithIgnoreCase(tag, "<script") || absl::StartsWithIgnoreCase(tag, "<style")) {
    offset = html.find("</", offset);
  }
  return std::min(offset, html.size());
}

// Returns the offset of the first "<!" outside a tag.
size_t find_comment(std::string_view html) {
  for (size_t offset = html.find('<'); offset < html.size(); offset = html.find('<', offset)) {
    const std::string_view rest = html.substr(offset);
    if (rest.starts_with("<!")) {
      return offset;
    }
    offset += rest.size() > 1 && absl::ascii_isalpha(rest[1]) ? measure_start_tag(rest) : 1;
  }
  return std::string_view::npos;
}

// Removes what browsers take for a comment and libxml2 does not, such as "<![endif]>" and "<!-->".
std::string remove_irregular_comments(std::string_view html, TextBuilder& builder) {
  std::string result;
  for (size_t offset = find_comment(html); offset != std::string_view::npos; offset = find_comment(html)) {
    result += html.substr(0, offset);
    html.remove_prefix(offset);
    const bool is_regular = html.starts_with("<!--") && !starts_with_any(html, {"<!-->", "<!--->"});
    const std::string_view end = is_regular ? "-->" : ">";
    const size_t size =
        std::min(html.find(end), html.size() - std::min(html.size(), end.size())) + end.size();
    if (is_regular) {
      result += html.substr(0, size);
    } else if (!absl::StartsWithIgnoreCase({html.data(), html.size()}, "<!doctype")) {
      builder.add_omitted_text(html.substr(0, size));
    }
    html.remove_prefix(std::min(size, html.size()));
  }
  return result.append(html);
}

// What an element's content inherits.
struct HtmlStyle {
  bool is_invisible = false;
  bool is_struck = false;
  bool is_superscript = false;
  bool is_subscript = false;
  size_t list_index = 0;  // In styles, of the innermost list.
  std::string_view list_format = "none";
  int next_number = 1;
  bool has_sup_element = false;  // Release 0.3.0 knew no other superscript.
  CssCascade::MatchStates match_states;
  bool is_for_screen = true;  // Of a style sheet.
  // These are not inherited.
  CssStyle css;
  std::string name;
};

// The parser reports the end of every element whose start it has reported.
struct HtmlHandler {
  void start_element(std::string_view name, const xmlChar** attributes) {
    if (styles.size() > kMaxElementDepth) {
      is_too_deep = true;
      xmlStopParser(parser);
    }
    flush_text();
    HtmlStyle& style = styles.emplace_back(HtmlStyle(styles.back()));
    const std::string_view css = find_attribute(attributes, "style");
    style.is_invisible |= is_any_of(name, {"style", "script", "title"});
    match_implied_elements(name, style);
    const bool is_flex_item = style.css.has_block_children;
    style.name = name;
    style.css = cascade.match_element(
        {name, find_attribute(attributes, "id"), find_attribute(attributes, "class"), css},
        style.match_states);
    style.css.is_block |= is_flex_item;
    const bool is_inline = !style.css.is_block && !is_block(name) &&
                           !is_any_of(name, {"html", "thead", "tbody", "tfoot", "tr", "td", "th"});
    style.is_struck |= is_any_of(name, {"s", "strike", "del"}) || style.css.is_struck;
    style.has_sup_element |= name == "sup";
    style.is_superscript |= name == "sup" || (is_inline && style.css.is_superscript);
    style.is_subscript |= name == "sub" || (is_inline && style.css.is_subscript);
    if (name == "style") {
      style.is_for_screen = matches_desktop_screen(find_attribute(attributes, "media"));
    }
    if (style.css.is_block) {
      builder.end_word();
    }
    if (name == "br") {
      builder.start_line();
    } else if (name == "tr") {
      ++row_depth;
      builder.start_row();
    } else if (is_block(name)) {
      builder.start_paragraph();
    }
    if (name == "ol" || name == "ul") {
      style.list_index = styles.size() - 1;
      style.list_format = name == "ol" ? get_list_format(find_attribute(attributes, "type"), css) : "none";
      style.next_number = parse_item_number(find_attribute(attributes, "start"), 1);
    } else if (HtmlStyle& list = styles[style.list_index];
               name == "li" && list.list_format != "none" && !style.is_invisible) {
      const int number = parse_item_number(find_attribute(attributes, "value"), list.next_number);
      list.next_number = number + 1;
      label = format_list_number(number, list.list_format) + ". ";
      if (labels != nullptr) {
        labels->insert(label);
      }
    }
  }

  // Browsers insert the <tbody> and <tr> that a table omits, and libxml2 does not. style is still the
  // parent's.
  void match_implied_elements(std::string_view name, HtmlStyle& style) const {
    const bool is_cell = name == "td" || name == "th";
    if (style.name == "table" && (is_cell || name == "tr")) {
      cascade.match_element({.name = "tbody"}, style.match_states);
    }
    if (is_cell && is_any_of(style.name, {"table", "thead", "tbody", "tfoot"})) {
      cascade.match_element({.name = "tr"}, style.match_states);
    }
  }

  static std::string_view get_list_format(std::string_view type, std::string_view css) {
    const auto has_value = [&](std::string_view value) {
      return css.find("list-style") != std::string_view::npos && css.find(value) != std::string_view::npos;
    };
    if (type == "a" || has_value("lower-alpha") || has_value("lower-latin")) {
      return "lowerLetter";
    }
    if (type == "A" || has_value("upper-alpha") || has_value("upper-latin")) {
      return "upperLetter";
    }
    if (type == "i" || has_value("lower-roman")) {
      return "lowerRoman";
    }
    return type == "I" || has_value("upper-roman") ? "upperRoman" : has_value("none") ? "none" : "decimal";
  }

  static int parse_item_number(std::string_view text, int default_number) {
    const std::string_view digits = consume_digits(text, 6);
    std::from_chars(digits.data(), digits.data() + digits.size(), default_number);
    return default_number;
  }

  void end_element(std::string_view name) {
    if (name == "style" && styles.back().is_for_screen) {
      cascade.add_style_sheet(absl::StrReplaceAll(text, {{"<!--", ""}, {"-->", ""}}));
    }
    flush_text();
    if (styles.back().css.is_block) {
      builder.end_word();
    }
    styles.resize(std::max<size_t>(styles.size() - 1, 1));
    if (name == "li") {
      label.clear();
    }
    if (name == "td" || name == "th") {
      builder.end_cell();
    } else if (name == "tr" && row_depth != 0) {
      --row_depth;
      builder.end_row();
    } else if (is_block(name)) {
      builder.start_paragraph();
    }
  }

  // The parser reports each character reference by itself. Those from 128 to 159 mean Windows-1252.
  // For a name that HTML 4 lacks, it reports "&", then the name, and then the text from the semicolon on.
  void add_characters(std::string_view characters) {
    if (!entity_text.empty() && characters.starts_with(';')) {
      const size_t offset = text.rfind('&');
      if (!styles.back().is_invisible && !styles.back().is_struck) {
        builder.add_omitted_text(text.substr(offset) + ";");
        builder.record_added_text(entity_text);
      }
      text.replace(offset, std::string::npos, entity_text);
      characters.remove_prefix(1);
    }
    entity_text = std::exchange(follows_ampersand, characters == "&") ? decode_html5_entity(characters) : "";
    std::string_view rest = characters;
    const int32_t code_point = rest.empty() ? 0 : consume_code_point(rest);
    text += rest.empty() && code_point >= 0x80 ? encode_code_point(decode_windows_1252(code_point))
                                               : std::string(characters);
  }

  void flush_text() {
    const HtmlStyle& style = styles.back();
    if (!style.is_invisible && !text.empty()) {
      const std::string item_label = is_blank(text) ? "" : std::exchange(label, {});
      builder.append_text(item_label);
      builder.record_added_text(item_label);
      if (style.is_struck) {
        builder.append_struck_text(text);
        // Release 0.3.0 left it in its sentence.
        builder.add_omitted_text(text);
        builder.record_added_text(text);
      } else if (style.is_superscript && !style.has_sup_element &&
                 (follows_white_space || trim_white_space(text).data() != text.data())) {
        // CSS also raises ordinary words. Unlike those, a note mark touches the text before it.
        builder.append_text(text);
        builder.end_word();
      } else if (style.is_superscript) {
        const size_t added_bytes = builder.get_added_text().size();
        builder.append_superscript(text);
        builder.add_omitted_text(style.has_sup_element ? "" : builder.get_added_text().substr(added_bytes));
      } else if (style.is_subscript) {
        builder.append_subscript(text);
      } else {
        builder.append_text(text);
      }
      follows_white_space = is_blank(text) || !text.ends_with(trim_white_space(text));
    }
    text.clear();
    entity_text.clear();
    follows_ampersand = false;
  }

  TextBuilder& builder;
  htmlParserCtxtPtr parser = nullptr;
  ListLabels* labels = nullptr;
  std::vector<HtmlStyle> styles{HtmlStyle()};  // Of the document and the open elements.
  std::string text;                            // Since the last tag.
  std::string label;                           // Of a list item, until its text starts.
  std::string entity_text;                     // If text ends with an entity that still lacks its semicolon.
  bool follows_ampersand = false;
  bool follows_white_space = false;
  CssCascade cascade;
  size_t row_depth = 0;
  bool is_too_deep = false;
};

HtmlHandler& get_handler(void* parser) {
  return *static_cast<HtmlHandler*>(static_cast<htmlParserCtxtPtr>(parser)->_private);
}

}  // namespace

Status append_html_text(std::string_view html, TextBuilder& builder, ListLabels* labels) {
  static std::once_flag initialization;
  std::call_once(initialization, xmlInitParser);
  const std::unique_ptr<htmlParserCtxt, decltype(&htmlFreeParserCtxt)> parser(htmlNewParserCtxt(),
                                                                              htmlFreeParserCtxt);
  DRIFTLESS_CHECK(parser != nullptr);
  HtmlHandler handler{builder, parser.get(), labels};
  parser->_private = &handler;
  htmlSAXHandler& callbacks = *parser->sax = {};
  callbacks.startElement = [](void* context, const xmlChar* name, const xmlChar** attributes) {
    get_handler(context).start_element(reinterpret_cast<const char*>(name), attributes);
  };
  callbacks.endElement = [](void* context, const xmlChar* name) {
    get_handler(context).end_element(reinterpret_cast<const char*>(name));
  };
  callbacks.characters = [](void* context, const xmlChar* text, int size) {
    get_handler(context).add_characters({reinterpret_cast<const char*>(text), static_cast<size_t>(size)});
  };
  callbacks.ignorableWhitespace = callbacks.characters;
  const std::string source = remove_irregular_comments(html, builder);
  // Without the callbacks that build a tree, it returns none.
  htmlCtxtReadMemory(parser.get(), source.data(), static_cast<int>(source.size()), nullptr, "UTF-8",
                     HTML_PARSE_RECOVER | HTML_PARSE_NOERROR | HTML_PARSE_NOWARNING | HTML_PARSE_NONET |
                         HTML_PARSE_IGNORE_ENC);
  handler.flush_text();
  for (; handler.row_depth != 0; --handler.row_depth) {
    builder.end_row();
  }
  if (handler.is_too_deep) {
    return make_error(ErrorCode::kTooLarge, "its HTML nests elements deeper than the limit of {}",
                      kMaxElementDepth);
  }
  return {};
}

}  // namespace driftless
