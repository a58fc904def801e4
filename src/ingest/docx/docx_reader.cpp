#include "ingest/docx/docx_reader.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "common/limits.h"
#include "common/text.h"
#include "ingest/code_points.h"
#include "ingest/docx/embedded_files.h"
#include "ingest/docx/metafile_text.h"
#include "ingest/docx/word_bindings.h"
#include "ingest/docx/word_equations.h"
#include "ingest/docx/word_fields.h"
#include "ingest/docx/word_margins.h"
#include "ingest/docx/word_numbering.h"
#include "ingest/docx/word_package.h"
#include "ingest/docx/word_page_counter.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

using NoteTable = absl::flat_hash_map<std::string_view, pugi::xml_node>;

struct RecordSizes {
  size_t omitted_bytes = 0;
  size_t added_bytes = 0;
};

// What the stories of one file share.
struct WordContext {
  explicit WordContext(const WordParts& word_parts)
      : parts(word_parts), styles(parts.styles), numbering(parts.numbering, styles) {}

  static constexpr size_t kMaxMessageCount = 10;

  void add_warning(std::string warning) {
    if (warnings.size() < kMaxMessageCount) {
      warnings.insert(std::move(warning));
    }
  }

  void add_error(std::string error) {
    if (errors.size() < kMaxMessageCount) {
      errors.insert(std::move(error));
    }
  }

  // Returns the file's text, or else null. Records the messages of its reader.
  const StructuredText* check_embedded_file(const EmbeddedFile& file) {
    if (!file.text) {
      return nullptr;
    }
    const auto format_message = [&](std::string_view message) {
      return fmt::format("the embedded file {}: {}", file.name, message);
    };
    const Result<FileText>& text = *file.text;
    if (!text) {
      add_error(format_message(text.error().message));
      return nullptr;
    }
    std::ranges::for_each(text->warnings,
                          [&](const std::string& warning) { add_warning(format_message(warning)); });
    std::ranges::for_each(text->errors, [&](const std::string& error) { add_error(format_message(error)); });
    return &text->document;
  }

  void record_omitted_text(std::string_view text) {
    if (omitted_text.size() < kMaxDocumentBytes) {
      omitted_text += text;
    }
  }

  void record_added_text(std::string_view text) {
    if (added_text.size() < kMaxDocumentBytes) {
      added_text += text;
    }
  }

  RecordSizes get_record_sizes() const { return {omitted_text.size(), added_text.size()}; }

  void truncate_records(const RecordSizes& sizes) {
    omitted_text.resize(sizes.omitted_bytes);
    added_text.resize(sizes.added_bytes);
  }

  // Calls read_text, and discards what it records. For a story that counts as added as a whole.
  std::string read_without_records(absl::FunctionRef<std::string()> read_text) {
    const RecordSizes sizes = get_record_sizes();
    const bool was_in_new_story = std::exchange(is_in_new_story, true);
    std::string text = read_text();
    is_in_new_story = was_in_new_story;
    truncate_records(sizes);
    return text;
  }

