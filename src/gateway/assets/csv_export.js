// Saves results in the form of `driftless --format csv`, which Excel opens without running or changing a cell.
import { getDocumentId } from "./document_versions.js";
import { createElement } from "./elements.js";

// Excel continues a cell of over 32,767 characters in further rows, without its quotes.
const MAX_CELL_BYTES = 32000;
const FORMULA_PATTERN = /^(?:[\t\r]|[ \t\r\n]*[=+\-@])/;
// Digits, punctuation and the words of a date or a time.
const DATE_WORDS = "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|"
  + "nov(?:ember)?|dec(?:ember)?|(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?|[ap]m| [ap]";
const NUMBER_PATTERN = new RegExp(String.raw`^(?=.{1,512}$)(?=.*\d)(?:[\d.,\-+/:()%$ €£¥]|\d[et](?=[-+\d])|(?:${DATE_WORDS})(?![a-z]))+$`, "i");
// A spreadsheet keeps 15 digits. Below 10^12, it rounds only after the third decimal.
const ROUNDED_NUMBER_PATTERN = /^-?(?=\d{13})\d(?:\.?\d){15}/;
const UNCHANGED_NUMBER_PATTERN = /^(?:(?:0|[1-9]\d{0,10})(?:\.\d{0,3}[1-9])?|\d+(?:\.\d+){2,}|\d{4}-\d\d-\d\d)$/;

const cellBuffer = new Uint8Array(MAX_CELL_BYTES);

function formatCell(value) {
  let text = [value].flat().filter((element) => element !== null && element !== undefined).join("; ");
  if (text === "" || (value instanceof Number && !ROUNDED_NUMBER_PATTERN.test(text))) {
    return text;
  }
  const { read: length } = new TextEncoder().encodeInto(text, cellBuffer);
  text = length < text.length ? `${text.slice(0, length)}...` : text;
  // A spreadsheet reads a no-break space like a space.
  const spacedText = text.replace(/[\u00a0\u202f]/g, " ");
  const isUnsafe = FORMULA_PATTERN.test(spacedText) || (NUMBER_PATTERN.test(spacedText) && !UNCHANGED_NUMBER_PATTERN.test(spacedText))
    || (typeof value === "string" && /^(?:true|false)$/i.test(spacedText.trim()));
  return `"${isUnsafe ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

// Each row is a Map from the name of a column to its value.
export function saveRows(fileName, rows) {
  const columns = [...new Set(rows.flatMap((row) => [...row.keys()]))];
  const lines = [columns, ...rows.map((row) => columns.map((column) => row.get(column)))].map((cells) => `${cells.map(formatCell).join(",")}\r\n`);
  const href = URL.createObjectURL(new Blob(["\uFEFF", ...lines], { type: "text/csv" }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

export function convertHitToRow(hit) {
  const { id, clause, page, score, text } = hit;
  const { document, ...metadata } = hit.metadata;
  const cells = { id, document: getDocumentId(hit) === id ? document : getDocumentId(hit), clause, page, score, text };
  const fields = Object.entries(metadata).map(([name, value]) => [Object.hasOwn(cells, name) ? `metadata.${name}` : name, value]);
  return new Map([...Object.entries(cells), ...fields]);
}
