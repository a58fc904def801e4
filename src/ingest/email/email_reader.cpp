#include "ingest/email/email_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <gmime/gmime.h>

#include <algorithm>
#include <memory>
#include <mutex>

#include "common/json.h"
#include "common/text.h"
#include "ingest/email/html_text.h"
#include "ingest/file_limits.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

constexpr size_t kMaxNameBytes = 160;
// GMime keeps about 2 KiB for each part.
constexpr size_t kMaxBoundaryCount = 20 * kMaxAttachmentCount;

template <typename Object>
using ObjectPointer = std::unique_ptr<Object, decltype([](Object* object) { g_object_unref(object); })>;

std::string_view view_text(const char* text) {
  return text == nullptr ? "" : text;
}

bool has_type(GMimeObject* object, const char* type, const char* subtype) {
  return g_mime_content_type_is_type(g_mime_object_get_content_type(object), type, subtype) != 0;
}

template <typename Writer>
std::string capture_bytes(Writer write_bytes) {
  const ObjectPointer<GMimeStream> stream(g_mime_stream_mem_new());
  write_bytes(stream.get());
  const GByteArray* array = g_mime_stream_mem_get_byte_array(GMIME_STREAM_MEM(stream.get()));
  return {array->data, array->data + array->len};
}

// Undoes the transfer encoding, and converts a text that names its charset to UTF-8.
Result<std::string> decode_content(GMimePart* part) {
  GMimeDataWrapper* content = g_mime_part_get_content(part);
  std::string bytes = capture_bytes([&](GMimeStream* stream) {
    return content != nullptr && g_mime_data_wrapper_write_to_stream(content, stream) >= 0;
  });
  const char* charset = g_mime_object_get_content_type_parameter(GMIME_OBJECT(part), "charset");
  if (!has_type(GMIME_OBJECT(part), "text", "*") || charset == nullptr) {
    return bytes;
  }
  // As in browsers, Latin-1 stands for the code page that extends it.
  const std::string canonical_name = absl::AsciiStrToLower(g_mime_charset_canon_name(charset));
  const char* name = canonical_name == "iso-8859-1" ? "WINDOWS-1252" : g_mime_charset_iconv_name(charset);
  if (canonical_name == "us-ascii" || canonical_name.find("unknown") != std::string::npos) {
    return bytes;
  }
  gsize size = 0;
  const std::unique_ptr<char, decltype(&g_free)> text(
      g_convert(bytes.data(), std::ssize(bytes), "UTF-8", name, nullptr, &size, nullptr), g_free);
  if (!text) {
    return make_error(ErrorCode::kInvalidArgument, "the file is damaged: a text is not in its charset \"{}\"",
                      make_printable(abbreviate_text(charset, 40)));
  }
  return std::string(text.get(), size);
}

std::string_view get_extension(GMimeObject* object) {
  if (has_type(object, "application", "vnd.openxmlformats-officedocument.wordprocessingml.document")) {
    return ".docx";
  }
  if (has_type(object, "application", "pdf")) {
    return ".pdf";
  }
  return has_type(object, "text", "plain") ? ".txt" : GMIME_IS_MESSAGE_PART(object) ? ".eml" : "";
}

class MessageReader {
 public:
  Result<Email> read_message(GMimeMessage* message) && {
    for (const char* name : {"Subject", "From", "To", "Cc", "Bcc", "Date"}) {
      if (const std::string_view value = view_text(g_mime_object_get_header(GMIME_OBJECT(message), name));
          !is_blank(value)) {
        builder_.append_text(fmt::format("{}: {}", name, value));
        builder_.start_line();
      }
    }
    builder_.add_barrier();
    if (GMimeObject* body = g_mime_message_get_mime_part(message)) {
      DRIFTLESS_RETURN_IF_ERROR(read_object(body, 0, /*reads_text=*/true));
    }
    Result<StructuredText> document = std::move(builder_).finish_text();
    DRIFTLESS_RETURN_IF_ERROR(document);
    return Email{{std::move(*document)}, std::move(attachments_)};
  }

