#include "migration/walls/field_value_service.h"

#include "access/wall_fields.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "proto/wall_conversion.pb.h"
#include "replica/replica_host.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr size_t kMaxPageBytes = size_t{1} << 20;
// The requests for all replicas of a node share one thread, and must end within the gateway's timeout.
constexpr auto kMaxPageDuration = std::chrono::milliseconds(100);

Result<proto::FieldValuesResponse> read_page(const ShardStore& store,
                                             const proto::FieldValuesRequest& request) {
  const TimePoint end_time = Clock::now() + kMaxPageDuration;
  const std::set<std::string> names(request.folded_field_names().begin(), request.folded_field_names().end());
  proto::FieldValuesResponse page;
  std::set<std::string> values;
  size_t size_bytes = 0;
  std::string previous_metadata;  // The passages of a document mostly have consecutive versions.
  DRIFTLESS_RETURN_IF_ERROR(
      store.create_view()->visit_records({request.start_version()}, [&](PassageRecord& record) {
        if (record.metadata != previous_metadata) {
          std::map<std::string, boost::json::object> members_by_name;
          const boost::json::object metadata = parse_metadata(record.metadata);
          for (const auto& member : metadata) {
            if (std::string name = fold_field_name(member.key()); names.contains(name)) {
              members_by_name[std::move(name)][member.key()] = member.value();
            }
          }
          // The present rules also test an attachment by the ID of its e-mail.
          if (const auto document = members_by_name.find(std::string(kDocumentField));
              document != members_by_name.end() && metadata.contains(kAttachmentField)) {
            document->second[kAttachmentField] = metadata.at(kAttachmentField);
          }
          for (const auto& [name, members] : members_by_name) {
            const auto [value, is_new] = values.insert(format_json(members));
            size_bytes += is_new ? value->size() : 0;
          }
          previous_metadata = std::move(record.metadata);
        }
        if (size_bytes >= kMaxPageBytes || Clock::now() >= end_time) {
          page.set_next_version(record.version + 1);
        }
        return page.next_version() == 0;
      }));
  page.mutable_values()->Assign(values.begin(), values.end());
  return page;
}

}  // namespace

void FieldValueService::register_methods(RpcServer& server) {
  server.register_method<proto::FieldValuesRequest, proto::FieldValuesResponse>(
      [this](const proto::FieldValuesRequest& request, Responder<proto::FieldValuesResponse> respond) {
        ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
        if (driver == nullptr) {
          respond(
              make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard()));
          return;
        }
        driver->fence([this, request, respond = driver->withhold_until_stable(std::move(respond))](
                          Result<ReplicaDataPointer> data) mutable {
          pool_.submit([data = std::move(data), request, respond = std::move(respond)]() mutable {
            respond(data.and_then([&](const ReplicaDataPointer& replica) {
              return replica->check_restore_finished().and_then([&] {
                return replica->access_store(
                    [&](const ShardStore& store) { return read_page(store, request); });
              });
            }));
          });
        });
      });
}

}  // namespace driftless
