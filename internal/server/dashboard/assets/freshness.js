// Marks each part of the page whose data is late, whether its request failed, hangs, or is yet to be made.

import { clock } from "./units.js";

const parts = new Map();

// Records that a part has just been refreshed, and how long it may go without that.
export function refreshed(id, patienceMs) {
  parts.set(id, { at: Date.now(), due: performance.now() + patienceMs });
  mark();
}

export function forget(id) {
  parts.delete(id);
  delete document.getElementById(id).dataset.stale;
}

export const isLate = (id) => performance.now() > parts.get(id)?.due;

export function mark() {
  for (const [id, { at }] of parts) {
    const { dataset } = document.getElementById(id);
    if (isLate(id)) dataset.stale = `Out of date: from ${clock(at)}`;
    else delete dataset.stale;
  }
}
