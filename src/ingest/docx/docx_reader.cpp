#include "ingest/docx/docx_reader.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>

#include "common/text.h"
#include "ingest/docx/word_numbering.h"
#include "ingest/docx/word_package.h"
#include "ingest/docx/word_page_counter.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

using NoteTable = absl::flat_hash_map<std::string_view, pugi::xml_node>;

// What the stories of one file share.
struct WordContext {
  explicit WordContext(const WordParts& parts) : styles(parts.styles), numbering(parts.numbering, styles) {}

  const WordStyles styles;
  WordNumbering numbering;
  // By ID. A note is removed when it is read, so that references cannot multiply it.
  NoteTable footnotes;
  NoteTable endnotes;
  bool has_foreign_content = false;
};

NoteTable index_notes(pugi::xml_node root) {
  NoteTable notes;
  for (const pugi::xml_node note : root.children()) {
    notes[note.attribute("id").value()] = note;
  }
  return notes;
}

// Whether the properties of a paragraph's mark, a row or a cell say that a tracked change has removed it.
bool is_deleted(pugi::xml_node properties) {
  return !properties.child("del").empty() || !properties.child("moveFrom").empty() ||
         !properties.child("cellDel").empty();
}

// Returns null if anything but bookmarks and other empty markers comes first.
pugi::xml_node find_next_paragraph(pugi::xml_node paragraph) {
  pugi::xml_node next = paragraph.next_sibling();
  while (!next.empty() && next.first_child().empty() && std::string_view(next.name()) != "p") {
    next = next.next_sibling();
  }
  return std::string_view(next.name()) == "p" ? next : pugi::xml_node();
}

// Whether paragraph joins the next one.
bool joins_next_paragraph(pugi::xml_node paragraph) {
  return is_deleted(paragraph.child("pPr").child("rPr")) && !find_next_paragraph(paragraph).empty();
}

bool is_page_field(std::string_view instruction) {
  instruction = trim_white_space(instruction);
  const std::string name =
      absl::AsciiStrToUpper(std::string(instruction.substr(0, instruction.find_first_of(" \\"))));
  return name == "PAGE" || name == "NUMPAGES" || name == "SECTIONPAGES";
}

// Reads one story: the body, a note, a text box, a header or a footer.
class StoryReader {
 public:
  // body is null for any other story.
  explicit StoryReader(WordContext& context, pugi::xml_node body = {})
      : context_(context), is_body_(!body.empty()), pages_(body) {}

  void read_children(pugi::xml_node parent) {
    for (pugi::xml_node child = parent.first_child(); !child.empty() && !builder_.is_too_large();
         child = child.next_sibling()) {
      read_element(child);
    }
  }

  std::string read_flat_text(pugi::xml_node root) && {
    read_children(root);
    return std::move(builder_).flatten_text();
  }

  TextBuilder& get_builder() { return builder_; }
  const WordPageCounter& get_pages() const { return pages_; }

 private:
  struct Field {
    std::string instruction;
    bool hides_text = true;  // Until its result starts.
  };

  void read_element(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (name == "p") {
      read_paragraph(element);
    } else if (name == "r") {
      read_run(element);
    } else if (name == "tr") {
      read_row(element);
    } else if (name == "txbxContent") {
      builder_.add_note(StoryReader(context_).read_flat_text(element));
    } else if (name == "AlternateContent") {
      read_children(element.first_child());  // The alternatives have the same text.
    } else if (name == "tc") {
      read_cell(element);
    } else if (name == "altChunk") {
      context_.has_foreign_content = true;
    } else if (name != "del" && name != "moveFrom" && name != "rt" && !name.ends_with("Pr") &&
               !(name == "fldSimple" && !is_body_ && is_page_field(element.attribute("instr").value()))) {
      read_children(element);
    }
  }