  const WordParts& parts;
  const WordStyles styles;
  const WordNumbering numbering;
  // By the name of their root element, the states that several notes or margins share.
  std::map<std::string_view, WordNumbering::State> list_states;
  // That of release 0.3.0, which had one for all stories, and counted no comment and no LISTNUM field.
  WordNumbering::State earlier_list_state;
  bool is_in_new_story = false;  // One that release 0.3.0 did not read.
  // By ID. A note is removed when it is read, so that references cannot multiply it.
  NoteTable footnotes;
  NoteTable endnotes;
  NoteTable comments;
  size_t note_depth = 0;
  std::set<pugi::xml_node> read_graphics;
  std::set<std::string> read_pictures;
  std::set<std::string> warnings;
  std::set<std::string> errors;
  std::string omitted_text;
  std::string added_text;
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

// Whether paragraph joins the next one, because its mark is deleted or it holds a large initial.
bool joins_next_paragraph(pugi::xml_node paragraph) {
  const pugi::xml_node properties = paragraph.child("pPr");
  const std::string_view drop_cap = properties.child("framePr").attribute("dropCap").value();
  return (is_deleted(properties.child("rPr")) || drop_cap == "drop" || drop_cap == "margin") &&
         !find_next_paragraph(paragraph).empty();
}

bool is_one_of(std::string_view name, Words names) {
  return std::ranges::count(names, name) != 0;
}

bool is_page_field(std::string_view instruction) {
  return is_one_of(get_field_name(instruction), {"PAGE", "NUMPAGES", "SECTIONPAGES"});
}

// Word shows neither the character data of these elements nor their children.
bool is_invisible_element(std::string_view name) {
  return name.ends_with("Pr") ||
         is_one_of(name, {"rt", "delText", "delInstrText", "fldData", "binData", "positionH", "positionV",
                          "sizeRelH", "sizeRelV", "posOffset", "tblPrEx", "tblGrid", "extLst", "ClientData",
                          "shapetype", "OLEObject"});
}

// The children of a run that show no text, or whose content is read like any other.
bool is_known_run_content(std::string_view name) {
  return is_one_of(name, {"softHyphen", "footnoteRef", "endnoteRef", "annotationRef", "separator",
                          "continuationSeparator", "pgNum", "drawing", "pict", "ruby", "ins", "moveTo",
                          "bookmarkStart", "bookmarkEnd", "proofErr"});
}

// Converts the private characters that Word writes for the font Symbol.
std::string decode_symbol_text(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const int32_t code_point = consume_code_point(text);
    decoded += encode_code_point(code_point >= 0xF000 ? decode_symbol_font(code_point) : code_point);
  }
  return decoded;
}

// The alternatives show the same content. Returns the first that has it as text.
pugi::xml_node select_alternative(pugi::xml_node content) {
  const auto has_text = [](pugi::xml_node alternative) {
    return !alternative
                .find_node([](pugi::xml_node node) {
                  return is_one_of(node.name(), {"t", "textpath", "symEx", "relIds", "chart"});
                })
                .empty();
  };
  const pugi::xml_node alternative = content.find_child(has_text);
  return alternative.empty() ? content.first_child() : alternative;
}

// Reads one story: the body, a note, a text box, a header or a footer.
class StoryReader {
 public:
  StoryReader(WordContext& context, pugi::xml_node root)
      : context_(context),
        root_(root),
        is_body_(std::string_view(root.name()) == "body"),
        pages_(is_body_ ? root : pugi::xml_node()) {}

  void read_children(pugi::xml_node parent) {
    for (pugi::xml_node child = parent.first_child(); !child.empty() && !builder_.is_too_large();
         child = child.next_sibling()) {
      read_element(child);
    }
  }

  std::string read_flat_text() && {
    read_children(root_);
    flush_superscript();
    context_.record_added_text(builder_.get_added_text());
    return std::move(builder_).flatten_text();
  }

  // The root is that of a chart or a SmartArt diagram.
  std::string read_graphic_text() && {
    const bool shows_values =
        !root_
             .find_node([](pugi::xml_node node) {
               return std::string_view(node.name()) == "showVal" && is_switched_on(node);
             })
             .empty();
    read_graphic_labels(root_, shows_values);
    return std::move(builder_).flatten_text();
  }

  TextBuilder& get_builder() { return builder_; }
  const WordPageCounter& get_pages() const { return pages_; }

 private:
  struct Field {
    std::string instruction;
    pugi::xml_node form_data;
    bool is_visible = false;
    bool is_in_result = false;
    bool hides_result = false;
    bool is_reference = false;  // It or an enclosing field shows a copy of other text.
    size_t earlier_text_count = 0;
  };

  void read_graphic_labels(pugi::xml_node parent, bool shows_values) {
    for (const pugi::xml_node child : parent.children()) {
      const std::string_view name = child.name();
      if (name == "p") {
        read_paragraph(child);
      } else if (name == "v") {
        builder_.append_text(child.text().get());
        builder_.add_barrier();
      } else if (name != "val" || shows_values) {
        read_graphic_labels(child, shows_values);
      }
      if (name == "t" || name == "rich") {
        builder_.add_barrier();
      }
    }
  }

  bool is_visible() const { return deletion_depth_ == 0 && !run_properties_.is_hidden.value_or(false); }

