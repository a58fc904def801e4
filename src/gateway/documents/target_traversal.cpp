#include "gateway/documents/target_traversal.h"

#include <map>
#include <set>

#include "common/passages/document_id.h"
#include "gateway/documents/unfinished_targets.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_listing.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

// A search waits until the batches before it are applied on every shard, so they are small, and few full
// ones are in flight at a time.
constexpr size_t kTargetsPerBatch = 256;
constexpr size_t kShardsPerConcurrentBatch = 4;

// A page has about one batch for each shard. Its size bounds the memory, and how long a lock is held.
constexpr size_t kMinPageSize = 4096;
constexpr size_t kMaxPageSize = 65'536;

using PassagesByShard = std::vector<std::vector<proto::SelectedPassage>>;

// The matches in one range of IDs.
struct TargetPage {
  std::vector<std::string> document_ids;  // Sorted, and not visited yet.
  PassagesByShard other_passages;         // Of no document.
  std::optional<std::string> last_id;     // Unset if the range has no end.
};

// Returns the documents that can have passages both up to and after passage_id.
std::vector<std::string_view> list_spanning_documents(std::string_view passage_id) {
  std::vector<std::string_view> document_ids;
  for (size_t size = 1; (size = passage_id.find('#', size)) != std::string_view::npos; ++size) {
    document_ids.push_back(passage_id.substr(0, size));
  }
  return document_ids;
}

void add_target(const Topology& topology, const proto::StoredPassage& passage, PassagesByShard& targets) {
  proto::SelectedPassage& target = targets[to_underlying(topology.find_shard(passage.id()))].emplace_back();
  target.set_id(passage.id());
  target.set_version(passage.version());
}

struct DeleteRound {
  PassagesByShard other_passages;  // At most one batch for each shard, without any passage ID#0.
  PassagesByShard first_passages;  // The passages ID#0 of the documents that have no target in a later round.
  std::vector<std::string> document_ids;  // Of first_passages, sorted.
};

// Every target is a passage of a document.
std::vector<DeleteRound> plan_delete_rounds(const PassagesByShard& targets) {
  const DeleteRound empty_round{PassagesByShard(targets.size()), PassagesByShard(targets.size())};
  std::vector<DeleteRound> rounds{empty_round};
  std::map<std::string_view, size_t> last_round_indexes;
  std::map<std::string_view, std::pair<size_t, const proto::SelectedPassage*>> first_passages;
  for (size_t shard_index = 0; shard_index < targets.size(); ++shard_index) {
    size_t passage_count = 0;
    for (const proto::SelectedPassage& passage : targets[shard_index]) {
      const PassageLocation location = parse_passage_id(passage.id()).value();
      if (location.index == 0) {
        first_passages[location.document_id] = {shard_index, &passage};
        continue;
      }
      const size_t round_index = passage_count++ / kTargetsPerBatch;
      if (round_index == rounds.size()) {
        rounds.push_back(empty_round);
      }
      rounds[round_index].other_passages[shard_index].push_back(passage);
      size_t& last_round_index = last_round_indexes[location.document_id];
      last_round_index = std::max(last_round_index, round_index);
    }
  }
  for (const auto& [document_id, target] : first_passages) {
    DeleteRound& round = rounds[last_round_indexes[document_id]];
    round.first_passages[target.first].push_back(*target.second);
    round.document_ids.emplace_back(document_id);
  }
  return rounds;
}

class TargetTraversal {
 public:
  // change is null for a traversal without locks and barriers.
  TargetTraversal(const GatewayContext& context, FilterChange* change, const WriteTargets& targets,
                  const TargetVisitor& visit_batch)
      : context_(context),
        change_(change),
        request_(change == nullptr ? nullptr : &change->get_request()),
        targets_(targets),
        outer_lock_(change == nullptr ? nullptr : change->get_lock()),
        visit_batch_(visit_batch) {}

  Task<Status> visit_all_targets() {
    Status status;
    if (!targets_.get_document_ids().empty()) {
      status = co_await visit_named_documents(targets_.get_document_ids());
    } else if (request_ != nullptr && outer_lock_ == nullptr) {  // Taking a lock commits the barriers too.
      const ShardVisitor commit = [&](ShardId shard) {
        return commit_barrier(context_, shard, *request_, {});
      };
      status = co_await visit_shards(context_, kMaxConcurrentReadCount, commit);
    }
    for (std::optional<std::string> after_id = ""; status && after_id;) {
      Result<TargetPage> page = co_await select_targets(*after_id);
      if (!page) {
        co_return tl::unexpected(page.error());
      }
      status = co_await visit_page(*page);
      after_id = std::move(page->last_id);
    }
    co_return status;
  }

