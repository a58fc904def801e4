#include "cli/passages/document_file_loader.h"

#include <future>

#include "cli/passages/document_adoption.h"
#include "cli/passages/document_deletes.h"
#include "cli/passages/edited_files.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

// Lets the other cores continue beside a slow file, and bounds the memory of converted files.
constexpr size_t kPendingFilesPerCore = 16;
constexpr size_t kMaxPendingAttachmentBytes = size_t{64} << 20;
// Of rounds in which a file or a document has changed since the plan.
constexpr int kMaxAttemptCount = 3;
// A renumbering needs three rounds. Only walls on IDs can make a longer chain of files wait for each other.
constexpr int kMaxRoundCount = 20;

Status check_file(const FileNames& names, bool is_hidden) {
  const InputFile& file = *names.input;
  if (is_hidden) {
    return make_error(ErrorCode::kForbidden,
                      "{}: the file is stored as a document which the API key may not change", file.path);
  }
  for (const std::string& id : names.ids) {
    if (const Status status = validate_id(id); !status) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}{}", file.path,
                        file.id.empty() ? "the file's path is its document's id, but " : "",
                        status.error().message);
    }
  }
  if (!is_document_file(file.path)) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the file is not {}", file.path, kDocumentExtensions);
  }
  return {};
}

}  // namespace

Status DocumentFileLoader::check_files(const InputFiles& inputs) {
  return std::ranges::all_of(inputs.files, &InputFile::is_json_lines) ? Status() : plan_round(inputs);
}

Status DocumentFileLoader::load_files(const InputFiles& inputs) {
  finished_files_.clear();
  return run_rounds(inputs, [&] { return inputs; });
}

Status DocumentFileLoader::sync_files(const InputFiles& inputs, const InputLister& list_inputs) {
  return run_rounds(inputs, list_inputs);
}

Status DocumentFileLoader::run_rounds(const InputFiles& first_inputs, const InputLister& list_inputs) {
  Result<InputFiles> inputs;
  for (int round_count = 1, attempt_count = 1;; ++round_count) {
    const uint64_t previous_deleted_count = deleted_count_;
    DRIFTLESS_RETURN_IF_ERROR(plan_round(round_count == 1 ? first_inputs : *inputs));
    apply_writes(round_count == 1);
    if (sender_.has_failed()) {
      return {};  // The sender keeps its error.
    }
    DRIFTLESS_RETURN_IF_ERROR(find_exposed_attachments());
    for (const SourceFile* file : round_.outdated_files) {
      finished_files_.erase(get_file_key(*file));
    }
    DRIFTLESS_RETURN_IF_ERROR(apply_deletes(list_inputs));
    const bool is_outdated = !round_.outdated_files.empty() || round_.outdated_delete_count != 0;
    const bool has_freed_id = !round_.plan.deferred_files.empty() && deleted_count_ != previous_deleted_count;
    if (round_count == kMaxRoundCount ||
        (is_outdated ? attempt_count++ == kMaxAttemptCount : !has_freed_id)) {
      break;
    }
    if (is_outdated) {
      report_.print_message("files or documents have changed since they were listed: the load starts again");
    }
    repeated_count_ += round_.outdated_line_count;
    inputs = list_inputs();
    DRIFTLESS_RETURN_IF_ERROR(inputs);
  }
  for (const SourceFile* file : round_.plan.deferred_files) {
    report_error(
        *file,
        fmt::format(
            "{}: not loaded, because the document {} belongs to another file, which could not be moved",
            file->path, file->id));
  }
  for (const std::string& reason : round_.plan.withheld_delete_reasons) {
    report_.record_status(make_error(ErrorCode::kConflict, "{}", reason));
  }
  if (const uint64_t count = round_.outdated_delete_count + round_.rejected_delete_count; count != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} deletes were rejected", count);
  }
  return {};
}

Status DocumentFileLoader::plan_round(const InputFiles& inputs) {
  round_ = {};
  Result<LoadSurvey> survey =
      survey_load(client_, sender_.get_headers(), options_, inputs, outdated_ids_, file_reader_);
  DRIFTLESS_RETURN_IF_ERROR(survey);
  round_.survey = std::move(*survey);
  DRIFTLESS_RETURN_IF_ERROR(compare_edited_files(client_, round_.survey, file_reader_));
  Result<LoadPlan> plan = plan_load(round_.survey.files, round_.survey.stored_files, round_.survey.rules);
  DRIFTLESS_RETURN_IF_ERROR(plan);
  round_.plan = std::move(*plan);
  return check_edited_files(client_, round_.plan, round_.survey.rules, file_reader_);
}

