// Requests to the entry node that served this page.

const STORAGE_KEY = "stagewire-api-key";

export class AuthenticationError extends Error {}

export function getApiKey() {
  return sessionStorage.getItem(STORAGE_KEY);
}

export function setApiKey(apiKey) {
  sessionStorage.setItem(STORAGE_KEY, apiKey);
}

export async function sendRequest(path, options = {}) {
  const headers = getApiKey() ? { Authorization: `Bearer ${getApiKey()}` } : {};
  const response = await fetch(path, { headers, ...options });
  if (response.ok || path === "health") return response;
  const { error } = await response.json();
  throw response.status === 401 ? new AuthenticationError(error.message) : new Error(error.message);
}

export async function fetchJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(5000) })).json();
}
