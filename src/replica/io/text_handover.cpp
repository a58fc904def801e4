#include "replica/io/text_handover.h"

#include <functional>
#include <set>

#include "storage/text_replacement.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedRequestCount = 256;
// A pack with read errors is rewritten only if one request replaces all its unreadable texts.
constexpr size_t kMaxRequestBytes = size_t{64} << 20;
// A request's timeout grows with its size.
constexpr auto kMinRequestTimeout = std::chrono::seconds(5);
constexpr size_t kMinBytesPerSecond = 100'000;

Result<proto::TextHandoverResponse> check_range(ShardStore& store,
                                                const proto::TextHandoverRequest& request) {
  const Result<Version> end = store.check_texts(request.begin_version(), /*text_count=*/UINT32_MAX);
  DRIFTLESS_RETURN_IF_ERROR(end);
  std::vector<Version> damaged_versions = store.list_damaged_texts(request.begin_version());
  std::erase_if(damaged_versions, [&](Version version) { return version >= *end; });
  Result<TextReplacement> replacement = TextReplacement::create(store, damaged_versions);
  DRIFTLESS_RETURN_IF_ERROR(replacement);
  for (const proto::TextCopy& copy : request.copies()) {
    replacement->add_copy(copy.version(), copy.text());
  }
  DRIFTLESS_RETURN_IF_ERROR(replacement->write_copies());
  proto::TextHandoverResponse response;
  response.set_end_version(*end);
  for (const auto& [version, record] : replacement->get_missing_records()) {
    proto::DamagedText& damaged = *response.add_damaged_texts();
    damaged.set_version(version);
    damaged.set_id(record.id);
    damaged.set_text_hash(record.text_hash);
  }
  return response;
}

Status visit_unapplied_mutations(const HandoverSource& source,
                                 Callback<void(const proto::Mutation&)> visitor) {
  return source.log->visit_mutations(LogPosition{source.store->get_state().applied_position()},
                                     std::move(visitor));
}

}  // namespace

struct TextHandover::TextSource {
  // Adds to request the copies that the source has of the damaged texts, except those of sent_versions, which
  // it extends.
  Status add_copies(const proto::TextHandoverResponse& response, std::set<Version>& sent_versions,
                    proto::TextHandoverRequest& request) const;

  ShardId shard;
  std::function<Status(Version, std::string&)> fetch_intact_passage;
  // Null if the log cannot be read.
  std::function<Status(Callback<void(const proto::Mutation&)>)> visit_logged_mutations;
};

Status TextHandover::TextSource::add_copies(const proto::TextHandoverResponse& response,
                                            std::set<Version>& sent_versions,
                                            proto::TextHandoverRequest& request) const {
  size_t size_bytes = 0;
  const auto add_copy = [&](const proto::DamagedText& damaged, const std::string& text) {
    if (size_bytes < kMaxRequestBytes && hash_bytes(text) == damaged.text_hash() &&
        sent_versions.insert(damaged.version()).second) {
      proto::TextCopy& copy = *request.add_copies();
      copy.set_version(damaged.version());
      copy.set_text(text);
      size_bytes += text.size();
    }
  };
  std::multimap<std::string_view, const proto::DamagedText*> unstored_texts;  // By ID.
  std::string row;
  for (const proto::DamagedText& damaged : response.damaged_texts()) {
    DRIFTLESS_RETURN_IF_ERROR(fetch_intact_passage(damaged.version(), row));
    if (proto::StoredPassage passage; passage.ParseFromString(row) && passage.id() == damaged.id()) {
      add_copy(damaged, passage.text());
    } else {
      unstored_texts.emplace(damaged.id(), &damaged);
    }
  }
  if (unstored_texts.empty() || !visit_logged_mutations) {
    return {};
  }
  return visit_logged_mutations([&](const proto::Mutation& mutation) {
    for (auto [match, end] = unstored_texts.equal_range(mutation.id()); match != end; ++match) {
      add_copy(*match->second, mutation.text());
    }
  });
}

