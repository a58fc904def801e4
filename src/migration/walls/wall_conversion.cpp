#include "migration/walls/wall_conversion.h"

#include "access/wall_fields.h"
#include "common/json.h"
#include "common/text.h"
#include "migration/value_rules/legacy_filter.h"
#include "query/filter.h"
#include "security/api_key.h"

namespace driftless {
namespace {

namespace json = boost::json;

// The values, as one version of the rules reads them.
template <typename Fields>
class ValueIndex {
 public:
  ValueIndex(std::span<const std::string> values, std::vector<Fields> (*extract)(std::string_view)) {
    std::ranges::transform(values, std::back_inserter(fields_), extract);
    for (size_t index = 0; index < fields_.size(); ++index) {
      for (const Fields& field : fields_[index]) {
        for (const std::string& attribute : field.attributes) {
          entries_.emplace_back(attribute, index);
        }
      }
    }
    std::ranges::sort(entries_);
  }

  const std::vector<Fields>& get_fields(size_t index) const { return fields_[index]; }

  // Adds the values that filter may treat differently from an absent field.
  void add_candidates(const auto& filter, std::vector<size_t>& indexes) const {
    for (const auto& condition : filter.conditions) {
      for (const auto& interval : condition.intervals) {
        for (auto entry = std::ranges::lower_bound(entries_, Entry{interval.begin, 0});
             entry != entries_.end() && entry->first < interval.end; ++entry) {
          indexes.push_back(entry->second);
        }
      }
    }
  }

 private:
  using Entry = std::pair<std::string_view, size_t>;

  std::vector<std::vector<Fields>> fields_;
  std::vector<Entry> entries_;
};

}  // namespace

// What a wall requires of one field. A wall is a conjunction, so it shows no more if none of these does.
struct WallConversion::FieldTest {
  std::string field;
  legacy::Filter legacy_filter;
  Filter filter;
  std::string failure;  // Why its keys are disabled, or empty.
  std::vector<size_t> key_indexes;

  void parse_filters(const proto::ApiKey& key) {
    const Result<legacy::Filter> legacy_wall =
        legacy::parse_stored_wall(key.allow_filter(), key.deny_filter(), key.value_rules());
    const Result<Filter> wall = parse_filter_text(build_mandatory_filter(key));
    if (!legacy_wall || !wall) {
      failure = fmt::format("its condition on the field \"{}\" is invalid: {}", field,
                            (wall ? legacy_wall.error() : wall.error()).message);
      return;
    }
    legacy_filter = *legacy_wall;
    filter = *wall;
    if (filter.matches({}) && !legacy_filter.matches({})) {
      failure = fmt::format("it would now show the passages without the field \"{}\"", field);
    }
  }
};

WallConversion::WallConversion(std::vector<proto::ApiKey> keys) : keys_(std::move(keys)) {
  for (size_t index = 0; index < keys_.size(); ++index) {
    add_tests(index, keys_[index].allow_filter(), /*is_deny=*/false);
    add_tests(index, keys_[index].deny_filter(), /*is_deny=*/true);
  }
}

WallConversion::~WallConversion() = default;

void WallConversion::add_tests(size_t key_index, const std::string& filter_text, bool is_deny) {
  const json::value filter = filter_text.empty() ? json::array() : parse_json(filter_text).value_or(nullptr);
  for (const json::value& element : view_elements(filter)) {
    // check_wall_syntax() disables a key with any other element.
    for (const auto& [field, operand] : element.is_object() ? element.get_object() : json::object()) {
      json::object condition;
      condition[field] = operand;
      proto::ApiKey part;
      *(is_deny ? part.mutable_deny_filter() : part.mutable_allow_filter()) = format_json(condition);
      part.set_value_rules(is_deny ? 0 : keys_[key_index].value_rules());
      std::unique_ptr<FieldTest>& test = tests_[fold_field_name(field) + '\0' + part.SerializeAsString()];
      if (!test) {
        test = std::make_unique<FieldTest>(FieldTest{abbreviate_text(field, 80)});
        test->parse_filters(part);
      }
      test->key_indexes.push_back(key_index);
      folded_field_names_.insert(fold_field_name(field));
    }
  }
}

void WallConversion::check_values(std::span<const std::string> values) {
  std::map<std::string, std::vector<std::string>> values_by_prefix;  // Of the keys of tests_.
  for (const std::string& value : values) {
    values_by_prefix[fold_field_name(parse_json(value)->as_object().begin()->key()) + '\0'].push_back(value);
  }
  for (const auto& [prefix, field_values] : values_by_prefix) {
    const ValueIndex<legacy::FieldAttributes> legacy_index(field_values, legacy::extract_attributes);
    const ValueIndex<FieldAttributes> index(field_values, extract_attributes);
    for (auto entry = tests_.lower_bound(prefix); entry != tests_.end() && entry->first.starts_with(prefix);
         ++entry) {
      FieldTest& test = *entry->second;
      std::vector<size_t> candidates;
      legacy_index.add_candidates(test.legacy_filter, candidates);
      index.add_candidates(test.filter, candidates);
      const auto shown = std::ranges::find_if(candidates, [&](size_t candidate) {
        return test.filter.matches(index.get_fields(candidate)) &&
               !test.legacy_filter.matches(legacy_index.get_fields(candidate));
      });
      if (shown != candidates.end() && test.failure.empty()) {
        test.failure =
            fmt::format("it would now show the passages with {}", abbreviate_text(field_values[*shown], 200));
      }
    }
  }
}

std::vector<proto::ApiKey> WallConversion::list_converted_keys() const {
  std::vector<proto::ApiKey> keys = keys_;
  for (proto::ApiKey& key : keys) {
    key.set_format_version(kApiKeyFormatVersion);
    key.set_value_rules(kCurrentValueRules);
  }
  for (const auto& [name, test] : tests_) {
    for (const size_t index : test->failure.empty() ? std::span<const size_t>() : test->key_indexes) {
      keys[index].set_disabled_reason(fmt::format(
          "its wall is from a release that read values differently, and {}: create a key whose wall shows "
          "what is intended, and revoke this one",
          test->failure));
    }
  }
  return keys;
}

}  // namespace driftless