DocumentFileLoader::FileKey DocumentFileLoader::get_file_key(const SourceFile& file) const {
  return {file.path, file.has_declared_id ? file.id : ""};
}

Result<FileLines> DocumentFileLoader::build_lines(const FileWrite& write) {
  const SourceFile& file = *write.file;
  const size_t index = round_.survey.get_index(file);
  const FileNames& names = round_.survey.names[index];
  DRIFTLESS_RETURN_IF_ERROR(check_file(names, round_.survey.hidden_indexes.contains(index)));
  const Result<FileContents> contents = file_reader_.read_contents(file);
  DRIFTLESS_RETURN_IF_ERROR(contents);
  const ListedDocument* replaced = write.replaced == nullptr ? nullptr : write.replaced->find_document("");
  const LineOptions options{
      .may_delete = round_.plan.may_delete,
      .new_ids = write.is_temporary ? std::vector<std::string>() : names.ids,
      .is_adopted = replaced != nullptr && replaced->source.empty() && !file.has_declared_id};
  if (options.is_adopted) {
    boost::json::object metadata = parse_metadata(file.metadata);
    metadata[kSourceField] = file.source;
    adopt_document(client_, sender_.get_headers(), write.id, *contents->documents.front().passages, metadata);
  }
  return build_file_lines(write, *contents, round_.survey.rules, options,
                          [&](const ListedDocument& document) {
                            return read_stored_texts(client_, document).map_error([&](const Error& error) {
                              return Error{error.code, fmt::format("{}: {}", file.path, error.message)};
                            });
                          });
}

void DocumentFileLoader::apply_writes(bool is_first_round) {
  const LoadPlan& plan = round_.plan;
  unchanged_count_ += is_first_round ? plan.unchanged_count : 0;
  for (const FileRefusal& refusal : plan.refusals) {
    if (!finished_files_.contains(get_file_key(*refusal.file))) {
      report_error(*refusal.file, fmt::format("{}: {}", refusal.file->path, refusal.reason));
    }
  }
  std::deque<std::pair<const FileWrite*, std::future<Result<FileLines>>>> pending_writes;
  const auto complete_oldest_write = [&] {
    send_lines(*pending_writes.front().first, pending_writes.front().second.get(), is_first_round);
    pending_writes.pop_front();
  };
  for (const FileWrite& write : plan.writes) {
    if (sender_.has_failed() || finished_files_.contains(get_file_key(*write.file))) {
      round_.incomplete_files.insert(write.file);
      continue;
    }
    if (pending_writes.size() >= kPendingFilesPerCore * get_core_count()) {
      complete_oldest_write();
    }
    std::packaged_task<Result<FileLines>()> task([this, &write] { return build_lines(write); });
    pending_writes.emplace_back(&write, task.get_future());
    readers_.submit(std::move(task));
  }
  while (!pending_writes.empty()) {
    complete_oldest_write();
  }
  send_attachments();
  std::ignore = sender_.finish();  // The sender keeps its error.
  // The next round of a sync finds the written files unchanged.
  for (const FileWrite& write : options_.is_sync ? std::span<const FileWrite>() : plan.writes) {
    finished_files_.insert(get_file_key(*write.file));
  }
}

void DocumentFileLoader::send_lines(const FileWrite& write, Result<FileLines> result, bool is_first_round) {
  const SourceFile& file = *write.file;
  if (is_first_round) {
    report_.complete_file(sender_, file.path);
  }
  if (!result) {
    round_.incomplete_files.insert(&file);
    const bool is_outdated = result.error().code == ErrorCode::kPreconditionFailed;
    round_.has_changed_file |= is_outdated;
    report_error(file, result.error().message, is_outdated);
    return;
  }
  unchanged_count_ += is_first_round ? result->unchanged_count : 0;
  if (!result->is_complete) {
    round_.incomplete_files.insert(&file);
  }
  if (!result->obsolete_documents.empty()) {
    round_.obsolete_documents[&file] = std::move(result->obsolete_documents);
  }
  // The write under the file's own ID reports these.
  if (!write.is_temporary) {
    for (const std::string& warning : result->warnings) {
      report_.print_message("warning: " + warning);
    }
    for (const std::string& message : result->unread_parts) {
      report_.report_unread_part(message);
      record_failure(file, /*is_outdated=*/false);
    }
    for (const std::string& message : result->errors) {
      report_error(file, message);
    }
  }
  for (PlannedLine& line : result->lines) {
    if (line.suffix.empty()) {
      send_line(file, std::move(line));
    } else {
      round_.attachment_bytes += line.json.size();
      round_.attachment_lines.emplace_back(&file, std::move(line));
    }
  }
  if (round_.attachment_bytes > kMaxPendingAttachmentBytes) {
    send_attachments();
  }
}

