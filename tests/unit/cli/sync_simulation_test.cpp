// Random changes of files and documents, between and during syncs that overlap and are killed. The oracle
// knows which contract each text belongs to, which a sync does not. SYNC_SIMULATION_SEEDS sets the number of
// seeds.
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <list>
#include <random>
#include <set>

#include "cli/loading/document_lines.h"
#include "common/hash.h"
#include "unit/cli/simulated_store.h"

namespace driftless {
namespace {

constexpr int kPathCount = 7;
constexpr int kStepCount = 250;

struct Contract {
  int version = 0;
  bool has_link = false;
  bool is_stored = false;
  bool is_tagged = false;
  bool is_redacted = false;
  bool has_redaction = false;  // Of any version.
  bool is_walled = false;
  // An update during a sync reaches a moved copy only when a sync has finished.
  bool has_pending_update = false;
};

struct SimulatedFile {
  int number = 0;
  int version = 0;

  bool operator==(const SimulatedFile&) const = default;
  std::string get_digest() const { return compute_bytes_digest(fmt::format("{} {}", number, version)); }
  std::string get_client() const { return fmt::format("c{}", number % 3); }

  // Odd numbers are e-mails, whose attachments change with their version.
  FileContents read_contents() const {
    FileContents contents;
    for (const std::string& name : {std::string(), fmt::format("a{}", version % 2), std::string("b")}) {
      if (name.empty() || (number % 2 == 1 && (name != "b" || version % 3 == 0))) {
        contents.documents.push_back({name, std::vector{fmt::format("{} {} {}.", number, version, name)}});
      }
    }
    return contents;
  }
};
using SimulatedFiles = std::map<std::string, SimulatedFile>;  // By path.

SimulatedFile parse_text(const std::string& text) {
  return {std::stoi(text), std::stoi(text.substr(text.find(' ')))};
}

uint32_t next_move_generation = 0;

// The rounds of one sync, in the order of DocumentFileLoader. Each step is one request.
class SimulatedSync {
 public:
  SimulatedSync(SimulatedStore& store, const SimulatedFiles& files, uint32_t reader_version)
      : store_(store),
        files_(files),
        rules_{true, false, true, reader_version, next_move_generation += 100, store.get_wall_fields()} {
    steps_.emplace_back([this] { plan_round(); });
  }

  bool has_ended() const { return steps_.empty(); }
  const std::string& get_errors() const { return errors_; }
  int get_write_count() const { return write_count_; }

  void run_step() {
    const std::function<void()> step = std::move(steps_.front());
    steps_.pop_front();
    step();
  }

 private:
  bool is_edited(const std::string& path) const {
    const auto found = store_.get_documents().find(path);
    return found != store_.get_documents().end() && parse_text(found->second.text) != files_.at(path) &&
           parse_text(found->second.text).number == files_.at(path).number;
  }

  void plan_round() {
    stored_ = store_.list_files();
    sources_.clear();
    for (const auto& [path, file] : files_) {
      sources_.push_back({.path = path,
                          .id = path,
                          .ownership = stored_.contains(path) ? Ownership::kOwner : Ownership::kNone,
                          .bytes_digest = file.get_digest(),
                          .resembles_stored_text = is_edited(path),
                          .source = "file-" + path,
                          .load_id = "load"});
      sources_.back().declare_metadata(fmt::format(R"({{"access":"open","client":"{}"}})", file.get_client()),
                                       "");
    }
    Result<LoadPlan> plan = plan_load(sources_, stored_, rules_);
    if (!plan) {
      errors_ += plan.error().message;
      return;
    }
    plan_ = std::move(*plan);
    for (const FileRefusal& refusal : plan_.refusals) {
      errors_ += refusal.reason;
    }
    failed_files_.clear();
    obsolete_documents_.clear();
    is_outdated_ = has_changed_file_ = has_deleted_ = false;
    for (const FileWrite& write : plan_.writes) {
      steps_.emplace_back([this, &write] { write_file(write); });
    }
    steps_.emplace_back([this] { plan_deletes(); });
  }

  std::string get_current_digest(const std::string& path) const {
    return files_.contains(path) ? files_.at(path).get_digest() : "";
  }

  bool send_line(const std::string& line) {
    ++write_count_;
    const Status status = store_.apply_line(line);
    if (!status && status.error().message.starts_with(kMetadataHashField)) {
      is_outdated_ = true;
    } else if (!status) {
      errors_ += status.error().message;
    }
    return status.has_value();
  }