 private:
  using GroupVisitor = std::function<Task<Status>(std::span<const std::string> document_ids, DocumentLock*)>;

  // A listing reads the shards at different times, so it can miss both the new passages of an amendment and
  // the old ones that it deletes. The amendment has then written the new ones before a second listing starts.
  Task<Result<TargetPage>> select_targets(const std::string& after_id) {
    std::vector<PassagePage> listings(request_ == nullptr ? 1 : 2);
    for (PassagePage& listing : listings) {
      Result<PassagePage> result =
          co_await list_passage_ids(context_, targets_.get_listing_filter(), after_id, page_size_);
      if (!result) {
        co_return tl::unexpected(result.error());
      }
      listing = std::move(*result);
    }
    co_return co_await run_sized_work(context_, listings.back().passages.size() * kMaxIdBytes,
                                      [&] { return build_page(listings, after_id); });
  }

  TargetPage build_page(std::span<const PassagePage> listings, std::string_view after_id) const {
    TargetPage page;
    for (const PassagePage& listing : listings) {
      if (!listing.is_last && (!page.last_id || listing.passages.back().id() < *page.last_id)) {
        page.last_id = listing.passages.back().id();
      }
    }
    // A document that spans the end of a page is visited with that page, and with no later one.
    std::set<std::string_view> document_ids;
    if (page.last_id) {
      std::ranges::copy(list_spanning_documents(*page.last_id),
                        std::inserter(document_ids, document_ids.end()));
    }
    page.other_passages.resize(shard_count_);
    for (const PassagePage& listing : listings) {
      for (const proto::StoredPassage& passage : listing.passages) {
        if (page.last_id && passage.id() > *page.last_id) {
          break;
        }
        if (const std::optional<PassageLocation> location = parse_passage_id(passage.id())) {
          document_ids.insert(location->document_id);
        } else if (&listing == &listings.back()) {
          add_target(*topology_, passage, page.other_passages);
        }
      }
    }
    for (const std::string_view id : list_spanning_documents(after_id)) {
      document_ids.erase(id);
    }
    for (const std::string_view id : document_ids) {
      if (!std::ranges::binary_search(targets_.get_document_ids(), id, std::less())) {
        page.document_ids.emplace_back(id);
      }
    }
    return page;
  }

  Task<Status> visit_page(const TargetPage& page) {
    if (change_ != nullptr && !std::ranges::all_of(page.other_passages, std::ranges::empty)) {
      if (const Status status = co_await change_->commit_registration(); !status) {
        co_return status;
      }
    }
    if (const Status status =
            co_await visit_passages(page.other_passages, targets_.get_filter(), outer_lock_);
        !status) {
      co_return status;
    }
    const GroupVisitor visit_group = [&](std::span<const std::string> document_ids, DocumentLock* lock) {
      // The group's share of the page, and room for the rest of a document that spans the page's end.
      const size_t limit = page_size_ * document_ids.size() / page.document_ids.size() + kTargetsPerBatch;
      return visit_listed_group(document_ids, limit, lock);
    };
    co_return co_await visit_documents(page.document_ids, visit_group);
  }

  // As with listed documents, one lock covers about a page of passages, or else one document.
  Task<Status> visit_named_documents(std::span<const std::string> document_ids) {
    std::vector<size_t> passage_counts(document_ids.size());
    const DocumentPageVisitor count_page = [&](const proto::DocumentResponse& page) {
      for (const proto::DocumentPassage& passage : page.passages()) {
        ++passage_counts[passage.document_index()];
      }
      return make_ready_task(Status());
    };
    const ShardVisitor read_shard = [&](ShardId shard) {
      return visit_document_passages(context_, shard, document_ids, count_page);
    };
    Status status;
    if (request_ != nullptr && document_ids.size() > 1) {
      status = co_await visit_shards(context_, kMaxConcurrentReadCount, read_shard);
    }
    const GroupVisitor visit_group = std::bind_front(&TargetTraversal::visit_named_group, this);
    for (size_t begin = 0, end = 0; status && begin < document_ids.size(); begin = end) {
      size_t passage_count = passage_counts[end++];
      while (end < document_ids.size() && passage_count + passage_counts[end] <= page_size_) {
        passage_count += passage_counts[end++];
      }
      status = co_await visit_documents(document_ids.subspan(begin, end - begin), visit_group);
    }
    co_return status;
  }

  Task<Status> visit_documents(std::span<const std::string> document_ids, const GroupVisitor& visit_group) {
    Status status;
    while (status && !document_ids.empty()) {
      const std::span group = document_ids.first(std::min(document_ids.size(), kMaxLockedDocumentCount));
      document_ids = document_ids.subspan(group.size());
      if (request_ == nullptr) {
        status = co_await visit_group(group, nullptr);
      } else {
        DocumentLock lock(context_, group, outer_lock_);
        const std::function<Task<Status>()> visit = [&] {
          return visit_locked_group(group, lock, visit_group);
        };
        status = co_await lock.run_locked(*request_, visit);
      }
    }
    co_return status;
  }