  void read_element(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (name == "r") {
      read_run(element);
    } else if (name == "t" || name == "instrText") {
      append_text(element.text().get(), /*is_code=*/name != "t");
    } else if (element.type() != pugi::node_element) {
      // The character data of an element that is not known here.
      if (!is_blank(element.value())) {
        append_separate_word(element.value());
      }
    } else if (name == "p") {
      read_paragraph(element);
    } else if (name == "fldChar") {
      read_field_character(element);
    } else if (name == "del" || name == "moveFrom") {
      ++deletion_depth_;  // It may hold one end of a field.
      read_children(element);
      --deletion_depth_;
    } else if (name == "lastRenderedPageBreak") {
      if (deletion_depth_ == 0) {
        pages_.add_recorded_break();
      }
    } else if (name == "tr") {
      read_row(element);
    } else if (name == "tc") {
      read_cell(element);
    } else if (name == "fldSimple") {
      begin_field({.instruction = element.attribute("instr").value()});
      start_field_result();
      read_children(element);
      end_field(/*has_stored_result=*/!element.first_child().empty());
    } else if (name == "sdt") {
      read_content_control(element);
    } else if (name == "AlternateContent") {
      read_children(select_alternative(element));
    } else if (is_invisible_element(name) || (is_visible() && code_field_indexes_.empty() &&
                                              (read_character(element) || read_reference(element)))) {
      return;
    } else if (name == "oMath" || equation_depth_ != 0) {
      read_equation_element(element);
    } else {
      read_other_element(element);
    }
  }

  void read_other_element(pugi::xml_node element) {
    const std::string_view name = element.name();
    const bool is_shown = is_visible() && code_field_indexes_.empty();
    if (!is_shown && is_one_of(name, {"drawing", "pict", "object"})) {
      return;
    }
    const size_t earlier_text_count = text_count_;
    read_children(element);
    if (is_shown && text_count_ == earlier_text_count && std::string_view(element.parent().name()) == "r" &&
        !is_known_run_content(name)) {
      context_.add_warning(fmt::format("the file has no text for its element <{}>",
                                       make_printable(abbreviate_text(name, 40))));
    }
  }

  void read_equation_element(pugi::xml_node element) {
    const EquationMarks marks = get_equation_marks(element);
    const auto end_word = [&] {
      if (marks.is_separate && is_visible()) {
        flush_superscript();
        builder_.end_word();
      }
    };
    ++equation_depth_;
    end_word();
    append_added_text(marks.prefix);
    read_children(element);
    append_added_text(marks.suffix);
    end_word();
    --equation_depth_;
  }

  void read_content_control(pugi::xml_node control) {
    const std::string_view text = find_bound_text(context_.parts, control.child("sdtPr"));
    if (text.empty() || bound_text_) {
      read_children(control);
      return;
    }
    bound_text_ = text;
    read_children(control);
    // The first visible run has taken the value. If all runs are hidden, so is the value.
    const bool has_runs = !control
                               .find_node([](pugi::xml_node node) {
                                 return std::string_view(node.name()) == "t" && !node.text().empty();
                               })
                               .empty();
    bound_text_.reset();
    append_added_text(has_runs ? "" : text);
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
    // The label may be all of a heading, or have a cell of its own. An empty item of a bulleted list is none.
    if (!joins_next_paragraph_ && code_field_indexes_.empty() && is_visible() &&
        !paragraph_properties_.is_hidden.value_or(false) &&
        !is_switched_on(element.child("rPr").child("vanish")) &&
        (label_.style.clause_level != 0 || label_.text.find_first_of("().") != std::string::npos)) {
      context_.record_added_text(has_paragraph_text_ ? "" : label_.text);
      start_text();
    }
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
    has_paragraph_text_ = has_run_text_ = false;
    label_ = {};
    earlier_label_.clear();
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
    label_ = context_.numbering.count_paragraph(properties, get_list_state());
    if (!context_.is_in_new_story) {
      earlier_label_ = context_.numbering.count_paragraph(properties, context_.earlier_list_state).text;
    }
    label_.style.is_heading = properties.outline_level.value_or(kBodyOutlineLevel) < kBodyOutlineLevel;
  }

  // Word counts separately in the body, the footnotes, the endnotes, the margins, each text box and each
  // comment.
  WordNumbering::State& get_list_state() {
    const std::string_view name = root_.name();
    return is_one_of(name, {"footnote", "endnote", "hdr", "ftr"})
               ? context_.list_states[name == "ftr" ? "hdr" : name]
               : list_state_;
  }

