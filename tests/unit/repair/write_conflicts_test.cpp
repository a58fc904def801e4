// The footprints and the conflict test, against the real appliers and the real index.
#include "replica/scan/write_conflicts.h"

#include <gtest/gtest.h>

#include <boost/json/value.hpp>
#include <random>

#include "common/hash.h"
#include "replica/scan/footprint_collector.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "replication/epoch_floors.h"
#include "schema/field_type.h"
#include "schema/value_key.h"
#include "unit/repair/test_shard.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

std::string encode_record(const std::function<void(proto::LogRecord&)>& edit) {
  proto::LogRecord record;
  edit(record);
  return record.SerializeAsString();
}

class WriteConflicts : public testing::Test {
 protected:
  size_t draw_below(size_t bound) { return random_() % bound; }

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[draw_below(values.size())];
  }

  // Some texts repeat, so that `collapse` finds copies.
  std::string draw_text() {
    const auto draw_word = [&] {
      return draw_element(
          {"lease", "notice", "payment", "audit", "licence", "warranty", "tenant", "arbitration"});
    };
    return draw_below(8) == 0
               ? fmt::format("standard {} clause", draw_word())
               : fmt::format("{} {} {} {}", draw_word(), draw_word(), draw_word(), draw_below(50));
  }

  // A range on `signed` cannot compare "Q1 2024".
  std::string draw_metadata() {
    return fmt::format(
        R"({{"client":"c{}","signed":"{}"}})", draw_below(4),
        draw_below(150) == 0 ? "Q1 2024" : draw_element({"2023-05-01", "2024-07-01", "2025-01-02"}));
  }

  void add_digests(proto::WriteBatch& batch) const {
    batch.add_spaces(to_underlying(space_));
    for (proto::Mutation* passage : list_batch_passages(batch)) {
      if (!passage->is_delete()) {
        passage->add_code_digests(compute_vector_digest(embedder_.embed_passages({{passage->text()}})[0]));
      }
    }
  }

  proto::WriteBatch draw_batch() {
    proto::WriteBatch batch;
    // A repeated ID makes the applier skip the lines.
    batch.set_request_id(std::to_string(draw_below(10) == 0 ? request_count_ : ++request_count_));
    if (draw_below(3) == 0) {
      proto::DocumentMutation& document = *batch.add_documents();
      document.set_id(fmt::format("d{}", draw_below(10)));
      if (const size_t passage_count = draw_below(4); passage_count == 0) {
        document.mutable_removal();
      } else {
        document.mutable_replacement()->set_metadata(draw_metadata());
        for (size_t index = 0; index < passage_count; ++index) {
          document.mutable_replacement()->add_passages()->set_text(draw_text());
        }
      }
    }
    for (size_t count = batch.documents().empty() ? draw_below(3) : 0; count > 0; --count) {
      proto::Mutation& mutation = *batch.add_mutations();
      mutation.set_id(draw_below(2) == 0 ? fmt::format("p{}", draw_below(30))
                                         : fmt::format("d{}#{}", draw_below(10), draw_below(4)));
      mutation.set_is_delete(draw_below(3) == 0);
      if (!mutation.is_delete()) {
        mutation.set_text(draw_text());
        mutation.set_metadata(draw_metadata());
      }
    }
    add_digests(batch);
    return batch;
  }

  IndexQuery make_query(std::string_view text) const {
    return {embedder_.embed_verified({{text}}, TextRole::kQuery).value()[0]};
  }

  IndexQuery draw_query() {
    IndexQuery query = make_query(draw_text());
    query.k = 20;
    const Result<IndexHits> nearest = search(query);
    query.k = draw_element({1, 2, 5, 100});
    if (const std::string_view filter = draw_element(
            {"", "", R"({"client":"c1"})", R"({"document":"d3"})", R"({"signed":{"gte":"2024-02-01"}})"});
        !filter.empty()) {
      query.filter_text = std::make_shared<const std::string>(filter);
    }
    const auto draw_hit = [&] { return (*nearest)[draw_below(nearest->size())]; };
    if (!nearest->empty() && draw_below(4) == 0) {
      query.max_distance = draw_hit().distance;
    }
    if (!nearest->empty() && draw_below(4) == 0) {
      const IndexHit hit = draw_hit();
      query.after = {hit.distance, hit.id};
    }
    switch (draw_below(5)) {
      case 0:
        query.collapse = true;
        break;
      case 1:
        query.group_field = encode_grouping("client", FieldType());
        break;
      case 2:
        query.max_document_count = draw_element({1, 3});
        break;
      default:
        break;
    }
    return query;
  }

  Result<IndexHits> search(const IndexQuery& query) {
    TestNode& node = shard_.get_node();
    return node.engine.search({node.replica->acquire_snapshot(space_).value().index}, {query})
        .map([](std::vector<IndexHits> results) { return std::move(results[0]); });
  }

  UnstableWrites collect_writes(const std::vector<proto::WriteBatch>& batches) const {
    UnstableWrites writes{space_, get_default_model()->get_scorer(),
                          [this](SpaceId /*space*/, std::span<const std::string_view> texts,
                                 std::span<const uint64_t> /*digests*/) {
                            return Result<std::vector<EncodedVector>>(embedder_.embed_passages(texts));
                          }};
    for (const proto::WriteBatch& batch : batches) {
      if (FootprintPointer footprint = EntryFootprint::compute(encode_write_payload(batch));
          footprint->has_keys()) {
        writes.footprints.push_back(std::move(footprint));
      }
    }
    return writes;
  }

  TestShard shard_;
  const SpaceId space_ = get_default_model()->get_space();
  const Embedder embedder_{get_default_model()};
  std::mt19937_64 random_{1};
  uint64_t request_count_ = 1000;
};

