#include "gateway/documents/document_write.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <random>

#include "common/hash.h"
#include "common/json.h"
#include "gateway/documents/document_plan.h"
#include "gateway/documents/hidden_documents.h"
#include "gateway/selection/filtered_delete.h"
#include "gateway/write/bulk_write.h"

namespace driftless {
namespace {

// Each passage repeats its document's metadata, so a request is expanded only this much at a time.
constexpr size_t kMaxStepBytes = size_t{8} << 20;
constexpr int kMaxAttemptCount = 6;

struct PendingDocument {
  const SplitDocument* document = nullptr;
  // Sums of hash_bytes(ID, version) over its passages.
  uint64_t written_digest = 0;
  uint64_t stored_digest = 0;
};

struct PendingPassage {
  PendingDocument* entry = nullptr;
  std::string id;
};

class DocumentWrite {
 public:
  DocumentWrite(const GatewayContext& context, const ApiRequest& request, DocumentPlan plan)
      : context_(context),
        request_(request),
        documents_(std::move(plan.documents)),
        old_passage_delete_(context, request) {
    for (LineError& line : plan.errors) {
      errors_.emplace(line.line_number, std::move(line.error));
    }
  }

  Task<Result<std::string>> write_all_documents() {
    Status status = co_await select_pending_documents();
    if (status) {
      status = co_await write_until_verified();
    }
    add_audit_fields();
    if (!status) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the documents may be partly written, so repeat the request: {}",
                           status.error().message);
    }
    co_return format_reply();
  }

 private:
  Task<Status> select_pending_documents() {
    const auto hidden_ids =
        co_await find_hidden_documents(context_, documents_, request_.caller.mandatory_filter);
    if (!hidden_ids) {
      co_return tl::unexpected(hidden_ids.error());
    }
    std::map<std::string_view, const SplitDocument*> last_versions;
    for (const SplitDocument& document : documents_) {
      if (hidden_ids->contains(document.id)) {
        errors_[document.line_number] = {ErrorCode::kForbidden,
                                         "the API key may not change the document with this id"};
      } else {
        last_versions[document.id] = &document;
      }
    }
    for (const auto& [id, document] : last_versions) {
      pending_.push_back({document});
    }
    co_return Status();
  }

  Task<Status> write_until_verified() {
    for (int attempt_count = 1;; ++attempt_count) {
      const TimePoint start_time = Clock::now();
      const Status status = co_await write_pending_documents();
      std::erase_if(pending_, [&](const PendingDocument& entry) {
        return entry.stored_digest == entry.written_digest || errors_.contains(entry.document->line_number);
      });
      if (!status || pending_.empty()) {
        co_return status;
      }
      if (attempt_count == kMaxAttemptCount) {
        co_return make_error(ErrorCode::kUnavailable, "other requests keep writing the document \"{}\"",
                             pending_.front().document->id);
      }
      std::random_device random;
      const Duration backoff =
          (Clock::now() - start_time) * std::uniform_int_distribution(0, 2 << attempt_count)(random);
      co_await sleep_for(std::min<Duration>(backoff, kWriteTimeout));
    }
  }

  Task<Status> write_pending_documents() {
    for (PendingDocument& entry : pending_) {
      entry.written_digest = 0;
    }
    Status status;
    for (pending_index_ = 0; status && pending_index_ < pending_.size();) {
      const size_t first_index = pending_index_;
      status = co_await write_next_passages();
      if (status) {
        status = co_await delete_old_passages(
            std::span(pending_).subspan(first_index, pending_index_ - first_index));
      }
    }
    co_return status;
  }

  // Returns the next passages as a bulk body, and appends one element per line to passages.
  std::string format_next_passages(std::vector<PendingPassage>& passages) {
    std::string body;
    const size_t end_index = std::min(pending_.size(), pending_index_ + kMaxDocumentsPerFilter);
    while (pending_index_ < end_index && body.size() < kMaxStepBytes) {
      const SplitDocument& document = *pending_[pending_index_].document;
      if (passage_index_ == document.texts.size()) {
        ++pending_index_;
        passage_index_ = 0;
        continue;
      }
      passages.push_back({&pending_[pending_index_], document.get_passage_id(passage_index_)});
      body += format_passage_line({passages.back().id, document.texts[passage_index_], document.metadata});
      body += '\n';
      ++passage_index_;
    }
    return body;
  }