  Task<Status> visit_locked_group(std::span<const std::string> document_ids, DocumentLock& lock,
                                  const GroupVisitor& visit_group) {
    UnfinishedTargets unfinished(context_, *change_, lock);
    Status status = co_await change_->check_no_later_change();
    if (status) {
      status = co_await unfinished.read_documents(document_ids);
    }
    if (status) {
      unfinished_ = &unfinished;
      status = co_await visit_group(document_ids, &lock);
      unfinished_ = nullptr;
    }
    if (status) {
      change_->register_update(lock);  // The group may have had no target.
      status = co_await unfinished.finish_documents();
    }
    co_return status;
  }

  Task<Status> visit_named_group(std::span<const std::string> document_ids, DocumentLock* lock) {
    const TargetFilter& filter = targets_.get_filter();
    PassagesByShard passages(shard_count_);
    std::vector<bool> is_stored(document_ids.size());
    const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
      const DocumentPageVisitor add_matches = [&](const proto::DocumentResponse& page) -> Task<Status> {
        for (const proto::DocumentPassage& passage : page.passages()) {
          is_stored[passage.document_index()] = true;
        }
        std::vector<proto::SelectedPassage> matches = co_await run_sized_work(
            context_, page.ByteSizeLong(), [&] { return select_matches(page, document_ids, filter.parsed); });
        std::ranges::move(matches, std::back_inserter(passages[to_underlying(shard)]));
        co_return Status();
      };
      co_return co_await visit_document_passages(context_, shard, document_ids, add_matches);
    };
    if (const Status status = co_await visit_shards(context_, kMaxConcurrentReadCount, read_shard); !status) {
      co_return status;
    }
    std::vector<std::string> absent_ids;
    for (size_t index = 0; targets_.selects_whole_documents() && index < document_ids.size(); ++index) {
      if (!is_stored[index]) {
        absent_ids.push_back(document_ids[index]);
      }
    }
    co_return co_await visit_passages(passages, filter, lock, absent_ids);
  }

  // Lists the matches in the documents' range of IDs again. A read by IDs would cost as much as all their
  // passages.
  Task<Status> visit_listed_group(std::span<const std::string> document_ids, size_t limit,
                                  DocumentLock* lock) {
    std::string after_id = document_ids.front() + '#';
    std::string end_id;
    for (const std::string& id : document_ids) {
      std::string bound = id + '#';
      after_id = std::min(after_id, bound);
      bound += ':';  // A colon follows the digits.
      end_id = std::max(end_id, bound);
    }
    Status status;
    std::vector<proto::StoredPassage> deferred;  // Of the documents that the next listing may continue.
    while (status && after_id < end_id) {
      Result<PassagePage> listing =
          co_await list_passage_ids(context_, targets_.get_listing_filter(), after_id, limit);
      if (!listing) {
        co_return tl::unexpected(listing.error());
      }
      if (lock != nullptr) {
        lock->record_read();
      }
      after_id = listing->is_last ? end_id : listing->passages.back().id();
      std::ranges::move(listing->passages, std::back_inserter(deferred));
      const PassagesByShard passages = co_await run_sized_work(context_, deferred.size() * kMaxIdBytes, [&] {
        return take_group_passages(deferred, document_ids,
                                   after_id < end_id ? std::string_view(after_id) : "");
      });
      status = co_await visit_passages(passages, targets_.get_filter(), lock);
    }
    co_return status;
  }

  // Returns the listed passages of document_ids. Those of a document that spans last_id stay in `listed`.
  PassagesByShard take_group_passages(std::vector<proto::StoredPassage>& listed,
                                      std::span<const std::string> document_ids,
                                      std::string_view last_id) const {
    const std::vector<std::string_view> spanning_ids = list_spanning_documents(last_id);
    PassagesByShard passages(shard_count_);
    for (proto::StoredPassage& passage : std::exchange(listed, {})) {
      const std::optional<PassageLocation> location = parse_passage_id(passage.id());
      if (!location || !std::ranges::binary_search(document_ids, location->document_id, std::less())) {
        continue;
      }
      if (std::ranges::count(spanning_ids, location->document_id) == 0) {
        add_target(*topology_, passage, passages);
      } else {
        listed.push_back(std::move(passage));
      }
    }
    return passages;
  }

  Task<Status> visit_passages(const PassagesByShard& passages, const TargetFilter& filter, DocumentLock* lock,
                              std::span<const std::string> absent_ids = {}) {
    if (unfinished_ != nullptr) {
      if (const Status status = co_await unfinished_->record_targets(passages, absent_ids); !status) {
        co_return status;
      }
    }
    Task<Status> visit = unfinished_ != nullptr && !change_->get_replaced_fields()
                             ? visit_delete_rounds(passages, filter, lock)
                             : visit_shard_batches(passages, filter, lock);
    co_return co_await std::move(visit);
  }

  // A backup may omit a document whose passage 0 is deleted with deletes_document, so the deletes of its
  // other passages must be committed before.
  Task<Status> visit_delete_rounds(const PassagesByShard& passages, const TargetFilter& filter,
                                   DocumentLock* lock) {
    for (const DeleteRound& round : plan_delete_rounds(passages)) {
      Status status = co_await visit_shard_batches(round.other_passages, filter, lock);
      if (status && !round.document_ids.empty()) {
        status = co_await visit_first_passages(round, filter, lock);
      }
      if (!status) {
        co_return status;
      }
    }
    co_return Status();
  }

  Task<Status> visit_first_passages(const DeleteRound& round, const TargetFilter& filter,
                                    DocumentLock* lock) {
    const std::vector<std::string>& document_ids = round.document_ids;
    std::set<std::string> whole_document_passage_ids;
    for (const std::string& id : document_ids) {
      whole_document_passage_ids.insert(format_passage_id({id, 0}));
    }
    const DocumentPageVisitor remove_partial_documents = [&](const proto::DocumentResponse& page) {
      for (const proto::DocumentPassage& passage : page.passages()) {
        if (passage.passage_index() != 0) {
          whole_document_passage_ids.erase(format_passage_id({document_ids[passage.document_index()], 0}));
        }
      }
      return make_ready_task(Status());
    };
    const ShardVisitor read_shard = [&](ShardId shard) {
      return visit_document_passages(context_, shard, document_ids, remove_partial_documents);
    };
    if (const Status status = co_await visit_shards(context_, kMaxConcurrentReadCount, read_shard); !status) {
      co_return status;
    }
    co_return co_await visit_shard_batches(round.first_passages, filter, lock, &whole_document_passage_ids);
  }

  // Small batches are sent together, so that a small change takes one round of writes.
  Task<Status> visit_shard_batches(const PassagesByShard& passages, const TargetFilter& filter,
                                   DocumentLock* lock,
                                   const std::set<std::string>* whole_document_passage_ids = nullptr) {
    size_t batch_size = 1;
    for (const std::vector<proto::SelectedPassage>& shard_passages : passages) {
      batch_size = std::clamp(shard_passages.size(), batch_size, kTargetsPerBatch);
    }
    const size_t full_batch_count = std::max<size_t>(2, shard_count_ / kShardsPerConcurrentBatch);
    const ShardVisitor visit_shard = [&](ShardId shard) {
      return visit_batches(
          {shard, passages[to_underlying(shard)], filter.text, lock, whole_document_passage_ids});
    };
    co_return co_await visit_shards(context_, full_batch_count * kTargetsPerBatch / batch_size, visit_shard);
  }

  // Visits the passages of `batch`, kTargetsPerBatch at a time.
  Task<Status> visit_batches(TargetBatch batch) {
    Status status;
    for (std::span rest = batch.passages; status && !rest.empty();
         rest = rest.subspan(batch.passages.size())) {
      batch.passages = rest.first(std::min(rest.size(), kTargetsPerBatch));
      status = co_await visit_batch_(batch);
    }
    co_return status;
  }

  const GatewayContext& context_;
  FilterChange* const change_;
  const ApiRequest* const request_;
  const WriteTargets& targets_;
  DocumentLock* const outer_lock_;
  const TargetVisitor& visit_batch_;
  UnfinishedTargets* unfinished_ = nullptr;  // Of the group that is locked, if any.
  const TopologyPointer topology_ = context_.topology_source.get_topology().value();
  const size_t shard_count_ = topology_->shards.size();
  const size_t page_size_ = std::clamp(kTargetsPerBatch * shard_count_, kMinPageSize, kMaxPageSize);
};

}  // namespace

Task<Status> visit_targets_for_write(const GatewayContext& context, FilterChange& change,
                                     const WriteTargets& targets, const TargetVisitor& visit_batch) {
  TargetTraversal traversal(context, &change, targets, visit_batch);
  co_return co_await traversal.visit_all_targets();
}

Task<Status> visit_targets_for_read(const GatewayContext& context, const WriteTargets& targets,
                                    const TargetVisitor& visit_batch) {
  TargetTraversal traversal(context, nullptr, targets, visit_batch);
  co_return co_await traversal.visit_all_targets();
}

}  // namespace driftless