TEST_F(WriteConflicts, reply_without_a_conflict_is_the_same_after_each_write) {
  size_t compared_count = 0;
  size_t changed_count = 0;
  for (int round = 0; round < 400; ++round) {
    std::vector<proto::WriteBatch> batches(1 + draw_below(2));
    std::ranges::generate(batches, [&] { return draw_batch(); });
    const UnstableWrites writes = collect_writes(batches);
    std::vector<std::tuple<IndexQuery, Result<IndexHits>, bool>> replies;
    for (int index = 0; index < 16; ++index) {
      const IndexQuery query = draw_query();
      const Result<IndexHits> hits = search(query);
      replies.emplace_back(query, hits, has_conflict(writes, query, hits));
    }
    for (const proto::WriteBatch& batch : batches) {
      shard_.log_batch(batch);
      for (const auto& [query, hits, is_conflict] : replies) {
        const Result<IndexHits> later_hits = search(query);
        const bool is_same = hits.has_value() == later_hits.has_value() && (!hits || *hits == *later_hits);
        ASSERT_TRUE(is_same || is_conflict) << "round=" << round << ", batch=" << batch.ShortDebugString();
        compared_count += is_conflict ? 0 : 1;
        changed_count += is_same ? 0 : 1;
      }
    }
  }
  EXPECT_GT(compared_count, 3000);
  EXPECT_GT(changed_count, 500);
}

TEST_F(WriteConflicts, candidate_whose_vector_differs_from_its_digest_conflicts) {
  shard_.write({{"near", "notice of termination"}});
  IndexQuery query = make_query("notice of termination");
  query.k = 1;
  proto::WriteBatch batch = shard_.make_batch({{"far", "the annual licence fee"}});
  EXPECT_FALSE(has_conflict(collect_writes({batch}), query, search(query)));
  batch.mutable_mutations(0)->set_code_digests(0, 1);
  EXPECT_TRUE(has_conflict(collect_writes({batch}), query, search(query)));
  batch = shard_.make_batch({{"far", "the annual licence fee"}});
  batch.set_spaces(0, 1);
  EXPECT_TRUE(has_conflict(collect_writes({batch}), query, search(query)));
}

