// Signs in with the gateway's OpenID Connect provider: the authorization code flow with PKCE.
import { requestJson, storeCredential } from "./api.js";

const ATTEMPT_STORAGE_NAME = "driftless-sign-in";
const redirectUri = location.origin + location.pathname;

const encodeBase64Url = (bytes) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const generateSecret = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
const readNonce = (idToken) => JSON.parse(atob(idToken.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).nonce;

export async function startSignIn() {
  const provider = await requestJson("oidc.json");
  const attempt = { state: generateSecret(), nonce: generateSecret(), verifier: generateSecret(), link: location.hash };
  sessionStorage.setItem(ATTEMPT_STORAGE_NAME, JSON.stringify(attempt));
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    redirect_uri: redirectUri,
    scope: provider.scope,
    state: attempt.state,
    nonce: attempt.nonce,
    code_challenge: encodeBase64Url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier))),
    code_challenge_method: "S256",
  })) {
    url.searchParams.set(name, value);
  }
  location.assign(url);
}

// Reloads the page with the token if the provider has redirected here. Throws if that sign-in has failed.
export async function finishSignIn() {
  const reply = new URLSearchParams(location.search);
  if (!reply.has("state")) {
    return;
  }
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_STORAGE_NAME));
  sessionStorage.removeItem(ATTEMPT_STORAGE_NAME);
  history.replaceState(null, "", location.pathname + (attempt?.link ?? ""));
  if (reply.get("state") !== attempt?.state) {
    throw new Error("it was not started on this page");
  }
  if (!reply.has("code")) {
    throw new Error(reply.get("error_description") ?? reply.get("error"));
  }
  const provider = await requestJson("oidc.json");
  const response = await fetch(provider.token_endpoint, {
    method: "POST",
    body: new URLSearchParams({
      grant_type: "authorization_code",
      code: reply.get("code"),
      redirect_uri: redirectUri,
      client_id: provider.client_id,
      code_verifier: attempt.verifier,
    }),
  });
  const tokens = response.ok ? await response.json() : {};
  if (!tokens.id_token || readNonce(tokens.id_token) !== attempt.nonce) {
    throw new Error(`the provider answered with HTTP status ${response.status}, and no token for this attempt`);
  }
  // An ID token's audience is the client.
  await storeCredential(provider.client_id === provider.audience ? tokens.id_token : tokens.access_token);
}
