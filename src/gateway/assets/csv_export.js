// Saves results in the form of `driftless --format csv`, which Excel opens without running or changing a cell.
import { getDocumentId } from "./document_versions.js";
import { createElement } from "./elements.js";

// Excel continues a cell of over 32,767 characters in further rows, without its quotes.
const MAX_CELL_BYTES = 32000;
const FORMULA_PATTERN = /^(?:[\t\r]|[ \t\r\n]*[=+\-@])/;
const NUMBER_PATTERN = /^(?=.*\d)[\d.\-+/:eE() ]{1,512}$/;
const UNCHANGED_NUMBER_PATTERN = /^(?:(?:0|[1-9]\d{0,10})(?:\.\d{0,3}[1-9])?|\d+(?:\.\d+){2,}|\d{4}-\d\d-\d\d)$/;

const cellBuffer = new Uint8Array(MAX_CELL_BYTES);

function formatCell(value) {
  let text = [value].flat().filter((element) => element !== null && element !== undefined).join("; ");
  if (text === "" || value instanceof Number) {
    return text;
  }
  const { read: length } = new TextEncoder().encodeInto(text, cellBuffer);
  text = length < text.length ? `${text.slice(0, length)}...` : text;
  const isUnsafe = FORMULA_PATTERN.test(text) || (NUMBER_PATTERN.test(text) && !UNCHANGED_NUMBER_PATTERN.test(text));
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
