#include "gateway/schema/field_existence.h"

#include "common/json.h"
#include "gateway/schema/schema_cache.h"
#include "gateway/selection/passage_listing.h"
#include "query/filter.h"

namespace driftless {

Task<Status> check_fields_exist(const GatewayContext& context, std::vector<UndeclaredField> fields,
                                std::string mandatory_filter) {
  for (const UndeclaredField& field : fields) {
    const std::string filter = field.format_existence_filter();
    const std::string visible_filter = combine_filters(mandatory_filter, filter);
    const Result<bool> exists = co_await has_matching_passage(context, visible_filter);
    if (!exists) {
      co_return tl::unexpected(exists.error());
    }
    if (!*exists) {
      const std::string name = abbreviate_text(field.name, 80);
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "no passage has the field \"{}\", and it is not declared: correct the name or, to use the field "
          "before any passage has a value in it, run `{}`",
          name, format_declaration_command(name, FieldType::parse("keyword").value()));
    }
    context.schema_cache.add_known_field(filter);
  }
  co_return Status();
}

std::vector<UndeclaredField> list_unknown_fields(const GatewayContext& context,
                                                 const std::vector<UndeclaredField>& fields) {
  std::vector<UndeclaredField> unknown_fields;
  std::ranges::copy_if(fields, std::back_inserter(unknown_fields), [&](const UndeclaredField& field) {
    return !context.schema_cache.is_field_known(field.format_existence_filter());
  });
  return unknown_fields;
}

}  // namespace driftless
