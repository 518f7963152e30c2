// @ts-check
// The attached file and its read options.
import { RequestError } from "./api.js";
import { getElement } from "./dom.js";

const button = getElement("upload", HTMLButtonElement);
const fileInput = getElement("upload-file", HTMLInputElement);
const optionForm = getElement("upload-options", HTMLFormElement);

/** @returns {void} */
function showAttachment() {
  const file = fileInput.files?.[0];
  button.textContent = file ? "Detach TAP_UPLOAD.upload" : "Attach table";
  optionForm.hidden = !file;
  getElement("upload-name", HTMLElement).textContent = file?.name ?? "";
}

/** @returns {void} */
function detachFile() {
  fileInput.value = "";
  showAttachment();
}

/** Returns a request body with `fields` and any attached file. @type {(fields: URLSearchParams) => URLSearchParams | FormData} */
export function addUpload(fields) {
  const file = fileInput.files?.[0];
  if (!file) return fields;
  const form = new FormData();
  fields.forEach((value, name) => form.append(name, value));
  form.append("UPLOAD", "upload,param:file");
  new FormData(optionForm).forEach((value, key) => value && form.append("UPLOAD_OPTION", `upload,${key}=${value}`));
  form.append("file", file);
  return form;
}

/**
 * A browser cannot read a file that changed after it was selected, and `fetch` would report that as a network failure.
 * @type {(body: URLSearchParams | FormData) => Promise<void>}
 */
export async function checkUpload(body) {
  const file = body.get("file");
  if (!(file instanceof File)) return;
  try {
    const reader = file.stream().getReader();
    await reader.read();
    await reader.cancel();
  } catch {
    if (file.name === fileInput.files?.[0]?.name && file.lastModified === fileInput.files[0].lastModified) detachFile();
    throw new RequestError(400, `${file.name} has changed or was removed since it was attached. Attach it again.`);
  }
}

button.onclick = () => {
  if (!fileInput.value) return fileInput.click();
  optionForm.reset();
  detachFile();
};
fileInput.onchange = showAttachment;
optionForm.addEventListener("submit", event => event.preventDefault());
showAttachment();