  void read_paragraph(pugi::xml_node paragraph) {
    const pugi::xml_node element = paragraph.child("pPr");
    const WordProperties outer_properties =
        std::exchange(paragraph_properties_, context_.styles.resolve_paragraph(paragraph));
    if (!std::exchange(joins_next_paragraph_, joins_next_paragraph(paragraph))) {
      count_paragraph(paragraph);
    }
    if (is_switched_on(element.child("pageBreakBefore"))) {
      pages_.start_at_top_of_page();
    }
    const bool is_contents_entry = paragraph_properties_.is_contents_entry;
    if (is_contents_entry) {
      builder_.start_row();
    }
    read_children(paragraph);
    flush_superscript();
    if (is_contents_entry) {
      builder_.end_row();
    }
    if (!element.child("sectPr").empty()) {
      pages_.end_section();
    }
    paragraph_properties_ = outer_properties;
  }

  // A paragraph without its mark joins the next one, and takes that one's number and style.
  void count_paragraph(pugi::xml_node paragraph) {
    has_paragraph_text_ = false;
    label_ = {};
    // Word numbers no paragraph that holds only a section break.
    const auto is_text = [](pugi::xml_node node) { return std::string_view(node.name()) == "t"; };
    if (!paragraph.child("pPr").child("sectPr").empty() && paragraph.find_node(is_text).empty()) {
      return;
    }
    while (joins_next_paragraph(paragraph)) {
      paragraph = find_next_paragraph(paragraph);
    }
    // The mark of the last paragraph of a cell or before a table may be deleted too.
    if (is_deleted(paragraph.child("pPr").child("rPr")) && paragraph.child("r").empty() &&
        paragraph.child("ins").empty()) {
      return;
    }
    const WordProperties properties = context_.styles.resolve_paragraph(paragraph);
    label_ = context_.numbering.count_paragraph(properties);
    label_.style.is_heading = properties.outline_level.value_or(kBodyOutlineLevel) < kBodyOutlineLevel;
  }

  void read_run(pugi::xml_node run) {
    const WordProperties properties = context_.styles.resolve_run(run, paragraph_properties_);
    // The run of such a reference holds its mark, such as "*".
    const bool is_mark = run.child("footnoteReference").attribute("customMarkFollows").as_bool() ||
                         run.child("endnoteReference").attribute("customMarkFollows").as_bool();
    for (const pugi::xml_node child : run.children()) {
      const std::string_view name = child.name();
      if (name == "fldChar") {
        read_field_character(child.attribute("fldCharType").value());
      } else if (name == "instrText" && !fields_.empty()) {
        fields_.back().instruction += child.text().get();
      } else if (name == "lastRenderedPageBreak") {
        pages_.add_recorded_break();
      } else if (hiding_field_count_ == 0 && !properties.is_hidden.value_or(false) &&
                 !(is_mark && (name == "t" || name == "sym"))) {
        read_run_content(child, properties.is_superscript.value_or(false));
      }
    }
  }

  void read_run_content(pugi::xml_node element, bool is_superscript) {
    const std::string_view name = element.name();
    if (name == "t") {
      append_text(element.text().get(), is_superscript);
    } else if (name == "tab" || name == "ptab") {
      append_text(" ", /*is_superscript=*/false);
    } else if (name == "noBreakHyphen") {
      append_text("-", is_superscript);
    } else if (name == "sym") {
      std::array<utf8proc_uint8_t, 4> bytes{};
      const auto code_point =
          static_cast<uint16_t>(std::strtoul(element.attribute("char").value(), nullptr, 16));
      append_text(std::string(bytes.begin(), bytes.begin() + utf8proc_encode_char(code_point, bytes.data())),
                  is_superscript);
    } else if (name == "br" || name == "cr") {
      flush_superscript();
      builder_.start_line();
      if (std::string_view(element.attribute("type").value()) == "page") {
        pages_.add_explicit_break();
      }
    } else if (name == "footnoteReference" || name == "endnoteReference") {
      read_note(name == "footnoteReference" ? context_.footnotes : context_.endnotes,
                element.attribute("id").value());
    } else if (name != "rPr") {
      read_element(element);
    }
  }

