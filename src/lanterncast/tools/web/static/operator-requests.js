// Asking the cluster. Beyond loopback that takes the page's credential, which this tab keeps until it is closed.

import { byId, toast } from "./operator-text.js";

const TIMEOUT_MS = 8000;
const CREDENTIAL = "credential";

/** The cluster wants the credential, or another one. */
export class Locked extends Error {}

async function ask(path, options = {}) {
  const credential = isSecureContext && sessionStorage.getItem(CREDENTIAL);
  const headers = { ...options.headers, ...(credential && { Authorization: `Bearer ${credential}` }) };
  const response = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (response.status === 401 || (response.status === 403 && !isSecureContext)) {
    if (credential) toast("That is not the page’s credential.");
    sessionStorage.removeItem(CREDENTIAL);
    throw new Locked();
  }
  return response;
}

let unlocking = null;

/** Whether the operator has given a credential. Where it would travel in the clear, they are sent to HTTPS instead. */
export function unlock() {
  if (!isSecureContext) {
    byId("secure-page").href = `https://${location.hostname}:${location.port || 80}/${location.hash}`;
    byId("go-secure").showModal();
    return Promise.resolve(false);
  }
  return (unlocking ??= new Promise((resolve) => {
    const dialog = byId("unlock");
    dialog.returnValue = byId("credential").value = "";
    dialog.showModal();
    dialog.onclose = () => {
      if (dialog.returnValue) sessionStorage.setItem(CREDENTIAL, byId("credential").value.trim());
      unlocking = null;
      resolve(Boolean(dialog.returnValue));
    };
  }));
}

export async function get(path) {
  const response = await ask(path);
  if (response.ok) return response.json();
  const why = await response.text();
  if (response.status === 403) toast(why);
  throw new Error(why);
}

/** Returns why it was refused, "" once it is done, or nothing if the operator gave no credential. */
export async function post(path, body) {
  try {
    const response = await ask(path, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) });
    return response.ok ? "" : await response.text();
  } catch (error) {
    if (!(error instanceof Locked)) throw error;
    if (await unlock()) return post(path, body);
  }
}
