#include "gateway/api/command_identity.h"

#include "common/cluster_version.h"
#include "common/hash.h"
#include "gateway/write/content_digest.h"
#include "gateway/write/write_batch.h"
#include "schema/line_reader.h"

namespace driftless {

Result<CommandIdentity> identify_command(const ApiRequest& request) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  DRIFTLESS_RETURN_IF_ERROR(origin);
  if (origin->idempotency_key.empty() || !has_cluster_version(ClusterVersion::kRelease040)) {
    if (origin->is_cancellation) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "a change of a wall or a declaration cannot be cancelled until the upgrade is finalized");
    }
    return CommandIdentity();
  }
  const HttpRequest& http = request.http;
  std::string digest =
      compute_sha256(fmt::format("command\n{}\n{}\n{}\n{}", request.caller.key_name, origin->idempotency_key,
                                 http.method, request.path_parameter));
  const auto add_json = [&](std::string_view text) {
    extend_digest(digest, canonicalize_json(text));
    return Status();
  };
  DRIFTLESS_RETURN_IF_ERROR(
      http.method == "POST"
          ? visit_buffer_lines(http.body, [&](const InputLine& line) { return add_json(line.text); })
          : add_json(http.body));
  return CommandIdentity{digest.substr(0, kRequestIdBytes), origin->is_cancellation};
}

}  // namespace driftless
