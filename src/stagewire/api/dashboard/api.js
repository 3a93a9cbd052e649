// Requests to the entry node that served this page.

const STORAGE_KEY = "stagewire-api-key";

export class StatusError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function isTemporary(error) {
  return !(error instanceof StatusError) || error.status === 429 || error.status >= 500;
}

export function getApiKey() {
  return sessionStorage.getItem(STORAGE_KEY);
}

export function setApiKey(apiKey) {
  sessionStorage.setItem(STORAGE_KEY, apiKey);
}

export async function sendRequest(path, options = {}) {
  const authorization = getApiKey() ? { Authorization: `Bearer ${getApiKey()}` } : {};
  const response = await fetch(path, { ...options, headers: { ...authorization, ...options.headers } });
  if (response.ok) return response;
  const body = await response.json().catch(() => null); // A reverse proxy's error is not JSON.
  throw new StatusError(response.status, body?.error?.message ?? `HTTP status ${response.status}`);
}

export async function fetchJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(5000) })).json();
}
