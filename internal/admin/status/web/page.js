// Keeps up with the latest drawing of the page, which the server has already escaped.

// patch makes one node like another. It leaves alone what has not changed, so text that a reader has selected stays so.
function patch(shown, latest) {
  if (shown.isEqualNode(latest)) return;
  if (!shown.cloneNode().isEqualNode(latest.cloneNode())) return shown.replaceWith(latest);
  const [old, fresh] = [[...shown.childNodes], [...latest.childNodes]];
  fresh.forEach((child, i) => (old[i] ? patch(old[i], child) : shown.append(child)));
  for (const child of old.slice(fresh.length)) child.remove();
}

async function refresh() {
  const stale = document.getElementById("stale");
  try {
    const response = await fetch(".", { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(response.statusText);
    const latest = new DOMParser().parseFromString(await response.text(), "text/html");
    patch(document.querySelector("main"), latest.querySelector("main"));
    stale.hidden = true;
  } catch {
    stale.hidden = false;
  }
  setTimeout(refresh, 1000);
}

setTimeout(refresh, 1000);
