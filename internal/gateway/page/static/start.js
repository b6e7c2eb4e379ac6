// A browser never repeats a failed import within one document, so the retry is a reload.

const RELOAD_DELAY_MS = 2000;

/** A reload without a connection would replace the page with the browser's error page. */
function scheduleReload() {
  setTimeout(() => fetch("page/start.js", { cache: "no-store" }).then(({ ok }) => (ok ? location.reload() : scheduleReload()), scheduleReload), RELOAD_DELAY_MS);
}

import("./network.js").catch(scheduleReload);
