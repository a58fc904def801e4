#include "drift/drift_service.h"

#include <spdlog/spdlog.h>

#include <map>

#include "common/concurrency/pacer.h"
#include "common/concurrency/thread_pool.h"
#include "common/files/file.h"
#include "common/json.h"
#include "drift/arbiter.h"
#include "drift/embedder_registry.h"
#include "drift/incident_file.h"
#include "drift/model_collector.h"
#include "drift/model_store.h"
#include "drift/peer_client.h"

namespace driftless {
namespace {

// Embedding this much text takes about as long as a transfer to another thread and back.
constexpr size_t kMaxInlineWitnessBytes = 8192;
constexpr size_t kMaxQueuedRequestCount = 256;
constexpr Duration kModelFileCheckInterval = std::chrono::seconds(1);
// Damage by a disk, and a failed write, leave the modification time as it was.
constexpr Duration kModelFileReadInterval = std::chrono::seconds(10);

tl::unexpected<Error> make_not_loaded_error(ErrorCode code, SpaceId space) {
  return make_error(code, "the model of space {} is not loaded", format_space_id(space));
}

// Computes the reply on the pool, or refuses the request if the pool's queue is full.
template <typename Response>
void respond_from_pool(ThreadPool& pool, Responder<Response> respond, Callback<Result<Response>()> compute) {
  if (pool.get_queue_length() >= kMaxQueuedRequestCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} requests are already queued", kMaxQueuedRequestCount));
    return;
  }
  pool.submit([respond = std::move(respond), compute = std::move(compute)]() mutable { respond(compute()); });
}

}  // namespace

struct DriftService::State {
  explicit State(DriftServiceOptions service_options)
      : options(std::move(service_options)),
        incidents(options.process_name,
                  [this] {
                    incident_file.schedule_write();
                    notify_change();
                  }),
        store(options.model_directory),
        peers(options.credentials),
        witness_pool("drift-witness", options.witness_thread_count),
        registry(
            incidents, [this](const proto::ModelReference& model) { return load_model(model); },
            [this] { notify_change(); }) {
    registry.schedule(kModelFileCheckInterval, [this] {
      arbiter.release_expired_bundle();
      incident_file.schedule_write();  // After an acknowledgement or a failed write.
      check_model_files();
      delete_retired_models();
    });
  }

  void notify_change() const {
    if (options.on_change) {
      options.on_change();
    }
  }

  Result<ModelBundlePointer> load_model(const proto::ModelReference& model) {
    auto local_bundle = store.load(model.bundle_digest());
    if (local_bundle) {
      return local_bundle;
    }
    // The copy in memory is hashed again by parse, so it is as good a source as a peer.
    const auto loaded = registry.find(SpaceId{model.space()});
    auto bundle = loaded ? ModelBundle::parse(std::string(loaded->standby.get_bundle()->get_bytes()))
                         : tl::unexpected(local_bundle.error());
    if (!bundle || (*bundle)->get_digest() != model.bundle_digest()) {
      bundle = peers.fetch_bundle(model.bundle_digest());
    }
    DRIFTLESS_RETURN_IF_ERROR(bundle);
    if (const Status stored = store_model(**bundle); !stored) {
      spdlog::warn("cannot keep a copy of the model: {}", stored.error().message);
    }
    return bundle;
  }

  Status store_model(const ModelBundle& bundle) {
    const Result<bool> has_replaced = store.add(bundle);
    DRIFTLESS_RETURN_IF_ERROR(has_replaced);
    if (*has_replaced) {
      proto::DriftIncident incident = incidents.open(
          std::nullopt, bundle.get_space(),
          {Detector::kModelFile, fmt::format("the content of {} did not match its digest",
                                             store.get_path(bundle.get_digest()).filename().string())});
      incidents.close(incident);
    }
    return {};
  }

  bool is_file_equal_to_memory(const proto::ModelReference& model) const {
    const auto loaded = registry.find(SpaceId{model.space()});
    return loaded && store.has_equal_file(*loaded->standby.get_bundle());
  }