  void read_run(pugi::xml_node run) {
    const WordProperties outer_properties =
        std::exchange(run_properties_, context_.styles.resolve_run(run, paragraph_properties_));
    // The run of such a reference holds its mark, such as "*".
    const bool is_mark = run.child("footnoteReference").attribute("customMarkFollows").as_bool() ||
                         run.child("endnoteReference").attribute("customMarkFollows").as_bool();
    for (const pugi::xml_node child : run.children()) {
      if (!is_mark || !is_one_of(child.name(), {"t", "sym"})) {
        read_element(child);
      }
    }
    run_properties_ = outer_properties;
  }

  // Each of these two returns false for any other kind of element.
  bool read_character(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (name == "tab" || name == "ptab") {
      flush_superscript();
      append_text(" ");
      flush_superscript();
    } else if (name == "noBreakHyphen") {
      append_text("-");
    } else if (name == "sym" || name == "symEx") {
      const auto code =
          static_cast<int32_t>(std::strtoul(element.attribute("char").value(), nullptr, 16) & 0x1FFFFF);
      const bool has_symbol_font = std::string_view(element.attribute("font").value()) == "Symbol";
      const std::string symbol = encode_code_point(has_symbol_font ? decode_symbol_font(code) : code);
      name == "sym" ? append_text(symbol, /*is_code=*/false, encode_code_point(code & 0xFFFF))
                    : append_added_text(symbol);
    } else if (name == "br" || name == "cr") {
      flush_superscript();
      builder_.start_line();
      if (std::string_view(element.attribute("type").value()) == "page") {
        pages_.add_explicit_break();
      }
    } else {
      return false;
    }
    return true;
  }

  // Reads a text that stays out of the sentence.
  bool read_reference(pugi::xml_node element) {
    const std::string_view name = element.name();
    if (name == "footnoteReference" || name == "endnoteReference") {
      read_note(name == "footnoteReference" ? context_.footnotes : context_.endnotes, element);
    } else if (name == "commentReference") {
      read_note(context_.comments, element);
    } else if (name == "txbxContent" || name == "txBody") {
      builder_.add_note(StoryReader(context_, element).read_flat_text());
    } else if (name == "textpath") {
      TextBuilder word_art;
      word_art.append_text(element.attribute("string").value());
      add_new_note(std::move(word_art).flatten_text());
    } else if (name == "relIds" || name == "chart") {
      const pugi::xml_node part = find_related_part(context_.parts, element, name == "chart" ? "id" : "dm");
      if (part.empty()) {
        context_.add_warning(
            "a chart or a diagram is not read: its data is missing or has an unknown format");
      } else if (context_.read_graphics.insert(part).second &&
                 !is_one_of(root_.name(), {"chartSpace", "dataModel"})) {
        add_new_note(
            context_.read_without_records([&] { return StoryReader(context_, part).read_graphic_text(); }));
      }
    } else if (name == "altChunk") {
      read_imported_file(element);
    } else if (name == "subDoc") {
      context_.add_warning("a subdocument is not read: load it as a file of its own");
    } else if (name == "object" || (name == "pict" && !element.child("OLEObject").empty())) {
      read_object(element);
    } else if (name == "imagedata" || name == "blip") {
      read_picture(element);
    } else {
      return false;
    }
    return true;
  }

  void read_imported_file(pugi::xml_node element) {
    const RelatedFile* part = find_related_file(context_.parts, element, "id");
    const EmbeddedFile file = part == nullptr ? EmbeddedFile() : read_embedded_file(context_.parts, *part);
    if (const StructuredText* document = context_.check_embedded_file(file)) {
      builder_.set_page(pages_.add_text());
      builder_.append_document(*document);
    } else if (!file.text) {
      context_.add_error("an imported file is not read: open and save the file in Word, which merges it");
    }
  }

