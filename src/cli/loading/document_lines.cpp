#include "cli/loading/document_lines.h"

#include <algorithm>
#include <set>

#include "access/declared_fields.h"
#include "cli/loading/earlier_reader.h"
#include "common/json.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "common/passages/layout_json.h"
#include "gateway/documents/line_amendment.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

std::string get_suffix(const FileDocument& document) {
  return document.attachment_name.empty() ? "" : "/" + document.attachment_name;
}

bool declares_nothing(const ListedDocument& document) {
  return document.load_id.empty() && document.record.is_partial && !document.has_wall_on_id &&
         document.record.declared_fields == format_declared_fields("");
}

// Builds the lines of one file.
class FileLineBuilder {
 public:
  FileLineBuilder(const FileWrite& write, const LoadRules& rules, const LineOptions& options,
                  StoredTextReader read_texts)
      : write_(write), file_(*write.file), rules_(rules), options_(options), read_texts_(read_texts) {}

  Result<FileLines> build_lines(const FileContents& contents) && {
    result_.warnings = contents.warnings;
    result_.unread_parts = contents.errors;
    DRIFTLESS_RETURN_IF_ERROR(find_obsolete_documents(contents));
    for (const FileDocument& document : contents.documents) {
      const std::string suffix = get_suffix(document);
      const auto hash = contents.attachment_hashes.find(document.attachment_name);
      const std::string digest =
          hash == contents.attachment_hashes.end() ? "" : format_bytes_digest(hash->second);
      const Status status =
          document.passages ? add_line(suffix, document, digest) : tl::unexpected(document.passages.error());
      if (!status) {
        if (document.passages && (suffix.empty() || status.error().code != ErrorCode::kConflict)) {
          return tl::unexpected(status.error());
        }
        result_.errors.push_back(status.error().message);
        result_.is_complete &=
            find_predecessor(suffix) == find_replaced(suffix) || find_predecessor(suffix) == nullptr;
      }
    }
    return std::move(result_);
  }

 private:
  const ListedDocument* find_replaced(const std::string& suffix) const {
    return write_.replaced == nullptr ? nullptr : write_.replaced->find_document(suffix);
  }

  const ListedDocument* find_predecessor(const std::string& suffix) const {
    const auto found = write_.predecessors.find(suffix);
    return found == write_.predecessors.end() ? nullptr : found->second.document;
  }

  // A count of zero stands for passages of several versions.
  bool has_file_bytes(const ListedDocument* document) const {
    return rules_.is_sync && document != nullptr && document->record.bytes_digest == file_.bytes_digest &&
           document->record.document_count != 0;
  }

  Status find_obsolete_documents(const FileContents& contents) {
    std::set<std::string> suffixes;
    std::ranges::transform(contents.documents, std::inserter(suffixes, suffixes.end()), get_suffix);
    const ListedDocument* mail = find_predecessor("");
    for (const auto& [suffix, predecessor] : write_.predecessors) {
      if (options_.may_delete && !suffixes.contains(suffix) &&
          !repeats_later_wall(mail == nullptr ? "" : mail->metadata, *predecessor.document,
                              rules_.wall_fields)) {
        return make_error(
            ErrorCode::kConflict,
            "{0}: the file of {1} is gone, and no load has declared its wall: put the e-mail behind "
            "that wall, or run delete --filter document={1}",
            file_.path, predecessor.document->id);
      }
    }
    document_count_ = suffixes.size();
    if (write_.replaced == nullptr) {
      return {};
    }
    for (const auto& [suffix, document] : write_.replaced->documents) {
      if (suffixes.contains(suffix)) {
        continue;
      }
      // The count tells an update of the e-mail that it has attachments, and the next sync that it is not
      // done.
      if (options_.may_delete) {
        result_.obsolete_documents.push_back(&document);
      } else {
        ++document_count_;
      }
    }
    return {};
  }