  // Restores a pristine copy that was modified or deleted, before an arbitration or a restart needs it.
  void check_model_files() {
    if (Clock::now() >= next_model_read_time) {
      next_model_read_time = Clock::now() + kModelFileReadInterval;
      checked_write_times.clear();
    }
    const proto::EmbedderReport report = registry.get_report();
    for (const proto::SpaceReport& space_report : report.spaces()) {
      const SpaceId space{space_report.space()};
      if (const auto model = registry.find_model(space)) {
        std::error_code error;  // A missing file has the minimum time.
        const auto write_time =
            std::filesystem::last_write_time(store.get_path(model->bundle_digest()), error);
        if (checked_write_times[space] != write_time &&
            (is_file_equal_to_memory(*model) || load_model(*model))) {
          checked_write_times[space] = write_time;
        }
      }
    }
  }

  void delete_retired_models() {
    if (const auto active = registry.find(collector.get_active_space())) {
      if (const Status status = collector.delete_retired_models(*active->standby.get_bundle()); !status) {
        spdlog::warn("cannot delete a retired model: {}", status.error().message);
      }
    }
  }

  Result<proto::RetiredModelResponse> count_retired_models(const proto::RetiredModelRequest& request) const {
    const std::vector<std::string> digests(request.used_digests().begin(), request.used_digests().end());
    return store.list_other_files(digests).map([](const std::vector<std::string>& file_names) {
      proto::RetiredModelResponse response;
      response.set_file_count(file_names.size());
      return response;
    });
  }

  Result<std::vector<EncodedVector>> embed_verified(SpaceId space, TextSpan texts, TextRole role,
                                                    Detector detector) {
    const auto loaded = registry.find(space);
    if (!loaded) {
      return make_not_loaded_error(ErrorCode::kUnavailable, space);
    }
    if (auto vectors = loaded->live->embed_verified(texts, role, detector)) {
      return vectors;
    }
    return loaded->standby.embed_verified(texts, role).map_error([](Error error) {
      return Error{ErrorCode::kUnavailable, "the embedder is being reinstalled: " + std::move(error.message)};
    });
  }

  Result<proto::WitnessResponse> witness(const proto::WitnessRequest& request) {
    const SpaceId space{request.space()};
    if (!registry.find(space)) {
      return make_not_loaded_error(ErrorCode::kSpaceMismatch, space);
    }
    const auto vectors = embed_verified(space, view_request_texts(request), get_request_role(request),
                                        Detector::kQueryWitness);
    DRIFTLESS_RETURN_IF_ERROR(vectors);
    const std::vector<uint64_t> digests = compute_vector_digests(*vectors);
    proto::WitnessResponse response;
    response.mutable_code_digests()->Add(digests.begin(), digests.end());
    return response;
  }

  Result<proto::ArbitrationResponse> arbitrate_for_peer(const proto::ArbitrationRequest& request) {
    const auto vectors =
        arbiter.compute_vectors(request.model(), view_request_texts(request), get_request_role(request));
    DRIFTLESS_RETURN_IF_ERROR(vectors);
    proto::ArbitrationResponse response;
    response.mutable_vectors()->Add(vectors->begin(), vectors->end());
    return response;
  }

  const DriftServiceOptions options;
  IncidentLog incidents;
  IncidentFile incident_file{options.model_directory.parent_path() / "incidents", incidents};
  ModelStore store;
  ModelCollector collector{store, options.active_model_copy_path};
  Arbiter arbiter{store};
  PeerClient peers;
  std::map<SpaceId, std::filesystem::file_time_type> checked_write_times;  // Used by check_model_files only.
  TimePoint next_model_read_time;                                          // Likewise.
  ThreadPool witness_pool;
  ThreadPool backfill_pool{"drift-backfill", 1, set_deferrable_priority};
  // Tasks of this pool never wait for a peer, so processes cannot wait for each other in a cycle.
  ThreadPool arbiter_pool{"drift-arbiter", 2};
  ThreadPool dispute_pool{"drift-dispute", 1};
  EmbedderRegistry registry;
};

DriftService::DriftService(DriftServiceOptions options)
    : state_(std::make_unique<State>(std::move(options))) {}

DriftService::~DriftService() {
  stop();
}

