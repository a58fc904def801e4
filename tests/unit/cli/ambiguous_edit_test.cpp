#include <gtest/gtest.h>

#include "cli/loading/load_plan.h"

namespace driftless {
namespace {

SourceFile make_exhibit_file(const std::string& id, std::string_view bytes) {
  SourceFile file{.path = id, .id = id, .bytes_digest = compute_bytes_digest(bytes)};
  file.declare_metadata(R"({"exhibit":")" + id + R"("})", "");
  return file;
}

// Plans a sync in which file 2 has the bytes of document 1, and file 1 has most of its text.
Result<LoadPlan> plan_renumbering(const std::string& stored_metadata, const std::string& text_hash) {
  std::vector files{make_exhibit_file("1", "new"), make_exhibit_file("2", "former")};
  files[0].ownership = Ownership::kOwner;
  files[0].resembles_stored_text = true;
  ListedDocument document{.id = "1", .metadata = stored_metadata, .text_hash = text_hash};
  document.record.bytes_digest = files[1].bytes_digest;
  document.record.text_hash = "loaded";
  document.record.declarations_digest = files[0].declarations_digest;
  document.record.declared_fields = files[0].declared_fields;
  const StoredFiles stored{{"1", {.id = "1", .documents = {{"", document}}, .is_in_source = true}}};
  return plan_load(files, stored, {.is_sync = true});
}

TEST(AmbiguousEditTest, is_refused_only_if_the_document_has_changed_since_its_load) {
  EXPECT_TRUE(plan_renumbering(R"({"exhibit":"1"})", "loaded"));
  EXPECT_FALSE(plan_renumbering(R"({"exhibit":"1"})", "redacted"));
  EXPECT_FALSE(plan_renumbering(R"({"exhibit":"1","status":"ended"})", "loaded"));
  EXPECT_FALSE(plan_renumbering(R"({"exhibit":"1a"})", "loaded"));
}

}  // namespace
}  // namespace driftless
