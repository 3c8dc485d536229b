// Confirms and sends the operator's actions, and shows their outcomes.

import { ConnectionError, callApi, describeError } from "./api.js";
import { getElement, handleClicks } from "./dom.js";

let noticeTimer = 0;

/**
 * @param {string} text
 * @param {"good" | "bad" | "muted"} tone
 */
export function showNotice(text, tone) {
  const notice = getElement("notice");
  Object.assign(notice, { textContent: text, className: tone, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = window.setTimeout(() => (notice.hidden = true), tone === "good" ? 4000 : 15_000);
}

/** @param {Record<string, unknown>} action */
export async function executeAction(action) {
  showNotice("Waiting for the cluster…", "muted");
  try {
    showNotice(await callApi("action", action), "good");
    // This notice may name members that the operator must contact, so it stays until a click.
    if (action.type === "break_trade") clearTimeout(noticeTimer);
  } catch (error) {
    const isUnanswered = error instanceof ConnectionError;
    const suffix = isUnanswered
      ? " The action may still have taken effect; the page shows the result once it is live."
      : "";
    showNotice(describeError(error) + suffix, "bad");
  }
}

/**
 * @param {string} question
 * @returns {Promise<boolean>}
 */
export function requestConfirmation(question) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
  getElement("question").textContent = question;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => resolve(dialog.returnValue === "confirm");
  });
}

handleClicks("data-action", async (action, button, isRepeated) => {
  if (isRepeated) return;
  const question = button.getAttribute("data-question");
  if (!question || (await requestConfirmation(question))) await executeAction(JSON.parse(action));
});
getElement("notice").onclick = () => (getElement("notice").hidden = true);
// A held Enter key must not activate a button again, or confirm the dialog that it has opened.
addEventListener("keydown", (event) => {
  if (event.repeat && event.key === "Enter") event.preventDefault();
});