void DocumentFileLoader::send_line(const SourceFile& file, PlannedLine line) {
  report_.count_submission(sender_);
  const std::string& name = round_.line_names.emplace_back(file.path + line.suffix);
  round_.lines[name.data()] = {&file, line.ids.back(), std::move(line.context)};
  std::ignore = sender_.add_line(line.ids, line.json, {name});  // The sender keeps its error.
}

void DocumentFileLoader::send_attachments() {
  if (round_.attachment_lines.empty() || !sender_.finish()) {
    return;
  }
  // A refused attachment does not stop the others.
  const std::set<const SourceFile*> rejected_files = round_.rejected_files;
  for (auto& [file, line] : std::exchange(round_.attachment_lines, {})) {
    if (rejected_files.contains(file)) {
      continue;
    }
    if (const std::string& id = line.ids.back(); !line.has_predecessor) {
      round_.added_attachments.push_back({file, id.substr(0, id.size() - line.suffix.size()), line.suffix});
    }
    send_line(*file, std::move(line));
  }
  round_.attachment_bytes = 0;
}

// An update of an e-mail misses the attachments that are not stored yet. The next round gives them its wall.
Status DocumentFileLoader::find_exposed_attachments() {
  if (!round_.survey.rules.keeps_walls()) {
    return {};
  }
  std::vector<FileQuery> queries;
  queries.reserve(round_.added_attachments.size());
  for (const auto& [file, mail_id, suffix] : round_.added_attachments) {
    if (validate_id(mail_id + suffix)) {
      queries.push_back({"", {mail_id, mail_id + suffix}});
    }
  }
  StoredFileReader reader(client_, sender_.get_headers(), /*may_remove_walls=*/false);
  // The gateway answers these queries once the running updates of the walls' fields have ended. There is no
  // timeout for that, because no later load would check the attachments.
  Result<std::vector<bool>> result = reader.find_documents(queries);
  while (!result && result.error().code == ErrorCode::kOverloaded) {
    report_.print_message(fmt::format("waiting to check the walls of {} new attachments: {}", queries.size(),
                                      result.error().message));
    reader.get_files().clear();
    result = reader.find_documents(queries);
  }
  DRIFTLESS_RETURN_IF_ERROR(result);
  for (const auto& [file, mail_id, suffix] : round_.added_attachments) {
    StoredFile& stored = reader.get_files()[mail_id];
    const ListedDocument* attachment = stored.find_document(suffix);
    const auto mail = stored.documents.find("");
    if (attachment == nullptr || attachment->record.bytes_digest != file->bytes_digest) {
      continue;
    }
    if (mail != stored.documents.end()) {
      mail->second.has_wall_on_id = false;  // Such a wall covers the attachments by itself.
      if (repeats_later_wall(attachment->metadata, mail->second, reader.get_wall_fields())) {
        continue;
      }
    }
    round_.exposed_attachments.push_back(*attachment);
    round_.incomplete_files.insert(file);
    report_error(
        *file,
        fmt::format("{}{}: not kept, because an update has put the e-mail behind a wall during the load",
                    file->path, suffix),
        /*is_outdated=*/true);
  }
  return {};
}

void DocumentFileLoader::report_error(const SourceFile& file, std::string_view message, bool is_outdated) {
  report_.count_submission(sender_);
  report_.report_rejection({}, message);
  record_failure(file, is_outdated);
}

void DocumentFileLoader::record_failure(const SourceFile& file, bool is_outdated) {
  finished_files_.insert(get_file_key(file));
  if (is_outdated) {
    round_.outdated_files.insert(&file);
    ++round_.outdated_line_count;
  }
}