  // Word shows a picture of the object's content, or an icon.
  void read_object(pugi::xml_node object) {
    const pugi::xml_node source =
        object.child(object.child("OLEObject").empty() ? "objectEmbed" : "OLEObject");
    const auto has_value = [&](const char* name, std::string_view value) {
      return source.attribute(name).value() == value;
    };
    const bool shows_content = !source.empty() && !has_value("DrawAspect", "Icon") &&
                               !has_value("drawAspect", "icon") && !has_value("ProgID", "Package");
    const RelatedFile* part = find_related_file(context_.parts, source, "id");
    const EmbeddedFile file = part == nullptr ? EmbeddedFile() : read_embedded_file(context_.parts, *part);
    if (const StructuredText* document = context_.check_embedded_file(file)) {
      TextBuilder note;
      note.append_document(*document);
      add_new_note(std::move(note).flatten_text());
      if (shows_content) {
        return;
      }
    }
    const size_t earlier_textless_count = textless_picture_count_;
    read_children(object);
    const std::string name = file.name.empty() ? "an embedded object" : "the embedded object " + file.name;
    if (!file.text && shows_content && textless_picture_count_ != earlier_textless_count) {
      context_.add_error(name + " has an unknown format, and its picture has no text");
    } else if (!file.text) {
      context_.add_warning(name + " is read only as far as Word shows it: save it as a file of its own");
    }
  }

  void read_picture(pugi::xml_node element) {
    const RelatedFile* part =
        find_related_file(context_.parts, element, element.attribute("embed").empty() ? "id" : "embed");
    if (part == nullptr ||
        (part->extension == ".emf" && !context_.read_pictures.insert(part->part_name).second)) {
      return;
    }
    const Result<MetafileText> picture =
        part->extension == ".emf" ? context_.parts.unpack_file(part->part_name).map(read_metafile_text)
                                  : MetafileText();
    if (!picture) {
      context_.add_warning("a picture " + picture.error().message);
    } else if (picture->has_unreadable_text) {
      context_.add_warning(fmt::format(
          "the picture {} is read only in part: it is damaged, or has glyph indexes instead of characters",
          make_printable(abbreviate_text(part->part_name, 80))));
    }
    textless_picture_count_ += !picture || picture->text.empty() ? 1 : 0;
    add_new_note(picture ? picture->text : "");
  }

  void read_field_character(pugi::xml_node element) {
    const std::string_view type = element.attribute("fldCharType").value();
    if (type == "begin") {
      if (!unclosed_fields_) {
        unclosed_fields_ = find_unclosed_fields(root_);
      }
      if (!unclosed_fields_->contains(element)) {
        begin_field({.form_data = element.child("ffData")});
      }
    } else if (type == "separate" && !fields_.empty()) {
      start_field_result();
    } else if (type == "end" && !fields_.empty()) {
      end_field(/*has_stored_result=*/fields_.back().is_in_result);
    }
  }

  bool is_in_reference() const { return !fields_.empty() && fields_.back().is_reference; }

  void begin_field(Field field) {
    field.is_visible = is_visible();
    field.is_reference = is_in_reference();
    field.earlier_text_count = text_count_;
    code_field_indexes_.push_back(fields_.size());
    fields_.push_back(std::move(field));
  }

  void start_field_result() {
    if (Field& field = fields_.back(); !std::exchange(field.is_in_result, true)) {
      code_field_indexes_.pop_back();
      // A header's page number is that of one arbitrary page. The other field repeats the mark of a note.
      field.hides_result = (!is_body_ && is_page_field(field.instruction)) ||
                           (get_field_name(field.instruction) == "NOTEREF" &&
                            field.instruction.find("\\f") != std::string::npos);
      field.is_reference |= is_one_of(get_field_name(field.instruction), {"REF", "TOC"});
      hiding_field_count_ += field.hides_result ? 1 : 0;
      field.earlier_text_count = text_count_;
    }
  }