 private:
  // The alternatives that are not read may still hold attachments.
  Status read_object(GMimeObject* object, size_t depth, bool reads_text) {
    if (depth > kMaxEmailDepth) {
      return make_error(ErrorCode::kTooLarge, "the e-mail nests its parts deeper than the limit of {}",
                        kMaxEmailDepth);
    }
    if (has_type(object, "multipart", "encrypted") || has_type(object, "application", "pkcs7-mime") ||
        has_type(object, "application", "x-pkcs7-mime")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the e-mail is encrypted, or wrapped in an S/MIME signature: save a decrypted copy");
    }
    if (GMIME_IS_MULTIPART(object)) {
      return read_multipart(GMIME_MULTIPART(object), depth, reads_text);
    }
    if (GMIME_IS_MESSAGE_PART(object)) {
      GMimeMessage* message = g_mime_message_part_get_message(GMIME_MESSAGE_PART(object));
      return add_attachment(object, capture_bytes([&](GMimeStream* stream) {
                              return message != nullptr && g_mime_object_write_to_stream(
                                                               GMIME_OBJECT(message), nullptr, stream) >= 0;
                            }));
    }
    return GMIME_IS_PART(object) ? read_part(GMIME_PART(object), reads_text) : Status();
  }

  Status read_multipart(GMimeMultipart* multipart, size_t depth, bool reads_text) {
    std::vector<GMimeObject*> children;
    children.reserve(g_mime_multipart_get_count(multipart));
    for (int index = 0; index < g_mime_multipart_get_count(multipart); ++index) {
      children.push_back(g_mime_multipart_get_part(multipart, index));
    }
    if (has_type(GMIME_OBJECT(multipart), "multipart", "signed") && children.size() == 2) {
      children.pop_back();
    }
    const bool has_alternatives = has_type(GMIME_OBJECT(multipart), "multipart", "alternative");
    if (has_alternatives) {
      std::ranges::stable_partition(children,
                                    [](GMimeObject* child) { return has_type(child, "text", "plain"); });
    }
    const size_t earlier_text_count = text_count_;
    for (GMimeObject* child : children) {
      DRIFTLESS_RETURN_IF_ERROR(read_object(
          child, depth + 1, reads_text && (!has_alternatives || text_count_ == earlier_text_count)));
    }
    return {};
  }

  Status read_part(GMimePart* part, bool reads_text) {
    GMimeObject* object = GMIME_OBJECT(part);
    const bool is_attached = g_mime_part_is_attachment(part) != 0;
    const bool is_html = has_type(object, "text", "html");
    const bool is_body = (is_html || has_type(object, "text", "plain")) && !is_attached &&
                         g_mime_part_get_filename(part) == nullptr;
    if ((is_body && !reads_text) ||
        (has_type(object, "image", "*") && !is_attached && g_mime_part_get_content_id(part) != nullptr)) {
      return {};
    }
    Result<std::string> content = decode_content(part);
    DRIFTLESS_RETURN_IF_ERROR(content);
    if (!is_body) {
      return add_attachment(object, std::move(*content));
    }
    if (!is_valid_utf8(*content)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the body is not valid UTF-8, and names no other charset");
    }
    text_count_ += is_blank(*content) ? 0 : 1;
    builder_.start_paragraph();
    if (is_html) {
      return append_html_text(*content, builder_);
    }
    append_plain_text(*content, object);
    return {};
  }

  // In flowed text (RFC 3676), a line that ends with a space continues in the next one.
  void append_plain_text(const std::string& text, GMimeObject* object) {
    const auto has_parameter = [&](const char* name, std::string_view value) {
      return absl::AsciiStrToLower(
                 std::string(view_text(g_mime_object_get_content_type_parameter(object, name)))) == value;
    };
    const bool is_flowed = has_parameter("format", "flowed");
    const size_t deleted_space_count = has_parameter("delsp", "yes") ? 1 : 0;
    for (const absl::string_view piece : absl::StrSplit(text, '\n')) {
      const std::string_view line(piece.data(),
                                  piece.size() - (!piece.empty() && piece.back() == '\r' ? 1 : 0));
      if (is_flowed && line.ends_with(' ') && line != "-- " && !is_blank(line)) {
        builder_.append_text(line.substr(0, line.size() - deleted_space_count));
      } else {
        builder_.append_text(line);
        builder_.start_line();
      }
    }
  }

