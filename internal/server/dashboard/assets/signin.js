// A credential lasts as long as its tab, and is sent only to the node that served the page.
const KEY = "credential";

const element = (id) => document.getElementById(id);

export function authorization() {
  const text = sessionStorage.getItem(KEY);
  return text ? { Authorization: `Bearer ${text}` } : {};
}

// Shows the form in place of the page, or the page again if there is no refusal.
export function askToSignIn(refusal) {
  const wasHidden = element("sign-in").hidden;
  document.querySelector("main").hidden = element("search").hidden = Boolean(refusal);
  element("sign-in").hidden = !refusal;
  element("sign-out").hidden = Boolean(refusal) || !sessionStorage.getItem(KEY);
  element("refusal").hidden = !sessionStorage.getItem(KEY);
  element("refusal").textContent = refusal?.message;
  if (refusal && wasHidden) element("credential").focus();
}

// Reloading drops whatever the last credential could see.
element("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(KEY, element("credential").value.trim());
  location.reload();
};
element("sign-out").onclick = () => {
  sessionStorage.removeItem(KEY);
  location.reload();
};