  LoadRecord make_record(const ListedDocument* base, bool keeps_metadata) const {
    LoadRecord record{.bytes_digest = file_.bytes_digest,
                      .declarations_digest = file_.declarations_digest,
                      .has_declared_id = file_.has_declared_id,
                      .declared_fields = file_.declared_fields,
                      .document_count = document_count_,
                      .reader_version = rules_.reader_version,
                      .is_partial = file_.is_partial,
                      .generation = write_.generation,
                      .directory_hashes = file_.directory_hashes};
    if (keeps_metadata) {
      record.declarations_digest = base->record.declarations_digest;
      record.is_partial = base->record.is_partial && (file_.is_partial || write_.is_temporary);
    }
    // The next sync passes the source's own metadata again, so a wall that a partial load repeats stays a
    // later one.
    if (keeps_metadata || (file_.is_partial && base != nullptr && !base->record.declared_fields.empty())) {
      record.declared_fields = base->record.declared_fields;
    } else if (file_.load_id.empty()) {  // No sync lists it, so only a later wall protects its renamed file.
      record.declared_fields = format_declared_fields("");
    }
    return record;
  }

  // Returns the metadata that the line amends, unless that is the stored one.
  std::optional<json::object> make_base(const std::string& suffix, const ListedDocument* base,
                                        const LoadRecord& record, bool keeps_metadata) const {
    if (base == nullptr) {
      return write_.replaced == nullptr ? std::nullopt : std::optional(json::object());
    }
    const ListedDocument* replaced = find_replaced(suffix);
    // A document that joins its source has a later wall wherever its stored value hides more than the
    // declared.
    const bool is_joining =
        rules_.is_sync && !file_.is_partial && !keeps_metadata && !base->has_mixed_metadata &&
        (base->record.declared_fields.empty() || base->record.is_partial || base->load_id.empty());
    const std::span versions =
        base == find_predecessor(suffix)
            ? std::span<const ListedDocument* const>(write_.predecessors.at(suffix).versions)
            : std::span<const ListedDocument* const>();
    if (base == replaced && !is_joining && versions.empty()) {
      return std::nullopt;
    }
    json::object metadata = parse_metadata(base->metadata);
    if (is_joining) {
      metadata[kDigestField] = format_record_digest(record);
    }
    if (base != find_predecessor(suffix)) {  // A new attachment follows its e-mail.
      metadata[kDocumentField] = write_.id + suffix;
      metadata[kAttachmentField] = suffix.substr(1);
      metadata[kSourceField] = file_.source;
    }
    for (const ListedDocument* version : versions) {
      for (const auto& [name, value] : parse_metadata(version->metadata)) {
        if (is_user_field(name) && rules_.wall_fields &&
            !rules_.wall_fields->contains(fold_field_name(name))) {
          metadata.emplace(name, value);
        }
      }
    }
    return metadata;
  }

  // Returns the documents whose later walls the document with suffix has to get, each with the reason.
  std::vector<std::pair<const ListedDocument*, std::string_view>> list_walled_documents(
      const std::string& suffix) const {
    std::vector<std::pair<const ListedDocument*, std::string_view>> documents;
    for (const auto& [stored, stored_suffix, written_suffix] : write_.walled_copies) {
      if (suffix == written_suffix || suffix.starts_with(written_suffix + '/')) {
        const ListedDocument* document =
            stored->find_document(stored_suffix + suffix.substr(written_suffix.size()));
        documents.emplace_back(document != nullptr ? document : stored->find_document(stored_suffix),
                               "has the bytes of");
      }
    }
    // The base of a new attachment has only the walls of the outermost e-mail.
    for (const auto& [mail_suffix, mail] : write_.predecessors) {
      if (!mail_suffix.empty() && suffix.starts_with(mail_suffix + '/') &&
          find_predecessor(suffix) == nullptr && !mail.document->has_wall_on_id) {
        documents.emplace_back(mail.document, "is attached to");
      }
    }
    std::erase_if(documents, [&](const auto& entry) {
      // Two arguments have the values that were typed for each.
      return entry.first == nullptr || (file_.load_id.empty() && declares_nothing(*entry.first)) ||
             repeats_later_wall(file_.converted_metadata, *entry.first, rules_.wall_fields);
    });
    return documents;
  }