  Task<Status> write_next_passages() {
    const uint32_t shard_count = context_.topology_source.get_shard_count();
    std::vector<PendingPassage> passages;
    Result<BulkPlan> plan = co_await run_sized_work(context_, kMaxStepBytes, [&] {
      const WriteOrigin origin{.caller = {.mandatory_filter = request_.caller.mandatory_filter}};
      return plan_bulk(format_next_passages(passages), shard_count, origin);
    });
    if (!plan) {
      co_return tl::unexpected(plan.error());
    }
    const BulkResult result = co_await await_callback<BulkResult>([&](auto on_done) {
      write_bulk(context_, std::move(*plan), request_.http.connection, std::move(on_done));
    });
    for (const LineError& line : result.errors) {
      if (line.error.code != ErrorCode::kForbidden) {
        co_return tl::unexpected(line.error);
      }
      errors_.emplace(passages[line.line_number - 1].entry->document->line_number, line.error);
    }
    for (const auto& [line_number, version] : result.versions) {
      passages[line_number - 1].entry->written_digest += hash_bytes(passages[line_number - 1].id, version);
    }
    co_return Status();
  }

  // Also sets each stored_digest, from a read that follows the last delete.
  Task<Status> delete_old_passages(std::span<PendingDocument> entries) {
    absl::flat_hash_map<std::string_view, PendingDocument*> entries_by_id;
    boost::json::array ids;
    for (PendingDocument& entry : entries) {
      if (!errors_.contains(entry.document->line_number)) {
        entries_by_id[entry.document->id] = &entry;
        ids.emplace_back(entry.document->id);
      }
    }
    const std::string filter = combine_filters(make_document_filter(ids), request_.caller.mandatory_filter);
    bool has_old_passage = !ids.empty();
    const FilteredDelete::Predicate visit_match = [&](std::string_view id, Version version) {
      const auto [document_id, index] = parse_passage_id(id);
      const auto found = entries_by_id.find(document_id);
      if (found == entries_by_id.end()) {
        return false;
      }
      found->second->stored_digest += hash_bytes(id, version);
      const bool is_old = index >= found->second->document->texts.size();
      has_old_passage |= is_old;
      return is_old;
    };
    Status status;
    while (status && std::exchange(has_old_passage, false)) {
      for (PendingDocument& entry : entries) {
        entry.stored_digest = 0;
      }
      status = co_await old_passage_delete_.delete_matches(filter, visit_match);
    }
    co_return status;
  }

  void add_audit_fields() const {
    if (const auto& audit = request_.caller.audit) {
      boost::json::array ids;
      for (const SplitDocument& document : documents_) {
        ids.emplace_back(document.id);
      }
      audit->add_json("documents", format_json(ids));
    }
    old_passage_delete_.finish_audit();
  }

  std::string format_reply() const {
    BulkResult result;
    size_t passage_count = 0;
    for (const SplitDocument& document : documents_) {
      if (!errors_.contains(document.line_number)) {
        ++result.acknowledged_count;
        passage_count += document.texts.size();
      }
    }
    for (const auto& [line_number, error] : errors_) {
      result.errors.push_back({line_number, error});
    }
    return fmt::format(R"({{{},"passage_count":{}}})", format_bulk_fields(result), passage_count);
  }

  const GatewayContext& context_;
  const ApiRequest& request_;
  const std::vector<SplitDocument> documents_;
  FilteredDelete old_passage_delete_;
  std::map<uint64_t, Error> errors_;      // By line number.
  std::vector<PendingDocument> pending_;  // The last line of each ID, until it is verified.
  // The next passage to write.
  size_t pending_index_ = 0;
  size_t passage_index_ = 0;
};

}  // namespace

Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request) {
  const std::string& body = request.http.body;
  const Result<WriteOrigin> origin = parse_write_origin(request);
  Result<DocumentPlan> plan = co_await run_sized_work(context, body.size(), [&] {
    return origin.and_then(std::bind_front(plan_documents, std::string_view(body)));
  });
  if (!plan) {
    co_return tl::unexpected(plan.error());
  }
  DocumentWrite write(context, request, std::move(*plan));
  co_return co_await write.write_all_documents();
}

}  // namespace driftless
