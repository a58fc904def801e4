#include "ingest/email/email_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <gmime/gmime.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "common/json.h"
#include "common/limits.h"
#include "common/text.h"
#include "ingest/email/alternative_bodies.h"
#include "ingest/email/attached_message.h"
#include "ingest/email/charsets.h"
#include "ingest/email/html_text.h"
#include "ingest/email/link_annotations.h"
#include "ingest/file_limits.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

constexpr size_t kMaxNameBytes = 160;
constexpr std::string_view kEncryptedMessage =
    "the e-mail is encrypted, or wrapped in an S/MIME signature: save a decrypted copy";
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

// GMime stops at the first padding, but some programs pad each chunk.
std::optional<std::string> decode_base64_chunks(GMimeDataWrapper* content) {
  if (content == nullptr || g_mime_data_wrapper_get_encoding(content) != GMIME_CONTENT_ENCODING_BASE64) {
    return std::nullopt;
  }
  GMimeStream* source = g_mime_data_wrapper_get_stream(content);
  const std::string lines = capture_bytes([&](GMimeStream* stream) {
    return g_mime_stream_reset(source) == 0 && g_mime_stream_write_to_stream(source, stream) >= 0;
  });
  // A space within a line marks a plain footer, such as that of a mailing list.
  std::string text;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    const absl::string_view chunk = absl::StripAsciiWhitespace(line);
    text.append(chunk.data(), chunk.size());
  }
  const size_t padding_offset = text.find('=');
  const auto is_base64 = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("+/=").find(byte) != std::string_view::npos;
  };
  if (text.find_first_not_of('=', padding_offset) == std::string::npos ||
      !std::ranges::all_of(text, is_base64)) {
    return std::nullopt;
  }
  text += "==";  // The last chunk may lack its padding.
  gsize size = 0;
  g_base64_decode_inplace(text.data(), &size);
  text.resize(size);
  return text;
}

std::string undo_transfer_encoding(GMimePart* part) {
  GMimeDataWrapper* content = g_mime_part_get_content(part);
  if (std::optional<std::string> bytes = decode_base64_chunks(content)) {
    return std::move(*bytes);
  }
  return capture_bytes([&](GMimeStream* stream) {
    return content != nullptr && g_mime_data_wrapper_write_to_stream(content, stream) >= 0;
  });
}

// Undoes the transfer encoding, and converts a text that names its charset to UTF-8.
Result<std::string> decode_content(GMimePart* part) {
  const char* charset = g_mime_object_get_content_type_parameter(GMIME_OBJECT(part), "charset");
  if (!has_type(GMIME_OBJECT(part), "text", "*") || charset == nullptr) {
    return has_type(GMIME_OBJECT(part), "text", "html") ? convert_html_charset(undo_transfer_encoding(part))
                                                        : undo_transfer_encoding(part);
  }
  if (std::optional<std::string> text = convert_charset(undo_transfer_encoding(part), charset)) {
    return std::move(*text);
  }
  return make_error(ErrorCode::kInvalidArgument, "the file is damaged: a text is not in its charset \"{}\"",
                    make_printable(abbreviate_text(charset, 40)));
}

