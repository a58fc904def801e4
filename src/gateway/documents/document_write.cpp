#include "gateway/documents/document_write.h"

#include <absl/container/flat_hash_map.h>

#include <charconv>
#include <map>

#include "common/json.h"
#include "gateway/documents/document_plan.h"
#include "gateway/selection/filtered_delete.h"
#include "gateway/write/bulk_write.h"

namespace driftless {
namespace {

// Each passage repeats its document's metadata, so a request is expanded only this much at a time.
constexpr size_t kMaxStepBytes = size_t{8} << 20;
// Bounds the filter that finds old passages.
constexpr size_t kMaxStepDocumentCount = 500;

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
    Status status;
    while (status && document_index_ < documents_.size()) {
      const size_t first_index = document_index_;
      status = co_await write_next_passages();
      if (status) {
        status = co_await delete_old_passages(
            std::span(documents_).subspan(first_index, document_index_ - first_index));
      }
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
  // Returns the next passages as a bulk body, and appends the line number of each one's document.
  std::string format_next_passages(std::vector<uint64_t>& line_numbers) {
    std::string body;
    const size_t end_index = std::min(documents_.size(), document_index_ + kMaxStepDocumentCount);
    while (document_index_ < end_index && body.size() < kMaxStepBytes &&
           line_numbers.size() < kMaxInvalidLineCount) {
      SplitDocument& document = documents_[document_index_];
      if (passage_index_ == document.texts.size()) {
        ++document_index_;
        passage_index_ = 0;
        continue;
      }
      body += format_passage_line({document.get_passage_id(passage_index_),
                                   std::move(document.texts[passage_index_]), document.metadata});
      body += '\n';
      line_numbers.push_back(document.line_number);
      ++passage_index_;
    }
    return body;
  }

  Task<Status> write_next_passages() {
    const uint32_t shard_count = context_.topology_source.get_topology().value()->shards.size();
    std::vector<uint64_t> line_numbers;
    BulkPlan plan = co_await run_sized_work(context_, kMaxStepBytes, [&] {
      const WriteOrigin origin{.caller = {.mandatory_filter = request_.caller.mandatory_filter}};
      return plan_bulk(format_next_passages(line_numbers), shard_count, origin).value();
    });
    const BulkResult result = co_await await_callback<BulkResult>([&](auto on_done) {
      write_bulk(context_, std::move(plan), request_.http.connection, std::move(on_done));
    });
    for (const LineError& line : result.errors) {
      if (line.error.code != ErrorCode::kForbidden) {
        co_return tl::unexpected(line.error);
      }
      errors_.emplace(line_numbers[line.line_number - 1], line.error);
    }
    co_return Status();
  }

  Task<Status> delete_old_passages(std::span<const SplitDocument> written_documents) {
    absl::flat_hash_map<std::string_view, const SplitDocument*> documents_by_id;
    boost::json::array ids;
    for (const SplitDocument& document : written_documents) {
      if (!errors_.contains(document.line_number) && !is_being_rewritten(document.id)) {
        documents_by_id[document.id] = &document;
        ids.emplace_back(document.id);
      }
    }
    // The filter alone is too wide: it equates IDs that differ in Unicode form, and others may set the field
    // too.
    const FilteredDelete::IdPredicate is_old = [&](std::string_view id) {
      const size_t separator = id.rfind('#');
      const auto found = documents_by_id.find(id.substr(0, separator));
      size_t index = 0;
      std::from_chars(id.begin() + (separator + 1), id.end(), index);
      return found != documents_by_id.end() && index >= found->second->texts.size() &&
             id == found->second->get_passage_id(index);
    };
    const std::string filter = combine_filters(
        fmt::format(R"({{"{}":{}}})", kDocumentField, format_json(ids)), request_.caller.mandatory_filter);
    co_return co_await old_passage_delete_.delete_matches(filter, is_old);
  }

  // True if a later line for the same document is partly written. That line's step deletes the old passages.
  bool is_being_rewritten(std::string_view id) const {
    return passage_index_ != 0 && documents_[document_index_].id == id;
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
  std::vector<SplitDocument> documents_;
  FilteredDelete old_passage_delete_;
  std::map<uint64_t, Error> errors_;  // By line number.
  // The next passage to write.
  size_t document_index_ = 0;
  size_t passage_index_ = 0;
};

}  // namespace

Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request) {
  const std::string& body = request.http.body;
  Result<DocumentPlan> plan =
      co_await run_sized_work(context, body.size(), [&] { return plan_documents(body); });
  if (!plan) {
    co_return tl::unexpected(plan.error());
  }
  DocumentWrite write(context, request, std::move(*plan));
  co_return co_await write.write_all_documents();
}

}  // namespace driftless
