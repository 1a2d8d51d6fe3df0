// Swaps in the latest drawing of the page, which the server has already escaped.
let shown;

async function refresh() {
  const stale = document.getElementById("stale");
  try {
    const response = await fetch(".", { signal: AbortSignal.timeout(5000) });
    const html = await response.text();
    // A reader who is selecting text is left in peace.
    if (response.ok && html !== shown && getSelection().isCollapsed) {
      shown = html;
      document.querySelector("main").replaceWith(new DOMParser().parseFromString(html, "text/html").querySelector("main"));
    }
    stale.hidden = response.ok;
  } catch {
    stale.hidden = false;
  }
  setTimeout(refresh, 1000);
}

setTimeout(refresh, 1000);