// An attached file, such as "contract.pdf.p7m", may be signed or encrypted by itself.
bool is_encrypted_body(GMimeObject* object, size_t depth) {
  const bool is_smime =
      has_type(object, "application", "pkcs7-mime") || has_type(object, "application", "x-pkcs7-mime");
  const std::string_view name =
      GMIME_IS_PART(object) ? view_text(g_mime_part_get_filename(GMIME_PART(object))) : "";
  return has_type(object, "multipart", "encrypted") ||
         (is_smime && (depth == 0 || name.empty() || name == "smime.p7m"));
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

// A picture, a font, a style sheet or a script of a web archive, or the settings that Word adds to one.
bool is_page_resource(GMimeObject* object) {
  const std::unique_ptr<char, decltype(&g_free)> type(
      g_mime_content_type_get_mime_type(g_mime_object_get_content_type(object)), g_free);
  const std::string name = absl::AsciiStrToLower(type.get());
  return starts_with_any(name, {"image/", "font/", "application/font", "application/x-font"}) ||
         ends_with_any(name, {"/css", "javascript", "/xml", "/x-mso", "/vnd.ms-officetheme"});
}

class MessageReader {
 public:
  MessageReader(std::string_view file_bytes, MimeFormat format)
      : file_bytes_(file_bytes), is_web_archive_(format == MimeFormat::kWebArchive) {}

  Result<Email> read_message(GMimeMessage* message) && {
    if (!is_web_archive_) {
      read_header_fields(message);
    }
    if (GMimeObject* body = g_mime_message_get_mime_part(message)) {
      DRIFTLESS_RETURN_IF_ERROR(read_object(body, 0, /*is_preferred=*/true));
      DRIFTLESS_RETURN_IF_ERROR(add_following_messages(body));
    }
    for (const std::string_view paragraph :
         list_missing_paragraphs(builder_.get_text(), alternative_texts_, list_labels_)) {
      builder_.add_note(std::string(paragraph));
      builder_.record_added_text(paragraph);
    }
    Result<StructuredText> document = std::move(builder_).finish_text();
    DRIFTLESS_RETURN_IF_ERROR(document);
    document->inline_margins = find_skippable_links(document->text, alternative_texts_);
    return Email{{std::move(*document), std::move(warnings_)}, std::move(attachments_)};
  }

 private:
  void read_header_fields(GMimeMessage* message) {
    GMimeHeaderList* headers = g_mime_object_get_header_list(GMIME_OBJECT(message));
    for (const char* name : {"Subject", "From", "To", "Cc", "Bcc", "Date"}) {
      const GMimeHeader* first_header = g_mime_header_list_get_header(headers, name);
      for (int index = 0; index < g_mime_header_list_get_count(headers); ++index) {
        GMimeHeader* header = g_mime_header_list_get_header_at(headers, index);
        const bool has_name = g_ascii_strcasecmp(g_mime_header_get_name(header), name) == 0;
        if (const std::string value =
                has_name ? decode_header_value(view_text(g_mime_header_get_raw_value(header))) : "";
            !is_blank(value)) {
          const size_t offset = builder_.get_text().size();
          builder_.append_text(fmt::format("{}: {}", name, value));
          builder_.start_line();
          // Release 0.3.0 stored only the first field of a name, as GMime decodes it.
          const std::string_view earlier_value =
              header == first_header ? view_text(g_mime_header_get_value(header)) : "";
          if (earlier_value != value) {
            TextBuilder earlier;
            earlier.append_text(is_blank(earlier_value) ? "" : fmt::format("{}: {}", name, earlier_value));
            builder_.add_omitted_text(earlier.get_text());
            builder_.record_added_text(builder_.get_text().substr(offset));
          }
        }
      }
    }
    builder_.add_barrier();
  }

  // is_preferred is false within an alternative if an earlier one has text.
  Status read_object(GMimeObject* object, size_t depth, bool is_preferred) {
    if (depth > kMaxEmailDepth) {
      return make_error(ErrorCode::kTooLarge, "the e-mail nests its parts deeper than the limit of {}",
                        kMaxEmailDepth);
    }
    if (is_encrypted_body(object, depth)) {
      return make_error(ErrorCode::kInvalidArgument, "{}", kEncryptedMessage);
    }
    if (GMIME_IS_MULTIPART(object)) {
      return read_multipart(GMIME_MULTIPART(object), depth, is_preferred);
    }
    if (GMIME_IS_MESSAGE_PART(object)) {
      return add_attached_message(object);
    }
    return GMIME_IS_PART(object) ? read_part(GMIME_PART(object), is_preferred) : Status();
  }

  Status add_attached_message(GMimeObject* part) {
    GMimeObject* message = GMIME_OBJECT(g_mime_message_part_get_message(GMIME_MESSAGE_PART(part)));
    if (message == nullptr) {
      return add_attachment(part, "");
    }
    std::string serialized_bytes = capture_bytes(
        [&](GMimeStream* stream) { return g_mime_object_write_to_stream(message, nullptr, stream) >= 0; });
    GMimeHeader* header = g_mime_header_list_get_header_at(g_mime_object_get_header_list(message), 0);
    const int64_t offset = header == nullptr ? 0 : std::max<int64_t>(g_mime_header_get_offset(header), 0);
    std::string bytes(
        find_attached_message(file_bytes_, offset, boundary_, serialized_bytes).value_or(serialized_bytes));
    // A bounce may quote only header fields, which count as truncated without the blank line that GMime adds.
    std::string content(skip_message_preamble(bytes));
    if (content.find("\n\n") == std::string::npos && content.find("\n\r\n") == std::string::npos) {
      content = std::move(serialized_bytes);
    }
    return content == bytes ? add_attachment(part, std::move(bytes))
                            : add_attachment(part, std::move(content), std::move(bytes));
  }

  Status read_multipart(GMimeMultipart* multipart, size_t depth, bool is_preferred) {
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
    const size_t related_count = has_type(GMIME_OBJECT(multipart), "multipart", "related") ? 1 : 0;
    related_depth_ += related_count;
    for (GMimeObject* child : children) {
      boundary_ = view_text(g_mime_object_get_content_type_parameter(GMIME_OBJECT(multipart), "boundary"));
      DRIFTLESS_RETURN_IF_ERROR(read_object(
          child, depth + 1, is_preferred && (!has_alternatives || text_count_ == earlier_text_count)));
    }
    related_depth_ -= related_count;
    return {};
  }

  Status read_part(GMimePart* part, bool is_preferred) {
    GMimeObject* object = GMIME_OBJECT(part);
    const bool is_attached = g_mime_part_is_attachment(part) != 0;
    const bool is_body = (has_type(object, "text", "html") || has_type(object, "text", "plain")) &&
                         (is_web_archive_ || (!is_attached && g_mime_part_get_filename(part) == nullptr));
    if (is_web_archive_ && is_page_resource(object)) {
      return {};
    }
    if (is_body && !is_preferred) {
      read_alternative_body(part);
      return {};
    }
    if (has_type(object, "image", "*") && !is_attached && g_mime_part_get_content_id(part) != nullptr) {
      report_inline_image(part);
      return {};
    }
    Result<std::string> content = decode_content(part);
    if (!is_body) {
      // The reader of its type refuses a text that is not in its charset.
      std::string original_bytes = undo_transfer_encoding(part);
      return content && *content != original_bytes
                 ? add_attachment(object, std::move(*content), std::move(original_bytes))
                 : add_attachment(object, std::move(original_bytes));
    }
    DRIFTLESS_RETURN_IF_ERROR(content);
    if (const size_t offset = content->find("-----BEGIN PGP MESSAGE-----"); offset != std::string::npos) {
      if (text_count_ == 0 &&
          is_blank(remove_byte_order_mark(std::string_view(*content).substr(0, offset)))) {
        return make_error(ErrorCode::kInvalidArgument, "{}", kEncryptedMessage);
      }
      warnings_.emplace_back("a part of the body is encrypted with PGP: save a decrypted copy");
    }
    DRIFTLESS_RETURN_IF_ERROR(append_body(*content, object, builder_));
    text_count_ += is_blank(remove_byte_order_mark(*content)) ? 0 : 1;
    return {};
  }

  void read_alternative_body(GMimePart* part) {
    TextBuilder builder;
    Status status = decode_content(part).and_then(
        [&](const std::string& content) { return append_body(content, GMIME_OBJECT(part), builder); });
    if (builder.is_too_large()) {
      status = make_error(ErrorCode::kTooLarge, "its text exceeds the limit of {} bytes", kMaxDocumentBytes);
    }
    if (status) {
      alternative_texts_.push_back(std::move(builder).flatten_text());
    } else if (warnings_.size() < kMaxAttachmentCount) {
      warnings_.push_back("an alternative of the body is not read: " + status.error().message);
    }
  }

  Status append_body(const std::string& content, GMimeObject* object, TextBuilder& builder) {
    if (!is_valid_utf8(content)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the body is not valid UTF-8, and names no other charset");
    }
    builder.start_paragraph();
    if (has_type(object, "text", "html")) {
      return append_html_text(content, builder, &list_labels_);
    }
    append_plain_text(content, object, builder);
    return {};
  }

  // In flowed text (RFC 3676), a line that ends with a space continues in the next one.
  static void append_plain_text(const std::string& text, GMimeObject* object, TextBuilder& builder) {
    const auto has_parameter = [&](const char* name, std::string_view value) {
      return absl::AsciiStrToLower(
                 std::string(view_text(g_mime_object_get_content_type_parameter(object, name)))) == value;
    };
    const bool is_flowed = has_parameter("format", "flowed");
    const size_t deleted_space_count = has_parameter("delsp", "yes") ? 1 : 0;
    std::optional<size_t> flowing_quote_depth;  // Of the previous line, if it continues.
    for (const absl::string_view piece : absl::StrSplit(text, '\n')) {
      std::string_view line(piece.data(), piece.size() - (!piece.empty() && piece.back() == '\r' ? 1 : 0));
      const size_t quote_depth = std::min(line.find_first_not_of('>'), line.size());
      std::string_view content = line.substr(quote_depth);
      consume_any_of(content, " ");
      if (flowing_quote_depth == quote_depth) {
        line = content;
      } else if (flowing_quote_depth) {
        builder.start_line();
      }
      const bool flows = is_flowed && content.ends_with(' ') && content != "-- " && !is_blank(content);
      flowing_quote_depth = flows ? std::optional(quote_depth) : std::nullopt;
      builder.append_text(line.substr(0, line.size() - (flows ? deleted_space_count : 0)));
      if (!flows) {
        builder.start_line();
      }
    }
  }

  // A small image that an HTML body shows is a logo. Any other may be a photographed page.
  void report_inline_image(GMimePart* part) {
    constexpr size_t kMaxLogoBytes = 32 << 10;
    if ((related_depth_ == 0 || undo_transfer_encoding(part).size() > kMaxLogoBytes) &&
        warnings_.size() < kMaxAttachmentCount) {
      const std::string_view name = view_text(g_mime_part_get_filename(part));
      warnings_.push_back(fmt::format(
          "the inline image {} is not read",
          make_printable(abbreviate_text(name.empty() ? view_text(g_mime_part_get_content_id(part)) : name,
                                         kMaxNameBytes))));
    }
  }

  // In a mailbox file, further messages follow the last boundary of the first one.
  Status add_following_messages(GMimeObject* body) {
    const std::string_view epilogue = trim_white_space(
        GMIME_IS_MULTIPART(body) ? view_text(g_mime_multipart_get_epilogue(GMIME_MULTIPART(body))) : "");
    if (!epilogue.starts_with("From ")) {
      return {};
    }
    warnings_.emplace_back("the file has several messages: the later ones are read as an attachment");
    const ObjectPointer<GMimeMessagePart> part(g_mime_message_part_new("rfc822"));
    return add_attachment(GMIME_OBJECT(part.get()), std::string(epilogue));
  }

  Status add_attachment(GMimeObject* object, std::string bytes,
                        std::optional<std::string> original_bytes = std::nullopt) {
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
    attachments_.push_back({std::move(name), std::move(bytes), std::move(original_bytes)});
    return {};
  }

  const std::string_view file_bytes_;
  const bool is_web_archive_;
  std::string_view boundary_;  // Of the multipart that is being read.
  TextBuilder builder_;
  std::vector<std::string> alternative_texts_;
  ListLabels list_labels_;
  size_t text_count_ = 0;
  size_t related_depth_ = 0;
  std::vector<std::string> warnings_;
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

// Whether the parts of message itself are complete, and it has an attached e-mail, which may not be.
bool may_confine_damage(GMimeMessage* message, std::string_view file_bytes) {
  constexpr size_t kMaxMultipartCount = 64;
  bool has_attached_message = false;
  size_t multipart_count = 0;
  for (std::vector objects{g_mime_message_get_mime_part(message)}; !objects.empty();) {
    GMimeObject* object = objects.back();
    objects.pop_back();
    if (GMIME_IS_MULTIPART(object)) {
      const char* boundary = g_mime_object_get_content_type_parameter(object, "boundary");
      if (boundary == nullptr || ++multipart_count > kMaxMultipartCount ||
          file_bytes.rfind(fmt::format("\n--{}--", boundary)) == std::string_view::npos) {
        return false;
      }
      for (int index = 0; index < g_mime_multipart_get_count(GMIME_MULTIPART(object)); ++index) {
        objects.push_back(g_mime_multipart_get_part(GMIME_MULTIPART(object), index));
      }
    }
    has_attached_message |= GMIME_IS_MESSAGE_PART(object) != 0;
  }
  return has_attached_message && multipart_count != 0;
}

void record_damage(gint64 /*offset*/, GMimeParserWarning warning, const gchar* /*item*/,
                   gpointer is_damaged) {
  *static_cast<bool*>(is_damaged) |=
      warning == GMIME_WARN_TRUNCATED_MESSAGE || warning == GMIME_WARN_MALFORMED_MULTIPART ||
      warning == GMIME_CRIT_MULTIPART_WITHOUT_BOUNDARY || warning == GMIME_CRIT_NESTING_OVERFLOW;
}

}  // namespace

Result<Email> read_email(std::string_view file_bytes, MimeFormat format) {
  initialize_gmime();
  if (file_bytes.find('\n') == std::string_view::npos && file_bytes.find('\r') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "its lines end with CR alone: convert them to CRLF or LF");
  }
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
  if (is_damaged && !may_confine_damage(message.get(), file_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is damaged: the e-mail is truncated, or lacks the boundary of a part");
  }
  return MessageReader(file_bytes, format).read_message(message.get());
}

}  // namespace driftless