  // Adds the later walls of those documents to base, so that the gateway keeps them or refuses the line.
  Status add_walls_of_copies(const std::string& suffix, std::optional<json::object>& base,
                             std::string& context) const {
    const auto documents = list_walled_documents(suffix);
    if (documents.empty()) {
      return {};
    }
    const json::object declared = parse_metadata(file_.converted_metadata);
    const ListedDocument* own = find_predecessor(suffix);
    json::object later_values;
    // No stored document would keep a new attachment from leaving the wall of its e-mail.
    if (own == nullptr) {
      own = find_predecessor("");
      if (own != nullptr && own->has_later_wall) {
        later_values = select_later_wall_values(*own, declared, rules_.wall_fields);
      }
    }
    for (const auto& [document, relation] : documents) {
      context = fmt::format("the file {} {}, which has a later wall: ", relation, document->id);
      if (document->has_mixed_metadata) {
        return make_error(ErrorCode::kConflict,
                          "{}: {}its passages differ in their metadata: make them equal with an update, or "
                          "load the file by itself with --allow-wall-removal",
                          file_.path + suffix, context);
      }
      json::object values = select_later_wall_values(*document, declared, rules_.wall_fields);
      json::object metadata = parse_metadata(document->metadata);
      for (const std::string_view field : {kDocumentField, kSourceField, kAttachmentField}) {
        if (document->has_wall_on_id) {
          values[field] = metadata[field];
        }
      }
      for (const auto& [name, value] : values) {
        if (later_values.emplace(name, value).first->value() != value) {
          return make_error(
              ErrorCode::kConflict,
              "{}: {}another such document differs in {}: make that equal with an update, or load "
              "the file by itself with --allow-wall-removal",
              file_.path + suffix, context, std::string_view(name));
        }
      }
      if (!base) {
        base = parse_metadata(own == nullptr ? "" : own->metadata);
      }
      if (own == nullptr || !own->has_later_wall) {
        for (const auto& [name, value] : declared) {
          (*base)[name] = value;
        }
        (*base)[kDigestField] = metadata[kDigestField];
      }
    }
    for (const auto& [name, value] : later_values) {
      (*base)[name] = value;
    }
    return {};
  }

  // Returns the stored texts if they were amended since the file's last load, and otherwise nothing.
  Result<std::vector<std::string>> read_amended_texts(const ListedDocument& document,
                                                      const LoadRecord& record,
                                                      const FileDocument& converted) {
    if (document.text_hash == record.text_hash || document.text_hash == document.record.text_hash) {
      return {};
    }
    Result<std::vector<std::string>> texts = read_texts_(document);
    if (texts && document.record.text_hash.empty() &&
        document.record.reader_version < record.reader_version) {
      if (is_text_of_earlier_reader(document, *texts, converted)) {
        return {};
      }
      result_.warnings.push_back(
          fmt::format("{}: the document {} keeps its text, which may have been amended through the API: to "
                      "store the file's "
                      "text, load the file without --sync",
                      file_.path, document.id));
    }
    return texts;
  }

  // Predicts hash_undeclared_fields() of a moved document. An error only makes it count as changed.
  std::string hash_copied_fields(const ListedDocument& origin, json::object fields,
                                 bool keeps_metadata) const {
    const json::object later_values = select_later_wall_values(origin, {}, rules_.wall_fields);
    for (const auto& [name, value] : parse_metadata(keeps_metadata ? "" : file_.converted_metadata)) {
      if (!later_values.contains(name)) {
        fields[name] = value;
      }
    }
    return hash_undeclared_fields(fields, file_);
  }

  std::vector<std::string> list_line_ids(const std::string& suffix) const {
    if (suffix.empty() && write_.replaced == nullptr && !options_.new_ids.empty()) {
      return options_.new_ids;
    }
    // A single ID may replace any document of its source. See check_same_file.
    return std::vector(file_.ownership == Ownership::kUnproven && !write_.is_temporary ? 2 : 1,
                       write_.id + suffix);
  }