void TextHandover::serve_request(ReplicaDataPointer data, proto::TextHandoverRequest request,
                                 Responder<proto::TextHandoverResponse> respond) {
  if (receivers_.get_queue_length() >= kMaxQueuedRequestCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} handover requests are waiting", kMaxQueuedRequestCount));
    return;
  }
  receivers_.submit(
      [data = std::move(data), request = std::move(request), respond = std::move(respond)]() mutable {
        respond(data->access_store([&](ShardStore& store) { return check_range(store, request); }));
      });
}

void TextHandover::send_texts(HandoverSource source, HandoverPeers peers,
                              Callback<void(Status)> on_finished) {
  senders_.submit(
      [this, source = std::move(source), peers = std::move(peers),
       on_finished = std::move(on_finished)]() mutable { on_finished(send_stored_texts(source, peers)); });
}

void TextHandover::send_packs(std::vector<std::pair<PackFiles, HandoverPeers>> replicas,
                              Callback<void(Status)> on_finished) {
  senders_.submit([this, replicas = std::move(replicas), on_finished = std::move(on_finished)]() mutable {
    Status status;
    for (auto& [packs, peers] : replicas) {
      if (status && !packs.is_empty()) {
        status = send_to_peers({packs.get_shard(), std::bind_front(&PackFiles::fetch_intact_passage, &packs)},
                               peers);
      }
    }
    on_finished(std::move(status));
  });
}

Status TextHandover::send_stored_texts(const HandoverSource& source, const HandoverPeers& peers) {
  bool has_texts = source.store->get_state().passage_count() > 0;
  if (!has_texts) {
    DRIFTLESS_RETURN_IF_ERROR(
        visit_unapplied_mutations(source, [&](const proto::Mutation& /*mutation*/) { has_texts = true; }));
  }
  if (!has_texts) {
    return {};
  }
  return send_to_peers(
      {source.store->get_shard(), std::bind_front(&ShardStore::fetch_intact_passage, source.store),
       std::bind_front(visit_unapplied_mutations, source)},
      peers);
}

Status TextHandover::send_to_peers(const TextSource& source, const HandoverPeers& peers) {
  Status failure = make_error(ErrorCode::kUnavailable, "too few peers are known: expected={}, actual={}",
                              peers.required_count, peers.addresses.size());
  size_t success_count = 0;
  for (const std::string& address : peers.addresses) {
    if (Status status = send_to_peer(source, address); !status) {
      failure = std::move(status);
    } else if (++success_count == peers.required_count) {
      return {};
    }
  }
  return failure;
}

Status TextHandover::send_to_peer(const TextSource& source, const std::string& address) {
  Result<Version> begin = 0;
  do {
    begin = send_range(source, address, *begin);
    DRIFTLESS_RETURN_IF_ERROR(begin);
  } while (*begin != 0);
  return {};
}

Result<Version> TextHandover::send_range(const TextSource& source, const std::string& address,
                                         Version begin) {
  proto::TextHandoverRequest request;
  request.set_shard(to_underlying(source.shard));
  request.set_begin_version(begin);
  std::set<Version> sent_versions;
  while (!is_stopping_) {
    const auto response = client_.call_blocking<proto::TextHandoverResponse>(
        address, request,
        kMinRequestTimeout + std::chrono::seconds(request.ByteSizeLong() / kMinBytesPerSecond));
    DRIFTLESS_RETURN_IF_ERROR(response);
    request.clear_copies();
    DRIFTLESS_RETURN_IF_ERROR(source.add_copies(*response, sent_versions, request));
    if (request.copies().empty()) {
      return response->end_version();
    }
  }
  return make_error(ErrorCode::kUnavailable, "the node is stopping");
}

void TextHandover::stop() {
  is_stopping_ = true;
  receivers_.stop();
  senders_.stop();
}

}  // namespace driftless