  void write_file(const FileWrite& write) {
    const SourceFile* file = write.file;
    const auto read_texts = [&](const ListedDocument& document) -> Result<std::vector<std::string>> {
      const auto found = store_.get_documents().find(document.id);
      if (found == store_.get_documents().end() ||
          format_text_hash(hash_document_texts({&found->second.text, 1})) != document.text_hash) {
        return make_error(ErrorCode::kPreconditionFailed, "changed");
      }
      return std::vector{found->second.text};
    };
    const Result<FileLines> result = get_current_digest(file->path) == file->bytes_digest
                                         ? build_file_lines(write, files_.at(file->path).read_contents(),
                                                            rules_, {.may_delete = true}, read_texts)
                                         : make_error(ErrorCode::kPreconditionFailed, "changed");
    if (!result) {
      failed_files_.insert(file);
      if (result.error().code == ErrorCode::kPreconditionFailed) {
        is_outdated_ = has_changed_file_ = true;
      } else {
        errors_ += result.error().message;
      }
      return;
    }
    obsolete_documents_[file] = result->obsolete_documents;
    for (const PlannedLine& line : result->lines) {
      const auto send = [this, file, json = line.json] {
        if (!send_line(json)) {
          failed_files_.insert(file);
        }
      };
      if (line.suffix.empty()) {
        send();
      } else if (!failed_files_.contains(file)) {
        steps_.emplace_front(send);
      }
    }
  }

  void plan_deletes() {
    std::vector<const ListedDocument*> documents;
    for (const auto& [file, obsolete] : obsolete_documents_) {
      if (!failed_files_.contains(file)) {
        documents.insert(documents.end(), obsolete.begin(), obsolete.end());
      }
    }
    for (const FileDelete& step : plan_.deletes) {
      const auto surveyed = std::ranges::find(sources_, step.stored->id, &SourceFile::id);
      if (files_.contains(step.stored->id) &&
          (surveyed == sources_.end() || surveyed->bytes_digest != get_current_digest(step.stored->id))) {
        is_outdated_ = true;
      } else if (!has_changed_file_ && std::ranges::none_of(step.required_files, [&](const SourceFile* file) {
                   return failed_files_.contains(file);
                 })) {
        for (const auto& [suffix, document] : step.stored->documents) {
          documents.push_back(&document);
        }
      }
    }
    // The documents of one request are on different shards.
    std::ranges::sort(documents, {},
                      [](const ListedDocument* document) { return hash_bytes(document->metadata); });
    for (const ListedDocument* document : documents) {
      steps_.emplace_back([this, document] { has_deleted_ |= send_line(format_delete_line(*document)); });
    }
    steps_.emplace_back([this] {
      if (is_outdated_ ? ++attempt_count_ < 3 : has_deleted_ && !plan_.deferred_files.empty()) {
        plan_round();
      } else if (is_outdated_ || !plan_.deferred_files.empty()) {
        errors_ += "unfinished";
      }
    });
  }

  SimulatedStore& store_;
  const SimulatedFiles& files_;
  const LoadRules rules_;
  std::deque<std::function<void()>> steps_;
  StoredFiles stored_;
  std::vector<SourceFile> sources_;
  LoadPlan plan_;
  std::set<const SourceFile*> failed_files_;
  std::map<const SourceFile*, std::vector<const ListedDocument*>> obsolete_documents_;
  bool is_outdated_ = false;
  bool has_changed_file_ = false;
  bool has_deleted_ = false;
  int attempt_count_ = 0;
  int write_count_ = 0;
  std::string errors_;
};

// The changes leave out the histories that look like others. journal/sync-planner.md lists them.
class SyncSimulation {
 public:
  explicit SyncSimulation(uint32_t seed) : random_(seed) {}

  const std::string& get_history() const { return history_; }

