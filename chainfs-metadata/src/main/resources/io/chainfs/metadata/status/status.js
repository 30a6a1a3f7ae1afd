// @ts-check
// Replaces the page's figures in place. A reload would clear the selection, and would leave the
// browser's error page if this member has stopped.
"use strict";

const REFRESH_INTERVAL_MILLIS = 5000;
const AGE_INTERVAL_MILLIS = 1000;

/** The wall-clock time of the figures, which also passes while the tab or the machine sleeps. */
let reportTimeMillis = readReportTimeMillis();

/** @returns {number} NaN if the page has no figures */
function readReportTimeMillis() {
  return Date.now() - 1000 * Number(document.getElementById("age")?.textContent);
}

/** Keeps the age true while the figures are not replaced. */
function updateAge() {
  const text = document.getElementById("age")?.firstChild;
  if (text) {
    text.nodeValue = String(Math.round((Date.now() - reportTimeMillis) / 1000));
  }
}

/** @returns {Promise<Document | null>} null if the member does not answer */
async function fetchPage() {
  try {
    const signal = AbortSignal.timeout(REFRESH_INTERVAL_MILLIS);
    const response = await fetch(location.href, { signal });
    return response.ok ? new DOMParser().parseFromString(await response.text(), "text/html") : null;
  } catch {
    return null;
  }
}

/**
 * @param {Document} page
 * @param {string} id
 * @returns {HTMLElement}
 */
function getElement(page, id) {
  return /** @type {HTMLElement} */ (page.getElementById(id));
}

/**
 * @param {HTMLElement} element
 * @returns {boolean}
 */
function hasSelection(element) {
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && selection.containsNode(element, true);
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const page = await fetchPage();
  const content = getElement(document, "content");
  const paused = page !== null && hasSelection(content);
  getElement(document, "paused").hidden = !paused;
  getElement(document, "expired").hidden = page !== null;
  content.classList.toggle("outdated", page === null || paused);
  if (page !== null && !paused) {
    const expanded = content.querySelector("details")?.open;
    const replacement = getElement(page, "content");
    const details = replacement.querySelector("details");
    if (details !== null && expanded !== undefined) {
      details.open = expanded;
    }
    content.replaceWith(replacement);
    reportTimeMillis = readReportTimeMillis();
    getElement(document, "expired").replaceWith(getElement(page, "expired"));
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
setInterval(updateAge, AGE_INTERVAL_MILLIS);