TEST_F(WriteConflicts, collapsed_page_is_not_full_with_the_hits_at_its_cursor) {
  shard_.write({{"near", "notice of termination"}});
  IndexQuery query = make_query("notice of termination");
  query.k = 1;
  query.collapse = true;
  query.after = {search(query).value().at(0).distance, ""};
  const Result<IndexHits> hits = search(query);
  const proto::WriteBatch batch = shard_.make_batch({{"far", "the annual licence fee"}});
  EXPECT_TRUE(has_conflict(collect_writes({batch}), query, hits));
  shard_.log_batch(batch);
  EXPECT_EQ(search(query).value().size(), hits.value().size() + 1);
}

TEST_F(WriteConflicts, phrase_conflicts_with_its_matches_and_with_a_part_of_a_document) {
  TextConditions conditions;
  ASSERT_TRUE(parse_text_condition("contains", "licence fee", conditions));
  IndexQuery query = make_query("fee");
  query.filter_text = std::make_shared<const std::string>(attach_text_conditions(conditions, "", ""));
  const auto conflicts_with = [&](const TestShard::Writes& writes) {
    return has_conflict(collect_writes({shard_.make_batch(writes)}), query, IndexHits());
  };
  EXPECT_TRUE(conflicts_with({{"plain", "the licence fee is due"}}));
  EXPECT_FALSE(conflicts_with({{"plain", "the rent is due"}}));
  EXPECT_FALSE(conflicts_with({{"plain", std::nullopt}}));
  // It may complete a phrase that begins in contract#0.
  EXPECT_TRUE(conflicts_with({{"contract#1", "fee is due"}}));
}

TEST_F(WriteConflicts, document_scope_conflicts_with_a_passage_that_lacks_the_phrase) {
  TextConditions conditions;
  ASSERT_TRUE(parse_text_condition("contains", "licence fee", conditions));
  ASSERT_TRUE(parse_text_condition("scope", "document", conditions));
  IndexQuery query = make_query("fee");
  query.filter_text = std::make_shared<const std::string>(attach_text_conditions(conditions, "", ""));
  EXPECT_TRUE(
      has_conflict(collect_writes({shard_.make_batch({{"plain", "the rent is due"}})}), query, IndexHits()));
}

TEST_F(WriteConflicts, compressed_write_has_its_candidates) {
  TestShard::Writes writes;
  for (int index = 0; index < 100; ++index) {
    writes.emplace_back(fmt::format("p{}", index), fmt::format("{:x<1000}", index));
  }
  proto::WriteBatch batch = shard_.make_batch(writes);
  compress_batch(batch);
  ASSERT_TRUE(batch.has_compressed());
  const FootprintPointer footprint = EntryFootprint::compute(encode_write_payload(batch));
  ASSERT_EQ(footprint->get_candidates().size(), 100);
  EXPECT_EQ(footprint->get_candidates()[99].text, writes[99].second);
}

TEST(EntryFootprint, is_global_for_every_other_kind_of_entry) {
  const google::protobuf::OneofDescriptor& kinds = *proto::LogRecord::descriptor()->FindOneofByName("kind");
  for (int index = 0; index < kinds.field_count(); ++index) {
    const google::protobuf::FieldDescriptor* kind = kinds.field(index);
    const std::string payload = encode_record([&](proto::LogRecord& record) {
      if (kind->enum_type() != nullptr) {
        proto::LogRecord::GetReflection()->SetEnumValue(&record, kind, 0);
      } else if (kind->message_type() == nullptr) {
        proto::LogRecord::GetReflection()->SetString(&record, kind, "");
      } else {
        proto::LogRecord::GetReflection()->MutableMessage(&record, kind);
      }
    });
    EXPECT_EQ(EntryFootprint::compute(payload) != nullptr,
              kind->name() == "write" || kind->name() == "epoch_floors" || kind->name() == "digest_update")
        << kind->name();
    const auto entry = std::make_shared<proto::LogEntry>();
    entry->set_payload(payload);
    EXPECT_EQ(is_floor_update(entry), kind->name() == "epoch_floors") << kind->name();
  }
}