void DriftService::register_methods(RpcServer& server) {
  State& state = *state_;
  server.register_method<proto::WitnessRequest, proto::WitnessResponse>(
      [&state](proto::WitnessRequest request, Responder<proto::WitnessResponse> respond) {
        if (!request.is_background() && request.ByteSizeLong() <= kMaxInlineWitnessBytes) {
          respond(state.witness(request));
          return;
        }
        ThreadPool& pool = request.is_background() ? state.backfill_pool : state.witness_pool;
        respond_from_pool<proto::WitnessResponse>(
            pool, std::move(respond),
            [&state, request = std::move(request)] { return state.witness(request); });
      });
  server.register_method<proto::ArbitrationRequest, proto::ArbitrationResponse>(
      [&state](proto::ArbitrationRequest request, Responder<proto::ArbitrationResponse> respond) {
        respond_from_pool<proto::ArbitrationResponse>(
            state.arbiter_pool, std::move(respond),
            [&state, request = std::move(request)] { return state.arbitrate_for_peer(request); });
      });
  server.register_method<proto::BundleChunkRequest, proto::BundleChunkResponse>(
      [&state](proto::BundleChunkRequest request, Responder<proto::BundleChunkResponse> respond) {
        auto respond_or_forward = [&forward = state.options.forward_chunk_request, request,
                                   respond =
                                       std::move(respond)](Result<proto::BundleChunkResponse> chunk) mutable {
          if (!chunk && chunk.error().code == ErrorCode::kNotFound && forward) {
            forward(request, std::move(respond));
          } else {
            respond(std::move(chunk));
          }
        };
        respond_from_pool<proto::BundleChunkResponse>(
            state.arbiter_pool, std::move(respond_or_forward),
            [&state, request = std::move(request)] { return state.store.read_chunk(request); });
      });
  server.register_method<proto::RetiredModelRequest, proto::RetiredModelResponse>(
      [&state](proto::RetiredModelRequest request, Responder<proto::RetiredModelResponse> respond) {
        respond_from_pool<proto::RetiredModelResponse>(
            state.arbiter_pool, std::move(respond),
            [&state, request = std::move(request)] { return state.count_retired_models(request); });
      });
  server.register_notification<proto::DriftNotice>([this](const proto::DriftNotice& notice) {
    report_drift(SpaceId{notice.space()},
                 {Detector::kQueryWitness, "a witnessed digest differs from the arbiter's"});
  });
}

Result<proto::ModelReference> DriftService::add_model(const ModelBundle& bundle) {
  DRIFTLESS_RETURN_IF_ERROR(state_->store_model(bundle));
  return make_model_reference(bundle);
}

Result<proto::ModelReference> DriftService::add_pending_model(const ModelBundle& bundle) {
  state_->collector.pin_model(bundle.get_digest());
  return add_model(bundle);
}

bool DriftService::wait_for_model_copies(const proto::ModelReference& model, Duration timeout) {
  return state_->peers.wait_for_bundle_copies(model.bundle_digest(), timeout);
}

Result<ModelBundlePointer> DriftService::load_model(const proto::ModelReference& model) {
  return state_->load_model(model);
}

void DriftService::set_spaces(const proto::SpaceSettings& settings) {
  state_->registry.set_models(list_models(settings));
  if (state_->collector.set_spaces(settings)) {
    state_->registry.post([this] { state_->delete_retired_models(); });
  }
}

void DriftService::set_peers(std::vector<std::string> addresses) {
  state_->peers.set_peers(std::move(addresses));
}

bool DriftService::is_ready(SpaceId space) const {
  return state_->registry.find(space) != nullptr;
}

ModelBundlePointer DriftService::find_model(SpaceId space) const {
  const auto loaded = state_->registry.find(space);
  return loaded ? loaded->standby.get_bundle() : nullptr;
}

Result<std::vector<EncodedVector>> DriftService::embed_verified(SpaceId space, TextSpan texts, TextRole role,
                                                                Detector detector) {
  return state_->embed_verified(space, texts, role, detector);
}

Result<std::vector<EncodedVector>> DriftService::embed_fast(SpaceId space, TextSpan texts) {
  if (const auto live = find_embedder(space)) {
    if (std::vector<EncodedVector> vectors = live->embed(texts); !live->is_drifted()) {
      return vectors;
    }
  }
  return embed_verified(space, texts, TextRole::kPassage, Detector::kQueryWitness);
}

std::optional<std::vector<uint32_t>> DriftService::compute_distances(SpaceId space, TextSpan texts,
                                                                     const CellQuery& query) {
  const auto live = find_embedder(space);
  if (!live) {
    return std::nullopt;
  }
  std::vector<uint32_t> distances = live->compute_distances(texts, query);
  return live->is_drifted() ? std::nullopt : std::optional(std::move(distances));
}

