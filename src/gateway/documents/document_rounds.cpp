#include "gateway/documents/document_rounds.h"

#include <algorithm>

#include "gateway/documents/document_plan.h"
#include "replication/line_outcomes.h"

namespace driftless {

DocumentRounds::DocumentRounds(DocumentRules& rules, const std::vector<InputLine>& lines) : rules_(rules) {
  for (const InputLine& input : lines) {
    lines_.push_back({input});
  }
}

void DocumentRounds::begin_round() {
  round_.emplace(Round());
  absl::flat_hash_set<std::string_view> earlier_ids;
  for (uint32_t index = 0; index < lines_.size(); ++index) {
    const Line& line = lines_[index];
    if (line.is_finished) {
      continue;
    }
    if (combines_lines_ ||
        std::ranges::none_of(line.ids, [&](const auto& id) { return earlier_ids.contains(id); })) {
      round_->line_indexes.push_back(index);
    }
    earlier_ids.insert(line.ids.begin(), line.ids.end());
  }
}

bool DocumentRounds::parse_next_line() {
  Round& round = round_.value();
  if (round.parsed_count == round.line_indexes.size()) {
    return false;
  }
  const uint32_t index = round.line_indexes[round.parsed_count++];
  Line& line = lines_[index];
  if (Result<DocumentLine> document = parse_document_line(line.input.text, index, rules_.date_order)) {
    line.ids = document->ids;
    document->shard_refusal = line.shard_refusal;
    round.documents.push_back(std::move(*document));
  } else {
    finish_line(line, tl::unexpected(document.error()));
  }
  return true;
}

std::vector<std::string> DocumentRounds::list_document_ids() const {
  std::vector<std::string> ids;
  absl::flat_hash_set<std::string_view> seen_ids;
  for (const DocumentLine& document : round_.value().documents) {
    std::ranges::copy_if(document.ids, std::back_inserter(ids),
                         [&](const std::string& id) { return seen_ids.insert(id).second; });
  }
  return ids;
}

bool DocumentRounds::has_repeated_id() const {
  absl::flat_hash_set<std::string_view> seen_ids;
  return std::ranges::any_of(round_.value().documents, [&](const DocumentLine& document) {
    return std::ranges::any_of(document.ids,
                               [&](const std::string& id) { return !seen_ids.insert(id).second; });
  });
}

void DocumentRounds::set_states(DocumentStates states) {
  Round& round = round_.value();
  round.outcomes = std::move(states.outcomes);
  round.schema = std::move(states.schema);
  round.decider.emplace(rules_);
  for (auto& [id, state] : states.documents) {
    round.known_ids.insert(id);
    round.decider->add_stored_document(id, std::move(state));
  }
}

bool DocumentRounds::decide_next_line() {
  Round& round = round_.value();
  if (round.decided_count == round.documents.size()) {
    return false;
  }
  DocumentLine document = std::move(round.documents[round.decided_count++]);
  DocumentDecider& decider = round.decider.value();
  Line& line = lines_[document.line_index];
  const proto::DocumentLineOutcome* outcome = find_document_line(round.outcomes, document.line_index);
  if (!std::ranges::all_of(line.ids, [&](const std::string& id) { return round.known_ids.contains(id); })) {
    defer_line(document);
  } else if (outcome == nullptr) {
    decide_line(std::move(document));
  } else if (outcome->has_chosen_id_index()) {
    document.chosen_id_index = outcome->chosen_id_index();
    decide_line(std::move(document));
  } else if (outcome->error_code() == 0) {
    finish_line(line, Status(), outcome->passage_count());
  } else {
    // A record has no message, because that may quote what an erasure has to remove.
    const auto code = static_cast<ErrorCode>(outcome->error_code());
    const Status refusal = decider.check_line(document);
    finish_line(line,
                !refusal && refusal.error().code == code
                    ? refusal
                    : make_error(code,
                                 "an earlier request with this Idempotency-Key was refused or cancelled: "
                                 "send the line with a new key"));
  }
  return true;
}

void DocumentRounds::decide_line(DocumentLine document) {
  Round& round = round_.value();
  DocumentDecider& decider = round.decider.value();
  const size_t id_index = decider.choose_id_index(document);
  const std::string& id = document.ids.at(id_index);
  const bool may_hide_refusal = !std::ranges::all_of(document.ids, [&](const std::string& candidate) {
    return decider.is_document_valid(candidate, round.schema.get());
  });
  combines_lines_ &= !may_hide_refusal;
  if (may_hide_refusal || round.unchosen_ids.contains(id)) {
    defer_line(document);
    return;
  }
  if (!document.chosen_id_index) {
    std::ranges::remove_copy(document.ids, std::inserter(round.unchosen_ids, round.unchosen_ids.end()), id);
    const std::string& last_id = document.ids.back();
    // Two IDs of one shard may be on different ones when the mutation arrives.
    if (rules_.records_refusals && id != last_id) {
      proto::DocumentLineOutcome& choice = *round.choices[last_id].add_lines();
      choice.set_line_index(document.line_index);
      choice.set_chosen_id_index(id_index);
    }
  }
  Line& line = lines_[document.line_index];
  line.decision = decider.decide_line(std::move(document));
}

void DocumentRounds::defer_line(const DocumentLine& document) {
  for (const std::string& id : document.ids) {
    round_.value().known_ids.erase(id);
  }
}

std::vector<proto::DocumentMutation> DocumentRounds::take_mutations() {
  Round& round = round_.value();
  std::vector<proto::DocumentMutation> mutations;
  if (!round.choices.empty()) {
    for (auto& [id, mutation] : round.choices) {
      mutation.set_id(id);
      mutations.push_back(std::move(mutation));
    }
    round.sent_lines.resize(mutations.size());
    return mutations;
  }
  std::vector<proto::DocumentMutation> decided_mutations = round.decider.value().take_mutations();
  // Requests that reserve their documents in different orders would wait for each other.
  std::ranges::stable_sort(decided_mutations, {}, &proto::DocumentMutation::id);
  for (proto::DocumentMutation& mutation : decided_mutations) {
    if (mutation.change_case() == proto::DocumentMutation::CHANGE_NOT_SET && !rules_.records_refusals &&
        !has_reserved_documents_) {
      finish_decided_lines(mutation.lines());
    } else {
      for (proto::DocumentLineOutcome& line : *mutation.mutable_lines()) {
        line.set_follows_choice(find_document_line(round.outcomes, line.line_index()) != nullptr);
      }
      round.sent_lines.push_back(mutation.lines());
      mutations.push_back(std::move(mutation));
    }
  }
  return mutations;
}

Status DocumentRounds::record_result(size_t mutation_index, const Status& result) {
  const LineOutcomeList& outcomes = round_.value().sent_lines[mutation_index];
  if (result) {
    finish_decided_lines(outcomes);
  } else if (result.error().code == ErrorCode::kInvalidArgument && outcomes.size() == 1) {
    Line& line = lines_[outcomes[0].line_index()];
    line.shard_refusal = result;
    if (!rules_.records_refusals) {
      finish_line(line, result);
    }
  } else if (result.error().code == ErrorCode::kInvalidArgument) {
    combines_lines_ = false;
  } else if (result.error().code != ErrorCode::kPreconditionFailed) {
    return result;
  }
  return {};
}

void DocumentRounds::finish_decided_lines(const LineOutcomeList& outcomes) {
  for (const proto::DocumentLineOutcome& outcome : outcomes) {
    Line& line = lines_[outcome.line_index()];
    finish_line(line, line.decision.status, outcome.passage_count());
  }
}

void DocumentRounds::finish_line(Line& line, Status status, size_t passage_count) {
  line.is_finished = true;
  rules_.remaining_excess_bytes -=
      std::min(rules_.remaining_excess_bytes, status ? line.decision.excess_bytes : 0);
  finished_.push_back({line.input.number, std::move(status), passage_count});
}

}  // namespace driftless