  void run_steps() {
    using Action = void (SyncSimulation::*)();
    const std::vector<std::tuple<const char*, Action, int>> actions{
        {"add", &SyncSimulation::add_file, 4},
        {"edit", &SyncSimulation::edit_file, 3},
        {"rename", &SyncSimulation::rename_file, 3},
        {"swap", &SyncSimulation::swap_files, 3},
        {"renumber", &SyncSimulation::renumber_files, 2},
        {"link", &SyncSimulation::link_file, 1},
        {"edit beside copy", &SyncSimulation::edit_beside_copy, 1},
        {"remove", &SyncSimulation::remove_file, 2},
        {"update", &SyncSimulation::update_contract, 4},
        {"reader", &SyncSimulation::upgrade_reader, 1},
        {"start", &SyncSimulation::start_sync, 10},
        {"step", &SyncSimulation::advance_sync, 40},
        {"kill", &SyncSimulation::kill_sync, 3},
        {"settle", &SyncSimulation::settle_cluster, 4}};
    std::vector<int> weights;
    std::ranges::transform(actions, std::back_inserter(weights),
                           [](const auto& each) { return std::get<2>(each); });
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
    for (int index = 0; index < kStepCount && !testing::Test::HasFailure(); ++index) {
      const auto& [name, action, weight] = actions[distribution(random_)];
      (this->*action)();
      check_documents(name);
    }
  }

 private:
  int choose_number(size_t limit) { return static_cast<int>(random_() % limit); }
  std::string choose_path() { return fmt::format("p{}", choose_number(kPathCount)); }

  std::vector<SimulatedStore::Document*> list_documents(int number) {
    std::vector<SimulatedStore::Document*> documents;
    for (auto& [id, document] : store_.get_documents()) {
      if (parse_text(document.text).number == number) {
        documents.push_back(&document);
      }
    }
    return documents;
  }

  bool has_file(int number) const {
    return std::ranges::any_of(files_, [&](const auto& entry) { return entry.second.number == number; });
  }

  // A new file with the name of a removed one looks like its edit, so no such name is reused at once.
  bool is_free(const std::string& path) { return !files_.contains(path) && !blocked_paths_.contains(path); }

  void add_file() {
    if (const std::string path = choose_path(); is_free(path)) {
      files_[path] = {static_cast<int>(contracts_.size())};
      contracts_.emplace_back();
    }
  }

  void edit_file() {
    const std::string path = choose_path();
    if (!files_.contains(path) || moved_numbers_.contains(files_[path].number)) {
      return;
    }
    const int number = files_[path].number;
    ++contracts_[number].version;
    contracts_[number].is_redacted = false;
    edited_numbers_.insert(number);
    for (auto& [other_path, file] : files_) {
      file.version += file.number == number ? 1 : 0;
    }
  }

  // A renamed and edited file looks like a new one.
  bool may_rename(const std::string& path) {
    return files_.contains(path) && !edited_numbers_.contains(files_[path].number);
  }

  void move_file(const std::string& old_path, const std::string& new_path) {
    if (may_rename(old_path) && !files_.contains(new_path) &&
        ((contracts_[files_[old_path].number].is_stored && !contracts_[files_[old_path].number].has_link) ||
         is_free(new_path))) {
      moved_numbers_.insert(files_[old_path].number);
      if (contracts_[files_[old_path].number].has_link) {  // Its copy cannot show that it has moved.
        blocked_paths_.insert(old_path);
      }
      files_[new_path] = files_.extract(old_path).mapped();
    }
  }

  void rename_file() {
    const std::string old_path = choose_path();
    move_file(old_path, choose_path());
  }

  void renumber_files() {
    for (int index = kPathCount - 1; index > 0; --index) {
      move_file(fmt::format("p{}", index - 1), fmt::format("p{}", index));
    }
  }

  void swap_files() {
    const std::string first = choose_path();
    const std::string second = choose_path();
    if (may_rename(first) && may_rename(second) && !blocked_paths_.contains(first) &&
        !blocked_paths_.contains(second)) {
      moved_numbers_.insert({files_[first].number, files_[second].number});
      std::swap(files_[first], files_[second]);
    }
  }

  void link_file() {
    const std::string path = choose_path();
    if (const std::string link_path = choose_path(); may_rename(path) && is_free(link_path)) {
      files_[link_path] = files_[path];
      moved_numbers_.insert(files_[path].number);
      contracts_[files_[path].number].has_link = true;
    }
  }

  // Copies a file before or after an edit, checks two syncs, and returns to the earlier state.
  void edit_beside_copy() {
    settle_cluster();
    const std::string path = choose_path();
    const std::string copy_path = choose_path();
    if (!files_.contains(path) || files_.contains(copy_path) || contracts_[files_[path].number].has_link) {
      return;
    }
    const std::tuple earlier_state{files_, contracts_, store_.get_documents()};
    Contract& contract = contracts_[files_[path].number];
    const bool has_former_bytes = choose_number(2) == 0;
    files_[copy_path] = files_[path];
    files_[copy_path].version += has_former_bytes ? 0 : 1;
    ++files_[path].version;
    contract.is_redacted = false;
    contract.has_link = !has_former_bytes;  // A copy of the new bytes gets only the wall.
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(run_whole_sync().first.empty(),
                !has_former_bytes || !(contract.is_tagged || contract.is_walled));
      EXPECT_EQ(store_.get_documents().at(path).metadata.contains("tag"), contract.is_tagged);
      EXPECT_TRUE(store_.get_documents().contains(copy_path));
    }
    std::tie(files_, contracts_, store_.get_documents()) = earlier_state;
  }