void DriftService::confirm_queries(EventLoop& loop, RpcClient& client, SpaceId space,
                                   std::vector<std::string> texts, std::span<const EncodedVector> vectors,
                                   const WitnessOptions& options, Callback<void(Status)> on_result) {
  auto request = std::make_shared<proto::WitnessRequest>();
  request->set_space(to_underlying(space));
  request->set_are_queries(true);
  for (std::string& text : texts) {
    request->add_texts(std::move(text));
  }
  auto on_reply = [this, space, request, digests = compute_vector_digests(vectors),
                   on_result = std::move(on_result)](Result<WitnessReply> reply) mutable {
    if (!reply || reply->code_digests == digests) {
      on_result(reply.map([](const WitnessReply&) {}));
      return;
    }
    auto settle_dispute = [this, space, request, digests = std::move(digests),
                           witness_address = std::move(reply->address)]() -> Status {
      const auto arbiter_vectors =
          arbitrate(space, view_request_texts(*request), TextRole::kQuery, {&witness_address, 1});
      DRIFTLESS_RETURN_IF_ERROR(arbiter_vectors);
      if (compute_vector_digests(*arbiter_vectors) == digests) {
        state_->peers.send_drift_notice(witness_address, space);
        return {};
      }
      const DriftEvidence evidence{Detector::kQueryWitness, "a query's code differs from the arbiter's"};
      report_drift(space, evidence);
      return make_error(ErrorCode::kDrifted, "{}", evidence.detail);
    };
    respond_from_pool<void>(state_->dispute_pool, std::move(on_result), std::move(settle_dispute));
  };
  state_->peers.request_digests(loop, client, request, options, std::move(on_reply));
}

Result<std::vector<uint64_t>> DriftService::fetch_witnessed_digests(SpaceId space, TextSpan texts,
                                                                    std::span<const std::string> excluded) {
  auto digests = state_->peers.fetch_digests(space, texts, excluded);
  return digests || excluded.empty() ? digests : state_->peers.fetch_digests(space, texts, {});
}

Result<std::vector<EncodedVector>> DriftService::arbitrate(SpaceId space, TextSpan texts, TextRole role,
                                                           std::span<const std::string> excluded_addresses) {
  const auto model = state_->registry.find_model(space);
  if (!model) {
    return make_not_loaded_error(ErrorCode::kUnavailable, space);
  }
  proto::ArbitrationRequest request;
  *request.mutable_model() = *model;
  set_request_texts(request, texts);
  request.set_are_queries(role == TextRole::kQuery);
  auto vectors = state_->peers.fetch_arbitration(request, excluded_addresses);
  return vectors ? vectors : state_->arbiter.compute_vectors(*model, texts, role);
}

void DriftService::report_drift(SpaceId space, const DriftEvidence& evidence) {
  if (const auto live = find_embedder(space)) {
    live->mark_drifted(evidence);
  }
}

Status DriftService::inject_fault(std::string_view body) {
  const auto fault = parse_json(body).and_then(parse_embedder_fault);
  DRIFTLESS_RETURN_IF_ERROR(fault);
  state_->registry.inject_fault(*fault);
  return {};
}

std::shared_ptr<MonitoredEmbedder> DriftService::find_embedder(SpaceId space) const {
  const auto loaded = state_->registry.find(space);
  return loaded && !loaded->live->is_drifted() ? loaded->live : nullptr;
}

void DriftService::monitor(const std::shared_ptr<MonitoredEmbedder>& embedder) {
  state_->registry.monitor(embedder);
}

void DriftService::add_to_report(proto::MemberReport& report) const {
  *report.mutable_embedder() = state_->registry.get_report();
  for (proto::DriftIncident& incident : state_->incidents.list_unreported()) {
    *report.add_incidents() = std::move(incident);
  }
}

IncidentLog& DriftService::get_incidents() {
  return state_->incidents;
}

void DriftService::stop() {
  // The peer client stops last, because the other threads wait for its replies.
  state_->peers.cancel();
  state_->registry.stop();
  state_->dispute_pool.stop();
  state_->witness_pool.stop();
  state_->backfill_pool.stop();
  state_->arbiter_pool.stop();
  state_->peers.stop();
}

}  // namespace driftless