TEST(EntryFootprint, is_global_for_the_writes_of_a_restore_or_a_migration) {
  EXPECT_FALSE(EntryFootprint::compute(
      encode_record([](proto::LogRecord& record) { record.mutable_write()->mutable_restore_change(); })));
  EXPECT_FALSE(EntryFootprint::compute(
      encode_record([](proto::LogRecord& record) { record.mutable_write()->set_restore_attempt_id(1); })));
  EXPECT_FALSE(EntryFootprint::compute(encode_record(
      [](proto::LogRecord& record) { record.mutable_write()->set_migration_version_floor(0); })));
}

TEST(EntryFootprint, is_local_for_an_ordinary_write_of_cluster_version_2) {
  proto::LogRecord record;
  record.mutable_write()->set_records_refusals(true);
  record.mutable_write()->set_separates_plain_passages(true);
  EXPECT_NE(EntryFootprint::compute(record.SerializeAsString()), nullptr);
}

TEST(FootprintCollector, fences_for_a_digest_update_only_in_the_updated_space) {
  const auto entry = std::make_shared<proto::LogEntry>();
  entry->set_payload(encode_record([](proto::LogRecord& record) {
    record.mutable_digest_update()->set_space(2);
    record.mutable_digest_update()->mutable_versions()->Resize(1024, 5'000'000);
    record.mutable_digest_update()->mutable_code_digests()->Resize(1024, UINT64_MAX);
  }));
  const std::vector<LogEntryPointer> entries(64, entry);
  FootprintCache cache;
  FootprintCollector collector(cache, SpaceId{1}, 0);
  EXPECT_EQ(collector.add_entries(entries), FenceReason::kNone);
  EXPECT_TRUE(collector.take_footprints().empty());
  EXPECT_EQ(FootprintCollector(cache, SpaceId{2}, 0).add_entries(entries), FenceReason::kGlobalEntry);
}

TEST(FootprintCollector, permits_fewer_candidates_for_more_queries) {
  EXPECT_EQ(FootprintCollector::compute_candidate_limit(1, true), 256);
  // The 50 passages of a contract, beside the usual batch of a wide cluster.
  EXPECT_GE(FootprintCollector::compute_candidate_limit(8, true), 50);
  EXPECT_LT(FootprintCollector::compute_candidate_limit(64, true), 10);
  EXPECT_EQ(FootprintCollector::compute_candidate_limit(64, false), 256);
}

TEST(FootprintCollector, adds_all_entries_of_a_shard_or_none) {
  const auto make_entry = [](int put_count) {
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_payload(encode_record([&](proto::LogRecord& record) {
      for (int index = 0; index < put_count; ++index) {
        record.mutable_write()->add_mutations()->set_id(std::to_string(index));
      }
      if (put_count == 0) {
        record.mutable_schema_change();
      }
    }));
    return LogEntryPointer(entry);
  };
  FootprintCache cache;
  FootprintCollector collector(cache, SpaceId{1}, 3);
  EXPECT_EQ(collector.add_entries(std::array{make_entry(1), make_entry(0)}), FenceReason::kGlobalEntry);
  EXPECT_EQ(collector.add_entries(std::array{make_entry(2), make_entry(2)}), FenceReason::kLargeEntries);
  EXPECT_EQ(collector.add_entries(std::array{make_entry(2), make_entry(1)}), FenceReason::kNone);
  EXPECT_EQ(collector.add_entries(std::array{make_entry(1)}), FenceReason::kLargeEntries);
  EXPECT_EQ(collector.take_footprints().size(), 2);
}

}  // namespace
}  // namespace driftless
