// Element construction, shared by the dashboard's panels.

export const getElement = (id) => document.getElementById(id);

// String children become text nodes, never markup.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Replaces the children only if data has changed, which keeps focus and text selection between polls.
// Returns whether it has.
const renderedData = new Map();
export function renderList(id, data, createChild) {
  const serialized = JSON.stringify(data);
  if (renderedData.get(id) === serialized) {
    return false;
  }
  renderedData.set(id, serialized);
  getElement(id).replaceChildren(...data.map(createChild));
  return true;
}

// Counts are null for an API key with a filter.
export const formatCount = (count) => count?.toLocaleString("en") ?? "hidden";
