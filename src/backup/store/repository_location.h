// Opens the store of a repository.
//
// A process reaches a repository only with the authority of its caller, and never with its own: the caller
// supplies the credentials of a bucket, or the token of a directory. Only someone who can write a directory
// can give it a token, and only someone who can read it learns that token.
#pragma once

#include "backup/store/object_store.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

// Fails with kInvalidArgument unless the location is a repository of a known format. With may_create, it
// turns an S3 prefix into one.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_repository(const proto::RepositoryLocation& location,
                                                                   std::stop_token stop = {},
                                                                   bool may_create = false);

// For a command: adds the AWS_* variables to an S3 URL, and the token to a directory. With may_create, it
// turns a new or empty directory into a repository.
[[nodiscard]] Result<proto::RepositoryLocation> resolve_repository(const std::string& url, bool may_create);

}  // namespace driftless