  void end_field(bool has_stored_result) {
    if (fields_.empty()) {
      return;
    }
    start_field_result();
    const Field field = std::move(fields_.back());
    fields_.pop_back();
    hiding_field_count_ -= field.hides_result ? 1 : 0;
    if (!field.is_visible || field.hides_result || text_count_ != field.earlier_text_count) {
      return;
    }
    const std::string name = get_field_name(field.instruction);
    // A tracked change may have deleted the result. A cross-reference has a copy of its target's number.
    if ((name == "QUOTE" && has_stored_result) || (name.starts_with("AUTONUM") && is_in_reference())) {
      return;
    }
    if (name == "LISTNUM") {
      // That in a cross-reference, a table of contents or the code of its entry is a copy of its target.
      if (code_field_indexes_.empty() && !is_in_reference()) {
        append_separate_word(context_.numbering.count_field(
            parse_list_field(field.instruction), has_run_text_, label_.position, get_list_state()));
      }
      return;
    }
    const std::optional<std::string> text = evaluator_.compute_text(
        field.instruction, field.form_data, paragraph_properties_.outline_level.value_or(kBodyOutlineLevel));
    if (!text && !has_stored_result && code_field_indexes_.empty()) {
      context_.add_warning(
          fmt::format("the file has no text for a field of the type {}",
                      make_printable(abbreviate_text(get_field_name(field.instruction), 40))));
    }
    if (name == "EQ" || name.starts_with("AUTONUM")) {
      append_separate_word(trim_white_space(text.value_or("")));
    } else {
      append_added_text(text.value_or(""));
    }
  }

