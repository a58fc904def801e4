#include "ingest/email/html_text.h"

#include <libxml/HTMLparser.h>
#include <libxml/parserInternals.h>

#include <algorithm>
#include <memory>
#include <mutex>

#include "ingest/file_limits.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

bool is_any_of(std::string_view name, Words names) {
  return std::ranges::count(names, name) != 0;
}

bool is_block(std::string_view name) {
  return is_any_of(name, {"p", "div", "li", "dt", "dd", "blockquote", "pre", "hr", "table", "h1", "h2", "h3",
                          "h4", "h5", "h6"});
}

bool is_invisible(std::string_view name) {
  return is_any_of(name, {"style", "script", "title"});
}

// The parser reports the end of every element whose start it has reported.
struct HtmlHandler {
  void start_element(std::string_view name) {
    if (++depth > kMaxElementDepth) {
      is_too_deep = true;
      xmlStopParser(parser);
    }
    invisible_depth += is_invisible(name) ? 1 : 0;
    superscript_depth += name == "sup" ? 1 : 0;
    if (name == "br") {
      builder.start_line();
    } else if (name == "tr") {
      ++row_depth;
      builder.start_row();
    } else if (is_block(name)) {
      builder.start_paragraph();
    }
  }

  void end_element(std::string_view name) {
    depth -= depth != 0 ? 1 : 0;
    invisible_depth -= is_invisible(name) && invisible_depth != 0 ? 1 : 0;
    superscript_depth -= name == "sup" && superscript_depth != 0 ? 1 : 0;
    if (name == "td" || name == "th") {
      builder.end_cell();
    } else if (name == "tr" && row_depth != 0) {
      --row_depth;
      builder.end_row();
    } else if (is_block(name)) {
      builder.start_paragraph();
    }
  }

  void append_text(std::string_view text) const {
    if (invisible_depth == 0) {
      superscript_depth == 0 ? builder.append_text(text) : builder.append_superscript(text);
    }
  }

  TextBuilder& builder;
  htmlParserCtxtPtr parser = nullptr;
  size_t depth = 0;
  size_t invisible_depth = 0;
  size_t superscript_depth = 0;
  size_t row_depth = 0;
  bool is_too_deep = false;
};

HtmlHandler& get_handler(void* parser) {
  return *static_cast<HtmlHandler*>(static_cast<htmlParserCtxtPtr>(parser)->_private);
}

}  // namespace

Status append_html_text(std::string_view html, TextBuilder& builder) {
  static std::once_flag initialization;
  std::call_once(initialization, xmlInitParser);
  const std::unique_ptr<htmlParserCtxt, decltype(&htmlFreeParserCtxt)> parser(htmlNewParserCtxt(),
                                                                              htmlFreeParserCtxt);
  DRIFTLESS_CHECK(parser != nullptr);
  HtmlHandler handler{builder, parser.get()};
  parser->_private = &handler;
  htmlSAXHandler& callbacks = *parser->sax = {};
  callbacks.startElement = [](void* context, const xmlChar* name, const xmlChar**) {
    get_handler(context).start_element(reinterpret_cast<const char*>(name));
  };
  callbacks.endElement = [](void* context, const xmlChar* name) {
    get_handler(context).end_element(reinterpret_cast<const char*>(name));
  };
  callbacks.characters = [](void* context, const xmlChar* text, int size) {
    get_handler(context).append_text({reinterpret_cast<const char*>(text), static_cast<size_t>(size)});
  };
  callbacks.ignorableWhitespace = callbacks.characters;
  // Without the callbacks that build a tree, it returns none.
  htmlCtxtReadMemory(parser.get(), html.data(), static_cast<int>(html.size()), nullptr, "UTF-8",
                     HTML_PARSE_RECOVER | HTML_PARSE_NOERROR | HTML_PARSE_NOWARNING | HTML_PARSE_NONET |
                         HTML_PARSE_IGNORE_ENC);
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