  void read_field_character(std::string_view type) {
    if (type == "begin") {
      fields_.emplace_back();
      ++hiding_field_count_;
    } else if (!fields_.empty()) {
      Field& field = fields_.back();
      // A header's page number is that of one arbitrary page.
      const bool hides_text = type == "separate" && !is_body_ && is_page_field(field.instruction);
      hiding_field_count_ +=
          static_cast<int>(hides_text) - static_cast<int>(std::exchange(field.hides_text, hides_text));
      fields_.resize(fields_.size() - (type == "end" ? 1 : 0));
    }
  }

  void read_note(NoteTable& notes, std::string_view id) {
    if (const auto note = is_body_ ? notes.extract(id) : NoteTable::node_type()) {
      builder_.add_note(StoryReader(context_).read_flat_text(note.mapped()));
    }
  }

  void read_row(pugi::xml_node row) {
    if (!is_deleted(row.child("trPr"))) {
      pages_.start_row();
      builder_.start_row();
      read_children(row);
      builder_.end_row();
      pages_.end_row();
    }
  }

  void read_cell(pugi::xml_node cell) {
    if (!is_deleted(cell.child("tcPr"))) {
      read_children(cell);
      builder_.end_cell();
      pages_.end_cell();
    }
  }

  void append_text(std::string_view text, bool is_superscript) {
    if (!is_blank(text)) {
      start_text();
    }
    if (is_superscript) {
      superscript_ += text;  // A word may span several runs.
    } else {
      flush_superscript();
      builder_.append_text(text);
    }
  }

  // A paragraph without text shows no label, as in an unused line of a form.
  void start_text() {
    builder_.set_page(pages_.add_text());
    if (!std::exchange(has_paragraph_text_, true)) {
      builder_.start_paragraph(std::move(label_.style));
      builder_.append_text(label_.text + " ");
    }
  }

  void flush_superscript() {
    if (!superscript_.empty()) {
      builder_.append_superscript(std::exchange(superscript_, {}));
    }
  }

  static constexpr int kBodyOutlineLevel = 9;

  WordContext& context_;
  const bool is_body_;
  TextBuilder builder_;

  WordProperties paragraph_properties_;
  ListLabel label_;
  bool has_paragraph_text_ = false;
  bool joins_next_paragraph_ = false;
  std::string superscript_;
  std::vector<Field> fields_;  // The open ones, the innermost last.
  int hiding_field_count_ = 0;

  WordPageCounter pages_;
};

}  // namespace

Result<FileText> read_docx(std::string_view file_bytes) {
  return read_word_parts(file_bytes).and_then(read_word_document);
}

Result<FileText> read_word_document(const WordParts& parts) {
  const pugi::xml_node body = parts.document.child("body");
  if (body.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the file is an Office file, but no Word document");
  }
  WordContext context(parts);
  context.footnotes = index_notes(parts.footnotes);
  context.endnotes = index_notes(parts.endnotes);
  StoryReader reader(context, body);
  reader.read_children(body);
  TextBuilder& builder = reader.get_builder();
  for (const pugi::xml_node margin : parts.margins) {
    builder.add_margin(StoryReader(context).read_flat_text(margin));
  }
  Result<StructuredText> document = std::move(builder).finish_text();
  DRIFTLESS_RETURN_IF_ERROR(document);
  FileText result{std::move(*document)};
  for (StructuredText::Note& margin : result.document.margins) {
    margin.offset = 0;
  }
  if (!reader.get_pages().is_reliable(parts.properties.child("Pages").text().as_uint())) {
    result.document.page_starts.clear();
  }
  if (context.has_foreign_content) {
    result.warnings.emplace_back(
        "an embedded file is not read: open and save the file in Word, which merges it");
  }
  return result;
}

}  // namespace driftless