  void remove_file() {
    if (const std::string path = choose_path();
        files_.size() > 1 && files_.contains(path) && !moved_numbers_.contains(files_[path].number)) {
      moved_numbers_.insert(files_[path].number);
      files_.erase(path);
      blocked_paths_.insert(path);
    }
  }

  void update_contract() {
    const std::string path = choose_path();
    const int number = files_.contains(path) ? files_[path].number : -1;
    // A copy or an attachment that a running sync adds may follow the update, which names only stored IDs.
    if (number < 0 || !contracts_[number].is_stored ||
        (!syncs_.empty() &&
         (contracts_[number].has_link || (number % 2 == 1 && edited_numbers_.contains(number))))) {
      return;
    }
    Contract& contract = contracts_[number];
    const int kind = choose_number(edited_numbers_.contains(number) ? 2 : 3);
    std::vector<SimulatedStore::Document*> documents = list_documents(number);
    // During a move, the update may name only the old ID, or only the new one.
    if (number % 2 == 0 && !contract.has_link && documents.size() > 1 && kind != 2) {
      documents = {documents[choose_number(documents.size())]};
      contract.has_pending_update = true;
    }
    for (SimulatedStore::Document* document : documents) {
      if (kind == 0) {
        document->metadata["access"] = "restricted";
      } else if (kind == 1) {
        document->metadata["tag"] = number;
      } else if (!document->metadata.contains(kAttachmentField)) {
        document->text = fmt::format("{} {} redacted.", number, contract.version);
      }
    }
    (kind == 0 ? contract.is_walled : kind == 1 ? contract.is_tagged : contract.is_redacted) = true;
    contract.has_redaction |= contract.is_redacted;
    contract.has_pending_update |= !syncs_.empty();
  }

  void upgrade_reader() { ++reader_version_; }

  void start_sync() {
    if (syncs_.size() < 2) {
      syncs_.emplace_back(store_, files_, reader_version_);
    }
  }

  void advance_sync() {
    if (!syncs_.empty()) {
      const auto sync = std::next(syncs_.begin(), choose_number(syncs_.size()));
      sync->run_step();
      if (sync->has_ended()) {
        syncs_.erase(sync);
      }
    }
  }

  void kill_sync() {
    if (!syncs_.empty()) {
      syncs_.erase(std::next(syncs_.begin(), choose_number(syncs_.size())));
    }
  }

  // Returns the errors, and the number of lines.
  std::pair<std::string, int> run_whole_sync() {
    SimulatedSync sync(store_, files_, reader_version_);
    while (!sync.has_ended() && !testing::Test::HasFailure()) {
      sync.run_step();
      check_documents("whole step");
    }
    history_ += sync.get_errors() + "\n";
    return {sync.get_errors(), sync.get_write_count()};
  }

  // Does what the refusals advise: makes the copies of a contract equal, and deletes the walled documents
  // whose files are gone or are stored under their new names.
  void follow_advice() {
    for (auto& [id, document] : store_.get_documents()) {
      const int number = parse_text(document.text).number;
      if (contracts_[number].is_tagged) {
        document.metadata["tag"] = number;
      }
      if (contracts_[number].is_walled) {
        document.metadata["access"] = "restricted";
      }
      if (contracts_[number].has_redaction &&
          (contracts_[number].has_link || contracts_[number].is_redacted) &&
          !document.metadata.contains(kAttachmentField)) {
        document.text = fmt::format("{} {} redacted.", number, parse_text(document.text).version);
      }
    }
    std::vector<std::string> ids;
    for (auto& [id, document] : store_.get_documents()) {
      const int number = parse_text(document.text).number;
      const auto is_at_path = [&](const auto& entry) {
        const auto found = store_.get_documents().find(entry.first);
        return entry.second.number == number && found != store_.get_documents().end() &&
               parse_text(found->second.text).number == number;
      };
      const auto file = files_.find(id.substr(0, id.find('/')));
      if (contracts_[number].is_walled && (file == files_.end() || file->second.number != number) &&
          (!has_file(number) || std::ranges::any_of(files_, is_at_path))) {
        ids.push_back(id);
      }
    }
    for (const std::string& id : ids) {
      store_.get_documents().erase(id);
    }
  }