  Status add_line(const std::string& suffix, const FileDocument& converted,
                  const std::string& attachment_digest) {
    const std::span<const std::string> texts = *converted.passages;
    const ListedDocument* replaced = find_replaced(suffix);
    const ListedDocument* predecessor = find_predecessor(suffix);
    const ListedDocument* base = predecessor != nullptr ? predecessor : find_predecessor("");
    const std::vector<MoveLink> links =
        predecessor == nullptr ? std::vector<MoveLink>() : write_.predecessors.at(suffix).links;
    if (replaced != nullptr && replaced == predecessor && file_.ownership == Ownership::kOwner &&
        replaced->record.links == links && replaced->record.generation == write_.generation &&
        is_document_current(*replaced, file_, document_count_, rules_)) {
      ++result_.unchanged_count;
      return {};
    }
    const bool keeps_metadata =
        base != nullptr &&
        (write_.is_temporary || (has_file_bytes(base) && file_.has_declarations_of(*base)));
    LoadRecord record = make_record(base, keeps_metadata);
    record.links = links;
    record.attachment_digest = attachment_digest;
    record.text_hash = format_text_hash(hash_document_texts(texts));

    PlannedLine line{
        .suffix = suffix, .ids = list_line_ids(suffix), .has_predecessor = predecessor != nullptr};
    if (predecessor != nullptr && predecessor != replaced) {
      line.context = predecessor->has_wall_on_id
                         ? fmt::format(
                               "the file of {} (a wall names this ID) has moved here, so add {} to that wall "
                               "and sync again: ",
                               predecessor->id, write_.id + suffix)
                         : fmt::format("the file of {} has moved here: ", predecessor->id);
    }
    json::object amendment;
    std::optional<json::object> base_metadata = make_base(suffix, base, record, keeps_metadata);
    DRIFTLESS_RETURN_IF_ERROR(add_walls_of_copies(suffix, base_metadata, line.context));
    if (predecessor != nullptr) {
      record.copied_fields_hash = predecessor == replaced
                                      ? replaced->record.copied_fields_hash
                                      : hash_copied_fields(*predecessor, *base_metadata, keeps_metadata);
    }
    if (base_metadata) {
      amendment["base"] = std::move(*base_metadata);
    }
    if (keeps_metadata) {
      amendment["keeps_metadata"] = true;
    }
    if (!options_.is_adopted) {
      amendment[kMetadataHashField] = replaced == nullptr ? "" : replaced->metadata_hash;
    }
    if (!options_.is_adopted && has_file_bytes(replaced)) {
      amendment["text_hash"] = replaced->text_hash;
    }
    const Result<std::vector<std::string>> amended_texts =
        has_file_bytes(predecessor) ? read_amended_texts(*predecessor, record, converted)
                                    : std::vector<std::string>();
    DRIFTLESS_RETURN_IF_ERROR(amended_texts);
    if (predecessor != nullptr) {
      record.copied_text_hash = predecessor == replaced ? replaced->record.copied_text_hash
                                : amended_texts->empty()
                                    ? record.text_hash
                                    : format_text_hash(hash_document_texts(*amended_texts));
    }

    append_json(line.json = R"({"id":)", json::array(line.ids.begin(), line.ids.end()));
    append_passages_member(line.json += ',', amended_texts->empty() ? texts : *amended_texts);
    append_json(line.json += R"(,"metadata":)", make_line_metadata(suffix, base, record));
    append_json(line.json += fmt::format(R"(,"{}":)", kAmendmentField), amendment);
    line.json += '}';
    result_.lines.push_back(std::move(line));
    return {};
  }

  json::object make_line_metadata(const std::string& suffix, const ListedDocument* base,
                                  const LoadRecord& record) const {
    json::object metadata = parse_metadata(file_.metadata);
    metadata[kSourceField] = write_.is_temporary && base != nullptr ? base->source : file_.source;
    store_load_record(record, metadata);
    if (!file_.load_id.empty()) {
      metadata[kLoadField] = file_.load_id;
    }
    if (!suffix.empty()) {
      metadata[kAttachmentField] = suffix.substr(1);
    }
    return metadata;
  }

  const FileWrite& write_;
  const SourceFile& file_;
  const LoadRules& rules_;
  const LineOptions& options_;
  const StoredTextReader read_texts_;
  size_t document_count_ = 0;
  FileLines result_;
};

}  // namespace

Result<FileLines> build_file_lines(const FileWrite& write, const FileContents& contents,
                                   const LoadRules& rules, const LineOptions& options,
                                   StoredTextReader read_texts) {
  return FileLineBuilder(write, rules, options, read_texts).build_lines(contents);
}

std::string format_delete_line(const ListedDocument& document) {
  // A gateway of release 0.3.0 tests only the outer hash.
  return format_json(json::object{{"id", json::array{document.id}},
                                  {"delete", true},
                                  {kMetadataHashField, document.metadata_hash},
                                  {kAmendmentField, json::object{{"text_hash", document.text_hash}}}});
}

}  // namespace driftless