  Status add_attachment(GMimeObject* object, std::string bytes) {
    if (attachments_.size() == kMaxAttachmentCount) {
      return make_error(ErrorCode::kTooLarge, "the e-mail has more attachments than the limit of {}",
                        kMaxAttachmentCount);
    }
    const char* given_name = g_mime_object_get_content_disposition_parameter(object, "filename");
    given_name =
        given_name != nullptr ? given_name : g_mime_object_get_content_type_parameter(object, "name");
    std::string name(trim_white_space(make_printable(view_text(given_name))));
    std::ranges::replace(name, '/', '_');
    name = name.empty() ? fmt::format("attachment-{}", attachments_.size() + 1) : name;
    // A name keeps an extension of up to five letters, unless the media type shows that it is none.
    const size_t point = name.rfind('.');
    const std::string_view type_extension = get_extension(object);
    const bool has_extension = point != std::string::npos && name.size() - point <= 6 &&
                               (type_extension.empty() || type_extension == ".txt" ||
                                absl::AsciiStrToLower(name.substr(point)) == type_extension);
    const std::string stem = abbreviate_text(has_extension ? name.substr(0, point) : name, kMaxNameBytes);
    const std::string extension = has_extension ? name.substr(point) : std::string(type_extension);
    name = stem + extension;
    for (size_t copy_number = 2; !names_.insert(name).second; ++copy_number) {
      name = fmt::format("{} ({}){}", stem, copy_number, extension);
    }
    attachments_.push_back({std::move(name), std::move(bytes)});
    return {};
  }

  TextBuilder builder_;
  size_t text_count_ = 0;
  std::vector<EmailAttachment> attachments_;
  absl::flat_hash_set<std::string> names_;
};

size_t count_boundary_lines(std::string_view bytes) {
  size_t count = 0;
  for (size_t offset = bytes.find("\n--"); offset != std::string_view::npos;
       offset = bytes.find("\n--", offset + 1)) {
    ++count;
  }
  return count;
}

void record_damage(gint64 /*offset*/, GMimeParserWarning warning, const gchar* /*item*/,
                   gpointer is_damaged) {
  *static_cast<bool*>(is_damaged) |=
      warning == GMIME_WARN_TRUNCATED_MESSAGE || warning == GMIME_WARN_MALFORMED_MULTIPART ||
      warning == GMIME_CRIT_MULTIPART_WITHOUT_BOUNDARY || warning == GMIME_CRIT_NESTING_OVERFLOW;
}

}  // namespace

Result<Email> read_email(std::string_view file_bytes) {
  static std::once_flag initialization;
  std::call_once(initialization, g_mime_init);
  if (const size_t count = count_boundary_lines(file_bytes); count > kMaxBoundaryCount) {
    return make_error(ErrorCode::kTooLarge, "the e-mail has {} lines that may start a part, the limit is {}",
                      count, kMaxBoundaryCount);
  }
  file_bytes = remove_byte_order_mark(file_bytes);
  file_bytes.remove_prefix(std::min(file_bytes.find_first_not_of("\r\n"), file_bytes.size()));
  bool is_damaged = false;
  const std::unique_ptr<GMimeParserOptions, decltype(&g_mime_parser_options_free)> options(
      g_mime_parser_options_new(), g_mime_parser_options_free);
  g_mime_parser_options_set_warning_callback(options.get(), record_damage, &is_damaged);
  const ObjectPointer<GMimeStream> stream(
      g_mime_stream_mem_new_with_buffer(file_bytes.data(), file_bytes.size()));
  const ObjectPointer<GMimeParser> parser(g_mime_parser_new_with_stream(stream.get()));
  const ObjectPointer<GMimeMessage> message(g_mime_parser_construct_message(parser.get(), options.get()));
  const auto has_header = [&](const char* name) {
    return g_mime_object_get_header(GMIME_OBJECT(message.get()), name) != nullptr;
  };
  if (!message ||
      std::ranges::none_of(std::array{"From", "To", "Subject", "Date", "MIME-Version"}, has_header)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is damaged, or is no e-mail: it does not start with header fields");
  }
  if (is_damaged) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is damaged: the e-mail is truncated, or lacks the boundary of a part");
  }
  return MessageReader().read_message(message.get());
}

}  // namespace driftless