  void settle_cluster() {
    while (!syncs_.empty() && !testing::Test::HasFailure()) {
      advance_sync();
      check_documents("step");
    }
    for (int count = 0; !run_whole_sync().first.empty() && !testing::Test::HasFailure(); ++count) {
      ASSERT_LT(count, kPathCount) << "the advice does not end the refusals";
      ASSERT_TRUE(std::ranges::any_of(contracts_, [](const Contract& contract) {
        return contract.is_walled || ((contract.is_tagged || contract.has_redaction) &&
                                      (contract.has_link || contract.has_pending_update));
      })) << "a sync needs an operator without a reason";
      follow_advice();
    }
    std::map<std::string, int> expected_versions;
    for (const auto& [path, file] : files_) {
      contracts_[file.number].is_stored = true;
      contracts_[file.number].has_pending_update = false;
      for (const FileDocument& document : file.read_contents().documents) {
        expected_versions[document.attachment_name.empty() ? path : path + "/" + document.attachment_name] =
            1000 * file.number + file.version;
      }
    }
    std::map<std::string, int> stored_versions;
    for (const auto& [id, document] : store_.get_documents()) {
      stored_versions[id] = 1000 * parse_text(document.text).number + parse_text(document.text).version;
    }
    EXPECT_EQ(stored_versions, expected_versions);
    EXPECT_EQ(run_whole_sync(), std::pair(std::string(), 0));
    moved_numbers_.clear();
    edited_numbers_.clear();
    blocked_paths_.clear();
  }

  void check_documents(std::string_view step_name) {
    std::string state;
    for (const auto& [path, file] : files_) {
      state += fmt::format(" {}={}.{}", path, file.number, file.version);
      EXPECT_FALSE(contracts_[file.number].is_stored && list_documents(file.number).empty())
          << path << " is lost";
    }
    state += " |";
    for (auto& [id, document] : store_.get_documents()) {
      const SimulatedFile file = parse_text(document.text);
      const Contract& contract = contracts_[file.number];
      const bool is_walled = document.metadata.at("access") == "restricted";
      const boost::json::value* tag = document.metadata.if_contains("tag");
      const bool is_redacted = document.text.ends_with("redacted.");
      state += fmt::format(" {}={}.{}{}{}{}", id, file.number, file.version, is_walled ? "W" : "",
                           tag ? "T" : "", is_redacted ? "R" : "");
      EXPECT_EQ(document.metadata.at("client"), file.get_client().c_str()) << id;
      EXPECT_TRUE(tag == nullptr || *tag == file.number) << id << " has another contract's tag";
      EXPECT_TRUE(contract.is_walled || !is_walled) << id << " has another contract's wall";
      if (!contract.has_pending_update) {
        EXPECT_TRUE(is_walled || !contract.is_walled) << id << " has left its wall";
        EXPECT_TRUE(contract.has_link || tag != nullptr || !contract.is_tagged) << id << " has lost its tag";
        EXPECT_TRUE(contract.has_link || is_redacted || !contract.is_redacted ||
                    document.metadata.contains(kAttachmentField))
            << id << " has lost its redaction";
      }
    }
    state += fmt::format(" ({} syncs)", syncs_.size());
    if (std::exchange(last_state_, state) != state) {
      history_ += fmt::format("{}:{}\n", step_name, state);
    }
  }

  std::mt19937 random_;
  SimulatedStore store_;
  SimulatedFiles files_;
  std::vector<Contract> contracts_;  // By number.
  std::list<SimulatedSync> syncs_;
  uint32_t reader_version_ = 1;
  // Since the cluster last equaled the files.
  std::set<int> moved_numbers_;
  std::set<int> edited_numbers_;
  std::set<std::string> blocked_paths_;
  std::string history_;
  std::string last_state_;
};

TEST(SyncSimulationTest, no_contract_leaves_its_wall_gets_another_ones_metadata_or_is_lost) {
  const char* seeds = std::getenv("SYNC_SIMULATION_SEEDS");
  for (int seed = 0; seed < (seeds == nullptr ? 400 : std::stoi(seeds)); ++seed) {
    SyncSimulation simulation(seed);
    simulation.run_steps();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << ":\n" << simulation.get_history();
  }
}

}  // namespace
}  // namespace driftless
