// @ts-check
// The account button and the sign-in dialog.
/** @import {User} from "./api.js" */
import { clearCredentials, storeCredentials } from "./api.js";
import { getElement } from "./dom.js";

const button = getElement("account", HTMLButtonElement);
const dialog = getElement("sign-in", HTMLDialogElement);
const errorText = getElement("sign-in-error", HTMLElement);
const secret = getElement("secret", HTMLInputElement);

/** @param {User} user @returns {void} */
export function showAccount(user) {
  getElement("show-running", HTMLButtonElement).hidden = !user.operator;
  button.hidden = (user.anonymous && user.operator) || user.name.startsWith("local:");
  const label = user.anonymous ? "Sign in" : `Sign out ${user.name}`;
  if (button.textContent !== label) button.textContent = label;
  button.onclick = () => {
    if (user.anonymous) return dialog.showModal();
    sessionStorage.clear();
    location.reload();
  };
}

/** Opens the dialog after the server has refused the stored credentials, or their absence. @param {string} message @returns {void} */
export function requestSignIn(message) {
  clearCredentials();
  showAccount({ name: "", anonymous: true, operator: false });
  errorText.textContent = message;
  dialog.showModal();
}

/** @param {() => unknown} listener called once the server has accepted new credentials @returns {void} */
export function setSignInListener(listener) {
  dialog.onsubmit = async event => {
    event.preventDefault();
    try {
      await storeCredentials(getElement("user-name", HTMLInputElement).value.trim(), secret.value);
      dialog.close();
      listener();
    } catch (error) {
      errorText.textContent = error instanceof Error ? error.message : String(error);
      secret.select();
    }
  };
}

getElement("cancel-sign-in", HTMLButtonElement).onclick = () => dialog.close();
dialog.onclose = () => (secret.value = errorText.textContent = "");

// A page from the browser's back/forward cache has the rows of whoever was signed in when it was left.
window.addEventListener("pageshow", event => event.persisted && location.reload());
