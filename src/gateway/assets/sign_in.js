// The form that asks for an API key or single sign-on, and the button that signs out. Each page shows the form after a 401.
import { hasApiKey, hasToken, requestJson, signIn, signOut, UNKNOWN_KEY_MESSAGE } from "./api.js";
import { getElement } from "./elements.js";
import { finishSignIn, startSignIn } from "./oidc.js";

getElement("key-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  getElement("key-message").textContent = await signIn(getElement("api-key").value);
});
getElement("key-message").textContent = hasApiKey ? UNKNOWN_KEY_MESSAGE : "This cluster needs an API key.";
if (hasToken) {
  getElement("key-message").textContent = "Your sign-in has expired.";
}
const showSignInError = (error) => (getElement("key-message").textContent = `The sign-in has failed: ${error.message}.`);
getElement("provider-sign-in").addEventListener("click", () => startSignIn().catch(showSignInError));
requestJson("oidc.json").then(({ issuer }) => (getElement("provider-row").hidden = !issuer), ({ status }) => (getElement("provider-row").hidden = status !== 503));
finishSignIn().catch(showSignInError);
getElement("sign-out").hidden = !hasApiKey;
getElement("sign-out").addEventListener("click", signOut);