void DocumentFileLoader::report_rejection(const BulkSender::LineLocation& location,
                                          std::string_view message) {
  const SentLine& line = round_.lines.at(location.source.data());
  const bool is_outdated = message.starts_with(kMetadataHashField);
  report_.report_rejection(location, (is_outdated ? "" : line.context) + std::string(message));
  round_.rejected_files.insert(line.file);
  round_.incomplete_files.insert(line.file);
  record_failure(*line.file, is_outdated);
  if (is_outdated) {
    outdated_ids_.insert(line.id);
  }
}

Status DocumentFileLoader::apply_deletes(const InputLister& list_inputs) {
  const auto is_incomplete = [&](const SourceFile* file) { return round_.incomplete_files.contains(file); };
  LoadPlan& plan = round_.plan;
  // A file that has changed since the plan may be any one that has moved.
  std::erase_if(plan.deletes, [&](const FileDelete& step) {
    return round_.has_changed_file || std::ranges::any_of(step.required_files, is_incomplete);
  });
  const auto list_documents = [&](const std::set<std::string>& kept_ids) {
    std::vector<const ListedDocument*> documents;
    documents.reserve(round_.exposed_attachments.size());
    for (const ListedDocument& attachment : round_.exposed_attachments) {
      documents.push_back(&attachment);
    }
    for (const auto& [file, obsolete_documents] : round_.obsolete_documents) {
      if (!round_.rejected_files.contains(file)) {
        std::ranges::copy(obsolete_documents, std::back_inserter(documents));
      }
    }
    for (const FileDelete& step : plan.deletes) {
      for (const auto& [suffix, document] : step.stored->documents) {
        if (!kept_ids.contains(step.stored->id)) {
          documents.push_back(&document);
        }
      }
    }
    return documents;
  };
  const std::vector<const ListedDocument*> planned_documents = list_documents({});
  if (planned_documents.empty()) {
    return {};
  }
  std::set<std::string> unmarked_ids;
  Status mark_status = mark_documents(client_, planned_documents, unmarked_ids);
  // A full disk takes only so many marks. Deleting those documents lets an erasure make room for the others.
  if (!mark_status && mark_status.error().code != ErrorCode::kOverloaded) {
    return mark_status;
  }
  // Another load may have stored a file that was added after this one had listed the files.
  const Result<InputFiles> current_inputs = list_inputs();
  DRIFTLESS_RETURN_IF_ERROR(current_inputs);
  const std::set<std::string> returned_ids =
      find_returned_files(round_.survey, plan, *current_inputs, file_reader_);
  round_.outdated_delete_count += returned_ids.size();
  // An attachment of other bytes than its e-mail may belong to one that has taken the ID since the listing.
  // The e-mail's delete is then refused.
  std::map<const ListedDocument*, std::string> mail_ids;
  for (const FileDelete& step : plan.deletes) {
    const ListedDocument& first = step.stored->get_first_document();
    for (const auto& [suffix, document] : step.stored->documents) {
      if (document.record.bytes_digest != first.record.bytes_digest) {
        mail_ids[&document] = first.id;
      }
    }
  }
  std::set<std::string, std::less<>> rejected_ids(unmarked_ids.begin(), unmarked_ids.end());
  for (const bool is_second_pass : {false, true}) {
    std::vector<const ListedDocument*> documents = list_documents(returned_ids);
    std::erase_if(documents, [&](const ListedDocument* document) {
      if (unmarked_ids.contains(document->id)) {
        return true;
      }
      const auto mail_id = mail_ids.find(document);
      return mail_id == mail_ids.end() ? is_second_pass
                                       : !is_second_pass || rejected_ids.contains(mail_id->second);
    });
    if (documents.empty()) {
      continue;
    }
    const Result<uint64_t> deleted_count =
        delete_documents(client_, sender_.get_headers(), options_.concurrency, documents,
                         [&](std::string_view id, std::string_view message) {
                           report_.print_message(fmt::format("{}: {}", id, message));
                           rejected_ids.emplace(id);
                           ++(message.starts_with(kMetadataHashField) ? round_.outdated_delete_count
                                                                      : round_.rejected_delete_count);
                         });
    DRIFTLESS_RETURN_IF_ERROR(deleted_count);
    deleted_count_ += *deleted_count;
  }
  return mark_status;
}

}  // namespace driftless