  void read_note(NoteTable& notes, pugi::xml_node reference) {
    // A footnote may have a comment. Deeper references could nest without a bound.
    if (context_.note_depth == 2) {
      return;
    }
    if (const auto note = notes.extract(std::string_view(reference.attribute("id").value()))) {
      ++context_.note_depth;
      const auto read_text = [&] { return StoryReader(context_, note.mapped()).read_flat_text(); };
      &notes == &context_.comments ? add_new_note(context_.read_without_records(read_text))
                                   : builder_.add_note(read_text());
      --context_.note_depth;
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

  // For a text that the file has in no run.
  void append_added_text(std::string_view text) {
    is_in_added_text_ = true;
    append_text(text);
    is_in_added_text_ = false;
  }

  // For a kind of note that release 0.3.0 did not read.
  void add_new_note(std::string text) {
    context_.record_added_text(text);
    builder_.add_note(std::move(text));
  }

  void append_separate_word(std::string_view text) {
    flush_superscript();
    builder_.end_word();
    append_added_text(text);
    builder_.end_word();
  }

  // is_code marks the text of a field's instruction, which is also the result of a field nested in one.
  // earlier_text is what release 0.3.0 stored for text, if that differs.
  void append_text(std::string_view text, bool is_code = false, std::string_view earlier_text = "") {
    if (text.empty() || deletion_depth_ != 0) {
      return;
    }
    if (!code_field_indexes_.empty()) {
      // Bound values and nested fields could otherwise grow it beyond the file's size.
      if (std::string& instruction = fields_[code_field_indexes_.back()].instruction;
          instruction.size() < kMaxInstructionBytes) {
        instruction += text.substr(0, kMaxInstructionBytes);
      }
      ++text_count_;
      return;
    }
    if (is_code || !is_visible()) {
      return;
    }
    if (bound_text_ || (hiding_field_count_ != 0 && is_body_)) {
      context_.record_omitted_text(text);
    }
    if (hiding_field_count_ != 0) {
      return;
    }
    ++text_count_;
    if (bound_text_) {
      text = std::exchange(*bound_text_, "");
    }
    earlier_text = earlier_text.empty() ? text : earlier_text;
    std::string decoded;
    if (run_properties_.has_symbol_font.value_or(false)) {
      decoded = decode_symbol_text(text);
      text = decoded;
    }
    append_visible_text(text);
    // Release 0.3.0 left struck text in its sentence, and did not decode the font Symbol.
    const bool has_changed = run_properties_.is_struck.value_or(false) || text != earlier_text;
    const bool is_added = bound_text_ || is_in_added_text_;
    if (has_changed && !is_added) {
      context_.record_omitted_text(earlier_text);
    }
    if (has_changed || is_added) {
      context_.record_added_text(text);
    }
  }

  void append_visible_text(std::string_view text) {
    if (!is_blank(text)) {
      if (!has_paragraph_text_ && earlier_label_ != label_.text) {
        context_.record_omitted_text(earlier_label_);
        context_.record_added_text(label_.text);
      }
      start_text();
      has_run_text_ |= !is_in_added_text_;
    }
    const std::string_view alignment = run_properties_.vertical_alignment.value_or("");
    const bool is_struck = run_properties_.is_struck.value_or(false);
    if (alignment == "superscript" && !is_struck) {
      superscript_ += text;  // A word may span several runs.
      return;
    }
    flush_superscript();
    separate_raised_mark(text);
    if (is_struck) {
      builder_.append_struck_text(text);
    } else if (alignment == "subscript" && !is_in_subscript_) {
      builder_.append_subscript(text);
    } else {
      builder_.append_text(text);
    }
    is_in_subscript_ = alignment == "subscript";
  }

  // Converters also raise ordinary text, so a raised number stays in its sentence, as a word of its own.
  void separate_raised_mark(std::string_view text) {
    constexpr int64_t kMinRiseHalfPoints = 4;
    const int64_t position = run_properties_.vertical_position.value_or(0);
    const int64_t rise = position - std::exchange(previous_position_, position);
    const bool is_raised_mark = (rise >= kMinRiseHalfPoints || (follows_raised_mark_ && rise == 0)) &&
                                position > 0 && is_note_mark(trim_white_space(text));
    if ((is_raised_mark && rise != 0) || (follows_raised_mark_ && rise <= -kMinRiseHalfPoints)) {
      builder_.end_word();
    }
    follows_raised_mark_ = is_raised_mark;
  }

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
  static constexpr size_t kMaxInstructionBytes = 1 << 16;

  WordContext& context_;
  const pugi::xml_node root_;
  const bool is_body_;
  TextBuilder builder_;

  WordProperties paragraph_properties_;
  WordProperties run_properties_;
  ListLabel label_;
  std::string earlier_label_;  // See WordContext::earlier_list_state.
  WordNumbering::State list_state_;
  bool has_paragraph_text_ = false;
  bool has_run_text_ = false;  // Unlike the former, not set by a computed number.
  bool joins_next_paragraph_ = false;
  std::string superscript_;
  bool is_in_subscript_ = false;
  int64_t previous_position_ = 0;  // See WordProperties::vertical_position.
  bool follows_raised_mark_ = false;
  bool is_in_added_text_ = false;
  size_t text_count_ = 0;  // Of the pieces of text so far.
  size_t textless_picture_count_ = 0;
  size_t deletion_depth_ = 0;
  size_t equation_depth_ = 0;
  // Within a bound content control, the value that replaces its text. It is empty once it is written.
  std::optional<std::string_view> bound_text_;

  std::vector<Field> fields_;               // The open ones, the innermost last.
  std::vector<size_t> code_field_indexes_;  // Of those that have not reached their result.
  int hiding_field_count_ = 0;
  std::optional<std::set<pugi::xml_node>> unclosed_fields_;  // Computed at the first field.
  WordFieldEvaluator evaluator_;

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
  std::ranges::for_each(parts.errors, [&](const std::string& error) { context.add_error(error); });
  context.footnotes = index_notes(parts.footnotes);
  context.endnotes = index_notes(parts.endnotes);
  context.comments = index_notes(parts.comments);
  StoryReader reader(context, body);
  reader.read_children(body);
  TextBuilder& builder = reader.get_builder();
  const std::vector<pugi::xml_node> visible_margins = list_visible_margins(parts);
  std::set<std::string> margin_texts;
  for (const pugi::xml_node margin : visible_margins) {
    const RecordSizes sizes = context.get_record_sizes();
    std::string text = StoryReader(context, margin).read_flat_text();
    if (!margin_texts.insert(text).second) {
      context.truncate_records(sizes);
    }
    builder.add_margin(std::move(text));
  }
  std::vector<std::string> warnings(context.warnings.begin(), context.warnings.end());
  std::vector<std::string> errors(context.errors.begin(), context.errors.end());
  builder.record_added_text(context.added_text);
  builder.add_omitted_text(context.omitted_text);  // The margins are stored last.
  for (const pugi::xml_node margin : parts.margins) {
    if (std::ranges::count(visible_margins, margin) == 0) {
      builder.add_omitted_text(StoryReader(context, margin).read_flat_text());
    }
  }
  Result<StructuredText> document = std::move(builder).finish_text();
  DRIFTLESS_RETURN_IF_ERROR(document);
  FileText result{std::move(*document), std::move(warnings), std::move(errors)};
  for (StructuredText::Note& margin : result.document.margins) {
    margin.offset = 0;
  }
  if (!reader.get_pages().is_reliable(parts.properties.child("Pages").text().as_uint())) {
    result.document.page_starts.clear();
  }
  return result;
}

}  // namespace driftless
