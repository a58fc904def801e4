// The protocol that writes a group of document lines, as a state machine without I/O or clock.
//
// Each round parses the lines that have no outcome, takes the states of their documents, decides the lines,
// and takes the shards' results for the mutations. The states may be of any age, and a mutation may be
// delivered late or twice: its shard applies it only to the state from which it was decided, and only if none
// of its lines is recorded. Otherwise the next round finds the line's record, or decides it again.
//
// A line with a list of IDs could be applied on one shard by each of two attempts. So the shard of its last
// ID always records it first: either with its outcome, or with the choice of an ID on another shard, which
// binds all attempts. A round that has to record such choices sends nothing else.
//
// A shard checks only the last metadata of a mutation against the schema. So a line is combined with an
// earlier one only if the metadata that it replaces fits the schema. If the shard refuses the single line of
// a mutation, the next round records that refusal, before or with the document's later lines.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "gateway/documents/document_decision.h"
#include "schema/line_reader.h"

namespace driftless {

struct DocumentStates {
  // By ID. It lacks the documents of the shards that have failed.
  absl::flat_hash_map<std::string, proto::DocumentState> documents;
  proto::LineOutcomes outcomes;  // Of the group's request ID, on all those shards together.
  Status status;                 // One of the failures.
  // One for each shard if they were requested, by the first ID that was read from it.
  std::map<std::string, proto::UpdateReport> updates;
  // The current one, if has_repeated_id() and it could be read. Without it, no lines are combined.
  std::shared_ptr<const Schema> schema;
};

struct FinishedLine {
  uint64_t line_number = 0;
  Status status;
  size_t passage_count = 0;
};

class DocumentRounds {
 public:
  // rules and the texts of lines must outlive it. It takes what its lines use from
  // rules.remaining_excess_bytes.
  DocumentRounds(DocumentRules& rules, const std::vector<InputLine>& lines);

  bool is_finished() const { return finished_.size() == lines_.size(); }
  const std::vector<FinishedLine>& get_finished_lines() const { return finished_; }

  // A round calls these in order. The two steps that return false at their end do one line at a time.
  void begin_round();
  bool parse_next_line();
  std::vector<std::string> list_document_ids() const;
  bool has_repeated_id() const;
  void set_states(DocumentStates states);
  bool decide_next_line();
  std::vector<proto::DocumentMutation> take_mutations();
  // Takes the result of that element of take_mutations(): kPreconditionFailed if its shard has skipped it,
  // and kInvalidArgument if the shard has refused its metadata. Returns any other failure, which ends the
  // request.
  [[nodiscard]] Status record_result(size_t mutation_index, const Status& result);
  // Later rounds also send the mutations that change nothing, since only a write ends a reservation.
  void record_reservation() { has_reserved_documents_ = true; }

 private:
  struct Line {
    InputLine input;
    std::vector<std::string> ids;  // Once it has been parsed.
    LineDecision decision;         // Of its last round.
    Status shard_refusal;
    bool is_finished = false;
  };
  using LineOutcomeList = google::protobuf::RepeatedPtrField<proto::DocumentLineOutcome>;

  struct Round {
    std::vector<uint32_t> line_indexes;
    size_t parsed_count = 0;
    std::vector<DocumentLine> documents;  // Of the valid lines.
    size_t decided_count = 0;
    absl::flat_hash_set<std::string> known_ids;
    // A decided line may still choose one of these if its mutation is skipped.
    absl::flat_hash_set<std::string> unchosen_ids;
    std::map<std::string, proto::DocumentMutation> choices;  // By the last ID of their lines.
    proto::LineOutcomes outcomes;
    std::shared_ptr<const Schema> schema;
    std::optional<DocumentDecider> decider;
    std::vector<LineOutcomeList> sent_lines;  // By mutation.
  };

  void decide_line(DocumentLine document);
  // Leaves the line to a later round or attempt. The later lines of its documents must not overtake it.
  void defer_line(const DocumentLine& document);
  void finish_decided_lines(const LineOutcomeList& outcomes);
  void finish_line(Line& line, Status status, size_t passage_count = 0);

  DocumentRules& rules_;
  std::vector<Line> lines_;  // By line index.
  std::vector<FinishedLine> finished_;
  // Cleared once one of several lines of a document may not fit the schema, so that its shard checks each.
  bool combines_lines_ = true;
  bool has_reserved_documents_ = false;
  std::optional<Round> round_;
};

}  // namespace driftless
